//! `not_before`.

use homestate::action::{Action, ActionGroup, Executor, Outcome, Reason, Timestamp, Verdict};
use homestate_core::{
    contract::{self, HoldIndex, MAX_HELD_ACTIONS, MAX_HELD_PER_MEMBER, Request, SCHEDULE_MARKER_KEY},
    view::ItemView,
};

use crate::{
    approvals::{self, get_logged_status},
    groups::assert_gate_is_empty,
    world::*,
};

const MONTH_MS: i64 = 30 * DAY_MS;

fn schedule(world: &World, delay_ms: i64, action: Action) -> Action {
    Action { not_before: Some(Timestamp(world.now_ms + delay_ms)), ..action }
}

#[test]
fn contract_is_checked_at_its_time_and_the_expiry_counts_from_then() {
    let mut world = World::create_with_shares([300, 0, 0]);
    let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
    world.get_store(LAPTOP).replace_effect_handler(None);
    for action in [
        Action { executor: Executor::Device, ..build_purchase("claimed", 1) },
        Action { executor: Executor::Device, expires_in_s: Some(60), ..build_booking("unclaimed", 1) },
        Action { executor: Executor::Cloud, expires_in_s: Some(60), ..build_booking("webhook", 1) },
        Action { reads, ..build_booking("stale", 1) },
        build_booking("large", 1500),
    ] {
        let action = schedule(&world, MONTH_MS, action);
        assert_held(&world.submit(LAPTOP, action.clone()), Reason::Scheduled);
        assert!(world.get_store(LAPTOP).submit_action(schedule(&world, 1, action)).is_err(), "the time is content");
    }
    world.sync(LAPTOP);
    world.put_from_cloud("rule", "no");
    world.set_budget(2000, 600);
    world.change_leader();
    world.advance_time(MONTH_MS - 2);
    // As the server activates the household.
    world.send_request(Request::GetOutbox).unwrap();
    assert_held(&get_logged_status(&mut world, "stale"), Reason::Scheduled);
    assert_eq!(world.get_budget().spent, 0);
    world.advance_time(1);
    assert_refused(&get_logged_status(&mut world, "stale"), Reason::StaleRead);
    assert_eq!((world.get_budget().spent, contract::get_outbox(&mut world.log).unwrap().len()), (1503, 1));
    world.advance_time(DAY_MS);
    world.reboot_device(LAPTOP);
    (0..2).for_each(|_| world.sync(LAPTOP));
    let outcomes = ["claimed", "unclaimed"].map(|request_id| world.get_status(LAPTOP, request_id).outcome);
    assert_eq!((outcomes, world.effects.len()), ([Outcome::Succeeded, Outcome::NotRun].map(Some), 1));
}

#[test]
fn unclaimed_effects_of_a_scheduled_group_end_at_expiry() {
    let mut world = World::create_with_shares([0; 3]);
    let request_ids = ["flight", "hotel"];
    let actions = request_ids.map(|request_id| {
        let action = Action { executor: Executor::Device, expires_in_s: Some(60), ..build_booking(request_id, 1) };
        schedule(&world, DAY_MS, action)
    });
    world.get_store(LAPTOP).submit_group(ActionGroup { group_id: "trip".into(), actions: actions.into() }).unwrap();
    world.sync(LAPTOP);
    for (duration_ms, expected) in [(DAY_MS, None), (61_000, Some(Outcome::NotRun))] {
        world.advance_time(duration_ms);
        (0..2).for_each(|_| world.sync(PHONE));
        for status in request_ids.map(|request_id| world.get_status(PHONE, request_id)) {
            assert_committed(&status);
            assert_eq!(status.outcome, expected);
        }
    }
    assert_eq!((world.effects.len(), world.get_budget().spent), (0, 0));
    assert_gate_is_empty(&mut world);
}

#[test]
fn past_time_holds_nothing_and_an_action_that_arrives_after_its_expiry_is_refused() {
    let mut world = World::create_with_shares([0; 3]);
    assert_committed(&world.submit_and_sync(LAPTOP, schedule(&world, -MONTH_MS, build_booking("past", 1))));
    for (request_id, expires_in_s) in [("late", 59), ("punctual", 61)] {
        let action = Action { expires_in_s: Some(expires_in_s), ..build_booking(request_id, 1) };
        world.submit(LAPTOP, schedule(&world, DAY_MS, action));
    }
    world.advance_time(DAY_MS + 60_000);
    world.sync(LAPTOP);
    assert_refused(&world.get_status(LAPTOP, "late"), Reason::Expired);
    assert_committed(&world.get_status(LAPTOP, "punctual"));
}

#[test]
fn group_waits_for_its_latest_time_and_then_for_its_approval() {
    let mut world = approvals::create_world();
    let actions = vec![build_booking("flight", 10), schedule(&world, MONTH_MS, build_purchase("hotel", 90))];
    world.get_store(WATCH).submit_group(ActionGroup { group_id: "trip".into(), actions }).unwrap();
    world.sync(WATCH);
    world.advance_time(MONTH_MS - 1);
    assert_held(&get_logged_status(&mut world, "flight"), Reason::Scheduled);
    assert!(approvals::answer_action(&mut world, PHONE, "hotel", Verdict::Approved).is_err());
    world.advance_time(1);
    world.run_rounds();
    approvals::answer_action(&mut world, PHONE, "hotel", Verdict::Approved).unwrap();
    assert_eq!(world.get_budget().spent, 100);
    assert_gate_is_empty(&mut world);
}

#[test]
fn cancellation_ends_a_schedule_and_only_an_earlier_one_writes_the_marker() {
    let mut world = World::create_with_shares([0; 3]);
    let mut markers = Vec::new();
    for (request_id, day_count) in [("second", 2), ("third", 3), ("first", 1)] {
        world.submit_and_sync(LAPTOP, schedule(&world, day_count * DAY_MS, build_booking(request_id, 1)));
        markers.push(world.log.get_item(SCHEDULE_MARKER_KEY).unwrap());
    }
    assert!(!markers[0].is_absent() && markers[0] == markers[1] && markers[1] != markers[2]);
    assert!(SCHEDULE_MARKER_KEY.starts_with(contract::OUTBOX_KEY));
    world.get_store(LAPTOP).cancel_action("first").unwrap();
    world.sync(LAPTOP);
    assert_refused(&world.get_status(LAPTOP, "first"), Reason::Cancelled);
    assert_eq!(HoldIndex::load(&mut world.log).unwrap().get_next_schedule_ms(), Some(world.now_ms + 2 * DAY_MS));
}

#[test]
fn schedules_have_their_own_limit_and_a_further_one_is_decided_at_its_time() {
    let mut world = approvals::create_world();
    for index in 0..MAX_HELD_PER_MEMBER {
        world.submit(WATCH, schedule(&world, MONTH_MS, build_booking(&index.to_string(), 1)));
        let action = schedule(&world, MONTH_MS, build_booking(&format!("service-{index}"), 1));
        world.send_request(Request::SubmitAction(action)).unwrap();
    }
    let further = schedule(&world, DAY_MS, build_booking("further", 1));
    assert!(world.send_request(Request::SubmitAction(further.clone())).unwrap_err().to_string().contains("not_before"));
    world.connect(WATCH);
    assert_held(&world.submit(WATCH, further), Reason::QueueFull);
    assert_held(&world.submit(WATCH, build_purchase("order", 90)), Reason::NeedsApproval);
    assert_held(&world.submit_and_sync(LAPTOP, schedule(&world, MONTH_MS, build_booking("own", 1))), Reason::Scheduled);
    assert_eq!(contract::count_free_hold_slots(&mut world.log).unwrap(), MAX_HELD_ACTIONS);
    world.advance_time(DAY_MS);
    world.deliver_messages();
    assert_committed(&world.get_status(WATCH, "further"));
}

#[test]
fn restore_keeps_a_schedule_and_its_hold_postpones_a_due_one() {
    for is_lost in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        let earlier_backup = world.log.clone();
        for (request_id, delay_ms) in [("due", DAY_MS), ("later", MONTH_MS)] {
            let action = Action { executor: Executor::Cloud, ..build_booking(request_id, 1) };
            world.submit_and_sync(LAPTOP, schedule(&world, delay_ms, action));
        }
        world.restore_snapshot(if is_lost { earlier_backup } else { world.log.clone() });
        world.advance_time(DAY_MS);
        world.sync(LAPTOP);
        assert_held(&get_logged_status(&mut world, "due"), Reason::CloudRestored);
        world.sync_all();
        assert_committed(&get_logged_status(&mut world, "due"));
        assert_held(&get_logged_status(&mut world, "later"), Reason::Scheduled);
        world.advance_time(MONTH_MS - DAY_MS);
        assert_eq!((world.get_budget().spent, contract::get_outbox(&mut world.log).unwrap().len()), (1, 2));
    }
}

#[test]
fn action_that_arrives_after_the_erasure_of_its_read_is_refused_at_once_and_leaves_no_key() {
    let mut world = World::create();
    world.put_from_cloud("health/pulse", "70");
    world.sync(LAPTOP);
    let reads = vec![world.get_store(LAPTOP).get("health/pulse").unwrap().token];
    let erasure = homestate_core::erasure::Request::Erase { id: 1, prefix: "health/".into() };
    world.send_as_operator(homestate_core::request::Request::Erasure(erasure)).unwrap();
    let action = schedule(&world, MONTH_MS, Action { reads, ..Action::new("visit", "book") });
    assert_refused(&world.submit_and_sync(LAPTOP, action), Reason::StaleRead);
    for item in world.log.list_items("\0", None, usize::MAX).unwrap() {
        assert!(item.iter_values().all(|value| !String::from_utf8_lossy(value).contains("pulse")), "{:?}", item.key);
    }
}

#[test]
fn expiry_of_a_held_action_is_a_time_at_which_the_server_activates_the_household() {
    let mut world = approvals::create_world();
    world.submit_and_sync(WATCH, Action { expires_in_s: Some(60), ..build_purchase("order", 60) });
    assert!(!world.log.get_item(SCHEDULE_MARKER_KEY).unwrap().is_absent());
    assert_eq!(HoldIndex::load(&mut world.log).unwrap().get_next_schedule_ms(), Some(world.now_ms + 60_000));
}

#[test]
fn resumed_action_awaits_its_submitter_if_fresh_from_names_it() {
    for (is_grouped, is_dependent) in [(false, false), (true, false), (false, true)] {
        let mut world = World::create();
        let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
        let action = Action { reads, fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        let store = world.get_store(PHONE);
        if is_dependent {
            store.submit_action(schedule(&world, 1000, Action::new("visa", "book"))).unwrap();
            store.submit_action(Action { depends_on: vec!["visa".into()], ..action }).unwrap();
        } else if is_grouped {
            store
                .submit_group(ActionGroup { group_id: "trip".into(), actions: vec![schedule(&world, 1000, action)] })
                .unwrap();
        } else {
            store.submit_action(schedule(&world, 1000, action)).unwrap();
        }
        world.sync(PHONE);
        world.get_store(PHONE).put("rule/red-eye", "never").unwrap();
        world.advance_time(1000);
        assert_held(&get_logged_status(&mut world, "trip"), Reason::FreshFrom);
        world.sync(PHONE);
        assert_refused(&get_logged_status(&mut world, "trip"), Reason::StaleRead);
    }
}

#[test]
fn approval_does_not_await_a_submitter_whose_request_has_satisfied_fresh_from() {
    let mut world = approvals::create_world();
    world.submit_and_sync(WATCH, Action { fresh_from: vec![get_device_id(WATCH)], ..build_purchase("order", 60) });
    approvals::answer_action(&mut world, LAPTOP, "order", Verdict::Approved).unwrap();
    assert_committed(&get_logged_status(&mut world, "order"));
}

#[test]
fn schedule_leaves_its_devices_transferred_share_alone() {
    let mut world = World::create_with_shares([300, 300, 0]);
    world.get_store(PHONE).transfer_share(BUDGET, get_device_id(LAPTOP), 200).unwrap();
    (0..2).for_each(|_| world.sync_all());
    let share = world.get_share(LAPTOP);
    world.submit_and_sync(LAPTOP, schedule(&world, MONTH_MS, build_booking("trip", 900)));
    world.sync_all();
    assert_eq!(world.get_share(LAPTOP), share);
}
