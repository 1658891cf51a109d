//! The original of a relayed write arrives after a repair has copied it.

use super::*;

/// The laptop's repair will copy the phone's puts of `"note"`. The phone's backup from before its own damage has the originals.
fn damage_relay_and_author() -> (ArchivedWorld, homestate::Store) {
    let mut world = ArchivedWorld::create();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.get_store(PHONE).put("lost", build_value("lost")).unwrap();
    ["draft", "relayed"].into_iter().for_each(|value| _ = world.get_store(PHONE).put("note", value).unwrap());
    world.sync_peers(PHONE, LAPTOP);
    let backup = world.take_backup(PHONE);
    damage_overwrite(&mut world, LAPTOP, "lost");
    world.damage_device(PHONE, |bytes| bytes.truncate(4096));
    (world, backup)
}

fn copy_relayed_writes() -> (ArchivedWorld, homestate::Store) {
    let (mut world, backup) = damage_relay_and_author();
    [LAPTOP, PHONE].repeat(3).into_iter().for_each(|index| world.sync(index));
    assert!(world.log.get_item("note").unwrap().iter_values().eq(["relayed"]));
    (world, backup)
}

#[test]
fn original_and_its_earlier_copy_are_one_write() {
    for overwriter in [None, Some(PHONE)] {
        let (mut world, backup) = copy_relayed_writes();
        world.reopen_device(PHONE, Some(&backup));
        overwriter.into_iter().for_each(|index| _ = world.get_store(index).put("note", "newer").unwrap());
        [LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(!world.log.get_item("lost").unwrap().is_absent());
        for index in [LAPTOP, PHONE] {
            let item = world.get_store(index).get("note").unwrap().item;
            let expected = if overwriter.is_some() { "newer" } else { "relayed" };
            assert_eq!(Vec::from_iter(item.iter_values()), [expected], "overwriter {overwriter:?}");
        }
    }
}

#[test]
fn copy_that_is_uploaded_after_its_original_is_retired() {
    for overwriter in [None, Some(PHONE)] {
        let (mut world, backup) = damage_relay_and_author();
        [LAPTOP, PHONE, PHONE].into_iter().for_each(|index| world.sync(index));
        // The laptop makes its copies, and their upload is lost.
        world.open_link(LAPTOP);
        let has_copy = |store: &homestate::Store| store.get("note").is_ok_and(|read| !read.item.is_absent());
        for _ in 0..100 {
            if !has_copy(world.get_store(LAPTOP)) {
                let messages = world.take_cloud_messages(LAPTOP);
                world.step_device(LAPTOP, messages);
            }
        }
        world.disconnect(LAPTOP);
        assert!(has_copy(world.get_store(LAPTOP)) && world.log.get_item("note").unwrap().is_absent());
        world.reopen_device(PHONE, Some(&backup));
        overwriter.into_iter().for_each(|index| _ = world.get_store(index).put("note", "newer").unwrap());
        [PHONE, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        for index in [LAPTOP, PHONE] {
            let item = world.get_store(index).get("note").unwrap().item;
            let expected = if overwriter.is_some() { "newer" } else { "relayed" };
            assert_eq!(Vec::from_iter(item.iter_values()), [expected], "overwriter {overwriter:?}");
        }
    }
}

#[test]
fn repeated_service_put_is_stored_once_if_only_a_repair_has_downloaded_its_original() {
    let mut world = ArchivedWorld::create();
    world.get_store(PHONE).put("lost", "only the phone has it").unwrap();
    world.sync(PHONE);
    overrides::restore_and_override(&mut world);
    world.advance_archive();
    reports::put_note(&mut world);
    world.damage_device(PHONE, |_| {});
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    // The session ends after the download, and the reupload reaches only the next restored log.
    assert!(matches!(try_sync(&mut world, PHONE), Ok(()) | Err(Error::Damaged(_))));
    assert!(world.log.get_item("lost").unwrap().is_absent());
    overrides::restore_and_override(&mut world);
    let versions = reports::put_note(&mut world);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    for _ in 0..4 {
        assert!(matches!(try_sync(&mut world, PHONE), Ok(()) | Err(Error::Damaged(_))));
    }
    assert_eq!(world.log.get_item("note").unwrap().get_version_ids(), versions);
    assert_eq!(world.get_store(PHONE).get("note").unwrap().item.get_version_ids(), versions);
}
