//! Which stores of one device `fresh_from` awaits.

use homestate::action::{Action, Reason};

use crate::world::*;

fn build_booking_after_rules(world: &World, index: usize) -> Action {
    let reads = vec![world.get_store(index).list("rule/").unwrap().token];
    Action { reads, fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") }
}

#[test]
fn store_that_was_connected_during_its_replacement_is_awaited() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    world.connect(PHONE);
    world.sync(copy);
    world.deliver_messages();
    world.disconnect(PHONE);
    world.get_store(PHONE).put("rule/red-eye", "no").unwrap();
    world.sync(LAPTOP);
    assert_held(&world.submit_and_sync(LAPTOP, build_booking_after_rules(&world, LAPTOP)), Reason::FreshFrom);
    [copy, LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::StaleRead);
}

#[test]
fn other_store_of_the_submitter_is_awaited() {
    for has_unsent_rule in [true, false] {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        [copy, PHONE, copy, PHONE].into_iter().for_each(|index| world.sync(index));
        if has_unsent_rule {
            world.get_store(copy).put("rule/red-eye", "no").unwrap();
        }
        assert_held(&world.submit_and_sync(PHONE, build_booking_after_rules(&world, PHONE)), Reason::FreshFrom);
        [PHONE, copy, PHONE].into_iter().for_each(|index| world.sync(index));
        match has_unsent_rule {
            true => assert_refused(&world.get_status(PHONE, "trip"), Reason::StaleRead),
            false => assert_committed(&world.get_status(PHONE, "trip")),
        }
    }
}

#[test]
fn submitter_with_one_store_does_not_await_itself() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    world.sync(copy);
    assert_committed(&world.submit_and_sync(copy, build_booking_after_rules(&world, copy)));
}

#[test]
fn concurrent_write_of_a_copy_contests_and_a_later_one_of_the_submitter_does_not() {
    for kind in ["book", "timer"] {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        [copy, PHONE, copy].into_iter().for_each(|index| world.sync(index));
        world.get_store(PHONE).put("rule/earlier", "yes").unwrap();
        world.restart_device(PHONE);
        let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
        let write = serde_json::from_str(r#"{"key": "rule/action", "value": "yes"}"#).unwrap();
        let action = Action { reads, writes: vec![write], ..Action::new("trip", kind) };
        if kind == "book" {
            world.connect(PHONE);
        }
        assert_committed(&world.submit(PHONE, action));
        for key in ["rule/first", "rule/second"] {
            world.get_store(PHONE).put(key, "yes").unwrap();
            world.restart_device(PHONE);
        }
        world.sync(PHONE);
        assert!(!world.get_status(PHONE, "trip").contested, "{kind}");

        world.get_store(copy).put("rule/red-eye", "no").unwrap();
        [copy, PHONE].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_status(PHONE, "trip").contested, "{kind}");
    }
}

#[test]
fn write_of_a_store_that_has_the_local_commit_does_not_contest_it() {
    for is_copy_writing in [false, true] {
        let mut world = World::create();
        let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
        assert_committed(&world.submit(PHONE, Action { reads, ..Action::new("wake", "timer") }));
        let copy = world.copy_device(PHONE);
        let (writer, reader) = if is_copy_writing { (copy, PHONE) } else { (PHONE, copy) };
        world.restart_device(writer);
        world.get_store(writer).put("rule/alarm", "8:00").unwrap();
        [writer, reader, reader, writer].into_iter().for_each(|index| world.sync(index));
        assert!(!world.get_status(reader, "wake").contested, "{is_copy_writing}");
    }
}

#[test]
fn replaced_store_awaits_its_copy_in_its_first_sync() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    world.sync(copy);
    world.get_store(copy).put("rule/red-eye", "no").unwrap();
    let booking = build_booking_after_rules(&world, PHONE);
    assert_held(&world.submit_and_sync(PHONE, booking), Reason::FreshFrom);
    [copy, PHONE, copy, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(PHONE, "trip").state, homestate::action::ActionState::Refused);
}

#[test]
fn only_store_answers_its_own_wait_in_the_same_sync() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    world.sync(copy);
    let booking = Action { reads: Vec::new(), ..build_booking_after_rules(&world, copy) };
    assert_committed(&world.submit_and_sync(copy, booking));
}

fn commit_timer(world: &mut World) {
    let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
    assert_committed(&world.submit(PHONE, Action { reads, ..Action::new("wake", "timer") }));
}

#[test]
fn write_of_a_new_copy_that_lacks_the_local_commit_contests_it() {
    for upload_commit in [|_: &mut World, _| {}, World::sync, World::connect] {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        commit_timer(&mut world);
        upload_commit(&mut world, PHONE);
        world.get_store(copy).put("rule/alarm", "8:00").unwrap();
        [copy, PHONE, copy, PHONE].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_status(PHONE, "wake").contested);
    }
}

#[test]
fn restored_store_tells_its_own_lost_write_from_that_of_its_copy() {
    for is_copy_writing in [false, true] {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        [copy, PHONE, copy].into_iter().for_each(|index| world.sync(index));
        commit_timer(&mut world);
        let backup = world.take_backup(PHONE);
        world.restart_device(PHONE);
        world.get_store(PHONE).put("rule/alarm", "8:00").unwrap();
        if is_copy_writing {
            world.get_store(copy).put("rule/quiet", "22:00").unwrap();
        }
        [PHONE, copy].into_iter().for_each(|index| world.sync(index));
        world.reopen_device(PHONE, Some(&backup));
        (0..2).for_each(|_| world.sync(PHONE));
        assert_eq!(world.get_status(PHONE, "wake").contested, is_copy_writing);
    }
}

#[test]
fn connected_stores_stop_writing_after_a_step_of_the_cloud_clock() {
    let mut world = World::create_with_shares([0; 3]);
    let copy = world.copy_device(PHONE);
    [copy, PHONE].into_iter().for_each(|index| world.connect(index));
    world.now_ms += 30 * DAY_MS;
    // Only the new session reads the clock.
    world.open_link(PHONE);
    assert!((0..50).any(|_| !world.run_round_trip()), "the stores still write after 50 round trips");
}

#[test]
fn replaced_store_awaits_its_copy_although_its_reads_are_from_another_device() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    [copy, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.get_store(copy).put("rule/red-eye", "no").unwrap();
    let action = build_booking_after_rules(&world, LAPTOP);
    assert_held(&world.submit_and_sync(PHONE, action), Reason::FreshFrom);
    [copy, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(PHONE, "trip"), Reason::StaleRead);
}
