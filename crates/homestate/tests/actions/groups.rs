//! Groups: all commit or none does, and their effects run in order.

use homestate::{
    DeviceId,
    action::{Action, ActionGroup, ActionId, ActionState, Executor, Outcome, Reason, Spend, Timestamp, Verdict},
};
use homestate_core::{
    contract::{self, HoldIndex, Request},
    membership,
    system::SystemKey,
    view::ItemView,
};

use crate::{
    approvals::{self, answer_action, get_logged_status, list_approvals},
    sequences::{build_writes, get_values},
    world::*,
};

const TRIP: [&str; 3] = ["flight", "hotel", "taxi"];

fn build_trip(executor: Executor, amounts: [u64; 3]) -> ActionGroup {
    let build_action = |(request_id, amount)| Action { executor, ..build_booking(request_id, amount) };
    ActionGroup { group_id: "trip".into(), actions: TRIP.into_iter().zip(amounts).map(build_action).collect() }
}

fn submit_and_sync(world: &mut World, index: usize, group: ActionGroup) {
    world.get_store(index).submit_group(group).unwrap();
    world.sync(index);
}

fn list_reasons(world: &World, index: usize) -> [(ActionState, Option<Reason>); 3] {
    TRIP.map(|request_id| world.get_status(index, request_id)).map(|status| (status.state, status.reason))
}

fn list_outcomes(world: &mut World) -> [Option<Outcome>; 3] {
    TRIP.map(|request_id| get_logged_status(world, request_id).outcome)
}

#[track_caller]
fn assert_fault(world: &World, index: usize, request_id: &str, reason: Reason) {
    let expected =
        TRIP.map(|id| (ActionState::Refused, Some(if id == request_id { reason } else { Reason::GroupFailed })));
    assert_eq!(list_reasons(world, index), expected);
}

#[track_caller]
pub fn assert_gate_is_empty(world: &mut World) {
    assert_gate_keeps_only(world, &[]);
}

/// The gate must have nothing but the `writes_on_success` of `request_ids`.
#[track_caller]
pub fn assert_gate_keeps_only(world: &mut World, request_ids: &[&str]) {
    world.run_rounds();
    assert!(HoldIndex::load(&mut world.log).unwrap().is_empty());
    for kind in [SystemKey::HeldContent, SystemKey::Relations, SystemKey::SuccessWrites, SystemKey::Effect] {
        let items = world.log.list_items(kind.get_prefix(), None, 9).unwrap();
        let ids = items.iter().map(|item| ActionId::parse_prefixed_key(kind.get_prefix(), &item.key).unwrap());
        let expected = if kind == SystemKey::SuccessWrites { request_ids } else { &[] };
        assert_eq!(Vec::from_iter(ids.map(|id| id.request_id)), expected, "{kind:?}");
    }
}

#[test]
fn effects_run_one_at_a_time_and_writes_make_no_read_stale() {
    let mut world = World::create_with_shares([0; 3]);
    let (mut trip, token) =
        (build_trip(Executor::Device, [300, 200, 100]), world.get_store(LAPTOP).get("trip").unwrap().token);
    for action in &mut trip.actions {
        action.reads = vec![token.clone()];
        action.writes = build_writes("trip", "planned");
        action.writes_on_success = build_writes("trip", &action.request_id);
    }
    assert_eq!(world.get_store(LAPTOP).submit_group(trip.clone()).unwrap().state, ActionState::Held);
    world.effect_outcome = None;
    world.connect(LAPTOP);
    assert_eq!((world.get_budget().spent, get_values(&world, LAPTOP, "trip")), (600, vec!["planned".to_owned()]));
    for (index, request_id) in TRIP.into_iter().enumerate() {
        assert_eq!(Vec::from_iter(world.effects.iter().map(|effect| &*effect.request_id)), TRIP[..=index]);
        world.get_store(LAPTOP).finish_effect(request_id, Outcome::Succeeded.into()).unwrap();
        world.change_leader();
        world.connect(LAPTOP);
    }
    world.sync(PHONE);
    assert_eq!(get_values(&world, PHONE, "trip"), ["taxi"]);
    let status = world.get_store(LAPTOP).submit_group(trip).unwrap();
    assert_eq!((status.state, world.effects.len()), (ActionState::Committed, 3));
    assert!(status.actions.iter().all(|action| !action.contested));
    assert_gate_is_empty(&mut world);
}

#[test]
fn stale_read_of_one_refuses_all_and_charges_nothing() {
    let mut world = World::create_with_shares([0; 3]);
    let mut trip = build_trip(Executor::Device, [300, 200, 100]);
    trip.actions[0].writes = build_writes("flight", "booked");
    trip.actions[1].reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
    world.put_from_cloud("rule", "no hostels");
    submit_and_sync(&mut world, LAPTOP, trip);
    assert_fault(&world, LAPTOP, "hotel", Reason::StaleRead);
    assert_eq!((world.get_budget().spent, world.effects.len(), get_values(&world, LAPTOP, "flight").len()), (0, 0, 0));
    assert_gate_is_empty(&mut world);
}

#[test]
fn first_spend_beyond_the_budget_is_at_fault_whatever_is_escrowed() {
    for (amounts, request_id) in [([600, 600, 1], "hotel"), ([1001, 1, 1], "flight"), ([500, 500, 1], "taxi")] {
        let mut world = World::create_with_shares([0, 600, 0]);
        world.connect(PHONE);
        submit_and_sync(&mut world, LAPTOP, build_trip(Executor::None, amounts));
        assert_fault(&world, LAPTOP, request_id, Reason::OverBudget);
        assert_eq!(world.get_budget().spent, 0);
    }
}

#[test]
fn group_recalls_shares_and_charges_no_budget_unless_all_can_pay() {
    let mut world = World::create_with_shares([0, 600, 0]);
    world.connect(PHONE);
    let mut trip = build_trip(Executor::None, [500, 400, 100]);
    trip.actions[2].spend = Some(Spend { budget: "unknown".into(), amount: 1 });
    submit_and_sync(&mut world, WATCH, trip);
    assert_fault(&world, WATCH, "taxi", Reason::Policy);
    assert_eq!(world.get_budget().spent, 0);
    submit_and_sync(&mut world, LAPTOP, build_trip(Executor::None, [500, 400, 100]));
    assert_eq!((list_reasons(&world, LAPTOP), world.get_budget().spent), ([(ActionState::Committed, None); 3], 1000));
}

#[test]
fn effects_wait_after_an_unknown_one_and_are_refunded_after_a_failure() {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = Some(Outcome::Unknown);
    world.get_store(LAPTOP).submit_group(build_trip(Executor::Device, [300, 200, 100])).unwrap();
    world.connect(LAPTOP);
    assert_eq!((list_outcomes(&mut world), world.effects.len()), ([Some(Outcome::Unknown), None, None], 1));
    world.effect_outcome = Some(Outcome::Failed);
    world.sync(PHONE);
    world.get_store(PHONE).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    world.sync(PHONE);
    assert_eq!(list_outcomes(&mut world), [Outcome::Succeeded, Outcome::Failed, Outcome::NotRun].map(Some));
    assert_eq!(world.get_status(LAPTOP, "taxi").reason, Some(Reason::GroupFailed));
    assert_eq!((world.get_budget().spent, world.effects.len()), (300, 2));
    assert_gate_is_empty(&mut world);
}

#[test]
fn webhooks_enter_the_outbox_in_order() {
    let mut world = World::create_with_shares([0; 3]);
    let mut trip = build_trip(Executor::Cloud, [300, 200, 100]);
    trip.actions[0].writes_on_success = build_writes("flight", "booked");
    trip.actions[1].writes_on_success = build_writes("hotel", "booked");
    world.send_request(Request::SubmitGroup(trip.clone())).unwrap();
    for (request_id, outcome) in [("flight", Outcome::Succeeded), ("hotel", Outcome::Failed)] {
        let id = ActionId::new(request_id, DeviceId::CLOUD);
        assert_eq!(Vec::from_iter(contract::get_outbox(&mut world.log).unwrap().keys()), [&id]);
        world.change_leader();
        world.send_request(Request::SubmitGroup(trip.clone())).unwrap();
        world.send_request(Request::FinishEffect { id, result: outcome.into() }).unwrap();
    }
    assert_eq!(list_outcomes(&mut world), [Outcome::Succeeded, Outcome::Failed, Outcome::NotRun].map(Some));
    world.sync(PHONE);
    assert_eq!([get_values(&world, PHONE, "flight"), get_values(&world, PHONE, "hotel")].concat(), ["booked"]);
    assert_eq!(world.get_budget().spent, 300);
    assert_gate_is_empty(&mut world);
}

#[test]
fn cancelled_webhook_of_a_device_ends_the_later_ones() {
    let mut world = World::create_with_shares([0; 3]);
    submit_and_sync(&mut world, LAPTOP, build_trip(Executor::Cloud, [300, 200, 100]));
    world.get_store(LAPTOP).cancel_action("hotel").unwrap();
    world.sync(LAPTOP);
    assert_eq!(list_outcomes(&mut world), [None, Some(Outcome::NotRun), Some(Outcome::NotRun)]);
    assert_eq!(world.get_budget().spent, 300);
}

#[test]
fn one_approval_holds_the_group_and_decides_it() {
    for verdict in [Verdict::Approved, Verdict::Denied] {
        let mut world = approvals::create_world();
        let mut trip = build_trip(Executor::Device, [300, 200, 100]);
        trip.actions[1].kind = "buy".into();
        submit_and_sync(&mut world, WATCH, trip);
        let expected = [Reason::Dependency, Reason::NeedsApproval, Reason::Dependency];
        assert_eq!(list_reasons(&world, WATCH), expected.map(|reason| (ActionState::Held, Some(reason))));
        assert_eq!(list_approvals(&mut world, PHONE)[0].group_id.as_deref(), Some("trip"));
        world.change_leader();
        answer_action(&mut world, PHONE, "hotel", verdict).unwrap();
        world.connect(WATCH);
        match verdict {
            Verdict::Approved => assert_eq!(list_outcomes(&mut world), [Some(Outcome::Succeeded); 3]),
            Verdict::Denied => assert_fault(&world, WATCH, "hotel", Reason::Denied),
        }
        assert_gate_is_empty(&mut world);
    }
}

#[test]
fn cancellation_of_one_refuses_the_group_wherever_it_is() {
    for (stage, request_id) in (0..3).flat_map(|stage| TRIP.map(|request_id| (stage, request_id))) {
        let mut world = World::create_with_shares([0; 3]);
        let mut trip = build_trip(Executor::Device, [300, 200, 100]);
        trip.actions[2].fresh_from = vec![get_device_id(WATCH)];
        world.get_store(LAPTOP).submit_group(trip).unwrap();
        if stage == 1 {
            // The request leaves the device, and is lost.
            world.open_link(LAPTOP);
            let TestDevice { store, link, .. } = &mut world.devices[LAPTOP];
            link.as_mut().unwrap().exchange.run_step(store, Vec::new(), usize::MAX);
            world.disconnect(LAPTOP);
        } else if stage == 2 {
            world.sync(LAPTOP);
        }
        assert_eq!(
            world.get_store(LAPTOP).cancel_action(request_id).unwrap().state == ActionState::Refused,
            stage == 0
        );
        (0..usize::from(stage > 0)).for_each(|_| world.sync(LAPTOP));
        assert_fault(&world, LAPTOP, request_id, Reason::Cancelled);
        assert_gate_is_empty(&mut world);
    }
}

#[test]
fn invalid_group_is_an_error_and_saves_nothing() {
    let mut world = World::create_with_shares([0; 3]);
    let changes: [fn(&mut Vec<Action>); 6] = [
        Vec::clear,
        |actions| actions[2].request_id = "flight".into(),
        |actions| actions[2].consistency = Some(homestate::action::Consistency::Escrow),
        |actions| actions[2].depends_on = vec!["flight".into()],
        |actions| actions[2].depends_on = vec!["absent".into()],
        |actions| actions.extend((0..98).map(|index| build_booking(&index.to_string(), 1))),
    ];
    for change in changes {
        let mut trip = build_trip(Executor::None, [1; 3]);
        change(&mut trip.actions);
        assert!(world.send_request(Request::SubmitGroup(trip.clone())).is_err());
        assert!(world.get_store(LAPTOP).submit_group(trip).is_err());
        assert!(world.get_store(LAPTOP).list_actions().unwrap().is_empty());
    }
    let store = world.get_store(LAPTOP);
    store.submit_group(build_trip(Executor::None, [1; 3])).unwrap();
    assert!(store.submit_group(build_trip(Executor::None, [1, 1, 2])).is_err());
    assert!(
        store.submit_group(ActionGroup { group_id: "trip".into(), actions: vec![build_booking("other", 1)] }).is_err()
    );
    assert!(store.submit_action(Action { executor: Executor::None, ..build_booking("hotel", 1) }).is_err());
    assert_eq!(store.list_actions().unwrap().len(), 3);
}

#[test]
fn full_groups_wait_for_room_and_then_commit() {
    let mut world = World::create_with_shares([0; 3]);
    for group_id in ["a", "b", "c"] {
        let build_action =
            |index| Action { executor: Executor::Device, ..build_booking(&format!("{group_id}{index}"), 1) };
        let group = ActionGroup { group_id: group_id.into(), actions: (0..100).map(build_action).collect() };
        world.get_store(LAPTOP).submit_group(group).unwrap();
    }
    world.connect(LAPTOP);
    assert_eq!((world.effects.len(), world.get_budget().spent), (300, 300));
    assert_gate_is_empty(&mut world);
}

#[test]
fn restore_at_any_step_leaves_the_group_whole_and_runs_no_effect_twice() {
    for round_trip_count in 0..12 {
        let mut world = World::create_with_shares([0; 3]);
        let (backup, mut trip) = (world.log.clone(), build_trip(Executor::Device, [300, 200, 100]));
        trip.actions.iter_mut().for_each(|action| action.writes = build_writes(&action.request_id, "planned"));
        world.get_store(LAPTOP).submit_group(trip).unwrap();
        world.open_link(LAPTOP);
        (0..round_trip_count).for_each(|_| _ = world.run_round_trip());
        world.restore_snapshot(backup);
        (0..2).for_each(|_| world.sync_all());
        world.connect(LAPTOP);
        world.sync(PHONE);
        assert_eq!(list_reasons(&world, PHONE), [(ActionState::Committed, None); 3], "{round_trip_count}");
        assert_eq!(TRIP.map(|key| get_values(&world, PHONE, key)).concat(), ["planned"; 3], "{round_trip_count}");
        assert!(TRIP.starts_with(&Vec::from_iter(world.effects.iter().map(|effect| &*effect.request_id))));
        assert_eq!(world.get_budget().spent, 600, "{round_trip_count}");
    }
}

#[test]
fn restored_store_repeats_the_reasons_of_an_offline_cancellation() {
    for has_entries in [true, false] {
        let (mut world, trip) = (World::create_with_shares([0; 3]), build_trip(Executor::Device, [1; 3]));
        let earlier_backup = world.take_backup(LAPTOP);
        world.get_store(LAPTOP).submit_group(trip.clone()).unwrap();
        let backup = if has_entries { world.take_backup(LAPTOP) } else { earlier_backup };
        world.get_store(LAPTOP).cancel_action("hotel").unwrap();
        world.reopen_device(LAPTOP, Some(&backup));
        submit_and_sync(&mut world, LAPTOP, trip);
        world.sync(LAPTOP);
        assert_fault(&world, LAPTOP, "hotel", Reason::Cancelled);
        assert_gate_is_empty(&mut world);
    }
}

#[test]
fn group_that_expires_without_a_handler_blames_the_expired_action() {
    for (index, request_id) in TRIP.into_iter().enumerate() {
        let mut world = World::create_with_shares([0; 3]);
        let mut trip = build_trip(Executor::Device, [1; 3]);
        trip.actions[index].expires_in_s = Some(5);
        world.get_store(LAPTOP).replace_effect_handler(None);
        world.get_store(LAPTOP).submit_group(trip).unwrap();
        world.advance_time(6000);
        world.sync(LAPTOP);
        assert_fault(&world, LAPTOP, request_id, Reason::Expired);
    }
}

#[test]
fn reported_failure_of_an_action_without_an_executor_stops_the_later_effects() {
    for executor in [Executor::Device, Executor::Cloud] {
        let mut world = World::create_with_shares([0; 3]);
        let mut trip = build_trip(executor, [300, 200, 100]);
        (trip.actions[0].executor, trip.actions[0].not_before) = (Executor::None, Some(Timestamp(world.now_ms + 1000)));
        submit_and_sync(&mut world, LAPTOP, trip);
        world.advance_time(1000);
        world.sync(PHONE);
        world.get_store(PHONE).report_outcome("flight", Outcome::Failed.into()).unwrap();
        world.sync(PHONE);
        if executor == Executor::Cloud {
            let id = ActionId::new("hotel", get_device_id(LAPTOP));
            world.send_request(Request::StartAttempt { id, dispatcher: 1, retry_window_ms: None }).unwrap();
        }
        assert_eq!(list_outcomes(&mut world), [Outcome::Failed, Outcome::NotRun, Outcome::NotRun].map(Some));
        world.sync(LAPTOP);
        assert_eq!((world.effects.len(), world.get_budget().spent), (0, 0));
        assert_gate_is_empty(&mut world);
    }
}

#[test]
fn nobody_is_asked_to_approve_a_group_that_the_budget_cannot_pay() {
    for (amounts, request_id) in [([600, 600, 1], "hotel"), ([990, 5, 6], "taxi")] {
        let mut world = World::create_with_shares([0; 3]);
        world.set_policy(r#"{"kinds": {"*": {}, "book": {"approval": {"above": 50}}}}"#);
        let mut trip = build_trip(Executor::None, amounts);
        trip.actions[2].kind = "ride".into();
        submit_and_sync(&mut world, WATCH, trip);
        assert_fault(&world, WATCH, request_id, Reason::OverBudget);
    }
}

#[test]
fn removal_of_an_approver_lists_the_voided_approval_and_refuses_what_nobody_can_approve() {
    let mut world = World::create_with_shares([0; 3]);
    world.set_policy(r#"{"kinds": {"book": {"approval": {}}}}"#);
    world.send_request(Request::SubmitGroup(build_trip(Executor::None, [1; 3]))).unwrap();
    answer_action(&mut world, PHONE, "flight", Verdict::Approved).unwrap();
    let remove_device = |world: &mut World, index| {
        world.change_membership(membership::Request::RemoveDevice { device: get_device_id(index) })
    };
    remove_device(&mut world, PHONE);
    assert_eq!(list_approvals(&mut world, LAPTOP).len(), 3);
    remove_device(&mut world, LAPTOP);
    assert_refused(&get_logged_status(&mut world, "flight"), Reason::Policy);
}
