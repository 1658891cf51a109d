//! What the writes of an action supersede.

mod own_writes;
mod read_positions;

use std::{collections::BTreeSet, sync::Arc};

use homestate::{
    Caller, Store, Write,
    action::{Action, ActionWrite, Executor, Outcome, Reason, Report},
};
use homestate_core::{
    token::{Coverage, ReadToken},
    view::ItemView,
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

#[test]
fn write_under_a_listing_contests_only_the_commits_that_its_submitter_had_not_seen() {
    for has_seen_commit in [false, true] {
        let mut world = World::create();
        let reads = vec![world.get_store(LAPTOP).list("timer/").unwrap().token];
        assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("cook", "gated") }));
        if has_seen_commit {
            world.sync(PHONE);
        }
        let action = build_action("gated", world.get_store(PHONE).list("timer/").unwrap().token);
        assert_committed(&world.submit_and_sync(PHONE, action));
        world.sync_all();
        assert_eq!(world.get_status(LAPTOP, "cook").contested, !has_seen_commit);
    }
}

#[test]
fn held_action_supersedes_a_commit_before_any_number_of_refusals() {
    for (is_named, is_cancelled) in [(false, false), (false, true), (true, false)] {
        let mut world = World::create();
        let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
        let stale_actions = (0..50).map(|index| Action {
            request_id: index.to_string(),
            reads: reads.clone(),
            ..build_write_action("stale")
        });
        let other_caller = Some(Caller::new(16).into());
        world.get_store(LAPTOP).submit_action_as(other_caller, build_write_action("other")).unwrap();
        for action in
            [build_write_action("reserved")].into_iter().chain(stale_actions).chain([build_write_action("booked")])
        {
            let caller = is_named.then(|| Arc::new(Caller::with_name(b"planner", 16)));
            world.get_store(LAPTOP).submit_action_as(caller, action).unwrap();
        }
        for index in (0..50).filter(|_| is_cancelled) {
            world.get_store(LAPTOP).cancel_action(&index.to_string()).unwrap();
        }
        world.put_from_cloud("rule", "changed");
        assert_eq!(get_sorted_values(&mut world), ["booked", "other"]);
        assert_eq!(world.log.list_items("\0predecessors/", None, 1).unwrap(), []);
    }
}

/// Commits the phone's write of "booking", and delivers the decision without the download.
fn commit_ahead_of_download(world: &mut World) {
    world.get_store(PHONE).submit_action(build_write_action("booking")).unwrap();
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    let mut replies = world.take_cloud_messages(PHONE);
    replies.retain(|message| !message.is_download());
    world.step_device(PHONE, replies);
    world.disconnect(PHONE);
    assert_committed(&world.get_status(PHONE, "booking"));
}

#[test]
fn peers_converge_on_a_write_that_precedes_the_download_of_its_callers_commit() {
    for peers in [[PHONE, LAPTOP], [LAPTOP, PHONE]] {
        let mut world = World::create();
        commit_ahead_of_download(&mut world);
        world.get_store(PHONE).put(KEY, "booked").unwrap();
        world.sync(LAPTOP);
        for peer in peers.repeat(2) {
            world.sync_peers(peer, WATCH);
        }
        let [laptop, phone, watch] = [LAPTOP, PHONE, WATCH]
            .map(|index| BTreeSet::from_iter(world.get_store(index).get(KEY).unwrap().item.get_version_ids()));
        assert_eq!([&laptop, &watch], [&phone; 2]);
    }
}

#[test]
fn replicas_converge_if_a_restore_loses_a_commit_whose_key_was_written_before_its_download() {
    // Each of four digits selects a device and the round trips after which its sync is interrupted.
    for schedule in (0..12usize.pow(4)).step_by(23) {
        let mut world = World::create();
        let backup = world.log.clone();
        commit_ahead_of_download(&mut world);
        world.sync(LAPTOP);
        world.get_store(PHONE).put(KEY, "booked").unwrap();
        if schedule % 5 < 2 {
            world.sync_peers(PHONE, [LAPTOP, WATCH][schedule % 5]);
        }
        if schedule % 7 < 4 {
            world.restore_snapshot(backup)
        } else {
            world.restore_cloud(backup)
        }
        for digit in (0..4).map(|exponent| schedule / 12usize.pow(exponent) % 12) {
            world.open_link(digit % 3);
            (0..[2, 3, 4, 9][digit / 3]).for_each(|_| _ = world.run_round_trip());
            world.disconnect(digit % 3);
        }
        world.sync_all();
        assert!(get_sorted_values(&mut world).contains(&"booked".to_owned()), "schedule {schedule}");
        let expected_count = world.log.get_item(KEY).unwrap().versions.len();
        assert_eq!(count_versions(&mut world), [expected_count; 3], "schedule {schedule}");
    }
}

#[test]
fn feed_lists_each_change_of_a_key_that_was_written_before_the_download_of_its_callers_commit() {
    for write in [Write::put(KEY, "booked"), Write::delete(KEY)] {
        let mut world = World::create();
        commit_ahead_of_download(&mut world);
        world.get_store(PHONE).save_transaction(&[write]).unwrap();
        world.sync_peers(PHONE, LAPTOP);
        world.sync(LAPTOP);
        let token = world.get_store(LAPTOP).get_change_token("").unwrap();
        let get_versions = |world: &World| world.get_store(LAPTOP).get(KEY).unwrap().item.get_version_ids();
        let mirrored_versions = get_versions(&world);
        (0..2).for_each(|_| world.sync_all());
        let page = world.get_store(LAPTOP).read_changes(&token, 100).unwrap();
        assert_eq!(page.changes.is_empty() && !page.is_reset, get_versions(&world) == mirrored_versions, "{page:?}");
    }
}

#[test]
fn write_that_precedes_the_download_of_its_callers_commit_replaces_that_commits_write() {
    type WriteKey = fn(&Store);
    let cases: [(WriteKey, &[&str]); 8] = [
        (|store| _ = store.put(KEY, "booked").unwrap(), &["booked"]),
        (|store| ["paid", "booked"].into_iter().for_each(|value| _ = store.put(KEY, value).unwrap()), &["booked"]),
        (|store| _ = store.delete(KEY).unwrap(), &[]),
        (|store| _ = store.import(&br#"{"key": "timer/oven", "value": "booked"}"#[..]).unwrap(), &["booked"]),
        (
            |store| _ = store.submit_action(Action { kind: "timer".into(), ..build_write_action("booked") }).unwrap(),
            &["booked"],
        ),
        (
            |store| {
                let report = Report { writes: build_write_action("booked").writes, ..Outcome::Succeeded.into() };
                store.report_outcome("booking", report).unwrap();
            },
            &["booked"],
        ),
        (
            |store| {
                let replaces = Some(store.get(KEY).unwrap().token);
                store.save_transaction(&[Write { replaces, ..Write::put(KEY, "token") }]).unwrap();
            },
            &["booking", "token"],
        ),
        (
            |store| {
                let caller = Arc::new(Caller::with_name(b"other", 16));
                store.import_as(Some(caller), &br#"{"key": "timer/oven", "value": "other"}"#[..]).unwrap();
            },
            &["booking", "other"],
        ),
    ];
    for ((write_key, expected), restarts) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut world = World::create();
        world.get_store(PHONE).put(KEY, "planned").unwrap();
        commit_ahead_of_download(&mut world);
        world.sync(LAPTOP);
        restarts.then(|| world.restart_device(PHONE));
        write_key(world.get_store(PHONE));
        restarts.then(|| world.restart_device(PHONE));
        world.sync(PHONE);
        world.get_store(PHONE).compact().unwrap();
        world.sync_peers(PHONE, LAPTOP);
        for index in [PHONE, LAPTOP] {
            assert_eq!(world.get_store(index).get(KEY).unwrap().item.versions.len(), expected.len());
        }
        assert_eq!(get_sorted_values(&mut world), expected);
        assert_eq!(count_versions(&mut world), [expected.len(); 3]);
    }
}

#[test]
fn forbidden_write_that_precedes_the_download_keeps_its_callers_commit() {
    for write in [Write::put(KEY, "forbidden"), Write::delete(KEY)] {
        let mut world = World::create();
        commit_ahead_of_download(&mut world);
        world.get_store(PHONE).save_transaction(&[write]).unwrap();
        world.set_policy(r#"{"writers": {"timer/": {"members": ["nobody"]}}}"#);
        assert!(get_sorted_values(&mut world).contains(&"booking".to_owned()));
    }
}

#[test]
fn write_that_precedes_the_download_replaces_the_commit_when_a_peer_relays_its_successor() {
    let mut world = World::create();
    commit_ahead_of_download(&mut world);
    world.get_store(PHONE).put(KEY, "booked").unwrap();
    world.sync_peers(PHONE, WATCH);
    world.get_store(WATCH).put(KEY, "paid").unwrap();
    world.sync(WATCH);
    assert_eq!(world.log.get_item(KEY).unwrap().versions.len(), 1);
    assert_eq!(get_sorted_values(&mut world), ["paid"]);
    assert_eq!(world.log.list_items("\0overwrites/", None, 1).unwrap(), []);
}

/// `deleter` deletes the absent [`KEY`] in an action, and `writer` then puts it with an earlier read. Each is the name
/// of a caller, or `None` for the handle. Returns the number of live versions.
fn put_after_delete_of_absent_key(kind: &str, deleter: Option<&str>, writer: Option<&str>) -> usize {
    let build_caller = |name: &str| Arc::new(Caller::with_name(name.as_bytes(), 16));
    let mut world = World::create();
    let token = world.get_store(PHONE).get(KEY).unwrap().token;
    let delete = Action { writes: vec![ActionWrite { key: KEY.into(), value: None }], ..Action::new("clear", kind) };
    world.get_store(PHONE).submit_action_as(deleter.map(build_caller), delete).unwrap();
    world.sync(PHONE);
    world.restart_device(PHONE);
    world.get_store(PHONE).submit_action_as(writer.map(build_caller), build_action(kind, token)).unwrap();
    let [version_count, ..] = count_versions(&mut world);
    ["clear", "set"].into_iter().for_each(|request_id| assert_committed(&world.get_status(PHONE, request_id)));
    version_count
}

#[test]
fn write_with_a_read_of_an_absent_key_supersedes_only_the_deletes_of_its_callers_actions() {
    for kind in ["timer", "gated"] {
        for deleter in [None, Some("planner"), Some("editor")] {
            for writer in [None, Some("planner")] {
                let expected_count = if deleter == writer { 1 } else { 2 };
                let version_count = put_after_delete_of_absent_key(kind, deleter, writer);
                assert_eq!(version_count, expected_count, "{kind}: {deleter:?}, then {writer:?}");
            }
        }
    }
}
