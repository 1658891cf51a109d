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
