//! Send deadlines across crashes, failed steps and reconnects, and on a link of limited throughput.

use std::collections::VecDeque;

use homestate::action::ActionState;

use super::*;

#[test]
fn action_that_has_not_left_at_a_crash_is_refused() {
    for load_link in LINK_LOADS {
        for restart in [World::restart_device, World::reboot_device] {
            let mut world = submit_behind_load(load_link);
            restart(&mut world, PHONE);
            assert_refused(&world.get_status(PHONE, "door"), Reason::Unavailable);
            [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
            assert_refused(&world.get_status(LAPTOP, "door"), Reason::Unavailable);
            assert!(world.effects.is_empty());
        }
    }
}

/// Makes the phone reload its entries.
fn fail_step(world: &World) {
    world.get_store(PHONE).submit_action(Action::new("door", "other_kind")).unwrap_err();
}

#[test]
fn action_that_has_left_is_not_refused_after_a_crash_or_a_restore() {
    for (is_restored, has_failed_step) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = submit_behind_load(LINK_LOADS[0]);
        let backup = world.take_backup(PHONE);
        if has_failed_step {
            fail_step(&world);
        }
        run_round_trips(&mut world, PHONE, 1);
        world.run_rounds();
        world.advance_time(UPLOAD_DURATION_MS);
        world.reopen_device(PHONE, is_restored.then_some(&backup));
        assert_eq!(world.get_status(PHONE, "door").state, ActionState::Held);
        for index in [LAPTOP, PHONE] {
            world.sync(index);
            let status = world.get_status(index, "door");
            assert_eq!((status.state, status.reason), (ActionState::Committed, None));
        }
    }
}

#[test]
fn copy_does_not_commit_an_action_that_its_original_refuses_after_a_crash() {
    let mut world = submit_behind_load(LINK_LOADS[0]);
    let copy_index = world.copy_device(PHONE);
    world.restart_device(PHONE);
    world.sync(copy_index);
    assert_refused(&world.get_status(copy_index, "door"), Reason::Cancelled);
    assert_refused(&world.get_status(PHONE, "door"), Reason::Unavailable);
    assert!(world.effects.is_empty());
}

/// Stores the phone's only held action as 0.3.0 did: as cancelling, beside a marker unless `is_cancelled`.
fn downgrade_unreleased_action(world: &World, is_cancelled: bool) {
    /// The boot id, the uptime and the wall time.
    type LocalTime = (homestate::BootTime, i64);
    /// The phase's variant and cause, the submission's time, `not_before_ms`, `expiry_ms` and the senders.
    type Progress = (u32, homestate_core::contract::Cause, LocalTime, Option<i64>, i64, Option<Vec<u64>>);
    let result = world.get_store(PHONE).write(|transaction| {
        let (name, mut progress) = transaction.list_documents::<Progress>("action/held/")?.pop().unwrap();
        let marker = (progress.5.as_ref().unwrap()[0], progress.2, progress.0 == 1);
        progress.0 = 2;
        transaction.write_document(&name, &progress)?;
        if is_cancelled { Ok(()) } else { transaction.write_document(&name.replace("held", "unreleased"), &marker) }
    });
    result.unwrap();
}

#[test]
fn upgrade_tells_an_unreleased_action_from_a_cancelled_one() {
    for (is_cancelled, expected_reason) in [(false, Reason::Unavailable), (true, Reason::Cancelled)] {
        let mut world = submit_behind_load(LINK_LOADS[0]);
        downgrade_unreleased_action(&world, is_cancelled);
        world.restart_device(PHONE);
        world.sync(PHONE);
        assert_refused(&world.get_status(PHONE, "door"), expected_reason);
        assert!(world.effects.is_empty());
    }
}

#[test]
fn released_action_whose_request_is_lost_is_sent_again_after_a_crash() {
    let mut world = World::create();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(build_immediate_action("door")).unwrap();
    world.step_device(PHONE, Vec::new());
    world.restart_device(PHONE);
    world.sync(PHONE);
    let status = world.get_status(PHONE, "door");
    assert_eq!((status.state, status.reason), (ActionState::Committed, None));
}

#[test]
fn cancellation_of_an_unreleased_action_outlives_a_failed_step() {
    let mut world = submit_behind_load(LINK_LOADS[0]);
    world.get_store(PHONE).cancel_action("door").unwrap();
    fail_step(&world);
    world.sync(PHONE);
    assert_refused(&world.get_status(PHONE, "door"), Reason::Cancelled);
}

#[test]
fn send_deadline_outlives_a_failed_step() {
    let mut world = submit_behind_load(LINK_LOADS[0]);
    world.disconnect(PHONE);
    fail_step(&world);
    world.advance_time(4000);
    assert_eq!(world.get_store(PHONE).refuse_overdue_actions(), Some(std::time::Duration::from_secs(1)));
    assert_held(&world.get_status(PHONE, "door"), Reason::NeedsGate);
    world.advance_time(1000);
    world.sync(PHONE);
    assert_refused(&world.get_status(PHONE, "door"), Reason::Unavailable);
}

#[test]
fn action_does_not_leave_on_a_new_link_before_the_welcome() {
    let mut world = World::create();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(build_immediate_action("door")).unwrap();
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    world.advance_time(5000);
    world.step_device(PHONE, Vec::new());
    assert_refused(&world.get_status(PHONE, "door"), Reason::Unavailable);
}

#[test]
fn slow_link_has_few_released_actions_in_its_buffer_at_their_deadline() {
    const BYTES_PER_TICK: usize = 10_000;
    let mut world = World::create();
    world.connect(PHONE);
    let request_ids = Vec::from_iter((0..60).map(|index| format!("letter-{index}")));
    for (seed, request_id) in (0..).zip(&request_ids) {
        let writes = vec![ActionWrite { key: request_id.clone(), value: Some(generate_value(seed, 30_000).into()) }];
        let action = Action { writes, executor: Executor::None, ..build_immediate_action(request_id) };
        world.get_store(PHONE).submit_action(action).unwrap();
    }
    let (mut buffer, mut sent_bytes) = (VecDeque::new(), 0);
    for tick in 1..=51 {
        let incoming = world.take_cloud_messages(PHONE);
        let TestDevice { store, link: Some(link), .. } = &mut world.devices[PHONE] else { panic!("no link") };
        let (step, session) = (link.exchange.run_step(store, incoming, usize::MAX), link.session);
        for message in step.messages {
            sent_bytes += postcard::to_stdvec(&message).unwrap().len();
            buffer.push_back((sent_bytes, message));
        }
        while buffer.front().is_some_and(|(end_offset, _)| *end_offset <= tick * BYTES_PER_TICK) {
            world.authority.receive(session, buffer.pop_front().unwrap().1);
        }
        world.advance_time(100);
    }
    let count_actions = |state| request_ids.iter().filter(|id| world.get_status(PHONE, id).state == state).count();
    let (held_count, committed_count) = (count_actions(ActionState::Held), count_actions(ActionState::Committed));
    assert!(held_count <= 5 && committed_count >= 15, "{held_count} held, {committed_count} committed");
}

/// Submits an action of 1 MB and returns the messages that the phone sends for it, without delivering them.
fn start_large_submission() -> (World, Vec<homestate_core::wire::Message>) {
    let mut world = World::create();
    world.connect(PHONE);
    let writes = vec![ActionWrite { key: "album".to_owned(), value: Some(generate_value(0, 1_000_000).into()) }];
    world.get_store(PHONE).submit_action(Action { writes, ..build_immediate_action("share") }).unwrap();
    let TestDevice { store, link: Some(link), .. } = &mut world.devices[PHONE] else { panic!("no link") };
    let messages = link.exchange.run_step(store, Vec::new(), usize::MAX).messages;
    (world, messages)
}

fn deliver_upload(world: &mut World, messages: Vec<homestate_core::wire::Message>) {
    let session = world.devices[PHONE].link.as_ref().unwrap().session;
    messages.into_iter().for_each(|message| world.authority.receive(session, message));
    world.deliver_messages();
}

#[test]
fn large_action_that_arrives_in_time_commits() {
    let (mut world, messages) = start_large_submission();
    world.advance_time(4000);
    deliver_upload(&mut world, messages);
    assert_committed(&world.get_status(PHONE, "share"));
    assert_eq!(world.effects.len(), 1);
}

#[test]
fn large_action_that_is_on_the_link_at_its_deadline_is_refused_with_those_behind_it() {
    let (mut world, _) = start_large_submission();
    world.advance_time(2000);
    world.get_store(PHONE).submit_action(build_immediate_action("door")).unwrap();
    for request_id in ["share", "door"] {
        world.advance_time(3000);
        world.step_device(PHONE, Vec::new());
        assert_refused(&world.get_status(PHONE, request_id), Reason::Unavailable);
    }
    world.disconnect(PHONE);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(LAPTOP, "share"), Reason::Unavailable);
    assert!(world.effects.is_empty());
}

#[test]
fn large_action_does_not_commit_when_it_arrives_after_its_refusal_or_cancellation() {
    for expected_reason in [Reason::Unavailable, Reason::Cancelled] {
        let (mut world, messages) = start_large_submission();
        if expected_reason == Reason::Cancelled {
            world.get_store(PHONE).cancel_action("share").unwrap();
        } else {
            world.advance_time(5000);
            world.get_store(PHONE).refuse_overdue_actions();
        }
        deliver_upload(&mut world, messages);
        assert_committed(&world.submit(PHONE, build_immediate_action("door")));
        world.sync(LAPTOP);
        assert_refused(&world.get_status(LAPTOP, "share"), expected_reason);
        assert_eq!(world.effects.len(), 1);
    }
}

#[test]
fn large_action_that_is_on_the_link_at_a_crash_is_refused() {
    let (mut world, _) = start_large_submission();
    world.restart_device(PHONE);
    world.sync(PHONE);
    assert_refused(&world.get_status(PHONE, "share"), Reason::Unavailable);
    assert!(world.effects.is_empty());
}
