//! A store has lost data, and a restore has lost the enrollment of the device that had it.

use super::*;

#[test]
fn report_of_a_restored_store_stays_incomplete_if_its_enrollment_returns_after_its_sync() {
    let mut world = World::create();
    let cloud_backup = world.log.clone();
    let tablet = world.enroll_device();
    // The backup has the store's holder, and not its enrollment.
    world.get_store(tablet).get_guard_status().unwrap();
    let store_backup = world.take_backup(tablet);
    [tablet, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_committed(&world.submit_and_sync(tablet, build_payment("first")));
    world.reopen_device(tablet, Some(&store_backup));
    world.restore_snapshot(cloud_backup);
    for indexes in [&[tablet, LAPTOP, WATCH, PHONE][..], &[tablet]] {
        indexes.iter().for_each(|index| world.sync(*index));
        assert_eq!(restore::list_incomplete_reports(&mut world.log).unwrap(), [get_device_id(tablet)]);
    }
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
}

#[test]
fn repair_awaits_an_author_whom_only_a_damaged_row_names_if_a_restore_has_lost_its_enrollment() {
    let mut world = ArchivedWorld::new(World::create());
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    let backup = world.log.clone();
    let tablet = world.enroll_device();
    world.get_store(tablet).put("document", "max=1000").unwrap();
    world.sync_peers(tablet, PHONE);
    for name in ["repair/peer-copies", "repair/relayed-actors"] {
        world.get_store(PHONE).write(|transaction| transaction.delete_document(name)).unwrap();
    }
    world.get_store(PHONE).put("reference", "document").unwrap();
    damage_text(&mut world, PHONE, "max=1000");
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    for (indexes, is_expected) in [(&[PHONE, LAPTOP, WATCH][..], false), (&[tablet, PHONE], true)] {
        for index in indexes.repeat(4) {
            assert!(matches!(try_sync(&mut world, index), Ok(()) | Err(Error::Damaged(_))));
        }
        let presence = ["document", "reference"].map(|key| !world.log.get_item(key).unwrap().is_absent());
        assert_eq!(presence, [is_expected; 2]);
    }
}
