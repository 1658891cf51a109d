//! Approvals, groups and dependencies.

use homestate_check::Category::{self, P5, P6};
use homestate_check::history::{
    Action,
    ActionState::{self, Committed, Refused},
    Operation,
    RefusalReason::{Denied, DependencyFailed, GroupFailed, Other},
};

use crate::scenario::Scenario;

#[test]
fn decision_needs_its_verdict_first() {
    for (is_approved, is_early, state, expected) in [
        (true, true, Committed, &[][..]),
        (true, false, Committed, &[P5]),
        (false, true, Committed, &[P5]),
        (false, true, Refused(Denied), &[]),
        (true, true, Refused(Denied), &[P6]),
    ] {
        let mut scenario = Scenario::new();
        let action = scenario.submit(Action::default());
        scenario.record(Operation::NeedsApproval { action });
        let mut operations = [Operation::Reply { action, state }, Operation::Verdict { action, is_approved }];
        operations.rotate_left(usize::from(is_early));
        operations.into_iter().for_each(|operation| scenario.record(operation));
        assert_eq!(scenario.check(), expected, "{is_approved} {is_early}");
    }
}

/// Checks two actions with these decisions, whose effects happen in the order of `effect_indexes`.
fn check_pair(is_group: bool, states: [ActionState; 2], effect_indexes: &[usize]) -> Vec<Category> {
    let mut scenario = Scenario::new();
    let ids =
        [(); 2].map(|()| scenario.submit(Action { has_executor: true, expects_refusal: true, ..Action::default() }));
    scenario.record(match is_group {
        true => Operation::Group { actions: ids.to_vec() },
        false => Operation::DependsOn { action: ids[1], dependency: ids[0] },
    });
    effect_indexes.iter().for_each(|index| scenario.record(Operation::Effect { action: ids[*index] }));
    ids.into_iter().zip(states).for_each(|(id, state)| scenario.reply(id, state));
    scenario.check()
}

#[test]
fn effects_are_in_order_and_need_the_earlier_one() {
    for is_group in [true, false] {
        assert_eq!(check_pair(is_group, [Committed, Committed], &[0, 1]), []);
        assert_eq!(check_pair(is_group, [Committed, Committed], &[1, 0]), [P5]);
        assert_eq!(check_pair(is_group, [Committed, Committed], &[1]), [P5]);
    }
}

#[test]
fn group_commits_whole_and_each_refusal_has_a_cause() {
    let cancelled = || Refused(Other("cancelled".into()));
    assert_eq!(check_pair(true, [cancelled(), Refused(GroupFailed)], &[]), []);
    assert_eq!(check_pair(true, [Committed, cancelled()], &[]), [P5]);
    assert_eq!(check_pair(true, [Refused(GroupFailed), Refused(GroupFailed)], &[]), [P6]);
    assert_eq!(check_pair(false, [Committed, Refused(DependencyFailed)], &[]), []);
    assert_eq!(check_pair(false, [Committed, Refused(DependencyFailed)], &[0]), [P6]);
    assert_eq!(check_pair(false, [cancelled(), Committed], &[]), [P5]);
}

#[test]
fn commit_needs_its_time_first() {
    for (is_early, expected) in [(false, &[][..]), (true, &[P5])] {
        let mut scenario = Scenario::new();
        let action = scenario.submit(Action::default());
        let mut operations = [Operation::NotBefore { action }, Operation::Reply { action, state: Committed }];
        operations.rotate_left(usize::from(is_early));
        operations.into_iter().for_each(|operation| scenario.record(operation));
        assert_eq!(scenario.check(), expected);
    }
}
