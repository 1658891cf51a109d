//! How often a device syncs its disk. On a phone each sync takes milliseconds.

use std::{ffi::OsString, process::Command};

use homestate_powerloss::{TrackedDirectory, build_preload_list, install_library};
use serde_json::json;

use crate::{actions::build_purchase, support::*};

/// Of the store and its rollback guard.
struct SyncCounter {
    directories: [TrackedDirectory; 2],
    preload_list: OsString,
}

impl SyncCounter {
    fn start(fixture: &Fixture, device: &Device) -> Self {
        // An earlier command may have exited before its checkpoint.
        device.call(&["compact"]);
        Self {
            directories: [&device.directory, &fixture.get_path("state")]
                .map(|path| TrackedDirectory::start(path).unwrap()),
            preload_list: build_preload_list(&install_library(&fixture.get_path("library")).unwrap()),
        }
    }

    fn build_command(&self, device: &Device, arguments: &[&str]) -> Command {
        let mut command = device.build_command(PROGRAM);
        command.args(arguments).arg("--json").env("LD_PRELOAD", &self.preload_list);
        command
    }

    fn count_syncs<T>(&self, operation: impl FnOnce() -> T) -> usize {
        let count_all = || self.directories.iter().map(|directory| directory.count_syncs().unwrap()).sum::<usize>();
        let initial_count = count_all();
        operation();
        count_all() - initial_count
    }
}

#[test]
fn a_repeated_get_command_syncs_nothing_and_a_put_command_seven_times() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let counter = SyncCounter::start(&fixture, &phone);
    let run = |arguments: &[&str]| run_process(counter.build_command(&phone, arguments), b"").expect_json(0);
    // The WAL, its directory and both records, and at the close the database, its page table and the lock file.
    assert_eq!(counter.count_syncs(|| run(&["put", "seat", "aisle"])), 7);
    // The creation of `command-reads.sqlite`, and one commit.
    assert_eq!(counter.count_syncs(|| run(&["get", "seat"])), 6);
    assert_eq!(counter.count_syncs(|| run(&["get", "seat"])), 0);
}

#[test]
fn an_open_store_syncs_three_times_for_a_put_and_five_times_before_an_escrow_effect() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    phone.call(&["budget", "split", "weekly", "phone=6000"]);
    sync_devices(&[&phone]);
    let counter = SyncCounter::start(&fixture, &phone);
    let _daemon = phone.spawn_daemon(&mut counter.build_command(&phone, &["serve", "--offline"]));
    phone.call(&["put", "seat", "first commit of the WAL"]);
    assert_eq!(counter.count_syncs(|| phone.call(&["put", "seat", "aisle"])), 3);

    let mut purchase = build_purchase("milk", 100);
    purchase["executor"] = "device".into();
    let submit = || phone.submit_action(&purchase, &["--offline", "--exec", RECORDING_HANDLER]).expect_json(0);
    // The commit, the guard and its directory precede the effect, and the commit of its outcome follows.
    assert_eq!(counter.count_syncs(|| assert_eq!(submit()["outcome"], json!("succeeded"))), 5 + 3);
}

/// No commit records that the guard has the spend before its effect starts. The lock file does, without a sync.
#[test]
fn a_backup_from_during_an_escrow_effect_syncs_without_its_guard_unless_it_lacks_the_lock_file() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    phone.call(&["budget", "split", "weekly", "phone=6000"]);
    sync_devices(&[&phone]);
    let mut purchase = build_purchase("milk", 100);
    purchase["executor"] = "device".into();
    let [whole, partial] = ["whole", "partial"].map(|name| fixture.get_device(name));
    // The effect starts after the last write of its step, so the files do not change meanwhile.
    phone.call(&["compact"]);
    let handler = format!("cp -a '{}' '{}'", phone.directory.display(), whole.directory.display());
    phone.submit_action(&purchase, &["--offline", "--exec", &handler]).expect_json(0);
    assert!(
        phone.build_command("cp").arg("-a").args([&whole.directory, &partial.directory]).status().unwrap().success()
    );
    std::fs::remove_dir_all(fixture.get_path("state")).unwrap();
    std::fs::remove_file(partial.directory.join("store.lock")).unwrap();
    partial.run(&["sync"]).expect_error("may lack the last escrow spend");
    whole.call(&["sync"]);
}
