//! Reads, writes, conflicts, import and export.

mod json_text;

use serde_json::json;

use crate::support::*;

#[test]
fn concurrent_writes_are_kept_flagged_and_resolvable() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    assert_eq!(phone.call(&["get", "seat"])["versions"], json!([]));
    phone.call(&["put", "seat", "aisle"]);
    laptop.call(&["put", "seat", "window"]);
    assert_eq!(phone.get_values("seat"), ["aisle"]);
    assert_eq!(phone.call(&["status"])["unsynced_writes"], 1);
    assert_eq!(phone.call(&["sync"])["sent_writes"], 1);
    assert_eq!(laptop.call(&["sync"])["received_writes"], 1);
    assert_eq!(phone.call(&["sync"])["sent_writes"], 0);
    for device in [&phone, &laptop] {
        assert_eq!(device.get_values("seat"), ["aisle", "window"]);
        let status = device.call(&["status"]);
        assert_eq!((&status["unsynced_writes"], &status["conflict_count"]), (&json!(0), &json!(1)));
    }

    let conflict = &phone.call(&["conflicts"])["items"][0];
    assert_eq!(conflict["conflict"], true);
    phone.call(&["put", "seat", "aisle", "--replaces", conflict["token"].as_str().unwrap()]);
    sync_devices(&[&phone, &laptop]);
    assert_eq!(laptop.get_values("seat"), ["aisle"]);
    assert_eq!(laptop.call(&["conflicts"])["items"], json!([]));
}

#[test]
fn write_supersedes_only_what_its_read_saw() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.call(&["put", "note", "first"]);
    let token = laptop.read_token("get", "note");
    sync_devices(&[&laptop, &phone]);
    phone.call(&["put", "note", "second"]);
    sync_devices(&[&phone, &laptop]);
    laptop.call(&["delete", "note", "--replaces", &token]);
    assert_eq!(laptop.get_values("note"), ["(deleted)", "second"]);
    laptop.run(&["put", "other", "value", "--replaces", &token]).expect_error("other");
}

#[test]
fn export_and_import_round_trip_with_conflicts_and_binary_values() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let lines: String =
        (0..12_000).map(|index| format!("{{\"key\": \"n/{index:05}\", \"value\": \"ü{index}\"}}\r\n")).collect();
    phone.run_with_input(&["import", "-"], format!("\u{feff}{lines}\r\n\r\n")).expect_json(0);
    phone.run_with_input(&["put", "binary", "--file", "-"], [0xff, 0]).expect_json(0);
    phone.call(&["put", "seat", "aisle"]);
    laptop.call(&["put", "seat", "window"]);
    sync_devices(&[&phone, &laptop]);
    laptop.call(&["compact"]);

    let copy = fixture.join_household(&fixture.create_household(), "copy", "owner");
    copy.run_with_input(&["import", "-"], laptop.run(&["export"]).stdout).expect_json(0);
    assert_eq!(copy.get_values("seat"), ["aisle", "window"]);
    assert_eq!(copy.call(&["get", "binary"])["versions"][0]["value_base64"], "/wA=");
    let items = copy.call(&["list", "n/"])["items"].take();
    assert_eq!(items.as_array().unwrap().len(), 12_000);
    assert_eq!((&items[11_999]["key"], &items[11_999]["versions"][0]["value"]), (&json!("n/11999"), &json!("ü11999")));
}

#[test]
fn disk_use_follows_live_data_without_a_daemon() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    // Each round overwrites 2 MB of hexadecimal digits, which is more than one compaction step.
    for _ in 0..25 {
        let generate_value = || (0..32).map(|_| format!("{:032x}", rand::random::<u128>())).collect::<String>();
        let build_line = |index| format!("{}\n", json!({ "key": format!("n/{index}"), "value": generate_value() }));
        phone.run_with_input(&["import", "-"], (0..2000).map(build_line).collect::<String>()).expect_json(0);
        sync_devices(&[&phone, &laptop]);
    }
    for device in [phone, laptop] {
        let stored_bytes = device.call(&["status"])["stored_bytes"].as_u64().unwrap();
        assert!(stored_bytes < 6_000_000, "{stored_bytes} bytes for 2 MB of live values");
    }
}
