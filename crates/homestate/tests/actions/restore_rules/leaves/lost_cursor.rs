//! A leaf after damage, and after a restore that lacks a part of its log.

use homestate_core::memory_log::MemoryLog;

use super::{
    super::damaged_stores::{build_value, damage_text, damage_values, try_sync},
    *,
};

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
    assert_everywhere(&world, "rule/lost", &[]);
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
    [WATCH, LAPTOP, PHONE, WATCH, WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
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
fn a_leaf_uploads_nothing_ahead_of_a_damaged_store_that_needs_its_write() {
    let mut world = create_archived_world();
    let backup = world.log.clone();
    world.get_store(WATCH).put("rule/photo", build_value("rule/photo")).unwrap();
    [WATCH, PHONE].into_iter().for_each(|index| sync_with_archive(&mut world, index));
    world.get_store(PHONE).put("rule/seat", build_value("rule/seat")).unwrap();
    sync_with_archive(&mut world, PHONE);
    sync_with_archive(&mut world, WATCH);
    put(&world, WATCH, "rule/meal", "follows the seat");
    damage_values(&mut world, PHONE, &["rule/photo"]);
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(restore::ArchiveProgress::Through(u64::MAX));
    assert!(matches!(try_sync(&mut world, PHONE), Ok(()) | Err(Error::Damaged(_))));
    world.sync(LAPTOP);
    let error = sync_until_error(&mut world, WATCH);
    assert!(error.ends_with(&format!("have: {}", get_device_id(PHONE))), "{error}");
    assert!(world.log.get_item("rule/meal").unwrap().is_absent());
    assert_eq!(world.get_store(WATCH).get("rule/seat").unwrap().item.versions.len(), 1);
    world.send_as_operator(Request::Restore(restore::Request::OverrideHold)).unwrap();
    for index in [WATCH, PHONE, PHONE, PHONE, WATCH, LAPTOP] {
        let result = try_sync(&mut world, index);
        assert!(matches!(result, Ok(()) | Err(Error::Damaged(_))), "device {index}: {result:?}");
    }
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
    for (index, key) in (0..3).flat_map(|index| [(index, "rule/photo"), (index, "rule/seat")]) {
        let item = world.get_store(index).get(key).unwrap().item;
        assert!(item.iter_values().eq([&build_value(key)]), "{key} on device {index}");
    }
}

#[test]
fn a_leaf_returns_its_write_that_a_damaged_store_has_skipped() {
    let mut world = create_archived_world();
    let (backup, keys) = (world.log.clone(), ["rule/photo", "rule/seat"]);
    for key in keys {
        world.get_store(WATCH).put(key, build_value(key)).unwrap();
        [WATCH, PHONE].into_iter().for_each(|index| sync_with_archive(&mut world, index));
    }
    // Without its index the phone cannot tell that it has lost a leaf's write.
    damage_text(&mut world, PHONE, "photo");
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(restore::ArchiveProgress::Through(u64::MAX));
    for index in [LAPTOP, PHONE, PHONE, PHONE, PHONE] {
        assert!(matches!(try_sync(&mut world, index), Ok(()) | Err(Error::Damaged(_))));
    }
    assert!(!restore::SkippedWrites::load(&mut world.log).unwrap().is_empty());
    [WATCH, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    for (index, key) in (0..3).flat_map(|index| keys.map(|key| (index, key))) {
        let item = world.get_store(index).get(key).unwrap().item;
        assert!(item.iter_values().eq([&build_value(key)]), "{key} on device {index}");
    }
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

/// Returns a world with two leaves of `rule/`, and their indexes in the order in which they report.
fn create_world_with_two_leaves() -> (World, [usize; 2]) {
    let mut world = create_world();
    let ring = world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
    world.sync_all();
    (world, [WATCH, ring])
}

#[test]
fn a_leaf_does_not_save_again_a_value_that_another_leaf_has_overwritten() {
    for (overwriter_order, overwrite_count) in [(0, 1), (0, 2), (1, 1), (1, 2)] {
        let (mut world, leaves) = create_world_with_two_leaves();
        let (backup, overwriter, writer) = (world.log.clone(), leaves[overwriter_order], leaves[1 - overwriter_order]);
        put(&world, writer, "rule/seat", "window");
        put(&world, writer, "rule/meal", "vegan");
        [writer, overwriter].into_iter().for_each(|index| world.sync(index));
        for value in &["middle", "aisle"][2 - overwrite_count..] {
            put(&world, overwriter, "rule/seat", value);
            world.sync(overwriter);
        }
        world.get_store(overwriter).compact().unwrap();
        world.restore_snapshot(backup);
        [LAPTOP, PHONE, leaves[0], leaves[1], leaves[0], LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_everywhere(&world, "rule/seat", &["aisle"]);
        assert_everywhere(&world, "rule/meal", &["vegan"]);
    }
}

#[test]
fn a_leaf_saves_again_a_value_that_another_leaf_did_not_show_and_has_not_overwritten() {
    let (mut world, [first, second]) = create_world_with_two_leaves();
    world.get_store(second).subscribe_prefix("note/").unwrap();
    world.sync(second);
    let backup = world.log.clone();
    ["note/a", "rule/a", "rule/b"].into_iter().for_each(|key| _ = put(&world, second, key, "leaf"));
    put(&world, first, "rule/b", "concurrent");
    world.sync(second);
    world.put_from_cloud("rule/a", "service");
    world.sync(first);
    world.restore_snapshot(backup);
    put(&world, PHONE, "note/a", "concurrent");
    [LAPTOP, PHONE, first, second, LAPTOP].into_iter().for_each(|index| world.sync(index));
    let count_values = |key| read_values(&world, LAPTOP, key).len();
    assert_eq!(
        (read_values(&world, LAPTOP, "rule/a"), ["note/a", "rule/b"].map(count_values)),
        (vec!["leaf".into()], [2; 2])
    );
}

#[test]
fn a_leaf_reloads_only_after_the_report_of_each_leaf_with_a_lower_id() {
    let (mut world, [first, second]) = create_world_with_two_leaves();
    let backup = world.log.clone();
    put(&world, second, "rule/seat", "window");
    [second, first].into_iter().for_each(|index| world.sync(index));
    world.restore_snapshot(backup);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    let error = sync_until_error(&mut world, second);
    assert!(error.ends_with(&format!("have: {}", get_device_id(first))), "{error}");
    [first, second].into_iter().for_each(|index| world.sync(index));
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
}
