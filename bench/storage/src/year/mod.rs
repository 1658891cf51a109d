//! One household's metadata over simulated years, on a node and on a device.
//!
//! Each day has 50 application launches with the write mix of `weeks-offline.toml`, each a new actor. A hub submits 10
//! actions a day, and the shard has a new leader each month. A tablet is away for one year, and then uploads a put from
//! before it. At the end, actions of the first day are submitted again.

mod clock;
mod household;
mod sizes;

use std::{path::Path, time::Duration};

use anyhow::{Result, ensure};
use homestate::{
    Clock, Store,
    action::{Action, ActionState, ActionWrite, Executor, Spend},
};
use homestate_core::{DeviceId, EpochId, log::LogSource};
use rand::{Rng, rngs::SmallRng};

use self::{
    household::{BUDGET, Household},
    sizes::LogSizes,
};
use crate::{
    engines::Engine,
    measure::get_directory_bytes,
    workload::{Generator, ItemClass},
};

const DAY_MS: i64 = 24 * 3600 * 1000;
const LAUNCHES_PER_DAY: usize = 50;
const WRITES_PER_LAUNCH: usize = 30;
const SYNCS_PER_DAY: usize = 2;
/// The actions between two syncs of the hub.
const ACTION_KINDS: [&str; 5] = ["set_timer", "buy_groceries", "send_message", "set_timer", "book_flight"];
const ROW_INTERVAL_DAYS: u32 = 25;
const LEADER_TERM_DAYS: u32 = 30;
const ABSENCE_DAYS: u32 = 365;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 3650)]
    day_count: u32,
    /// The day on which the tablet leaves for a year.
    #[arg(long, default_value_t = 1460)]
    departure_day: u32,
    /// Replaces the age at which every tombstone is purged.
    #[arg(long)]
    max_tombstone_days: Option<u64>,
}

/// A booking has an idempotency key and a write. Request ids have the length of a UUID.
fn generate_action(kind: &str, rng: &mut SmallRng) -> Action {
    let request_id = format!("{:036x}", rng.random::<u128>());
    let mut action = Action { executor: Executor::Device, ..Action::new(&request_id, kind) };
    if matches!(kind, "buy_groceries" | "book_flight") {
        action.spend = Some(Spend { budget: BUDGET.into(), amount: rng.random_range(100..20_000) });
    }
    if kind == "book_flight" {
        action.idempotency_key = Some(format!("{:036x}", rng.random::<u128>()));
        action.writes.push(ActionWrite { key: "trip/last".into(), value: Some(request_id.into()) });
    }
    action
}

fn print_row(day: u32, directory: &Path, household: &Household, hub: &Store) -> Result<()> {
    let sizes = LogSizes::measure(&mut household.get_log()?.lock()?)?;
    let parts = sizes.split_server_metadata(&directory.join("node"))?;
    let (device_sizes, database_bytes) = hub.read(|transaction| {
        let sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        let database_bytes = transaction.get_connection().query_row(sql, [], |row| row.get::<_, i64>(0))? as u64;
        Ok((LogSizes::measure(transaction)?, database_bytes))
    })?;
    let totals = [parts.iter().sum(), device_sizes.count_device_metadata(database_bytes)];
    let stored = [get_directory_bytes(&directory.join("node"))?, hub.get_stored_bytes()];
    let percents =
        totals.iter().chain(&parts).chain(&stored).map(|bytes| format!("{:.1}", sizes.compute_percent(*bytes)));
    let LogSizes { state_bytes, tombstone_count, summary_bytes, .. } = sizes;
    println!("{day},{state_bytes},{},{tombstone_count},{summary_bytes}", percents.collect::<Vec<_>>().join(","));
    Ok(())
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (directory, mut generator) = (tempfile::tempdir()?, Generator::new(1));
    let max_tombstone_age =
        arguments.max_tombstone_days.map(|day_count| Duration::from_millis(day_count * DAY_MS as u64));
    let mut household = Household::create(&directory.path().join("node"), max_tombstone_age)?;
    let [hub, tablet] = ["hub", "tablet"]
        .map(|name| household.enroll_device(&directory.path().join(name), DeviceId(generator.rng.random())));
    let (hub, tablet) = (hub?, tablet?);
    // Inserts and deletes balance, so that the state stays near 50 MB.
    let mut classes = [
        (ItemClass::new("preference", 96, 0.65, 0.02, 0.02), 2000, 0.05),
        (ItemClass::new("memory", 344, 0.42, 0.08, 0.08), 128_000, 0.15),
        (ItemClass::new("status", 453, 0.85, 0.1, 0.1), 3000, 0.8),
    ];
    let start_launch = |generator: &mut Generator, household: &Household| -> Result<()> {
        generator.head = household.get_log()?.lock()?.get_head()?.position;
        generator.timestamp_ms = household.clock.get_wall_time_ms();
        generator.start_actor();
        Ok(())
    };
    start_launch(&mut generator, &household)?;
    for (class, item_count, _) in &mut classes {
        while class.items.len() < *item_count {
            (0..500).for_each(|_| generator.push_insert(class));
            household.append_writes(generator.finish_append())?;
        }
    }
    household.storage.settle()?;
    household.sync_store(&hub)?;

    println!(
        "day,state_bytes,server_metadata_percent,device_metadata_percent,server_index_percent,server_header_percent,\
         server_key_column_percent,server_system_value_percent,server_stored_percent,device_stored_percent,\
         tombstone_count,summary_bytes"
    );
    let mut first_actions = Vec::new();
    for day in 0..=arguments.day_count {
        if day % ROW_INTERVAL_DAYS == 0 || day == arguments.day_count {
            print_row(day, directory.path(), &household, &hub)?;
        }
        if day % LEADER_TERM_DAYS == 0 {
            household.change_leader(EpochId(generator.rng.random()));
        }
        if day == arguments.departure_day {
            household.sync_store(&tablet)?;
            tablet.put("note/from-the-tablet", "saved before the absence")?;
        } else if day == arguments.departure_day + ABSENCE_DAYS {
            household.sync_store(&tablet)?;
            household.sync_store(&hub)?;
            let [returned, expected] = [&tablet, &hub].map(|store| store.list("").map(|page| page.items));
            ensure!(
                returned? == expected? && !hub.get("note/from-the-tablet")?.item.is_absent(),
                "the replicas differ"
            );
        }
        for _ in 0..SYNCS_PER_DAY {
            for _ in 0..LAUNCHES_PER_DAY / SYNCS_PER_DAY {
                household.clock.advance_time(DAY_MS / LAUNCHES_PER_DAY as i64);
                start_launch(&mut generator, &household)?;
                for _ in 0..WRITES_PER_LAUNCH {
                    let mut choice: f64 = generator.rng.random();
                    let class_index = classes.iter().position(|(_, _, share)| {
                        choice -= share;
                        choice < 0.0
                    });
                    generator.push_random_write(&mut classes[class_index.unwrap_or(2)].0);
                }
                household.append_writes(generator.finish_append())?;
            }
            for kind in ACTION_KINDS {
                let action = generate_action(kind, &mut generator.rng);
                first_actions.extend((day == 0).then(|| action.clone()));
                hub.submit_action(action)?;
            }
            household.sync_store(&hub)?;
        }
        household.storage.settle()?;
    }
    for action in first_actions {
        let status = hub.submit_action(action)?;
        ensure!(status.state == ActionState::Committed && status.outcome.is_some(), "a retry is new: {status:?}");
    }
    Ok(())
}
