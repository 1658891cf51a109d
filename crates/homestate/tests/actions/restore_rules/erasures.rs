//! An erasure that a restore has lost, and that only a damaged store reports.

use homestate_core::{erasure, memory_log::MemoryLog};

use super::{
    damaged_stores::{build_value, damage_text, repair_store, try_sync},
    *,
};

fn put_and_sync(world: &mut ArchivedWorld, index: usize, key: &str) {
    world.get_store(index).put(key, build_value(key)).unwrap();
    world.sync(index);
}

fn run_erasure(world: &mut World, request: erasure::Request) {
    let mut send = || world.send_as_operator(Request::Erasure(request.clone())).unwrap();
    assert!((0..3).any(|_| send() == Response::Erasure(erasure::Response::Erased)));
}

fn list_keys(view: &mut dyn ItemView) -> Vec<String> {
    view.list_items("health/", None, usize::MAX).unwrap().into_iter().map(|item| item.key).collect()
}

#[test]
fn erased_values_do_not_return_and_later_puts_stay() {
    for (order, is_position_known) in [([PHONE, LAPTOP], true), ([LAPTOP, PHONE], true), ([PHONE, LAPTOP], false)] {
        let mut world = ArchivedWorld::create();
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        put_and_sync(&mut world, LAPTOP, "health/kept-by-backup");
        let backup = world.log.clone();
        world.get_store(LAPTOP).put("health/lost-by-backup", "value").unwrap();
        if is_position_known {
            world.sync(LAPTOP)
        } else {
            world.sync_peers(LAPTOP, PHONE)
        }
        world.sync(PHONE);
        run_erasure(&mut world, erasure::Request::Erase { id: 1, prefix: "health/".into() });
        world.sync(PHONE);
        put_and_sync(&mut world, PHONE, "health/later");
        put_and_sync(&mut world, PHONE, "photo");
        // Without its index the phone has no evidence of a retirement.
        damage_text(&mut world, PHONE, "photo");
        world.restore_snapshot(backup);
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        if order[0] == PHONE {
            world.send_as_operator(OVERRIDE).unwrap();
        }
        for index in order.map(|index| [index; 3]).concat().repeat(2) {
            assert!(matches!(try_sync(&mut world, index), Ok(()) | Err(Error::Damaged(_))));
        }
        assert_eq!(list_keys(&mut world.log), ["health/later"], "{order:?}, {is_position_known}");
        for store in order.map(|index| world.get_store(index)) {
            assert_eq!(store.read(|view| Ok(list_keys(view))).unwrap(), ["health/later"]);
        }
    }
}

#[test]
fn no_store_can_report_that_the_removal_of_a_member_is_complete() {
    let mut world = World::create();
    let member = world.get_store(WATCH).get_principal().member.clone();
    run_erasure(&mut world, erasure::Request::RemoveMember { id: 1, member });
    world.sync(LAPTOP);
    let prefix = core::system::SystemKey::MemberRemoval.get_prefix();
    assert_eq!(world.log.list_items(prefix, None, 2).unwrap().len(), 1);
    assert_eq!(world.get_store(LAPTOP).read(|view| Ok(view.list_items(prefix, None, 2)?)).unwrap(), []);
}

#[test]
fn member_removal_that_is_repeated_after_its_report_removes_no_later_device() {
    let mut world = World::create();
    let principal = world.get_store(WATCH).get_principal().clone();
    let (backup, request) =
        (world.log.clone(), erasure::Request::RemoveMember { id: 1, member: principal.member.clone() });
    run_erasure(&mut world, request.clone());
    world.sync(LAPTOP);
    world.restore_snapshot(backup);
    [LAPTOP, PHONE].repeat(2).into_iter().for_each(|index| world.sync(index));
    let removed_devices = membership::list_removed_devices(&mut world.log).unwrap();
    assert!(removed_devices.contains(&principal.device));
    let (secret_hash, device, member, role) = ([9; 32], get_device_id(9), principal.member, principal.role);
    world.change_membership(membership::Request::CreateInvite { secret_hash, member, role, lifetime_ms: 1 });
    let name = "tablet".to_owned();
    world.change_membership(membership::Request::Enroll { secret_hash, device, name, key_hash: secret_hash });
    run_erasure(&mut world, request);
    assert_eq!(membership::list_removed_devices(&mut world.log).unwrap(), removed_devices);
}

#[test]
fn late_put_is_flagged_for_an_erasure_of_the_restored_log_although_it_follows_a_lost_one() {
    let mut world = World::create();
    let backup = world.log.clone();
    run_erasure(&mut world, erasure::Request::Erase { id: 1, prefix: "health/".into() });
    world.sync(PHONE);
    // The report then has the lost erasure in an earlier batch than the put.
    world.get_store(PHONE).put("photo", vec![0; 1 << 20]).unwrap();
    world.get_store(PHONE).put("health/pulse", "70").unwrap();
    world.sync(PHONE);
    world.restore_snapshot(backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_erasure(&mut world, erasure::Request::Erase { id: 2, prefix: "health/".into() });
    world.sync(PHONE);
    let item = world.log.get_item("health/pulse").unwrap();
    assert!(item.is_conflict() && item.iter_values().eq(["70"]), "{item:?}");
}

#[test]
fn repaired_stores_put_is_flagged_only_for_an_erasure_that_its_lost_log_lacked() {
    let mut world = ArchivedWorld::create();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    put_and_sync(&mut world, PHONE, "health/erased");
    let backup = world.log.clone();
    run_erasure(&mut world, erasure::Request::Erase { id: 1, prefix: "notes/".into() });
    // The laptop's report returns the first erasure, and none of the phone's later puts.
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    ["health/pulse", "notes/later"].into_iter().for_each(|key| put_and_sync(&mut world, PHONE, key));
    world.damage_device(PHONE, |_| {});
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.sync(LAPTOP);
    world.send_as_operator(OVERRIDE).unwrap();
    run_erasure(&mut world, erasure::Request::Erase { id: 2, prefix: "health/".into() });
    repair_store(&mut world, PHONE);
    world.sync(LAPTOP);
    for store in [PHONE, LAPTOP].map(|index| world.get_store(index)) {
        assert!(store.get("health/erased").unwrap().item.is_absent());
        for (key, is_flagged) in [("health/pulse", true), ("notes/later", false)] {
            let item = store.get(key).unwrap().item;
            assert!(item.iter_values().eq([&build_value(key)]), "{key}");
            assert_eq!(item.is_conflict(), is_flagged, "{key}");
        }
    }
}

/// Erases `health/`, and restores `backup`. Only the phone has the erasure, and its report has no evidence of a retirement.
fn restore_without_erasure(world: &mut ArchivedWorld, backup: MemoryLog, after_erasure: impl FnOnce(&mut World)) {
    world.advance_time(1);
    run_erasure(world, erasure::Request::Erase { id: 1, prefix: "health/".into() });
    world.sync(PHONE);
    world.advance_time(1);
    after_erasure(world);
    put_and_sync(world, PHONE, "photo");
    damage_text(world, PHONE, "photo");
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    for index in [LAPTOP, PHONE].map(|index| [index; 3]).concat().repeat(2) {
        assert!(matches!(try_sync(world, index), Ok(()) | Err(Error::Damaged(_))));
    }
}

#[test]
fn request_that_is_repeated_after_a_report_of_its_erasure_removes_no_later_put() {
    for is_damaged in [false, true] {
        let mut world = ArchivedWorld::create();
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        put_and_sync(&mut world, LAPTOP, "health/erased");
        let (backup, request) = (world.log.clone(), erasure::Request::Erase { id: 1, prefix: "health/".into() });
        let put_later = |world: &mut World| {
            world.get_store(PHONE).put("health/later", build_value("health/later")).unwrap();
            world.sync(PHONE);
        };
        if is_damaged {
            restore_without_erasure(&mut world, backup, put_later);
        } else {
            run_erasure(&mut world, request.clone());
            world.sync(PHONE);
            put_later(&mut world);
            world.restore_snapshot(backup);
            world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
            (0..2).for_each(|_| world.sync_all());
        }
        if is_damaged {
            // The hold continues after a report with a loss.
            world.send_as_operator(OVERRIDE).unwrap();
        }
        assert_eq!(list_keys(&mut world.log), ["health/later"], "before the repetition, is_damaged {is_damaged}");
        run_erasure(&mut world, request);
        assert_eq!(list_keys(&mut world.log), ["health/later"], "is_damaged {is_damaged}");
    }
}

#[test]
fn erased_value_does_not_return_after_hundreds_of_later_actors() {
    let mut world = ArchivedWorld::create();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    let backup = world.log.clone();
    put_and_sync(&mut world, LAPTOP, "health/lost-by-backup");
    for index in 0..300 {
        world.restart_device(PHONE);
        world.get_store(PHONE).put(&format!("note/{index}"), "value").unwrap();
    }
    world.sync(PHONE);
    restore_without_erasure(&mut world, backup, |_| {});
    assert_eq!(list_keys(&mut world.log), [""; 0]);
}

#[test]
fn erased_value_does_not_return_after_its_compaction_and_hundreds_of_later_actors() {
    for has_earlier_erasure in [false, true] {
        let mut world = ArchivedWorld::create();
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        let backup = world.log.clone();
        put_and_sync(&mut world, LAPTOP, "health/overwritten");
        world.sync(PHONE);
        put_and_sync(&mut world, PHONE, "health/overwritten");
        for index in 0..300 {
            world.restart_device(PHONE);
            world.get_store(PHONE).put(&format!("note/{index}"), "value").unwrap();
        }
        world.sync(PHONE);
        world.log.compact().unwrap();
        if has_earlier_erasure {
            run_erasure(&mut world, erasure::Request::Erase { id: 2, prefix: "other/".into() });
        }
        restore_without_erasure(&mut world, backup, |_| {});
        assert_eq!(list_keys(&mut world.log), [""; 0], "{has_earlier_erasure}");
    }
}

#[test]
fn reported_erasure_removes_its_keys_from_the_records_of_earlier_actions() {
    let mut world = ArchivedWorld::create();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    let submit_reader = |world: &mut World, index, request_id: &str| {
        let reads = vec![world.get_store(index).get(&format!("health/{request_id}-key")).unwrap().token];
        assert_committed(&world.submit_and_sync(index, Action { reads, ..Action::new(request_id, "book") }));
    };
    submit_reader(&mut world, LAPTOP, "kept");
    let backup = world.log.clone();
    submit_reader(&mut world, LAPTOP, "lost");
    world.devices[LAPTOP].clock.0.lock().0 = world.now_ms;
    // The log of the erasure lacks this action, so no report has its cleared record.
    let reads = vec![world.get_store(LAPTOP).get("health/local-key").unwrap().token];
    assert_committed(&world.submit(LAPTOP, Action { reads, ..Action::new("local", "timer") }));
    restore_without_erasure(&mut world, backup, |world| submit_reader(world, PHONE, "later"));
    let records = world.log.list_items(contract::ACTION_PREFIX, None, usize::MAX).unwrap();
    let text = String::from_iter(
        records.iter().flat_map(|item| item.iter_values()).map(|value| String::from_utf8_lossy(value)),
    );
    assert_eq!(
        ["kept-key", "lost-key", "local-key", "later-key"].map(|key| text.contains(key)),
        [false, false, false, true]
    );
}

#[test]
fn late_effect_applies_no_success_write_that_was_erased_after_its_commit() {
    let mut world = World::create();
    world.get_store(LAPTOP).replace_effect_handler(None);
    let build_write = |key: &str| homestate::action::ActionWrite { key: key.into(), value: Some("visit".into()) };
    let action = Action {
        executor: Executor::Device,
        not_before: Some(homestate::action::Timestamp(world.now_ms + DAY_MS)),
        writes_on_success: vec![build_write("health/visit"), build_write("calendar")],
        ..Action::new("visit", "book")
    };
    assert_held(&world.submit_and_sync(LAPTOP, action), Reason::Scheduled);
    world.advance_time(DAY_MS);
    world.sync(LAPTOP);
    assert_committed(&world.get_status(LAPTOP, "visit"));
    run_erasure(&mut world, erasure::Request::Erase { id: 1, prefix: "health/".into() });
    world.sync(LAPTOP);
    world.register_handler(LAPTOP);
    (0..2).for_each(|_| world.sync(LAPTOP));
    assert_eq!((world.effects.len(), list_keys(&mut world.log)), (1, Vec::new()));
    assert!(!world.log.get_item("calendar").unwrap().is_absent());
}
