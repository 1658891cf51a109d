//! A store that has lost its unsynced writes.

use std::fs;

use homestate_powerloss::{TrackedDirectory, build_preload_list, install_library};

use crate::support::*;

#[test]
fn damaged_wal_is_reported_after_a_power_loss_without_the_lock_file() {
    let fixture = Fixture::start();
    let library_directory = tempfile::tempdir().unwrap();
    let preload_list = build_preload_list(&install_library(library_directory.path()).unwrap());
    let names = ["intact", "truncated", "zeroed", "flipped", "missing", "reverted"];
    for (device, name) in fixture.join_owners(names).into_iter().zip(names) {
        let tracked_directory = TrackedDirectory::start(&device.directory).unwrap();
        let mut command = device.build_command(PROGRAM);
        let daemon = device.spawn_daemon(command.args(["serve", "--offline"]).env("LD_PRELOAD", &preload_list));
        device.call(&["put", "rule", "overwritten"]);
        let wal_path = device.directory.join("store.sqlite-wal");
        let earlier_wal = fs::read(&wal_path).unwrap();
        device.call(&["put", "rule", "confirmed"]);
        drop(daemon);
        assert!(tracked_directory.discard_unsynced_writes().unwrap().intercepted_count > 0);

        fs::remove_file(device.directory.join("store.lock")).unwrap();
        let mut wal = fs::read(&wal_path).unwrap();
        match name {
            "truncated" => wal.truncate(earlier_wal.len()),
            "zeroed" => wal[earlier_wal.len()..].fill(0),
            "flipped" => *wal.iter_mut().nth_back(100).unwrap() ^= 1,
            "reverted" => wal = earlier_wal,
            _ => {}
        }
        if name == "missing" { fs::remove_file(wal_path) } else { fs::write(wal_path, wal) }.unwrap();
        if name == "intact" {
            assert_eq!(device.get_values("rule"), ["confirmed"]);
        } else {
            device.run(&["get", "rule"]).expect_error("damaged");
        }
    }
}

#[test]
fn a_command_supersedes_the_previous_commands_put_after_a_power_loss() {
    let fixture = Fixture::start();
    let library_directory = tempfile::tempdir().unwrap();
    let preload_list = build_preload_list(&install_library(library_directory.path()).unwrap());
    let [phone] = fixture.join_owners(["phone"]);
    phone.call(&["put", "seat", "window"]);
    phone.call(&["get", "seat"]);
    let tracked_directory = TrackedDirectory::start(&phone.directory).unwrap();
    let mut command = phone.build_command(PROGRAM);
    assert!(command.args(["put", "seat", "aisle"]).env("LD_PRELOAD", &preload_list).output().unwrap().status.success());
    assert!(tracked_directory.discard_unsynced_writes().unwrap().intercepted_count > 0);
    phone.call(&["put", "seat", "middle"]);
    assert_eq!(phone.get_values("seat"), ["middle"]);
}
