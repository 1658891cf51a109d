//! Actions during an import.

use homestate::{
    Write,
    action::{ActionState, ActionWrite, Outcome, Timestamp},
};
use homestate_core::{
    contract::{Request, list_sync_wait_ids},
    view::ItemView,
};

use super::{timed::*, *};

/// Saves 6 MB of text on the laptop, in transactions of `transaction_size` items.
fn import_items(timed: &mut TimedWorld, transaction_size: usize) {
    let first_number = timed.world.get_store(LAPTOP).list("import/").unwrap().items.len();
    let mut random = StdRng::seed_from_u64(first_number as u64);
    let build_write = |number| Write {
        key: format!("import/{number}"),
        value: Some(generate_text(&mut random, 600).into()),
        replaces: None,
    };
    for writes in Vec::from_iter((first_number..first_number + 10_000).map(build_write)).chunks(transaction_size) {
        timed.world.get_store(LAPTOP).save_transaction(writes).unwrap();
    }
    timed.wake_devices();
}

fn start_import(links: [LinkProfile; 2], transaction_size: usize) -> TimedWorld {
    let mut timed = TimedWorld::new(World::create_with_shares([300, 0, 0]));
    timed.connect(LAPTOP, links[0]);
    timed.connect(PHONE, links[1]);
    timed.run_for(500);
    timed.world.get_store(LAPTOP).put("rule/seat", "aisle").unwrap();
    import_items(&mut timed, transaction_size);
    timed.run_for(100);
    timed
}

fn build_planned_booking(timed: &TimedWorld, index: usize, request_id: &str, prefix: &str) -> Action {
    let store = timed.world.get_store(index);
    let reads = vec![store.list(prefix).unwrap().token, store.get("rule/seat").unwrap().token];
    Action { reads, executor: Executor::None, ..build_booking(request_id, 10) }
}

/// Returns the time until the decision.
fn decide_action(timed: &mut TimedWorld, index: usize, action: Action) -> i64 {
    let request_id = timed.world.get_store(index).submit_action(action).unwrap().request_id;
    timed.wake_devices();
    timed.run_until(|timed| timed.world.get_status(index, &request_id).state != ActionState::Held)
}

/// Books on the device while the import lasts, and returns the longest wait beyond a round trip.
fn measure_bookings(links: [LinkProfile; 2], index: usize, transaction_size: usize) -> i64 {
    let (mut timed, mut waits_ms) = (start_import(links, transaction_size), Vec::new());
    timed.run_until(|timed| timed.world.get_store(index).get("rule/seat").unwrap().item.iter_values().count() == 1);
    while waits_ms.len() < 60 && timed.world.get_store(PHONE).get("import/9999").unwrap().item.is_absent() {
        let action = build_planned_booking(&timed, index, &waits_ms.len().to_string(), "rule/");
        waits_ms.push(decide_action(&mut timed, index, action) - links[index].round_trip_ms);
        assert_committed(&timed.world.get_status(index, &(waits_ms.len() - 1).to_string()));
        timed.run_for(37);
    }
    waits_ms.into_iter().max().unwrap()
}

#[test]
fn booking_overtakes_the_import_of_its_own_device() {
    let waits_ms = [(HUB_LINK, 20), (HUB_LINK, 500), (LAPTOP_LINK, 20), (PHONE_LINK, 20)]
        .map(|(link, transaction_size)| measure_bookings([link, HUB_LINK], LAPTOP, transaction_size));
    assert!(waits_ms.iter().all(|wait_ms| *wait_ms <= 60), "{waits_ms:?}");
}

#[test]
fn booking_overtakes_the_import_of_another_device() {
    let waits_ms = [
        (PHONE_LINK, 20),
        (PHONE_LINK, 500),
        (WATCH_LINK, 500),
        (LinkProfile { kbit_s: [5_000, 10_000], ..LAPTOP_LINK }, 500),
    ]
    .map(|(link, transaction_size)| measure_bookings([HUB_LINK, link], PHONE, transaction_size));
    assert!(waits_ms.iter().all(|wait_ms| *wait_ms <= 60), "{waits_ms:?}");
}

#[test]
fn action_follows_the_unsent_writes_that_it_has_read_or_may_depend_on() {
    let changes: [fn(&TimedWorld, Action) -> Action; 4] = [
        |timed, _| build_planned_booking(timed, LAPTOP, "trip", "import/"),
        |_, action| Action { writes: vec![ActionWrite { key: "trip".into(), value: Some("booked".into()) }], ..action },
        |_, action| Action { idempotency_key: Some("trip".into()), ..action },
        // The free pool lacks the amount, so the gate needs the release that follows the import.
        |_, action| Action { spend: build_booking("trip", 900).spend, ..action },
    ];
    for change in changes {
        // The import outlasts the timeout of a recall.
        let mut timed = start_import([LinkProfile { kbit_s: [2_000, 50_000], ..HUB_LINK }, HUB_LINK], 100);
        let action = change(&timed, build_planned_booking(&timed, LAPTOP, "trip", "rule/"));
        decide_action(&mut timed, LAPTOP, action);
        assert_committed(&timed.world.get_status(LAPTOP, "trip"));
        assert!(!timed.world.log.get_item("import/9999").unwrap().is_absent());
    }
}

#[test]
fn action_overtakes_only_the_writes_after_the_last_one_under_its_reads() {
    let mut timed = start_import([HUB_LINK; 2], 100);
    timed.world.get_store(LAPTOP).put("rule/meal", "vegan").unwrap();
    import_items(&mut timed, 100);
    let action = build_planned_booking(&timed, LAPTOP, "trip", "rule/");
    decide_action(&mut timed, LAPTOP, action);
    assert_committed(&timed.world.get_status(LAPTOP, "trip"));
    let is_logged = ["rule/meal", "import/19999"].map(|key| !timed.world.log.get_item(key).unwrap().is_absent());
    assert_eq!(is_logged, [true, false]);
}

#[test]
fn overtaking_action_is_refused_for_a_write_that_it_has_not_seen() {
    for writer in [LAPTOP, PHONE] {
        let mut timed = start_import([HUB_LINK; 2], 100);
        let action = build_planned_booking(&timed, LAPTOP, "trip", "rule/");
        timed.world.get_store(LAPTOP).submit_action(action).unwrap();
        timed.world.get_store(writer).put("rule/red-eye", "never").unwrap();
        if writer == PHONE {
            timed.world.step_device(PHONE, Vec::new());
        }
        timed.wake_devices();
        timed.run_until(|timed| timed.world.get_status(LAPTOP, "trip").state != ActionState::Held);
        assert_refused(&timed.world.get_status(LAPTOP, "trip"), Reason::StaleRead);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum PolicyTime {
    BeforeSubmission,
    DuringTransfer,
    /// The `not_before` of the action has not come.
    AfterArrival,
}

#[test]
fn overtaking_action_follows_a_pending_delete_of_its_grant() {
    use PolicyTime::{AfterArrival, BeforeSubmission, DuringTransfer};
    for (grant, policy_time) in [
        ("permit/travel", BeforeSubmission),
        ("grant/travel", DuringTransfer),
        ("permit/travel", DuringTransfer),
        ("permit/travel", AfterArrival),
    ] {
        let mut world = World::create_with_shares([300, 0, 0]);
        world.get_store(LAPTOP).put(grant, "yes").unwrap();
        world.sync_all();
        let policy = format!(r#"{{"kinds": {{"*": {{"grant": "{grant}"}}}}}}"#);
        if policy_time == BeforeSubmission {
            world.set_policy(&policy);
        }
        let mut timed = TimedWorld::new(world);
        timed.connect(LAPTOP, HUB_LINK);
        timed.run_for(500);
        import_items(&mut timed, 100);
        timed.world.get_store(LAPTOP).delete(grant).unwrap();
        timed.run_for(100);
        let not_before = (policy_time == AfterArrival).then_some(Timestamp(timed.world.now_ms + 250));
        let action = Action { not_before, ..build_planned_booking(&timed, LAPTOP, "trip", "rule/") };
        timed.world.get_store(LAPTOP).submit_action(action).unwrap();
        timed.wake_devices();
        if policy_time == AfterArrival {
            timed.run_for(200);
        }
        if policy_time != BeforeSubmission {
            timed.send_request(Request::SetPolicy(serde_json::from_str(&policy).unwrap()));
        }
        timed.run_until(|timed| timed.world.get_status(LAPTOP, "trip").state != ActionState::Held);
        assert_refused(&timed.world.get_status(LAPTOP, "trip"), Reason::NoGrant);
    }
}

#[test]
fn overtaking_action_follows_a_pending_refund_that_it_needs() {
    let build_spend = |request_id, amount| Action { executor: Executor::None, ..build_booking(request_id, amount) };
    let mut world = World::create();
    world.set_budget(100, 0);
    world.sync_all();
    assert_committed(&world.submit_and_sync(LAPTOP, build_spend("declined", 50)));
    let mut timed = TimedWorld::new(world);
    timed.connect(LAPTOP, HUB_LINK);
    timed.run_for(500);
    import_items(&mut timed, 100);
    timed.world.get_store(LAPTOP).report_outcome("declined", Outcome::Failed.into()).unwrap();
    timed.run_for(100);
    timed.world.get_store(LAPTOP).submit_action(build_spend("trip", 30)).unwrap();
    timed.wake_devices();
    // It takes the free pool that the laptop has seen.
    timed.send_request(Request::SubmitAction(build_spend("service", 50)));
    timed.run_until(|timed| timed.world.get_status(LAPTOP, "trip").state != ActionState::Held);
    assert_committed(&timed.world.get_status(LAPTOP, "trip"));
    assert_eq!(timed.world.get_budget().spent, 80);
}

#[test]
fn action_with_fresh_from_opens_no_wait_ahead_of_the_import() {
    let mut timed = start_import([HUB_LINK; 2], 100);
    let action = build_planned_booking(&timed, LAPTOP, "trip", "rule/");
    timed.world.get_store(LAPTOP).submit_action(Action { fresh_from: vec![get_device_id(WATCH)], ..action }).unwrap();
    timed.wake_devices();
    timed.run_for(100);
    assert!(list_sync_wait_ids(&mut timed.world.log, get_device_id(WATCH)).unwrap().is_empty());
    timed.run_until(|timed| timed.world.get_status(LAPTOP, "trip").reason == Some(Reason::FreshFrom));
}

#[test]
fn action_that_is_cancelled_before_it_can_overtake_does_not_commit() {
    let mut timed = start_import([HUB_LINK; 2], 100);
    timed.world.get_store(LAPTOP).put("rule/meal", "vegan").unwrap();
    import_items(&mut timed, 100);
    let action = build_planned_booking(&timed, LAPTOP, "trip", "rule/");
    timed.world.get_store(LAPTOP).submit_action(action).unwrap();
    timed.wake_devices();
    timed.run_for(100);
    timed.world.get_store(LAPTOP).cancel_action("trip").unwrap();
    timed.wake_devices();
    timed.run_until(|timed| timed.world.get_status(LAPTOP, "trip").state != ActionState::Held);
    assert_refused(&timed.world.get_status(LAPTOP, "trip"), Reason::Cancelled);
    assert_eq!(timed.world.get_budget().spent, 0);
}

#[test]
fn spend_follows_a_pending_report_of_a_larger_charge() {
    let build_spend = |request_id, amount| Action { executor: Executor::None, ..build_booking(request_id, amount) };
    let mut world = World::create();
    world.set_budget(100, 0);
    world.sync_all();
    assert_committed(&world.submit_and_sync(LAPTOP, build_spend("taxi", 10)));
    let mut timed = TimedWorld::new(world);
    timed.connect(LAPTOP, HUB_LINK);
    timed.run_for(500);
    import_items(&mut timed, 100);
    let report = homestate::action::Report { charged: Some(90), ..Outcome::Succeeded.into() };
    timed.world.get_store(LAPTOP).report_outcome("taxi", report).unwrap();
    timed.run_for(100);
    decide_action(&mut timed, LAPTOP, build_spend("dinner", 80));
    assert_refused(&timed.world.get_status(LAPTOP, "dinner"), Reason::OverBudget);
    assert_eq!(timed.world.get_budget().spent, 90);
}
