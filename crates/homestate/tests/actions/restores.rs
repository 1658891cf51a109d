//! Restored and copied stores, and a restored cloud.

mod coexisting_stores;
mod guard_retention;
mod lost_gate_commits;
mod lost_state;
mod lost_submissions;
mod related_guards;
mod sync_times;

use std::sync::Arc;

use homestate::action::{Action, ActionWrite, Consistency, Executor, MemoryGuard, OnUnavailable, Outcome, Reason};
use homestate_core::{contract::Request, escrow::MAX_GUARDED_COMMITS, wire::Message};

use crate::world::*;

fn build_trip(request_id: &str, amount: u64) -> Action {
    Action { executor: Executor::Device, ..build_booking(request_id, amount) }
}

fn override_hold(world: &mut World) {
    let request = homestate_core::request::Request::Restore(homestate_core::restore::Request::OverrideHold);
    world.authority.open_session(0, homestate::Principal::for_cloud(homestate::Role::Owner));
    world.authority.receive(0, Message::Request { id: 0, request });
    world.run_rounds();
    assert!(matches!(world.authority.poll_reply(0), Some(Message::Response { result: Ok(_), .. })));
}

#[test]
fn restored_store_runs_nothing_locally_until_a_sync_merges_the_guard() {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.split_budget([0, 0, 0]);
    world.sync(PHONE);
    let backup = world.take_backup(WATCH);
    world.submit(WATCH, build_purchase("lost", 300));
    world.reopen_device(WATCH, Some(&backup));
    world.restart_device(WATCH);

    let store = world.get_store(WATCH);
    assert_held(&store.explain_action(&build_purchase("again", 1)).unwrap(), Reason::StoreRestored);
    assert_held(&store.explain_action(&Action::new("timer", "timer")).unwrap(), Reason::StoreRestored);
    assert!(store.transfer_share(BUDGET, get_device_id(PHONE), 1).is_err());
    world.sync_peers(PHONE, WATCH);
    world.sync(PHONE);
    assert_eq!(world.get_budget().escrowed, 400, "a restored store releases nothing");

    world.sync(WATCH);
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (300, 0));
    world.restart_device(WATCH);
    assert_committed(&world.submit(WATCH, Action::new("timer", "timer")));
}

#[test]
fn local_commit_that_a_restore_has_lost_does_not_run_again() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let backup = world.take_backup(WATCH);
    let purchase = Action { executor: Executor::Device, ..build_purchase("milk", 100) };
    let timer = Action { executor: Executor::Device, ..Action::new("timer", "timer") };
    for action in [&purchase, &timer] {
        assert_committed(&world.submit(WATCH, action.clone()));
    }
    world.reopen_device(WATCH, Some(&backup));
    // The first pass precedes the sync that merges the guard, and the second follows it.
    for _ in 0..2 {
        for action in [&purchase, &timer] {
            let status = world.submit(WATCH, action.clone());
            assert_committed(&status);
            assert_eq!(status.outcome, Some(Outcome::Unknown));
        }
        assert!(world.get_store(WATCH).submit_action(build_purchase("milk", 1)).is_err(), "other content");
        world.sync(WATCH);
        world.restart_device(WATCH);
    }
    assert_eq!((world.effects.len(), world.get_budget().spent), (2, 100));
}

fn build_timer(request_id: impl ToString) -> Action {
    Action { executor: Executor::Device, ..Action::new(request_id.to_string(), "timer") }
}

fn assert_lost_commit(status: &homestate::action::ActionStatus) {
    assert_committed(status);
    assert_eq!(status.outcome, Some(Outcome::Unknown));
}

#[test]
fn lost_commit_does_not_run_again_however_many_followed_it() {
    let mut world = World::create();
    let backup = world.take_backup(WATCH);
    (0..600).for_each(|index| assert_committed(&world.submit(WATCH, build_timer(index))));
    world.reopen_device(WATCH, Some(&backup));
    assert_eq!(world.submit_and_sync(WATCH, build_timer(0)).outcome, Some(Outcome::Unknown));

    // These push the lost commits out of the guard, which leaves their duplicate records in the log.
    world.connect(WATCH);
    (600..1200).for_each(|index| assert_committed(&world.submit(WATCH, build_timer(index))));
    assert_eq!(world.submit(WATCH, build_timer(1)).outcome, Some(Outcome::Unknown));
    world.reopen_device(WATCH, Some(&backup));
    assert_held(&world.submit(WATCH, build_timer(2)), Reason::StoreRestored);
    assert_held(&world.submit(WATCH, build_timer(600)), Reason::StoreRestored);
    world.sync(WATCH);
    assert_lost_commit(&world.get_status(WATCH, "2"));
    assert_eq!(world.get_status(WATCH, "600").outcome, Some(Outcome::Succeeded));

    world.set_policy(r#"{"kinds": {"timer": {"consistency": "gated"}}}"#);
    world.reopen_device(WATCH, Some(&backup));
    assert_held(&world.submit(WATCH, build_timer(4)), Reason::StoreRestored);
    world.get_store(WATCH).cancel_action("4").unwrap();
    assert_lost_commit(&world.submit_and_sync(WATCH, build_timer(3)));
    world.restart_device(WATCH);
    world.sync(WATCH);
    (2..=4).for_each(|index| assert_lost_commit(&world.submit(WATCH, build_timer(index))));
    assert_eq!(world.effects.len(), 1200);
}

#[test]
fn cancellation_that_a_restore_has_lost_still_applies() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit(LAPTOP, build_trip("trip", 300));
    let backup = world.take_backup(LAPTOP);
    assert_refused(&world.get_store(LAPTOP).cancel_action("trip").unwrap(), Reason::Cancelled);
    world.reopen_device(LAPTOP, Some(&backup));
    world.sync(LAPTOP);
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::Cancelled);
}

#[test]
fn cancelled_action_stays_cancelled_when_resubmitted_to_an_earlier_backup() {
    for is_synchronized in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        let backup = world.take_backup(LAPTOP);
        world.submit(LAPTOP, build_trip("trip", 300));
        assert_refused(&world.get_store(LAPTOP).cancel_action("trip").unwrap(), Reason::Cancelled);
        world.reopen_device(LAPTOP, Some(&backup));
        if is_synchronized {
            world.sync(LAPTOP);
            // These commits evict the cancellation from the guard.
            (0..1200).for_each(|index| _ = world.submit(LAPTOP, Action::new(index.to_string(), "timer")));
        }
        assert_refused(&world.submit_and_sync(LAPTOP, build_trip("trip", 300)), Reason::Cancelled);
        assert!(world.effects.is_empty());
    }
}

#[test]
fn restored_store_does_not_refuse_an_action_that_the_gate_has_committed() {
    let mut world = World::create_with_shares([0; 3]);
    world.set_policy(r#"{"kinds": {"book": {"consistency": "gated", "max_amount": 10}}}"#);
    world.sync(LAPTOP);
    let backup = world.take_backup(LAPTOP);
    world.set_policy(r#"{"kinds": {"*": {}}}"#);
    world.sync(LAPTOP);
    let immediate = Action { on_unavailable: OnUnavailable::Refuse, ..build_trip("immediate", 10) };
    for action in [build_trip("cancelled", 10), build_trip("large", 20), immediate.clone()] {
        world.connect(LAPTOP);
        assert_committed(&world.submit_and_sync(LAPTOP, action));
    }
    world.reopen_device(LAPTOP, Some(&backup));
    world.submit(LAPTOP, build_trip("cancelled", 10));
    assert_held(&world.get_store(LAPTOP).cancel_action("cancelled").unwrap(), Reason::Cancelling);
    assert_held(&world.submit(LAPTOP, build_trip("large", 20)), Reason::NeedsGate);
    assert!(world.get_store(LAPTOP).submit_action(immediate).is_err());
    world.sync(LAPTOP);
    for request_id in ["cancelled", "large", "immediate"] {
        assert_eq!(world.get_status(LAPTOP, request_id).outcome, Some(Outcome::Succeeded));
    }
    assert_eq!(world.effects.len(), 3);
}

#[test]
fn guard_detects_a_restore_that_lost_only_the_sending_of_an_action() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit(LAPTOP, build_booking("trip", 10));
    let backup = world.take_backup(LAPTOP);
    world.restart_device(LAPTOP);
    world.sync(LAPTOP);
    assert_committed(&world.get_status(LAPTOP, "trip"));
    world.reopen_device(LAPTOP, Some(&backup));
    assert_held(&world.get_store(LAPTOP).cancel_action("trip").unwrap(), Reason::Cancelling);
    world.sync(LAPTOP);
    assert_committed(&world.get_status(LAPTOP, "trip"));
}

#[test]
fn snapshot_of_an_open_store_does_not_refuse_an_action_that_the_gate_has_committed() {
    for is_held in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        world.submit_and_sync(LAPTOP, build_booking("earlier", 10));
        if is_held {
            world.submit(LAPTOP, build_booking("trip", 10));
        }
        let snapshot = world.take_backup(LAPTOP);
        world.connect(LAPTOP);
        assert_committed(&world.submit(LAPTOP, build_booking("trip", 10)));
        world.reopen_device(LAPTOP, Some(&snapshot));
        world.submit(LAPTOP, build_booking("trip", 10));
        assert_held(&world.get_store(LAPTOP).cancel_action("trip").unwrap(), Reason::Cancelling);
        world.sync(LAPTOP);
        assert_committed(&world.get_status(LAPTOP, "trip"));
    }
}

#[test]
fn full_guard_holds_local_actions_and_cancellations_until_a_sync() {
    let mut world = World::create();
    for index in 0..MAX_GUARDED_COMMITS {
        assert_committed(&world.get_store(WATCH).submit_action(Action::new(index.to_string(), "timer")).unwrap());
    }
    assert_held(&world.submit(WATCH, build_timer("held")), Reason::QueueFull);
    world.submit(WATCH, build_timer("cancelled"));
    assert_held(&world.get_store(WATCH).cancel_action("cancelled").unwrap(), Reason::Cancelling);
    world.sync(WATCH);
    assert_refused(&world.get_status(WATCH, "cancelled"), Reason::Cancelled);
    assert_committed(&world.get_status(WATCH, "held"));
    assert_eq!(world.submit(WATCH, build_timer("offline")).consistency, Some(Consistency::Local));
}

#[test]
fn copy_runs_nothing_locally_until_it_has_synchronized() {
    let mut world = World::create();
    let copy = world.copy_device(WATCH);
    world.submit_and_sync(WATCH, build_timer("repeated"));
    world.restart_device(copy);
    assert_held(&world.submit(copy, build_timer("repeated")), Reason::StoreRestored);
    world.sync(copy);
    assert_eq!((world.get_status(copy, "repeated").outcome, world.effects.len()), (Some(Outcome::Succeeded), 1));
    assert_eq!(world.submit(copy, build_timer("new")).consistency, Some(Consistency::Local));
}

#[test]
fn forgotten_effect_ends_as_unknown_whenever_its_record_arrives() {
    let mut world = World::create_with_shares([0; 3]);
    let backup = world.take_backup(WATCH);
    world.effect_outcome = None;
    world.submit(WATCH, build_timer("relayed"));
    world.sync_peers(WATCH, PHONE);
    world.reopen_device(WATCH, Some(&backup));
    [WATCH, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));

    // No effect starts, so the guard does not show this restore.
    let backup = world.take_backup(WATCH);
    world.connect(WATCH);
    world.get_store(WATCH).submit_action(build_trip("unanswered", 300)).unwrap();
    world.step_device(WATCH, Vec::new());
    world.take_cloud_messages(WATCH);
    world.reopen_device(WATCH, Some(&backup));
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(["relayed", "unanswered"].map(|id| world.get_status(PHONE, id).outcome), [Some(Outcome::Unknown); 2]);
}

#[test]
fn original_store_gets_a_share_again_after_its_copy_is_discarded() {
    let mut world = World::create_with_shares([0, 0, 200]);
    let copy = world.copy_device(WATCH);
    [copy, WATCH, copy].into_iter().for_each(|index| world.sync(index));
    assert_eq!((world.get_share(WATCH), world.get_share(copy)), (0, 200));
    assert_held(&world.submit(WATCH, build_purchase("milk", 10)), Reason::InsufficientShare);
    world.sync(WATCH);
    assert_eq!(world.get_share(WATCH), 200);
}

#[test]
fn guard_that_is_behind_its_store_is_repaired() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let (backup, old_guard) = (world.take_backup(WATCH), MemoryGuard::clone(&world.devices[WATCH].guard));
    world.submit(WATCH, build_purchase("milk", 300));
    world.devices[WATCH].guard = Arc::new(old_guard);
    world.restart_device(WATCH);
    assert_eq!(world.get_share(WATCH), 100);
    world.reopen_device(WATCH, Some(&backup));
    assert_eq!(world.get_share(WATCH), 0);
    assert_eq!(world.submit(WATCH, build_purchase("milk", 300)).outcome, Some(Outcome::Unknown));
}

#[test]
fn copy_without_a_guard_is_a_new_holder_with_no_share() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let copy = world.copy_device(WATCH);
    assert_eq!(world.get_share(copy), 0);
    world.sync(copy);
    assert_eq!((world.get_share(copy), world.get_budget().escrowed), (0, 400));
    assert_committed(&world.submit(WATCH, build_purchase("milk", 100)));
    [WATCH, copy].into_iter().for_each(|index| world.sync(index));
    assert_eq!((world.get_share(WATCH), world.get_share(copy), world.get_budget().spent), (0, 400, 100));
}

#[test]
fn held_effect_runs_once_across_a_copy_and_a_restore() {
    for is_copy_first in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        world.submit(LAPTOP, build_trip("trip", 300));
        let (backup, copy) = (world.take_backup(LAPTOP), world.copy_device(LAPTOP));
        world.effect_outcome = None;
        world.connect(if is_copy_first { copy } else { LAPTOP });
        world.connect(if is_copy_first { LAPTOP } else { copy });
        world.reopen_device(LAPTOP, Some(&backup));
        world.restart_device(copy);
        world.sync_all();
        world.sync(LAPTOP);
        assert_eq!(world.get_status(LAPTOP, "trip").outcome, Some(Outcome::Unknown));
        assert_eq!((world.effects.len(), world.get_budget().spent), (1, 300));
    }
}

#[test]
fn effect_that_a_restored_store_has_forgotten_becomes_unknown() {
    let mut world = World::create_with_shares([0; 3]);
    let backup = world.take_backup(LAPTOP);
    world.effect_outcome = None;
    world.submit_and_sync(LAPTOP, build_trip("trip", 300));
    world.reopen_device(LAPTOP, Some(&backup));
    assert_eq!(world.submit_and_sync(LAPTOP, build_trip("trip", 300)).outcome, Some(Outcome::Unknown));
    assert_eq!(world.effects.len(), 1);
}

#[test]
fn effect_becomes_unknown_if_the_backup_is_of_an_open_store_that_never_synchronized() {
    let mut world = World::create_with_shares([0; 3]);
    let tablet = world.enroll_device();
    let send_without_reply = |world: &mut World, request_id| {
        world.submit(tablet, build_trip(request_id, 300));
        world.open_link(tablet);
        world.step_device(tablet, Vec::new());
        world.run_rounds();
        world.disconnect(tablet);
    };
    send_without_reply(&mut world, "earlier-trip");
    let backup = world.take_backup(tablet);
    send_without_reply(&mut world, "trip");
    world.reopen_device(tablet, Some(&backup));
    [tablet, tablet, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Unknown));
}

#[test]
fn effect_whose_entry_a_rebuild_has_lost_becomes_unknown() {
    const FILL_BYTE: u8 = b'z';
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = None;
    // The value gives the entry pages of its own, so that the holder's document survives.
    let write = ActionWrite { key: "trip".into(), value: Some(vec![FILL_BYTE; 30_000].into()) };
    world.submit_and_sync(LAPTOP, Action { writes: vec![write], ..build_trip("trip", 300) });
    world.sync(LAPTOP);
    world.submit_and_sync(LAPTOP, build_timer("saves-the-audited-position"));
    world.damage_device(LAPTOP, |bytes| {
        let is_filled = |page: &&mut [u8]| page.iter().filter(|byte| **byte == FILL_BYTE).count() > 4_000;
        bytes.chunks_mut(4_096).filter(is_filled).for_each(|page| page.fill(1));
    });
    [LAPTOP, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Unknown));
}

#[test]
fn authority_reports_the_overdraft_of_a_whole_machine_rollback() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let (backup, old_guard) = (world.take_backup(WATCH), MemoryGuard::clone(&world.devices[WATCH].guard));
    world.submit_and_sync(WATCH, build_purchase("first", 300));
    world.devices[WATCH].guard = Arc::new(old_guard);
    world.reopen_device(WATCH, Some(&backup));
    assert_committed(&world.submit(WATCH, build_purchase("second", 250)));
    (0..2).for_each(|_| world.sync_all());
    assert_eq!((world.get_budget().spent, world.get_budget().overdraft), (550, 250));
}

#[test]
fn restored_cloud_holds_the_gate_until_every_device_has_uploaded() {
    for is_announced in [true, false] {
        let mut world = World::create_with_shares([0; 3]);
        let backup = world.log.clone();
        let trip = Action { idempotency_key: Some("trip".into()), ..build_trip("trip", 500) };
        world.submit_and_sync(LAPTOP, trip.clone());
        world.split_budget([0, 0, 300]);
        world.sync(WATCH);
        world.submit(WATCH, build_purchase("milk", 100));
        if is_announced {
            world.restore_snapshot(backup);
        } else {
            world.restore_cloud(backup);
            world.sync(LAPTOP);
        }

        assert_held(
            &world.submit_and_sync(PHONE, Action { request_id: "again".into(), ..trip }),
            Reason::CloudRestored,
        );
        world.submit_and_sync(LAPTOP, build_booking("large", 401));
        assert_held(&world.get_status(LAPTOP, "large"), Reason::CloudRestored);
        [WATCH, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_refused(&world.get_status(PHONE, "again"), Reason::Duplicate);
        assert_refused(&world.get_status(LAPTOP, "large"), Reason::OverBudget);
        assert_eq!((world.effects.len(), world.get_budget().spent), (1, 600));
        assert_refused(&world.submit_and_sync(LAPTOP, build_booking("share", 201)), Reason::OverBudget);
    }
}

#[test]
fn held_action_names_only_the_devices_that_the_restore_still_awaits() {
    let mut world = World::create();
    world.restore_snapshot(world.log.clone());
    world.send_request(Request::SubmitAction(Action::new("service", "book"))).unwrap();
    for request_id in ["kept", "cancelled"] {
        world.submit_and_sync(LAPTOP, Action::new(request_id, "book"));
    }
    world.connect(LAPTOP);
    world.get_store(LAPTOP).cancel_action("cancelled").unwrap();
    world.sync(PHONE);
    for request_id in ["service", "kept", "cancelled"] {
        let detail = world.get_status(LAPTOP, request_id).detail.unwrap();
        let is_named = [LAPTOP, PHONE, WATCH].map(|index| detail.contains(&get_device_id(index).to_string()));
        assert_eq!(is_named, [false, false, true], "{request_id}: {detail}");
    }
}

#[test]
fn decision_that_only_its_submitter_received_survives_a_cloud_restore() {
    let mut world = World::create_with_shares([0; 3]);
    let backup = world.log.clone();
    world.connect(LAPTOP);
    let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
    world.get_store(LAPTOP).submit_action(Action { writes, ..build_trip("trip", 500) }).unwrap();
    world.step_device(LAPTOP, Vec::new());
    let mut messages = world.take_cloud_messages(LAPTOP);
    messages.retain(|message| matches!(message, Message::Response { .. }));
    world.step_device(LAPTOP, messages);
    world.restore_snapshot(backup);
    // The authority writes the lost values again once no other device can have them.
    (0..2).for_each(|_| world.sync_all());
    assert_eq!((world.effects.len(), world.get_budget().spent), (1, 500));
    assert_eq!(world.get_store(WATCH).get("trip/17").unwrap().item.versions.len(), 1);
}

#[test]
fn decision_that_follows_the_hold_is_not_mistaken_for_a_lost_one() {
    let mut world = World::create();
    let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
    world.restore_snapshot(world.log.clone());
    world.submit(WATCH, Action { writes, ..Action::new("trip", "book") });
    world.sync_all();
    assert_eq!(world.get_store(WATCH).get("trip/17").unwrap().item.versions.len(), 1);
}

#[test]
fn override_ends_the_hold_and_a_late_device_adds_its_charges() {
    let mut world = World::create_with_shares([0; 3]);
    let backup = world.log.clone();
    world.submit_and_sync(WATCH, build_booking("lost", 300));
    world.restore_snapshot(backup);
    assert_held(&world.submit_and_sync(LAPTOP, build_booking("new", 200)), Reason::CloudRestored);
    override_hold(&mut world);
    world.sync(LAPTOP);
    assert_committed(&world.get_status(LAPTOP, "new"));

    world.sync(WATCH);
    assert_eq!(world.get_budget().spent, 500);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("rest", 500)));
}

#[test]
fn pending_device_effect_becomes_unknown_after_a_cloud_restore() {
    let mut world = World::create_with_shares([0; 3]);
    world.effect_outcome = None;
    world.connect(LAPTOP);
    world.submit(LAPTOP, build_trip("trip", 300));
    world.restore_snapshot(world.log.clone());
    override_hold(&mut world);
    world.sync(PHONE);
    assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Unknown));
}

#[test]
fn escrow_action_whose_request_is_on_its_way_does_not_run_locally_after_a_restore() {
    let mut world = World::create_with_shares([100, 0, 0]);
    let (backup, purchase) = (world.take_backup(LAPTOP), build_purchase("purchase", 300));
    assert_held(&world.submit(LAPTOP, purchase.clone()), Reason::InsufficientShare);
    let mut exchange = homestate::Exchange::for_cloud();
    let messages = exchange.run_step(world.get_store(LAPTOP), Vec::new(), usize::MAX).messages;
    assert!(messages.iter().any(|message| matches!(message, Message::Request { .. })), "{messages:?}");
    drop(exchange);

    world.reopen_device(LAPTOP, Some(&backup));
    world.split_budget([400, 0, 0]);
    world.sync(LAPTOP);
    assert_eq!(world.get_share(LAPTOP), 400);
    assert_held(&world.submit(LAPTOP, purchase), Reason::NeedsGate);
    world.sync(LAPTOP);
    assert_committed(&world.get_status(LAPTOP, "purchase"));
}
