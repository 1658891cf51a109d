//! A put that a restored store saves again under its `request_id` is kept once.

use homestate::Write;
use homestate_core::{contract::WriteId, view::ItemView};

use crate::{summaries::summarize_records, world::*};

fn put_once(world: &World) {
    let id = WriteId::new("once".into(), &"retried").unwrap();
    let save = |transaction: &mut homestate::StoreTransaction<'_>| {
        id.save_once(transaction, get_device_id(PHONE), |inner| {
            inner.save_transaction(&[Write::put("note", "retried")])
        })
    };
    world.get_store(PHONE).write(save).unwrap();
}

/// The phone saves the put, `deliver_original` runs, and the phone's backup from before the put saves it again.
fn repeat_put(world: &mut World, deliver_original: impl FnOnce(&mut World)) {
    world.get_store(PHONE).put("note", "old").unwrap();
    (0..2).for_each(|_| world.sync_all());
    let backup = world.take_backup(PHONE);
    put_once(world);
    deliver_original(world);
    world.advance_time(1000);
    world.reopen_device(PHONE, Some(&backup));
    put_once(world);
}

#[track_caller]
fn assert_only_value(world: &mut World, expected: &str, case: impl std::fmt::Debug) {
    (0..2).for_each(|_| world.sync_all());
    let item = world.log.get_item("note").unwrap();
    let values = Vec::from_iter(item.iter_values().map(|value| String::from_utf8_lossy(value).into_owned()));
    assert_eq!((values, item.is_conflict()), (vec![expected.to_owned()], false), "{case:?}");
    for index in [LAPTOP, PHONE, WATCH] {
        assert_eq!(world.get_store(index).get("note").unwrap().item.get_version_ids(), item.get_version_ids());
    }
}

#[test]
fn repetition_is_dropped_if_the_first_receipt_is_a_summary() {
    let mut world = World::create();
    repeat_put(&mut world, |world| {
        world.sync(PHONE);
        summarize_records(world);
    });
    assert_only_value(&mut world, "retried", ());
}

#[test]
fn repetition_is_dropped_if_a_peer_uploads_both_copies() {
    let mut world = World::create();
    repeat_put(&mut world, |world| world.sync_peers(PHONE, LAPTOP));
    world.sync_peers(PHONE, LAPTOP);
    assert_only_value(&mut world, "retried", ());
}

#[test]
fn overwrite_of_either_copy_replaces_both() {
    for is_original_overwritten in [true, false] {
        let mut world = World::create();
        repeat_put(&mut world, |world| {
            if is_original_overwritten {
                world.get_store(PHONE).put("note", "later").unwrap();
            }
            world.sync(PHONE);
        });
        if !is_original_overwritten {
            world.get_store(PHONE).put("note", "later").unwrap();
        }
        assert_only_value(&mut world, "later", is_original_overwritten);
    }
}

#[test]
fn repetition_is_dropped_after_a_cloud_restore_in_any_order_of_the_reports() {
    let orders = [[LAPTOP, PHONE, WATCH], [PHONE, LAPTOP, WATCH], [WATCH, PHONE, LAPTOP], [PHONE, WATCH, LAPTOP]];
    for (was_dropped, order) in orders.into_iter().flat_map(|order| [(false, order), (true, order)]) {
        let (mut world, mut snapshot) = (World::create(), None);
        repeat_put(&mut world, |world| {
            snapshot = Some(world.log.clone());
            [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        });
        // The lost log has dropped the repetition, of which only the watch knows.
        if was_dropped {
            let copy = world.copy_device(PHONE);
            [copy, WATCH].into_iter().for_each(|index| world.sync(index));
            world.devices.pop();
        }
        world.restore_snapshot(snapshot.unwrap());
        order.into_iter().for_each(|index| world.sync(index));
        assert_only_value(&mut world, "retried", (was_dropped, order));
    }
}

#[test]
fn change_feed_of_a_peer_is_reset_when_the_cloud_drops_the_repetition() {
    let mut world = World::create();
    repeat_put(&mut world, |world| [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index)));
    world.sync_peers(PHONE, LAPTOP);
    assert!(world.get_store(LAPTOP).get("note").unwrap().item.is_conflict());
    let token = world.get_store(LAPTOP).get_change_token("").unwrap();
    assert_only_value(&mut world, "retried", ());
    let page = world.get_store(LAPTOP).read_changes(&token, 100).unwrap();
    assert!(page.is_reset);
    world.put_from_cloud("other", "value");
    world.sync(LAPTOP);
    let page = world.get_store(LAPTOP).read_changes(&page.token, 100).unwrap();
    assert_eq!((page.is_reset, page.changes.len()), (false, 1));
}

#[test]
fn repetition_is_dropped_if_its_upload_fills_the_round() {
    let mut world = World::create();
    repeat_put(&mut world, |world| world.sync(PHONE));
    world.authority.set_max_round_bytes(1);
    assert_only_value(&mut world, "retried", ());
}

#[test]
fn repetition_from_below_the_purge_horizon_is_dropped_without_a_marker() {
    let mut world = World::create();
    repeat_put(&mut world, |world| {
        world.sync(PHONE);
        world
            .get_store(LAPTOP)
            .save_transaction(&[Write { key: "other".into(), value: None, replaces: None }])
            .unwrap();
        world.sync(LAPTOP);
        world.log.retained_tombstone_count = Some(0);
        world.authority.request_evaluation();
        world.run_rounds();
        assert!(homestate_core::system::get_purge_horizon(&mut world.log).unwrap() > 0);
    });
    assert_only_value(&mut world, "retried", ());
}

#[test]
fn repetition_of_a_put_that_has_since_been_forbidden_is_dropped_without_a_marker() {
    let mut world = World::create();
    repeat_put(&mut world, |world| {
        world.sync(PHONE);
        world.set_policy(r#"{"writers": {"note": {"members": ["kim"]}}}"#);
    });
    assert_only_value(&mut world, "retried", ());
}
