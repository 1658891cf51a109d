//! P3, P5 and P6 for declared reads and effects.

use homestate_check::Category::{self, *};
use homestate_check::history::ActionState::{Committed, Held, Refused};
use homestate_check::history::*;

use crate::scenario::*;

const STALE: ActionState = Refused(RefusalReason::StaleRead);

fn build_action(device: DeviceIndex, reads: &[ReadId]) -> Action {
    Action { device, reads: reads.to_vec(), ..Action::default() }
}

/// The offline laptop holds a booking. The phone saves a new rule and uploads it or not.
fn check_held_booking(is_rule_uploaded: bool, decision: ActionState) -> Vec<Category> {
    let mut scenario = Scenario::new();
    scenario.set_online(LAPTOP, false);
    scenario.set_online(PHONE, false);
    let own_rule = scenario.put(LAPTOP, "rule/seat", None);
    let read = scenario.list(LAPTOP, "rule/", &[&own_rule]);
    let booking = scenario.run_action(build_action(LAPTOP, &[read]), Held);
    scenario.put(PHONE, "rule/no-red-eye", None);
    if is_rule_uploaded {
        scenario.set_online(PHONE, true);
        scenario.sync(&[PHONE]);
    }
    scenario.set_online(LAPTOP, true);
    scenario.reply(booking, decision);
    scenario.check()
}

#[test]
fn prefix_read_is_stale_exactly_when_the_insert_reached_the_authority() {
    assert_eq!(check_held_booking(true, STALE), []);
    assert_eq!(check_held_booking(true, Committed), [P3]);
    assert_eq!(check_held_booking(false, Committed), []);
    assert_eq!(check_held_booking(false, STALE), [P6]);
    assert_eq!(check_held_booking(false, Refused(RefusalReason::Other("expired".into()))), [P6]);
    assert_eq!(check_held_booking(false, Held), [UndecidedAction]);
}

#[test]
fn commit_is_contested_exactly_when_a_concurrent_write_falls_under_its_reads() {
    let run = |key: &str, cause| {
        let mut scenario = Scenario::new();
        scenario.set_online(PHONE, false);
        let write = scenario.put(PHONE, key, None);
        let read = scenario.list(LAPTOP, "rule/", &[]);
        let action = scenario.run_action(build_action(LAPTOP, &[read]), Committed);
        scenario.set_online(PHONE, true);
        scenario.record(Operation::FinalContest { action, cause });
        scenario.record_final_states(&[LAPTOP, PHONE], &[&write]);
        scenario.check_complete()
    };
    assert_eq!(run("rule/no-red-eye", None), [P3]);
    assert_eq!(run("note", None), []);
    for cause in [ContestedCause::Write, ContestedCause::Unverifiable] {
        assert_eq!(run("rule/no-red-eye", Some(cause)), []);
        assert_eq!(run("note", Some(cause)), [P3]);
    }
}

#[test]
fn write_of_a_copied_device_may_set_no_flag_only_on_a_summary_and_if_it_is_unsent_a_week_after_the_commit() {
    let run = |has_copy: bool, is_uploaded: bool, has_later_period: bool, is_summarized: bool| {
        let mut scenario = Scenario::new();
        if has_copy {
            scenario.record(Operation::DeviceCopied { device: PHONE, copy: 9 });
        }
        scenario.record(Operation::PeriodBoundary);
        scenario.set_online(PHONE, false);
        let write = scenario.put(PHONE, "rule/no-red-eye", None);
        let read = scenario.list(LAPTOP, "rule/", &[]);
        let action = scenario.run_action(build_action(LAPTOP, &[read]), Committed);
        scenario.set_online(PHONE, true);
        scenario.sync(&[PHONE][..usize::from(is_uploaded)]);
        if has_later_period {
            scenario.record(Operation::PeriodBoundary);
        }
        if is_summarized {
            scenario.record(Operation::ActionSummarized { action });
        }
        scenario.record(Operation::FinalContest { action, cause: None });
        scenario.record_final_states(&[LAPTOP, PHONE], &[&write]);
        scenario.check()
    };
    assert_eq!([run(true, false, true, true), run(true, false, true, false)], [vec![], vec![P3]]);
    assert_eq!([run(false, false, true, true), run(true, true, true, true), run(true, false, false, true)], [[P3]; 3]);
}

#[test]
fn held_action_is_decided_after_the_whole_backlog() {
    let run = |decision| {
        let mut scenario = Scenario::new();
        scenario.set_online(LAPTOP, false);
        let rule = scenario.put(LAPTOP, "rule", None);
        let read = scenario.get(LAPTOP, "rule", &[&rule]);
        let action = scenario.run_action(build_action(LAPTOP, &[read]), Held);
        scenario.put(LAPTOP, "rule", Some(read));
        scenario.set_online(LAPTOP, true);
        scenario.reply(action, decision);
        scenario.check()
    };
    assert_eq!(run(STALE), []);
    assert_eq!(run(Committed), [P3]);
}

#[test]
fn absent_read_is_current_while_the_key_is_absent() {
    let run = |is_deleted_again: bool| {
        let mut scenario = Scenario::new();
        let read = scenario.get(LAPTOP, "a", &[]);
        scenario.put(PHONE, "a", None);
        if is_deleted_again {
            scenario.delete(PHONE, "a", None);
        }
        scenario.sync(&[PHONE]);
        scenario.run_action(build_action(LAPTOP, &[read]), Committed);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P3]);
}

/// Two overlapping actions each read one key and write `written_keys[i]`.
fn check_overlapping_commits(read_keys: [&str; 2], written_keys: [&str; 2]) -> Vec<Category> {
    let mut scenario = Scenario::new();
    let actions = [0, 1].map(|index| {
        let read = scenario.get(index as u32, read_keys[index], &[]);
        let write = Write { key: written_keys[index].into(), value: Some(index as u64), version: None, replaces: None };
        scenario.submit(Action { writes: vec![write], ..build_action(index as u32, &[read]) })
    });
    for action in actions {
        scenario.reply(action, Committed);
    }
    scenario.check()
}

#[test]
fn overlapping_commits_must_be_linearizable() {
    assert_eq!(check_overlapping_commits(["x", "y"], ["y", "z"]), []);
    assert_eq!(check_overlapping_commits(["x", "x"], ["x", "x"]), [P3], "lost update");
    assert_eq!(check_overlapping_commits(["x", "y"], ["y", "x"]), [P3], "write skew");
}

#[test]
fn effect_happens_at_most_once_and_only_after_a_commit() {
    let run = |decision, effect_count| {
        let mut scenario = Scenario::new();
        let action = scenario.run_action(Action { expects_refusal: true, ..Action::default() }, decision);
        for _ in 0..effect_count {
            scenario.record(Operation::Effect { action });
        }
        scenario.check()
    };
    let cancelled = Refused(RefusalReason::Other("cancelled".into()));
    assert_eq!(run(Committed, 1), []);
    assert_eq!(run(Committed, 2), [P3]);
    assert_eq!(run(cancelled.clone(), 0), []);
    assert_eq!(run(cancelled, 1), [P5]);
}

#[test]
fn decision_is_final() {
    let mut scenario = Scenario::new();
    let action = scenario.run_action(Action::default(), Committed);
    scenario.reply(action, STALE);
    assert_eq!(scenario.check(), [P3]);
}

#[test]
fn idempotency_key_commits_once() {
    let run = |second_key, decision| {
        let mut scenario = Scenario::new();
        scenario.run_action(Action { idempotency_key: Some(1), ..Action::default() }, Committed);
        scenario.run_action(Action { idempotency_key: Some(second_key), ..Action::default() }, decision);
        scenario.check()
    };
    assert_eq!(run(1, Refused(RefusalReason::Duplicate)), []);
    assert_eq!(run(1, Committed), [P3]);
    assert_eq!(run(2, Refused(RefusalReason::Duplicate)), [P6]);
}

#[test]
fn only_local_classes_commit_offline_and_only_on_current_reads() {
    let run = |consistency, is_overwritten: bool| {
        let mut scenario = Scenario::new();
        scenario.set_online(LAPTOP, false);
        let read = scenario.get(LAPTOP, "a", &[]);
        if is_overwritten {
            scenario.put(LAPTOP, "a", None);
        }
        scenario.run_action(Action { consistency, ..build_action(LAPTOP, &[read]) }, Committed);
        scenario.check()
    };
    assert_eq!(run(Consistency::Local, false), []);
    assert_eq!(run(Consistency::Local, true), [P5]);
    assert_eq!(run(Consistency::Gated, false), [P5]);
}

#[test]
fn flagged_read_refuses_unless_the_caller_accepts_it() {
    let run = |accepts_conflicts, decision| {
        let mut scenario = Scenario::new();
        let writes = [scenario.put(LAPTOP, "a", None), scenario.put(PHONE, "a", None)];
        let read = scenario.get(LAPTOP, "a", &[&writes[0], &writes[1]]);
        scenario.run_action(Action { accepts_conflicts, ..build_action(LAPTOP, &[read]) }, decision);
        scenario.check()
    };
    assert_eq!(run(false, Refused(RefusalReason::Conflict)), []);
    assert_eq!(run(false, Committed), [P5]);
    assert_eq!(run(true, Committed), []);
    assert_eq!(run(true, Refused(RefusalReason::Conflict)), [P6]);
}

#[test]
fn action_writes_exist_exactly_if_it_committed() {
    let run = |decision, is_visible: bool| {
        let mut scenario = Scenario::new();
        let stored = scenario.create_version("trip", true);
        let write = Write { key: "trip".into(), value: stored.value, version: None, replaces: None };
        scenario.run_action(Action { writes: vec![write], expects_refusal: true, ..Action::default() }, decision);
        scenario.record_final_states(&[LAPTOP], &[&stored][..usize::from(is_visible)]);
        scenario.check_complete()
    };
    assert_eq!(run(Committed, true), []);
    assert_eq!(run(Committed, false), [P1]);
    assert_eq!(run(Refused(RefusalReason::Other("policy".into())), true), [P5]);
}

#[test]
fn action_write_to_an_undeclared_key_may_conflict_with_a_put_at_the_authority() {
    let mut scenario = Scenario::new();
    let concurrent = scenario.put(PHONE, "trip", None);
    scenario.sync(&[PHONE]);
    let stored = scenario.create_version("trip", true);
    let write = Write { key: "trip".into(), value: stored.value, version: None, replaces: None };
    scenario.run_action(Action { writes: vec![write], ..Action::default() }, Committed);
    scenario.record_final_states(&[LAPTOP, PHONE], &[&concurrent, &stored]);
    assert_eq!(scenario.check_complete(), []);
}

#[test]
fn blind_action_write_supersedes_what_its_device_held_at_submission() {
    let run = |shows_earlier_write: bool, shows_concurrent_write: bool| {
        let mut scenario = Scenario::new();
        scenario.set_online(LAPTOP, false);
        let earlier = scenario.put(LAPTOP, "trip", None);
        let stored = scenario.create_version("trip", true);
        let id = scenario.hold_blind_write(&stored);
        let concurrent = scenario.put(PHONE, "trip", None);
        scenario.sync(&[PHONE]);
        scenario.set_online(LAPTOP, true);
        scenario.reply(id, Committed);
        let state = [(&earlier, shows_earlier_write), (&stored, true), (&concurrent, shows_concurrent_write)];
        let state: Vec<_> = state.into_iter().filter_map(|(write, is_shown)| is_shown.then_some(write)).collect();
        scenario.record_final_states(&[LAPTOP, PHONE], &state);
        scenario.check_complete()
    };
    assert_eq!(run(false, true), []);
    assert_eq!(run(false, false), [P1]);
    assert_eq!(run(true, true), [P1]);
}

#[test]
fn policy_detail_may_be_absent_and_never_changes() {
    let run = |details: &[Option<&str>]| {
        let mut scenario = Scenario::new();
        let action = scenario.run_action(Action { expects_refusal: true, ..build_action(LAPTOP, &[]) }, Held);
        for detail in details {
            scenario.reply(action, Refused(RefusalReason::Policy(detail.map(str::to_owned))));
        }
        scenario.check()
    };
    assert_eq!(run(&[None, Some("a"), None, Some("a")]), []);
    assert_eq!(run(&[None, Some("a"), None, Some("b")]), [P3]);
}

/// Each of `devices` in turn holds an action that writes one key, and all commit. `sequences` are those of their versions.
/// If `copy_index` is set, the phone is copied from the laptop before that action.
fn check_held_writes(
    devices: &[DeviceIndex],
    sequences: &[u64],
    copy_index: Option<usize>,
    shown_indexes: &[usize],
) -> Vec<homestate_check::Category> {
    let mut scenario = Scenario::new();
    [LAPTOP, PHONE].into_iter().for_each(|device| scenario.set_online(device, false));
    let (mut stored, mut ids) = (Vec::new(), Vec::new());
    for (index, (&device, &sequence)) in devices.iter().zip(sequences).enumerate() {
        if copy_index == Some(index) {
            scenario.record(Operation::DeviceCopied { device: LAPTOP, copy: PHONE });
        }
        let (version, value) = (Version { actor: 7, sequence }, Some(sequence));
        stored.push(Stored { key: "trip".into(), version, value });
        let write = Write { key: "trip".into(), value, version: Some(version), replaces: None };
        ids.push(scenario.run_action(Action { writes: vec![write], ..build_action(device, &[]) }, Held));
    }
    [LAPTOP, PHONE].into_iter().for_each(|device| scenario.set_online(device, true));
    ids.into_iter().for_each(|id| scenario.reply(id, Committed));
    let state = Vec::from_iter(shown_indexes.iter().map(|index| &stored[*index]));
    scenario.record_final_states(&[LAPTOP, PHONE], &state);
    scenario.check_complete()
}

#[test]
fn held_action_supersedes_exactly_the_earlier_actions_in_its_store_that_commit_first() {
    for (second_device, sequences, copy_index, is_superseded) in [
        (LAPTOP, [1, 2], None, true),
        (LAPTOP, [2, 1], None, false),
        (PHONE, [1, 2], None, false),
        (PHONE, [1, 2], Some(0), false),
        (PHONE, [1, 2], Some(1), true),
    ] {
        let findings = [&[0][..], &[1], &[0, 1]]
            .map(|shown| check_held_writes(&[LAPTOP, second_device], &sequences, copy_index, shown));
        let expected = [true, !is_superseded, is_superseded].map(|is_wrong| Vec::from_iter(is_wrong.then_some(P1)));
        assert_eq!(findings, expected, "device {second_device}, sequences {sequences:?}, copy_index {copy_index:?}");
    }
}

#[test]
fn lost_submitter_excuses_a_conflict_only_until_the_resubmission() {
    // `A` and `B` submit an action, and `a` and `b` lose its submitter.
    for (steps, is_excused) in [("AB", false), ("AaB", true), ("AaAB", false), ("ABa", false), ("ABb", false)] {
        let mut scenario = Scenario::new();
        scenario.set_online(LAPTOP, false);
        let stored = [(); 2].map(|()| scenario.create_version("trip", true));
        for step in steps.bytes() {
            let id = u64::from(step.to_ascii_lowercase() - b'a');
            let Stored { version, value, .. } = stored[id as usize];
            let writes = vec![Write { key: "trip".into(), value, version: Some(version), replaces: None }];
            scenario.record(match step.is_ascii_uppercase() {
                true => Operation::Submit(Action { id, writes, ..build_action(LAPTOP, &[]) }.into()),
                false => Operation::SubmitterLost { action: id },
            });
            scenario.reply(id, Held);
        }
        scenario.set_online(LAPTOP, true);
        (0..2).for_each(|id| scenario.reply(id, Committed));
        scenario.record_final_states(&[LAPTOP, PHONE], &stored.each_ref());
        assert_eq!(scenario.check_complete(), Vec::from_iter((!is_excused).then_some(P1)), "{steps}");
    }
}

#[test]
fn held_actions_keep_another_devices_commit_that_precedes_both() {
    let run = |shown_count: usize| {
        let mut scenario = Scenario::new();
        let [first, second, concurrent] = [(); 3].map(|()| scenario.create_version("trip", true));
        let ids = [&first, &second].map(|stored| scenario.hold_blind_write(stored));
        let write = Write { key: "trip".into(), value: concurrent.value, version: None, replaces: None };
        scenario.run_action(Action { writes: vec![write], ..build_action(PHONE, &[]) }, Committed);
        scenario.set_online(LAPTOP, true);
        ids.into_iter().for_each(|id| scenario.reply(id, Committed));
        scenario.record_final_states(&[LAPTOP, PHONE], &[&second, &concurrent][..shown_count]);
        scenario.check_complete()
    };
    assert_eq!((run(2), run(1)), (vec![], vec![P1]));
}

#[test]
fn local_action_that_reads_its_key_supersedes_only_its_own_stores_earlier_action_and_only_without_a_token() {
    for (device, has_token, is_held) in
        [(LAPTOP, false, false), (LAPTOP, true, false), (PHONE, false, false), (LAPTOP, false, true)]
    {
        let is_superseded = device == LAPTOP && !has_token && !is_held;
        let mut scenario = Scenario::new();
        let [first, second] = [(); 2].map(|()| scenario.create_version("trip", true));
        let held = scenario.hold_blind_write(&first);
        scenario.set_online(LAPTOP, true);
        let read = scenario.get(device, "trip", &[]);
        let write =
            Write { key: "trip".into(), value: second.value, version: None, replaces: has_token.then_some(read) };
        let action = Action { consistency: Consistency::Local, writes: vec![write], ..build_action(device, &[read]) };
        let id = scenario.run_action(action, if is_held { Held } else { Committed });
        [id, held].into_iter().for_each(|id| scenario.reply(id, Committed));
        scenario.record_final_states(&[LAPTOP, PHONE], &[&second]);
        let expected = Vec::from_iter((!is_superseded).then_some(P1));
        assert_eq!(scenario.check_complete(), expected, "{device}, {has_token}, {is_held}");
    }
}

/// The laptop saves a note, a rule and another note, and submits an action that has read the rule, which `decide` ends.
/// The phone then synchronizes, and has the first `shown_count` of those writes.
fn check_overtaken_writes_with(
    change: fn(Action) -> Action,
    decide: fn(&mut Scenario, ActionId),
    is_online: bool,
    shown_count: usize,
) -> Vec<Category> {
    let mut scenario = Scenario::new();
    scenario.set_online(LAPTOP, is_online);
    let writes = ["a/note", "b/rule", "c/note"].map(|key| scenario.put(LAPTOP, key, None));
    let read = scenario.list(LAPTOP, "b/", &[&writes[1]]);
    let action = scenario.run_action(change(build_action(LAPTOP, &[read])), Held);
    scenario.set_online(LAPTOP, true);
    decide(&mut scenario, action);
    scenario.sync(&[PHONE]);
    for (index, write) in writes.iter().enumerate() {
        scenario.get(PHONE, &write.key, &[write][..usize::from(index < shown_count)]);
    }
    scenario.check()
}

fn check_overtaken_writes(change: fn(Action) -> Action, is_online: bool, shown_count: usize) -> Vec<Category> {
    check_overtaken_writes_with(change, |scenario, action| scenario.reply(action, Committed), is_online, shown_count)
}

#[test]
fn action_with_success_writes_must_not_overtake() {
    let decide = |scenario: &mut Scenario, action| {
        scenario.record(Operation::UnlistedWrites { action });
        scenario.reply(action, Committed);
    };
    assert_eq!(
        [3, 2].map(|count| check_overtaken_writes_with(|action| action, decide, true, count)),
        [vec![], vec![P2]]
    );
}

#[test]
fn action_that_the_budget_refuses_must_not_have_overtaken() {
    let add_spend = |action| Action { spend: Some(Spend { budget: 0, amount: 20 }), ..action };
    let decide = |scenario: &mut Scenario, action| {
        scenario.record_since(0, Operation::SetBudget { budget: 0, limit: 10, escrow_cap: 0 });
        scenario.reply(action, Refused(RefusalReason::OverBudget));
    };
    assert_eq!([3, 2].map(|count| check_overtaken_writes_with(add_spend, decide, true, count)), [vec![], vec![P2]]);
}

#[test]
fn only_a_live_action_without_writes_or_a_key_may_overtake_and_only_writes_after_its_reads() {
    assert_eq!([3, 2].map(|count| check_overtaken_writes(|action| action, true, count)), [[]; 2]);
    assert_eq!([1, 0].map(|count| check_overtaken_writes(|action| action, true, count)), [[P2]; 2]);
    let add_key = |action| Action { idempotency_key: Some(1), ..action };
    let add_write = |action| Action {
        writes: vec![Write { key: "trip".into(), value: Some(1), version: None, replaces: None }],
        ..action
    };
    for (shown_count, expected) in [(3, vec![]), (2, vec![P2])] {
        assert_eq!(check_overtaken_writes(|action| action, false, shown_count), expected);
        assert_eq!(check_overtaken_writes(add_key, true, shown_count), expected);
        assert_eq!(check_overtaken_writes(add_write, true, shown_count), expected);
    }
}

#[test]
fn live_action_must_not_overtake_a_write_under_its_reads() {
    let run = |key: &str| {
        let mut scenario = Scenario::new();
        let read = scenario.list(LAPTOP, "rule/", &[]);
        scenario.put(LAPTOP, key, None);
        scenario.run_action(build_action(LAPTOP, &[read]), Committed);
        scenario.check()
    };
    assert_eq!((run("note"), run("rule/no-red-eye")), (vec![], vec![P3]));
}
