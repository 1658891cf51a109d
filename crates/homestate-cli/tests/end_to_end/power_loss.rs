//! Damage to a store that has lost its unsynced writes.

use std::fs;

use homestate_powerloss::{TrackedDirectory, build_preload_list, install_library};

use crate::support::*;

#[test]
fn truncated_wal_is_reported_after_a_power_loss_without_the_lock_file() {
    let fixture = Fixture::start();
    let library_directory = tempfile::tempdir().unwrap();
    let preload_list = build_preload_list(&install_library(library_directory.path()).unwrap());
    for (device, is_truncated) in fixture.join_owners(["intact", "truncated"]).into_iter().zip([false, true]) {
        let tracked_directory = TrackedDirectory::start(&device.directory).unwrap();
        let mut command = device.build_command(PROGRAM);
        let daemon = device.spawn_daemon(command.args(["serve", "--offline"]).env("LD_PRELOAD", &preload_list));
        device.call(&["put", "rule", "overwritten"]);
        let wal_path = device.directory.join("store.sqlite-wal");
        let earlier_length = fs::metadata(&wal_path).unwrap().len();
        device.call(&["put", "rule", "confirmed"]);
        drop(daemon);
        assert!(tracked_directory.discard_unsynced_writes().unwrap().intercepted_count > 0);

        fs::remove_file(device.directory.join("store.lock")).unwrap();
        if is_truncated {
            fs::File::options().write(true).open(wal_path).unwrap().set_len(earlier_length).unwrap();
            device.run(&["get", "rule"]).expect_error("damaged");
        } else {
            assert_eq!(device.get_values("rule"), ["confirmed"]);
        }
    }
}
