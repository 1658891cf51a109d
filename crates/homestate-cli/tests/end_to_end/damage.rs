//! Damage to a device's files, through the command line.

use std::{fs, os::unix::fs::FileExt};

use homestate_powerloss::{TrackedDirectory, build_preload_list, install_library};
use serde_json::{Value, json};

use crate::support::*;

/// Changes the bytes of each `text` in the database, in place.
fn change_text(device: &Device, text: &str, change: impl Fn(&mut [u8])) {
    let path = device.directory.join("store.sqlite");
    let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    let offsets: Vec<usize> = (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(text.as_bytes())).collect();
    assert!(!offsets.is_empty(), "the database lacks {text:?}");
    for offset in offsets {
        let mut changed = text.as_bytes().to_vec();
        change(&mut changed);
        file.write_all_at(&changed, offset as u64).unwrap();
    }
}

fn overwrite_text(device: &Device, text: &str) {
    change_text(device, text, |bytes| bytes.fill(b'#'));
}

fn list_lost_keys(losses: &Value) -> Vec<&str> {
    losses["writes"].as_array().unwrap().iter().map(|write| write["key"].as_str().unwrap()).collect()
}

#[test]
fn a_flipped_bit_reaches_no_reader_replica_or_handler() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.set_up_contracts();
    laptop.call(&["put", "limit", "max=1000"]);
    let mut action = laptop.plan_booking("trip");
    action["payload"] = json!({ "flight": "XY=1234" });
    laptop.submit_action(&action, &["--offline", "--exec", "cat > effect.json"]).expect_json(3);
    laptop.call(&["compact"]);
    assert_eq!(laptop.call(&["verify"])["repair"], Value::Null);
    change_text(&laptop, "=1000", |bytes| bytes[1] = b'9');
    change_text(&laptop, "=1234", |bytes| bytes[1] = b'9');

    assert_eq!(laptop.get_values("limit"), ["max=1000"]);
    let verification = laptop.run(&["verify"]).expect_json(1);
    assert_eq!((&verification["repair"], &verification["lost"]["write_count"]), (&json!("rewrite"), &json!(0)));
    laptop.call(&["sync", "--exec", "cat > effect.json"]);
    laptop.call(&["verify"]);
    phone.call(&["sync"]);
    assert_eq!(phone.get_values("limit"), ["max=1000"]);
    assert!(fs::read_to_string(fixture.get_path("effect.json")).unwrap().contains("XY=1234"));
}

#[test]
fn the_next_sync_repairs_what_verify_has_found_before_a_power_loss() {
    let (fixture, library_directory) = (Fixture::start(), tempfile::tempdir().unwrap());
    let preload_list = build_preload_list(&install_library(library_directory.path()).unwrap());
    let [laptop] = fixture.join_owners(["laptop"]);
    // Only a read of this value finds damage in the middle of its pages.
    let value = String::from_iter(
        (0..4000u64)
            .map(|index| format!("{:016x}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(index as u32))),
    );
    laptop.call(&["put", "note", &value]);
    laptop.call(&["sync"]);
    laptop.call(&["compact"]);
    let path = laptop.directory.join("store.sqlite");
    let bytes = fs::read(&path).unwrap();
    // The page with the fewest zeros is full of the value.
    let pages = bytes.chunks(4096).enumerate();
    let (index, _) = pages.min_by_key(|(_, page)| page.iter().filter(|byte| **byte == 0).count()).unwrap();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[0; 64], index as u64 * 4096 + 2000).unwrap();

    let tracked_directory = TrackedDirectory::start(&laptop.directory).unwrap();
    let output = laptop.build_command(PROGRAM).arg("verify").env("LD_PRELOAD", &preload_list).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(tracked_directory.discard_unsynced_writes().unwrap().intercepted_count > 0);
    laptop.call(&["sync"]);
    assert_eq!(laptop.get_values("note"), [value]);
}

#[test]
fn a_destroyed_write_is_reported_and_the_others_are_uploaded() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.set_up_contracts();
    laptop.call(&["put", "synced", "1"]);
    laptop.call(&["sync"]);
    laptop.submit_action(&laptop.plan_booking("trip"), &["--offline", "--exec", RECORDING_HANDLER]).expect_json(3);
    for (key, value) in [("before", "2"), ("limit", "max=1000"), ("after", "3")] {
        laptop.call(&["put", key, value]);
    }
    overwrite_text(&laptop, "max=1000");

    laptop.run(&["get", "limit"]).expect_error("damaged");
    assert_eq!(laptop.get_values("synced"), ["1"]);
    let verification = laptop.run(&["verify"]).expect_json(1);
    assert_eq!((&verification["repair"], list_lost_keys(&verification["lost"])), (&json!("download"), vec!["limit"]));
    let sync = laptop.run(&["sync", "--exec", RECORDING_HANDLER]);
    assert!(sync.stderr.contains("damaged") && list_lost_keys(&sync.expect_json(1)["lost"]) == ["limit"], "{sync:?}");
    laptop.call(&["sync"]);
    assert_eq!(list_lost_keys(&laptop.call(&["verify"])["lost"]), ["limit"]);
    let status = laptop.call(&["status"]);
    assert_eq!(
        ["lost_writes", "unsynced_writes", "held_actions"].map(|field| status[field].as_u64()),
        [1, 0, 0].map(Some)
    );
    assert_eq!(laptop.call(&["action", "status", "trip"])["state"], "committed");
    assert_eq!(fixture.read_effects().len(), 1);
    phone.call(&["sync"]);
    for device in [&laptop, &phone] {
        assert_eq!(["before", "limit", "after"].map(|key| device.get_values(key)), [vec!["2"], vec![], vec!["3"]]);
    }
}

#[test]
fn an_emptied_or_missing_database_is_damage_and_gives_no_money_back() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    laptop.call(&["budget", "split", "weekly", &format!("{}=1000", laptop.id)]);
    laptop.call(&["put", "synced", "1"]);
    laptop.call(&["sync"]);
    let spend = |request_id: &str| {
        let spend = json!({ "budget": "weekly", "amount": 200 });
        let action = json!({ "request_id": request_id, "kind": "buy_groceries", "spend": spend, "executor": "device" });
        laptop.submit_action(&action, &["--offline", "--exec", RECORDING_HANDLER])
    };
    let path = laptop.directory.join("store.sqlite");
    for (index, request_id) in ["milk", "bread", "rice", "tea"].into_iter().enumerate() {
        let (is_emptied, is_checkpointed) = (index % 2 == 0, index >= 2);
        laptop.call(&["put", request_id, "unsent"]);
        spend(request_id).expect_json(0);
        if is_checkpointed {
            laptop.call(&["compact"]);
        }
        if is_emptied { fs::write(&path, "") } else { fs::remove_file(&path) }.unwrap();
        for command in
            [&["get", "synced"][..], &["put", "a", "1"], &["export"], &["budget", "show", "weekly"], &["status"]]
        {
            laptop.run(command).expect_error("damaged");
        }
        spend("eggs").expect_error("damaged");
        let verification = laptop.run(&["verify"]).expect_json(1);
        assert_eq!(verification["repair"], "download");
        // Unsent writes survive only if the last process left them in the WAL.
        let has_losses = verification["lost"]["write_count"] != 0;
        assert!(has_losses || !is_checkpointed, "{verification}");
        laptop.run(&["sync"]).expect_json(i32::from(has_losses));
        assert_eq!(laptop.call(&["verify"])["lost"], verification["lost"]);
        assert_eq!(laptop.get_values(request_id).is_empty(), has_losses, "{verification}");
        assert_eq!(laptop.get_values("synced"), ["1"]);
        assert_eq!(laptop.call(&["budget", "show", "weekly"])["spent"], 200 * (index + 1));
        spend(request_id);
        assert_eq!(fixture.read_effects().len(), index + 1);
    }
}

#[test]
fn a_running_daemon_and_a_peer_repair_the_store() {
    let fixture = Fixture::start();
    let [hub, phone] = fixture.join_owners(["hub", "phone"]);
    phone.call(&["put", "limit", "max=1000"]);
    sync_devices(&[&phone, &hub]);
    hub.call(&["compact"]);
    let daemon = hub.start_daemon(&["--listen", "127.0.0.1:0"]);
    hub.call(&["sync"]);
    hub.call(&["compact"]);
    overwrite_text(&hub, "limit");
    hub.run(&["verify"]).expect_json(1);
    hub.call(&["sync"]);
    assert_eq!(hub.call(&["verify"])["lost"]["write_count"], 0);
    assert_eq!(hub.get_values("limit"), ["max=1000"]);

    phone.call(&["compact"]);
    overwrite_text(&phone, "limit");
    phone.run(&["get", "limit"]).expect_error("damaged");
    phone.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    phone.call(&["verify"]);
    assert_eq!(phone.get_values("limit"), ["max=1000"]);
}

#[test]
fn the_retry_of_a_destroyed_put_saves_it_again() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let put_limit = || {
        let daemon = laptop.start_daemon(&["--offline"]);
        let request = json!({ "key": "limit", "value": "max=1000", "request_id": "first" });
        crate::http::HttpClient::for_daemon(&daemon).post("put", request);
    };
    put_limit();
    laptop.call(&["compact"]);
    overwrite_text(&laptop, "max=1000");
    laptop.run(&["sync"]).expect_json(1);
    put_limit();
    assert_eq!(laptop.get_values("limit"), ["max=1000"]);
}

#[test]
fn a_sync_that_cannot_count_its_losses_fails() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "note", "unsent"]);
    for _ in 0..2 {
        fs::File::options().write(true).open(laptop.directory.join("store.sqlite")).unwrap().set_len(4096).unwrap();
        laptop.run(&["verify"]);
    }
    assert_eq!(laptop.run(&["sync"]).expect_json(1)["lost"]["is_incomplete"], true);
    laptop.call(&["sync"]);
}

#[test]
fn a_sync_that_loses_only_a_held_action_fails() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let action = json!({ "request_id": "trip", "kind": "book", "payload": ["x".repeat(9000), "XY=1234".to_owned()] });
    laptop.submit_action(&action, &["--offline"]).expect_json(3);
    laptop.call(&["compact"]);
    overwrite_text(&laptop, "XY=1234");
    let lost = laptop.run(&["sync"]).expect_json(1)["lost"].take();
    assert_eq!((&lost["write_count"], &lost["is_incomplete"]), (&json!(0), &json!(false)), "{lost}");
    laptop.call(&["sync"]);
}
