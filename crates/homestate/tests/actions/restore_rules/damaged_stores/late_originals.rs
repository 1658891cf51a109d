//! The original of a relayed write arrives after a repair has copied it.

use super::*;

/// The laptop copies the phone's puts of `"note"`, and the phone's backup from before its own damage has the originals.
fn copy_relayed_writes() -> (ArchivedWorld, homestate::Store) {
    let mut world = ArchivedWorld::create();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.get_store(PHONE).put("lost", build_value("lost")).unwrap();
    ["draft", "relayed"].into_iter().for_each(|value| _ = world.get_store(PHONE).put("note", value).unwrap());
    world.sync_peers(PHONE, LAPTOP);
    let backup = world.take_backup(PHONE);
    damage_overwrite(&mut world, LAPTOP, "lost");
    world.damage_device(PHONE, |bytes| bytes.truncate(4096));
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
