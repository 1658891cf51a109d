//! What the writes of an action supersede.

use std::sync::Arc;

use homestate::{
    Caller,
    action::{Action, ActionWrite, Executor, Reason},
    core::{
        token::{Coverage, ReadToken},
        view::ItemView,
    },
};

use crate::world::*;

const KEY: &str = "timer/oven";

fn build_action(kind: &str, token: ReadToken) -> Action {
    let writes = vec![ActionWrite { key: KEY.into(), value: Some("20 min".into()) }];
    Action { reads: vec![token], writes, accept_conflicts: true, ..Action::new("set", kind) }
}

/// Returns the number of live versions of [`KEY`] on each device, after complete syncs.
fn count_versions(world: &mut World) -> [usize; 3] {
    (0..2).for_each(|_| world.sync_all());
    [LAPTOP, PHONE, WATCH].map(|index| world.get_store(index).get(KEY).unwrap().item.versions.len())
}

fn create_conflict(world: &mut World) {
    world.put_from_cloud(KEY, "5 min");
    world.put_from_cloud(KEY, "10 min");
    world.sync(PHONE);
}

#[test]
fn token_with_a_tombstone_that_the_replica_lacks_is_stale() {
    for kind in ["timer", "gated"] {
        let mut world = World::create();
        let phone = world.get_store(PHONE);
        phone.put(KEY, "10 min").unwrap();
        phone.delete(KEY).unwrap();
        let action = build_action(kind, phone.get(KEY).unwrap().token);
        assert_refused(&world.submit_and_sync(LAPTOP, action), Reason::StaleRead);
        assert_eq!(count_versions(&mut world), [0; 3]);
    }
}

#[test]
fn read_that_returned_no_items_resolves_no_conflict() {
    for kind in ["timer", "gated"] {
        let mut world = World::create();
        create_conflict(&mut world);
        let token = world.get_store(PHONE).list("timer/").unwrap().token.with_coverage(Coverage::NoItems);
        world.sync(LAPTOP);
        assert_committed(&world.submit_and_sync(LAPTOP, build_action(kind, token)));
        assert_eq!(count_versions(&mut world), [3; 3]);
    }
}

#[test]
fn write_supersedes_what_a_listing_returned_on_any_replica() {
    // The laptop has not received the versions that the phone listed.
    for (kind, submitter) in [("timer", PHONE), ("gated", PHONE), ("gated", LAPTOP)] {
        let mut world = World::create();
        create_conflict(&mut world);
        let action = build_action(kind, world.get_store(PHONE).list("timer/").unwrap().token);
        assert_committed(&world.submit_and_sync(submitter, action.clone()));
        assert_eq!(count_versions(&mut world), [1; 3], "{kind} on device {submitter}");
        assert_committed(&world.submit(submitter, action));
    }
}

fn build_write_action(value: &'static str) -> Action {
    Action { writes: vec![ActionWrite { key: KEY.into(), value: Some(value.into()) }], ..Action::new(value, "gated") }
}

fn get_sorted_values(world: &mut World) -> Vec<String> {
    (0..2).for_each(|_| world.sync_all());
    let item = world.get_store(PHONE).get(KEY).unwrap().item;
    let mut values: Vec<_> = item.iter_values().map(|value| String::from_utf8(value.to_vec()).unwrap()).collect();
    values.sort_unstable();
    values
}

#[test]
fn held_action_supersedes_the_writes_of_its_callers_earlier_actions() {
    for is_named in [false, true] {
        let mut world = World::create();
        for value in ["reserved", "cancelled", "booked"] {
            let caller = is_named.then(|| Arc::new(Caller::with_name(b"planner", 16)));
            world.get_store(LAPTOP).submit_action_as(caller, build_write_action(value)).unwrap();
            world.restart_device(LAPTOP);
        }
        world.get_store(LAPTOP).cancel_action("cancelled").unwrap();
        world.sync(LAPTOP);
        assert_eq!(get_sorted_values(&mut world), ["booked"], "{is_named}");
    }
}

#[test]
fn held_action_keeps_the_writes_of_other_callers() {
    let mut world = World::create();
    for (name, value) in [("planner", "reserved"), ("shopper", "bought"), ("planner", "booked")] {
        let caller = Arc::new(Caller::with_name(name.as_bytes(), 16));
        world.get_store(LAPTOP).submit_action_as(Some(caller), build_write_action(value)).unwrap();
    }
    world.put_from_cloud(KEY, "cloud");
    assert_eq!(get_sorted_values(&mut world), ["booked", "bought", "cloud"]);
}

#[test]
fn action_that_waits_at_the_gate_is_superseded_by_its_callers_next_one() {
    let mut world = World::create();
    world.connect(LAPTOP);
    for value in ["reserved", "booked"] {
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..build_write_action(value) };
        assert_held(&world.submit(LAPTOP, action), Reason::FreshFrom);
    }
    world.disconnect(LAPTOP);
    assert_eq!(get_sorted_values(&mut world), ["booked"]);
    assert_eq!(world.log.list_items("\0predecessors/", None, 1).unwrap(), []);
}

#[test]
fn live_action_does_not_overtake_its_predecessor_in_the_backlog() {
    let mut world = World::create();
    world.get_store(LAPTOP).replace_effect_handler(None);
    world.submit(LAPTOP, Action { executor: Executor::Device, ..build_write_action("reserved") });
    world.connect(LAPTOP);
    world.register_handler(LAPTOP);
    assert_committed(&world.submit(LAPTOP, build_write_action("booked")));
    assert_eq!(get_sorted_values(&mut world), ["booked"]);
}

#[test]
fn held_action_of_the_handle_keeps_the_write_of_a_caller() {
    for caller in [Caller::with_name(b"planner", 16), Caller::new(16)] {
        let mut world = World::create();
        world.submit(LAPTOP, build_write_action("draft"));
        world.get_store(LAPTOP).submit_action_as(Some(caller.into()), build_write_action("reserved")).unwrap();
        world.restart_device(LAPTOP);
        world.submit(LAPTOP, build_write_action("bought"));
        assert_eq!(get_sorted_values(&mut world), ["bought", "reserved"]);
    }
}
