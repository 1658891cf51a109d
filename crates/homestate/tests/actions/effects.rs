//! Permits, outcomes, reports and refunds.

use homestate::action::{Action, ActionWrite, Executor, Outcome, PERMIT_LIFETIME_MS, Reason, Report};
use homestate_core::{contract::Request, wire::Message};

use crate::world::*;

fn build_effect(action: Action) -> Action {
    Action { executor: Executor::Device, ..action }
}

/// Lets the gate commit `action`, and returns the messages that the laptop has not received yet.
fn commit_without_reply(world: &mut World, action: Action) -> Vec<Message> {
    world.connect(LAPTOP);
    world.get_store(LAPTOP).submit_action(build_effect(action)).unwrap();
    world.step_device(LAPTOP, Vec::new());
    world.take_cloud_messages(LAPTOP)
}

fn refund(world: &mut World, request_id: &str, refund_id: &str, amount: u64) -> homestate_core::Result<()> {
    world.send_request(Request::Refund { request_id: request_id.into(), refund_id: refund_id.into(), amount }).map(drop)
}

#[test]
fn only_an_explicit_failure_is_refunded_and_releases_the_idempotency_key() {
    for outcome in [Outcome::Succeeded, Outcome::Failed, Outcome::Unknown] {
        let mut world = World::create_with_shares([0, 0, 100]);
        world.effect_outcome = Some(outcome);
        let build_action =
            |request_id| build_effect(Action { idempotency_key: Some("key".into()), ..build_booking(request_id, 300) });
        assert_eq!(world.submit_and_sync(LAPTOP, build_action("first")).outcome, Some(outcome));
        assert_eq!(world.submit_and_sync(WATCH, build_effect(build_purchase("milk", 40))).outcome, Some(outcome));
        assert_eq!(world.get_budget().spent, if outcome == Outcome::Failed { 0 } else { 340 });

        world.submit_and_sync(LAPTOP, build_action("first"));
        let second = world.submit_and_sync(PHONE, build_action("second"));
        assert_eq!(second.reason, (outcome != Outcome::Failed).then_some(Reason::Duplicate));
        assert_eq!(world.effects.len(), if outcome == Outcome::Failed { 3 } else { 2 });
    }
}

#[test]
fn crash_during_an_effect_is_unknown_and_never_runs_again() {
    for (index, action) in [(LAPTOP, build_booking("a", 50)), (WATCH, build_purchase("a", 50))] {
        let mut world = World::create_with_shares([0, 0, 100]);
        world.effect_outcome = None;
        world.connect(index);
        assert_eq!(world.submit(index, build_effect(action.clone())).outcome, None);
        world.restart_device(index);
        assert_eq!(world.submit_and_sync(index, build_effect(action)).outcome, Some(Outcome::Unknown));
        assert_eq!((world.effects.len(), world.get_budget().spent), (1, 50));
    }
}

#[test]
fn action_is_sent_only_when_a_handler_is_registered() {
    let mut world = World::create_with_shares([100, 0, 0]);
    world.get_store(LAPTOP).replace_effect_handler(None);
    for action in [build_booking("gated", 10), build_purchase("escrow", 10)] {
        assert_held(&world.submit_and_sync(LAPTOP, build_effect(action)), Reason::NoHandler);
    }
    assert_eq!(world.get_budget().spent, 0);
    world.register_handler(LAPTOP);
    world.sync(LAPTOP);
    assert_eq!((world.effects.len(), world.get_budget().spent), (2, 20));
}

#[test]
fn no_other_process_gets_the_permit() {
    let mut world = World::create_with_shares([0; 3]);
    commit_without_reply(&mut world, build_booking("trip", 300));
    world.restart_device(LAPTOP);
    world.sync(LAPTOP);
    assert_eq!(world.get_status(LAPTOP, "trip").outcome, Some(Outcome::NotRun));
    assert_eq!((world.effects.len(), world.get_budget().spent), (0, 0));
}

#[test]
fn lost_or_late_permit_is_renewed_after_a_recheck_that_ignores_own_writes() {
    for (is_lost, is_changed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::create_with_shares([0; 3]);
        let reads = vec![world.get_store(LAPTOP).list("trip/").unwrap().token];
        let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
        let reply = commit_without_reply(&mut world, Action { reads, writes, ..build_booking("trip", 300) });
        world.advance_time(PERMIT_LIFETIME_MS as i64);
        if is_changed {
            world.put_from_cloud("trip/18", "instead");
        }
        if is_lost {
            world.open_link(LAPTOP);
        } else {
            world.step_device(LAPTOP, reply);
            assert!(world.get_store(LAPTOP).take_started_effects().is_empty());
        }
        world.deliver_messages();
        let status = world.get_status(LAPTOP, "trip");
        let expected = if is_changed { (Outcome::NotRun, 0, 0) } else { (Outcome::Succeeded, 1, 300) };
        assert_eq!((status.outcome.unwrap(), world.effects.len(), world.get_budget().spent), expected);
        assert_eq!(status.reason, is_changed.then_some(Reason::StaleRead));
    }
}

#[test]
fn cancellation_that_loses_against_the_commit_prevents_the_effect() {
    let mut world = World::create_with_shares([0; 3]);
    let reply = commit_without_reply(&mut world, build_booking("trip", 300));
    world.get_store(LAPTOP).cancel_action("trip").unwrap();
    world.step_device(LAPTOP, reply);
    world.deliver_messages();
    assert_eq!(world.get_status(LAPTOP, "trip").outcome, Some(Outcome::NotRun));
    assert_eq!((world.effects.len(), world.get_budget().spent), (0, 0));
}

#[test]
fn late_report_lowers_the_charge_and_applies_its_writes_once() {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = Some(Outcome::Unknown);
    world.submit_and_sync(LAPTOP, build_effect(build_booking("trip", 300)));
    let store = world.get_store(LAPTOP);
    let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("confirmed".into()) }];
    let report = Report { charged: Some(250), writes, ..Outcome::Succeeded.into() };
    assert!(store.report_outcome("trip", Report { outcome: Outcome::Failed, ..report.clone() }).is_err());
    assert!(store.get("trip/17").unwrap().item.is_absent());

    assert_eq!(store.report_outcome("trip", report.clone()).unwrap().charged, Some(250));
    let item = store.get("trip/17").unwrap().item;
    store.report_outcome("trip", report).unwrap();
    assert_eq!((item.versions.len(), &store.get("trip/17").unwrap().item), (1, &item));
    assert!(store.report_outcome("trip", Outcome::Failed.into()).is_err());
    world.sync_all();
    assert_eq!(world.get_budget().spent, 250);
    assert!(world.get_store(WATCH).report_outcome("trip", Outcome::Succeeded.into()).is_err());
}

#[test]
fn concurrent_reports_stay_charged_if_either_succeeded() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit_and_sync(LAPTOP, build_booking("trip", 300));
    world.sync(PHONE);
    world.get_store(LAPTOP).report_outcome("trip", Outcome::Failed.into()).unwrap();
    world.get_store(PHONE).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
    world.sync(LAPTOP);
    assert_eq!(world.get_budget().spent, 0);
    world.sync(PHONE);
    assert_eq!(world.get_budget().spent, 300);
}

#[test]
fn refund_is_idempotent_partial_and_bounded() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit_and_sync(LAPTOP, build_booking("trip", 300));
    (0..2).for_each(|_| refund(&mut world, "trip", "seat", 100).unwrap());
    assert!(refund(&mut world, "trip", "seat", 50).is_err());
    assert!(refund(&mut world, "trip", "rest", 201).is_err());
    assert_eq!(world.get_budget().spent, 200);
}

#[test]
fn refund_credits_the_period_that_was_charged() {
    let mut world = World::create_with_shares([0, 0, 100]);
    for week in ["old", "new"] {
        world.advance_time(7 * DAY_MS);
        world.submit_and_sync(LAPTOP, build_booking(&format!("{week} trip"), 300));
        world.submit_and_sync(WATCH, build_purchase(&format!("{week} milk"), 40));
    }
    for (week, expected_spent) in [("old", 340), ("new", 0)] {
        refund(&mut world, &format!("{week} trip"), "all", 300).unwrap();
        refund(&mut world, &format!("{week} milk"), "all", 40).unwrap();
        assert_eq!(world.get_budget().spent, expected_spent);
    }
}

#[test]
fn outdated_copy_of_a_record_moves_no_money() {
    // The first report is credited before the laptop goes offline, and the authority then moves the credit back.
    for is_overcharged in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        world.effect_outcome = Some(Outcome::Unknown);
        world.submit_and_sync(LAPTOP, build_effect(build_booking("trip", 300)));
        world.sync(PHONE);
        let overcharge = Report { charged: Some(340), ..Outcome::Succeeded.into() };
        let report = if is_overcharged { overcharge } else { Outcome::Failed.into() };
        world.get_store(LAPTOP).report_outcome("trip", report).unwrap();
        (0..2).for_each(|_| world.sync(LAPTOP));
        if is_overcharged {
            let (request_id, refund_id) = ("trip".into(), "fee".into());
            world
                .send_request(homestate_core::contract::Request::Refund { request_id, refund_id, amount: 40 })
                .unwrap();
        } else {
            world.get_store(PHONE).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
            world.sync(PHONE);
        }
        assert_eq!(world.get_budget().spent, 300);
        // Any change by the laptop rewrites its whole copy of the record.
        world.get_store(LAPTOP).cancel_action("trip").unwrap();
        world.sync(LAPTOP);
        assert_eq!((world.get_budget().spent, world.get_status(LAPTOP, "trip").charged), (300, Some(300)));
    }
}
