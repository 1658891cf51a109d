//! A small reconnect storm: every device of several households returns at once with a backlog and
//! a held action. The devices use the library in this process, with real stores and sockets.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use homestate::{Device, Options, Write, action::MemoryGuard};
use homestate_api::{Action, ActionState, Reason};
use homestate_core::Role;
use homestate_server::{
    admin::{AdminClient, CreateHousehold},
    launcher::LocalCluster,
};
use serde_json::{Value, json};

use super::runner::Runner;

/// The open files of all devices stay below the common limit of 256.
const HOUSEHOLD_COUNT: usize = 10;
const DEVICES_PER_HOUSEHOLD: usize = 3;
const WRITES_PER_DEVICE: usize = 1_000;
const TIMEOUT: Duration = Duration::from_secs(120);

pub async fn run_storm(runner: &Runner, cluster: &LocalCluster) -> Result<Value> {
    runner.print_heading("A small reconnect storm");
    let admin = cluster.build_admin_client()?;
    let households = try_join_all((0..HOUSEHOLD_COUNT).map(|index| set_up_household(runner, &admin, index))).await?;
    let devices = households.concat();
    runner.print_step(
        "devices",
        &format!("{} in {HOUSEHOLD_COUNT} households each save {WRITES_PER_DEVICE} writes offline", devices.len()),
    );
    runner.print_step("devices", "each holds an action that takes its household's one parking space");

    let started_at = Instant::now();
    let reconnects = devices.iter().cloned().map(|device| {
        tokio::spawn(async move { device.sync_with_timeout(TIMEOUT).await.map(|_| started_at.elapsed()) })
    });
    let mut durations = try_join_all(reconnects).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    durations.sort();
    let [median_ms, max_ms] = [durations.len() / 2, durations.len() - 1].map(|index| durations[index].as_millis());
    runner.print_step("devices", &format!("reconnect at once: median {median_ms} ms, slowest {max_ms} ms"));

    try_join_all(devices.iter().map(|device| device.sync_with_timeout(TIMEOUT))).await?;
    let (mut committed_count, mut refused_count) = (0, 0);
    for household in &households {
        let statuses =
            household.iter().map(|device| device.get_action_status("park")).collect::<Result<Vec<_>, _>>()?;
        let committed = statuses.iter().filter(|status| status.state == ActionState::Committed).count();
        let refused = statuses.iter().filter(|status| status.reason == Some(Reason::StaleRead)).count();
        ensure!((committed, refused) == (1, DEVICES_PER_HOUSEHOLD - 1), "expected one commit, found {statuses:?}");
        (committed_count, refused_count) = (committed_count + committed, refused_count + refused);
        verify_convergence(household)?;
    }
    runner.print_step(
        "gate",
        &format!("{committed_count} committed, one per household; {refused_count} refused as stale"),
    );
    runner.print_step("devices", "every replica of each household has the same items, with no write lost");
    let report = json!({
        "device_count": devices.len(), "reconnect_median_ms": median_ms, "reconnect_max_ms": max_ms,
        "committed_actions": committed_count, "refused_actions": refused_count,
    });
    futures::future::join_all(devices.into_iter().map(Device::close)).await;
    Ok(report)
}

async fn set_up_household(runner: &Runner, admin: &AdminClient, index: usize) -> Result<Vec<Device>> {
    let household =
        admin.create_household(&CreateHousehold { name: format!("storm {index}"), ..Default::default() }).await?;
    let mut devices = Vec::new();
    for device_index in 0..DEVICES_PER_HOUSEHOLD {
        let name = format!("storm-{index}-{device_index}");
        let invite = admin.create_invite(household, "member", Role::Member).await?;
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let device = Device::join(runner.directory.join(&name), &name, &invite, options).await?;
        let notes =
            (0..WRITES_PER_DEVICE).map(|note| Write::put(format!("note/{name}/{note}"), format!("Note {note}")));
        device.save_transaction(&notes.collect::<Vec<_>>())?;
        let action: Action = serde_json::from_value(json!({
            "request_id": "park", "kind": "reserve", "reads": [device.get("parking")?.token],
            "writes": [{ "key": "parking", "value": name }],
        }))?;
        ensure!(device.submit_action(action)?.state == ActionState::Held, "expected an offline action to be held");
        devices.push(device);
    }
    Ok(devices)
}

fn verify_convergence(household: &[Device]) -> Result<()> {
    let expected = household[0].list("")?.items;
    ensure!(expected.len() == DEVICES_PER_HOUSEHOLD * WRITES_PER_DEVICE + 1, "a replica has {} items", expected.len());
    for device in &household[1..] {
        ensure!(device.list("")?.items == expected, "device {} differs from its household", device.get_device_id());
    }
    Ok(())
}
