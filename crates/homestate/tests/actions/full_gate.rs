//! An action for which the gate had no room is decided when its cause ends, although the gate stays full.

use homestate::action::{Action, ActionGroup, Executor, Outcome, Reason, Timestamp};
use homestate_core::{
    contract::{self, MAX_HELD_ACTIONS, MAX_HELD_PER_MEMBER, Request, count_free_hold_slots, count_free_outbox_slots},
    request::Request::Contract,
    wire::Message,
};

use crate::{approvals, world::*};

/// The laptop's actions wait for the watch, which is offline.
fn fill_gate(world: &mut World) {
    for index in 0..MAX_HELD_ACTIONS {
        let action = Action { fresh_from: vec![get_device_id(WATCH)], ..Action::new(format!("held-{index}"), "book") };
        world.get_store(LAPTOP).submit_action(action).unwrap();
    }
    world.connect(LAPTOP);
}

#[test]
fn webhook_action_commits_when_the_outbox_has_room() {
    let mut world = World::create();
    let build_action = |request_id: String| Action { executor: Executor::Cloud, ..Action::new(request_id, "book") };
    for index in 0..count_free_outbox_slots(&mut world.log).unwrap() {
        world.get_store(LAPTOP).submit_action(build_action(format!("webhook-{index}"))).unwrap();
    }
    fill_gate(&mut world);
    world.connect(PHONE);
    assert_held(&world.submit(PHONE, build_action("trip".into())), Reason::QueueFull);
    world.get_store(LAPTOP).cancel_action("webhook-0").unwrap();
    world.deliver_messages();
    assert_committed(&world.get_status(PHONE, "trip"));
}

#[test]
fn spend_commits_after_a_slow_recall() {
    let mut world = World::create_with_shares([400, 0, 0]);
    fill_gate(&mut world);
    let link = world.devices[LAPTOP].link.take();
    world.connect(PHONE);
    world.submit(PHONE, build_booking("flight", 900));
    world.advance_time(1500);
    world.deliver_messages();
    assert_held(&world.get_status(PHONE, "flight"), Reason::EscrowRecall);
    world.devices[LAPTOP].link = link;
    for _ in 0..3 {
        world.deliver_messages();
        world.advance_time(1000);
    }
    assert_committed(&world.get_status(PHONE, "flight"));
}

#[test]
fn report_on_an_unclaimed_commit_frees_its_slot() {
    for is_from_service in [false, true] {
        let mut world = World::create();
        let fresh_from = vec![get_device_id(PHONE)];
        world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, fresh_from, ..Action::new("trip", "book") });
        world.sync(PHONE);
        assert_eq!(count_free_hold_slots(&mut world.log).unwrap(), MAX_HELD_ACTIONS - 1);
        let report = Outcome::Succeeded.into();
        if is_from_service {
            world
                .send_request(Request::Report { request_id: "trip".into(), report, on_unread: Default::default() })
                .unwrap();
        } else {
            world.get_store(PHONE).report_outcome("trip", report).unwrap();
            world.sync(PHONE);
        }
        assert_eq!(count_free_hold_slots(&mut world.log).unwrap(), MAX_HELD_ACTIONS);
    }
}

/// Synchronizes the device in a new process, and returns the request ids of its submissions and lookups in order.
fn list_sent_actions(world: &mut World, index: usize) -> Vec<String> {
    world.restart_device(index);
    world.open_link(index);
    let mut request_ids = Vec::new();
    for _ in 0..100 {
        let incoming = world.take_cloud_messages(index);
        let TestDevice { store, link: Some(link), .. } = &mut world.devices[index] else { panic!("no link") };
        let messages = link.exchange.run_step(store, incoming, usize::MAX).messages;
        for message in messages {
            match &message {
                Message::Request { request: Contract(Request::Submit { submission, .. }), .. } => {
                    request_ids.push(submission.request_id.clone())
                }
                Message::Request { request: Contract(Request::FindSubmission { request_id, .. }), .. } => {
                    request_ids.push(request_id.clone())
                }
                _ => {}
            }
            world.authority.receive(link.session, message);
        }
    }
    world.disconnect(index);
    request_ids
}

fn build_waiting_action(request_id: impl Into<String>) -> Action {
    Action { fresh_from: vec![get_device_id(WATCH)], ..Action::new(request_id, "book") }
}

fn build_schedule(request_id: String, time_ms: i64) -> Action {
    Action { not_before: Some(Timestamp(time_ms)), ..Action::new(request_id, "book") }
}

fn build_dependent(request_id: String, dependency: &str) -> Action {
    Action { depends_on: vec![dependency.into()], ..Action::new(request_id, "book") }
}

#[test]
fn new_session_sends_neither_the_actions_at_the_gate_nor_those_without_room() {
    let mut world = approvals::create_world();
    let store = world.get_store(PHONE);
    store.submit_action(build_waiting_action("first")).unwrap();
    let actions = vec![build_waiting_action("flight"), Action::new("hotel", "book")];
    store.submit_group(ActionGroup { group_id: "trip".into(), actions }).unwrap();
    for index in 0..150 {
        store.submit_action(build_schedule(format!("schedule-{index}"), world.now_ms + DAY_MS)).unwrap();
        store.submit_action(build_waiting_action(format!("fresh-{index}"))).unwrap();
        store.submit_action(build_dependent(format!("dependent-{index}"), "first")).unwrap();
    }
    assert_eq!(list_sent_actions(&mut world, PHONE).len(), 452);
    world.get_store(PHONE).submit_action(Action::new("booking", "book")).unwrap();
    assert_eq!(list_sent_actions(&mut world, PHONE), ["booking"]);
    assert_committed(&world.get_status(PHONE, "booking"));

    world.connect(PHONE);
    world.connect(WATCH);
    world.advance_time(DAY_MS);
    world.deliver_messages();
    for request_id in ["hotel", "schedule-0", "schedule-149", "fresh-149", "dependent-149"] {
        assert_committed(&world.get_status(PHONE, request_id));
    }
}

#[test]
fn new_action_precedes_the_held_ones_that_the_replica_does_not_show() {
    let mut world = World::create();
    world.get_store(PHONE).submit_action(build_waiting_action("held")).unwrap();
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    let mut replies = world.take_cloud_messages(PHONE);
    replies.truncate(replies.iter().position(|message| matches!(message, Message::Log(_))).unwrap());
    world.step_device(PHONE, replies);
    assert_held(&world.get_status(PHONE, "held"), Reason::FreshFrom);
    world.disconnect(PHONE);
    world.get_store(PHONE).submit_action(Action::new("booking", "book")).unwrap();
    assert_eq!(list_sent_actions(&mut world, PHONE), ["booking", "held"]);
}

#[test]
fn dependent_without_a_slot_commits_when_its_dependency_succeeds() {
    let mut world = World::create();
    fill_gate(&mut world);
    world.connect(PHONE);
    world.effect_outcome = None;
    world.submit(PHONE, Action { executor: Executor::Device, ..Action::new("step-0", "book") });
    assert_held(&world.submit(PHONE, build_dependent("step-1".into(), "step-0")), Reason::QueueFull);
    world.submit(PHONE, build_dependent("step-2".into(), "step-1"));
    world.get_store(PHONE).finish_effect("step-0", Outcome::Succeeded.into()).unwrap();
    world.deliver_messages();
    assert_committed(&world.get_status(PHONE, "step-2"));
}

#[test]
fn action_without_a_slot_follows_its_expiry_and_a_new_policy() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"call": {"fresh_from": ["kim"]}, "*": {}}}"#);
    fill_gate(&mut world);
    world.connect(PHONE);
    assert_held(&world.submit(PHONE, Action::new("call", "call")), Reason::QueueFull);
    assert_held(
        &world.submit(PHONE, Action { expires_in_s: Some(60), ..build_waiting_action("brief") }),
        Reason::QueueFull,
    );
    world.advance_time(61_000);
    world.deliver_messages();
    assert_refused(&world.get_status(PHONE, "brief"), Reason::Expired);
    world.send_request(Request::SetPolicy(serde_json::from_str(r#"{"kinds": {"*": {}}}"#).unwrap())).unwrap();
    world.deliver_messages();
    assert_committed(&world.get_status(PHONE, "call"));
}

#[test]
fn dependents_leave_the_slots_to_a_dependency_that_the_gate_lacks() {
    let mut world = World::create();
    let store = world.get_store(PHONE);
    store.replace_effect_handler(None);
    let actions = ["flight", "hotel"].map(|id| Action { executor: Executor::Device, ..Action::new(id, "book") });
    store.submit_group(ActionGroup { group_id: "trip".into(), actions: actions.into() }).unwrap();
    for index in 0..MAX_HELD_ACTIONS {
        store.submit_action(build_dependent(format!("notify-{index}"), "hotel")).unwrap();
    }
    world.connect(PHONE);
    assert_held(&world.get_status(PHONE, "notify-255"), Reason::Dependency);
    world.register_handler(PHONE);
    world.deliver_messages();
    assert_eq!(world.effects.len(), 2);
    assert_committed(&world.get_status(PHONE, "notify-255"));
}

#[test]
fn dependents_that_arrive_during_a_restore_hold_or_with_a_schedule_leave_the_slots_too() {
    for is_scheduled in [false, true] {
        let mut world = World::create();
        if !is_scheduled {
            world.restore_snapshot(world.log.clone());
        }
        world.get_store(PHONE).replace_effect_handler(None);
        let actions = ["flight", "hotel"].map(|id| Action { executor: Executor::Device, ..Action::new(id, "book") });
        world.get_store(PHONE).submit_group(ActionGroup { group_id: "trip".into(), actions: actions.into() }).unwrap();
        world.connect(PHONE);
        for index in 0..MAX_HELD_ACTIONS {
            let not_before = is_scheduled.then_some(Timestamp(world.now_ms + 1000));
            world.submit(PHONE, Action { not_before, ..build_dependent(format!("notify-{index}"), "hotel") });
            if (index + 1) % 64 == 0 {
                world.advance_time(1000);
                world.deliver_messages();
            }
        }
        (0..2).for_each(|_| [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index)));
        assert_eq!(world.get_store(LAPTOP).get_restore_hold().unwrap(), None);
        world.register_handler(PHONE);
        world.deliver_messages();
        assert_eq!(world.effects.len(), 2, "{is_scheduled}");
        assert_committed(&world.get_status(PHONE, "notify-255"));
    }
}

#[test]
fn groups_that_arrive_during_a_restore_hold_stay_within_the_slots() {
    let mut world = World::create();
    world.restore_snapshot(world.log.clone());
    for index in 0..MAX_HELD_ACTIONS {
        let actions = ["flight", "hotel"].map(|name| Action::new(format!("{name}-{index}"), "book"));
        world
            .get_store(PHONE)
            .submit_group(ActionGroup { group_id: index.to_string(), actions: actions.into() })
            .unwrap();
    }
    world.connect(PHONE);
    assert_eq!(contract::HoldIndex::load(&mut world.log).unwrap().iter_ids().count(), MAX_HELD_ACTIONS);
    (0..2).for_each(|_| [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index)));
    world.deliver_messages();
    assert_committed(&world.get_status(PHONE, "hotel-255"));
}

#[test]
fn due_schedules_without_a_household_slot_keep_those_of_their_member() {
    let mut world = World::create();
    fill_gate(&mut world);
    let submit_schedule = |world: &mut World, index: usize| {
        let action =
            Action { fresh_from: vec![get_device_id(WATCH)], ..build_schedule(index.to_string(), world.now_ms + 1000) };
        let result = world.send_request(Request::SubmitAction(action));
        world.advance_time(1000);
        world.run_rounds();
        result.is_ok()
    };
    assert_eq!((0..150).filter(|index| submit_schedule(&mut world, *index)).count(), MAX_HELD_PER_MEMBER);
    assert_eq!(contract::count_free_approval_slots(&mut world.log, "kim").unwrap(), MAX_HELD_PER_MEMBER);
    world.sync(WATCH);
    assert_committed(&contract::get_action_status(&mut world.log, "99", homestate::DeviceId::CLOUD).unwrap());
    assert!(submit_schedule(&mut world, 150));
}

#[test]
fn group_without_room_opens_no_sync_wait() {
    let mut world = World::create();
    fill_gate(&mut world);
    world.get_store(LAPTOP).cancel_action("held-0").unwrap();
    world.deliver_messages();
    let actions = ["flight", "hotel"].map(build_waiting_action).into();
    world.get_store(PHONE).submit_group(ActionGroup { group_id: "trip".into(), actions }).unwrap();
    world.sync(PHONE);
    assert_eq!(contract::list_sync_wait_ids(&mut world.log, get_device_id(WATCH)).unwrap().len(), MAX_HELD_ACTIONS - 1);
    assert_held(&world.get_status(PHONE, "flight"), Reason::QueueFull);
}

#[test]
fn group_with_an_approval_waits_for_the_limit_that_is_full() {
    let mut world = approvals::create_world();
    let fresh = Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new("hotel", "book") };
    let actions = vec![build_purchase("flight", 90), fresh];
    world.get_store(WATCH).submit_group(ActionGroup { group_id: "trip".into(), actions }).unwrap();
    for index in 0..MAX_HELD_ACTIONS {
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new(format!("phone-{index}"), "book") };
        world.get_store(LAPTOP).submit_action(action).unwrap();
    }
    world.sync(LAPTOP);
    assert_eq!(list_sent_actions(&mut world, WATCH), ["flight"]);
    assert_eq!(world.get_status(WATCH, "flight").detail, Some(contract::build_full_gate_cause().detail));
    assert!(list_sent_actions(&mut world, WATCH).is_empty());
}

#[test]
fn permit_request_for_a_lost_commit_is_not_repeated_at_a_full_gate() {
    let [status, expected] = [true, false].map(|is_full| {
        let mut world = World::create();
        if is_full {
            fill_gate(&mut world);
        }
        let backup = world.log.clone();
        world.get_store(PHONE).replace_effect_handler(None);
        let action = Action { executor: Executor::Device, ..build_schedule("trip".into(), world.now_ms - 1) };
        assert_committed(&world.submit_and_sync(PHONE, action));
        world.restore_snapshot(backup);
        assert!(list_sent_actions(&mut world, PHONE).len() <= 3);
        (0..2).for_each(|_| world.sync_all());
        let status = world.get_status(PHONE, "trip");
        (status.state, status.outcome, world.effects.len())
    });
    assert_eq!(status, expected);
}

#[test]
fn decision_on_a_held_action_is_requested_ahead_of_a_long_download() {
    let mut world = World::create();
    world.submit_and_sync(PHONE, build_schedule("reminder".into(), world.now_ms + DAY_MS));
    world.submit_and_sync(PHONE, build_waiting_action("trip"));
    (0..1000).for_each(|index| _ = world.get_store(WATCH).put(&format!("note/{index}"), "text").unwrap());
    world.sync(WATCH);
    world.open_link(PHONE);
    for _ in 0..4 {
        let mut messages = world.take_cloud_messages(PHONE);
        messages.retain(|message| matches!(message, Message::Welcome(_) | Message::Response { .. }));
        world.step_device(PHONE, messages);
    }
    assert_committed(&world.get_status(PHONE, "trip"));
    assert!(world.get_store(PHONE).get("note/0").unwrap().item.is_absent());
}

#[test]
fn action_without_a_slot_is_refused_when_its_awaited_device_is_removed() {
    for is_connected in [false, true] {
        let mut world = World::create_with_devices(4);
        fill_gate(&mut world);
        world.connect(PHONE);
        let action = Action { fresh_from: vec![get_device_id(3)], ..Action::new("trip", "book") };
        assert_held(&world.submit(PHONE, action), Reason::QueueFull);
        if !is_connected {
            world.restart_device(PHONE);
        }
        world.change_membership(homestate_core::membership::Request::RemoveDevice { device: get_device_id(3) });
        if is_connected {
            world.deliver_messages()
        } else {
            world.sync(PHONE)
        }
        assert_refused(&world.get_status(PHONE, "trip"), Reason::Policy);
    }
}

#[test]
fn new_policy_repeats_the_actions_without_a_slot_in_one_session_only() {
    let mut world = World::create();
    fill_gate(&mut world);
    world.submit_and_sync(PHONE, build_waiting_action("trip"));
    world.send_request(Request::SetPolicy(serde_json::from_str(r#"{"kinds": {"*": {}}}"#).unwrap())).unwrap();
    assert_eq!(list_sent_actions(&mut world, PHONE), ["trip"]);
    assert!(list_sent_actions(&mut world, PHONE).is_empty());
}

#[test]
fn group_is_sent_again_when_its_effects_fit_and_not_before() {
    let mut world = World::create();
    fill_gate(&mut world);
    let build_action = |index: usize| {
        let executor = if index < 2 { Executor::Device } else { Executor::None };
        Action { executor, ..Action::new(format!("step-{index}"), "book") }
    };
    let group = ActionGroup { group_id: "trip".into(), actions: (0..10).map(build_action).collect() };
    world.get_store(PHONE).submit_group(group).unwrap();
    world.sync(PHONE);
    world.get_store(LAPTOP).cancel_action("held-0").unwrap();
    world.deliver_messages();
    assert!(list_sent_actions(&mut world, PHONE).is_empty());
    world.connect(PHONE);
    world.get_store(LAPTOP).cancel_action("held-1").unwrap();
    world.deliver_messages();
    assert_eq!(world.effects.len(), 2);
}

#[test]
fn dependents_without_a_slot_follow_the_failure_of_any_of_their_dependencies() {
    let mut world = World::create();
    fill_gate(&mut world);
    world.connect(PHONE);
    world.effect_outcome = None;
    world.submit(PHONE, build_waiting_action("flight"));
    world.submit(PHONE, Action { executor: Executor::Device, ..Action::new("hotel", "book") });
    for (request_id, depends_on) in [("both", vec!["flight".into(), "hotel".into()]), ("one", vec!["flight".into()])] {
        assert_held(&world.submit(PHONE, Action { depends_on, ..Action::new(request_id, "book") }), Reason::Dependency);
    }
    world.get_store(PHONE).finish_effect("hotel", Outcome::Failed.into()).unwrap();
    world.deliver_messages();
    assert_refused(&world.get_status(PHONE, "both"), Reason::DependencyFailed);
    assert_held(&world.get_status(PHONE, "one"), Reason::Dependency);
}
