//! The actions that the original of a copied store had not sent when the copy was made.

use homestate::action::{Action, Executor, Outcome, Reason};
use homestate_core::{contract::ActionGroup, wire::Message};

use crate::world::*;

fn build_trip() -> Action {
    Action { executor: Executor::Device, expires_in_s: Some(3600), ..build_booking("trip", 10) }
}

/// Returns the index of a copy that has synchronized and resubmitted the action, which the watch holds unsent.
fn copy_with_unsent_action(world: &mut World) -> usize {
    assert_held(&world.submit(WATCH, build_trip()), Reason::NeedsGate);
    let copy_index = world.copy_device(WATCH);
    world.sync(copy_index);
    world.restart_device(copy_index);
    assert_held(&world.submit_and_sync(copy_index, build_trip()), Reason::StoreRestored);
    copy_index
}

#[test]
fn offline_cancellation_on_the_original_is_final() {
    let mut world = World::create_with_shares([0; 3]);
    let copy_index = copy_with_unsent_action(&mut world);
    assert_refused(&world.get_store(WATCH).cancel_action("trip").unwrap(), Reason::Cancelled);
    world.sync_all();
    [WATCH, copy_index]
        .into_iter()
        .for_each(|index| assert_refused(&world.get_status(index, "trip"), Reason::Cancelled));
    assert_eq!((world.effects.len(), world.get_budget().spent), (0, 0));
}

#[test]
fn original_runs_the_action_once() {
    let mut world = World::create_with_shares([0; 3]);
    let copy_index = copy_with_unsent_action(&mut world);
    world.sync_all();
    assert_eq!((world.get_status(copy_index, "trip").outcome, world.effects.len()), (Some(Outcome::Succeeded), 1));
}

#[test]
fn copy_cancels_the_action_through_the_gate() {
    let mut world = World::create_with_shares([0; 3]);
    let copy_index = copy_with_unsent_action(&mut world);
    assert_held(&world.get_store(copy_index).cancel_action("trip").unwrap(), Reason::Cancelling);
    for index in [copy_index, WATCH] {
        world.sync(index);
        assert_refused(&world.get_status(index, "trip"), Reason::Cancelled);
    }
    assert_committed(&world.submit_and_sync(copy_index, Action { request_id: "trip-2".into(), ..build_trip() }));
}

#[test]
fn only_the_original_sends_an_expired_action() {
    for reason in [Reason::Cancelled, Reason::Expired] {
        let mut world = World::create_with_shares([0; 3]);
        let copy_index = copy_with_unsent_action(&mut world);
        if reason == Reason::Cancelled {
            assert_refused(&world.get_store(WATCH).cancel_action("trip").unwrap(), reason);
        }
        world.advance_time(3_600_001);
        world.sync(copy_index);
        assert_held(&world.get_status(copy_index, "trip"), Reason::StoreRestored);
        for index in [WATCH, copy_index] {
            world.sync(index);
            assert_refused(&world.get_status(index, "trip"), reason);
        }
    }
}

#[test]
fn only_the_original_sends_an_expired_group() {
    let mut world = World::create_with_shares([0; 3]);
    let actions = vec![build_trip(), Action { request_id: "hotel".into(), ..build_trip() }];
    world.get_store(WATCH).submit_group(ActionGroup { group_id: "holiday".into(), actions }).unwrap();
    let copy_index = world.copy_device(WATCH);
    world.sync(copy_index);
    world.advance_time(3_600_001);
    world.sync(copy_index);
    assert_held(&world.get_status(copy_index, "trip"), Reason::StoreRestored);
    for index in [WATCH, copy_index] {
        world.sync(index);
        assert_refused(&world.get_status(index, "trip"), Reason::Expired);
    }
}

#[test]
fn copy_sends_an_action_that_only_the_gate_could_cancel() {
    let mut world = World::create_with_shares([0; 3]);
    world.connect(WATCH);
    world.get_store(WATCH).submit_action(build_trip()).unwrap();
    world.disconnect(WATCH);
    let copy_index = world.copy_device(WATCH);
    world.sync(copy_index);
    assert_committed(&world.get_status(copy_index, "trip"));
}

#[test]
fn store_whose_guard_returns_sends_its_actions() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit(WATCH, build_trip());
    let guard = std::mem::take(&mut world.devices[WATCH].guard);
    world.restart_device(WATCH);
    world.devices[WATCH].guard = guard;
    world.restart_device(WATCH);
    world.sync(WATCH);
    assert_eq!(world.get_status(WATCH, "trip").outcome, Some(Outcome::Succeeded));
}

/// Returns the index of a copy that has replaced the watch. The gate has then committed an action of the watch, whose
/// reply is lost.
fn commit_after_replacement(world: &mut World) -> usize {
    let copy_index = world.copy_device(WATCH);
    world.connect(WATCH);
    let link = world.devices[WATCH].link.take();
    world.sync(copy_index);
    world.devices[WATCH].link = link;
    world.get_store(WATCH).submit_action(build_trip()).unwrap();
    world.step_device(WATCH, Vec::new());
    // The request follows a reading of the authority's clock. The download with the replacement does not arrive.
    let mut messages = world.take_cloud_messages(WATCH);
    messages.retain(|message| matches!(message, Message::Response { .. }));
    world.step_device(WATCH, messages);
    world.run_rounds();
    world.disconnect(WATCH);
    world.sync(copy_index);
    let status = world.get_status(copy_index, "trip");
    assert_committed(&status);
    assert_eq!(status.outcome, None);
    copy_index
}

#[test]
fn late_commit_of_a_replaced_store_becomes_unknown_after_its_permit() {
    for is_restarted in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        let copy_index = commit_after_replacement(&mut world);
        if is_restarted {
            world.restart_device(copy_index);
        }
        world.advance_time(10_001);
        world.sync(copy_index);
        world.sync(LAPTOP);
        assert_eq!((world.get_status(LAPTOP, "trip").outcome, world.effects.len()), (Some(Outcome::Unknown), 0));
    }
}

#[test]
fn late_commit_of_a_store_that_has_returned_stays_pending() {
    let mut world = World::create_with_shares([0; 3]);
    let copy_index = commit_after_replacement(&mut world);
    world.effect_outcome = None;
    world.sync(WATCH);
    world.advance_time(10_001);
    world.sync(copy_index);
    assert_eq!((world.get_status(copy_index, "trip").outcome, world.effects.len()), (None, 1));
}
