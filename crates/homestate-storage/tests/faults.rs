//! Damaged files, damaged snapshots, other format versions and a second process.

mod dense_shards;
mod disk_faults;
mod support;

use std::{fs, path::Path, sync::Arc};

use homestate_core::{log::LogSource, memory_log::MemoryLog, view::ItemView};
use homestate_fs::MemoryFileSystem;
use homestate_storage::{Storage, StorageError, StorageOptions};
use support::*;
use tempfile::TempDir;

/// Creates a household that has a segment, an index run and a tail.
fn create_household(directory: &Path) -> (Storage, MemoryLog) {
    create_indexed_household(directory, false)
}

/// Without `has_user_index` the run is a deferred one.
fn create_indexed_household(directory: &Path, has_user_index: bool) -> (Storage, MemoryLog) {
    let (storage, mut expected) = (Storage::open(directory, build_tiny_options()).unwrap(), MemoryLog::default());
    for (index, write_count) in [(1, 20), (2, 2)] {
        let writes = (0..write_count).map(|number| Write::put(format!("a/{index}/{number}"), [number; 9])).collect();
        let append = build_append(&mut expected, 1, &[writes]);
        expected.apply(&append).unwrap();
        assert!(storage.apply(SHARD, index, HOUSEHOLD, append).unwrap());
        if has_user_index {
            storage.get_household(HOUSEHOLD).unwrap().lock().unwrap().get_item("a").unwrap();
        }
        storage.run_maintenance().unwrap();
    }
    (storage, expected)
}

fn read_stream(storage: &Storage) -> Vec<u8> {
    let (export, mut stream) = (storage.export_shard(SHARD).unwrap(), Vec::new());
    while (stream.len() as u64) < export.get_length() {
        stream.extend(export.read_chunk(stream.len() as u64, 1 << 20).unwrap());
    }
    stream
}

#[test]
fn every_flipped_bit_is_reported() {
    [true, false].into_iter().for_each(check_every_flipped_bit);
}

fn check_every_flipped_bit(has_user_index: bool) {
    let directory = TempDir::new().unwrap();
    let mut expected = create_indexed_household(directory.path(), has_user_index).1;
    let read_all = |log: &mut dyn LogSource| -> homestate_core::Result<_> {
        let items = (log.get_item("a/1/0")?, log.list_items("", None, usize::MAX)?);
        Ok((items, log.read_records(0, usize::MAX)?, log.get_live_positions()?, log.get_actor_changes(0)?))
    };
    let expected_result = read_all(&mut expected).unwrap();
    let paths = list_files(&directory.path().join("households"));
    assert_eq!(paths.len(), 4);
    for path in paths {
        let original = fs::read(&path).unwrap();
        for offset in 8..original.len() {
            let mut damaged = original.clone();
            damaged[offset] ^= 1 << (offset % 8);
            fs::write(&path, damaged).unwrap();
            let storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
            let household = storage.get_household(HOUSEHOLD).unwrap();
            let result = household.lock().map_err(Into::into).and_then(|mut reader| read_all(&mut reader));
            assert!(result.is_err(), "damage at offset {offset} of {path:?} was not detected");
            assert_eq!(storage.list_damaged_households(), [HOUSEHOLD]);
        }
        fs::write(&path, original).unwrap();
    }
    let storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
    assert_eq!(read_all(&mut storage.get_household(HOUSEHOLD).unwrap().lock().unwrap()).unwrap(), expected_result);
}

#[test]
fn scrub_and_export_find_every_flipped_bit_without_a_reader() {
    [true, false].into_iter().for_each(check_scrub_and_export);
}

fn check_scrub_and_export(has_user_index: bool) {
    let directory = TempDir::new().unwrap();
    drop(create_indexed_household(directory.path(), has_user_index));
    for path in list_files(&directory.path().join("households")) {
        let original = fs::read(&path).unwrap();
        for offset in 0..original.len() {
            let mut damaged = original.clone();
            damaged[offset] ^= 1 << (offset % 8);
            fs::write(&path, damaged).unwrap();
            let storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
            if offset % 2 == 0 {
                storage.scrub_files();
            } else {
                let chunk =
                    storage.export_shard(SHARD).and_then(|export| export.read_chunk(export.get_length() - 1, 1));
                assert!(chunk.is_err(), "damage at offset {offset} of {path:?} was sent");
            }
            assert_eq!(storage.list_damaged_households(), [HOUSEHOLD], "offset {offset} of {path:?}");
        }
        fs::write(&path, original).unwrap();
    }
    let catalog_path = directory.path().join("catalog");
    let storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
    fs::write(&catalog_path, "damage").unwrap();
    storage.scrub_files();
    assert_eq!(storage.list_damaged_households(), []);
    storage.checkpoint().unwrap();
    drop(storage);
    assert_eq!(Storage::open(directory.path(), build_tiny_options()).unwrap().list_households(SHARD), [HOUSEHOLD]);
}

#[test]
fn a_shard_with_a_truncated_tail_stops_no_other_and_is_removed_whole() {
    let directory = TempDir::new().unwrap();
    let (storage, mut expected) = create_household(directory.path());
    for path in list_files(directory.path()).iter().filter(|path| path.extension().is_some_and(|name| name == "log")) {
        fs::File::options().write(true).open(path).unwrap().set_len(10).unwrap();
    }
    let (writes, other) =
        ([vec![Write::put("key", "value")]], homestate_core::HouseholdId { shard: SHARD + 1, suffix: 1 });
    storage.apply(SHARD, 3, HOUSEHOLD, build_append(&mut expected, 1, &writes)).unwrap();
    storage.apply(other.shard, 9, other, build_append(&mut MemoryLog::default(), 1, &writes)).unwrap();
    storage.checkpoint().unwrap();
    assert_eq!((storage.get_durable_index(other.shard), storage.list_damaged_households()), (9, vec![HOUSEHOLD]));

    storage.remove_shard(SHARD).unwrap();
    assert_eq!((storage.list_damaged_households(), storage.list_shards()), (vec![], vec![other.shard]));
    assert_eq!(
        (storage.get_buffered_bytes(), storage.get_stored_bytes()),
        (0, get_household_file_bytes(directory.path()))
    );
}

#[test]
fn a_truncated_tail_delays_no_checkpoint_and_is_repaired_from_another_replica() {
    let (directory, source_directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (storage, mut expected) = create_household(directory.path());
    let (source, _) = create_household(source_directory.path());
    for path in list_files(directory.path()).iter().filter(|path| path.extension().is_some_and(|name| name == "log")) {
        fs::File::options().write(true).open(path).unwrap().set_len(10).unwrap();
    }
    let mut apply_put = |index: u64, replicas: &[&Storage]| {
        let append = build_append(&mut expected, index, &[vec![Write::put(format!("a/{index}"), "value")]]);
        expected.apply(&append).unwrap();
        replicas.iter().for_each(|replica| assert!(replica.apply(SHARD, index, HOUSEHOLD, append.clone()).unwrap()));
    };
    let outdated_export = source.export_household(HOUSEHOLD).unwrap();
    apply_put(3, &[&storage, &source]);
    storage.checkpoint().unwrap();
    assert_eq!((storage.get_durable_index(SHARD), storage.list_damaged_households()), (3, vec![HOUSEHOLD]));
    assert!(matches!(storage.export_shard(SHARD), Err(StorageError::Corrupt { .. })));

    let mut repair = storage.start_repair(HOUSEHOLD).unwrap();
    copy_stream(&outdated_export, &mut repair.import);
    assert!(matches!(repair.finish(), Err(StorageError::InvalidSnapshot(_))));

    let mut repair = storage.start_repair(HOUSEHOLD).unwrap();
    apply_put(4, &[&storage, &source]);
    copy_stream(&source.export_household(HOUSEHOLD).unwrap(), &mut repair.import);
    apply_put(5, &[&storage]);
    storage.checkpoint().unwrap();
    repair.finish().unwrap();
    storage.checkpoint().unwrap();
    assert_eq!(
        (storage.list_damaged_households(), storage.get_buffered_bytes(), storage.get_stored_bytes()),
        (vec![], 0, get_household_file_bytes(directory.path()))
    );
    drop(storage);
    let storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
    let keys = ["a/3", "a/4", "a/5"].map(str::to_owned);
    assert_logs_match(&mut storage.get_household(HOUSEHOLD).unwrap().lock().unwrap(), &mut expected, &keys);
}

#[test]
fn an_error_other_than_bad_bytes_is_no_damage() {
    let directory = TempDir::new().unwrap();
    let (storage, _) = create_household(directory.path());
    // Opening a link to itself fails with `ELOOP`.
    for path in list_files(&directory.path().join("households")) {
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
    }
    storage.scrub_files();
    assert!(matches!(storage.get_household(HOUSEHOLD).unwrap().lock(), Err(StorageError::Io { .. })));
    assert_eq!(storage.list_damaged_households(), []);
}

#[test]
fn a_failed_write_keeps_the_records_readable_and_is_retried() {
    let directory = TempDir::new().unwrap();
    let storage = Storage::open(directory.path(), build_manual_options()).unwrap();
    let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put("key", "value")]]);
    storage.apply(SHARD, 1, HOUSEHOLD, append).unwrap();
    let has_item = |storage: &Storage| {
        !storage.get_household(HOUSEHOLD).unwrap().lock().unwrap().get_item("key").unwrap().is_absent()
    };
    fs::remove_dir(directory.path().join("households")).unwrap();
    assert!(matches!(storage.checkpoint(), Err(StorageError::Io { .. })));
    assert!(storage.get_durable_index(SHARD) == 0 && has_item(&storage) && !storage.is_idle());

    fs::create_dir(directory.path().join("households")).unwrap();
    storage.checkpoint().unwrap();
    assert!(storage.is_idle());
    drop(storage);
    assert!(has_item(&Storage::open(directory.path(), build_manual_options()).unwrap()));
}

#[test]
fn a_damaged_or_newer_catalog_is_refused_and_no_data_is_deleted() {
    let directory = TempDir::new().unwrap();
    drop(create_household(directory.path()));
    let (path, file_bytes) = (directory.path().join("catalog"), get_household_file_bytes(directory.path()));
    let mut catalog = fs::read(&path).unwrap();
    let open = || Storage::open(directory.path(), build_manual_options()).err();
    catalog[12] ^= 1;
    fs::write(&path, &catalog).unwrap();
    assert!(matches!(open(), Some(StorageError::Corrupt { .. })));
    catalog[4] = 4;
    fs::write(&path, &catalog).unwrap();
    assert!(matches!(open(), Some(StorageError::UnsupportedVersion { version: 4, .. })));
    fs::remove_file(&path).unwrap();
    assert!(matches!(open(), Some(StorageError::Corrupt { .. })));
    assert_eq!(get_household_file_bytes(directory.path()), file_bytes);
}

#[test]
fn replicated_node_replaces_a_damaged_catalog_and_keeps_its_files_until_a_peer_has_sent_data() {
    for damage in [|path| fs::remove_file(path), |path| fs::write(path, b"garbage")] {
        let directory = TempDir::new().unwrap();
        drop(create_household(directory.path()));
        let file_bytes = get_household_file_bytes(directory.path());
        damage(directory.path().join("catalog")).unwrap();
        let open = || Storage::open(directory.path(), StorageOptions { is_replicated: true, ..build_manual_options() });
        for _ in 0..2 {
            let storage = open().unwrap();
            assert!(storage.list_shards().is_empty() && !storage.clear_erased_writes(HOUSEHOLD).unwrap());
            assert_eq!(get_household_file_bytes(directory.path()), file_bytes);
        }
        let storage = open().unwrap();
        storage.advance(SHARD, 1);
        storage.checkpoint().unwrap();
        drop(storage);
        assert!(open().unwrap().clear_erased_writes(HOUSEHOLD).unwrap());
        assert_eq!(get_household_file_bytes(directory.path()), 0);
    }
}

#[test]
fn files_of_a_damaged_catalog_stay_until_their_own_shard_is_rebuilt_or_removed() {
    let (directory, source_directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    drop(create_household(directory.path()));
    let old_paths = list_files(&directory.path().join("households"));
    fs::write(directory.path().join("catalog"), b"garbage").unwrap();
    let source = Storage::open(source_directory.path(), build_manual_options()).unwrap();
    source.advance(SHARD + 1, 1);
    let open = || Storage::open(directory.path(), StorageOptions { is_replicated: true, ..build_manual_options() });
    for _ in 0..2 {
        let storage = open().unwrap();
        let mut import = storage.import_shard(SHARD + 1);
        copy_stream(&source.export_shard(SHARD + 1).unwrap(), &mut import);
        import.finish().unwrap();
        storage.remove_shard(SHARD + 2).unwrap();
        assert!(old_paths.iter().all(|path| path.exists()));
    }
    open().unwrap().remove_shard(SHARD).unwrap();
    assert!(!old_paths.iter().any(|path| path.exists()) && !directory.path().join("catalog.corrupt").exists());
}

#[test]
fn catalog_that_is_unreadable_for_a_while_is_kept() {
    let file_system = Arc::new(MemoryFileSystem::default());
    let options = || StorageOptions { is_replicated: true, file_system: file_system.clone(), ..build_manual_options() };
    let storage = Storage::open("/data", options()).unwrap();
    let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put("key", "value")]]);
    storage.apply(SHARD, 1, HOUSEHOLD, append).unwrap();
    storage.checkpoint().unwrap();
    drop(storage);
    file_system.fail_reads(Path::new("/data/catalog"), u32::MAX).unwrap();
    assert!(matches!(Storage::open("/data", options()), Err(StorageError::Io { .. })));
    file_system.fail_reads(Path::new("/data/catalog"), 0).unwrap();
    assert_eq!(Storage::open("/data", options()).unwrap().list_households(SHARD), [HOUSEHOLD]);
}

#[test]
fn a_directory_has_one_owner() {
    let directory = TempDir::new().unwrap();
    let _storage = Storage::open(directory.path(), build_manual_options()).unwrap();
    assert!(matches!(Storage::open(directory.path(), build_manual_options()), Err(StorageError::Locked { .. })));
}

#[test]
fn an_open_waits_for_an_owner_that_is_exiting() {
    let directory = TempDir::new().unwrap();
    let storage = Storage::open(directory.path(), build_manual_options()).unwrap();
    std::thread::scope(|scope| {
        let successor = scope.spawn(|| Storage::open(directory.path(), build_manual_options()));
        std::thread::sleep(std::time::Duration::from_millis(200));
        drop(storage);
        successor.join().unwrap().unwrap();
    });
}

#[test]
fn a_damaged_snapshot_leaves_the_shard_unchanged() {
    let (source_directory, directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let stream = read_stream(&create_household(source_directory.path()).0);
    let (storage, _) = create_household(directory.path());
    let (old_handle, old_paths) = (storage.get_household(HOUSEHOLD).unwrap(), list_files(directory.path()));
    let import_stream = |shard, bytes: &[u8]| {
        let mut import = storage.import_shard(shard);
        import.write_chunk(0, bytes).and_then(|()| import.finish())
    };
    for offset in (0..stream.len()).step_by(13) {
        let mut damaged = stream.clone();
        damaged[offset] ^= 0x10;
        assert!(import_stream(SHARD, &damaged).is_err(), "damage at offset {offset} was not detected");
        assert!(matches!(import_stream(SHARD, &stream[..offset]), Err(StorageError::InvalidSnapshot(_))));
    }
    assert!(matches!(import_stream(SHARD + 1, &stream), Err(StorageError::InvalidSnapshot(_))));
    assert!(matches!(storage.import_shard(SHARD).write_chunk(1, &stream[1..]), Err(StorageError::InvalidSnapshot(_))));
    assert_eq!((list_files(directory.path()), storage.list_damaged_households()), (old_paths, vec![]));

    assert_eq!(import_stream(SHARD, &stream).unwrap(), 2);
    assert!(matches!(old_handle.lock(), Err(StorageError::HouseholdRemoved(_))));
    assert_eq!(storage.get_stored_bytes(), get_household_file_bytes(directory.path()));
}

fn open_in_memory(file_system: &MemoryFileSystem) -> Storage {
    let options = StorageOptions { file_system: Arc::new(file_system.clone()), ..build_manual_options() };
    Storage::open("/storage", options).unwrap()
}

#[test]
fn node_whose_sync_has_failed_refuses_a_snapshot_before_it_changes_the_shard() {
    let (directory, file_system) = (TempDir::new().unwrap(), MemoryFileSystem::default());
    let ((source, _), target) = (create_household(directory.path()), open_in_memory(&file_system));
    let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put("a", "b")]]);
    assert!(target.apply(SHARD, 1, HOUSEHOLD, append).unwrap());
    file_system.fail_sync_after(0);
    assert!(matches!(target.checkpoint(), Err(StorageError::SyncFailed(_))));
    let mut import = target.import_shard(SHARD);
    copy_stream(&source.export_shard(SHARD).unwrap(), &mut import);
    assert!(matches!(import.verify_files(), Err(StorageError::SyncFailed(_))));
    assert_eq!(target.get_applied_index(SHARD), 1);
}

#[test]
fn durable_index_after_a_process_crash_survives_a_power_loss() {
    let mut durable_indexes = Vec::new();
    for change_count in 0..8 {
        let file_system = MemoryFileSystem::default();
        let storage = open_in_memory(&file_system);
        storage.advance(SHARD, 1);
        file_system.stop_after(change_count);
        _ = storage.checkpoint();
        let file_system = file_system.copy_after_kill(0);
        let durable_index = open_in_memory(&file_system).get_durable_index(SHARD);
        for seed in 0..10 {
            assert_eq!(
                open_in_memory(&file_system.copy_after_power_loss(seed)).get_durable_index(SHARD),
                durable_index
            );
        }
        durable_indexes.push(durable_index);
    }
    assert_eq!((durable_indexes[0], durable_indexes[7]), (0, 1));
}

#[test]
fn a_checkpoint_adds_only_its_changes_to_the_catalog_and_damage_to_any_of_them_is_refused() {
    let directory = TempDir::new().unwrap();
    let (path, storage) =
        (directory.path().join("catalog"), Storage::open(directory.path(), build_manual_options()).unwrap());
    let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put("key", "value")]]);
    let build_id = |suffix| homestate_core::HouseholdId { shard: SHARD, suffix };
    (1..=20).for_each(|index| assert!(storage.apply(SHARD, index, build_id(index), append.clone()).unwrap()));
    storage.checkpoint().unwrap();
    let whole_length = fs::read(&path).unwrap().len();
    assert!(storage.apply(SHARD, 21, build_id(21), append).unwrap() && storage.delete_household(22, build_id(1)));
    storage.checkpoint().unwrap();
    drop(storage);
    let catalog = fs::read(&path).unwrap();
    assert!((1..whole_length / 5).contains(&(catalog.len() - whole_length)), "{whole_length} and {}", catalog.len());

    let open_with = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        Storage::open(directory.path(), build_manual_options())
    };
    for offset in (0..30).chain(whole_length..catalog.len()) {
        let mut damaged = catalog.clone();
        damaged[offset] ^= 1 << (offset % 8);
        assert!(open_with(&damaged).is_err() && open_with(&catalog[..offset]).is_err(), "offset {offset}");
    }
    let storage = open_with(&[&catalog[..], b"a torn frame"].concat()).unwrap();
    assert_eq!(storage.list_households(SHARD), Vec::from_iter((2..=21).map(build_id)));
    assert!(storage.is_deleted(build_id(1)));
}

#[test]
fn a_checkpoint_replaces_a_removed_or_truncated_catalog() {
    for damage in [|path| fs::remove_file(path), |path| fs::write(path, b"")] {
        let directory = TempDir::new().unwrap();
        let storage = Storage::open(directory.path(), build_manual_options()).unwrap();
        storage.advance(SHARD, 1);
        storage.checkpoint().unwrap();
        damage(directory.path().join("catalog")).unwrap();
        storage.advance(SHARD, 2);
        storage.checkpoint().unwrap();
        drop(storage);
        assert_eq!(Storage::open(directory.path(), build_manual_options()).unwrap().get_durable_index(SHARD), 2);
    }
}

#[test]
fn a_crash_at_any_step_of_a_later_checkpoint_leaves_one_durable_state() {
    for (change_count, has_failed_sync) in (0..6).flat_map(|count| [(count, false), (count, true)]) {
        let file_system = MemoryFileSystem::default();
        let storage = open_in_memory(&file_system);
        storage.advance(SHARD, 1);
        storage.checkpoint().unwrap();
        storage.advance(SHARD, 2);
        if has_failed_sync {
            file_system.fail_sync_after(change_count)
        } else {
            file_system.stop_after(change_count)
        }
        let min_index = if storage.checkpoint().is_ok() { 2 } else { 1 };
        for seed in 0..10 {
            assert!(open_in_memory(&file_system.copy_after_power_loss(seed)).get_durable_index(SHARD) >= min_index);
            let restarted = file_system.copy_after_kill(seed);
            let durable_index = open_in_memory(&restarted).get_durable_index(SHARD);
            assert_eq!(open_in_memory(&restarted.copy_after_power_loss(seed)).get_durable_index(SHARD), durable_index);
        }
    }
}

#[test]
fn export_that_is_read_again_from_its_start_finds_damage_that_followed_its_first_read() {
    let directory = TempDir::new().unwrap();
    let (storage, _) = create_household(directory.path());
    let export = storage.export_shard(SHARD).unwrap();
    let read_stream = || {
        let mut offset = 0;
        while offset < export.get_length() {
            offset += export.read_chunk(offset, usize::MAX)?.len() as u64;
        }
        Ok::<_, StorageError>(())
    };
    read_stream().unwrap();
    let path = list_files(directory.path()).into_iter().find(|path| path.extension() == Some("log".as_ref())).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[20] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(matches!(read_stream(), Err(StorageError::Corrupt { .. })));
}

#[test]
fn reading_every_key_of_a_large_record_reads_the_record_a_few_times() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static READ_COUNT: AtomicUsize = AtomicUsize::new(0);
    let options = StorageOptions {
        file_system: Arc::new(MemoryFileSystem::default()),
        run_blocking: |operation| {
            READ_COUNT.fetch_add(1, Relaxed);
            operation();
        },
        ..build_manual_options()
    };
    let (storage, mut expected) = (Storage::open("/storage", options).unwrap(), MemoryLog::default());
    let writes: Vec<_> = (0..1000).map(|number| Write::put(number.to_string(), generate_bytes(number, 5000))).collect();
    let append = build_append(&mut expected, 1, std::slice::from_ref(&writes));
    expected.apply(&append).unwrap();
    storage.apply(SHARD, 1, HOUSEHOLD, append).unwrap();
    let household = storage.get_household(HOUSEHOLD).unwrap();
    for location in ["a deferred segment", "an indexed segment"] {
        storage.run_maintenance().unwrap();
        let (mut reader, first_count) = (household.lock().unwrap(), READ_COUNT.load(Relaxed));
        for write in writes.iter().rev() {
            assert_eq!(reader.get_item(&write.key), expected.get_item(&write.key));
            assert!(READ_COUNT.load(Relaxed) - first_count < 200, "too many reads of {location}");
        }
    }
}

#[test]
fn declared_damage_is_copied_with_the_shard_and_is_repaired_later() {
    for (file_index, damage) in (0..4).flat_map(|index| ["flip", "truncation", "removal"].map(|damage| (index, damage)))
    {
        let [source_directory, target_directory, intact_directory] = [(); 3].map(|()| TempDir::new().unwrap());
        let source = create_household(source_directory.path()).0;
        let path = list_files(&source_directory.path().join("households")).remove(file_index);
        let mut bytes = fs::read(&path).unwrap();
        bytes[20] ^= 1;
        match damage {
            "flip" => fs::write(&path, &bytes).unwrap(),
            "truncation" => fs::write(&path, &bytes[..10]).unwrap(),
            _ => fs::remove_file(&path).unwrap(),
        }
        source.scrub_files();
        let target = Storage::open(target_directory.path(), build_tiny_options()).unwrap();
        let mut import = target.import_shard(SHARD);
        copy_stream(&source.export_damaged_shard(SHARD, [HOUSEHOLD].into()).unwrap(), &mut import);
        assert!(!import.would_replace_intact_household());
        assert_eq!(import.finish().unwrap(), 2);
        assert_eq!(target.list_damaged_households(), [HOUSEHOLD], "{damage} of {path:?}");
        let has_same_bytes = list_files(target_directory.path()).iter().any(|copy| fs::read(copy).unwrap() == bytes);
        assert_eq!(has_same_bytes, damage == "flip");
        let mut import = target.import_shard(SHARD);
        copy_stream(&source.export_damaged_shard(SHARD, [HOUSEHOLD].into()).unwrap(), &mut import);
        assert!(!import.would_replace_intact_household());

        let mut repair = target.start_repair(HOUSEHOLD).unwrap();
        copy_stream(
            &create_household(intact_directory.path()).0.export_household(HOUSEHOLD).unwrap(),
            &mut repair.import,
        );
        repair.finish().unwrap();
        assert!(import.would_replace_intact_household());
        target.scrub_files();
        assert_eq!(target.list_damaged_households(), []);
    }
}

#[test]
fn large_appends_end_at_a_page_and_are_read_back() {
    let directory = tempfile::tempdir().unwrap();
    let (storage, mut expected) =
        (Storage::open(directory.path(), build_manual_options()).unwrap(), MemoryLog::default());
    let cases: [(&[usize], bool); 4] =
        [(&[10], false), (&[100_000], true), (&[700_000, 600_000, 90_000, 10], true), (&[10], false)];
    for (index, (value_lengths, is_padded)) in (1..).zip(cases) {
        let build_batch = |length: &usize| vec![Write::put(format!("a/{length}"), generate_bytes(index, *length))];
        let append = build_append(&mut expected, 1, &Vec::from_iter(value_lengths.iter().map(build_batch)));
        expected.apply(&append).unwrap();
        assert!(storage.apply(SHARD, index, HOUSEHOLD, append).unwrap());
        storage.checkpoint().unwrap();
        assert_eq!(get_household_file_bytes(directory.path()).is_multiple_of(4096), is_padded, "{value_lengths:?}");
    }
    storage.scrub_files();
    assert_eq!(storage.list_damaged_households(), []);
    let household = storage.get_household(HOUSEHOLD).unwrap();
    assert_logs_match(&mut household.lock().unwrap(), &mut expected, &["a/10".to_owned(), "a/100000".to_owned()]);
}
