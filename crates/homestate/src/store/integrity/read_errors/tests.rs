//! Opens stores while reads fail with `EIO`. SQLite's own reads are not affected.

use std::{
    cell::RefCell,
    fs::{self, File},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use tempfile::TempDir;

use crate::{
    DeviceId, Error, Options, Principal, Role, Store,
    action::MemoryGuard,
    store::{
        files::{DATABASE_FILE, WAL_FILE},
        integrity::spare::SPARE_FILE,
    },
};

struct ReadFault {
    inode: u64,
    offsets: Range<u64>,
    remaining_count: usize,
}

thread_local! {
    static READ_FAULT: RefCell<Option<ReadFault>> = const { RefCell::new(None) };
}

/// Returns whether this read of `file` must fail.
pub(super) fn consume_fault(file: &File, offset: u64, length: usize) -> bool {
    READ_FAULT.with_borrow_mut(|fault| {
        let Some(fault) = fault.as_mut().filter(|fault| fault.remaining_count > 0) else { return false };
        let is_affected = file.metadata().unwrap().ino() == fault.inode
            && offset < fault.offsets.end
            && offset + length as u64 > fault.offsets.start;
        fault.remaining_count -= usize::from(is_affected);
        is_affected
    })
}

fn inject_fault(path: &Path, offsets: Range<u64>, remaining_count: usize) {
    READ_FAULT.set(Some(ReadFault { inode: path.metadata().unwrap().ino(), offsets, remaining_count }));
}

/// Returns the files as a kill leaves them, with `note` in the database and `rule` in the WAL.
fn create_killed_store() -> (TempDir, Options) {
    let (directory, killed_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
    let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
    let store = Store::create(directory.path(), principal, &options).unwrap();
    store.put("note", generate_note()).unwrap();
    drop(store);
    let store = Store::open(&directory, &options).unwrap();
    store.put("rule", "saved").unwrap();
    for entry in directory.path().read_dir().unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), killed_directory.path().join(entry.file_name())).unwrap();
    }
    (killed_directory, options)
}

/// Returns 40,000 incompressible bytes.
fn generate_note() -> Vec<u8> {
    (0..5000u64).flat_map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()).to_le_bytes()).collect()
}

fn assert_rule_is_readable(directory: &TempDir, options: &Options) {
    assert_eq!(Store::open(directory, options).unwrap().list("rule").unwrap().items.len(), 1);
}

#[test]
fn transient_read_errors_in_two_opens_cause_no_rebuild() {
    let (directory, options) = create_killed_store();
    for _ in 0..2 {
        inject_fault(&directory.path().join(DATABASE_FILE), 0..u64::MAX, 8);
        drop(Store::open(&directory, &options));
        READ_FAULT.set(None);
        assert_rule_is_readable(&directory, &options);
    }
}

#[test]
fn a_transient_read_error_causes_no_rebuild_for_a_page_that_the_open_does_not_need() {
    let (directory, options) = create_killed_store();
    let (path, note) = (directory.path().join(DATABASE_FILE), generate_note());
    let offset = fs::read(&path).unwrap().windows(16).position(|bytes| bytes == &note[20_000..20_016]).unwrap();
    File::options().write(true).open(&path).unwrap().write_all_at(&[0; 16], offset as u64).unwrap();
    for _ in 0..2 {
        inject_fault(&path, 0..u64::MAX, super::READ_ATTEMPT_COUNT);
        drop(Store::open(&directory, &options));
        assert!(!Store::open(&directory, &options).unwrap().is_repairing());
    }
}

#[test]
fn an_unreadable_sector_after_the_confirmed_frames_is_no_damage() {
    for distance_bytes in [512, 20_000] {
        let (directory, options) = create_killed_store();
        let path = directory.path().join(WAL_FILE);
        let length = path.metadata().unwrap().len();
        File::options().write(true).open(&path).unwrap().set_len(length + 40_000).unwrap();
        inject_fault(&path, length + distance_bytes..length + distance_bytes + 512, usize::MAX);
        assert_rule_is_readable(&directory, &options);
    }
}

#[test]
fn an_unreadable_confirmed_frame_is_damage() {
    let (directory, options) = create_killed_store();
    let path = directory.path().join(WAL_FILE);
    let length = path.metadata().unwrap().len();
    inject_fault(&path, length - 1..length, usize::MAX);
    assert!(matches!(Store::open(&directory, &options), Err(Error::Io(_))));
    assert_eq!(path.metadata().unwrap().len(), length);
    assert!(Store::open(&directory, &options).unwrap().is_repairing());
}

#[test]
fn an_unreadable_identity_file_is_written_again_and_prevents_no_rebuild() {
    for is_wal_lost in [false, true] {
        let (directory, options) = create_killed_store();
        let path = directory.path().join(SPARE_FILE);
        if is_wal_lost {
            fs::remove_file(directory.path().join(WAL_FILE)).unwrap();
        }
        let unreadable_file = File::open(&path).unwrap();
        inject_fault(&path, 0..u64::MAX, usize::MAX);
        assert_eq!(Store::open(&directory, &options).unwrap().is_repairing(), is_wal_lost);
        assert_ne!(path.metadata().unwrap().ino(), unreadable_file.metadata().unwrap().ino());
    }
}
