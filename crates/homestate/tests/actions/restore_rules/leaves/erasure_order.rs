//! The order of an erasure and a write that a leaf returns.

use super::*;

const OTHER_LEAF: usize = 3;

fn erase_rules(world: &mut World) {
    let erasure = Request::Erasure(core::erasure::Request::Erase { id: 1, prefix: "rule/".into() });
    let erased = core::request::Response::Erasure(core::erasure::Response::Erased);
    while world.send_as_operator(erasure.clone()).unwrap() != erased {}
}

/// The put's timestamp precedes the erasure, and its position follows it.
#[test]
fn leaf_returns_a_put_that_it_has_beside_an_erasure_whatever_its_timestamp() {
    for is_erasure_lost in [false, true] {
        let mut world = create_world();
        world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
        world.sync_all();
        let mut backup = world.log.clone();
        put(&world, PHONE, "rule/seat", "offline");
        world.advance_time(1000);
        world.put_from_cloud("note/a", "outside the subscription");
        erase_rules(&mut world);
        if !is_erasure_lost {
            backup = world.log.clone();
        }
        [OTHER_LEAF, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        assert_eq!(read_values(&world, WATCH, "rule/seat"), ["offline"]);
        world.restore_snapshot(backup);
        world.send_as_operator(OVERRIDE).unwrap();
        [OTHER_LEAF, OTHER_LEAF, WATCH, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
        for index in [LAPTOP, WATCH] {
            assert_eq!(read_values(&world, index, "rule/seat"), ["offline"], "device {index}, {is_erasure_lost}");
            assert!(world.get_store(index).get("rule/seat").unwrap().item.is_conflict(), "{is_erasure_lost}");
        }
    }
}

#[test]
fn put_that_has_followed_a_reported_erasure_is_no_conflict() {
    for (is_overridden, is_own) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = create_world();
        let backup = world.log.clone();
        ["note/a", "rule/old"].into_iter().for_each(|key| world.put_from_cloud(key, "erased"));
        erase_rules(&mut world);
        world.sync_all();
        if is_own {
            put(&world, WATCH, "rule/seat", "aisle");
        } else {
            let basis = CausalContext { supersedes: Vec::new(), read_position: world.get_head() };
            let write = PreparedWrite { key: "rule/seat".into(), value: Some("aisle".into()), basis };
            world.send_as_operator(Request::Write(vec![write])).unwrap();
        }
        world.sync(WATCH);
        if is_overridden {
            world.sync(LAPTOP);
        }
        world.restore_snapshot(backup);
        if is_overridden {
            world.send_as_operator(OVERRIDE).unwrap();
            world.sync(WATCH);
        }
        (0..2).for_each(|_| world.sync_all());
        let item = world.log.get_item("rule/seat").unwrap();
        assert!(item.iter_values().eq(["aisle"]) && !item.is_conflict(), "{is_overridden} {is_own}: {item:?}");
    }
}

#[test]
fn leaf_reports_the_record_of_an_erasure_beside_its_copy() {
    let mut world = create_world();
    world.put_from_cloud("note/kept", "archived");
    let backup = world.log.clone();
    ["note/a", "rule/old"].into_iter().for_each(|key| world.put_from_cloud(key, "erased"));
    erase_rules(&mut world);
    world.sync_all();
    for reporters in [&[WATCH, LAPTOP, WATCH][..], &[WATCH, WATCH]] {
        world.restore_snapshot(backup.clone());
        world.send_as_operator(OVERRIDE).unwrap();
        reporters.iter().for_each(|index| world.sync(*index));
    }
    assert_eq!(world.log.list_items(core::erasure::RECORD_PREFIX, None, 2).unwrap().len(), 1);
}

fn put_as_service(world: &mut World, key: &str, value: &'static str) {
    let basis = CausalContext { supersedes: Vec::new(), read_position: world.get_head() };
    let write = PreparedWrite { key: key.into(), value: Some(value.into()), basis };
    world.send_as_operator(Request::Write(vec![write])).unwrap();
}

#[test]
fn another_leafs_copy_of_an_erasure_flags_no_put_that_has_followed_it() {
    for is_own in [false, true] {
        let mut world = create_world();
        world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
        world.sync_all();
        let backup = world.log.clone();
        ["note/a", "rule/old"].into_iter().for_each(|key| world.put_from_cloud(key, "erased"));
        erase_rules(&mut world);
        [WATCH, OTHER_LEAF].into_iter().for_each(|index| world.sync(index));
        match is_own {
            true => _ = put(&world, OTHER_LEAF, "rule/seat", "aisle"),
            false => put_as_service(&mut world, "rule/seat", "aisle"),
        }
        world.sync(OTHER_LEAF);
        world.restore_snapshot(backup);
        world.send_as_operator(OVERRIDE).unwrap();
        [WATCH, WATCH, OTHER_LEAF, OTHER_LEAF].into_iter().for_each(|index| world.sync(index));
        let item = world.log.get_item("rule/seat").unwrap();
        assert!(item.iter_values().eq(["aisle"]) && !item.is_conflict(), "is_own {is_own}: {item:?}");
    }
}

#[test]
fn reported_erasure_removes_the_marker_that_the_restored_log_gave_an_erased_put() {
    for (reporter, is_later_put_flagged) in [(WATCH, false), (PHONE, false), (WATCH, true), (PHONE, true)] {
        let mut world = create_world();
        erase_rules(&mut world);
        let (backup, early_position) = (world.log.clone(), world.get_head());
        put(&world, LAPTOP, "rule/seat", "erased");
        world.sync(LAPTOP);
        let erasure = Request::Erasure(core::erasure::Request::Erase { id: 2, prefix: "rule/".into() });
        let erased = core::request::Response::Erasure(core::erasure::Response::Erased);
        while world.send_as_operator(erasure.clone()).unwrap() != erased {}
        let read_position = if is_later_put_flagged { early_position } else { world.get_head() };
        let basis = CausalContext { supersedes: Vec::new(), read_position };
        let write = PreparedWrite { key: "rule/seat".into(), value: Some("aisle".into()), basis };
        world.send_as_operator(Request::Write(vec![write])).unwrap();
        assert_eq!(world.log.get_item("rule/seat").unwrap().is_conflict(), is_later_put_flagged);
        world.sync(reporter);
        world.restore_snapshot(backup);
        world.sync(LAPTOP);
        (0..2).for_each(|_| world.sync_all());
        let item = world.log.get_item("rule/seat").unwrap();
        assert!(item.iter_values().eq(["aisle"]), "reporter {reporter}: {item:?}");
        assert_eq!(item.is_conflict(), is_later_put_flagged, "reporter {reporter}: {item:?}");
    }
}
