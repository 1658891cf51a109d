//! Reports that are repeated, that contradict an outcome, or that charge an action which declared the amount 0.

use homestate::action::{Action, ActionId, ActionWrite, Executor, Outcome, Reason, Report};
use homestate_core::contract::Request;

use crate::world::*;

fn report_from_cloud(world: &mut World, report: &Report) {
    world
        .send_request(Request::Report {
            request_id: "trip".into(),
            report: report.clone(),
            on_unread: Default::default(),
        })
        .unwrap();
}

fn build_charge_report(charged: u64) -> Report {
    Report { charged: Some(charged), ..Outcome::Succeeded.into() }
}

#[test]
fn retry_of_a_report_changes_nothing_after_a_later_or_concurrent_one() {
    for is_concurrent in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        world.submit_and_sync(PHONE, build_booking("trip", 300));
        let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
        let report = Report { writes, ..Outcome::Succeeded.into() };
        report_from_cloud(&mut world, &report);
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).report_outcome("trip", build_charge_report(250)).unwrap();
        world.sync(PHONE);
        world.get_store(PHONE).put("trip/17", "moved").unwrap();
        world.sync(PHONE);

        let head = world.get_head();
        report_from_cloud(&mut world, &report);
        world.get_store(PHONE).report_outcome("trip", report).unwrap();
        world.sync(PHONE);
        assert_eq!(world.get_store(PHONE).get("trip/17").unwrap().item.iter_values().collect::<Vec<_>>(), ["moved"]);
        assert_eq!(world.get_head(), head);
    }
}

#[test]
fn retry_of_a_report_does_not_bring_back_its_result() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit_and_sync(PHONE, build_booking("trip", 300));
    let [first, second] = ["1", "2"]
        .map(|text| Report { result: Some(serde_json::from_str(text).unwrap()), ..Outcome::Succeeded.into() });
    [&first, &second, &first].into_iter().for_each(|report| report_from_cloud(&mut world, report));
    world.sync(PHONE);
    assert_eq!(world.get_status(PHONE, "trip").result, second.result);
}

#[test]
fn offline_report_does_not_replace_the_outcome_of_an_executor() {
    for (executor, is_relayed) in [(Executor::Cloud, false), (Executor::Cloud, true), (Executor::Device, false)] {
        let mut world = World::create_with_shares([0; 3]);
        world.effect_outcome = None;
        world.submit_and_sync(LAPTOP, Action { executor, ..build_booking("trip", 300) });
        world.sync(PHONE);
        let (id, result) = (ActionId::new("trip", get_device_id(LAPTOP)), Outcome::Failed.into());
        match executor {
            Executor::Cloud => drop(world.send_request(Request::FinishEffect { id, result }).unwrap()),
            _ => world.get_store(LAPTOP).finish_effect("trip", result).unwrap(),
        }
        world.sync(LAPTOP);
        world.get_store(PHONE).report_outcome("trip", build_charge_report(250)).unwrap();
        if is_relayed {
            world.sync_peers(LAPTOP, PHONE);
            assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Failed));
        }
        (0..2).for_each(|_| world.sync_all());
        for index in [LAPTOP, PHONE, WATCH] {
            let status = world.get_status(index, "trip");
            assert_eq!((status.outcome, status.reason), (Some(Outcome::Failed), Some(Reason::Conflict)));
        }
        assert_eq!(world.get_budget().spent, 0);
    }
}

#[test]
fn concurrent_reports_that_contradict_each_other_are_flagged() {
    for outcomes in [[Outcome::Failed, Outcome::Succeeded], [Outcome::Succeeded, Outcome::Failed]] {
        let mut world = World::create_with_shares([0; 3]);
        world.submit_and_sync(PHONE, build_booking("trip", 300));
        report_from_cloud(&mut world, &outcomes[0].into());
        world.get_store(PHONE).report_outcome("trip", outcomes[1].into()).unwrap();
        (0..2).for_each(|_| world.sync_all());
        let status = world.get_status(LAPTOP, "trip");
        assert_eq!((status.reason, status.charged), (Some(Reason::Conflict), Some(300)));
        assert_eq!(world.get_budget().spent, 300);
    }
}

#[test]
fn charge_of_an_escrow_action_that_declared_0_is_counted_in_one_period() {
    let mut world = World::create_with_shares([0, 0, 100]);
    let refund = |world: &mut World, refund_id: &str| {
        world.send_request(Request::Refund { request_id: "milk".into(), refund_id: refund_id.into(), amount: 50 })
    };
    assert_committed(&world.submit(WATCH, build_purchase("milk", 0)));
    world.get_store(WATCH).report_outcome("milk", build_charge_report(700)).unwrap();
    world.sync(WATCH);
    assert_eq!(world.get_budget().spent, 700);
    refund(&mut world, "first").unwrap();
    assert_eq!(world.get_budget().spent, 650);

    world.advance_time(7 * DAY_MS);
    world.submit_and_sync(LAPTOP, build_booking("trip", 300));
    refund(&mut world, "second").unwrap();
    assert_eq!(world.get_budget().spent, 300);
}

#[test]
fn offline_report_does_not_replace_an_executors_outcome_that_a_report_has_confirmed() {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = None;
    world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, ..build_booking("trip", 300) });
    world.sync(PHONE);
    world.get_store(LAPTOP).finish_effect("trip", Outcome::Failed.into()).unwrap();
    world.sync(LAPTOP);
    let [first, second] =
        ["1", "2.5"].map(|text| Report { result: Some(serde_json::from_str(text).unwrap()), ..Outcome::Failed.into() });
    [&first, &second, &second, &first].into_iter().for_each(|report| report_from_cloud(&mut world, report));
    world.get_store(PHONE).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
    (0..2).for_each(|_| world.sync_all());
    let status = world.get_status(PHONE, "trip");
    assert_eq!((status.outcome, status.reason), (Some(Outcome::Failed), Some(Reason::Conflict)));
    assert_eq!((status.result, world.get_budget().spent), (second.result, 0));
}

#[test]
fn offline_report_against_a_failure_of_unknown_origin_is_unknown_until_the_next_report() {
    for (final_outcome, expected_spent) in [(Outcome::Failed, 0), (Outcome::Succeeded, 300)] {
        let mut world = World::create_with_shares([0; 3]);
        world.effect_outcome = None;
        world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, ..build_booking("trip", 300) });
        world.sync(PHONE);
        world.get_store(LAPTOP).finish_effect("trip", Outcome::Failed.into()).unwrap();
        // 0.2.0 adds a report without a tag.
        let result = world.get_store(LAPTOP).write(|transaction| {
            let id = ActionId::new("trip", get_device_id(LAPTOP));
            let mut record = homestate_core::contract::get_record(transaction, &id)?.unwrap();
            record.get_commit_mut().unwrap().report_hash = Some([7; 16]);
            Ok(homestate_core::contract::write_record(transaction, &id, &record)?)
        });
        result.unwrap();
        world.sync(LAPTOP);
        world.get_store(PHONE).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
        (0..2).for_each(|_| world.sync_all());
        for index in [LAPTOP, PHONE, WATCH] {
            let status = world.get_status(index, "trip");
            assert_eq!((status.outcome, status.reason), (Some(Outcome::Unknown), Some(Reason::Conflict)));
        }
        assert_eq!(world.get_budget().spent, 300);

        world.get_store(PHONE).report_outcome("trip", final_outcome.into()).unwrap();
        (0..2).for_each(|_| world.sync_all());
        let outcome = world.get_status(WATCH, "trip").outcome;
        assert_eq!((outcome, world.get_budget().spent), (Some(final_outcome), expected_spent));
    }
}

#[test]
fn action_whose_failure_is_overturned_has_its_idempotency_key_again() {
    let mut world = World::create_with_shares([0; 3]);
    let build_action = |request_id| Action { idempotency_key: Some("key".into()), ..build_booking(request_id, 100) };
    world.effect_outcome = Some(Outcome::Unknown);
    world.submit_and_sync(PHONE, Action { executor: Executor::Device, ..build_action("trip") });
    world.sync(PHONE);
    world.get_store(PHONE).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
    report_from_cloud(&mut world, &Outcome::Failed.into());
    world.effect_outcome = Some(Outcome::Failed);
    assert_committed(&world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, ..build_action("second") }));
    world.sync_all();

    assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Succeeded));
    assert_refused(&world.submit_and_sync(LAPTOP, build_action("third")), Reason::Duplicate);
}

#[test]
fn report_of_a_lost_commit_does_not_reach_the_action_of_another_device() {
    let mut world = World::create_with_shares([100, 0, 0]);
    world.submit_and_sync(PHONE, build_booking("trip", 300));
    world.sync(LAPTOP);
    let backup = world.take_backup(LAPTOP);
    assert_committed(&world.submit(LAPTOP, build_purchase("trip", 10)));
    world.reopen_device(LAPTOP, Some(&backup));
    // The first report finds the commit in the guard, and the second in the log.
    for _ in 0..2 {
        let _ = world.get_store(LAPTOP).report_outcome("trip", build_charge_report(0));
        world.sync_all();
        assert_eq!(world.get_status(PHONE, "trip").charged, Some(300));
    }
}

#[test]
fn offline_report_does_not_replace_a_known_charge() {
    for (is_from_executor, offline_charge) in [(true, 280), (true, 100), (false, 280)] {
        let mut world = World::create_with_shares([0; 3]);
        world.submit_and_sync(PHONE, Action { executor: Executor::Cloud, ..build_booking("trip", 300) });
        let result = homestate::action::EffectResult { charged: Some(200), ..Outcome::Succeeded.into() };
        let id = ActionId::new("trip", get_device_id(PHONE));
        match is_from_executor {
            true => drop(world.send_request(Request::FinishEffect { id, result }).unwrap()),
            false => report_from_cloud(&mut world, &build_charge_report(200)),
        }
        world.get_store(PHONE).report_outcome("trip", build_charge_report(offline_charge)).unwrap();
        (0..2).for_each(|_| world.sync_all());
        for index in [LAPTOP, PHONE] {
            let status = world.get_status(index, "trip");
            assert_eq!((status.charged, status.reason), (Some(200), Some(Reason::Conflict)));
        }
        assert_eq!(world.get_budget().spent, 200);
    }
}
