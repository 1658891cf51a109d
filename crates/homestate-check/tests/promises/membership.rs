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
fn restore_recovers_every_write_of_an_awaited_store_and_the_confirmed_ones_of_an_inactive_store() {
    let run = |inactive: DeviceIndex, is_confirmed: bool, is_old_cluster_running: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(PHONE, "rule/no-red-eye", None);
        if is_confirmed {
            scenario.sync(&[PHONE]);
        }
        let restore_ns = scenario.restore_cloud(backup_ns);
        scenario.writer.record(restore_ns, restore_ns + 1, Operation::StoreInactive { device: inactive });
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        if is_old_cluster_running {
            let end_ns = scenario.advance_time();
            scenario.writer.record(restore_ns + 1, end_ns, Operation::OldCloudRunning);
        }
        scenario.check()
    };
    assert_eq!(run(PHONE, false, false), []);
    assert_eq!(run(WATCH, false, false), [P3]);
    assert_eq!(run(PHONE, true, false), [P3]);
    assert_eq!(run(PHONE, true, true), []);
}

#[test]
fn held_local_action_is_checked_as_the_gate_s() {
    let run = |first_state: ActionState, is_online: bool| {
        let mut scenario = Scenario::new();
        let read = scenario.get(LAPTOP, "rule", &[]);
        scenario.put(PHONE, "rule", None);
        scenario.sync(&[PHONE]);
        scenario.set_online(LAPTOP, is_online);
        let action = Action { consistency: Consistency::Local, reads: vec![read], ..Action::default() };
        let action = scenario.run_action(action, first_state);
        scenario.reply(action, Committed);
        scenario.check()
    };
    assert_eq!(run(Committed, true), []);
    assert_eq!(run(Held, true), [P3]);
    assert_eq!(run(Held, false), [P5]);
}

#[test]
fn blind_write_in_a_conflict_supersedes_only_the_versions_of_its_device_s_stores() {
    const RESTORED_COPY: DeviceIndex = 3;
    let run = |is_other_device_superseded: bool| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::DeviceCopied { device: LAPTOP, copy: WATCH });
        scenario.record(Operation::DeviceBackup { device: WATCH, restored_as: RESTORED_COPY });
        scenario.record(Operation::DeviceRetired { device: WATCH });
        [LAPTOP, PHONE].into_iter().for_each(|device| scenario.set_online(device, false));
        let (original, other) = (scenario.put(LAPTOP, "a", None), scenario.put(PHONE, "a", None));
        [LAPTOP, PHONE].into_iter().for_each(|device| scenario.set_online(device, true));
        scenario.get(RESTORED_COPY, "a", &[&original, &other]);
        let blind = scenario.put(RESTORED_COPY, "a", None);
        scenario.get(RESTORED_COPY, "a", &[&other, &blind][usize::from(is_other_device_superseded)..]);
        scenario.check()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P2]);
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

/// The offline phone is a restored backup of the laptop. Returns after its submission of a gated action that puts "a".
fn hold_on_restored_store(scenario: &mut Scenario, has_synchronized: bool) -> (ActionId, Stored) {
    scenario.record(Operation::DeviceBackup { device: LAPTOP, restored_as: PHONE });
    scenario.record(Operation::DeviceRetired { device: LAPTOP });
    scenario.sync(&[PHONE][..usize::from(has_synchronized)]);
    scenario.set_online(PHONE, false);
    let stored = scenario.create_version("a", true);
    let writes = vec![Write { key: stored.key.clone(), value: stored.value, version: None, replaces: None }];
    (scenario.run_action(Action { device: PHONE, writes, ..Action::default() }, Held), stored)
}

#[test]
fn copy_sends_an_offline_action_only_if_its_store_counted_as_restored() {
    let run = |has_synchronized: bool, has_copy_link: bool| {
        let mut scenario = Scenario::new();
        scenario.set_online(WATCH, has_copy_link);
        let (action, _) = hold_on_restored_store(&mut scenario, has_synchronized);
        scenario.record(Operation::DeviceCopied { device: PHONE, copy: WATCH });
        scenario.reply(action, Committed);
        scenario.check()
    };
    assert_eq!(run(false, true), []);
    assert_eq!(run(true, true), [P5]);
    assert_eq!(run(false, false), [P5]);
}

#[test]
fn action_that_a_copy_sends_depends_only_on_the_writes_before_the_copy() {
    let run = |shown_count: usize| {
        let mut scenario = Scenario::new();
        scenario.set_online(WATCH, false);
        let (action, written) = hold_on_restored_store(&mut scenario, false);
        let copied = scenario.put(PHONE, "b", None);
        scenario.record(Operation::DeviceCopied { device: PHONE, copy: WATCH });
        scenario.put(PHONE, "c", None);
        scenario.set_online(WATCH, true);
        scenario.list(WATCH + 1, "", &[&written, &copied][..shown_count]);
        scenario.set_online(PHONE, true);
        scenario.reply(action, Committed);
        scenario.check()
    };
    assert_eq!(run(2), []);
    assert_eq!(run(1), [P2]);
}
