//! The reads of a dependent, whose answer does not depend on compactions and summaries.

use homestate::action::{Action, ActionWrite, Executor, Reason, Timestamp};

use crate::{
    approvals::get_logged_status,
    sequences::{build_writes, get_values},
    world::*,
};

fn compact_replicas(world: &mut World) {
    world.sync_all();
    world.log.compact().unwrap();
    world.get_store(LAPTOP).compact().unwrap();
}

/// The laptop reads `trip/9`. After any change of the phone, it commits `dependencies` in turn, and then a dependent of all.
fn check_dependent(kind: &str, is_prefix: bool, dependencies: &[Action], is_changed: bool, is_compacted: bool) {
    let mut world = World::create();
    world.get_store(LAPTOP).put("trip/9", "planned").unwrap();
    world.sync_all();
    let store = world.get_store(LAPTOP);
    let token = if is_prefix { store.list("trip/").unwrap().token } else { store.get("trip/9").unwrap().token };
    if is_changed {
        world.get_store(PHONE).put("trip/9", "cancelled").unwrap();
        world.sync(PHONE);
    }
    for dependency in dependencies {
        world.sync(LAPTOP);
        world.get_store(LAPTOP).get("trip/9").unwrap();
        assert_committed(&world.submit_and_sync(LAPTOP, Action { kind: kind.into(), ..dependency.clone() }));
    }
    if is_compacted {
        compact_replicas(&mut world);
    }
    assert_eq!(get_values(&world, LAPTOP, "trip/9"), ["reserved"]);
    let depends_on = dependencies.iter().map(|action| action.request_id.clone()).collect();
    let status = world.submit_and_sync(LAPTOP, Action { reads: vec![token], depends_on, ..Action::new("pay", kind) });
    let expected = if is_changed { (Some(Reason::StaleRead), vec!["trip/9".to_owned()]) } else { (None, Vec::new()) };
    assert_eq!((status.reason, status.changed_keys), expected, "{kind} {is_prefix} {is_compacted} {dependencies:?}");
}

#[test]
fn change_that_a_dependency_has_overwritten_makes_the_read_stale_and_nothing_else_does() {
    let build_action =
        |request_id, value| Action { writes: build_writes("trip/9", value), ..Action::new(request_id, "") };
    let add_success =
        |action| Action { executor: Executor::Device, writes_on_success: build_writes("trip/9", "reserved"), ..action };
    for dependencies in [
        vec![build_action("reserve", "reserved")],
        vec![build_action("ask", "pending"), build_action("reserve", "reserved")],
        vec![add_success(Action::new("reserve", ""))],
        vec![add_success(build_action("reserve", "pending"))],
    ] {
        for flags in 0..16 {
            let [is_local, is_prefix, is_changed, is_compacted] = [1, 2, 4, 8].map(|flag| flags & flag != 0);
            check_dependent(
                if is_local { "timer" } else { "book" },
                is_prefix,
                &dependencies,
                is_changed,
                is_compacted,
            );
        }
    }
}

#[test]
fn dependency_with_more_overwrites_than_its_record_lists_hides_no_change() {
    for changed_count in [0, 100] {
        let mut world = World::create();
        let keys = Vec::from_iter((0..100).map(|index| format!("trip/{index}")));
        keys.iter().for_each(|key| _ = world.get_store(LAPTOP).put(key, "planned").unwrap());
        world.sync_all();
        let reads = vec![world.get_store(LAPTOP).get("trip/0").unwrap().token];
        keys[..changed_count].iter().for_each(|key| _ = world.get_store(PHONE).put(key, "cancelled").unwrap());
        (0..2).for_each(|_| world.sync_all());
        let writes = keys.into_iter().map(|key| ActionWrite { key, value: Some("reserved".into()) }).collect();
        let listing = vec![world.get_store(LAPTOP).list("trip/").unwrap().token];
        world.submit_and_sync(LAPTOP, Action { reads: listing, writes, ..Action::new("reserve", "book") });
        compact_replicas(&mut world);
        let action = Action { reads, depends_on: vec!["reserve".into()], ..Action::new("pay", "book") };
        assert_eq!(world.submit_and_sync(LAPTOP, action).reason, (changed_count > 0).then_some(Reason::StaleRead));
    }
}

#[test]
fn scheduled_dependent_keeps_its_dependency_from_becoming_a_summary() {
    for (kind, has_success_write) in [("timer", false), ("timer", true), ("book", false), ("book", true)] {
        let mut world = World::create();
        world.get_store(LAPTOP).put("trip", "planned").unwrap();
        world.sync_all();
        let reads = vec![world.get_store(LAPTOP).get("trip").unwrap().token];
        let writes = build_writes("trip", "pending");
        let writes_on_success = if has_success_write { build_writes("trip", "reserved") } else { Vec::new() };
        let action = Action { writes, writes_on_success, executor: Executor::Device, ..Action::new("reserve", kind) };
        world.submit_and_sync(LAPTOP, action);
        let (depends_on, not_before) = (vec!["reserve".into()], Some(Timestamp(world.now_ms + 130 * DAY_MS)));
        world.submit_and_sync(LAPTOP, Action { reads, depends_on, not_before, ..Action::new("pay", "book") });
        for _ in 0..13 {
            world.log.compact().unwrap();
            world.advance_time(10 * DAY_MS);
            world.put_from_cloud("diary", "entry");
        }
        assert_committed(&get_logged_status(&mut world, "pay"));
    }
}

#[test]
fn local_dependency_may_overwrite_any_number_of_unsent_values_that_the_reader_has_seen() {
    let mut world = World::create();
    let keys = Vec::from_iter((0..100).map(|index| format!("cart/{index}")));
    keys.iter().for_each(|key| _ = world.get_store(LAPTOP).put(key, "open").unwrap());
    let reads = vec![world.get_store(LAPTOP).list("cart/").unwrap().token];
    let writes = keys.into_iter().map(|key| ActionWrite { key, value: Some("ordered".into()) }).collect();
    assert_committed(&world.submit(LAPTOP, Action { reads: reads.clone(), writes, ..Action::new("order", "timer") }));
    compact_replicas(&mut world);
    assert_committed(
        &world.submit(LAPTOP, Action { reads, depends_on: vec!["order".into()], ..Action::new("notify", "timer") }),
    );
}

#[test]
fn erasure_before_a_dependency_makes_the_key_read_stale() {
    use homestate_core::{erasure, request};
    for kind in ["timer", "book"] {
        let mut world = World::create();
        world.get_store(LAPTOP).put("trip/9", "planned").unwrap();
        world.sync_all();
        let reads = vec![world.get_store(LAPTOP).get("trip/9").unwrap().token];
        let erasure = request::Request::Erasure(erasure::Request::Erase { id: 1, prefix: "trip/9".into() });
        while world.send_as_operator(erasure.clone()).unwrap() != request::Response::Erasure(erasure::Response::Erased)
        {
        }
        world.sync_all();
        let dependency = Action { writes: build_writes("trip/9", "reserved"), ..Action::new("reserve", kind) };
        assert_committed(&world.submit_and_sync(LAPTOP, dependency));
        let dependent = Action { reads, depends_on: vec!["reserve".into()], ..Action::new("pay", kind) };
        assert_refused(&world.submit_and_sync(LAPTOP, dependent), Reason::StaleRead);
    }
}

#[test]
fn purged_delete_before_a_dependency_makes_the_read_stale() {
    for (kind, is_prefix) in [("timer", false), ("timer", true), ("book", false), ("book", true)] {
        let mut world = World::create();
        world.get_store(LAPTOP).put("trip/9", "planned").unwrap();
        world.sync_all();
        let store = world.get_store(LAPTOP);
        let token = if is_prefix { store.list("trip/").unwrap().token } else { store.get("trip/9").unwrap().token };
        world.get_store(PHONE).delete("trip/9").unwrap();
        world.log.retained_tombstone_count = Some(0);
        (0..3).for_each(|_| compact_replicas(&mut world));
        assert!(world.get_store(LAPTOP).get("trip/9").unwrap().item.versions.is_empty(), "the tombstone is purged");
        let dependency = Action { writes: build_writes("trip/9", "reserved"), ..Action::new("reserve", kind) };
        assert_committed(&world.submit_and_sync(LAPTOP, dependency));
        let dependent = Action { reads: vec![token], depends_on: vec!["reserve".into()], ..Action::new("pay", kind) };
        assert_refused(&world.submit_and_sync(LAPTOP, dependent), Reason::StaleRead);
    }
}

/// The scheduled write supersedes only the version that the other dependency has superseded before it.
#[test]
fn dependency_that_replaces_nothing_beside_a_successor_of_the_read_hides_no_change() {
    for is_deleted in [false, true] {
        let mut world = World::create();
        world.get_store(LAPTOP).put("trip/9", "planned").unwrap();
        world.sync_all();
        let reads = vec![world.get_store(LAPTOP).get("trip/9").unwrap().token];
        let build_action = |id| Action { writes: build_writes("trip/9", id), ..Action::new(id, "book") };
        let not_before = Some(Timestamp(world.now_ms + 3000));
        world.submit_and_sync(LAPTOP, Action { not_before, ..build_action("scheduled") });
        assert_committed(&world.submit_and_sync(LAPTOP, build_action("reserve")));
        if is_deleted {
            world.sync(PHONE);
            world.get_store(PHONE).delete("trip/9").unwrap();
            world.log.retained_tombstone_count = Some(0);
            (0..3).for_each(|_| compact_replicas(&mut world));
        }
        world.advance_time(4000);
        world.put_from_cloud("diary", "entry");
        compact_replicas(&mut world);
        assert_committed(&get_logged_status(&mut world, "scheduled"));
        let depends_on = vec!["reserve".into(), "scheduled".into()];
        let dependent = Action { reads, depends_on, accept_conflicts: true, ..Action::new("pay", "book") };
        assert_eq!(world.submit_and_sync(LAPTOP, dependent).reason, is_deleted.then_some(Reason::StaleRead));
    }
}
