//! A leaf after damage, and after a restore that lacks a part of its log.

use homestate_core::memory_log::MemoryLog;

use super::*;

#[test]
fn a_leaf_waits_out_the_hold_and_then_saves_again_the_writes_that_only_it_had() {
    let mut world = create_world();
    put(&world, WATCH, "rule/a", "first");
    put(&world, PHONE, "note/a", "phone");
    world.sync_all();
    let backup = world.log.clone();
    put(&world, WATCH, "rule/a", "second");
    put(&world, WATCH, "rule/a", "third");
    world.put_from_cloud("rule/lost", "service");
    world.sync(WATCH);
    world.get_store(WATCH).compact().unwrap();
    put(&world, WATCH, "rule/b", "unsent");
    world.restore_snapshot(backup);

    assert!(sync_until_error(&mut world, WATCH).contains("cannot sync until these devices have"));
    assert_eq!(read_values(&world, WATCH, "rule/lost"), ["service"]);
    assert_peer_failure(&world, PHONE, "the cloud was restored");
    [LAPTOP, PHONE, WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_everywhere(&world, "rule/a", &["third"]);
    assert_everywhere(&world, "rule/b", &["unsent"]);
    assert_everywhere(&world, "rule/lost", &["service"]);
    assert_eq!((read_values(&world, LAPTOP, "note/a"), count_pending_writes(&world, WATCH)), (vec!["phone".into()], 0));
}

#[test]
fn a_restore_that_lacks_a_leafs_enrollment_takes_its_report() {
    let mut world = World::create_with_devices(2);
    let backup = world.log.clone();
    world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
    put(&world, WATCH, "rule/a", "watch");
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    world.restore_snapshot(backup);
    [LAPTOP, PHONE, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
    assert_everywhere(&world, "rule/a", &["watch"]);
}

#[test]
fn a_commit_that_only_a_leaf_saw_is_charged_and_not_repeated() {
    let mut world = create_world();
    world.set_budget(1000, 600);
    world.split_budget([0, 0, 300]);
    world.sync_all();
    let backup = world.log.clone();
    let actions = [build_booking("train", 50), build_purchase("milk", 20)]
        .map(|action| Action { executor: Executor::Device, ..action });
    actions.iter().for_each(|action| assert_committed(&world.submit_and_sync(WATCH, action.clone())));
    world.restore_snapshot(backup);
    [LAPTOP, PHONE, WATCH, WATCH].into_iter().for_each(|index| world.sync(index));
    actions.iter().for_each(|action| assert_committed(&world.submit_and_sync(WATCH, action.clone())));
    assert_eq!((world.effects.len(), world.get_budget().spent), (2, 70));
}

#[test]
fn a_damaged_leaf_answers_with_an_error_until_it_has_its_subscription_again() {
    let mut world = create_world();
    put(&world, PHONE, "note/a", &"x".repeat(100_000));
    put(&world, PHONE, "rule/a", "phone");
    world.sync_all();
    put(&world, WATCH, "rule/b", "unsent");
    world.damage_device(WATCH, |_| {});
    assert!(matches!(world.get_store(WATCH).get("rule/a"), Err(Error::Damaged(_))));
    [WATCH, WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_everywhere(&world, "rule/a", &["phone"]);
    assert_everywhere(&world, "rule/b", &["unsent"]);
    assert!(world.get_store(WATCH).get_status().unwrap().live_bytes < 10_000);
}

#[test]
fn a_damaged_leaf_saves_again_what_a_restore_lost_and_does_not_report() {
    let mut world = create_world();
    put(&world, PHONE, "note/a", "phone");
    world.sync_all();
    let backup = world.log.clone();
    put(&world, WATCH, "rule/a", "watch");
    world.sync(WATCH);
    world.damage_device(WATCH, |_| {});
    world.restore_snapshot(backup);
    assert!(sync_until_error(&mut world, WATCH).contains("it has yet to upload"));
    [LAPTOP, PHONE, WATCH, WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_everywhere(&world, "rule/a", &["watch"]);
    assert_eq!(read_values(&world, LAPTOP, "note/a"), ["phone"]);
}

/// The restore loses a refund of the watch's `action`, which only the watch has seen.
fn assert_refund_survives(action: Action, loses_commit: bool) {
    let mut world = create_world();
    world.set_budget(1000, 600);
    world.split_budget([0, 0, 300]);
    world.sync_all();
    let (earlier_backup, request_id) = (world.log.clone(), action.request_id.clone());
    assert_committed(&world.submit_and_sync(WATCH, action));
    let backup = if loses_commit { earlier_backup } else { world.log.clone() };
    let refund = contract::Request::Refund { request_id: request_id.clone(), refund_id: "first".into(), amount: 30 };
    world.send_request(refund).unwrap();
    world.sync(WATCH);
    world.restore_snapshot(backup);
    [LAPTOP, PHONE, WATCH, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    let charges = [WATCH, LAPTOP].map(|index| world.get_status(index, &request_id).charged);
    assert_eq!((charges, world.get_budget().spent), ([Some(20); 2], 20));
}

#[test]
fn the_ledger_gets_the_credit_of_a_lost_escrow_spend_that_a_leaf_saves_again() {
    assert_refund_survives(build_purchase("milk", 50), true);
}

#[test]
fn a_leaf_saves_again_the_refund_of_a_commit_that_the_restore_has_kept() {
    assert_refund_survives(build_purchase("milk", 50), false);
    assert_refund_survives(build_booking("train", 50), false);
}

fn build_keyed_booking(request_id: &str, idempotency_key: &str) -> Action {
    Action {
        executor: Executor::Device,
        idempotency_key: Some(idempotency_key.into()),
        ..Action::new(request_id, "book")
    }
}

/// Restores `backup`, ends the hold, and lets the watch save its lost writes again.
fn restore_and_sync(world: &mut World, backup: MemoryLog) {
    world.restore_snapshot(backup);
    [LAPTOP, PHONE, WATCH, WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
}

#[test]
fn a_leaf_saves_again_the_idempotency_key_of_a_lost_commit() {
    for (outcome, reloads) in [(Outcome::Succeeded, false), (Outcome::Succeeded, true), (Outcome::Failed, false)] {
        let mut world = create_world();
        let backup = world.log.clone();
        world.effect_outcome = Some(outcome);
        assert_committed(&world.submit_and_sync(WATCH, build_keyed_booking("first", "trip")));
        if reloads {
            world.get_store(WATCH).subscribe_prefix("note/").unwrap();
        }
        world.sync(WATCH);
        world.get_store(WATCH).compact().unwrap();
        restore_and_sync(&mut world, backup);
        let status = world.submit_and_sync(PHONE, build_keyed_booking("second", "trip"));
        // A failed effect releases the key.
        let expected = if outcome == Outcome::Failed { (None, 2) } else { (Some(Reason::Duplicate), 1) };
        assert_eq!((status.reason, world.effects.len()), expected, "{outcome:?}, reloads: {reloads}");
    }
}

#[test]
fn a_leaf_saves_again_the_idempotency_key_of_a_commit_that_it_first_saw_as_failed() {
    let mut world = create_world();
    let backup = world.log.clone();
    world.submit(WATCH, Action { executor: Executor::None, ..build_keyed_booking("first", "trip") });
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    world.run_rounds();
    world.disconnect(WATCH);
    world.sync(LAPTOP);
    let name = format!("{}:first", get_device_id(WATCH));
    world.get_store(LAPTOP).report_outcome(&name, Outcome::Succeeded.into()).unwrap();
    world
        .send_request(contract::Request::Report {
            request_id: name,
            report: Outcome::Failed.into(),
            on_unread: Default::default(),
        })
        .unwrap();
    world.sync(WATCH);
    assert_eq!(world.get_status(WATCH, "first").outcome, Some(Outcome::Failed));
    [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(WATCH, "first").outcome, Some(Outcome::Succeeded));

    world.restore_snapshot(backup);
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(LAPTOP) });
    [PHONE, WATCH, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.submit_and_sync(PHONE, build_keyed_booking("second", "trip")), Reason::Duplicate);
}

#[test]
fn a_leaf_saves_again_the_idempotency_keys_of_a_lost_group() {
    let mut world = create_world();
    let (backup, keys) = (world.log.clone(), ["flight", "hotel"]);
    let actions = keys.map(|key| build_keyed_booking(key, key)).into();
    world.get_store(WATCH).submit_group(homestate::action::ActionGroup { group_id: "trip".into(), actions }).unwrap();
    [WATCH, WATCH].into_iter().for_each(|index| world.sync(index));
    restore_and_sync(&mut world, backup);
    for key in keys {
        assert_refused(&world.submit_and_sync(PHONE, build_keyed_booking(key, key)), Reason::Duplicate);
    }
    assert_eq!(world.effects.len(), 2);
}

#[test]
fn a_leaf_saves_again_the_idempotency_key_of_a_lost_private_commit() {
    let mut world = create_world();
    world.authority.set_key_seed([7; 32]);
    let record = homestate_core::scope::ScopeRecord::new(2, "gifts", &["kim".to_owned()]).unwrap();
    world.send_as_operator(Request::Scope(homestate_core::scope::Request::Create(record))).unwrap();
    world.sync_all();
    world.get_store(WATCH).subscribe_scope("gifts").unwrap();
    world.sync_all();
    let backup = world.log.clone();
    let action = Action { scope: Some("gifts".into()), ..build_keyed_booking("first", "trip") };
    assert_committed(&world.submit_and_sync(WATCH, action));
    world.sync(WATCH);
    restore_and_sync(&mut world, backup);
    assert_refused(&world.submit_and_sync(PHONE, build_keyed_booking("second", "trip")), Reason::Duplicate);
    assert_eq!(world.effects.len(), 1);
}

#[test]
fn the_idempotency_key_of_a_leafs_lost_commit_is_not_free_before_the_leaf_has_reported() {
    for loses_enrollment in [false, true] {
        let mut world = World::create_with_devices(2);
        let earlier_backup = world.log.clone();
        world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
        world.sync_all();
        let backup = if loses_enrollment { earlier_backup } else { world.log.clone() };
        assert_committed(&world.submit_and_sync(WATCH, build_keyed_booking("first", "trip")));
        world.restore_snapshot(backup);
        if loses_enrollment {
            assert!(sync_until_error(&mut world, WATCH).contains("cannot sync until these devices have"));
        }
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_held(&world.submit_and_sync(PHONE, build_keyed_booking("second", "trip")), Reason::CloudRestored);
        assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), Some(vec![get_device_id(WATCH)]));
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_refused(&world.get_status(PHONE, "second"), Reason::Duplicate);
        assert_eq!(world.effects.len(), 1);
    }
}

#[test]
fn a_leaf_saves_again_its_lost_refusal() {
    let mut world = create_world();
    let backup = world.log.clone();
    let action =
        Action { reads: vec![world.get_store(WATCH).list("rule/").unwrap().token], ..Action::new("trip", "book") };
    world.put_from_cloud("rule/a", "service");
    assert_refused(&world.submit_and_sync(WATCH, action.clone()), Reason::StaleRead);
    restore_and_sync(&mut world, backup);
    assert_refused(&world.submit_and_sync(WATCH, action), Reason::StaleRead);
}

#[test]
fn a_leaf_does_not_wait_for_a_store_whose_report_is_incomplete() {
    let mut world = create_world();
    let (backup, phone_backup) = (world.log.clone(), world.take_backup(PHONE));
    assert_committed(&world.submit_and_sync(PHONE, build_keyed_booking("phone", "hotel")));
    assert_committed(&world.submit_and_sync(WATCH, build_keyed_booking("first", "trip")));
    world.reopen_device(PHONE, Some(&phone_backup));
    restore_and_sync(&mut world, backup);
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), Some(vec![get_device_id(PHONE)]));
    world.send_as_operator(Request::Restore(restore::Request::OverrideHold)).unwrap();
    assert_refused(&world.submit_and_sync(LAPTOP, build_keyed_booking("second", "trip")), Reason::Duplicate);
}

#[test]
fn a_refused_session_does_not_make_a_leafs_new_webhook_unknown() {
    let mut world = create_world();
    let backup = world.log.clone();
    world.put_from_cloud("rule/lost", "write");
    world.sync_all();
    world.submit(WATCH, Action { executor: Executor::Cloud, ..Action::new("offline", "pay") });
    world.restore_snapshot(backup);
    assert!(sync_until_error(&mut world, WATCH).contains("cannot sync until"));
    (0..2).for_each(|_| world.sync_all());
    let status = world.get_status(WATCH, "offline");
    assert_committed(&status);
    assert_eq!(status.outcome, None);
}

#[test]
fn request_id_stays_taken_after_a_restore_has_lost_its_scope() {
    // A change of the subscribed scope's id ends a session.
    let sync_leaf = |world: &mut ArchivedWorld| {
        (0..2).for_each(|_| _ = super::super::damaged_stores::try_sync(world, WATCH));
        world.sync(WATCH);
    };
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum StoreRestore {
        Never,
        /// Only the guard has the commit.
        BeforeReport,
        /// The store has no guard, so only the log has the commit.
        AfterReport,
    }
    let private = ["kim".to_owned()];
    let cases = [("book", &[][..]), ("timer", &[]), ("book", &private), ("timer", &private)];
    let restores = [StoreRestore::Never, StoreRestore::BeforeReport, StoreRestore::AfterReport];
    for ((kind, members), restore) in cases.into_iter().flat_map(|case| restores.map(|restore| (case, restore))) {
        let mut world = create_archived_world();
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        let (backup, store_backup) = (world.log.clone(), world.take_backup(WATCH));
        let action = Action { scope: Some("gifts".into()), executor: Executor::Device, ..Action::new("pay", kind) };
        for random in [2, 4] {
            world.authority.set_key_seed([7; 32]);
            let record = homestate_core::scope::ScopeRecord::new(random, "gifts", members).unwrap();
            world.send_as_operator(Request::Scope(homestate_core::scope::Request::Create(record))).unwrap();
            sync_leaf(&mut world);
            world.get_store(WATCH).subscribe_scope("gifts").unwrap();
            sync_leaf(&mut world);
            if random == 2 {
                assert_committed(&world.submit_and_sync(WATCH, action.clone()));
                world.restore_snapshot(backup.clone());
                world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
                if restore == StoreRestore::BeforeReport {
                    world.send_as_operator(OVERRIDE).unwrap();
                    world.reopen_device(WATCH, Some(&store_backup));
                }
                [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
                sync_leaf(&mut world);
                if restore == StoreRestore::AfterReport {
                    world.devices[WATCH].guard = Default::default();
                    world.reopen_device(WATCH, Some(&store_backup));
                }
            }
        }
        for action in [Action { scope: None, ..action.clone() }, action.clone()] {
            let result = world.get_store(WATCH).submit_action(action).map_err(|error| error.to_string());
            let expected = if restore == StoreRestore::BeforeReport { "already names" } else { "of a deleted scope" };
            assert!(
                result.as_ref().is_err_and(|error| error.contains(expected)),
                "{kind} {members:?} {restore:?}: {result:?}"
            );
        }
        assert_eq!(world.effects.len(), 1);
        assert!(world.get_store(WATCH).submit_action(Action { request_id: "new".into(), ..action }).is_ok());
    }
}
