//! A removed device's outcome report applies only if it preceded the removal, whichever store uploads it first.

use super::*;

/// The watch submits a booking of 800 whose outcome is `unknown`. The archive has it if `is_archived`.
fn create_unknown_booking(is_archived: bool) -> ArchivedWorld {
    let mut world = ArchivedWorld::new(World::create_with_shares([0; 3]));
    world.effect_outcome = Some(Outcome::Unknown);
    world.submit_and_sync(WATCH, Action { executor: Executor::Device, ..build_booking("trip", 800) });
    (0..2).for_each(|_| world.sync_all());
    if is_archived {
        world.advance_archive();
    }
    world
}

#[track_caller]
fn assert_booking(world: &mut ArchivedWorld, outcome: Outcome, spent: u64, case: impl std::fmt::Debug) {
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    assert!(world.list_awaited().is_empty(), "{case:?}");
    let outcomes = [PHONE, WATCH].map(|index| world.get_status(index, "trip").outcome);
    assert_eq!((outcomes, world.get_budget().spent), ([Some(outcome); 2], spent), "{case:?}");
}

#[test]
fn report_after_an_archived_removal_is_not_applied_by_a_reupload() {
    let mut world = create_unknown_booking(true);
    world.start_call(build_removal(LAPTOP));
    world.advance_archive();
    world.get_store(LAPTOP).report_outcome("trip", Outcome::Failed.into()).unwrap();
    world.sync_peers(LAPTOP, WATCH);
    world.put_from_cloud("note", "lost");
    world.sync(PHONE);
    world.sync_peers(WATCH, PHONE);
    world.restore();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    assert_booking(&mut world, Outcome::Unknown, 800, ());
}

#[test]
fn report_after_a_lost_removal_is_not_applied_in_any_order_of_the_reports() {
    let orders = [&[PHONE, WATCH][..], &[WATCH, PHONE], &[LAPTOP, PHONE, WATCH], &[LAPTOP, WATCH, PHONE]];
    for (is_archived, order) in orders.into_iter().flat_map(|order| [(true, order), (false, order)]) {
        let mut world = create_unknown_booking(is_archived);
        world.start_call(build_removal(LAPTOP));
        world.sync(PHONE);
        world.get_store(LAPTOP).report_outcome("trip", Outcome::Failed.into()).unwrap();
        world.sync_peers(LAPTOP, WATCH);
        world.restore();
        order.iter().for_each(|index| world.sync(*index));
        assert_booking(&mut world, Outcome::Unknown, 800, (is_archived, order));
    }
}

#[test]
fn report_before_a_lost_removal_stays_applied_in_any_order_of_the_reports() {
    for order in [[PHONE, WATCH, LAPTOP], [WATCH, PHONE, LAPTOP], [LAPTOP, WATCH, PHONE]] {
        let mut world = create_unknown_booking(true);
        world.get_store(LAPTOP).report_outcome("trip", Outcome::Failed.into()).unwrap();
        world.sync_peers(LAPTOP, WATCH);
        world.sync(LAPTOP);
        world.start_call(build_removal(LAPTOP));
        world.sync(PHONE);
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        assert_booking(&mut world, Outcome::Failed, 0, order);
    }
}

#[test]
fn report_is_not_applied_through_a_record_that_its_relay_has_marked_as_contested() {
    let orders = [None, Some([PHONE, WATCH]), Some([WATCH, PHONE])];
    for (order, is_report_first) in orders.into_iter().map(|order| (order, false)).chain([(None, true)]) {
        let mut world = ArchivedWorld::new(World::create_with_shares([0; 3]));
        world.effect_outcome = Some(Outcome::Unknown);
        let reads = vec![world.get_store(WATCH).get("rule").unwrap().token];
        world.get_store(LAPTOP).put("rule", "concurrent").unwrap();
        world.submit_and_sync(WATCH, Action { executor: Executor::Device, reads, ..build_booking("trip", 800) });
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        // The laptop learns of the booking from a copy of the phone, so no other store has its put.
        let copy = world.copy_device(PHONE);
        world.sync_peers(copy, LAPTOP);
        world.advance_archive();
        world.start_call(build_removal(LAPTOP));
        world.sync(PHONE);
        world.get_store(LAPTOP).report_outcome("trip", Outcome::Failed.into()).unwrap();
        world.sync_peers(LAPTOP, WATCH);
        assert!(world.get_status(WATCH, "trip").contested);
        if is_report_first {
            world.sync_peers(LAPTOP, copy);
            world.activate(copy);
        }
        world.devices.pop();
        if let Some(order) = order {
            world.restore();
            order.into_iter().for_each(|index| world.sync(index));
        }
        [WATCH, PHONE].into_iter().for_each(|index| world.activate(index));
        assert_booking(&mut world, Outcome::Unknown, 800, (order, is_report_first));
        assert!(world.get_status(PHONE, "trip").contested);
    }
}

/// Uploads the watch's writes: directly, or after a cloud restore whose reports arrive in `order`.
fn upload_relayed_writes(world: &mut ArchivedWorld, order: Option<[usize; 2]>) {
    if let Some(order) = order {
        world.get_store(WATCH).compact().unwrap();
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
    }
    [WATCH, PHONE].into_iter().for_each(|index| world.activate(index));
}

#[test]
fn report_that_is_uploaded_with_the_commit_or_the_outcome_is_not_applied() {
    let mut failed_cases = Vec::new();
    let orders = [None, Some([PHONE, WATCH]), Some([WATCH, PHONE])];
    for (order, is_removal_archived) in orders.into_iter().flat_map(|order| [(order, false), (order, true)]) {
        for (executor, outcome) in [(Executor::None, None), (Executor::Device, Some(Outcome::Unknown))] {
            let mut world = ArchivedWorld::new(World::create_with_shares([0, 0, 100]));
            world.effect_outcome = outcome;
            world.put_from_cloud("note", "lost");
            world.sync(WATCH);
            world.start_call(build_removal(LAPTOP));
            if is_removal_archived {
                world.advance_archive();
            }
            world.sync(PHONE);
            assert_committed(&world.submit(WATCH, Action { executor, ..build_purchase("lunch", 80) }));
            world.run_effects(WATCH);
            world.sync_peers(LAPTOP, WATCH);
            world.get_store(LAPTOP).report_outcome("lunch", Outcome::Failed.into()).unwrap();
            world.sync_peers(LAPTOP, WATCH);
            upload_relayed_writes(&mut world, order);
            let status = world.get_status(PHONE, "lunch");
            let actual = (status.outcome, status.reason, world.get_budget().spent);
            if actual != (outcome, Some(Reason::Conflict), 80) {
                failed_cases.push((order, is_removal_archived, executor, actual));
            }
            world.get_store(PHONE).report_outcome("lunch", Outcome::Failed.into()).unwrap();
            world.sync(PHONE);
            assert_eq!(world.get_budget().spent, 0);
        }
    }
    assert_eq!(failed_cases, []);
}

#[test]
fn overcharge_that_is_uploaded_with_the_removed_devices_own_commit_is_not_applied() {
    for order in [None, Some([PHONE, WATCH]), Some([WATCH, PHONE])] {
        let mut world = ArchivedWorld::new(World::create_with_shares([100; 3]));
        world.put_from_cloud("note", "lost");
        world.sync(WATCH);
        world.start_call(build_removal(LAPTOP));
        world.sync(PHONE);
        assert_committed(&world.submit(LAPTOP, build_purchase("lunch", 80)));
        let report = contract::Report { charged: Some(900), ..Outcome::Succeeded.into() };
        world.get_store(LAPTOP).report_outcome("lunch", report).unwrap();
        world.sync_peers(LAPTOP, WATCH);
        upload_relayed_writes(&mut world, order);
        let status = world.get_status(PHONE, "lunch");
        let actual = (status.outcome, status.reason, status.charged, world.get_budget().spent);
        assert_eq!(actual, (None, Some(Reason::Conflict), Some(80), 80), "{order:?}");
    }
}

#[test]
fn revert_keeps_an_allowed_report_of_the_same_batch() {
    let mut world = ArchivedWorld::new(World::create_with_shares([0; 3]));
    let build_report = |charged, result| contract::Report {
        charged,
        result: Some(serde_json::from_str(result).unwrap()),
        ..Outcome::Succeeded.into()
    };
    world.submit_and_sync(WATCH, build_booking("trip", 800));
    world.get_store(WATCH).report_outcome("trip", build_report(None, "1")).unwrap();
    (0..2).for_each(|_| world.sync_all());
    world.start_call(build_removal(LAPTOP));
    let allowed = build_report(Some(700), "2");
    world.get_store(WATCH).report_outcome("trip", allowed.clone()).unwrap();
    world.sync_peers(LAPTOP, WATCH);
    world.get_store(LAPTOP).report_outcome("trip", build_report(None, "3")).unwrap();
    world.sync_peers(LAPTOP, WATCH);
    upload_relayed_writes(&mut world, None);
    assert_booking(&mut world, Outcome::Succeeded, 700, ());
    assert_eq!(world.get_status(PHONE, "trip").result, allowed.result);
}

#[test]
fn report_is_not_applied_if_a_reupload_omits_the_commit_that_it_supersedes() {
    let mut world = ArchivedWorld::new(World::create_with_shares([0, 0, 100]));
    let relay = world.copy_device(PHONE);
    world.start_call(build_removal(LAPTOP));
    world.advance_archive();
    assert_committed(&world.submit(WATCH, build_purchase("lunch", 80)));
    world.sync_peers(LAPTOP, WATCH);
    world.sync(WATCH);
    world.get_store(LAPTOP).report_outcome("lunch", Outcome::Failed.into()).unwrap();
    world.sync_peers(LAPTOP, relay);
    world.sync_peers(relay, WATCH);
    world.devices.pop();
    assert_eq!(world.get_status(WATCH, "lunch").outcome, Some(Outcome::Failed));
    upload_relayed_writes(&mut world, Some([WATCH, PHONE]));
    let status = world.get_status(PHONE, "lunch");
    assert_eq!((status.outcome, status.reason, world.get_budget().spent), (None, Some(Reason::Conflict), 80));
}

const UPLOAD_ORDERS: [Option<[usize; 2]>; 3] = [None, Some([PHONE, WATCH]), Some([WATCH, PHONE])];

#[test]
fn relayed_result_of_a_removed_devices_executor_moves_no_money() {
    let overcharge = contract::EffectResult { charged: Some(900), ..Outcome::Succeeded.into() };
    let reverted = (Some(Outcome::Unknown), Some(Reason::Conflict), 80);
    let cases = [
        (Outcome::Failed.into(), reverted),
        (overcharge, reverted),
        (Outcome::Succeeded.into(), (Some(Outcome::Succeeded), None, 80)),
    ];
    for (order, (result, expected)) in
        UPLOAD_ORDERS.into_iter().flat_map(|order| cases.clone().map(|case| (order, case)))
    {
        for build_action in [build_booking, build_purchase] {
            let mut world = ArchivedWorld::new(World::create_with_shares([100; 3]));
            world.effect_outcome = None;
            world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, ..build_action("trip", 80) });
            world.sync(WATCH);
            world.start_call(build_removal(LAPTOP));
            world.sync(PHONE);
            world.get_store(LAPTOP).finish_effect("trip", result.clone()).unwrap();
            world.sync_peers(LAPTOP, WATCH);
            upload_relayed_writes(&mut world, order);
            let status = world.get_status(PHONE, "trip");
            assert_eq!((status.outcome, status.reason, world.get_budget().spent), expected, "{order:?} {result:?}");
        }
    }
}

#[test]
fn allowed_report_does_not_inherit_the_charge_or_the_result_of_a_removed_devices_report() {
    let build_report = |charged, result: Option<&str>| contract::Report {
        charged,
        result: result.map(|text| text.parse().unwrap()),
        ..Outcome::Succeeded.into()
    };
    for order in UPLOAD_ORDERS {
        for allowed in [build_report(None, None), build_report(None, Some("2")), build_report(Some(5), None)] {
            let mut world = create_unknown_booking(true);
            world.start_call(build_removal(LAPTOP));
            world.sync(PHONE);
            world.get_store(LAPTOP).report_outcome("trip", build_report(Some(5), Some("1"))).unwrap();
            world.sync_peers(LAPTOP, WATCH);
            world.get_store(WATCH).report_outcome("trip", allowed.clone()).unwrap();
            upload_relayed_writes(&mut world, order);
            assert_booking(&mut world, Outcome::Succeeded, allowed.charged.unwrap_or(800), (order, &allowed));
            assert_eq!(world.get_status(PHONE, "trip").result, allowed.result, "{order:?}");
        }
    }
}

#[test]
fn report_is_not_applied_if_its_reupload_omits_every_earlier_version_and_precedes_the_removal() {
    let mut world = ArchivedWorld::new(World::create_with_shares([0, 0, 100]));
    assert_committed(&world.submit_and_sync(WATCH, build_purchase("lunch", 80)));
    world.sync_peers(LAPTOP, WATCH);
    let refund = contract::Request::Refund { request_id: "lunch".into(), refund_id: "tip".into(), amount: 10 };
    world.send_request(refund).unwrap();
    world.start_call(build_removal(LAPTOP));
    world.sync(PHONE);
    world.get_store(PHONE).compact().unwrap();
    world.get_store(LAPTOP).report_outcome("lunch", Outcome::Failed.into()).unwrap();
    // A store drops a version once the write that supersedes it has a position, here in a second lost log.
    world.restore();
    [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    upload_relayed_writes(&mut world, Some([WATCH, PHONE]));
    let status = world.get_status(PHONE, "lunch");
    assert_eq!((status.outcome, status.reason, world.get_budget().spent), (None, Some(Reason::Conflict), 70));
}
