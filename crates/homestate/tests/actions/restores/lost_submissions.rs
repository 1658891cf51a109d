//! What a restored store recovers from the submissions that its guard has logged.

use homestate::action::{Action, Executor, Outcome, Reason};
use homestate_core::contract::ContestedCause;

use crate::world::*;

fn build_reading_action(world: &World, request_id: &str, kind: &str) -> Action {
    Action { reads: vec![world.get_store(LAPTOP).list("rule/").unwrap().token], ..Action::new(request_id, kind) }
}

fn replace_guard(world: &mut World) {
    world.devices[LAPTOP].guard = Default::default();
    world.restart_device(LAPTOP);
    world.sync(LAPTOP);
}

#[test]
fn restored_store_watches_a_commit_that_is_not_resubmitted() {
    for (kind, has_lost_guard) in [("book", false), ("book", true), ("timer", false), ("timer", true)] {
        for (is_write_first, age_days) in [(false, 0), (true, 0), (false, 3), (false, 4), (true, 8)] {
            let mut world = World::create();
            if has_lost_guard {
                replace_guard(&mut world);
            }
            let backup = world.take_backup(LAPTOP);
            world.get_store(PHONE).put("rule/red-eye", "no").unwrap();
            world.get_store(LAPTOP).put("rule/earlier", "yes").unwrap();
            let replaces = Some(world.get_store(LAPTOP).get("rule/earlier").unwrap().token);
            let writes = vec![serde_json::from_str(r#"{"key": "rule/action", "value": "yes"}"#).unwrap()];
            let action = Action { writes, ..build_reading_action(&world, "trip", kind) };
            assert_committed(&world.submit_and_sync(LAPTOP, action));
            let write = homestate::Write { key: "rule/earlier".into(), value: None, replaces };
            world.get_store(LAPTOP).save_transaction(&[write]).unwrap();
            world.sync(LAPTOP);
            world.reopen_device(LAPTOP, Some(&backup));
            let case = (kind, has_lost_guard, is_write_first, age_days);
            world.advance_time(age_days * DAY_MS);
            if !is_write_first {
                world.sync(LAPTOP);
                assert!(!world.get_status(LAPTOP, "trip").contested, "{case:?}");
                world.restart_device(LAPTOP);
                world.advance_time(age_days * DAY_MS);
            }
            [PHONE, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
            // The guard's log has the reads for a week after the last possible commit.
            let cause =
                if kind == "timer" && age_days > 7 { ContestedCause::Unverifiable } else { ContestedCause::Write };
            assert_eq!(world.get_status(PHONE, "trip").contested_cause, Some(cause), "{case:?}");
        }
    }
}

#[test]
fn commit_whose_reads_are_lost_with_the_guard_is_unverifiable_after_any_concurrent_write() {
    for (kind, is_held) in [("book", false), ("book", true), ("timer", false)] {
        for (is_concurrent, is_resubmitted) in [(true, false), (false, false), (true, true)] {
            let mut world = World::create();
            assert_committed(&world.submit_and_sync(LAPTOP, build_reading_action(&world, "kept", kind)));
            let backup = world.take_backup(LAPTOP);
            let fresh_from = Vec::from_iter(is_held.then(|| get_device_id(WATCH)));
            let action = Action { fresh_from, ..build_reading_action(&world, "trip", kind) };
            world.submit_and_sync(LAPTOP, action.clone());
            assert_committed(&world.submit_and_sync(LAPTOP, Action::new("without reads", kind)));
            world.devices[LAPTOP].guard = Default::default();
            world.reopen_device(LAPTOP, Some(&backup));
            [LAPTOP, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
            if is_resubmitted {
                assert_committed(&world.submit(LAPTOP, action));
            }
            if !is_concurrent {
                world.sync(PHONE);
            }
            world.get_store(PHONE).put("note", "unrelated").unwrap();
            [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
            let causes = ["kept", "trip", "without reads"].map(|id| world.get_status(LAPTOP, id).contested_cause);
            let expected = (is_concurrent && !is_resubmitted).then_some(ContestedCause::Unverifiable);
            assert_eq!(causes, [None, expected, None], "{kind}, {is_held}, {is_concurrent}, {is_resubmitted}");
        }
    }
}

#[test]
fn restored_store_watches_a_forgotten_action_that_commits_later() {
    let mut world = World::create();
    let backup = world.take_backup(LAPTOP);
    let action = Action { fresh_from: vec![get_device_id(WATCH)], ..build_reading_action(&world, "trip", "book") };
    assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
    world.get_store(PHONE).put("rule/red-eye", "no").unwrap();
    world.reopen_device(LAPTOP, Some(&backup));
    for index in [LAPTOP, WATCH, PHONE] {
        world.advance_time(3 * DAY_MS);
        [index, LAPTOP].into_iter().for_each(|index| world.sync(index));
        world.restart_device(LAPTOP);
    }
    assert!(world.get_status(LAPTOP, "trip").contested);
}

#[test]
fn concurrent_write_of_a_copy_contests_a_recovered_watch() {
    for kind in ["book", "timer"] {
        let mut world = World::create();
        let copy = world.copy_device(LAPTOP);
        [copy, LAPTOP, copy].into_iter().for_each(|index| world.sync(index));
        let backup = world.take_backup(LAPTOP);
        world.get_store(copy).put("rule/red-eye", "no").unwrap();
        assert_committed(&world.submit_and_sync(LAPTOP, build_reading_action(&world, "trip", kind)));
        world.reopen_device(LAPTOP, Some(&backup));
        [LAPTOP, copy, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_status(LAPTOP, "trip").contested, "{kind}");
    }
}

#[test]
fn recovered_watch_is_not_contested_by_an_author_that_saw_its_commit() {
    for kind in ["book", "timer"] {
        let mut world = World::create();
        let backup = world.take_backup(LAPTOP);
        world.get_store(PHONE).put("rule/red-eye", "yes").unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.submit_and_sync(LAPTOP, build_reading_action(&world, "seen", kind)));
        world.sync(PHONE);
        world.get_store(PHONE).put("rule/red-eye", "no").unwrap();
        assert_committed(&world.submit_and_sync(LAPTOP, build_reading_action(&world, "missed", kind)));
        world.reopen_device(LAPTOP, Some(&backup));
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_eq!(["seen", "missed"].map(|id| world.get_status(LAPTOP, id).contested), [false, true], "{kind}");
    }
}

#[test]
fn store_that_once_lost_its_guard_ends_a_forgotten_effect_unless_a_later_copy_has_it() {
    for has_later_copy in [false, true] {
        let mut world = World::create_with_shares([0; 3]);
        replace_guard(&mut world);
        let backup = world.take_backup(LAPTOP);
        let action =
            Action { executor: Executor::Device, fresh_from: vec![get_device_id(PHONE)], ..build_booking("trip", 100) };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        let other = if has_later_copy { world.copy_device(LAPTOP) } else { WATCH };
        world.reopen_device(LAPTOP, Some(&backup));
        [other, LAPTOP, PHONE, LAPTOP, other, LAPTOP].into_iter().for_each(|index| world.sync(index));
        let expected = if has_later_copy { (Some(Outcome::Succeeded), 100) } else { (Some(Outcome::NotRun), 0) };
        assert_eq!((world.get_status(LAPTOP, "trip").outcome, world.get_budget().spent), expected);
    }
}

#[test]
fn store_that_is_repaired_before_its_first_sync_without_a_guard_ends_the_forgotten_effect() {
    for is_repaired in [false, true] {
        let mut world = World::create();
        let backup = world.take_backup(LAPTOP);
        world.effect_outcome = None;
        let action = Action { executor: Executor::Device, ..Action::new("trip", "book") };
        assert_committed(&world.submit_and_sync(LAPTOP, action));
        assert_eq!((world.effects.len(), world.get_status(LAPTOP, "trip").outcome), (1, None));
        world.devices[LAPTOP].guard = Default::default();
        world.reopen_device(LAPTOP, Some(&backup));
        world.get_store(LAPTOP).list_actions().unwrap();
        if is_repaired {
            world.damage_device(LAPTOP, |_| {});
        }
        [LAPTOP, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Unknown), "is_repaired is {is_repaired}");
        assert_eq!(world.effects.len(), 1);
    }
}
