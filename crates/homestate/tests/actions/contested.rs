//! A device and the authority agree on which commits are contested.

mod large_watches;
mod retention;
mod undetected_copies;

use homestate::{
    Exchange,
    action::{Action, ActionId, ActionWrite, Executor, Outcome},
};
use homestate_core::contract::{ContestedCause, Request};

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
        // The authority has compared the edit that the download omits.
        let device_cause = if is_compacted { ContestedCause::Unverifiable } else { ContestedCause::Write };
        for (request_id, cause) in [("trip", device_cause), ("service", ContestedCause::Write)] {
            let status = world.get_status(LAPTOP, request_id);
            let expected = (is_concurrent, is_concurrent.then_some(cause));
            assert_eq!((status.contested, status.contested_cause), expected, "{request_id} {is_compacted}");
        }
    }
}

#[test]
fn omitted_edit_contests_in_the_first_download_after_a_cloud_restore() {
    for flags in 0..8 {
        let [is_concurrent, is_leaf, has_only_reply] = [1, 2, 4].map(|flag| flags & flag != 0);
        let mut world = World::create();
        let index =
            if is_leaf { world.enroll_store(Some(homestate::LeafSubscription::for_prefixes([""]))) } else { LAPTOP };
        world.get_store(PHONE).put("rule/flights", "any").unwrap();
        (0..2).for_each(|_| world.sync_all());
        let build_action = |world: &World, request_id: &str, key: &str| Action {
            reads: vec![world.get_store(index).get(key).unwrap().token],
            ..Action::new(request_id, "book")
        };
        assert_committed(&world.submit_and_sync(index, build_action(&world, "trip", "rule/flights")));
        if is_concurrent {
            world.get_store(PHONE).put("rule/flights", "no red-eye").unwrap();
        }
        let backup = world.log.clone();
        // The restore loses a commit that the device has downloaded, or of which it has only the gate's reply.
        world.submit(index, build_action(&world, "lost", "other"));
        if has_only_reply {
            world.open_link(index);
            world.step_device(index, Vec::new());
            let mut replies = world.take_cloud_messages(index);
            replies.retain(|message| !message.is_download());
            world.step_device(index, replies);
            world.disconnect(index);
        } else {
            world.sync(index);
        }
        assert_committed(&world.get_status(index, "lost"));
        world.restore_snapshot(backup);
        let request = homestate_core::request::Request::Restore(homestate_core::restore::Request::OverrideHold);
        world.send_as_operator(request).unwrap();
        (0..2).for_each(|_| world.sync(PHONE));
        for (key, value) in [("rule/flights", "no red-eye, please"), ("note", "first"), ("note", "second")] {
            world.get_store(PHONE).put(key, value).unwrap();
            world.sync(PHONE);
        }
        world.log.compact().unwrap();
        (0..3).for_each(|_| world.sync(index));
        assert_eq!(world.get_status(index, "trip").contested, is_concurrent, "{is_leaf} {has_only_reply}");
    }
}

#[test]
fn repeated_delete_contests_the_read_of_an_absent_key_only_after_a_concurrent_put() {
    for (is_concurrent, is_overwritten) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::create();
        world.get_store(PHONE).put("rule", "any").unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        if is_overwritten {
            world.get_store(LAPTOP).put("rule", "no red-eye").unwrap();
            world.sync(LAPTOP);
        }
        world.get_store(LAPTOP).delete("rule").unwrap();
        world.sync(LAPTOP);
        world.get_store(LAPTOP).compact().unwrap();
        let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
        assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("trip", "book") }));
        if is_concurrent {
            world.get_store(PHONE).put("rule", "concurrent").unwrap();
            world.sync(PHONE);
        }
        world.get_store(PHONE).delete("rule").unwrap();
        for value in ["first", "second"] {
            world.get_store(PHONE).put("note", value).unwrap();
            world.sync(PHONE);
        }
        world.log.compact().unwrap();
        world.restart_device(LAPTOP);
        world.sync(LAPTOP);
        assert_eq!(world.get_status(LAPTOP, "trip").contested, is_concurrent, "{is_overwritten}");
    }
}

#[test]
fn omitted_edit_contests_although_the_process_ended_before_it_checked_the_download() {
    for (is_concurrent, is_checked) in [(true, false), (false, false), (false, true)] {
        let mut world = World::create();
        world.get_store(PHONE).put("rule/flights", "any").unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.submit_and_sync(LAPTOP, build_reading_action(&world, "trip", "book", "rule/")));
        if is_concurrent {
            world.get_store(PHONE).put("rule/flights", "no red-eye").unwrap();
        }
        world.sync(PHONE);
        world.get_store(PHONE).put("rule/flights", "no red-eye, please").unwrap();
        world.sync(PHONE);
        world.log.compact().unwrap();
        if !is_checked {
            // Without access to its guard, a process stores the download and runs no step of its actions.
            world.devices[LAPTOP].store = world.take_backup(LAPTOP);
        }
        world.sync(LAPTOP);
        if is_checked {
            world.get_store(LAPTOP).compact().unwrap();
        }
        world.restart_device(LAPTOP);
        world.sync(LAPTOP);
        assert_eq!(world.get_status(LAPTOP, "trip").contested, is_concurrent, "{is_checked}");
    }
}

#[test]
fn report_does_not_move_a_local_commit_behind_a_later_write() {
    let mut world = World::create();
    let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
    assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("oven", "timer") }));
    world.sync(PHONE);
    world.get_store(PHONE).put("rule", "later").unwrap();
    world.sync(PHONE);
    world.get_store(LAPTOP).report_outcome("oven", homestate::action::Outcome::Succeeded.into()).unwrap();
    world.sync(LAPTOP);
    assert!(!world.get_status(LAPTOP, "oven").contested);
}

#[test]
fn submitters_write_contests_only_if_it_precedes_the_receipt_of_the_decision() {
    for is_concurrent in [true, false] {
        let mut world = World::create();
        let action = Action {
            fresh_from: vec![get_device_id(PHONE)],
            writes: vec![homestate::action::ActionWrite { key: "rule/last".into(), value: Some("trip".into()) }],
            ..build_reading_action(&world, "trip", "book", "rule/")
        };
        world.submit_and_sync(LAPTOP, action);
        world.sync(PHONE);
        if !is_concurrent {
            world.sync(LAPTOP);
        }
        world.get_store(LAPTOP).put("rule/flights", "no red-eye").unwrap();
        (0..2).for_each(|_| world.sync_all());
        let status = world.get_status(PHONE, "trip");
        assert_committed(&status);
        assert_eq!(status.contested, is_concurrent);
    }
}

#[test]
fn edit_of_a_conflict_contests_only_if_its_device_lacked_the_commit() {
    for case in 0..16 {
        let [has_commit, is_named, is_restarted, has_tombstone] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut world = World::create();
        for index in [LAPTOP, PHONE, WATCH] {
            world.get_store(index).put("rule/seat", index.to_string()).unwrap();
        }
        if has_tombstone {
            world.get_store(WATCH).delete("rule/seat").unwrap();
        }
        (0..2).for_each(|_| world.sync_all());
        let action = Action { accept_conflicts: true, ..build_reading_action(&world, "trip", "book", "rule/") };
        assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
        world.send_request(Request::SubmitAction(Action { request_id: "service".into(), ..action })).unwrap();
        if has_commit {
            world.sync(PHONE);
        }
        if is_restarted {
            world.restart_device(PHONE);
        }
        let edit = |transaction: &mut homestate::StoreTransaction<'_>| {
            if is_named {
                transaction.set_caller(homestate::Caller::with_name(b"editor", 16).into());
            }
            transaction.save_transaction(&[homestate::Write::put("rule/seat", "middle")])
        };
        world.get_store(PHONE).write(edit).unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        for request_id in ["trip", "service"] {
            assert_eq!(world.get_status(LAPTOP, request_id).contested, !has_commit, "{request_id} in case {case}");
        }
    }
}

#[test]
fn write_contests_a_commit_from_a_peer_only_if_it_preceded_the_delivery() {
    for (writer, is_concurrent) in [(LAPTOP, false), (WATCH, false), (LAPTOP, true), (WATCH, true)] {
        for returns_by_peer in [true, false] {
            let mut world = World::create();
            let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
            assert_committed(&world.submit(PHONE, Action { reads, ..Action::new("wake", "timer") }));
            if is_concurrent {
                world.get_store(writer).put("rule/early", "yes").unwrap();
            }
            world.sync_peers(PHONE, LAPTOP);
            world.sync_peers(LAPTOP, WATCH);
            let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
            assert_committed(&world.submit(PHONE, Action { reads, ..Action::new("unseen", "timer") }));
            world.restart_device(writer);
            world.get_store(writer).put("rule/late", "yes").unwrap();
            if returns_by_peer {
                world.sync_peers(writer, PHONE);
            }
            [writer, PHONE].into_iter().for_each(|index| world.sync(index));
            let flags = ["wake", "unseen"].map(|request_id| world.get_status(PHONE, request_id).contested);
            assert_eq!(flags, [is_concurrent, true], "{writer} {returns_by_peer}");
        }
    }
}

/// Commits a local action of the phone that has listed `rule/`.
fn commit_timer(world: &mut World, request_id: &str) {
    let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
    assert_committed(&world.submit(PHONE, Action { reads, ..Action::new(request_id, "timer") }));
}

/// A write or a crash could come between two transactions.
#[test]
fn commit_from_a_peer_is_acknowledged_in_the_transaction_that_stores_it() {
    let mut world = World::create();
    commit_timer(&mut world, "wake");
    let (phone, laptop) = (world.get_store(PHONE), world.get_store(LAPTOP));
    let [mut sender, mut receiver] = [laptop, phone].map(|peer| Exchange::for_peer(peer.get_principal().device));
    let (mut messages, mut commit_counts) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        messages = sender.run_step(phone, messages, usize::MAX).messages;
        let previous_count = *laptop.watch_commits().borrow();
        // A step with output would also record its transfer.
        commit_counts.push(receiver.run_step(laptop, messages, 0).handled_commit_count - previous_count);
        messages = receiver.run_step(laptop, Vec::new(), usize::MAX).messages;
    }
    assert_committed(&world.get_status(LAPTOP, "wake"));
    assert_eq!(commit_counts.into_iter().max(), Some(1));
    laptop.put("rule/late", "yes").unwrap();
    world.sync_peers(PHONE, LAPTOP);
    assert!(!world.get_status(PHONE, "wake").contested);
}

#[test]
fn gated_write_contests_a_commit_from_a_peer_only_if_its_submission_preceded_the_delivery() {
    for is_restarted in [false, true] {
        let mut world = World::create();
        commit_timer(&mut world, "seen");
        world.sync_peers(PHONE, LAPTOP);
        if is_restarted {
            world.restart_device(LAPTOP);
        }
        let writes = vec![ActionWrite { key: "rule/quiet".into(), value: Some("21:00".into()) }];
        world.submit(LAPTOP, Action { writes, ..Action::new("change", "gated") });
        commit_timer(&mut world, "unseen");
        world.sync_peers(PHONE, LAPTOP);
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.get_status(LAPTOP, "change"));
        assert_eq!(["seen", "unseen"].map(|request_id| world.get_status(PHONE, request_id).contested), [false, true]);
    }
}

#[test]
fn write_of_a_copied_device_contests_a_commit_from_a_peer_only_if_its_store_lacked_it() {
    for is_copy_writer in [false, true] {
        let mut world = World::create();
        let request_ids = Vec::from_iter((0..20).map(|index| format!("timer-{index}")));
        let mut copy = LAPTOP;
        for (index, request_id) in request_ids.iter().enumerate() {
            if index == 18 {
                copy = world.copy_device(LAPTOP);
            }
            world.restart_device(PHONE);
            commit_timer(&mut world, request_id);
            if index < 19 {
                world.sync_peers(PHONE, LAPTOP);
            }
            world.restart_device(LAPTOP);
        }
        world.get_store(if is_copy_writer { copy } else { LAPTOP }).put("rule/quiet", "21:00").unwrap();
        [copy, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        let contested = Vec::from_iter((0..20).filter(|&index| world.get_status(PHONE, &request_ids[index]).contested));
        assert_eq!(contested, if is_copy_writer { vec![18, 19] } else { vec![19] });
    }
}

#[test]
fn stores_that_share_the_gates_reply_do_not_contest_its_commit() {
    for is_copy_writer in [false, true] {
        let mut world = World::create();
        world.connect(LAPTOP);
        world.get_store(LAPTOP).submit_action(build_reading_action(&world, "trip", "book", "rule/")).unwrap();
        world.step_device(LAPTOP, Vec::new());
        let mut messages = world.take_cloud_messages(LAPTOP);
        messages.retain(|message| !message.is_download());
        world.step_device(LAPTOP, messages);
        world.disconnect(LAPTOP);
        assert_committed(&world.get_status(LAPTOP, "trip"));
        let copy = world.copy_device(LAPTOP);
        world.restart_device(LAPTOP);
        world.get_store(if is_copy_writer { copy } else { LAPTOP }).put("rule/quiet", "21:00").unwrap();
        [copy, LAPTOP, copy, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(!world.get_status(LAPTOP, "trip").contested, "{is_copy_writer}");
    }
}

#[test]
fn compaction_does_not_change_who_had_seen_a_local_commit() {
    for (has_seen, is_summarized) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::create();
        let action = build_reading_action(&world, "timer", "timer", "rule/");
        world.put_from_cloud("note", "unrelated");
        world.sync(PHONE);
        assert_committed(&world.submit_and_sync(LAPTOP, action));
        if has_seen {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/timer", "5 minutes").unwrap();
        world.get_store(LAPTOP).report_outcome("timer", Outcome::Succeeded.into()).unwrap();
        world.sync(LAPTOP);
        if is_summarized {
            crate::summaries::summarize_records(&mut world);
            world.sync(LAPTOP);
        }
        world.get_store(LAPTOP).compact().unwrap();
        world.restart_device(LAPTOP);
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        let expected = (!has_seen).then_some(ContestedCause::Write);
        assert_eq!(world.get_status(LAPTOP, "timer").contested_cause, expected, "{is_summarized}");
    }
}

#[test]
fn acknowledgement_of_a_later_write_does_not_hide_an_omitted_one() {
    let mut world = World::create();
    world.get_store(PHONE).put("rule/peanuts", "never").unwrap();
    world.sync(PHONE);
    assert_committed(&world.submit(LAPTOP, build_reading_action(&world, "snack", "timer", "rule/")));
    world.sync_peers(LAPTOP, WATCH);
    world.sync_peers(WATCH, PHONE);
    world.get_store(PHONE).put("rule/peanuts", "never, nor traces").unwrap();
    world.sync(PHONE);
    world.log.compact().unwrap();
    world.sync(LAPTOP);
    assert_eq!(world.get_status(LAPTOP, "snack").contested_cause, Some(ContestedCause::Unverifiable));
}

#[test]
fn success_write_of_a_webhook_contests_the_services_commit() {
    let mut world = World::create();
    let writes_on_success = crate::sequences::build_writes("trip/9", "booked");
    world.submit_and_sync(
        PHONE,
        Action { executor: Executor::Cloud, writes_on_success, ..Action::new("flight", "book") },
    );
    world.send_request(Request::SubmitAction(build_reading_action(&world, "service", "book", "trip/"))).unwrap();
    let id = ActionId::new("flight", get_device_id(PHONE));
    world.send_request(Request::FinishEffect { id, result: Outcome::Succeeded.into() }).unwrap();
    assert!(crate::approvals::get_logged_status(&mut world, "service").contested);
}
