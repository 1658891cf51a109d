//! The lost writes of leaves, which may depend on each other's and on those of a damaged store.

use homestate_core::{log::Replica, memory_log::MemoryLog};

use super::{
    super::damaged_stores::{build_value, damage_text, damage_values, try_sync},
    *,
};

const RING: usize = 3;
const DEVICES: [usize; 4] = [LAPTOP, PHONE, WATCH, RING];

/// The watch and the ring are leaves of `rule/`. The archive is never behind.
fn create_world_with_two_leaves() -> ArchivedWorld {
    let mut world = create_archived_world();
    world.authority.set_archive_progress(restore::ArchiveProgress::Through(u64::MAX));
    assert_eq!(world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"]))), RING);
    world.sync_all();
    world
}

fn restore_backup(world: &mut ArchivedWorld, backup: MemoryLog) {
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(restore::ArchiveProgress::Through(u64::MAX));
}

/// Runs a session, which may end with a wait for another device.
#[track_caller]
fn run_session(world: &mut ArchivedWorld, index: usize) {
    match try_sync(world, index) {
        Ok(()) | Err(Error::Damaged(_)) => {}
        Err(error) => assert!(error.to_string().contains("cannot sync until these devices have"), "{error}"),
    }
}

/// Saves each of `writes` on its device, after that has received the earlier ones.
fn save_chain(world: &mut ArchivedWorld, writes: &[(usize, &str)]) {
    for &(index, key) in writes {
        world.sync(index);
        world.get_store(index).put(key, build_value(key)).unwrap();
        world.sync(index);
    }
}

/// Runs the sessions of `order` until each store has reported. After each, no replica shows a write of `chain` without the earlier ones.
#[track_caller]
fn assert_causal_recovery(world: &mut ArchivedWorld, order: [usize; 4], chain: &[(usize, &str)]) {
    let list_presence = |view: &mut dyn ItemView| {
        let is_present = |(_, key): &(usize, &str)| view.get_item(key).unwrap().iter_values().eq([&build_value(key)]);
        Vec::from_iter(chain.iter().map(is_present))
    };
    for index in order.repeat(6) {
        run_session(world, index);
        let mut replicas = vec![list_presence(&mut world.log)];
        for store in DEVICES.map(|index| world.get_store(index)).into_iter().filter(|store| !store.is_repairing()) {
            replicas.push(store.read(|view| Ok(list_presence(view))).unwrap());
        }
        let is_closed = |presence: &Vec<bool>| presence.is_sorted_by_key(|is_present| !is_present);
        assert!(replicas.iter().all(is_closed), "{replicas:?} after device {index} of {order:?}");
    }
    // A damaged leaf cannot tell whether its report is complete.
    let mut damaged_leaves = restore::list_incomplete_reports(&mut world.log).unwrap();
    damaged_leaves.retain(|device| *device == get_device_id(WATCH));
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap().unwrap_or_default(), damaged_leaves, "{order:?}");
    for store in DEVICES.map(|index| world.get_store(index)) {
        assert!(!store.is_repairing() && store.get_losses().unwrap().write_count == 0, "{order:?}");
        assert_eq!(store.read(|view| Ok(list_presence(view))).unwrap(), vec![true; chain.len()], "{order:?}");
    }
}

const ORDERS: [[usize; 4]; 4] =
    [DEVICES, [LAPTOP, PHONE, RING, WATCH], [RING, WATCH, PHONE, LAPTOP], [WATCH, PHONE, LAPTOP, RING]];

#[test]
fn writes_of_leaves_that_depend_on_each_other_take_effect_together() {
    let chain = [(WATCH, "rule/a"), (RING, "rule/b"), (WATCH, "rule/c"), (RING, "rule/d")];
    for (order, damaged_leaf) in ORDERS.into_iter().flat_map(|order| [(order, None), (order, Some(WATCH))]) {
        let mut world = create_world_with_two_leaves();
        let backup = world.log.clone();
        save_chain(&mut world, &chain);
        damaged_leaf.into_iter().for_each(|index| world.damage_device(index, |_| {}));
        restore_backup(&mut world, backup);
        assert_causal_recovery(&mut world, order, &chain);
    }
}

#[test]
fn damaged_store_and_leaf_that_need_each_others_writes_both_report() {
    let chain = [(PHONE, "rule/a"), (WATCH, "rule/photo"), (PHONE, "rule/b"), (WATCH, "rule/c"), (RING, "rule/d")];
    for (order, has_index) in ORDERS.into_iter().flat_map(|order| [(order, true), (order, false)]) {
        let mut world = create_world_with_two_leaves();
        let backup = world.log.clone();
        save_chain(&mut world, &chain);
        // Without its index the phone cannot tell whose write it has lost.
        if has_index {
            damage_values(&mut world, PHONE, &["rule/photo"])
        } else {
            damage_text(&mut world, PHONE, "photo")
        }
        restore_backup(&mut world, backup);
        if has_index {
            assert_causal_recovery(&mut world, order, &chain);
            continue;
        }
        for index in order.repeat(6) {
            run_session(&mut world, index);
            let [has_photo, has_successor] =
                ["rule/photo", "rule/b"].map(|key| !world.log.get_item(key).unwrap().is_absent());
            assert_eq!(has_photo, has_successor, "after device {index} of {order:?}");
        }
        assert!(!world.log.get_item("rule/d").unwrap().is_absent());
    }
}

#[test]
fn leaf_returns_its_write_that_a_damaged_store_has_skipped() {
    let chain = [(WATCH, "rule/photo"), (PHONE, "rule/a"), (WATCH, "rule/b"), (PHONE, "rule/c")];
    for order in ORDERS {
        let mut world = create_world_with_two_leaves();
        let backup = world.log.clone();
        save_chain(&mut world, &chain);
        damage_values(&mut world, PHONE, &["rule/photo"]);
        restore_backup(&mut world, backup);
        assert_causal_recovery(&mut world, order, &chain);
        assert!(!restore::SkippedWrites::load(&mut world.log).unwrap().is_empty());
    }
}

#[test]
fn damaged_store_with_only_unsent_writes_gets_a_leafs_staged_write() {
    let chain = [(WATCH, "rule/photo"), (PHONE, "rule/unsent")];
    for order in ORDERS {
        let mut world = create_world_with_two_leaves();
        let backup = world.log.clone();
        save_chain(&mut world, &chain[..1]);
        world.sync(PHONE);
        world.get_store(PHONE).put("rule/unsent", build_value("rule/unsent")).unwrap();
        damage_values(&mut world, PHONE, &["rule/photo"]);
        restore_backup(&mut world, backup);
        assert_causal_recovery(&mut world, order, &chain);
    }
}

#[test]
fn damaged_store_gets_the_write_of_a_diverged_leaf_that_no_hold_awaits() {
    let mut world = create_archived_world();
    world.get_store(WATCH).put("rule/photo", build_value("rule/photo")).unwrap();
    // The archive is behind, so the watch gets no confirmation.
    [WATCH, PHONE].into_iter().for_each(|index| _ = try_sync(&mut world, index));
    world.get_store(PHONE).put("rule/seat", build_value("rule/seat")).unwrap();
    world.sync(PHONE);
    damage_values(&mut world, PHONE, &["rule/photo"]);
    // A repair does this if damage has destroyed the leaf's cursor.
    world.get_store(WATCH).write(|transaction| Ok(transaction.rewind(1)?)).unwrap();
    world.restore();
    world.authority.set_archive_progress(restore::ArchiveProgress::Through(u64::MAX));
    [LAPTOP, PHONE, WATCH].repeat(5).into_iter().for_each(|index| run_session(&mut world, index));
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
    for (index, key) in (0..3).flat_map(|index| [(index, "rule/photo"), (index, "rule/seat")]) {
        assert!(
            world.get_store(index).get(key).unwrap().item.iter_values().eq([&build_value(key)]),
            "{key} on {index}"
        );
    }
}

#[test]
fn override_applies_the_staged_writes_and_a_late_leaf_adds_its_own() {
    let mut world = create_world_with_two_leaves();
    let backup = world.log.clone();
    put(&world, RING, "rule/seat", "window");
    save_chain(&mut world, &[(RING, "rule/meal")]);
    world.sync(WATCH);
    put(&world, WATCH, "rule/seat", "aisle");
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    let error = sync_until_error(&mut world, WATCH);
    assert!(error.ends_with(&format!("have: {}", get_device_id(RING))), "{error}");
    let head = world.get_head();
    sync_until_error(&mut world, WATCH);
    assert_eq!(world.get_head(), head, "a repeated report has changed the log");
    assert!(world.log.get_item("rule/seat").unwrap().is_absent());
    world.send_as_operator(Request::Restore(restore::Request::OverrideHold)).unwrap();
    world.sync(LAPTOP);
    assert_eq!(read_values(&world, LAPTOP, "rule/seat"), ["aisle"]);
    [RING, WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_everywhere(&world, "rule/seat", &["aisle"]);
    assert!(!world.log.get_item("rule/meal").unwrap().is_absent());
}

#[test]
fn value_that_another_leaf_has_overwritten_does_not_return() {
    for (overwriter, writer) in [(WATCH, RING), (RING, WATCH)] {
        for (overwrite_count, is_damaged) in [(1, false), (2, false), (1, true), (2, true)] {
            let mut world = create_world_with_two_leaves();
            let backup = world.log.clone();
            put(&world, writer, "rule/seat", "window");
            put(&world, writer, "rule/meal", "vegan");
            [writer, overwriter].into_iter().for_each(|index| world.sync(index));
            for value in &["middle", "aisle"][2 - overwrite_count..] {
                put(&world, overwriter, "rule/seat", value);
                world.sync(overwriter);
            }
            world.get_store(overwriter).compact().unwrap();
            if is_damaged {
                world.damage_device(overwriter, |_| {});
            }
            restore_backup(&mut world, backup);
            DEVICES.repeat(4).into_iter().for_each(|index| run_session(&mut world, index));
            assert_everywhere(&world, "rule/seat", &["aisle"]);
            assert_everywhere(&world, "rule/meal", &["vegan"]);
        }
    }
}

#[test]
fn value_that_another_leaf_did_not_show_and_has_not_overwritten_returns() {
    let mut world = create_world_with_two_leaves();
    world.get_store(RING).subscribe_prefix("note/").unwrap();
    world.sync(RING);
    let backup = world.log.clone();
    ["note/a", "rule/a", "rule/b"].into_iter().for_each(|key| _ = put(&world, RING, key, "leaf"));
    put(&world, WATCH, "rule/b", "concurrent");
    world.sync(RING);
    world.put_from_cloud("rule/a", "service");
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    put(&world, PHONE, "note/a", "concurrent");
    DEVICES.repeat(3).into_iter().for_each(|index| run_session(&mut world, index));
    let count_values = |key| read_values(&world, LAPTOP, key).len();
    assert_eq!(
        (read_values(&world, LAPTOP, "rule/a"), ["note/a", "rule/b"].map(count_values)),
        (vec!["leaf".into(), "service".into()], [2; 2])
    );
}

#[test]
fn late_report_does_not_return_a_value_that_a_leaf_has_overwritten() {
    let mut world = create_world_with_two_leaves();
    let backup = world.log.clone();
    put(&world, PHONE, "rule/seat", "window");
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    put(&world, WATCH, "rule/seat", "aisle");
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    [WATCH, PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    assert_everywhere(&world, "rule/seat", &["aisle"]);
}

#[test]
fn damaged_leaf_reports_its_write_that_its_repair_has_downloaded_from_the_lost_log() {
    let chain = [(WATCH, "rule/a"), (WATCH, "rule/b")];
    let mut world = create_world_with_two_leaves();
    let backup = world.log.clone();
    let watch = world.get_store(WATCH);
    watch.put("rule/a", build_value("rule/a")).unwrap();
    // The watch gets no confirmation of its first write, and does not send its second.
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    world.take_cloud_messages(WATCH);
    world.disconnect(WATCH);
    assert!(!world.log.get_item("rule/a").unwrap().is_absent());
    world.get_store(WATCH).put("rule/b", build_value("rule/b")).unwrap();
    world.damage_device(WATCH, |_| {});
    // The session ends after the download, and before the confirmation that would end the repair.
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    let mut messages = world.take_cloud_messages(WATCH);
    messages.retain(|message| !matches!(message, Message::BacklogConfirmed { .. }));
    world.step_device(WATCH, messages);
    world.disconnect(WATCH);
    assert!(world.get_store(WATCH).is_repairing());
    restore_backup(&mut world, backup);
    assert_causal_recovery(&mut world, DEVICES, &chain);
}

#[test]
fn relayed_write_returns_once_if_the_log_lacks_the_value_that_it_replaces() {
    let mut world = create_world_with_two_leaves();
    let backup = world.log.clone();
    // The phone gets no confirmation of its first write, and so is not rewound.
    put(&world, PHONE, "rule/seat", "window");
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    world.take_cloud_messages(PHONE);
    world.disconnect(PHONE);
    world.sync(WATCH);
    world.restart_device(PHONE);
    put(&world, PHONE, "rule/seat", "aisle");
    run_peer_session(&world, WATCH, PHONE);
    assert_eq!(read_values(&world, WATCH, "rule/seat"), ["aisle"]);
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    world.sync(WATCH);
    assert_eq!(read_values(&world, WATCH, "rule/seat"), ["aisle"]);
    [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    assert_everywhere(&world, "rule/seat", &["aisle"]);
}

/// Runs a session of the watch that ends before it has uploaded over `max_bytes`, and before its reload. Returns the bytes
/// that it has tried to upload.
fn run_short_session(world: &mut World, max_bytes: usize) -> usize {
    let (session, mut exchange, mut incoming, mut byte_count) = (u64::MAX, Exchange::for_cloud(), Vec::new(), 0);
    world.authority.open_session(session, world.get_store(WATCH).get_principal().clone());
    loop {
        for message in exchange.run_step(world.get_store(WATCH), incoming, usize::MAX).messages {
            byte_count += message.get_bulk_bytes();
            if byte_count <= max_bytes {
                world.authority.receive(session, message);
            }
        }
        world.run_rounds();
        incoming = Vec::from_iter(std::iter::from_fn(|| world.authority.poll_reply(session)));
        if incoming.is_empty() || byte_count > max_bytes {
            break;
        }
    }
    world.authority.close_session(session);
    world.run_rounds();
    byte_count
}

#[test]
fn interrupted_report_resumes_also_after_its_merge() {
    for is_relayed in [false, true] {
        let mut world = create_world_with_two_leaves();
        let (backup, keys) = (world.log.clone(), Vec::from_iter((0..100).map(|index| format!("rule/{index}"))));
        keys.iter().for_each(|key| _ = world.get_store(WATCH).put(key, build_value(key)).unwrap());
        world.sync(WATCH);
        // The phone reports all but the last write first.
        if is_relayed {
            world.sync(PHONE);
        }
        put(&world, WATCH, "rule/last", "watch");
        world.sync(WATCH);
        restore_backup(&mut world, backup);
        [LAPTOP, PHONE, RING].into_iter().for_each(|index| run_session(&mut world, index));
        (0..20).for_each(|_| _ = run_short_session(&mut world, 50_000));
        for key in keys.iter().map(String::as_str).chain(["rule/last"]) {
            assert!(!world.log.get_item(key).unwrap().is_absent(), "{key}, is_relayed {is_relayed}");
        }
        assert_eq!(run_short_session(&mut world, usize::MAX), 0, "the merged writes were sent again");
    }
}

#[test]
fn report_of_a_leafs_copy_does_not_replace_that_of_its_original() {
    let mut world = create_archived_world();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    put(&world, WATCH, "rule/seat", "archived");
    world.sync_all();
    let backup = world.log.clone();
    world.put_from_cloud("rule/meal", "fish");
    world.sync(WATCH);
    let copy = world.copy_device(WATCH);
    for value in ["window", "aisle"] {
        put(&world, WATCH, "rule/seat", value);
        world.sync(WATCH);
    }
    restore_backup(&mut world, backup);
    [WATCH, copy, LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| run_session(&mut world, index));
    assert_eq!(read_values(&world, LAPTOP, "rule/seat"), ["aisle"]);
}
