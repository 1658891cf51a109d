//! Removals, copies, `fresh_from`, the cloud service, and restores that await only some stores.

use homestate_check::Category::*;
use homestate_check::history::ActionState::{Committed, Held};
use homestate_check::history::*;

use crate::scenario::*;

#[test]
fn removed_device_completes_no_sync_even_after_a_restore() {
    let run = |synchronized: DeviceIndex| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        scenario.record(Operation::DeviceRemoved { device: LAPTOP });
        let restore_ns = scenario.advance_time();
        scenario.writer.record(backup_ns, restore_ns, Operation::CloudRestored);
        scenario.sync(&[synchronized]);
        scenario.check()
    };
    assert_eq!(run(PHONE), []);
    assert_eq!(run(LAPTOP), [P5]);
}

#[test]
fn copy_shows_what_its_original_held() {
    let run = |shown_count: usize| {
        let mut scenario = Scenario::new();
        let saved = scenario.put(LAPTOP, "a", None);
        scenario.record(Operation::DeviceCopied { device: LAPTOP, copy: WATCH });
        scenario.list(WATCH, "", &[&saved][..shown_count]);
        scenario.check()
    };
    assert_eq!(run(1), []);
    assert_eq!(run(0), [P2]);
}

#[test]
fn fresh_from_commit_needs_the_named_device_and_its_writes() {
    let run = |named: DeviceIndex| {
        let mut scenario = Scenario::new();
        scenario.set_online(WATCH, false);
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(PHONE, "rule/no-red-eye", None);
        let action = scenario.run_action(Action { reads: vec![read], ..Action::default() }, Held);
        scenario.record(Operation::FreshFrom { action, device: Some(named) });
        scenario.reply(action, Committed);
        scenario.check()
    };
    assert_eq!(run(LAPTOP), []);
    assert_eq!(run(PHONE), [P3]);
    assert_eq!(run(WATCH), [P5]);
}

#[test]
fn cloud_service_commits_nothing_that_a_confirmed_write_made_stale() {
    let run = |is_confirmed: bool| {
        let mut scenario = Scenario::new();
        let time_ns = scenario.advance_time();
        let read = scenario.writer.record_read(time_ns, time_ns, Replica::Cloud, Selector::Key("a".into()), vec![]);
        scenario.put(PHONE, "a", None);
        if is_confirmed {
            scenario.sync(&[PHONE]);
        }
        scenario.run_action(Action { device: CLOUD_SERVICE, reads: vec![read], ..Action::default() }, Committed);
        scenario.check()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P3]);
}

#[test]
fn restore_with_inactive_stores_recovers_confirmed_writes_unless_the_old_cluster_decides() {
    let run = |is_confirmed: bool, is_old_cluster_running: bool| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::InactiveStores);
        let backup_ns = scenario.advance_time();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(PHONE, "rule/no-red-eye", None);
        if is_confirmed {
            scenario.sync(&[PHONE]);
        }
        let restore_ns = scenario.advance_time();
        scenario.writer.record(backup_ns, restore_ns, Operation::CloudRestored);
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        if is_old_cluster_running {
            let end_ns = scenario.advance_time();
            scenario.writer.record(restore_ns + 1, end_ns, Operation::OldCloudRunning);
        }
        scenario.check()
    };
    assert_eq!(run(false, false), []);
    assert_eq!(run(true, false), [P3]);
    assert_eq!(run(true, true), []);
}

#[test]
fn restore_need_not_recover_a_write_that_only_a_removed_device_has() {
    let run = |is_removed: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(PHONE, "rule/no-red-eye", None);
        scenario.sync(&[PHONE]);
        let restore_ns = scenario.advance_time();
        scenario.writer.record(backup_ns, restore_ns, Operation::CloudRestored);
        if is_removed {
            scenario.record(Operation::DeviceRemoved { device: PHONE });
        }
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P3]);
}
