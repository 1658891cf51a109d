use std::collections::BTreeSet;

use super::*;

/// Returns every content that the file has after 200 power losses.
fn list_survivors(file_system: &MemoryFileSystem, name: &str) -> BTreeSet<Option<Vec<u8>>> {
    (0..200).map(|seed| file_system.copy_after_power_loss(seed).get_location(name).read_file().ok()).collect()
}

fn create_synced_file(bytes: &[u8]) -> (MemoryFileSystem, File) {
    let file_system = MemoryFileSystem::default();
    let file = file_system.get_location("/file").write_file(bytes).unwrap();
    file.sync_data().unwrap();
    file_system.get_location("/").sync_directory().unwrap();
    (file_system, file)
}

#[test]
fn power_loss_keeps_any_subset_of_the_unsynced_sectors_and_a_kill_keeps_all() {
    let (file_system, file) = create_synced_file(&[0; 1024]);
    file.write_all_at(&[1; 1024], 0).unwrap();
    let expected = [[0, 0], [0, 1], [1, 0], [1, 1]].map(|sectors| Some(sectors.map(|byte| [byte; 512]).concat()));
    assert_eq!(list_survivors(&file_system, "/file"), expected.into());
    assert_eq!(file_system.copy_after_kill(0).get_location("/file").read_file().unwrap(), [1; 1024]);
    file.sync_data().unwrap();
    assert_eq!(list_survivors(&file_system, "/file"), [Some(vec![1; 1024])].into());
}

#[test]
fn name_is_durable_only_after_a_sync_of_its_directory_and_a_rename_is_atomic() {
    let (file_system, _) = create_synced_file(b"old");
    let temporary = file_system.get_location("/new");
    temporary.write_file(b"new").unwrap().sync_data().unwrap();
    assert_eq!(list_survivors(&file_system, "/new"), [None, Some(b"new".to_vec())].into());
    temporary.rename_file(&file_system.get_location("/file")).unwrap();
    assert_eq!(list_survivors(&file_system, "/file"), [Some(b"new".to_vec()), Some(b"old".to_vec())].into());
    file_system.get_location("/").sync_directory().unwrap();
    assert_eq!(list_survivors(&file_system, "/file"), [Some(b"new".to_vec())].into());
}

#[test]
fn later_sync_does_not_store_what_a_failed_one_dropped() {
    let lose_write = |seed| {
        let file_system = create_synced_file(b"old").0.copy_after_kill(seed);
        let file = file_system.get_location("/file").open_file(OpenMode::Write).unwrap();
        file.write_all_at(b"new", 0).unwrap();
        file_system.fail_sync_after(0);
        assert!(file.sync_data().is_err() && file.sync_data().is_ok());
        assert_eq!(file_system.get_location("/file").read_file().unwrap(), b"new");
        list_survivors(&file_system, "/file") == [Some(b"old".to_vec())].into()
    };
    assert!((0..20).any(lose_write));
}

#[test]
fn full_disk_allows_only_overwrites_and_a_stopped_machine_changes_nothing() {
    let (file_system, file) = create_synced_file(b"old");
    file_system.set_full(true);
    assert_eq!(file.write_all_at(b"longer", 0).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(file_system.get_location("/other").create_directory().unwrap_err().kind(), ErrorKind::StorageFull);
    file_system.stop_after(1);
    assert!(file.write_all_at(b"a", 0).is_ok() && !file_system.has_stopped());
    assert!(file.write_all_at(b"b", 0).is_err() && file_system.has_stopped());
    assert_eq!(file_system.get_location("/file").read_file().unwrap(), b"aon");
}

#[test]
fn modified_time_of_an_existing_file_is_the_current_time() {
    let (file_system, _) = create_synced_file(b"");
    assert_eq!(file_system.get_modified_time(Path::new("/file")).unwrap(), file_system.get_time());
}
