//! Writes whose read is of a newer replica, of a lost log, from before an erasure or a purge, or of a leaf.

use homestate::{LeafSubscription, PageRequest};
use homestate_core::{
    contract::{self, ContestedCause},
    erasure,
    request::{Request, Response},
};

use super::*;

/// Commits an action of the phone that reads and writes [`KEY`].
fn commit_increment(world: &mut World, request_id: &'static str) {
    let reads = vec![world.get_store(PHONE).get(KEY).unwrap().token];
    assert_committed(&world.submit_and_sync(PHONE, Action { reads, ..build_write_action(request_id) }));
}

fn get_contested_causes<const N: usize>(world: &mut World, request_ids: [&str; N]) -> [Option<ContestedCause>; N] {
    (0..2).for_each(|_| world.sync_all());
    request_ids.map(|request_id| world.get_status(PHONE, request_id).contested_cause)
}

#[test]
fn read_of_a_newer_replica_contests_no_commit_that_it_has_seen() {
    for has_new_leader in [false, true] {
        let mut world = World::create();
        commit_increment(&mut world, "first");
        world.sync(LAPTOP);
        has_new_leader.then(|| world.change_leader());
        commit_increment(&mut world, "second");
        let action = build_action("gated", world.get_store(PHONE).get(KEY).unwrap().token);
        assert_committed(&world.submit_and_sync(LAPTOP, action));
        assert_eq!(get_contested_causes(&mut world, ["first", "second"]), [None; 2]);
    }
}

#[test]
fn put_with_the_token_of_a_newer_replica_contests_no_commit_that_both_have_seen() {
    for has_new_leader in [false, true] {
        let mut world = World::create();
        commit_increment(&mut world, "first");
        world.sync(LAPTOP);
        has_new_leader.then(|| world.change_leader());
        world.put_from_cloud("unrelated", "value");
        world.sync(PHONE);
        let write = Write::put(KEY, "token").with_replaces(world.get_store(PHONE).get(KEY).unwrap().token);
        world.get_store(LAPTOP).save_transaction(&[Write::put(KEY, "draft"), write]).unwrap();
        assert_eq!(get_contested_causes(&mut world, ["first"]), [None]);
    }
}

#[test]
fn write_with_the_token_of_a_newer_replica_contests_only_the_commits_that_its_reader_had_not_seen() {
    for (is_service, has_new_leader, has_seen_commit) in (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits & 4 > 0)) {
        for write in [Write::put(KEY, "second"), Write::delete(KEY)] {
            let mut world = World::create();
            world.put_from_cloud(KEY, "first");
            world.sync_all();
            has_new_leader.then(|| world.change_leader());
            world.put_from_cloud("unrelated", "value");
            world.sync(WATCH);
            let reads = vec![world.get_store(PHONE).get(KEY).unwrap().token];
            let action = Action { reads, ..Action::new("cook", "gated") };
            match is_service {
                true => drop(world.send_request(contract::Request::SubmitAction(action)).unwrap()),
                false => assert_committed(&world.submit_and_sync(PHONE, action)),
            }
            has_seen_commit.then(|| world.sync(WATCH));
            let write = write.with_replaces(world.get_store(WATCH).get(KEY).unwrap().token);
            world.get_store(LAPTOP).save_transaction(&[Write::put("note", "text"), write]).unwrap();
            let expected = (!has_seen_commit).then_some(ContestedCause::Write);
            assert_eq!(get_contested_causes(&mut world, ["cook"]), [expected], "{is_service}, {has_new_leader}");
        }
    }
}

#[test]
fn token_of_a_newer_replica_covers_neither_another_write_nor_a_commit_of_another_log() {
    for is_restored in [false, true] {
        let mut world = World::create();
        world.put_from_cloud(KEY, "first");
        world.sync_all();
        let backup = world.log.clone();
        let commit_action = |world: &mut World| {
            let reads = vec![world.get_store(PHONE).list("timer/").unwrap().token];
            assert_committed(&world.submit_and_sync(PHONE, Action { reads, ..Action::new("cook", "gated") }));
        };
        (!is_restored).then(|| commit_action(&mut world));
        (0..200).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
        let token = ReadToken::for_item(&world.log.get_item(KEY).unwrap(), world.log.get_read_point().unwrap());
        let mut writes = vec![Write::put(KEY, "second").with_replaces(token)];
        if is_restored {
            world.restore_snapshot(backup);
            (0..2).for_each(|_| world.sync_all());
            commit_action(&mut world);
        } else {
            writes.push(Write::put("timer/egg", "5 min"));
        }
        world.get_store(LAPTOP).save_transaction(&writes).unwrap();
        assert_ne!(get_contested_causes(&mut world, ["cook"]), [None], "{is_restored}");
    }
}

#[test]
fn read_of_a_lost_log_contests_no_commit_before_the_fork() {
    let mut world = World::create();
    commit_increment(&mut world, "first");
    world.sync_all();
    let backup = world.log.clone();
    world.put_from_cloud("unrelated", "value");
    world.sync(LAPTOP);
    world.submit(LAPTOP, build_action("gated", world.get_store(LAPTOP).get(KEY).unwrap().token));
    world.restore_snapshot(backup);
    world.sync_all();
    assert_eq!(get_contested_causes(&mut world, ["first"]), [None]);
    assert_eq!(get_sorted_values(&mut world), ["20 min"]);
}

#[test]
fn put_with_a_listing_of_a_lost_log_supersedes_what_that_returned() {
    let mut world = World::create();
    world.put_from_cloud(KEY, "kept");
    let backup = world.log.clone();
    world.put_from_cloud(KEY, "lost");
    world.sync(LAPTOP);
    let token = world.get_store(LAPTOP).list("timer/").unwrap().token;
    world.restore_snapshot(backup);
    (0..2).for_each(|_| world.sync_all());
    world.put_from_cloud(KEY, "unseen");
    world.sync(LAPTOP);
    world.get_store(LAPTOP).save_write(Write::put(KEY, "edited").with_replaces(token)).unwrap();
    assert_eq!(get_sorted_values(&mut world), ["edited", "unseen"]);
}

#[test]
fn success_write_supersedes_what_a_newer_replica_has_returned() {
    for (is_listing, executor, reporter) in [
        (true, Executor::Device, None),
        (false, Executor::Device, None),
        (true, Executor::None, Some(LAPTOP)),
        (true, Executor::None, Some(PHONE)),
    ] {
        let mut world = World::create();
        create_conflict(&mut world);
        let phone = world.get_store(PHONE);
        let token = if is_listing { phone.list("timer/").unwrap().token } else { phone.get(KEY).unwrap().token };
        let mut action = Action { executor, ..build_action("gated", token) };
        action.writes_on_success = std::mem::take(&mut action.writes);
        world.get_store(LAPTOP).submit_action(action).unwrap();
        // The effect runs ahead of the download.
        world.open_link(LAPTOP);
        world.step_device(LAPTOP, Vec::new());
        let mut replies = world.take_cloud_messages(LAPTOP);
        replies.retain(|message| !message.is_download());
        world.step_device(LAPTOP, replies);
        assert_eq!(world.run_effects(LAPTOP), reporter.is_none());
        world.disconnect(LAPTOP);
        world.sync(PHONE);
        reporter
            .into_iter()
            .for_each(|index| _ = world.get_store(index).report_outcome("set", Outcome::Succeeded.into()).unwrap());
        assert_eq!(get_sorted_values(&mut world), ["20 min"], "{is_listing}, {reporter:?}");
    }
}

fn erase_timers(world: &mut World) {
    let request = Request::Erasure(erasure::Request::Erase { id: 1, prefix: "timer/".into() });
    while world.send_as_operator(request.clone()).unwrap() != Response::Erasure(erasure::Response::Erased) {}
    world.sync_all();
}

#[test]
fn put_from_a_listing_before_an_erasure_is_flagged() {
    for has_token in [true, false] {
        let mut world = World::create();
        world.put_from_cloud(KEY, "erased");
        world.sync(LAPTOP);
        let token = world.get_store(LAPTOP).list("timer/").unwrap().token;
        erase_timers(&mut world);
        world
            .get_store(LAPTOP)
            .save_write(Write::put(KEY, "edited").with_replaces(has_token.then_some(token)))
            .unwrap();
        assert_eq!(count_versions(&mut world), [2; 3]);
    }
}

#[test]
fn new_key_of_a_named_caller_is_no_conflict_after_a_purge_or_an_erasure() {
    for is_erasure in [false, true] {
        let mut world = World::create();
        world.log.retained_tombstone_count = Some(0);
        world.get_store(PHONE).delete("timer/old").unwrap();
        (0..3).for_each(|_| world.sync_all());
        assert!(homestate_core::system::get_purge_horizon(&mut world.log).unwrap() > 0);
        is_erasure.then(|| erase_timers(&mut world));
        let (caller, line) = (Caller::with_name(b"planner", 16), br#"{"key": "timer/oven", "value": "new"}"#);
        world.get_store(LAPTOP).import_as(Some(caller.into()), &line[..]).unwrap();
        assert_eq!(count_versions(&mut world), [1; 3]);
    }
}

fn enroll_leaf(world: &mut World, prefix: &str) -> usize {
    let leaf = world.enroll_store(Some(LeafSubscription::for_prefixes([prefix])));
    world.sync(leaf);
    leaf
}

#[test]
fn export_and_conflicts_of_a_leaf_are_no_read_of_the_keys_that_it_lacks() {
    let mut world = World::create();
    create_conflict(&mut world);
    world.put_from_cloud("rule/seat", "aisle");
    let (leaf, caller) = (enroll_leaf(&mut world, "rule/"), Arc::new(Caller::with_name(b"planner", 16)));
    world.get_store(leaf).export_as(Some(caller.clone()), Vec::new()).unwrap();
    let token = world.get_store(leaf).list_conflicts("", &PageRequest::default()).unwrap().token;
    world.get_store(leaf).subscribe_prefix("timer/").unwrap();
    (0..2).for_each(|_| world.sync(leaf));
    let store = world.get_store(leaf);
    let lines = br#"{"key": "timer/oven", "value": "unread"} {"key": "rule/seat", "value": "window"}"#;
    store.import_as(Some(caller), &lines[..]).unwrap();
    assert!(store.save_write(Write::put(KEY, "token").with_replaces(token)).is_err());
    assert!(!store.get("rule/seat").unwrap().item.is_conflict());
    assert_eq!(get_sorted_values(&mut world), ["10 min", "5 min", "unread"]);
}

#[test]
fn token_of_one_page_of_conflicts_resolves_none_of_another() {
    let mut world = World::create();
    create_conflict(&mut world);
    ["first", "second"].into_iter().for_each(|value| world.put_from_cloud("alarm", value));
    world.sync(PHONE);
    let phone = world.get_store(PHONE);
    let page = phone.list_conflicts("", &PageRequest { after_key: None, limit: Some(1) }).unwrap();
    assert!(phone.save_write(Write::put(KEY, "unread").with_replaces(page.token)).is_err());
    let whole = phone.list_conflicts("", &PageRequest::default()).unwrap();
    phone.save_write(Write::put(KEY, "resolved").with_replaces(whole.token)).unwrap();
    assert_eq!(get_sorted_values(&mut world), ["resolved"]);
}

#[test]
fn leaf_accepts_its_own_token_after_it_has_dropped_the_actor_of_that_version() {
    let mut world = World::create();
    world.get_store(LAPTOP).put(KEY, "read").unwrap();
    world.sync(LAPTOP);
    let leaf = enroll_leaf(&mut world, "timer/");
    let token = world.get_store(leaf).get(KEY).unwrap().token;
    for index in 0..600 {
        world.restart_device(LAPTOP);
        world.get_store(LAPTOP).put(&if index == 0 { KEY.into() } else { format!("note/{index}") }, "unseen").unwrap();
        if index % 100 == 99 {
            [LAPTOP, leaf].into_iter().for_each(|index| world.sync(index));
        }
    }
    world.get_store(leaf).save_write(Write::put(KEY, "edited").with_replaces(token)).unwrap();
    assert_eq!(get_sorted_values(&mut world), ["edited", "unseen"]);
}

#[test]
fn a_handle_keeps_a_version_that_follows_its_failed_export() {
    let mut world = World::create();
    world.put_from_cloud(KEY, "exported");
    world.sync(PHONE);
    assert!(world.get_store(PHONE).export(&mut [0; 20][..]).is_err());
    world.sync(LAPTOP);
    world.get_store(LAPTOP).put(KEY, "unseen").unwrap();
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    world.get_store(PHONE).put(KEY, "edited").unwrap();
    assert_eq!(get_sorted_values(&mut world), ["edited", "unseen"]);
}
