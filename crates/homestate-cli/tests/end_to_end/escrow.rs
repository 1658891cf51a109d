//! How shares move, and what the rollback guard prevents, on a real cluster.

use std::{fs, path::Path, time::SystemTime};

use homestate_server::{launcher::ClusterOptions, test_controls::TestControls};
use serde_json::{Value, json};

use crate::{actions::build_purchase, support::*};

/// 2036-03-30 22:00 UTC, the end of a day of 23 hours in Berlin.
const SHORT_DAY_END_MS: i64 = 2_090_527_200_000;
const MINUTE_MS: i64 = 60_000;

/// Returns a phone with no share and a watch with a share of 6,000.
fn join_with_share(fixture: &Fixture) -> [Device; 2] {
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    phone.set_up_contracts();
    phone.call(&["budget", "split", "weekly", "watch=6000"]);
    sync_devices(&[&watch, &phone]);
    [phone, watch]
}

fn get_amounts<const N: usize>(device: &Device, fields: [&str; N]) -> [i64; N] {
    let budget = device.call(&["budget", "show", "weekly"]);
    fields.map(|field| budget[field].as_i64().unwrap())
}

fn spend_offline(device: &Device, request_id: &str, amount: u64) -> CommandResult {
    let mut purchase = build_purchase(request_id, amount);
    purchase["executor"] = "device".into();
    device.submit_action(&purchase, &["--offline", "--exec", RECORDING_HANDLER])
}

fn start_timer(device: &Device, request_id: &str) -> CommandResult {
    let timer = json!({ "request_id": request_id, "kind": "set_timer", "executor": "device" });
    device.submit_action(&timer, &["--offline", "--exec", RECORDING_HANDLER])
}

fn copy_store(device: &Device, source: &Path, destination: &Path) {
    assert!(device.build_command("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

fn set_cloud_time(fixture: &Fixture, time_ms: i64) {
    let clock_offset_ms = time_ms - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let (admin, controls) = (
        fixture.cluster.build_admin_client().unwrap(),
        TestControls { clock_offset_ms, confirms_clock: true, ..Default::default() },
    );
    (1..=3).for_each(|node| fixture.runtime.block_on(admin.set_test_controls(node, &controls)).unwrap());
}

#[test]
fn lowered_limit_shows_its_exposure_until_the_holder_releases() {
    let fixture = Fixture::start();
    let [phone, watch] = join_with_share(&fixture);
    phone.call(&["budget", "set", "weekly", "--limit=2000", "--currency=EUR", "--period=week", "--escrow=2000"]);
    assert_eq!(get_amounts(&phone, ["available", "exposure"]), [0, 4_000]);
    assert_eq!(phone.submit_action(&build_purchase("gated", 1), &[]).expect_json(4)["reason"], "over_budget");
    spend_offline(&watch, "milk", 500).expect_json(0);
    sync_devices(&[&watch, &phone]);
    assert_eq!(get_amounts(&phone, ["spent", "escrowed", "exposure"]), [500, 1_500, 0]);
}

#[test]
fn day_ends_at_local_midnight_when_daylight_saving_begins() {
    let options = ClusterOptions { enable_test_controls: true, ..ClusterOptions::for_loopback(3, None).unwrap() };
    let mut fixture = Fixture::start_with(options, |_| {});
    let created = fixture.run_admin_command(&["household", "create", "--name=test", "--time-zone=Europe/Berlin"]);
    fixture.household = created["household"].as_str().unwrap().to_owned();
    let [phone, watch] = join_with_share(&fixture);
    phone.call(&["budget", "set", "weekly", "--limit=20000", "--currency=EUR", "--period=day", "--escrow=6000"]);
    let step_into_period = |time_ms, end_ms| {
        set_cloud_time(&fixture, time_ms);
        wait_until("the period has started", || {
            phone.call(&["sync"]);
            get_amounts(&phone, ["period_end_ms"]) == [end_ms]
        });
    };
    step_into_period(SHORT_DAY_END_MS - 30 * MINUTE_MS, SHORT_DAY_END_MS);
    phone.submit_action(&build_purchase("evening", 14_000), &[]).expect_json(0);
    assert_eq!(get_amounts(&phone, ["available"]), [0]);

    step_into_period(SHORT_DAY_END_MS + MINUTE_MS, SHORT_DAY_END_MS + 24 * 60 * MINUTE_MS);
    phone.submit_action(&build_purchase("night", 1_000), &[]).expect_json(0);
    phone.call(&["action", "refund", "evening", "--refund-id=all", "--amount=14000"]);
    assert_eq!(get_amounts(&phone, ["spent", "escrowed", "available"]), [1_000, 6_000, 13_000]);
    spend_offline(&watch, "carried over", 6_000).expect_json(0);
}

#[test]
fn transfer_reaches_a_peer_and_the_removed_donor_is_written_off() {
    let fixture = Fixture::start();
    let [phone, watch] = join_with_share(&fixture);
    let [laptop] = fixture.join_owners(["laptop"]);
    sync_devices(&[&watch]);
    let transfer = |amount, id| watch.run(&["budget", "transfer", "weekly", &phone.id, amount, "--transfer-id", id]);
    assert_eq!(watch.call(&["budget", "transfer", "weekly", &phone.id, "500"])["local_share"], 5_500);
    assert_eq!(transfer("9000", "allowance").exit_code, Some(1));
    for _ in 0..2 {
        assert_eq!(transfer("2000", "allowance").expect_json(0)["local_share"], 3_500);
    }
    transfer("1", "allowance").expect_error("another transfer");
    let daemon = watch.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    phone.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    drop(daemon);
    spend_offline(&phone, "milk", 2_500).expect_json(0);
    assert_eq!(get_amounts(&phone, ["local_share"]), [0]);

    laptop.call(&["device", "remove", &watch.id]);
    laptop.call(&["budget", "write-off", "weekly", &watch.id]);
    laptop.call(&["sync"]);
    assert_eq!(get_amounts(&laptop, ["spent", "escrowed"]), [0, 6_000], "the phone has not synchronized");
    sync_devices(&[&phone, &laptop]);
    assert_eq!(get_amounts(&laptop, ["spent", "escrowed", "overdraft"]), [6_000, 0, 0]);
}

#[test]
fn restored_or_copied_store_repeats_no_action_and_spends_no_share_twice() {
    let fixture = Fixture::start();
    let [phone, watch] = join_with_share(&fixture);
    let (backup, copy) = (fixture.get_path("backup"), fixture.get_device("copy"));
    [&backup, &copy.directory].into_iter().for_each(|path| copy_store(&watch, &watch.directory, path));
    spend_offline(&watch, "milk", 5_000).expect_json(0);
    start_timer(&watch, "timer").expect_json(0);
    fs::remove_dir_all(&watch.directory).unwrap();
    copy_store(&watch, &backup, &watch.directory);

    for device in [&watch, &copy] {
        let explain = |action: Value| device.run_with_input(&["action", "explain", "-"], action.to_string());
        let new_timer = json!({ "request_id": "new", "kind": "set_timer" });
        for action in [build_purchase("more", 1), new_timer.clone()] {
            assert_eq!(explain(action).expect_json(3)["reason"], "store_restored");
        }
        assert_eq!(start_timer(device, "timer").expect_json(0)["outcome"], "unknown");
        device.call(&["sync"]);
        assert_eq!(spend_offline(device, "milk", 5_000).expect_json(0)["outcome"], "unknown");
        explain(new_timer).expect_json(0);
    }
    phone.call(&["sync"]);
    assert_eq!(get_amounts(&phone, ["spent", "overdraft"]), [5_000, 0]);
    assert_eq!(fixture.read_effects(), ["milk", "timer"]);
}
