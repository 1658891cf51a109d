//! Pending writes travel unfiltered and in order, to a receiver at or past the sender's cursor.

use homestate_core::leaf::{MAX_ACTOR_CHANGES, MAX_RELAYED_BYTES};

use super::*;

#[test]
fn a_leaf_shows_the_subscribed_writes_of_an_offline_peer_and_uploads_all() {
    let mut world = create_world();
    world.sync(PHONE);
    put(&world, PHONE, "note/cause", "phone");
    put(&world, PHONE, "rule/a", "phone");
    sync_watch_with(&world, PHONE);
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["phone"]);
    assert!(world.get_store(WATCH).get("note/cause").is_err());
    put(&world, WATCH, "rule/a", "watch");
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(
        [read_values(&world, LAPTOP, "note/cause"), read_values(&world, LAPTOP, "rule/a")],
        [["phone"], ["watch"]]
    );
    assert_eq!(count_pending_writes(&world, WATCH), 0);
}

#[test]
fn a_leaf_stops_at_a_write_that_it_has_no_room_for_and_still_hands_over_its_own() {
    let mut world = create_world();
    world.sync(PHONE);
    put(&world, PHONE, "rule/first", "phone");
    put(&world, PHONE, "note/large", &"x".repeat(MAX_RELAYED_BYTES));
    put(&world, PHONE, "rule/last", "phone");
    put(&world, WATCH, "rule/own", "watch");
    assert_peer_failure(&world, PHONE, "at most 131072 bytes");
    assert_eq!(read_values(&world, WATCH, "rule/first"), ["phone"]);
    assert!(read_values(&world, WATCH, "rule/last").is_empty());
    assert_eq!(read_values(&world, PHONE, "rule/own"), ["watch"]);
}

#[test]
fn a_leaf_gives_a_peer_that_is_behind_neither_its_log_nor_its_writes() {
    let mut world = create_world();
    world.put_from_cloud("note/cause", "service");
    world.put_from_cloud("rule/a", "service");
    world.sync(WATCH);
    put(&world, PHONE, "rule/b", "phone");
    sync_watch_with(&world, PHONE);
    put(&world, WATCH, "rule/a", "watch");
    assert_peer_failure(&world, PHONE, "whose log is behind");
    assert!(read_values(&world, PHONE, "rule/a").is_empty());
    assert_eq!(read_values(&world, WATCH, "rule/b"), ["phone"]);
    world.sync(PHONE);
    sync_watch_with(&world, PHONE);
    assert_eq!(
        [read_values(&world, PHONE, "note/cause"), read_values(&world, PHONE, "rule/a")],
        [["service"], ["watch"]]
    );
}

#[test]
fn a_leaf_gets_a_peers_log_before_the_writes_that_depend_on_it() {
    let mut world = create_archived_world();
    put(&world, PHONE, "rule/a", "first");
    sync_watch_with(&world, PHONE);
    put(&world, PHONE, "rule/a", "second");
    world.sync(PHONE);
    put(&world, PHONE, "rule/a", "third");
    assert_eq!(run_peer_session(&world, WATCH, PHONE), PeerResult::Stalled);
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["first"]);
    sync_with_archive(&mut world, PHONE);
    sync_watch_with(&world, PHONE);
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["third"]);
}

#[test]
fn a_new_leaf_gets_the_pending_write_whose_predecessor_a_peer_withholds() {
    let mut world = enroll_watch(&["rule/"]);
    put(&world, PHONE, "rule/a", "first");
    world.sync(PHONE);
    put(&world, PHONE, "rule/a", "second");
    world.get_store(PHONE).compact().unwrap();
    sync_watch_with(&world, PHONE);
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["second"]);
}

#[test]
fn a_leaf_keeps_few_actors_and_takes_no_writes_from_a_peer_that_precedes_them() {
    let mut world = create_world();
    put(&world, PHONE, "note/old", "first");
    world.sync_peers(PHONE, LAPTOP);
    for index in 0..3 * MAX_ACTOR_CHANGES {
        world.restart_device(LAPTOP);
        put(&world, LAPTOP, "note/count", &index.to_string());
        if index % 100 == 0 {
            [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
        }
    }
    [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    let actor_count = world.get_store(WATCH).get_version_summary().unwrap().visible.iter().count();
    assert!((MAX_ACTOR_CHANGES..2 * MAX_ACTOR_CHANGES + 8).contains(&actor_count), "{actor_count}");
    assert_peer_failure(&world, PHONE, "far behind");
    assert_eq!(count_pending_writes(&world, WATCH), 0);

    // The phone's actor continues, although the watch has dropped its entry.
    world.sync(PHONE);
    put(&world, PHONE, "rule/a", "phone");
    sync_watch_with(&world, PHONE);
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["phone"]);
    world.sync(WATCH);
    assert_eq!(count_pending_writes(&world, WATCH), 0);
}

#[test]
fn two_leaves_at_the_same_cursor_exchange_their_writes() {
    let mut world = create_world();
    let other = world.enroll_store(Some(LeafSubscription::for_prefixes(["note/"])));
    [other, WATCH].into_iter().for_each(|index| world.sync(index));
    put(&world, WATCH, "rule/a", "watch");
    sync_watch_with(&world, other);
    [other, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(read_values(&world, PHONE, "rule/a"), ["watch"]);
}

#[test]
fn a_subscription_does_not_make_a_leaf_a_new_device() {
    let mut world = create_world();
    world.sync_all();
    put(&world, LAPTOP, "door-code", "1234");
    world.sync_peers(LAPTOP, PHONE);
    world.get_store(PHONE).get("door-code").unwrap();
    world.get_store(PHONE).delete("door-code").unwrap();
    put(&world, PHONE, "note/a", "phone");
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    sync_watch_with(&world, PHONE);
    assert_eq!(read_values(&world, WATCH, "note/a"), ["phone"]);
}

#[test]
fn a_new_device_with_the_clouds_log_still_gets_no_deleted_value() {
    for subscription in [None, Some(LeafSubscription::for_prefixes([""]))] {
        let mut world = create_world();
        world.sync_all();
        put(&world, LAPTOP, "door-code", "1234");
        world.sync_peers(LAPTOP, PHONE);
        world.get_store(PHONE).get("door-code").unwrap();
        world.get_store(PHONE).delete("door-code").unwrap();
        let guest = world.enroll_store(subscription);
        world.sync(guest);
        let result = run_peer_session(&world, guest, PHONE);
        assert!(matches!(&result, PeerResult::Failed(cause) if cause.contains("a deleted value")), "{result:?}");
        assert_eq!(count_pending_writes(&world, guest), 0);
        world.sync(PHONE);
        assert_eq!(run_peer_session(&world, guest, PHONE), PeerResult::Synchronized);
    }
}

#[test]
fn a_new_device_gets_no_deleted_value_from_a_peer_that_knows_its_enrollment() {
    let mut world = create_world();
    let third = world.enroll_store(None);
    world.sync_all();
    put(&world, LAPTOP, "door-code", "1234");
    world.sync_peers(LAPTOP, PHONE);
    world.get_store(PHONE).get("door-code").unwrap();
    world.get_store(PHONE).delete("door-code").unwrap();
    let guest = world.enroll_store(None);
    [guest, third].into_iter().for_each(|index| world.sync(index));
    world.sync_peers(third, PHONE);
    let result = run_peer_session(&world, guest, PHONE);
    assert_eq!(count_pending_writes(&world, guest), 0, "the guest has the deleted value: {result:?}");
    assert!(matches!(&result, PeerResult::Failed(cause) if cause.contains("a deleted value")), "{result:?}");
    world.sync(PHONE);
    assert_eq!(run_peer_session(&world, guest, PHONE), PeerResult::Synchronized);
}

#[test]
fn a_delete_that_follows_an_enrollment_refuses_no_peer_although_its_log_or_its_clock_is_behind() {
    for is_log_behind in [false, true] {
        let mut world = create_world();
        let third = world.enroll_store(None);
        world.sync_all();
        put(&world, LAPTOP, "door-code", "1234");
        let guest = world.enroll_store(None);
        [guest, third].into_iter().for_each(|index| world.sync(index));
        if is_log_behind {
            world.devices[PHONE].clock.0.lock().0 = world.now_ms + 1
        } else {
            world.sync(PHONE)
        }
        world.sync_peers(LAPTOP, PHONE);
        world.get_store(PHONE).get("door-code").unwrap();
        world.get_store(PHONE).delete("door-code").unwrap();
        world.sync_peers(third, PHONE);
        assert_eq!(run_peer_session(&world, guest, PHONE), PeerResult::Synchronized, "{is_log_behind}");
    }
}

/// Known issue, rank 2: A peer sends a new device a deleted value if over 8 MiB of unsent writes precede its delete.
#[test]
#[should_panic(expected = "the guest has the deleted value")]
fn known_issue_new_device_gets_a_value_whose_delete_follows_more_than_one_transaction_can_hold() {
    let mut world = create_world();
    let mut value = vec![0; 3000];
    rand::Rng::fill(&mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1), &mut value[..]);
    world.get_store(PHONE).put("door-code", value.clone()).unwrap();
    world.sync(PHONE);
    (0..10).for_each(|index| _ = world.get_store(PHONE).put(&format!("photo/{index}"), vec![1; 1 << 20]).unwrap());
    world.get_store(PHONE).delete("door-code").unwrap();
    let guest = world.enroll_store(None);
    run_peer_session(&world, guest, PHONE);
    let (parts, mut has_value) = ([&value[100..132], &value[2000..2032]], false);
    let search = |bytes: &mut Vec<u8>| has_value = bytes.windows(32).any(|window| parts.contains(&window));
    world.get_store(guest).salvage_to_memory(&Default::default(), search).unwrap();
    assert!(!has_value, "the guest has the deleted value");
}

#[test]
fn a_put_is_flagged_beside_an_erasure_from_a_peer_and_stays_so() {
    for index in [LAPTOP, WATCH] {
        let mut world = create_world();
        let value = "120/80 ".repeat(2000);
        put(&world, PHONE, "rule/record", &value);
        [PHONE, index].into_iter().for_each(|index| world.sync(index));
        put(&world, index, "rule/record", &format!("{value}first"));
        let stale_token = world.get_store(index).list("rule/").unwrap().token;
        let erasure = Request::Erasure(core::erasure::Request::Erase { id: 1, prefix: "rule/".into() });
        world.send_as_operator(erasure).unwrap();
        world.sync(PHONE);
        put(&world, PHONE, "rule/later", "phone");
        assert_eq!(run_peer_session(&world, index, PHONE), PeerResult::Synchronized);
        let list_conflicts = |world: &World, index| {
            // It is no read of the handle, whose next put would resolve the conflict.
            let items = world.get_store(index).read(|view| Ok(view.list_items("rule/", None, 9)?)).unwrap();
            Vec::from_iter(items.into_iter().filter(|item| item.is_conflict()).map(|item| item.key))
        };
        [index, PHONE].into_iter().for_each(|index| assert_eq!(list_conflicts(&world, index), ["rule/record"]));
        let store = world.get_store(index);
        store.put("rule/record", format!("{value}second")).unwrap();
        store
            .save_transaction(&[homestate::Write {
                replaces: Some(stale_token),
                ..homestate::Write::put("rule/new", "")
            }])
            .unwrap();
        assert_eq!(list_conflicts(&world, index), ["rule/new", "rule/record"]);
        world.sync(index);
        assert_eq!(list_conflicts(&world, index), ["rule/new", "rule/record"]);
    }
}

#[test]
fn a_peers_write_that_the_policy_forbids_is_a_conflict() {
    let mut world = World::create();
    ["rule/replaced", "rule/deleted"].into_iter().for_each(|key| _ = put(&world, LAPTOP, key, "owner"));
    (0..2).for_each(|_| world.sync_all());
    put(&world, LAPTOP, "rule/pending", "owner");
    world.sync_peers(LAPTOP, WATCH);
    let policy = serde_json::from_str(r#"{"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}}"#).unwrap();
    world.send_request(contract::Request::SetPolicy(policy)).unwrap();
    world.sync(PHONE);
    ["rule/replaced", "rule/pending", "rule/new", "note"]
        .into_iter()
        .for_each(|key| _ = put(&world, WATCH, key, "child"));
    world.get_store(WATCH).get("rule/deleted").unwrap();
    world.get_store(WATCH).delete("rule/deleted").unwrap();
    world.sync_peers(PHONE, WATCH);
    for _ in 0..2 {
        for (key, values, is_conflict) in [
            ("rule/replaced", &["child", "owner"][..], true),
            ("rule/pending", &["child", "owner"], true),
            ("rule/deleted", &["owner"], true),
            ("rule/new", &["child"], true),
            ("note", &["child"], false),
        ] {
            assert_eq!(read_values(&world, PHONE, key), values, "{key}");
            assert_eq!(world.get_store(PHONE).get(key).unwrap().item.is_conflict(), is_conflict, "{key}");
        }
        world.sync(PHONE);
    }
}

#[test]
fn an_owners_write_that_replaces_a_value_also_replaces_the_clouds_copy_of_it() {
    for (is_flagged_first, has_seen_write) in [(false, true), (true, true), (true, false)] {
        let mut world = World::create();
        let keys = ["rule/replaced", "rule/deleted", "rule/new"];
        keys[..2].iter().for_each(|key| _ = put(&world, LAPTOP, key, "old"));
        (0..2).for_each(|_| world.sync_all());
        let policy =
            serde_json::from_str(r#"{"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}}"#).unwrap();
        world.send_request(contract::Request::SetPolicy(policy)).unwrap();
        world.sync(PHONE);
        ["rule/replaced", "rule/new"].into_iter().for_each(|key| _ = put(&world, WATCH, key, "child"));
        world.get_store(WATCH).get("rule/deleted").unwrap();
        world.get_store(WATCH).delete("rule/deleted").unwrap();
        if has_seen_write {
            world.sync_peers(PHONE, WATCH);
        }
        if is_flagged_first {
            world.sync(WATCH);
        }
        keys.iter().for_each(|key| _ = put(&world, PHONE, key, "owner"));
        (0..2).for_each(|_| world.sync_all());
        for (index, key) in [LAPTOP, PHONE, WATCH].into_iter().flat_map(|index| keys.map(|key| (index, key))) {
            let expected = if has_seen_write || key == "rule/deleted" { &["owner"][..] } else { &["child", "owner"] };
            assert_eq!(read_values(&world, index, key), expected, "{key}, {is_flagged_first}, {has_seen_write}");
            assert_eq!(world.get_store(index).get(key).unwrap().item.is_conflict(), !has_seen_write, "{key}");
        }
    }
}

/// Returns a world whose cloud alone has a policy that forbids `WATCH` to write `rule/games`.
fn create_world_with_unsent_policy(has_old_value: bool) -> World {
    let mut world = World::create();
    if has_old_value {
        put(&world, LAPTOP, "rule/games", "old");
    }
    (0..2).for_each(|_| world.sync_all());
    let policy = serde_json::from_str(r#"{"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}}"#).unwrap();
    world.send_request(contract::Request::SetPolicy(policy)).unwrap();
    world
}

#[test]
fn a_forbidden_put_is_flagged_after_an_owner_has_deleted_an_earlier_one() {
    for (has_old_value, has_forbidden_delete) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = create_world_with_unsent_policy(has_old_value);
        let delete = |world: &World, index| {
            world.get_store(index).get("rule/games").unwrap();
            world.get_store(index).delete("rule/games").unwrap();
        };
        put(&world, WATCH, "rule/games", "first");
        world.sync_peers(PHONE, WATCH);
        delete(&world, PHONE);
        world.sync_peers(PHONE, WATCH);
        if has_forbidden_delete {
            delete(&world, WATCH);
        }
        put(&world, WATCH, "rule/games", "second");
        world.sync(WATCH);
        (0..2).for_each(|_| world.sync_all());
        let item = world.get_store(LAPTOP).get("rule/games").unwrap().item;
        assert!(item.is_conflict(), "{has_old_value}, {has_forbidden_delete}: {item:?}");
    }
}

#[test]
fn a_resolution_stays_if_the_owners_overwrite_precedes_the_forbidden_one() {
    let mut world = create_world_with_unsent_policy(true);
    put(&world, WATCH, "rule/games", "child");
    put(&world, PHONE, "rule/games", "owner");
    world.sync_peers(PHONE, WATCH);
    put(&world, PHONE, "rule/games", "resolved");
    world.sync(PHONE);
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(read_values(&world, LAPTOP, "rule/games"), ["resolved"]);
}

#[test]
fn a_forbidden_put_stays_flagged_when_a_peer_brings_the_erasure_of_what_it_replaced() {
    let mut world = World::create();
    put(&world, LAPTOP, "rule/door", "owner");
    (0..2).for_each(|_| world.sync_all());
    let policy = serde_json::from_str(r#"{"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}}"#).unwrap();
    world.send_request(contract::Request::SetPolicy(policy)).unwrap();
    world.sync(PHONE);
    put(&world, WATCH, "rule/door", "child");
    world.sync_peers(PHONE, WATCH);
    world.send_as_operator(Request::Erasure(core::erasure::Request::Erase { id: 1, prefix: "rule/".into() })).unwrap();
    world.sync(LAPTOP);
    world.sync_peers(PHONE, LAPTOP);
    let item = world.get_store(PHONE).get("rule/door").unwrap().item;
    assert!(item.is_conflict() && item.iter_values().eq(["child"]), "{item:?}");
}
