//! What the writes of an action supersede.

use homestate::{
    action::{Action, ActionWrite, Reason},
    core::token::{Coverage, ReadToken},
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
