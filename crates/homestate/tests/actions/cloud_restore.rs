//! Decisions whose reply and whose log entry reach a device separately.

use homestate::{
    Exchange, ReadToken,
    action::{Action, ActionWrite, Executor, Outcome, Reason},
};
use homestate_core::{log::LogSource, view::ItemView, wire::Message};

use crate::world::*;

/// Delivers the gate's replies to the laptop, and drops the log that follows them.
fn deliver_only_replies(world: &mut World) {
    let mut messages = world.take_cloud_messages(LAPTOP);
    messages.retain(|message| !matches!(message, Message::Log(_)));
    world.step_device(LAPTOP, messages);
}

#[test]
fn writes_of_a_lost_commit_apply_once_whether_or_not_another_device_has_them() {
    for is_downloaded_by_phone in [false, true] {
        let mut world = World::create();
        let backup = world.log.clone();
        world.connect(LAPTOP);
        let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
        world.get_store(LAPTOP).submit_action(Action { writes, ..Action::new("trip", "book") }).unwrap();
        world.step_device(LAPTOP, Vec::new());
        deliver_only_replies(&mut world);
        world.disconnect(LAPTOP);
        if is_downloaded_by_phone {
            world.sync(PHONE);
        }
        world.restore_snapshot(backup);
        [LAPTOP, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_store(WATCH).get_restore_hold().unwrap(), None);

        [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
        let item = world.get_store(WATCH).get("trip/17").unwrap().item;
        let versions: Vec<_> = item.versions.iter().map(|live| live.version).collect();
        assert_eq!(item.versions[0].device, get_device_id(LAPTOP));
        assert_eq!((versions.len(), &versions), (1, &world.get_status(WATCH, "trip").write_versions));
        assert_eq!(world.get_store(WATCH).get_restore_hold().unwrap(), None);
    }
}

#[test]
fn writes_of_large_lost_commits_take_several_rounds_and_precede_the_next_decision() {
    let mut world = World::create();
    let backup = world.log.clone();
    let reads = vec![world.get_store(PHONE).get("photo/4/6").unwrap().token];
    for group in 0..5 {
        let build_write =
            |index| ActionWrite { key: format!("photo/{group}/{index}"), value: Some(vec![1; 1_000_000].into()) };
        let action = Action { writes: (0..7).map(build_write).collect(), ..Action::new(group.to_string(), "book") };
        world.get_store(LAPTOP).submit_action(action).unwrap();
        world.open_link(LAPTOP);
        world.step_device(LAPTOP, Vec::new());
        (0..3).for_each(|_| deliver_only_replies(&mut world));
        assert_committed(&world.get_status(LAPTOP, &group.to_string()));
    }
    world.disconnect(LAPTOP);
    world.restore_snapshot(backup);
    assert_held(&world.submit_and_sync(PHONE, Action { reads, ..Action::new("trip", "book") }), Reason::CloudRestored);
    [LAPTOP, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));

    assert!(world.log.read_records(0, usize::MAX).unwrap().iter().all(|record| !record.is_oversized()));
    assert_eq!(world.log.list_items("photo/", None, usize::MAX).unwrap().len(), 35);
    assert_refused(&world.get_status(PHONE, "trip"), Reason::StaleRead);
}

#[test]
fn action_that_was_sent_before_a_rewind_is_decided_when_the_hold_ends() {
    let mut world = World::create();
    let backup = world.log.clone();
    // Compaction keeps these writes from returning, so the new log stays shorter than the lost one.
    (0..100).for_each(|_| _ = world.get_store(PHONE).put("counter", "value").unwrap());
    world.sync(PHONE);
    world.log.compact().unwrap();
    world.sync(LAPTOP);
    world.restore_snapshot(backup);
    world.submit(LAPTOP, Action::new("trip", "book"));
    world.connect(LAPTOP);
    assert_held(&world.get_status(LAPTOP, "trip"), Reason::CloudRestored);
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    assert_committed(&world.get_status(LAPTOP, "trip"));
}

#[test]
fn refusal_by_another_instance_of_the_store_is_known_before_its_record_arrives() {
    let mut world = World::create();
    world.submit(LAPTOP, Action::new("trip", "book"));
    let backup = world.take_backup(LAPTOP);
    assert_refused(&world.get_store(LAPTOP).cancel_action("trip").unwrap(), Reason::Cancelled);
    world.sync(LAPTOP);
    world.reopen_device(LAPTOP, Some(&backup));
    world.open_link(LAPTOP);
    world.step_device(LAPTOP, Vec::new());
    deliver_only_replies(&mut world);
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::Cancelled);
}

#[test]
fn superseded_write_that_returns_after_a_restore_makes_no_key_read_stale() {
    let mut world = World::create();
    let (backup, mut knowledge) = (world.log.clone(), world.log.get_knowledge().unwrap());
    world.get_store(PHONE).put("rule", "old").unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    // A rewound device that has compacted the old version lists only its successor.
    knowledge.unpositioned.insert(world.get_store(LAPTOP).put("rule", "new").unwrap());
    world.sync(LAPTOP);
    world.restore_cloud(backup);
    [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    let reads = vec![ReadToken::for_item(&world.log.get_item("rule").unwrap(), knowledge)];
    assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("trip", "book") }));
}

#[test]
fn lost_commit_keeps_an_idempotency_key_that_a_failed_action_had_before() {
    let mut world = World::create();
    let build_trip = |request_id| Action {
        idempotency_key: Some("trip".into()),
        executor: Executor::Device,
        ..Action::new(request_id, "book")
    };
    world.effect_outcome = Some(Outcome::Failed);
    assert_eq!(world.submit_and_sync(LAPTOP, build_trip("failed")).outcome, Some(Outcome::Failed));
    world.effect_outcome = Some(Outcome::Succeeded);
    let backup = world.log.clone();
    world.connect(LAPTOP);
    world.get_store(LAPTOP).submit_action(build_trip("lost")).unwrap();
    world.step_device(LAPTOP, Vec::new());
    deliver_only_replies(&mut world);
    assert!(world.run_effects(LAPTOP));
    world.restore_snapshot(backup);
    world.sync_all();
    assert_refused(&world.submit_and_sync(PHONE, build_trip("repeated")), Reason::Duplicate);
}

#[test]
fn action_write_from_the_lost_log_is_flagged_for_a_delete_that_the_restored_log_purged() {
    for is_submitted_before_restore in [true, false] {
        let mut world = World::create();
        world.log.retained_tombstone_count = Some(0);
        let backup = world.log.clone();
        // The laptop's cursor stays above every position of the restored log.
        (0..200).for_each(|_| _ = world.get_store(PHONE).put("counter", "value").unwrap());
        world.sync(PHONE);
        world.sync(LAPTOP);
        let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
        let reads = vec![world.get_store(LAPTOP).get("trip/17").unwrap().token];
        let action = Action { reads, writes, ..Action::new("trip", "book") };
        if is_submitted_before_restore {
            world.submit(LAPTOP, action.clone());
        }
        world.restore_snapshot(backup);
        world.get_store(WATCH).delete("trip/17").unwrap();
        [WATCH, WATCH, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_store(WATCH).get("trip/17").unwrap().item.versions, [], "the tombstone was not purged");
        assert_committed(&world.submit_and_sync(LAPTOP, action));
        assert!(world.log.get_item("trip/17").unwrap().is_conflict(), "{is_submitted_before_restore}");
    }
}

#[test]
fn commit_after_the_hold_applies_its_writes_once_although_the_clock_went_backward() {
    let mut world = World::create();
    let build_trip = |key: &str| Action {
        writes: vec![ActionWrite { key: key.into(), value: Some("booked".into()) }],
        ..Action::new(key, "book")
    };
    let backup = world.log.clone();
    world.connect(LAPTOP);
    world.get_store(LAPTOP).submit_action(build_trip("lost")).unwrap();
    world.step_device(LAPTOP, Vec::new());
    deliver_only_replies(&mut world);
    world.restore_snapshot(backup);
    [PHONE, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    // The hold has ended, and the watch still sees it.
    assert_eq!(world.get_store(WATCH).get_restore_hold().unwrap(), Some(vec![get_device_id(LAPTOP)]));
    world.now_ms -= 2_000;
    assert_committed(&world.submit_and_sync(WATCH, build_trip("later")));
    assert_eq!(world.get_store(WATCH).get("later").unwrap().item.versions.len(), 1);
}

#[test]
fn action_that_expired_before_the_hold_is_refused_although_the_clock_went_backward() {
    let mut world = World::create();
    // The reply gives the laptop a reading of the gate's clock.
    world.submit_and_sync(LAPTOP, Action::new("earlier", "book"));
    world.submit(LAPTOP, Action { expires_in_s: Some(1), ..Action::new("trip", "book") });
    world.advance_time(2_000);
    world.restore_snapshot(world.log.clone());
    world.now_ms -= 2_000;
    [PHONE, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::Expired);
}

#[test]
fn cloud_sync_does_not_complete_with_a_lost_log_that_a_peer_delivers_after_hello() {
    let mut world = World::create();
    let backup = world.log.clone();
    (0..20).for_each(|index| world.put_from_cloud(&format!("lost/{index}"), "value"));
    world.sync(PHONE);
    world.restore_snapshot(backup);
    world.open_link(LAPTOP);
    world.devices[LAPTOP].link.as_mut().unwrap().exchange.request_sync();
    world.step_device(LAPTOP, Vec::new());
    let mut replies = world.take_cloud_messages(LAPTOP);
    replies.retain(|message| !matches!(message, homestate_core::wire::Message::Log(_)));
    world.sync_peers(LAPTOP, PHONE);
    world.step_device(LAPTOP, replies);
    assert!(!world.devices[LAPTOP].link.as_ref().unwrap().is_sync_complete);
}

#[test]
fn peer_sync_fails_if_the_logs_diverge_after_hello() {
    let mut world = World::create();
    let backup = world.log.clone();
    world.put_from_cloud("lost", "value");
    world.sync(PHONE);
    world.restore_cloud(backup);
    let [mut phone, mut laptop] = [LAPTOP, PHONE].map(|peer| Exchange::for_peer(get_device_id(peer)));
    let hello = phone.run_step(world.get_store(PHONE), Vec::new(), usize::MAX).messages;
    let welcome = laptop.run_step(world.get_store(LAPTOP), hello, usize::MAX).messages;
    let lost_log = phone.run_step(world.get_store(PHONE), welcome, usize::MAX).messages;
    world.put_from_cloud("restored", "value");
    world.sync(LAPTOP);
    let error = laptop.run_step(world.get_store(LAPTOP), lost_log, usize::MAX).error;
    assert!(error.is_some_and(|error| error.to_string().contains("the cloud was restored")));
}

#[test]
fn store_that_a_restore_does_not_await_uploads_its_lost_decision() {
    let mut world = World::create_with_shares([0; 3]);
    let (earlier_store, backup) = (world.take_backup(PHONE), world.log.clone());
    // The restored log stays shorter than the position of the decision.
    (0..100).for_each(|index| world.put_from_cloud(&index.to_string(), "lost"));
    world.submit(PHONE, build_booking("trip", 300));
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    let mut replies = world.take_cloud_messages(PHONE);
    replies.retain(|message| !message.is_download());
    world.step_device(PHONE, replies);
    assert_committed(&world.get_status(PHONE, "trip"));

    world.advance_time(1);
    world.restore_snapshot(backup);
    let later_store = world.take_backup(PHONE);
    world.reopen_device(PHONE, Some(&earlier_store));
    (0..2).for_each(|_| world.sync_all());
    // The report of the earlier store ends the hold.
    let ledger = homestate_core::escrow::list_ledgers(&mut world.log).unwrap().remove(0);
    let holder = ledger.get_active_account(get_device_id(PHONE)).unwrap().holder;
    let id = homestate_core::restore::get_restore_id(&mut world.log).unwrap();
    let report = homestate_core::request::Request::Restore(homestate_core::restore::Request::Report { id, holder });
    world.connect(PHONE);
    world.devices[PHONE].link.as_mut().unwrap().exchange.send_request(report);
    world.deliver_messages();
    assert_eq!(world.get_store(PHONE).get_restore_hold().unwrap(), None);
    world.reopen_device(PHONE, Some(&later_store));
    world.sync(PHONE);
    assert_eq!(world.get_budget().spent, 300);
}
