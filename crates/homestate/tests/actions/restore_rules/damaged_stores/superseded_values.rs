//! Which values of the restored log a repair retires.

use super::*;

#[test]
fn reupload_retires_a_superseded_value_that_an_unsent_write_names_too() {
    let mut world = ArchivedWorld::create();
    world.get_store(LAPTOP).put("note", "first").unwrap();
    world.sync_all();
    world.advance_archive();
    let token = world.get_store(PHONE).get("note").unwrap().token;
    for value in ["second", "third"] {
        world.get_store(LAPTOP).put("note", build_value(value)).unwrap();
        world.sync_all();
    }
    // No remaining write of the log names the first value.
    world.get_store(PHONE).compact().unwrap();
    world.get_store(PHONE).save_write(homestate::Write::put("note", "unsent").with_replaces(token)).unwrap();
    world.restore();
    world.damage_device(PHONE, |_| {});
    assert!(try_sync(&mut world, PHONE).is_err());
    world.open_link(PHONE);
    while world.run_round_trip() {
        let item = world.log.get_item("note").unwrap();
        assert!(item.iter_values().eq(["first"]) || item.iter_values().all(|value| value != "first"));
    }
    assert_eq!(world.log.get_item("note").unwrap().versions.len(), 2);
}

#[test]
fn value_stays_if_another_store_has_skipped_its_destroyed_overwrite() {
    let mut world = ArchivedWorld::new(World::create());
    OVERWRITTEN_KEYS.iter().for_each(|key| _ = world.get_store(PHONE).put(key, "old").unwrap());
    let tokens = OVERWRITTEN_KEYS.map(|key| world.get_store(PHONE).get(key).unwrap().token);
    // With this value the item is never absent.
    world.get_store(WATCH).put("second", "concurrent").unwrap();
    [WATCH, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.advance_archive();
    for (key, token) in OVERWRITTEN_KEYS.into_iter().zip(tokens) {
        world.get_store(PHONE).save_write(homestate::Write::put(key, build_value(key)).with_replaces(token)).unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    }
    world.restore();
    [PHONE, LAPTOP].into_iter().for_each(|index| damage_overwrite(&mut world, index, "second"));
    world.start_call(OVERRIDE);
    world.advance_archive();
    run_sessions(&mut world, &[PHONE, PHONE, PHONE, LAPTOP, LAPTOP, LAPTOP]);
    assert!(world.log.get_item("second").unwrap().iter_values().any(|value| value == "old"));
}

#[test]
fn value_does_not_return_if_its_intact_delete_was_purged() {
    let mut world = ArchivedWorld::create();
    world.get_store(PHONE).put("note", "deleted").unwrap();
    world.sync(PHONE);
    world.advance_archive();
    world.get_store(PHONE).delete("note").unwrap();
    world.sync(PHONE);
    world.log.retained_tombstone_count = Some(0);
    world.authority.request_evaluation();
    world.run_rounds();
    world.sync(PHONE);
    assert_eq!(world.get_store(PHONE).get("note").unwrap().item.versions, []);
    world.restore();
    let name = b"base_blocks";
    world.damage_device(PHONE, |bytes| {
        let offset = bytes.windows(name.len()).position(|window| window == name).unwrap();
        bytes[offset] = b'#';
    });
    world.start_call(OVERRIDE);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    (0..3).for_each(|_| _ = try_sync(&mut world, PHONE));
    assert!(world.get_store(PHONE).get("note").unwrap().item.is_absent());
}

#[test]
fn skipped_write_that_its_own_reupload_supersedes_does_not_return_as_a_copy() {
    let mut world = ArchivedWorld::create();
    for (key, name) in [("note", "a"), ("later", "b")] {
        world.get_store(LAPTOP).put(key, build_value(name)).unwrap();
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    }
    world.get_store(LAPTOP).put("note", "second").unwrap();
    world.restore();
    world.start_call(OVERRIDE);
    world.advance_archive();
    damage_values(&mut world, LAPTOP, &["a"]);
    for _ in 0..4 {
        assert!(matches!(try_sync(&mut world, LAPTOP), Ok(()) | Err(Error::Damaged(_))));
        world.advance_archive();
    }
    assert!(!world.get_store(LAPTOP).is_repairing());
    world.activate(PHONE);
    assert!(world.log.get_item("note").unwrap().iter_values().eq(["second"]));
}
