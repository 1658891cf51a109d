//! A restored store of whose gated commit only the guard knows.

use homestate::action::{Action, ActionState, Executor, Outcome, Reason};
use homestate_core::membership;

use crate::world::*;

fn create_world_with_lost_commit() -> World {
    let mut world = World::create();
    let backup = world.take_backup(PHONE);
    assert_committed(&world.submit_and_sync(PHONE, Action::new("trip", "book")));
    world.reopen_device(PHONE, Some(&backup));
    world
}

#[test]
fn cancellation_reaches_the_cloud_with_the_next_sync() {
    let mut world = create_world_with_lost_commit();
    let status = world.get_store(PHONE).cancel_action("trip").unwrap();
    assert_eq!(status.reason, Some(Reason::NotCancelled));
    world.restart_device(PHONE);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(LAPTOP, "trip").reason, Some(Reason::NotCancelled));
}

#[test]
fn resubmission_on_a_removed_device_is_not_refused() {
    let mut world = create_world_with_lost_commit();
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
    world.sync(PHONE);
    assert_committed(&world.submit(PHONE, Action::new("trip", "book")));
    assert_committed(&world.get_status(PHONE, "trip"));
}

#[test]
fn commit_has_no_outcome_and_accepts_no_report_until_its_record_arrives() {
    let mut world = World::create();
    let backup = world.take_backup(PHONE);
    assert_committed(
        &world.submit_and_sync(PHONE, Action { executor: Executor::Cloud, ..Action::new("trip", "book") }),
    );
    world.reopen_device(PHONE, Some(&backup));
    let status = world.get_status(PHONE, "trip");
    assert_eq!((status.state, status.outcome), (ActionState::Committed, None));
    let error = world.get_store(PHONE).report_outcome("trip", Outcome::Failed.into()).unwrap_err();
    assert!(error.to_string().contains("synchronize"), "{error}");
    world.sync(PHONE);
    assert_eq!(world.get_status(PHONE, "trip").outcome, None);
}

#[test]
fn commit_that_the_cloud_has_lost_too_is_unknown_after_a_sync() {
    let mut world = World::create();
    let (backup, log) = (world.take_backup(PHONE), world.log.clone());
    assert_committed(&world.submit_and_sync(PHONE, Action::new("trip", "book")));
    world.reopen_device(PHONE, Some(&backup));
    world.restore_cloud(log);
    world.sync(PHONE);
    assert_eq!(world.submit_and_sync(PHONE, Action::new("trip", "book")).outcome, Some(Outcome::Unknown));
}

#[test]
fn cancellation_of_an_action_that_the_gate_holds_survives_a_restore() {
    for (has_entry, is_resubmitted) in [(true, false), (false, false), (false, true)] {
        let mut world = World::create();
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        let earlier_backup = world.take_backup(LAPTOP);
        assert_held(&world.submit_and_sync(LAPTOP, action.clone()), Reason::FreshFrom);
        let backup = if has_entry { world.take_backup(LAPTOP) } else { earlier_backup };
        assert_held(&world.get_store(LAPTOP).cancel_action("trip").unwrap(), Reason::Cancelling);
        world.reopen_device(LAPTOP, Some(&backup));
        if is_resubmitted {
            assert_held(&world.submit(LAPTOP, action), Reason::Cancelling);
        }
        [LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_refused(&world.get_status(LAPTOP, "trip"), Reason::Cancelled);
    }
}

#[test]
fn cancellation_of_a_pending_webhook_survives_a_restore() {
    for is_restored_before in [false, true] {
        let mut world = World::create();
        let backup = world.take_backup(PHONE);
        world.submit_and_sync(PHONE, Action { executor: Executor::Cloud, ..Action::new("trip", "book") });
        if is_restored_before {
            world.reopen_device(PHONE, Some(&backup));
        }
        world.get_store(PHONE).cancel_action("trip").unwrap();
        world.reopen_device(PHONE, Some(&backup));
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(LAPTOP, "trip").reason, Some(Reason::NotCancelled));
    }
}

#[test]
fn resubmission_after_a_restore_watches_the_reads_again() {
    for is_write_first in [false, true] {
        let mut world = World::create();
        let backup = world.take_backup(LAPTOP);
        world.get_store(PHONE).put("rule", "no").unwrap();
        let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
        let action = Action { reads, ..Action::new("trip", "book") };
        assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
        world.reopen_device(LAPTOP, Some(&backup));
        if is_write_first {
            world.sync(PHONE);
        }
        world.sync(LAPTOP);
        assert_eq!(world.submit(LAPTOP, action).contested, is_write_first);
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_status(LAPTOP, "trip").contested);
    }
}

#[test]
fn store_ends_the_unclaimed_effect_of_a_forgotten_action_unless_another_coexists() {
    for (is_copy, is_coexisting) in [(false, false), (true, false), (true, true)] {
        let mut world = World::create_with_shares([0, 0, 0]);
        let (backup, copy) = (world.take_backup(LAPTOP), world.copy_device(LAPTOP));
        let (executor, fresh_from) = (homestate::action::Executor::Device, vec![get_device_id(PHONE)]);
        let action = Action { executor, fresh_from, ..build_booking("trip", 100) };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        world.reopen_device(LAPTOP, (!is_copy).then_some(&backup));
        let index = if is_copy { copy } else { LAPTOP };
        world.sync(index);
        if is_coexisting {
            world.sync(LAPTOP);
        }
        [PHONE, index, index].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(index, "trip").outcome, (!is_coexisting).then_some(Outcome::NotRun));
        (0..2).for_each(|_| world.sync(LAPTOP));
        let expected = if is_coexisting { (Some(Outcome::Succeeded), 100) } else { (Some(Outcome::NotRun), 0) };
        assert_eq!((world.get_status(LAPTOP, "trip").outcome, world.get_budget().spent), expected);
        assert_eq!(world.effects.len(), usize::from(is_coexisting));
    }
}

#[test]
fn store_keeps_the_unclaimed_effect_that_a_replaced_store_submits_after_the_replacement() {
    let mut world = World::create();
    let copy = world.copy_device(LAPTOP);
    world.sync(copy);
    world.advance_time(60_000);
    let (executor, fresh_from) = (homestate::action::Executor::Device, vec![get_device_id(PHONE)]);
    world.submit(LAPTOP, Action { executor, fresh_from, ..Action::new("trip", "book") });
    // The original disconnects before its download, so it writes no store record.
    world.open_link(LAPTOP);
    world.step_device(LAPTOP, Vec::new());
    world.run_rounds();
    world.disconnect(LAPTOP);
    [PHONE, copy, copy].into_iter().for_each(|index| world.sync(index));
    assert_committed(&world.get_status(copy, "trip"));
    (0..2).for_each(|_| world.sync(LAPTOP));
    assert_eq!(world.get_status(LAPTOP, "trip").outcome, Some(Outcome::Succeeded));
}

#[test]
fn renewed_permit_of_a_resubmitted_action_keeps_the_first_expiry() {
    for (delay_ms, expected) in [(10_000, Outcome::Succeeded), (40_000, Outcome::NotRun)] {
        let mut world = World::create();
        let copy = world.copy_device(LAPTOP);
        let (executor, fresh_from) = (homestate::action::Executor::Device, vec![get_device_id(PHONE)]);
        let action = Action { executor, fresh_from, expires_in_s: Some(100), ..Action::new("trip", "book") };
        assert_held(&world.submit_and_sync(LAPTOP, action.clone()), Reason::FreshFrom);
        [copy, LAPTOP, PHONE, copy].into_iter().for_each(|index| world.sync(index));
        world.advance_time(80_000);
        world.effect_outcome = None;
        assert_committed(&world.submit_and_sync(copy, action));
        world.get_store(copy).postpone_effect("trip").unwrap();
        world.advance_time(delay_ms);
        world.effect_outcome = Some(Outcome::Succeeded);
        world.sync(copy);
        assert_eq!(world.get_status(copy, "trip").outcome, Some(expected));
    }
}

#[test]
fn gate_does_not_decide_again_a_lost_commit_that_the_guard_lists() {
    let override_hold = |world: &mut World| {
        let request = homestate_core::request::Request::Restore(homestate_core::restore::Request::OverrideHold);
        world.send_as_operator(request).unwrap();
    };
    // An override that precedes the store's sync lets the gate decide a hold before any guard is read.
    for flags in 0..12 {
        let [has_entry, is_cancelled, is_overridden_first, is_held] = [1, 2, 4, 8].map(|flag| flags & flag != 0);
        let mut world = World::create();
        let fresh_from = Vec::from_iter(is_held.then_some(get_device_id(LAPTOP)));
        let action = Action { executor: Executor::Device, fresh_from, ..Action::new("trip", "book") };
        let earlier_backup = world.take_backup(PHONE);
        world.submit(PHONE, action.clone());
        let backup = if has_entry { world.take_backup(PHONE) } else { earlier_backup };
        if is_held {
            world.sync(PHONE);
        }
        let (log, laptop_backup) = (world.log.clone(), world.take_backup(LAPTOP));
        if is_held {
            world.sync(LAPTOP);
            world.reopen_device(LAPTOP, Some(&laptop_backup));
        }
        world.sync(PHONE);
        world.reopen_device(PHONE, Some(&backup));
        world.submit(PHONE, action.clone());
        world.restore_snapshot(log);
        if is_cancelled {
            world.get_store(PHONE).cancel_action("trip").unwrap();
        }
        if !is_overridden_first {
            (0..2).for_each(|_| world.sync_all());
        }
        override_hold(&mut world);
        (0..2).for_each(|_| world.sync_all());
        let status = world.submit_and_sync(PHONE, action);
        let expected =
            (ActionState::Committed, is_cancelled.then_some(Reason::NotCancelled), Some(Outcome::Unknown), 1);
        assert_eq!((status.state, status.reason, status.outcome, world.effects.len()), expected, "flags {flags}");
        crate::groups::assert_gate_is_empty(&mut world);
    }
}
