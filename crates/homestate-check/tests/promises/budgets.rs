//! P4, and P6 for amounts, on a budget with a limit of 100 and an escrow cap of 30.

use homestate_check::Category::*;
use homestate_check::history::ActionState::{Committed, Held, Refused};
use homestate_check::history::Consistency::{Escrow, Gated};
use homestate_check::history::*;

use crate::scenario::*;

fn create_scenario() -> Scenario {
    let mut scenario = Scenario::new();
    scenario.record(Operation::SetBudget { budget: 0, limit: 100, escrow_cap: 30 });
    scenario
}

fn build_spend(device: DeviceIndex, consistency: Consistency, amount: u64) -> Action {
    Action { device, consistency, spend: Some(Spend { budget: 0, amount }), ..Action::default() }
}

fn disconnect_with_share(scenario: &mut Scenario, device: DeviceIndex, amount: u64) {
    scenario.set_online(device, false);
    scenario.record(Operation::Share { device, budget: 0, amount, is_usable: true });
}

#[test]
fn offline_spend_commits_exactly_within_the_share() {
    let run = |second_amount, state: ActionState| {
        let mut scenario = create_scenario();
        disconnect_with_share(&mut scenario, WATCH, 10);
        scenario.run_action(build_spend(WATCH, Escrow, 6), Committed);
        let action = scenario.run_action(build_spend(WATCH, Escrow, second_amount), state);
        scenario.set_online(WATCH, true);
        scenario.reply(action, Committed);
        scenario.check()
    };
    assert_eq!(run(4, Committed), []);
    assert_eq!(run(4, Held), [P6]);
    assert_eq!(run(5, Held), []);
    assert_eq!(run(5, Committed), [P4]);
}

#[test]
fn share_cannot_grow_while_offline() {
    let run = |has_reconnected: bool| {
        let mut scenario = create_scenario();
        for _ in 0..2 {
            disconnect_with_share(&mut scenario, WATCH, 10);
            scenario.run_action(build_spend(WATCH, Escrow, 6), Committed);
            scenario.set_online(WATCH, has_reconnected);
        }
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P4]);
}

#[test]
fn offline_devices_together_stay_within_the_escrow_cap() {
    let run = |has_watch_reconnected: bool| {
        let mut scenario = create_scenario();
        disconnect_with_share(&mut scenario, WATCH, 20);
        scenario.run_action(build_spend(WATCH, Escrow, 20), Committed);
        scenario.set_online(WATCH, has_watch_reconnected);
        disconnect_with_share(&mut scenario, PHONE, 20);
        scenario.run_action(build_spend(PHONE, Escrow, 20), Committed);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P4]);
}

#[test]
fn period_total_stays_within_the_limit() {
    let run = |build_operation: fn(ActionId) -> Operation| {
        let mut scenario = create_scenario();
        let first = scenario.run_action(build_spend(LAPTOP, Gated, 60), Committed);
        scenario.record(build_operation(first));
        scenario.run_action(build_spend(LAPTOP, Gated, 60), Committed);
        scenario.check()
    };
    assert_eq!(run(|_| Operation::PeriodBoundary), []);
    assert_eq!(run(|action| Operation::Refund { action, amount: 20 }), []);
    assert_eq!(run(|action| Operation::Refund { action, amount: 19 }), [P4]);
}

#[test]
fn over_budget_refusal_requires_an_insufficient_unescrowed_amount() {
    let run = |amount, is_new_period: bool| {
        let mut scenario = create_scenario();
        scenario.run_action(build_spend(LAPTOP, Gated, 50), Committed);
        if is_new_period {
            scenario.record(Operation::PeriodBoundary);
        }
        scenario.run_action(build_spend(LAPTOP, Gated, amount), Refused(RefusalReason::OverBudget));
        scenario.check()
    };
    assert_eq!(run(21, false), []);
    assert_eq!(run(20, false), [P6]);
    assert_eq!(run(21, true), [P6]);
}

#[test]
fn commit_that_a_restore_lost_justifies_only_an_earlier_over_budget_refusal() {
    let run = |was_committed: bool, is_restored_first: bool| {
        let mut scenario = create_scenario();
        let backup_ns = scenario.advance_time();
        let lost = scenario.run_action(Action { expects_refusal: true, ..build_spend(PHONE, Gated, 50) }, Held);
        if was_committed {
            scenario.record(Operation::CommitLost { action: lost });
        }
        for is_restore in [is_restored_first, !is_restored_first] {
            match is_restore {
                true => scenario.restore_cloud(backup_ns),
                false => scenario.run_action(build_spend(LAPTOP, Gated, 21), Refused(RefusalReason::OverBudget)),
            };
        }
        scenario.reply(lost, Refused(RefusalReason::Other("expired".into())));
        scenario.check()
    };
    assert_eq!(run(true, false), []);
    assert_eq!(run(true, true), [P6]);
    assert_eq!(run(false, false), [P6]);
}

#[test]
fn late_escrow_report_may_be_charged_to_the_current_period() {
    let run = |is_reported_before_boundary: bool| {
        let mut scenario = create_scenario();
        disconnect_with_share(&mut scenario, WATCH, 30);
        scenario.run_action(build_spend(WATCH, Escrow, 30), Committed);
        scenario.set_online(WATCH, true);
        if is_reported_before_boundary {
            scenario.sync(&[WATCH]);
        }
        scenario.record(Operation::PeriodBoundary);
        scenario.run_action(build_spend(LAPTOP, Gated, 50), Refused(RefusalReason::OverBudget));
        scenario.check()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P6]);
}
