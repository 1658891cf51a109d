//! Damage to a store between its rewind and its reupload.

use super::*;

/// The restore loses the phone's puts of `"first"`, which replaces `"old"`, and then of `"reference"`. The stores `holders` have them.
fn rewind_phone(holders: &[usize]) -> ArchivedWorld {
    let mut world = ArchivedWorld::new(World::create());
    world.get_store(PHONE).put("first", "old").unwrap();
    let token = world.get_store(PHONE).get("first").unwrap().token;
    // With this value the item is never absent.
    world.get_store(WATCH).put("first", "concurrent").unwrap();
    [WATCH, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.advance_archive();
    let write = homestate::Write::put("first", build_value("confirmed")).with_replaces(token);
    world.get_store(PHONE).save_write(write).unwrap();
    world.get_store(PHONE).put("reference", "first").unwrap();
    holders.iter().for_each(|index| world.sync(*index));
    world.restore();
    interrupt_reupload(&mut world);
    assert!(world.log.get_item("reference").unwrap().is_absent());
    world
}

/// Ends a session of the phone after its rewind, and overrides the hold.
fn interrupt_reupload(world: &mut ArchivedWorld) {
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    let messages = world.take_cloud_messages(PHONE);
    world.step_device(PHONE, messages);
    world.disconnect(PHONE);
    world.start_call(OVERRIDE);
    world.advance_archive();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
}

/// Saves each key and `build_value` of `writes` on the phone, and destroys the values of `damaged_names`.
fn damage_unsent_writes(world: &mut ArchivedWorld, writes: &[(&str, &str)], damaged_names: &[&str]) {
    writes.iter().for_each(|(key, name)| _ = world.get_store(PHONE).put(key, build_value(name)).unwrap());
    world.get_store(PHONE).compact().unwrap();
    damage_values(world, PHONE, damaged_names);
}

/// Repairs the phone, and asserts after each session that the log's `"first"` has one of `expected_values`.
fn assert_value_during_repair(world: &mut ArchivedWorld, expected_values: &[Vec<u8>]) {
    for session in 0..3 {
        assert!(matches!(try_sync(world, PHONE), Ok(()) | Err(Error::Damaged(_))));
        let item = world.log.get_item("first").unwrap();
        let has_value = item.iter_values().any(|value| expected_values.iter().any(|expected| value == expected));
        assert!(has_value || world.log.get_item("reference").unwrap().is_absent(), "session {session}");
    }
    assert!(!world.get_store(PHONE).is_repairing());
    assert!(world.log.get_item("first").unwrap().iter_values().any(|value| *value == build_value("intact")));
}

#[test]
fn confirmed_put_stays_if_its_overwrite_is_lost_and_a_later_one_is_intact() {
    // The log lacks the put, or has it from the laptop.
    for holders in [&[PHONE][..], &[PHONE, LAPTOP]] {
        let mut world = rewind_phone(holders);
        damage_unsent_writes(&mut world, &[("first", "lost"), ("first", "intact")], &["lost"]);
        world.sync(LAPTOP);
        assert_value_during_repair(&mut world, &[build_value("confirmed")]);
    }
}

#[test]
fn older_value_stays_if_a_put_is_destroyed_and_its_overwrite_follows_a_lost_write() {
    let mut world = rewind_phone(&[PHONE]);
    damage_unsent_writes(&mut world, &[("other", "lost"), ("first", "intact")], &["confirmed", "lost"]);
    assert_value_during_repair(&mut world, &[b"old".to_vec(), build_value("intact")]);
}

#[test]
fn one_reupload_retires_the_value_that_its_unsent_write_replaces() {
    let mut world = lose_overwrites_of(&[PHONE]);
    interrupt_reupload(&mut world);
    damage_unsent_writes(&mut world, &[("first", "intact")], &["first", "second"]);
    let results = [(); 3].map(|()| try_sync(&mut world, PHONE).is_ok());
    assert_eq!((results, world.get_store(PHONE).is_repairing()), ([false, false, true], false));
    assert!(world.log.get_item("first").unwrap().iter_values().eq([&build_value("intact")]));
}

#[test]
fn reupload_for_an_unsent_write_has_a_skipped_write_only_as_its_copy() {
    let mut world = ArchivedWorld::new(World::create());
    world.sync_all();
    world.advance_archive();
    for key in OVERWRITTEN_KEYS {
        world.get_store(PHONE).put(key, build_value(key)).unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    }
    // Its `read_position` belongs to the lost log, so it needs a reupload.
    world.get_store(LAPTOP).put("unsent", "value").unwrap();
    world.restore();
    damage_overwrite(&mut world, PHONE, "second");
    world.damage_device(LAPTOP, |_| {});
    world.start_call(OVERRIDE);
    world.advance_archive();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    (0..3).for_each(|_| _ = try_sync(&mut world, PHONE));
    assert!(world.log.get_item("second").unwrap().is_absent());
    (0..3).for_each(|_| _ = try_sync(&mut world, LAPTOP));
    world.sync_all();
    for index in [PHONE, LAPTOP, WATCH] {
        for key in OVERWRITTEN_KEYS.into_iter().chain(["unsent"]) {
            assert_eq!(
                world.get_store(index).get(key).unwrap().item.iter_values().count(),
                1,
                "{key} in store {index}"
            );
        }
    }
}
