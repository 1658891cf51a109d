//! A store that knows that it has lost data does not end the hold.

use std::sync::Arc;

use homestate::action::{MemoryGuard, RollbackGuard};

use super::*;

#[test]
fn restored_store_is_awaited_until_the_operator_overrides_the_hold() {
    let mut world = ArchivedWorld::create();
    let backup = world.take_backup(PHONE);
    pay(&mut world, PHONE);
    world.restore();
    world.reopen_device(PHONE, Some(&backup));
    for _ in 0..2 {
        world.sync(PHONE);
        world.restart_device(PHONE);
    }
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
    assert_eq!(restore::list_incomplete_reports(&mut world.log).unwrap(), [get_device_id(PHONE)]);
    world.restore();
    world.sync_all();
    assert_eq!((world.list_awaited(), world.effects.len()), (vec![PHONE], 1));

    world.start_call(OVERRIDE);
    world.activate(PHONE);
    world.restore();
    world.sync_all();
    assert!(world.list_awaited().is_empty(), "the loss precedes the last sync outside a hold");
}

#[test]
fn restored_store_that_synchronized_before_the_restore_ends_the_hold() {
    let mut world = ArchivedWorld::create();
    let backup = world.take_backup(PHONE);
    pay(&mut world, PHONE);
    world.reopen_device(PHONE, Some(&backup));
    world.sync(PHONE);
    world.restore();
    assert_repeat_waits_for(&mut world, PHONE);
}

#[test]
fn older_copy_does_not_end_the_hold_of_a_snapshot() {
    let mut world = World::create_with_devices(2);
    let (snapshot, copy) = (world.log.clone(), world.copy_device(PHONE));
    assert_committed(&world.submit_and_sync(PHONE, build_payment("first")));
    world.restore_snapshot(snapshot);
    world.sync(copy);
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(LAPTOP, "repeated"), Reason::Duplicate);
}

#[test]
fn repair_does_not_hide_that_the_store_was_restored() {
    let mut world = ArchivedWorld::create();
    let backup = world.take_backup(PHONE);
    pay(&mut world, PHONE);
    world.restore();
    world.reopen_device(PHONE, Some(&backup));
    world.damage_device(PHONE, |_| {});
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(world.list_awaited(), [PHONE]);
}

#[test]
fn store_whose_repair_reports_a_loss_stays_awaited() {
    let mut world = ArchivedWorld::create();
    world.submit(PHONE, build_payment("damaged-action"));
    world.restore();
    world.damage_device(PHONE, |bytes| {
        while let Some(offset) = bytes.windows(14).position(|window| window == b"damaged-action") {
            bytes[offset] = b'#';
        }
    });
    (0..2).for_each(|_| world.sync_all());
    assert!(!world.get_store(PHONE).get_losses().unwrap().is_empty());
    assert_eq!(restore::list_incomplete_reports(&mut world.log).unwrap(), [get_device_id(PHONE)]);
}

#[test]
fn store_whose_rollback_undid_only_a_confirmed_put_stays_awaited() {
    // The store has lost its own put, another device's, or its own of which it had only the acknowledgement.
    for (writer, has_download) in [(PHONE, true), (LAPTOP, true), (PHONE, false)] {
        let mut world = ArchivedWorld::create();
        let backup = world.take_backup(PHONE);
        let version = world.get_store(writer).put("rule", "no red-eye flights").unwrap();
        if has_download {
            [writer, PHONE].into_iter().for_each(|index| world.sync(index));
        } else {
            world.open_link(PHONE);
            for _ in 0..3 {
                let mut replies = world.take_cloud_messages(PHONE);
                replies.retain(|message| matches!(message, Message::Welcome(_) | Message::Seen(_)));
                world.step_device(PHONE, replies);
            }
        }
        assert!(world.get_store(PHONE).is_confirmed(version).unwrap());
        world.restore();
        world.reopen_device(PHONE, Some(&backup));
        world.restart_device(PHONE);
        (0..2).for_each(|_| world.sync_all());
        assert_eq!(restore::list_incomplete_reports(&mut world.log).unwrap(), [get_device_id(PHONE)]);
    }
}

#[test]
fn store_whose_rollback_undid_nothing_from_the_cloud_ends_the_hold() {
    let mut world = ArchivedWorld::create();
    world.get_store(PHONE).put("rule", "confirmed").unwrap();
    world.sync(PHONE);
    let backup = world.take_backup(PHONE);
    world.sync(PHONE);
    world.get_store(PHONE).put("note", "never sent").unwrap();
    world.restore();
    world.reopen_device(PHONE, Some(&backup));
    world.sync_all();
    assert!(world.list_awaited().is_empty() && !world.log.get_item("rule").unwrap().is_absent());
}

#[test]
fn store_without_a_download_count_stays_awaited_unless_it_has_synchronized_since_its_upgrade() {
    for has_synchronized in [false, true] {
        let mut world = ArchivedWorld::create();
        // Release 0.2.0 left the count in neither the store nor the guard.
        let holder = world.get_store(PHONE).read(|transaction| transaction.read_document("holder")).unwrap().unwrap();
        let (guard, original) = (Arc::new(MemoryGuard::default()), &world.devices[PHONE].guard);
        guard.store_state(holder, None, &original.load_state(holder, None).unwrap().unwrap()).unwrap();
        world.get_store(PHONE).write(|transaction| transaction.delete_document("download_count")).unwrap();
        world.devices[PHONE].guard = guard;
        world.restart_device(PHONE);
        if has_synchronized {
            world.sync(PHONE);
        }
        world.restore();
        (0..2).for_each(|_| world.sync_all());
        let incomplete_devices = restore::list_incomplete_reports(&mut world.log).unwrap();
        assert_eq!(incomplete_devices, Vec::from_iter((!has_synchronized).then(|| get_device_id(PHONE))));
        world.start_call(OVERRIDE);
        assert!(world.list_awaited().is_empty());
    }
}

#[test]
fn second_rollback_to_one_backup_is_noticed_after_a_sync_has_made_up_for_the_first() {
    for has_second_rollback in [false, true] {
        let mut world = ArchivedWorld::create();
        let backup = world.take_backup(PHONE);
        world.get_store(PHONE).put("rule", "confirmed").unwrap();
        world.sync(PHONE);
        world.reopen_device(PHONE, Some(&backup));
        world.sync(PHONE);
        world.restore();
        world.reopen_device(PHONE, has_second_rollback.then_some(&backup));
        world.sync_all();
        assert_eq!(world.list_awaited(), Vec::from_iter(has_second_rollback.then_some(PHONE)));
    }
}

#[test]
fn effect_that_a_rollback_made_the_store_forget_is_unknown_in_a_shorter_log() {
    let mut world = ArchivedWorld::create();
    for index in 0..60 {
        world.get_store(LAPTOP).put("note", index.to_string()).unwrap();
        world.sync_all();
    }
    assert_committed(&world.submit(PHONE, Action::new("saves the audited position", "timer")));
    let backup = world.take_backup(PHONE);
    world.effect_outcome = None;
    assert_committed(&world.submit(PHONE, Action { executor: Executor::Device, ..Action::new("alarm", "timer") }));
    world.sync_peers(PHONE, LAPTOP);
    world.restore();
    world.reopen_device(PHONE, Some(&backup));
    (0..2).for_each(|_| world.sync_all());
    assert_eq!(world.get_status(LAPTOP, "alarm").outcome, Some(Outcome::Unknown));
}

#[test]
fn reapplied_write_supersedes_that_of_its_callers_earlier_action() {
    for request_ids in [["a", "b"], ["b", "a"]] {
        let mut world = ArchivedWorld::create();
        for request_id in request_ids {
            let writes = vec![homestate::action::ActionWrite { key: "booking".into(), value: Some(request_id.into()) }];
            world.submit(PHONE, Action { writes, ..Action::new(request_id, "book") });
        }
        world.open_link(PHONE);
        world.step_device(PHONE, Vec::new());
        let mut messages = world.take_cloud_messages(PHONE);
        messages.retain(|message| matches!(message, Message::Welcome(_) | Message::Response { .. }));
        world.step_device(PHONE, messages);
        request_ids.iter().for_each(|request_id| assert_committed(&world.get_status(PHONE, request_id)));
        world.restore();
        world.sync_all();
        let item = world.log.get_item("booking").unwrap();
        assert!(item.iter_values().eq([request_ids[1]]), "{item:?}");
        assert_eq!(world.log.list_items("\0predecessors/", None, 1).unwrap(), []);
    }
}
