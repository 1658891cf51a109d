//! Devices that are new, copied, restored, removed or out of disk space, and hubs found by mDNS.

use std::fs;

use serde_json::json;

use crate::support::*;

/// A listener on a loopback address confines mDNS to that interface.
const DISCOVERY_OPTIONS: [&str; 3] = ["--offline", "--discover", "--listen=127.0.0.1:0"];

#[test]
fn daemons_find_their_household_by_mdns_and_follow_a_hub_to_its_new_port() {
    let fixture = Fixture::start();
    let [phone, hub] = fixture.join_owners(["phone", "hub"]);
    let neighbor = fixture.join_household(&fixture.create_household(), "neighbor", "owner");
    neighbor.call(&["put", "from/neighbor", "private"]);
    phone.call(&["put", "from/phone", "backlog"]);
    let [_neighbor_daemon, _phone_daemon, hub_daemon] =
        [&neighbor, &phone, &hub].map(|device| device.start_daemon(&DISCOVERY_OPTIONS));
    wait_until("the hub has the phone's backlog", || hub.get_values("from/phone") == ["backlog"]);

    drop(hub_daemon);
    hub.call(&["put", "from/hub", "restarted"]);
    let _hub_daemon = hub.start_daemon(&DISCOVERY_OPTIONS);
    wait_until("the phone has found the hub again", || phone.get_values("from/hub") == ["restarted"]);
    let count_items = |device: &Device| device.call(&["list", "from/"])["items"].as_array().unwrap().len();
    assert_eq!([&neighbor, &phone, &hub].map(count_items), [1, 2, 2]);
}

#[test]
fn new_watch_bootstraps_and_uploads_through_its_phone_alone() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    phone.call(&["put", "deleted", "old"]);
    phone.call(&["put", "kept", "value"]);
    phone.call(&["delete", "deleted"]);
    phone.call(&["sync"]);
    phone.call(&["compact"]);
    let watch = fixture.join_household(&fixture.household, "watch", "member");
    watch.call(&["put", "steps", "9000"]);
    let daemon = phone.start_daemon(&["--listen=127.0.0.1:0"]);
    watch.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    assert_eq!([watch.get_values("kept"), watch.get_values("deleted")].concat(), ["value"]);
    phone.call(&["sync"]);
    laptop.call(&["sync"]);
    assert_eq!(laptop.get_values("steps"), ["9000"]);
}

#[test]
fn copied_and_restored_directories_lose_no_write() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.call(&["put", "note", "before"]);
    let (copy, backup) = (fixture.get_device("copy"), fixture.get_path("backup"));
    [&copy.directory, &backup].into_iter().for_each(|path| copy_directory(&laptop.directory, path));
    laptop.call(&["put", "note", "original"]);
    laptop.call(&["sync"]);
    copy.call(&["put", "note", "copy"]);
    fs::remove_dir_all(&laptop.directory).unwrap();
    copy_directory(&backup, &laptop.directory);
    laptop.call(&["put", "note", "restored"]);
    sync_devices(&[&laptop, &copy, &laptop, &phone]);
    for device in [&laptop, &copy, &phone] {
        assert_eq!(device.get_values("note"), ["copy", "original", "restored"]);
    }
}

#[test]
fn removed_device_is_refused_by_cloud_and_hub_and_exports_its_unsent_writes() {
    let fixture = Fixture::start();
    let [laptop, hub] = fixture.join_owners(["laptop", "hub"]);
    hub.call(&["device", "remove", "laptop"]);
    hub.call(&["sync"]);
    let daemon = hub.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    laptop.call(&["put", "unsent", "draft"]);
    laptop.run(&["sync", "--peer", daemon.get_field("listen_address")]).expect_error("removed");
    laptop.run(&["sync"]).expect_error("removed");
    assert!(hub.get_values("unsent").is_empty());
    assert!(laptop.run(&["export"]).stdout.contains("draft"));
}

#[test]
fn spend_that_does_not_fit_on_the_disk_is_neither_debited_nor_run() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    laptop.call(&["budget", "split", "weekly", "laptop=500"]);
    laptop.call(&["sync"]);
    let value: String = (0..1_000_000).map(|_| rand::random_range('!'..='~')).collect();
    let action = json!({
        "request_id": "milk", "kind": "buy_groceries", "spend": { "budget": "weekly", "amount": 200 },
        "writes": [{ "key": "receipt", "value": value }], "executor": "device",
    });
    let mut command = laptop.build_command("/bin/sh");
    let script = "ulimit -f 512; exec \"$0\" action submit - --offline --exec \"$1\"";
    command.args(["-c", script, PROGRAM, RECORDING_HANDLER]);
    run_process(command, action.to_string().as_bytes()).expect_error("disk");
    let get_share = || laptop.call(&["budget", "show", "weekly"])["local_share"].clone();
    assert_eq!((get_share(), fixture.read_effects().len()), (json!(500), 0));
    laptop.submit_action(&action, &["--offline", "--exec", RECORDING_HANDLER]).expect_json(0);
    assert_eq!((get_share(), fixture.read_effects().len()), (json!(300), 1));
}
