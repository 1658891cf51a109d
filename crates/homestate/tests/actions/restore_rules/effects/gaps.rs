//! A restore without the archive's end repeats no webhook, and sends those that the lost log cannot have had.

use homestate_core::{contract::ActionGroup, memory_log::MemoryLog};

use super::*;

const UNKNOWN: (bool, Option<Outcome>) = (false, Some(Outcome::Unknown));
const SENT: (bool, Option<Outcome>) = (true, None);

fn build_webhook(request_id: &str) -> Action {
    Action { executor: Executor::Cloud, ..Action::new(request_id, "pay") }
}

fn create_world() -> (World, MemoryLog) {
    let mut world = World::create();
    world.sync_all();
    let backup = world.log.clone();
    (world, backup)
}

/// Returns whether the dispatcher may send the webhook of the committed action, and its outcome.
fn start_webhook(world: &mut World, request_id: &str, device: DeviceId) -> (bool, Option<Outcome>) {
    world.run_rounds();
    let id = ActionId::new(request_id, device);
    let response = world.send_request(contract::Request::StartAttempt { id, dispatcher: 1, retry_window_ms: None });
    let status = contract::get_action_status(&mut world.log, request_id, device).unwrap();
    assert_committed(&status);
    (matches!(response, Ok(Response::Contract(contract::Response::Effect(EffectState::Started(_))))), status.outcome)
}

/// The gate evaluates the laptop's requests, and its answers are lost.
fn send_without_reply(world: &mut World) {
    world.step_device(LAPTOP, Vec::new());
    world.run_rounds();
    world.disconnect(LAPTOP);
}

#[test]
fn webhook_whose_reply_was_lost_is_unknown() {
    for needs_restart in [false, true] {
        let ((mut world, backup), laptop) = (create_world(), get_device_id(LAPTOP));
        world.connect(LAPTOP);
        world.get_store(LAPTOP).submit_action(build_webhook("first")).unwrap();
        send_without_reply(&mut world);
        assert_eq!(start_webhook(&mut world, "first", laptop), SENT);
        world.restore_snapshot(backup);
        if needs_restart {
            world.restart_device(LAPTOP);
        }
        (0..2).for_each(|_| world.sync_all());
        assert_eq!(start_webhook(&mut world, "first", laptop), UNKNOWN);
        assert_eq!(world.get_status(LAPTOP, "first").outcome, Some(Outcome::Unknown));
    }
}

#[test]
fn webhook_of_an_action_that_the_backup_shows_as_held_is_unknown() {
    let ((mut world, _), laptop) = (create_world(), get_device_id(LAPTOP));
    let time = contract::Timestamp(world.now_ms + 60_000);
    for (request_id, not_before) in [("due", time), ("later", contract::Timestamp(time.0 + DAY_MS))] {
        let action = Action { not_before: Some(not_before), ..build_webhook(request_id) };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::Scheduled);
    }
    let backup = world.log.clone();
    world.advance_time(60_000);
    assert_eq!(start_webhook(&mut world, "due", laptop), SENT);
    world.restore_snapshot(backup);
    world.sync_all();
    assert_eq!(start_webhook(&mut world, "due", laptop), UNKNOWN);
    world.advance_time(DAY_MS);
    assert_eq!(start_webhook(&mut world, "later", laptop), SENT);
}

#[test]
fn webhook_that_first_leaves_its_device_after_the_restore_is_sent() {
    let (mut world, backup) = create_world();
    world.put_from_cloud("lost", "write");
    world.sync_all();
    [LAPTOP, PHONE].into_iter().for_each(|index| _ = world.submit(index, build_webhook("offline")));
    world.restore_snapshot(backup);
    world.sync(LAPTOP);
    assert_held(&world.get_status(LAPTOP, "offline"), Reason::CloudRestored);
    world.sync(PHONE);
    world.sync_all();
    for index in [LAPTOP, PHONE] {
        assert_eq!(start_webhook(&mut world, "offline", get_device_id(index)), SENT);
    }

    // It was prepared after the restore, so its second session is no doubt either.
    world.connect(LAPTOP);
    world.get_store(LAPTOP).submit_action(build_webhook("resent")).unwrap();
    world.disconnect(LAPTOP);
    world.restart_device(LAPTOP);
    world.sync(LAPTOP);
    assert_eq!(start_webhook(&mut world, "resent", get_device_id(LAPTOP)), SENT);
}

/// Runs a session of the laptop of which no message reaches the gate. It ends with `reason`, or without an answer.
fn run_unevaluated_session(world: &mut World, reason: Option<homestate::CloseReason>) {
    let (store, mut exchange) = (world.get_store(LAPTOP), homestate::Exchange::for_cloud());
    assert!(exchange.run_step(store, Vec::new(), usize::MAX).error.is_none());
    if let Some(reason) = reason {
        let error = exchange.run_step(store, vec![homestate_core::wire::Message::Close(reason)], usize::MAX).error;
        assert!(matches!(error, Some(homestate::Error::Closed(homestate::CloseReason::Unavailable))), "{error:?}");
    }
}

#[test]
fn webhook_is_sent_only_if_a_node_has_proved_that_it_evaluated_no_request() {
    use homestate::CloseReason::{NotEvaluated, Unavailable};
    for (reasons, expected) in [
        ([Some(NotEvaluated), Some(NotEvaluated)], SENT),
        ([Some(NotEvaluated), None], SENT),
        ([Some(Unavailable), Some(NotEvaluated)], UNKNOWN),
        ([None, Some(NotEvaluated)], UNKNOWN),
    ] {
        let (mut world, backup) = create_world();
        world.submit(LAPTOP, build_webhook("single"));
        let group = ActionGroup { group_id: "trip".to_owned(), actions: ["flight", "hotel"].map(build_webhook).into() };
        world.get_store(LAPTOP).submit_group(group).unwrap();
        for reason in reasons.clone() {
            run_unevaluated_session(&mut world, reason);
            world.restart_device(LAPTOP);
        }
        world.restore_snapshot(backup);
        (0..2).for_each(|_| world.sync_all());
        for request_id in ["single", "flight"] {
            let result = start_webhook(&mut world, request_id, get_device_id(LAPTOP));
            assert_eq!(result, expected, "{request_id} after {reasons:?}");
        }
    }
}

/// Returns a held household whose gate has had no slot for the laptop's webhooks `single`, `flight` and `hotel`.
fn create_world_with_full_gate() -> World {
    let (mut world, backup) = create_world();
    for index in 0..contract::MAX_HELD_ACTIONS {
        world.submit(LAPTOP, Action { executor: Executor::None, ..build_webhook(&index.to_string()) });
    }
    world.submit(LAPTOP, build_webhook("single"));
    let group = ActionGroup { group_id: "trip".to_owned(), actions: ["flight", "hotel"].map(build_webhook).into() };
    world.get_store(LAPTOP).submit_group(group).unwrap();
    world.restore_snapshot(backup);
    world.sync(LAPTOP);
    let id = ActionId::new("single", get_device_id(LAPTOP));
    assert_eq!(contract::get_record_or_hold(&mut world.log, &id).unwrap(), None);
    world
}

#[test]
fn webhook_that_a_full_gate_has_not_stored_is_sent() {
    for needs_restart in [false, true] {
        let mut world = create_world_with_full_gate();
        if needs_restart {
            world.restart_device(LAPTOP);
        }
        (0..2).for_each(|_| world.sync_all());
        for request_id in ["single", "flight"] {
            assert_eq!(start_webhook(&mut world, request_id, get_device_id(LAPTOP)), SENT, "{request_id}");
        }
    }
}

#[test]
fn webhook_whose_reply_was_lost_after_that_of_a_full_gate_is_unknown() {
    let (mut world, laptop) = (create_world_with_full_gate(), get_device_id(LAPTOP));
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    let backup = world.log.clone();
    world.open_link(LAPTOP);
    for _ in 0..100 {
        if contract::get_action_status(&mut world.log, "single", laptop).is_err() {
            let messages = world.take_cloud_messages(LAPTOP);
            world.step_device(LAPTOP, messages);
            world.run_rounds();
        }
    }
    world.disconnect(LAPTOP);
    assert_eq!(start_webhook(&mut world, "single", laptop), SENT);
    world.restore_snapshot(backup);
    world.restart_device(LAPTOP);
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(start_webhook(&mut world, "single", laptop), UNKNOWN);
}

#[test]
fn webhooks_of_a_group_whose_reply_was_lost_are_unknown() {
    let ((mut world, backup), laptop) = (create_world(), get_device_id(LAPTOP));
    world.connect(LAPTOP);
    let group = ActionGroup { group_id: "trip".to_owned(), actions: ["flight", "hotel"].map(build_webhook).into() };
    world.get_store(LAPTOP).submit_group(group).unwrap();
    send_without_reply(&mut world);
    assert_eq!(start_webhook(&mut world, "flight", laptop), SENT);
    world.restore_snapshot(backup);
    (0..2).for_each(|_| world.sync_all());
    world.get_store(LAPTOP).report_outcome("flight", Outcome::Succeeded.into()).unwrap();
    world.sync(LAPTOP);
    assert_eq!(start_webhook(&mut world, "hotel", laptop), UNKNOWN);
}

#[test]
fn retry_of_the_cloud_service_is_unknown_if_its_reads_precede_the_restore() {
    let (mut world, backup) = create_world();
    let submit = |world: &mut World, request_id, token| {
        let action = Action { reads: vec![token], ..build_webhook(request_id) };
        world.send_request(contract::Request::SubmitAction(action)).unwrap();
        start_webhook(world, request_id, DeviceId::CLOUD)
    };
    let token = world.get_store(LAPTOP).get("rule").unwrap().token;
    assert_eq!(submit(&mut world, "first", token.clone()), SENT);
    world.restore_snapshot(backup);
    world.sync_all();
    assert_eq!(submit(&mut world, "first", token), UNKNOWN);
    let token = world.get_store(LAPTOP).get("rule").unwrap().token;
    assert_eq!(submit(&mut world, "second", token), SENT);
}
