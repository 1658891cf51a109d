//! What a store that was restored or copied does to charges, reports, effects and `fresh_from`.

use std::sync::Arc;

use homestate::action::{
    Action, ActionState, ActionWrite, Executor, MemoryGuard, Outcome, Reason, Report, RollbackGuard,
};
use homestate_core::{
    contract::GuardedSpends,
    escrow::{GuardState, MAX_GUARDED_COMMITS, list_ledgers},
    view::ItemView,
};

use crate::world::*;

/// Spends 1 in each of `count` processes of the watch.
fn spend_in_processes(world: &mut World, prefix: &str, count: u64, is_online: bool) {
    for index in 0..count {
        world.restart_device(WATCH);
        assert_committed(&world.submit(WATCH, build_purchase(&format!("{prefix}-{index}"), 1)));
        if is_online {
            world.sync(WATCH);
        }
    }
}

#[test]
fn unsynchronized_spends_of_a_backup_are_charged_once() {
    for (is_online, is_guard_restored) in [(false, false), (false, true), (true, true)] {
        let mut world = World::create_with_shares([0, 0, 300]);
        spend_in_processes(&mut world, "common", 3, false);
        let (backup, old_guard) = (world.take_backup(WATCH), MemoryGuard::clone(&world.devices[WATCH].guard));
        spend_in_processes(&mut world, "lost", 70, is_online);
        world.sync_peers(WATCH, PHONE);
        if is_guard_restored {
            world.devices[WATCH].guard = Arc::new(old_guard);
        }
        world.reopen_device(WATCH, Some(&backup));
        let repeated_count = if is_guard_restored { 50 } else { 0 };
        spend_in_processes(&mut world, "repeated", repeated_count, false);
        [WATCH, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        spend_in_processes(&mut world, "later", 2, true);
        let (budget, case) = (world.get_budget(), (is_online, is_guard_restored));
        assert_eq!((budget.spent, budget.overdraft), (75 + repeated_count, repeated_count), "{case:?}");
    }
}

#[test]
fn lost_commit_accepts_a_report() {
    for is_record_relayed in [false, true] {
        let mut world = World::create_with_shares([0, 0, 300]);
        let (backup, action) =
            (world.take_backup(WATCH), Action { executor: Executor::Device, ..build_purchase("milk", 100) });
        world.effect_outcome = Some(Outcome::Unknown);
        assert_committed(&world.submit(WATCH, action.clone()));
        if is_record_relayed {
            world.sync_peers(WATCH, PHONE);
        }
        world.reopen_device(WATCH, Some(&backup));
        world.sync(WATCH);
        let write: ActionWrite = serde_json::from_str(r#"{"key": "order", "value": "failed"}"#).unwrap();
        let report = Report { writes: vec![write], ..Outcome::Failed.into() };
        for _ in 0..2 {
            let status = world.get_store(WATCH).report_outcome("milk", report.clone()).unwrap();
            assert_eq!(status.outcome, Some(Outcome::Failed));
        }
        assert!(world.get_store(WATCH).report_outcome("milk", Outcome::Succeeded.into()).is_err());
        [WATCH, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(WATCH, "milk").outcome, Some(Outcome::Failed));
        assert_eq!(world.get_store(WATCH).submit_action(action).unwrap().outcome, Some(Outcome::Failed));
        assert_eq!((world.get_budget().spent, world.effects.len()), (0, 1));
    }
}

#[test]
fn effect_of_a_replaced_store_becomes_unknown_until_that_returns() {
    let mut world = World::create_with_shares([0, 0, 300]);
    let copy = world.copy_device(WATCH);
    let build_trip = |request_id| Action { executor: Executor::Device, ..build_booking(request_id, 100) };
    world.effect_outcome = None;
    world.submit_and_sync(WATCH, build_trip("trip"));
    world.submit(WATCH, Action { executor: Executor::Device, ..build_purchase("milk", 100) });
    world.sync_peers(WATCH, PHONE);
    [copy, PHONE, copy].into_iter().for_each(|index| world.sync(index));
    assert_eq!(["trip", "milk"].map(|id| world.get_status(copy, id).outcome), [Some(Outcome::Unknown); 2]);

    world.get_store(WATCH).finish_effect("trip", Outcome::Failed.into()).unwrap();
    world.submit_and_sync(WATCH, build_trip("running"));
    world.sync(copy);
    assert_eq!(["trip", "running"].map(|id| world.get_status(copy, id).outcome), [Some(Outcome::Failed), None]);
}

#[test]
fn fresh_from_awaits_every_active_store_of_a_device() {
    for is_original_first in [true, false] {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        [copy, PHONE].into_iter().for_each(|index| world.sync(index));
        let [first, second] = if is_original_first { [PHONE, copy] } else { [copy, PHONE] };
        world.connect(first);
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        world.sync(LAPTOP);
        assert_held(&world.get_status(LAPTOP, "trip"), Reason::FreshFrom);
        world.disconnect(first);
        [second, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(LAPTOP, "trip").state, ActionState::Committed);
    }
}

#[test]
fn fresh_from_does_not_await_a_replaced_or_idle_store() {
    for is_copy_discarded in [false, true] {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        world.sync(copy);
        world.advance_time(if is_copy_discarded { 8 * DAY_MS } else { 0 });
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        [if is_copy_discarded { PHONE } else { copy }, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.get_status(LAPTOP, "trip"));
    }
}

#[test]
fn sync_makes_room_in_the_guard_for_commits_that_follow_other_writes() {
    let mut world = World::create();
    let submit_timers = |world: &World, indexes: std::ops::Range<usize>| {
        for index in indexes {
            assert_committed(&world.get_store(WATCH).submit_action(Action::new(index.to_string(), "timer")).unwrap());
        }
    };
    submit_timers(&world, 0..MAX_GUARDED_COMMITS);
    world.sync(WATCH);
    world.restart_device(WATCH);
    (0..MAX_GUARDED_COMMITS)
        .for_each(|index| _ = world.get_store(WATCH).put(&format!("note/{index}"), "text").unwrap());
    submit_timers(&world, MAX_GUARDED_COMMITS..MAX_GUARDED_COMMITS + 200);
}

#[test]
fn growing_guard_forgets_no_commit_spend_or_refusal_of_a_long_offline_period() {
    const PURCHASE_COUNT: usize = 20;
    let mut world = World::create_with_shares([0, 0, 300]);
    world.devices[WATCH].guard = Arc::new(MemoryGuard::clone(&world.devices[WATCH].guard).with_growth());
    world.restart_device(WATCH);
    let (backup, stale_read) = (world.take_backup(WATCH), world.get_store(WATCH).get("rule").unwrap().token);
    world.get_store(WATCH).put("rule", "changed").unwrap();
    let build_action = |index: usize| match index {
        ..PURCHASE_COUNT => build_purchase(&index.to_string(), 10),
        _ if index.is_multiple_of(3) => {
            Action { reads: vec![stale_read.clone()], ..Action::new(index.to_string(), "timer") }
        }
        _ => Action::new(index.to_string(), "timer"),
    };
    let action_count = GuardState::MAX_ENTRY_COUNT + 500;
    let submit_action = |world: &World, index| world.get_store(WATCH).submit_action(build_action(index)).unwrap().state;
    let states = Vec::from_iter((0..action_count).map(|index| submit_action(&world, index)));
    let count_state = |expected| states.iter().filter(|state| **state == expected).count();
    assert!(count_state(ActionState::Committed) > MAX_GUARDED_COMMITS && count_state(ActionState::Held) == 0);
    assert!(count_state(ActionState::Refused) > GuardState::MAX_REFUSALS);

    // The restore loses every record, and the write that has made the read stale.
    world.reopen_device(WATCH, Some(&backup));
    (0..2).for_each(|_| world.sync(WATCH));
    for index in (0..2 * PURCHASE_COUNT).chain(action_count - 3..action_count) {
        assert_eq!(submit_action(&world, index), states[index], "action {index}");
    }
    world.get_store(WATCH).report_outcome("0", Outcome::Failed.into()).unwrap();
    (0..2).for_each(|_| world.sync(WATCH));
    assert_eq!(world.get_budget().spent, 10 * (PURCHASE_COUNT as u64 - 1));
    let item_count = action_count + count_state(ActionState::Refused);
    assert_eq!(world.log.list_items("\0lost/", None, usize::MAX).unwrap().len(), item_count);
}

#[test]
fn report_on_a_lost_commit_stands_when_another_device_delivers_the_record() {
    for is_removed in [false, true] {
        let mut world = World::create_with_shares([0, 0, 300]);
        let backup = world.take_backup(WATCH);
        world.effect_outcome = Some(Outcome::Unknown);
        world.submit(WATCH, Action { executor: Executor::Device, ..build_purchase("milk", 100) });
        world.sync_peers(WATCH, PHONE);
        world.reopen_device(WATCH, Some(&backup));
        world.sync(WATCH);
        world.get_store(WATCH).report_outcome("milk", Outcome::Succeeded.into()).unwrap();
        world.sync_peers(WATCH, PHONE);
        assert_eq!([WATCH, PHONE].map(|index| world.get_status(index, "milk").outcome), [Some(Outcome::Succeeded); 2]);
        assert!(world.get_store(PHONE).report_outcome("milk", Outcome::Failed.into()).is_err());
        let removal = homestate_core::membership::Request::RemoveDevice { device: get_device_id(WATCH) };
        if is_removed {
            world.change_membership(removal.clone());
        }
        world.sync(PHONE);
        world.change_membership(removal);
        world.sync(LAPTOP);
        let expected = if is_removed { Outcome::Unknown } else { Outcome::Succeeded };
        assert_eq!(world.get_store(LAPTOP).list_actions().unwrap()[0].outcome, Some(expected));
    }
}

#[test]
fn reports_on_lost_commits_move_their_amounts_once() {
    for (is_report_first, executor_outcome, expected_spent) in
        [(false, Outcome::Unknown, 70), (true, Outcome::Failed, 50), (false, Outcome::Succeeded, 170)]
    {
        let mut world = World::create_with_shares([0, 0, 300]);
        let backup = world.take_backup(WATCH);
        for (request_id, amount, outcome) in
            [("milk", 100, executor_outcome), ("bread", 30, Outcome::Unknown), ("tea", 40, Outcome::Unknown)]
        {
            world.effect_outcome = Some(outcome);
            world.submit(WATCH, Action { executor: Executor::Device, ..build_purchase(request_id, amount) });
            world.restart_device(WATCH);
        }
        world.sync_peers(WATCH, PHONE);
        world.reopen_device(WATCH, Some(&backup));
        if !is_report_first {
            world.sync(WATCH);
        }
        world.get_store(WATCH).report_outcome("milk", Outcome::Failed.into()).unwrap();
        world.sync(WATCH);
        assert_eq!(world.get_budget().spent, 70);
        if is_report_first {
            let report = Report { charged: Some(10), ..Outcome::Succeeded.into() };
            assert_eq!(world.get_store(WATCH).report_outcome("bread", report).unwrap().charged, Some(10));
            world.sync(WATCH);
            world.restore_snapshot(world.log.clone());
            world
                .send_as_operator(homestate_core::request::Request::Restore(
                    homestate_core::restore::Request::OverrideHold,
                ))
                .unwrap();
            assert_eq!(world.get_budget().spent, 50);
        }
        // The phone delivers the records.
        (0..2).for_each(|_| [PHONE, WATCH].into_iter().for_each(|index| world.sync(index)));
        assert_eq!(world.get_budget().spent, expected_spent, "{executor_outcome}");
    }
}

/// Removes the amounts from the watch's guard, because an earlier release stored none.
fn remove_guarded_spends(world: &mut World) {
    let holder = list_ledgers(&mut world.log).unwrap()[0].get_active_account(get_device_id(WATCH)).unwrap().holder;
    let mut state = world.devices[WATCH].guard.load_state(holder, None).unwrap().unwrap();
    GuardedSpends::detach_from(&mut state.commits);
    world.devices[WATCH].guard = Arc::default();
    world.devices[WATCH].guard.store_state(holder, None, &state).unwrap();
    world.restart_device(WATCH);
}

#[test]
fn only_lost_commit_without_an_amount_has_the_rest_of_the_counter() {
    for (has_later_spend, is_ambiguous, expected_spent) in [(false, false, 20), (true, false, 60), (false, true, 20)] {
        let mut world = World::create_with_shares([0, 0, 300]);
        world.effect_outcome = Some(Outcome::Unknown);
        let backup = world.take_backup(WATCH);
        world.submit(WATCH, build_booking("cancelled", 1));
        world.get_store(WATCH).cancel_action("cancelled").unwrap();
        world.submit_and_sync(WATCH, build_purchase("refused", 2000));
        assert_committed(&world.submit_and_sync(WATCH, build_purchase("uploaded", 20)));
        world.submit(WATCH, Action { executor: Executor::Device, ..build_purchase("milk", 100) });
        if is_ambiguous {
            world.submit(WATCH, Action::new("tea", "timer"));
        }
        remove_guarded_spends(&mut world);
        if has_later_spend {
            assert_committed(&world.submit(WATCH, build_purchase("bread", 40)));
        }
        world.reopen_device(WATCH, Some(&backup));
        world.sync(WATCH);
        if is_ambiguous {
            let error = world.get_store(WATCH).report_outcome("milk", Outcome::Failed.into()).unwrap_err();
            assert!(error.to_string().contains("submit the same action again"), "{error}");
            assert_eq!(
                (world.get_status(WATCH, "milk").outcome, world.get_budget().spent),
                (Some(Outcome::Unknown), 120)
            );
            let status = world.submit(WATCH, Action { executor: Executor::Device, ..build_purchase("milk", 100) });
            assert_eq!((status.charged, world.effects.len()), (Some(100), 1));
        }
        world.get_store(WATCH).report_outcome("milk", Outcome::Failed.into()).unwrap();
        world.sync(WATCH);
        assert_eq!(world.get_budget().spent, expected_spent);
    }
}

#[test]
fn lost_commit_does_not_get_the_spend_of_one_that_a_copy_has_repeated() {
    for is_earlier_release in [false, true] {
        let mut world = World::create_with_shares([0, 0, 300]);
        world.effect_outcome = Some(Outcome::Unknown);
        let (backup, copy) = (world.take_backup(WATCH), world.copy_device(WATCH));
        world.submit(WATCH, build_purchase("milk", 100));
        world.submit(WATCH, Action { executor: Executor::Device, ..Action::new("tea", "timer") });
        if is_earlier_release {
            remove_guarded_spends(&mut world);
        }
        assert_committed(&world.submit_and_sync(copy, build_purchase("milk", 100)));
        world.reopen_device(WATCH, Some(&backup));
        world.sync(WATCH);
        if is_earlier_release {
            world.submit(WATCH, Action { executor: Executor::Device, ..Action::new("tea", "timer") });
        }
        world.get_store(WATCH).report_outcome("tea", Outcome::Failed.into()).unwrap();
        world.sync(WATCH);
        assert_eq!(world.get_budget().spent, 200);
    }
}

#[test]
fn copy_that_became_idle_holds_neither_its_effect_nor_an_earlier_wait() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    [copy, PHONE].into_iter().for_each(|index| world.sync(index));
    world.effect_outcome = None;
    world.submit_and_sync(copy, Action { executor: Executor::Device, ..Action::new("print", "print") });
    let (fresh_from, expires_in_s) = (vec![get_device_id(PHONE)], Some(30 * 24 * 3600));
    world.submit_and_sync(LAPTOP, Action { fresh_from, expires_in_s, ..Action::new("trip", "book") });
    let states = [7, 2].map(|day_count| {
        world.advance_time(day_count * DAY_MS);
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        (world.get_status(LAPTOP, "print").outcome, world.get_status(LAPTOP, "trip").state)
    });
    assert_eq!(states, [(None, ActionState::Held), (Some(Outcome::Unknown), ActionState::Committed)]);
    world.get_store(copy).finish_effect("print", Outcome::Failed.into()).unwrap();
    [copy, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(LAPTOP, "print").outcome, Some(Outcome::Failed));
}

/// Returns the index of a copy of the phone's store. Both stores are as an earlier release leaves them.
fn create_world_with_earlier_copy() -> (World, usize) {
    use homestate_core::{system, view::ItemView};

    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    world.sync(copy);
    // An earlier release wrote neither these items nor the document.
    let key = world.log.list_items("\0copies/", None, 1).unwrap().remove(0).key;
    world.get_store(copy).write(|transaction| Ok(system::delete_value(transaction, &key)?)).unwrap();
    world.sync_peers(copy, LAPTOP);
    world.sync(LAPTOP);
    for index in [PHONE, copy] {
        world.get_store(index).write(|transaction| transaction.delete_document("is_holder_announced")).unwrap();
    }
    (world, copy)
}

#[test]
fn upgraded_copy_awaits_an_original_that_was_upgraded_before_it() {
    for (syncs_first, is_copy_submitting) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut world, copy) = create_world_with_earlier_copy();
        world.sync(PHONE);
        world.get_store(PHONE).put("rule/red-eye", "no").unwrap();
        if syncs_first {
            world.sync(copy);
        }
        let submitter = if is_copy_submitting { copy } else { LAPTOP };
        let reads = vec![world.get_store(submitter).list("rule/").unwrap().token];
        let action = Action { reads, fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        world.submit_and_sync(submitter, action);
        [copy, submitter].into_iter().for_each(|index| world.sync(index));
        assert_held(&world.get_status(submitter, "trip"), Reason::FreshFrom);
        [PHONE, submitter].into_iter().for_each(|index| world.sync(index));
        assert_refused(&world.get_status(submitter, "trip"), Reason::StaleRead);
    }
}

#[test]
fn fresh_from_awaits_a_copy_that_first_synchronized_under_an_earlier_release() {
    let (mut world, copy) = create_world_with_earlier_copy();
    [copy, PHONE, copy].into_iter().for_each(|index| world.sync(index));
    world.submit_and_sync(LAPTOP, Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") });
    let states = [PHONE, copy].map(|index| {
        [index, LAPTOP].into_iter().for_each(|index| world.sync(index));
        world.get_status(LAPTOP, "trip").state
    });
    assert_eq!(states, [ActionState::Held, ActionState::Committed]);
}
