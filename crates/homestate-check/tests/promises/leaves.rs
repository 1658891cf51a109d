//! What a leaf must hold.

use homestate_check::Category::*;
use homestate_check::history::*;

use crate::scenario::*;

#[test]
fn leaf_must_hold_exactly_the_subscribed_part_of_the_final_state() {
    let run = |held_indexes: &[usize]| {
        let mut scenario = Scenario::new();
        let writes = ["note/a", "rule/a"].map(|key| scenario.put(LAPTOP, key, None));
        scenario.sync(&[LAPTOP, PHONE]);
        scenario.record_final_states(&[LAPTOP], &writes.each_ref());
        let items = build_items(&Vec::from_iter(held_indexes.iter().map(|&index| &writes[index])));
        scenario.record(Operation::LeafFinalState { device: PHONE, prefixes: vec!["rule/".to_owned()], items });
        scenario.check_complete()
    };
    assert_eq!(run(&[1]), []);
    assert_eq!(run(&[]), [DivergentReplica]);
    assert_eq!(run(&[0, 1]), [DivergentReplica]);
}

#[test]
fn write_that_a_gap_lost_may_be_absent_only_if_its_leaf_has_dropped_it() {
    let run = |unsubscribed_prefix: &str| {
        let mut scenario = Scenario::new();
        let Stored { key, value, version } = scenario.put(PHONE, "note/a", None);
        scenario.record(Operation::Unsubscribed { device: PHONE, prefix: unsubscribed_prefix.to_owned() });
        scenario.record(Operation::WriteLost { key, value, version });
        scenario.record_final_states(&[LAPTOP, PHONE], &[]);
        scenario.check_complete()
    };
    assert_eq!(run("note/"), []);
    assert_eq!(run("rule/"), [P1]);
}

fn put_from_service(scenario: &mut Scenario, key: &str, is_version_known: bool) -> Stored {
    let stored = Stored { value: Some(1), ..scenario.create_version(key, true) };
    let version = is_version_known.then_some(stored.version);
    let writes = vec![Write { key: key.to_owned(), value: stored.value, version, replaces: None }];
    scenario.record(Operation::Transaction { replica: Replica::Cloud, writes, outcome: WriteOutcome::Saved });
    stored
}

#[test]
fn lost_write_excuses_no_equal_write_that_the_backup_has() {
    let run = |has_earlier_write: bool| {
        let mut scenario = Scenario::new();
        if has_earlier_write {
            put_from_service(&mut scenario, "rule", false);
        }
        let backup_ns = scenario.advance_time();
        let Stored { key, value, version } = put_from_service(&mut scenario, "rule", false);
        scenario.restore_cloud(backup_ns);
        scenario.record(Operation::ArchiveGap);
        scenario.record(Operation::WriteLost { key, value, version });
        scenario.record_final_states(&[LAPTOP], &[]);
        scenario.check()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P1]);
}

#[test]
fn only_a_gap_hides_a_saved_write_of_the_service_from_the_gate() {
    let run = |has_gap: bool| {
        let mut scenario = Scenario::new();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        let backup_ns = scenario.advance_time();
        put_from_service(&mut scenario, "rule/a", true);
        let restore_ns = scenario.restore_cloud(backup_ns);
        scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportWaived { device: WATCH });
        if has_gap {
            scenario.record(Operation::ArchiveGap);
        }
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, ActionState::Committed);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P3]);
}

#[test]
fn service_write_may_precede_what_it_has_read_only_after_a_gap_and_a_waiver() {
    let run = |has_gap: bool, has_waiver: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let rule = scenario.put(WATCH, "rule/a", None);
        scenario.sync(&[WATCH]);
        let read_from_service = |scenario: &mut Scenario, key: &str, result: &[&Stored]| {
            let (start_ns, selector) = (scenario.advance_time(), Selector::Key(key.into()));
            scenario.writer.record_read(start_ns, start_ns + 1, Replica::Cloud, selector, build_items(result))
        };
        let replaces = Some(read_from_service(&mut scenario, "note", &[]));
        let restore_ns = scenario.restore_cloud(backup_ns);
        if has_waiver {
            scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportWaived { device: WATCH });
        }
        if has_gap {
            scenario.record(Operation::ArchiveGap);
        }
        let Stored { key, version, value } = scenario.create_version("note", true);
        let writes = vec![Write { key, value, version: Some(version), replaces }];
        scenario.record(Operation::Transaction { replica: Replica::Cloud, writes, outcome: WriteOutcome::Saved });
        read_from_service(&mut scenario, &rule.key, &[]);
        scenario.check()
    };
    assert_eq!([run(true, true), run(true, false), run(false, true)], [vec![], vec![P2], vec![P2]]);
}

#[test]
fn lost_read_of_the_service_keeps_what_a_reporting_store_had() {
    let run = |waived: DeviceIndex, key: &str| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let rule = scenario.put(PHONE, "rule/a", None);
        scenario.sync(&[PHONE]);
        let read_from_service = |scenario: &mut Scenario, key: &str, result: &[&Stored]| {
            let (start_ns, selector) = (scenario.advance_time(), Selector::Key(key.into()));
            scenario.writer.record_read(start_ns, start_ns + 1, Replica::Cloud, selector, build_items(result))
        };
        let is_overwrite = key == rule.key;
        let replaces = Some(read_from_service(&mut scenario, key, &[&rule][..usize::from(is_overwrite)]));
        let restore_ns = scenario.restore_cloud(backup_ns);
        scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportWaived { device: waived });
        scenario.record(Operation::ArchiveGap);
        let new = scenario.create_version(key, true);
        let writes = vec![Write { key: key.into(), value: new.value, version: Some(new.version), replaces }];
        scenario.record(Operation::Transaction { replica: Replica::Cloud, writes, outcome: WriteOutcome::Saved });
        // The rule is beside the write that replaced it, or is missing although the write depends on it.
        read_from_service(&mut scenario, &rule.key, &[&rule, &new][..2 * usize::from(is_overwrite)]);
        scenario.check()
    };
    for key in ["note", "rule/a"] {
        assert_eq!([run(PHONE, key), run(WATCH, key)], [vec![], vec![P2]], "{key}");
    }
}

#[test]
fn final_state_may_lack_a_service_write_only_after_a_gap_and_a_waiver() {
    let run = |has_gap: bool, has_waiver: bool, is_received: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        put_from_service(&mut scenario, "rule/a", true);
        scenario.sync(&[PHONE][..usize::from(is_received)]);
        let restore_ns = scenario.restore_cloud(backup_ns);
        if has_waiver {
            scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportWaived { device: WATCH });
        }
        if has_gap {
            scenario.record(Operation::ArchiveGap);
        }
        scenario.record_final_states(&[PHONE], &[]);
        scenario.check()
    };
    assert_eq!(run(true, true, false), []);
    assert_eq!([run(true, false, false), run(false, true, false), run(true, true, true)], [[P1]; 3]);
}

#[test]
fn service_write_that_a_gap_lost_may_be_absent_only_until_a_leaf_has_returned_it() {
    let run = |is_held: bool, is_dropped: bool, has_synchronized: bool, is_in_final_state: bool| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let stored = put_from_service(&mut scenario, "rule/a", true);
        scenario.sync(&[WATCH]);
        scenario.restore_cloud(backup_ns);
        scenario.record(Operation::ArchiveGap);
        scenario.record(Operation::ReportPartial { device: WATCH });
        let Stored { key, value, version } = stored.clone();
        if is_held {
            scenario.record(Operation::LeafHoldsWrite { device: WATCH, version });
        }
        scenario.record(Operation::WriteLost { key, value, version });
        if is_dropped {
            scenario.record(Operation::Unsubscribed { device: WATCH, prefix: "rule/".to_owned() });
        }
        scenario.sync(&[WATCH, LAPTOP][..1 + usize::from(has_synchronized)]);
        scenario.get(LAPTOP, "rule/a", &[]);
        scenario.record_final_states(&[LAPTOP], &[&stored][..usize::from(is_in_final_state)]);
        scenario.check()
    };
    assert_eq!([run(false, false, true, false), run(true, true, true, false), run(true, false, false, true)], [[]; 3]);
    assert_eq!([run(true, false, false, false), run(true, false, true, true)], [[P1], [P2]]);
}

#[test]
fn own_write_of_a_leaf_may_be_absent_only_if_a_lost_service_write_can_have_replaced_it() {
    let run = |is_read_earlier: bool| {
        let mut scenario = Scenario::new();
        let read_from_service = |scenario: &mut Scenario, result: &[&Stored]| {
            let (start_ns, selector) = (scenario.advance_time(), Selector::Key("rule".into()));
            scenario.writer.record_read(start_ns, start_ns + 1, Replica::Cloud, selector, build_items(result))
        };
        let backup_ns = scenario.advance_time();
        let earlier_read = read_from_service(&mut scenario, &[]);
        let own = scenario.put(WATCH, "rule", None);
        scenario.sync(&[WATCH]);
        let later_read = read_from_service(&mut scenario, &[&own]);
        let (new, replaces) =
            (scenario.create_version("rule", true), Some(if is_read_earlier { earlier_read } else { later_read }));
        let writes = vec![Write { key: "rule".into(), value: new.value, version: Some(new.version), replaces }];
        scenario.record(Operation::Transaction { replica: Replica::Cloud, writes, outcome: WriteOutcome::Saved });
        scenario.restore_cloud(backup_ns);
        scenario.record(Operation::ArchiveGap);
        for Stored { key, value, version } in [own, new] {
            scenario.record(Operation::WriteLost { key, value, version });
        }
        scenario.record_final_states(&[LAPTOP], &[]);
        scenario.check()
    };
    assert_eq!([run(false), run(true)], [vec![], vec![P1]]);
}
