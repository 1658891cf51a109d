//! Holds that end without a report, and writes that the cloud service repeats after a restore.

use homestate_check::Category::*;
use homestate_check::history::ActionState::{Committed, Refused};
use homestate_check::history::*;

use crate::scenario::*;

#[test]
fn waived_report_excuses_only_a_stale_read_of_what_that_store_held() {
    let run = |waived: DeviceIndex| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(PHONE, "rule/no-red-eye", None);
        scenario.sync(&[PHONE]);
        let restore_ns = scenario.restore_cloud(backup_ns);
        scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportWaived { device: waived });
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        scenario.check()
    };
    assert_eq!(run(PHONE), []);
    assert_eq!(run(WATCH), [P3]);
}

#[test]
fn only_a_waived_commit_may_be_duplicated_or_exceed_the_budget() {
    let run = |waived_count: usize, commit_count: usize| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::SetBudget { budget: 0, limit: 1_000, escrow_cap: 0 });
        for index in 0..commit_count {
            let spend = Some(Spend { budget: 0, amount: 900 });
            let action =
                scenario.run_action(Action { spend, idempotency_key: Some(1), ..Action::default() }, Committed);
            if index < waived_count {
                scenario.record(Operation::DecisionWaived { action });
            }
        }
        scenario.check()
    };
    assert_eq!(run(1, 2), []);
    assert_eq!(run(0, 2), [P3, P4]);
    assert_eq!(run(1, 3), [P3, P4]);
}

#[test]
fn decision_changes_and_effect_repeats_only_if_the_gate_and_the_submitter_both_lost_it() {
    let run = |is_waived: bool, retired: DeviceIndex, is_effect_repeated: bool| {
        let mut scenario = Scenario::new();
        let action = scenario.run_action(Action { has_executor: true, ..Action::default() }, Committed);
        scenario.record(Operation::Effect { action });
        scenario.record(Operation::DeviceRetired { device: retired });
        if is_waived {
            scenario.record(Operation::DecisionWaived { action });
        }
        match is_effect_repeated {
            true => scenario.record(Operation::Effect { action }),
            false => scenario.reply(action, Refused(RefusalReason::StaleRead)),
        }
        scenario.check()
    };
    for is_effect_repeated in [false, true] {
        assert_eq!(run(true, LAPTOP, is_effect_repeated), []);
        assert_eq!(run(false, LAPTOP, is_effect_repeated), [P3]);
        assert_eq!(run(true, PHONE, is_effect_repeated), [P3]);
    }
}

#[test]
fn webhook_of_a_lost_submitter_repeats_only_once_for_each_gap() {
    let run = |has_gap: bool, webhook_count: usize| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let action = scenario.run_action(Action { has_executor: true, ..Action::default() }, Committed);
        for index in 0..webhook_count {
            scenario.record(Operation::Effect { action });
            scenario.record(Operation::WebhookSent { action });
            if index == 0 {
                scenario.restore_cloud(backup_ns);
            }
        }
        if has_gap {
            scenario.record(Operation::ArchiveGap);
        }
        scenario.record(Operation::DeviceRetired { device: LAPTOP });
        scenario.record(Operation::DecisionWaived { action });
        scenario.check()
    };
    assert_eq!([run(false, 1), run(true, 2)], [[], []]);
    assert_eq!([run(false, 2), run(true, 3)], [[P3], [P3]]);
}

#[test]
fn only_a_waived_refusal_is_replaced() {
    let run = |is_waived: bool| {
        let mut scenario = Scenario::new();
        let refusal = Refused(RefusalReason::Other("expired".into()));
        let action = scenario.run_action(Action { expects_refusal: true, ..Action::default() }, refusal);
        scenario.reply(action, Committed);
        if is_waived {
            scenario.record(Operation::DecisionWaived { action });
        }
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P3]);
}

/// The phone reads the first attempt of a put, `before_restore` runs, and a restore makes the service repeat the put.
fn repeat_service_write(
    was_reported: bool,
    before_restore: impl FnOnce(&mut Scenario, ReadId),
) -> (Scenario, [Stored; 2]) {
    let mut scenario = Scenario::new();
    let (start_ns, first) = (scenario.advance_time(), scenario.create_version("a", true));
    let read = scenario.get(PHONE, "a", &[&first]);
    before_restore(&mut scenario, read);
    scenario.restore_cloud(start_ns);
    let second = Stored { value: first.value, ..scenario.create_version("a", true) };
    for (stored, outcome) in [(&first, WriteOutcome::Repeated { was_reported }), (&second, WriteOutcome::Saved)] {
        let writes =
            vec![Write { key: "a".into(), value: stored.value, version: Some(stored.version), replaces: None }];
        let transaction = Operation::Transaction { replica: Replica::Cloud, writes, outcome };
        scenario.writer.record(start_ns, scenario.time_ns, transaction);
    }
    (scenario, [first, second])
}

#[test]
fn repeated_write_of_the_service_remains_under_exactly_one_of_its_versions() {
    let run = |shown: &[usize]| {
        let (mut scenario, attempts) = repeat_service_write(true, |_, _| {});
        let unrecorded = Stored { value: attempts[0].value, ..scenario.create_version("a", true) };
        let state: Vec<_> = shown.iter().map(|&index| attempts.get(index).unwrap_or(&unrecorded)).collect();
        scenario.record_final_states(&[PHONE], &state);
        scenario.check()
    };
    assert_eq!([run(&[0]), run(&[1])], [[], []]);
    assert_eq!([run(&[]), run(&[0, 1]), run(&[2])], [[P1], [P1], [P1]]);
}

#[test]
fn repetition_does_not_revive_a_value_that_every_store_reports_as_overwritten() {
    let run = |is_revived: bool, was_reported: bool| {
        let mut overwrite = None;
        let (mut scenario, [_, second]) =
            repeat_service_write(was_reported, |scenario, read| overwrite = Some(scenario.put(PHONE, "a", Some(read))));
        scenario.record_final_states(&[PHONE], &[&second, &overwrite.unwrap()][usize::from(!is_revived)..]);
        scenario.check()
    };
    assert_eq!([run(false, false), run(true, true)], [[], []]);
    assert_eq!(run(true, false), [P1]);
}

#[test]
fn waived_commits_of_one_gate_count_against_its_budget_and_idempotency_keys() {
    let run = |count_before_restore: usize| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::SetBudget { budget: 0, limit: 1_000, escrow_cap: 0 });
        let backup_ns = scenario.advance_time();
        for index in 0..2 {
            let spend = Some(Spend { budget: 0, amount: 900 });
            let action =
                scenario.run_action(Action { spend, idempotency_key: Some(1), ..Action::default() }, Committed);
            scenario.record(Operation::DecisionWaived { action });
            if index + 1 == count_before_restore {
                scenario.restore_cloud(backup_ns);
            }
        }
        scenario.check()
    };
    assert_eq!(run(1), []);
    assert_eq!(run(2), [P3, P4]);
}

#[test]
fn reapplied_writes_excuse_a_second_version_and_no_second_commit() {
    let run = |is_reapplied: bool, commit_count: usize| {
        let mut scenario = Scenario::new();
        let (backup_ns, first) = (scenario.advance_time(), scenario.create_version("a", true));
        let writes = vec![Write { key: "a".into(), value: first.value, version: Some(first.version), replaces: None }];
        let action = scenario.run_action(Action { writes, idempotency_key: Some(1), ..Action::default() }, Committed);
        scenario.restore_cloud(backup_ns);
        if is_reapplied {
            scenario.record(Operation::WritesReapplied { action });
        }
        let second = Stored { value: first.value, ..scenario.create_version("a", true) };
        scenario.get(PHONE, "a", &[&second]);
        for _ in 1..commit_count {
            scenario.run_action(Action { idempotency_key: Some(1), ..Action::default() }, Committed);
        }
        scenario.check()
    };
    assert_eq!(run(true, 1), []);
    assert_eq!(run(false, 1), [P1]);
    assert_eq!(run(true, 2), [P3]);
}

#[test]
fn commit_may_miss_a_reapplied_write_only_while_a_waived_store_alone_has_it() {
    let run = |is_reapplied: bool, waived: DeviceIndex, has_reported: bool| {
        let mut scenario = Scenario::new();
        let (backup_ns, stored) = (scenario.advance_time(), scenario.create_version("a", true));
        let read = scenario.get(LAPTOP, "a", &[]);
        let writes =
            vec![Write { key: "a".into(), value: stored.value, version: Some(stored.version), replaces: None }];
        let action = scenario.run_action(Action { device: PHONE, writes, ..Action::default() }, Committed);
        let restore_ns = scenario.restore_cloud(backup_ns);
        scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportWaived { device: waived });
        if is_reapplied {
            scenario.record(Operation::WritesReapplied { action });
        }
        if has_reported {
            scenario.get(WATCH, "a", &[&stored]);
            scenario.sync(&[WATCH]);
        }
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        scenario.check()
    };
    assert_eq!(run(true, PHONE, false), []);
    assert_eq!(run(false, PHONE, false), [P3]);
    assert_eq!(run(true, WATCH, false), [P3]);
    assert_eq!(run(true, PHONE, true), [P3]);
}

#[test]
fn waived_commit_runs_at_most_once_on_each_copy_that_has_its_action() {
    let run = |is_waived: bool, is_copied_first: bool, effect_count: usize| {
        let mut scenario = Scenario::new();
        let copy_store =
            |scenario: &mut Scenario| scenario.record(Operation::DeviceCopied { device: LAPTOP, copy: WATCH });
        if is_copied_first {
            copy_store(&mut scenario);
        }
        let action = scenario.run_action(Action { has_executor: true, ..Action::default() }, ActionState::Held);
        if !is_copied_first {
            copy_store(&mut scenario);
        }
        if is_waived {
            scenario.record(Operation::DecisionWaived { action });
        }
        scenario.reply(action, Committed);
        (0..effect_count).for_each(|_| scenario.record(Operation::Effect { action }));
        scenario.check()
    };
    assert_eq!(run(true, false, 2), []);
    assert_eq!(run(true, false, 3), [P3]);
    assert_eq!(run(true, true, 2), [P3]);
    assert_eq!(run(false, false, 2), [P3]);
}

#[test]
fn waived_commit_runs_at_most_once_on_one_store() {
    let run = |stores: [DeviceIndex; 2]| {
        let mut scenario = Scenario::new();
        let action = scenario.run_action(Action { has_executor: true, ..Action::default() }, ActionState::Held);
        scenario.record(Operation::DeviceCopied { device: LAPTOP, copy: WATCH });
        scenario.record(Operation::DecisionWaived { action });
        scenario.reply(action, Committed);
        for device in stores {
            scenario.record(Operation::Effect { action });
            scenario.record(Operation::EffectRunner { action, device });
        }
        scenario.check()
    };
    assert_eq!(run([LAPTOP, WATCH]), []);
    assert_eq!(run([LAPTOP, LAPTOP]), [P3]);
}

#[test]
fn copy_without_a_link_excuses_no_dependency_of_an_action() {
    let run = |has_copy_link: bool| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::DeviceBackup { device: LAPTOP, restored_as: PHONE });
        scenario.record(Operation::DeviceRetired { device: LAPTOP });
        [PHONE, WATCH].into_iter().for_each(|device| scenario.set_online(device, false));
        let read = scenario.get(PHONE, "rule", &[]);
        let action =
            scenario.run_action(Action { device: PHONE, reads: vec![read], ..Action::default() }, ActionState::Held);
        scenario.record(Operation::DeviceCopied { device: PHONE, copy: WATCH });
        scenario.put(PHONE, "rule", None);
        scenario.set_online(WATCH, has_copy_link);
        scenario.set_online(PHONE, true);
        scenario.reply(action, Committed);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P3]);
}

#[test]
fn copy_without_a_link_ends_no_watch() {
    let run = |has_copy_link: bool| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::DeviceCopied { device: PHONE, copy: WATCH });
        scenario.set_online(WATCH, has_copy_link);
        scenario.set_online(PHONE, false);
        let write = scenario.put(PHONE, "rule/no-red-eye", None);
        let read = scenario.list(LAPTOP, "rule/", &[]);
        let action = scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        scenario.record(Operation::PeriodBoundary);
        scenario.set_online(PHONE, true);
        scenario.sync(&[PHONE]);
        scenario.set_online(WATCH, true);
        scenario.record(Operation::ActionSummarized { action });
        scenario.record(Operation::FinalContest { action, cause: None });
        scenario.record_final_states(&[LAPTOP, PHONE], &[&write]);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P3]);
}

#[test]
fn lost_watch_excuses_no_flag_that_was_due_before() {
    let run = |sync_count: usize, is_watch_lost: bool| {
        let mut scenario = Scenario::new();
        scenario.set_online(PHONE, false);
        let write = scenario.put(PHONE, "rule/no-red-eye", None);
        let read = scenario.list(LAPTOP, "rule/", &[]);
        let action = scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        scenario.set_online(PHONE, true);
        scenario.sync(&[PHONE, LAPTOP, LAPTOP][..sync_count]);
        if is_watch_lost {
            scenario.record(Operation::WatchLost { action });
        }
        scenario.record(Operation::FinalContest { action, cause: None });
        scenario.record_final_states(&[LAPTOP, PHONE], &[&write]);
        scenario.check()
    };
    assert_eq!([run(2, true), run(3, true), run(2, false)], [vec![], vec![P3], vec![P3]]);
}

#[test]
fn waived_decision_excuses_no_second_effect() {
    let run = |effect_count: usize| {
        let mut scenario = Scenario::new();
        let action = scenario.run_action(Action { has_executor: true, ..Action::default() }, Committed);
        scenario.record(Operation::DecisionWaived { action });
        (0..effect_count).for_each(|_| scenario.record(Operation::Effect { action }));
        scenario.check()
    };
    assert_eq!(run(1), []);
    assert_eq!(run(2), [P3]);
}

#[test]
fn partial_report_excuses_a_stale_read_of_others_writes_and_not_of_the_leafs_own() {
    let run = |author: DeviceIndex| {
        let mut scenario = Scenario::new();
        let backup_ns = scenario.advance_time();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(author, "rule/no-red-eye", None);
        scenario.sync(&[author, WATCH]);
        let restore_ns = scenario.restore_cloud(backup_ns);
        scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportWaived { device: PHONE });
        scenario.writer.record(restore_ns, restore_ns + 1, Operation::ReportPartial { device: WATCH });
        scenario.run_action(Action { reads: vec![read], ..Action::default() }, Committed);
        scenario.check()
    };
    assert_eq!(run(PHONE), []);
    assert_eq!(run(WATCH), [P3]);
}

#[test]
fn write_conflicts_with_an_awaited_write_only_if_its_read_lacked_that() {
    let run = |has_reported: bool| {
        let mut scenario = Scenario::new();
        let (backup_ns, awaited) = (scenario.advance_time(), scenario.put(LAPTOP, "a", None));
        scenario.record(Operation::Progress { replica: Replica::Device(LAPTOP), versions: vec![awaited.version] });
        let dependent = scenario.put(LAPTOP, "b", None);
        let restore_ns = scenario.restore_cloud(backup_ns);
        scenario.record(Operation::WriteAwaited { key: "a".into(), value: awaited.value, version: awaited.version });
        scenario.record_since(restore_ns, Operation::ReportWaived { device: LAPTOP });
        scenario.get(PHONE, "b", &[&dependent]);
        if has_reported {
            scenario.sync(&[LAPTOP, PHONE]);
        }
        let read = scenario.get(PHONE, "a", &[&awaited][..usize::from(has_reported)]);
        let later = scenario.put(PHONE, "a", Some(read));
        scenario.sync(&[LAPTOP, PHONE]);
        scenario.get(PHONE, "a", &[&awaited, &later]);
        scenario.check()
    };
    assert_eq!([run(false), run(true)], [vec![], vec![P2]]);
}
