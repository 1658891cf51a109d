//! Restored stores, removed devices and a restored cloud.

use homestate_check::Category::*;
use homestate_check::history::ActionState::{Committed, Held, Refused};
use homestate_check::history::*;

use crate::scenario::*;

const RESTORED_LAPTOP: DeviceIndex = 3;
const BACKUP: Operation = Operation::DeviceBackup { device: LAPTOP, restored_as: RESTORED_LAPTOP };

#[test]
fn commit_of_a_restored_store_is_stale_if_its_backup_holds_the_overwrite() {
    let run = |is_overwrite_in_backup: bool| {
        let mut scenario = Scenario::new();
        scenario.set_online(LAPTOP, false);
        let rule = scenario.put(LAPTOP, "rule", None);
        let read = scenario.get(LAPTOP, "rule", &[&rule]);
        let action = scenario.run_action(Action { reads: vec![read], ..Action::default() }, Held);
        if !is_overwrite_in_backup {
            scenario.record(BACKUP);
        }
        scenario.put(LAPTOP, "rule", Some(read));
        if is_overwrite_in_backup {
            scenario.record(BACKUP);
        }
        scenario.set_online(LAPTOP, true);
        scenario.record(Operation::DeviceRetired { device: LAPTOP });
        scenario.reply(action, Committed);
        scenario.check()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P3]);
}

#[test]
fn action_of_a_restored_store_depends_only_on_writes_in_its_backup() {
    let run = |is_restored: bool, shows_earlier_write: bool| {
        let mut scenario = Scenario::new();
        let earlier = scenario.put(LAPTOP, "note", None);
        let stored = scenario.create_version("trip", true);
        let id = scenario.hold_blind_write(&stored);
        if is_restored {
            scenario.record(BACKUP);
        }
        scenario.put(LAPTOP, "rule", None);
        scenario.set_online(LAPTOP, true);
        if is_restored {
            scenario.record(Operation::DeviceRetired { device: LAPTOP });
        }
        scenario.reply(id, Committed);
        scenario.list(PHONE, "", &[&earlier, &stored][usize::from(!shows_earlier_write)..]);
        scenario.check()
    };
    assert_eq!(run(true, true), []);
    assert_eq!(run(true, false), [P2]);
    assert_eq!(run(false, true), [P2]);
}

#[test]
fn restored_store_shows_what_its_backup_held() {
    let run = |shown_count: usize| {
        let mut scenario = Scenario::new();
        let saved = scenario.put(LAPTOP, "a", None);
        scenario.record(BACKUP);
        scenario.put(LAPTOP, "b", None);
        scenario.record(Operation::DeviceRetired { device: LAPTOP });
        scenario.list(RESTORED_LAPTOP, "", &[&saved][..shown_count]);
        scenario.check()
    };
    assert_eq!(run(1), []);
    assert_eq!(run(0), [P2]);
}

#[test]
fn only_a_removal_justifies_a_cancellation_and_it_forbids_a_later_commit() {
    let run = |event, decision| {
        let mut scenario = Scenario::new();
        scenario.record(event);
        scenario.run_action(Action::default(), decision);
        scenario.check()
    };
    let cancelled = || Refused(RefusalReason::Other("cancelled".into()));
    assert_eq!(run(Operation::DeviceRemoved { device: LAPTOP }, cancelled()), []);
    assert_eq!(run(Operation::DeviceRetired { device: LAPTOP }, cancelled()), [P6]);
    assert_eq!(run(Operation::DeviceRemoved { device: LAPTOP }, Committed), [P5]);
}

#[test]
fn overwritten_value_returns_only_beside_the_write_of_a_removed_device() {
    let run = |is_removed: bool, is_same_value: bool| {
        let mut scenario = Scenario::new();
        let original = scenario.put(PHONE, "a", None);
        let read = scenario.get(LAPTOP, "a", &[&original]);
        if is_removed {
            scenario.record(Operation::DeviceRemoved { device: LAPTOP });
        }
        let overwrite = scenario.put(LAPTOP, "a", Some(read));
        let mut copy = scenario.create_version("a", true);
        if is_same_value {
            copy.value = original.value;
        }
        scenario.get(PHONE, "a", &[&copy, &overwrite]);
        scenario.check()
    };
    assert_eq!(run(true, true), []);
    assert_eq!(run(true, false), [P1]);
    assert_eq!(run(false, true), [P1]);
}

#[test]
fn restored_cloud_keeps_its_backup_and_may_lack_later_writes() {
    let run = |shown_count: usize| {
        let mut scenario = Scenario::new();
        let saved = scenario.put(PHONE, "a", None);
        scenario.sync(&[PHONE]);
        let backup_ns = scenario.advance_time();
        scenario.put(PHONE, "b", None);
        scenario.sync(&[PHONE]);
        scenario.restore_cloud(backup_ns);
        scenario.sync(&[LAPTOP]);
        scenario.list(LAPTOP, "", &[&saved][..shown_count]);
        scenario.check()
    };
    assert_eq!(run(1), []);
    assert_eq!(run(0), [P2]);
}

#[test]
fn restored_gate_commits_nothing_that_a_device_had_made_stale() {
    let run = |decision| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(PHONE, "rule/no-red-eye", None);
        scenario.restore_cloud(backup_ns);
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, decision);
        scenario.check()
    };
    assert_eq!(run(Refused(RefusalReason::StaleRead)), []);
    assert_eq!(run(Committed), [P3]);
}

#[test]
fn prefix_read_after_a_sync_with_the_restored_cloud_is_not_stale() {
    let run = |has_synchronized: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        scenario.restore_cloud(backup_ns);
        if has_synchronized {
            scenario.sync(&[LAPTOP]);
        }
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, Refused(RefusalReason::StaleRead));
        scenario.check()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P6]);
}

#[test]
fn overwritten_value_does_not_return_before_the_removal() {
    let mut scenario = Scenario::new();
    let original = scenario.put(PHONE, "a", None);
    let read = scenario.get(LAPTOP, "a", &[&original]);
    let overwrite = scenario.put(LAPTOP, "a", Some(read));
    let mut copy = scenario.create_version("a", true);
    copy.value = original.value;
    scenario.get(PHONE, "a", &[&copy, &overwrite]);
    scenario.record(Operation::DeviceRemoved { device: LAPTOP });
    assert_eq!(scenario.check(), [P1]);
}

#[test]
fn commit_that_a_restore_lost_justifies_only_an_earlier_duplicate_refusal() {
    // The restore precedes the step with the index `restore_index`.
    let run = |restore_index: usize, has_synchronized: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let build_keyed =
            |device| Action { device, idempotency_key: Some(1), expects_refusal: true, ..Action::default() };
        let lost = scenario.run_action(build_keyed(PHONE), Held);
        scenario.record(Operation::CommitLost { action: lost });
        for index in 0..3 {
            if index == restore_index {
                scenario.sync(&[LAPTOP][..usize::from(has_synchronized)]);
                scenario.restore_cloud(backup_ns);
            }
            match index {
                0 => _ = scenario.run_action(build_keyed(LAPTOP), Refused(RefusalReason::Duplicate)),
                1 => scenario.reply(lost, Refused(RefusalReason::Other("expired".into()))),
                _ => {}
            }
        }
        scenario.check()
    };
    assert_eq!(run(0, false), [P6]);
    assert_eq!(run(1, false), []);
    assert_eq!(run(1, true), [P6]);
    assert_eq!(run(2, false), [P6]);
}

#[test]
fn commit_that_a_restore_lost_justifies_a_stale_refusal_only_for_its_key() {
    let run = |read_key: &str, is_put: bool, was_committed: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let read = scenario.get(LAPTOP, read_key, &[]);
        let stored = scenario.create_version("rule", is_put);
        let write = Write { key: stored.key, value: stored.value, version: None, replaces: None };
        let action = Action { device: PHONE, writes: vec![write], expects_refusal: true, ..Action::default() };
        let lost = scenario.run_action(action, Held);
        if was_committed {
            scenario.record(Operation::CommitLost { action: lost });
        }
        let action = Action { device: LAPTOP, reads: vec![read], ..Action::default() };
        scenario.run_action(action, Refused(RefusalReason::StaleRead));
        scenario.restore_cloud(backup_ns);
        scenario.reply(lost, Refused(RefusalReason::Other("expired".into())));
        scenario.check()
    };
    assert_eq!(run("rule", true, true), []);
    assert_eq!(run("note", true, true), [P6]);
    assert_eq!(run("rule", false, true), [P6]);
    assert_eq!(run("rule", true, false), [P6]);
}
