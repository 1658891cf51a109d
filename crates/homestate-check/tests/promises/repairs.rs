//! A repair may lose the writes that it reports, and no others.

use homestate_check::Category::*;
use homestate_check::history::*;

use crate::scenario::*;

fn record_repair(scenario: &mut Scenario, device: DeviceIndex, lost: &[&Stored]) {
    scenario.record(Operation::DeviceRepaired { device, lost: lost.iter().map(|write| write.version).collect() });
}

#[test]
fn only_a_reported_write_may_be_missing() {
    let run = |reports_second: bool| {
        let mut scenario = Scenario::new();
        let writes = ["a", "b"].map(|key| scenario.put(LAPTOP, key, None));
        record_repair(&mut scenario, LAPTOP, &writes.each_ref()[..1 + usize::from(reports_second)]);
        scenario.list(LAPTOP, "", &[]);
        scenario.record_final_states(&[LAPTOP], &[]);
        scenario.check_complete()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P1, P2]);
}

#[test]
fn reported_write_may_be_missing_only_if_the_cloud_may_lack_it() {
    let run = |is_sent: bool, is_restored: bool| {
        let mut scenario = Scenario::new();
        let first_backup_ns = scenario.advance_time();
        scenario.restore_cloud(first_backup_ns);
        let backup_ns = scenario.advance_time();
        let write = scenario.put(LAPTOP, "a", None);
        scenario.sync(&[LAPTOP][..usize::from(is_sent)]);
        if is_restored {
            scenario.restore_cloud(backup_ns);
        }
        record_repair(&mut scenario, LAPTOP, &[&write]);
        scenario.record_final_states(&[LAPTOP], &[]);
        scenario.check_complete()
    };
    assert_eq!(run(false, false), []);
    assert_eq!(run(true, true), []);
    assert_eq!(run(true, false), [P1]);
}

#[test]
fn author_keeps_a_write_that_a_relaying_store_has_lost() {
    let run = |reader: DeviceIndex| {
        let mut scenario = Scenario::new();
        let write = scenario.put(PHONE, "a", None);
        scenario.get(LAPTOP, "a", &[&write]);
        record_repair(&mut scenario, LAPTOP, &[&write]);
        scenario.get(reader, "a", &[]);
        scenario.check()
    };
    assert_eq!(run(LAPTOP), []);
    assert_eq!(run(PHONE), [P2]);
}

#[test]
fn returned_write_may_be_missing_only_until_its_download() {
    let run = |is_returned: bool, claimant: DeviceIndex, is_in_final_state: bool| {
        let mut scenario = Scenario::new();
        let write = scenario.put(LAPTOP, "a", None);
        let (damage_ns, versions) = (scenario.advance_time(), vec![write.version]);
        scenario.record_since(damage_ns, Operation::DeviceRepaired { device: LAPTOP, lost: versions.clone() });
        if is_returned {
            scenario.record_since(damage_ns, Operation::WritesReturned { versions: versions.clone() });
        }
        scenario.record(Operation::Progress { replica: Replica::Device(claimant), versions });
        scenario.get(LAPTOP, "a", &[]);
        scenario.record_final_states(&[LAPTOP, PHONE], &[&write][..usize::from(is_in_final_state)]);
        scenario.check_complete()
    };
    assert_eq!(run(false, LAPTOP, false), []);
    assert_eq!(run(true, PHONE, true), []);
    assert_eq!(run(true, PHONE, false), [P1]);
    assert_eq!(run(true, LAPTOP, true), [P2]);
}

#[test]
fn value_that_a_returned_write_supersedes_may_be_shown_only_until_its_download() {
    let run = |claimant: DeviceIndex, is_in_final_state: bool| {
        let mut scenario = Scenario::new();
        let old = scenario.put(PHONE, "a", None);
        let read = scenario.get(LAPTOP, "a", &[&old]);
        let new = scenario.put(LAPTOP, "a", Some(read));
        let (damage_ns, versions) = (scenario.advance_time(), vec![new.version]);
        scenario.record_since(damage_ns, Operation::DeviceRepaired { device: LAPTOP, lost: versions.clone() });
        scenario.record_since(damage_ns, Operation::WritesReturned { versions: versions.clone() });
        scenario.record(Operation::Progress { replica: Replica::Device(claimant), versions });
        scenario.get(LAPTOP, "a", &[&old, &new][..1 + usize::from(claimant == LAPTOP)]);
        scenario.record_final_states(&[LAPTOP, PHONE], &[&new, &old][..1 + usize::from(is_in_final_state)]);
        scenario.check_complete()
    };
    assert_eq!(run(PHONE, false), []);
    assert_eq!(run(PHONE, true), [P1]);
    assert_eq!(run(LAPTOP, false), [P2]);
}

#[test]
fn write_is_not_missing_before_the_damage() {
    let mut scenario = Scenario::new();
    let write = scenario.put(LAPTOP, "a", None);
    scenario.get(LAPTOP, "a", &[]);
    record_repair(&mut scenario, LAPTOP, &[&write]);
    assert_eq!(scenario.check(), [P2]);
}

#[test]
fn lost_relayed_write_must_come_from_its_author() {
    let run = |arrives: bool| {
        let mut scenario = Scenario::new();
        let write = scenario.put(PHONE, "a", None);
        scenario.get(LAPTOP, "a", &[&write]);
        record_repair(&mut scenario, LAPTOP, &[&write]);
        scenario.get(LAPTOP, "a", &[]);
        scenario.record_final_states(&[LAPTOP, PHONE], &[&write][..usize::from(arrives)]);
        scenario.check_complete()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P1]);
}

#[test]
fn only_an_unsent_write_may_get_a_new_version() {
    let run = |is_sent: bool| {
        let mut scenario = Scenario::new();
        let kept = scenario.put(LAPTOP, "a", None);
        scenario.sync(&[LAPTOP][..usize::from(is_sent)]);
        let lost = scenario.put(LAPTOP, "b", None);
        record_repair(&mut scenario, LAPTOP, &[&lost]);
        let rewritten = Stored { version: Version { actor: 8, sequence: 1 }, ..kept };
        scenario.record_final_states(&[LAPTOP], &[&rewritten]);
        scenario.check_complete()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P1]);
}

#[test]
fn key_of_an_unsent_write_that_has_kept_its_version_is_checked_after_a_reported_loss() {
    let run = |claimant: DeviceIndex| {
        let mut scenario = Scenario::new();
        let old = scenario.put(LAPTOP, "a", None);
        let read = scenario.get(LAPTOP, "a", &[&old]);
        let new = scenario.put(LAPTOP, "a", Some(read));
        let lost = scenario.put(LAPTOP, "b", None);
        let damage_ns = scenario.advance_time();
        scenario.record(Operation::Progress { replica: Replica::Device(claimant), versions: vec![new.version] });
        scenario.record_since(damage_ns, Operation::DeviceRepaired { device: LAPTOP, lost: vec![lost.version] });
        scenario.get(LAPTOP, "a", &[&old, &new]);
        scenario.check()
    };
    assert_eq!(run(PHONE), []);
    assert_eq!(run(LAPTOP), [P2]);
}

#[test]
fn value_that_an_intact_write_has_replaced_does_not_return_beside_a_lost_write() {
    let run = |lost_key: &str| {
        let mut scenario = Scenario::new();
        let old = scenario.put(LAPTOP, "a", None);
        let read = scenario.get(LAPTOP, "a", &[&old]);
        let new = scenario.put(LAPTOP, "a", Some(read));
        scenario.sync(&[LAPTOP]);
        let lost = scenario.put(LAPTOP, lost_key, None);
        record_repair(&mut scenario, LAPTOP, &[&lost]);
        scenario.get(LAPTOP, "a", &[&old, &new]);
        scenario.check()
    };
    assert_eq!([run("a"), run("b")], [[P2]; 2]);
}

#[test]
fn superseded_value_may_return_only_if_a_lost_write_has_replaced_it() {
    let run = |has_lost_write_read: bool| {
        let mut scenario = Scenario::new();
        let first_read = scenario.get(PHONE, "a", &[]);
        let old = scenario.put(LAPTOP, "a", None);
        scenario.sync(&[LAPTOP, PHONE]);
        let second_read = scenario.get(PHONE, "a", &[&old]);
        // A write without a token supersedes the earlier ones of its store.
        let new = (!has_lost_write_read).then(|| scenario.put(LAPTOP, "a", None));
        scenario.sync(&[LAPTOP]);
        let lost = scenario.put(PHONE, "a", Some(if has_lost_write_read { second_read } else { first_read }));
        record_repair(&mut scenario, PHONE, &[&lost]);
        scenario.sync(&[PHONE, LAPTOP]);
        scenario.get(LAPTOP, "a", &Vec::from_iter([&old].into_iter().chain(&new)));
        scenario.check()
    };
    assert_eq!([run(true), run(false)], [vec![], vec![P2]]);
}

#[test]
fn reported_write_must_come_from_an_intact_store_that_has_it() {
    let run = |is_phone_intact: bool| {
        let mut scenario = Scenario::new();
        let write = scenario.put(LAPTOP, "a", None);
        scenario.record(Operation::Progress { replica: Replica::Device(PHONE), versions: vec![write.version] });
        record_repair(&mut scenario, LAPTOP, &[&write]);
        if !is_phone_intact {
            record_repair(&mut scenario, PHONE, &[&write]);
        }
        scenario.record_final_states(&[LAPTOP, PHONE], &[]);
        scenario.check_complete()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P1]);
}

#[test]
fn reported_write_of_a_lost_commit_makes_no_later_commit_stale() {
    let run = |is_reported: bool| {
        let mut scenario = Scenario::new();
        let (backup_ns, lost) = (scenario.advance_time(), scenario.create_version("a", true));
        let read = scenario.get(LAPTOP, "a", &[]);
        let writes = vec![Write { key: "a".into(), value: lost.value, version: Some(lost.version), replaces: None }];
        scenario.run_action(Action { writes, ..Action::default() }, ActionState::Committed);
        scenario.restore_cloud(backup_ns);
        record_repair(&mut scenario, LAPTOP, &[&lost][..usize::from(is_reported)]);
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, ActionState::Committed);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P3]);
}

#[test]
fn reported_write_of_an_escrow_action_may_be_missing_only_if_the_gate_has_lost_its_commit() {
    let run = |is_commit_lost: bool, is_reported: bool| {
        let mut scenario = Scenario::new();
        let (backup_ns, lost) = (scenario.advance_time(), scenario.create_version("a", true));
        let writes = vec![Write { key: "a".into(), value: lost.value, version: Some(lost.version), replaces: None }];
        let action = Action { consistency: Consistency::Escrow, writes, expects_refusal: true, ..Action::default() };
        let action = scenario.run_action(action, ActionState::Held);
        scenario.get(PHONE, "a", &[&lost]);
        scenario.restore_cloud(backup_ns);
        record_repair(&mut scenario, PHONE, &[&lost][..usize::from(is_reported)]);
        scenario.reply(action, ActionState::Refused(RefusalReason::Other("expired".into())));
        scenario.record(Operation::DecisionWaived { action });
        if is_commit_lost {
            scenario.record(Operation::CommitLost { action });
        }
        scenario.record_final_states(&[LAPTOP, PHONE], &[]);
        scenario.check()
    };
    assert_eq!(run(true, true), []);
    assert_eq!(run(true, false), [P1]);
    assert_eq!(run(false, true), [P1]);
}

#[test]
fn report_may_list_the_first_version_of_an_action_that_committed_twice() {
    let run = |is_reported: bool| {
        let mut scenario = Scenario::new();
        let (backup_ns, first) = (scenario.advance_time(), scenario.create_version("a", true));
        let second_version = scenario.create_version("a", true).version;
        let writes = vec![Write { key: "a".into(), value: first.value, version: Some(second_version), replaces: None }];
        let action = scenario.submit(Action { writes, ..Action::default() });
        scenario.get(LAPTOP, "a", &[&first]);
        scenario.restore_cloud(backup_ns);
        record_repair(&mut scenario, LAPTOP, &[&first][..usize::from(is_reported)]);
        scenario.get(LAPTOP, "a", &[]);
        scenario.reply(action, ActionState::Committed);
        scenario.record(Operation::DecisionWaived { action });
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P2]);
}

#[test]
fn superseded_delete_may_stand_in_for_a_marker_only_after_a_lost_purge_and_a_repair() {
    let run = |is_delete: bool, is_purge_lost: bool, is_repaired: bool| {
        let mut scenario = Scenario::new();
        // It precedes the delete, and so cannot lose its purge.
        record_repair(&mut scenario, PHONE, &[]);
        scenario.record(Operation::TombstoneRetention { count: 0 });
        scenario.delete(LAPTOP, "b", None);
        let old = if is_delete { scenario.delete(LAPTOP, "a", None) } else { scenario.put(LAPTOP, "a", None) };
        let read = scenario.get(LAPTOP, "a", &[&old][..usize::from(!is_delete)]);
        let new = scenario.put(LAPTOP, "a", Some(read));
        if is_purge_lost {
            scenario.record(Operation::PurgeLost { version: old.version, overwrites: Vec::new() });
        }
        if is_repaired {
            record_repair(&mut scenario, LAPTOP, &[]);
        }
        scenario.get(LAPTOP, "a", &[&old, &new]);
        scenario.check()
    };
    assert_eq!(run(true, true, true), []);
    for findings in [run(false, true, true), run(true, false, true), run(true, true, false)] {
        assert_eq!(findings, [P2]);
    }
}

#[test]
fn purged_delete_may_stand_in_for_a_marker_only_until_its_reader_holds_an_overwrite() {
    let run = |is_named_by_first_put: bool| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::TombstoneRetention { count: 0 });
        scenario.delete(LAPTOP, "b", None);
        let old = scenario.delete(LAPTOP, "a", None);
        let read = scenario.get(LAPTOP, "a", &[]);
        let first = scenario.put(LAPTOP, "a", Some(read));
        record_repair(&mut scenario, LAPTOP, &[]);
        let restore_ns = scenario.advance_time();
        let read = scenario.get(LAPTOP, "a", &[&old, &first]);
        let second = scenario.put(LAPTOP, "a", Some(read));
        let overwrite = if is_named_by_first_put { first } else { second };
        scenario.record_since(
            restore_ns,
            Operation::PurgeLost { version: old.version, overwrites: vec![overwrite.version] },
        );
        scenario.check()
    };
    assert_eq!((run(false), run(true)), (vec![], vec![P2]));
}

#[test]
fn purged_delete_stands_in_for_no_marker_before_its_restore_or_for_a_store_that_had_it_again() {
    let run = |is_restore_earlier: bool, has_synchronized: bool| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::TombstoneRetention { count: 0 });
        scenario.delete(LAPTOP, "b", None);
        let old = scenario.delete(LAPTOP, "a", None);
        scenario.sync(&[LAPTOP]);
        let (backup_ns, purge_loss) =
            (scenario.advance_time(), Operation::PurgeLost { version: old.version, overwrites: Vec::new() });
        record_repair(&mut scenario, PHONE, &[]);
        if is_restore_earlier {
            scenario.restore_cloud(backup_ns);
            scenario.record(purge_loss.clone());
        }
        if has_synchronized {
            scenario.sync(&[LAPTOP]);
        }
        let read = scenario.get(LAPTOP, "a", &[]);
        let new = scenario.put(LAPTOP, "a", Some(read));
        scenario.get(LAPTOP, "a", &[&old, &new]);
        if !is_restore_earlier {
            scenario.restore_cloud(backup_ns);
            scenario.record(purge_loss);
        }
        scenario.check()
    };
    assert_eq!([run(true, false), run(true, true), run(false, false)], [vec![], vec![P2], vec![P2]]);
}

#[test]
fn only_a_leaf_may_lack_an_awaited_write_and_only_from_a_waiver_until_its_holder_has_reported() {
    let run = |is_leaf: bool, waived: Option<DeviceIndex>, has_reported: bool| {
        let mut scenario = Scenario::new();
        let (backup_ns, stored) = (scenario.advance_time(), scenario.put(LAPTOP, "a", None));
        scenario.record(Operation::Progress { replica: Replica::Device(LAPTOP), versions: vec![stored.version] });
        scenario.get(WATCH, "a", &[&stored]);
        let restore_ns = scenario.restore_cloud(backup_ns);
        if is_leaf {
            scenario.record(Operation::ReportPartial { device: WATCH });
        }
        scenario.record(Operation::WriteAwaited { key: "a".into(), value: stored.value, version: stored.version });
        if let Some(device) = waived {
            scenario.record_since(restore_ns, Operation::ReportWaived { device });
        }
        if has_reported {
            scenario.sync(&[LAPTOP, WATCH]);
        }
        scenario.get(WATCH, "a", &[]);
        scenario.check()
    };
    let holder = Some(LAPTOP);
    assert_eq!(run(true, holder, false), []);
    for findings in
        [run(false, holder, false), run(true, None, false), run(true, Some(PHONE), false), run(true, holder, true)]
    {
        assert_eq!(findings, [P2]);
    }
}

#[test]
fn dependency_of_a_returned_write_may_be_missing_only_from_a_waiver_until_its_holder_has_reported() {
    let run = |is_waived: bool, has_reported: bool| {
        let mut scenario = Scenario::new();
        let (backup_ns, dependency) = (scenario.advance_time(), scenario.put(LAPTOP, "a", None));
        scenario.record(Operation::Progress { replica: Replica::Device(LAPTOP), versions: vec![dependency.version] });
        let dependent = scenario.put(LAPTOP, "b", None);
        let restore_ns = scenario.restore_cloud(backup_ns);
        let (value, version) = (dependency.value, dependency.version);
        scenario.record(Operation::WriteAwaited { key: "a".into(), value, version });
        if is_waived {
            scenario.record_since(restore_ns, Operation::ReportWaived { device: LAPTOP });
        }
        if has_reported {
            scenario.sync(&[LAPTOP, PHONE]);
        }
        scenario.get(PHONE, "b", &[&dependent]);
        scenario.get(PHONE, "a", &[]);
        scenario.check()
    };
    assert_eq!([run(true, false), run(false, false), run(true, true)], [vec![], vec![P2], vec![P2]]);
}

/// A gap loses the laptop's put of `a`, which `holder` has shown, and the hold waives the laptop's report.
fn lose_put_in_gap(scenario: &mut Scenario, holder: DeviceIndex, is_leaf: bool) -> Stored {
    let (backup_ns, stored) = (scenario.advance_time(), scenario.put(LAPTOP, "a", None));
    scenario.sync(&[LAPTOP, holder]);
    scenario.get(holder, "a", &[&stored]);
    scenario.record(Operation::Progress { replica: Replica::Device(holder), versions: vec![stored.version] });
    let restore_ns = scenario.restore_cloud(backup_ns);
    scenario.record(Operation::ArchiveGap);
    let Stored { key, value, version } = stored.clone();
    if is_leaf {
        scenario.record(Operation::ReportPartial { device: holder });
        scenario.record(Operation::LeafHoldsWrite { device: holder, version });
        scenario.record(Operation::WriteLost { key, value, version });
    } else {
        scenario.record(Operation::WriteAwaited { key, value, version });
    }
    scenario.record_since(restore_ns, Operation::ReportWaived { device: LAPTOP });
    stored
}

#[test]
fn waived_write_is_lost_only_if_every_holder_loses_it_before_its_report() {
    let run = |is_leaf: bool, has_reported: bool| {
        let mut scenario = Scenario::new();
        lose_put_in_gap(&mut scenario, WATCH, is_leaf);
        scenario.record(Operation::DeviceRetired { device: LAPTOP });
        scenario.sync(&[WATCH][..usize::from(has_reported)]);
        scenario.record(Operation::DeviceRetired { device: WATCH });
        scenario.sync(&[PHONE]);
        scenario.record_final_states(&[PHONE], &[]);
        scenario.check()
    };
    for is_leaf in [false, true] {
        assert_eq!([run(is_leaf, false), run(is_leaf, true)], [vec![], vec![P1]], "is_leaf {is_leaf}");
    }
}

#[test]
fn full_replica_keeps_a_waived_write_that_it_has_shown_after_the_gap() {
    let mut scenario = Scenario::new();
    let stored = lose_put_in_gap(&mut scenario, LAPTOP, false);
    scenario.get(PHONE, "a", &[&stored]);
    scenario.get(PHONE, "a", &[]);
    assert_eq!(scenario.check(), [P2]);
}

#[test]
fn removal_that_a_gap_has_lost_binds_once_a_store_has_reported_it() {
    let run = |has_received: bool, has_reported: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        scenario.record(Operation::DeviceRemoved { device: LAPTOP });
        scenario.sync(&[PHONE][..usize::from(has_received)]);
        scenario.restore_cloud(backup_ns);
        scenario.record(Operation::ArchiveGap);
        scenario.sync(&[PHONE][..usize::from(has_reported)]);
        scenario.sync(&[LAPTOP]);
        scenario.check()
    };
    assert_eq!([run(true, false), run(false, true), run(true, true)], [vec![], vec![], vec![P5]]);
}

#[test]
fn removal_binds_unless_a_gap_has_lost_its_last_confirmation() {
    let run = |has_gap: bool, is_repeated: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        scenario.record(Operation::DeviceRemoved { device: LAPTOP });
        scenario.restore_cloud(backup_ns);
        if has_gap {
            scenario.record(Operation::ArchiveGap);
        }
        if is_repeated {
            scenario.record(Operation::DeviceRemoved { device: LAPTOP });
        }
        scenario.sync(&[LAPTOP]);
        scenario.check()
    };
    let expected = vec![homestate_check::Category::P5];
    assert_eq!([run(true, false), run(false, false), run(true, true)], [vec![], expected.clone(), expected]);
}

#[test]
fn leaf_keeps_no_write_that_a_gap_and_the_repair_of_its_author_have_lost() {
    let run = |is_lost_by_gap: bool| {
        let mut scenario = Scenario::new();
        let stored = scenario.put(LAPTOP, "a", None);
        scenario.record(Operation::Progress { replica: Replica::Device(WATCH), versions: vec![stored.version] });
        scenario.record(Operation::ReportPartial { device: WATCH });
        if is_lost_by_gap {
            scenario.record(Operation::WriteLost { key: "a".into(), value: stored.value, version: stored.version });
        }
        record_repair(&mut scenario, LAPTOP, &[&stored]);
        scenario.record_final_states(&[LAPTOP, PHONE, WATCH], &[]);
        scenario.check_complete()
    };
    assert_eq!((run(true), run(false).first()), (vec![], Some(&P1)));
}
