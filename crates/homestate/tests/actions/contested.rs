//! A device and the authority agree on which commits are contested.

use homestate::{
    action::Action,
    core::contract::{MAX_WATCHED_ACTIONS, Request},
};

use crate::world::*;

fn build_reading_action(world: &World, request_id: &str, kind: &str, prefix: &str) -> Action {
    Action { reads: vec![world.get_store(LAPTOP).list(prefix).unwrap().token], ..Action::new(request_id, kind) }
}

#[test]
fn concurrent_edit_contests_even_if_a_later_edit_supersedes_it() {
    for (is_concurrent, is_compacted) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::create();
        world.get_store(PHONE).put("rule/flights", "any").unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        let action = build_reading_action(&world, "trip", "book", "rule/");
        assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
        world.send_request(Request::SubmitAction(Action { request_id: "service".into(), ..action })).unwrap();
        if is_concurrent {
            world.get_store(PHONE).put("rule/flights", "no red-eye").unwrap();
        }
        for (key, value) in [("note", "first"), ("note", "second"), ("rule/flights", "no red-eye, please")] {
            world.sync(PHONE);
            world.get_store(PHONE).put(key, value).unwrap();
        }
        world.sync(PHONE);
        if is_compacted {
            world.log.compact().unwrap();
        }
        world.restart_device(LAPTOP);
        world.sync(LAPTOP);
        for request_id in ["trip", "service"] {
            assert_eq!(world.get_status(LAPTOP, request_id).contested, is_concurrent, "{request_id} {is_compacted}");
        }
    }
}

#[test]
fn frequent_kind_displaces_no_watch_of_another() {
    let mut world = World::create();
    assert_committed(&world.submit_and_sync(LAPTOP, build_reading_action(&world, "trip", "book", "rule/")));
    for index in 0..MAX_WATCHED_ACTIONS + 2 {
        let timer = build_reading_action(&world, &index.to_string(), "timer", "timer/");
        assert_committed(&world.get_store(LAPTOP).submit_action(timer).unwrap());
    }
    world.restart_device(LAPTOP);
    world.get_store(PHONE).put("rule/flights", "no red-eye").unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert!(world.get_status(LAPTOP, "trip").contested);
}
