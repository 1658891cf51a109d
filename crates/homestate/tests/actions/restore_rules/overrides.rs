//! What a store reports after the operator has ended the hold without it.

use super::*;

fn build_webhook() -> Action {
    Action { executor: Executor::Cloud, ..build_payment("webhook") }
}

pub(super) fn restore_and_override(world: &mut ArchivedWorld) {
    world.restore();
    world.sync(LAPTOP);
    world.start_call(OVERRIDE);
    world.advance_archive();
}

#[test]
fn webhook_whose_commit_only_a_reply_reports_becomes_unknown() {
    let mut world = ArchivedWorld::create();
    world.submit(PHONE, build_webhook());
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    let mut messages = world.take_cloud_messages(PHONE);
    messages.retain(|message| matches!(message, Message::Welcome(_) | Message::Response { .. }));
    world.step_device(PHONE, messages);
    assert_committed(&world.get_status(PHONE, "webhook"));
    restore_and_override(&mut world);
    world.activate(PHONE);
    world.sync_all();
    assert_eq!(world.get_status(PHONE, "webhook").outcome, Some(Outcome::Unknown));
}

#[test]
fn lost_commit_that_never_ran_does_not_void_a_second_commit_whose_webhook_was_sent() {
    let (mut world, id) = (ArchivedWorld::create(), ActionId::new("webhook", DeviceId::CLOUD));
    let start = contract::Request::StartAttempt { id, dispatcher: 1, retry_window_ms: None };
    let submission = contract::Request::SubmitAction(Action { expires_in_s: Some(60), ..build_webhook() });
    world.send_request(submission.clone()).unwrap();
    world.advance_time(61_000);
    world.send_request(start.clone()).unwrap();
    world.sync(PHONE);
    assert_eq!(world.get_status(PHONE, "webhook").outcome, Some(Outcome::NotRun));
    restore_and_override(&mut world);
    world.send_request(submission).unwrap();
    world.advance_archive();
    let response = world.send_request(start).unwrap();
    assert!(matches!(response, Response::Contract(contract::Response::Effect(EffectState::Started(_)))));
    world.activate(PHONE);
    assert_eq!(world.get_status(PHONE, "webhook").outcome, Some(Outcome::Unknown));
    assert_refused(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::Duplicate);
}

#[test]
fn reported_action_does_not_wait_for_a_device_that_was_removed_meanwhile() {
    let mut world = ArchivedWorld::new(World::create());
    let action = Action { fresh_from: vec![get_device_id(WATCH)], ..build_payment("fresh") };
    assert_held(&world.submit_and_sync(PHONE, action), Reason::FreshFrom);
    world.restore();
    world.start_call(build_removal(WATCH));
    world.advance_archive();
    [LAPTOP, PHONE, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(PHONE, "fresh"), Reason::Policy);
}

#[test]
fn reported_commit_of_a_removed_device_gets_an_outcome() {
    let mut world = ArchivedWorld::new(World::create());
    world.submit(WATCH, build_payment("lost"));
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    world.run_rounds();
    world.disconnect(WATCH);
    world.sync(PHONE);
    restore_and_override(&mut world);
    world.start_call(build_removal(WATCH));
    world.activate(PHONE);
    let record = contract::get_record(&mut world.log, &ActionId::new("lost", get_device_id(WATCH))).unwrap();
    assert_eq!(record.unwrap().get_commit().unwrap().outcome, Some(Outcome::Unknown));
}

#[test]
fn repeated_put_is_dropped_if_its_overwrite_is_reported_only_after_another_restore() {
    let mut world = ArchivedWorld::create();
    reports::put_note(&mut world);
    world.sync(PHONE);
    world
        .get_store(PHONE)
        .save_transaction(&[homestate::Write { key: "note".into(), value: None, replaces: None }])
        .unwrap();
    world.sync(PHONE);
    world.get_store(PHONE).compact().unwrap();
    restore_and_override(&mut world);
    reports::put_note(&mut world);
    world.advance_archive();
    world.restore();
    world.sync(LAPTOP);
    world.activate(PHONE);
    assert!(world.log.get_item("note").unwrap().is_absent());
}

#[test]
fn second_commit_stays_charged_if_the_refunded_first_is_reported_during_a_hold() {
    let (mut world, id) = (ArchivedWorld::create(), ActionId::new("webhook", DeviceId::CLOUD));
    world.set_budget(1000, 0);
    world.advance_archive();
    let action = Action { executor: Executor::Cloud, expires_in_s: Some(60), ..build_booking("webhook", 300) };
    world.send_request(contract::Request::SubmitAction(action.clone())).unwrap();
    world.advance_time(61_000);
    world.send_request(contract::Request::StartAttempt { id, dispatcher: 1, retry_window_ms: None }).unwrap();
    world.sync(PHONE);
    restore_and_override(&mut world);
    world.send_request(contract::Request::SubmitAction(action)).unwrap();
    world.advance_archive();
    world.restore();
    world.activate(PHONE);
    world.sync(LAPTOP);
    assert_eq!((world.list_awaited(), world.get_budget().spent), (Vec::new(), 300));
}

#[test]
fn late_report_ends_only_the_webhooks_of_the_lost_log() {
    let mut world = ArchivedWorld::create();
    let submit_webhook = |world: &mut ArchivedWorld, request_id| {
        let action = Action { executor: Executor::Cloud, ..Action::new(request_id, "book") };
        world.send_request(contract::Request::SubmitAction(action)).unwrap();
    };
    ["lost", "repeated"].into_iter().for_each(|request_id| submit_webhook(&mut world, request_id));
    world.sync(PHONE);
    restore_and_override(&mut world);
    ["repeated", "new"].into_iter().for_each(|request_id| submit_webhook(&mut world, request_id));
    world.activate(PHONE);
    let outcomes = ["lost", "repeated", "new"].map(|request_id| world.get_status(PHONE, request_id).outcome);
    assert_eq!(outcomes, [Some(Outcome::Unknown), Some(Outcome::Unknown), None]);
    let id = ActionId::new("new", DeviceId::CLOUD);
    let response = world.send_request(contract::Request::StartAttempt { id, dispatcher: 1, retry_window_ms: None });
    assert!(matches!(response, Ok(Response::Contract(contract::Response::Effect(EffectState::Started(_))))));
}

#[test]
fn device_that_a_late_report_reveals_is_covered_by_the_override() {
    let mut world = World::create_with_devices(2);
    world.set_budget(1000, 0);
    let backup = world.log.clone();
    let watch = world.enroll_device();
    world.sync(PHONE);
    assert_committed(&world.submit_and_sync(watch, build_booking("lost", 300)));
    world.restore_snapshot(backup);
    world.sync(LAPTOP);
    world.send_as_operator(OVERRIDE).unwrap();
    world.send_request(contract::Request::SubmitAction(build_webhook())).unwrap();
    for index in [PHONE, watch] {
        world.sync(index);
        assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
        assert_eq!(world.get_status(index, "webhook").outcome, None);
    }
    assert_eq!(world.get_budget().spent, 300);
}

#[test]
fn retry_on_a_copy_is_not_refused_for_the_lost_commit_that_its_original_has_reported() {
    let mut world = ArchivedWorld::create();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    let copy = world.copy_device(PHONE);
    [copy, PHONE, copy].into_iter().for_each(|index| world.sync(index));
    let (log, backup) = (world.log.clone(), world.take_backup(PHONE));
    let action = Action { executor: Executor::Device, ..Action::new("trip", "book") };
    assert_eq!(world.submit_and_sync(PHONE, action.clone()).outcome, Some(Outcome::Succeeded));
    world.reopen_device(PHONE, Some(&backup));
    world.restore_snapshot(log);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.sync(PHONE);
    world.send_as_operator(OVERRIDE).unwrap();
    let status = world.submit_and_sync(copy, action);
    assert_eq!((status.outcome, status.reason, world.effects.len()), (Some(Outcome::Unknown), None, 1));
    let status = world.get_store(copy).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
    assert_eq!(status.outcome, Some(Outcome::Succeeded));
}

#[test]
fn restores_contest_no_commit_whose_reads_nobody_has_written() {
    let mut contested = Vec::new();
    for (kind, case) in ["book", "timer"].into_iter().flat_map(|kind| (0..32).map(move |case| (kind, case))) {
        let [is_prefix, is_lost_value, is_compacted, is_repeated, is_submitter_first] =
            [1, 2, 4, 8, 16].map(|bit| case & bit != 0);
        let mut world = ArchivedWorld::new(World::create());
        ["draft", "final"].into_iter().for_each(|value| _ = world.get_store(LAPTOP).put("rule/seat", value).unwrap());
        (0..2).for_each(|_| world.sync_all());
        if !is_lost_value {
            world.advance_archive();
        }
        let store = world.get_store(PHONE);
        let token = if is_prefix { store.list("rule/").unwrap().token } else { store.get("rule/seat").unwrap().token };
        assert_committed(&world.submit_and_sync(PHONE, Action { reads: vec![token], ..Action::new("trip", kind) }));
        let order = if is_submitter_first { [PHONE, WATCH, LAPTOP] } else { [LAPTOP, WATCH, PHONE] };
        for _ in 0..=usize::from(is_repeated) {
            for index in [LAPTOP, WATCH, LAPTOP] {
                world.get_store(index).put("note", "unrelated").unwrap();
                world.sync(index);
            }
            if is_compacted {
                [LAPTOP, WATCH].into_iter().for_each(|index| world.get_store(index).compact().unwrap());
            }
            world.restore();
            order.repeat(2).into_iter().for_each(|index| world.sync(index));
        }
        let cause = world.get_status(PHONE, "trip").contested_cause;
        contested.extend(cause.map(|cause| (kind, case, cause)));
    }
    assert_eq!(contested, []);
}

#[test]
fn retry_of_a_commit_that_only_the_guard_lists_is_never_refused() {
    for end in ["override", "cancellation", "expiry"] {
        let mut world = ArchivedWorld::create();
        let backup = world.take_backup(PHONE);
        let action = Action { expires_in_s: Some(60), executor: Executor::Device, ..Action::new("trip", "book") };
        assert_eq!(world.submit_and_sync(PHONE, action.clone()).outcome, Some(Outcome::Succeeded));
        world.reopen_device(PHONE, Some(&backup));
        world.submit(PHONE, action.clone());
        world.restore();
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        if end == "cancellation" {
            world.get_store(PHONE).cancel_action("trip").unwrap();
        }
        (0..2).for_each(|_| world.sync(PHONE));
        if end == "expiry" {
            world.advance_time(61_000);
        }
        world.send_as_operator(OVERRIDE).unwrap();
        world.sync_all();
        let status = world.submit_and_sync(PHONE, action);
        let reason = (end == "cancellation").then_some(Reason::NotCancelled);
        assert_eq!((status.outcome, status.reason, world.effects.len()), (Some(Outcome::Unknown), reason, 1), "{end}");
        let status = world.get_store(PHONE).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
        assert_eq!(status.outcome, Some(Outcome::Succeeded));
    }
}
