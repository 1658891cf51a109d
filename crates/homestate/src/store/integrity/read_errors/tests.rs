//! Opens stores while reads fail with `EIO`. SQLite's own reads are affected only by a bad sector.

use std::{
    cell::RefCell,
    fs::{self, File},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use homestate_authority::{Authority, Round, begin_generation};
use homestate_core::{
    EpochId, membership,
    memory_log::MemoryLog,
    request::Request,
    restore::{Generation, RestoreSource},
    view::ItemView,
    wire::Message,
};
use tempfile::TempDir;

use crate::{
    DeviceId, Error, Exchange, Options, Principal, Role, Store,
    action::MemoryGuard,
    network::Enrollment,
    platform::{FileExt, read_file_id, read_path_id},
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

impl ReadFault {
    fn covers_range(&self, offset: u64, length: usize) -> bool {
        offset < self.offsets.end && offset + length as u64 > self.offsets.start
    }
}

thread_local! {
    static BAD_SECTOR_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
    static READ_FAULT: RefCell<Option<ReadFault>> = const { RefCell::new(None) };
}

/// Returns whether this read of `file` must fail.
pub(super) fn consume_fault(file: &File, offset: u64, length: usize) -> bool {
    READ_FAULT.with_borrow_mut(|fault| {
        let Some(fault) = fault.as_mut().filter(|fault| fault.remaining_count > 0) else { return false };
        let is_affected = read_file_id(file).unwrap().1 == fault.inode && fault.covers_range(offset, length);
        fault.remaining_count -= usize::from(is_affected);
        is_affected
    })
}

/// As [`consume_fault`], for SQLite's read of the database that has the bad sector.
pub(in crate::store::integrity) fn consume_database_fault(offset: u64, length: usize) -> bool {
    // Closing a descriptor would release SQLite's locks, so the inode is read from the path.
    BAD_SECTOR_PATH.with_borrow(|path| {
        READ_FAULT.with_borrow(|fault| {
            path.as_ref().zip(fault.as_ref()).is_some_and(|(path, fault)| {
                read_path_id(path).unwrap().1 == fault.inode && fault.covers_range(offset, length)
            })
        })
    })
}

fn inject_fault(path: &Path, offsets: Range<u64>, remaining_count: usize) {
    READ_FAULT.set(Some(ReadFault { inode: read_path_id(path).unwrap().1, offsets, remaining_count }));
}

/// Returns the files as a kill leaves them, with `note` in the database and `rule` in the WAL.
fn create_killed_store() -> (TempDir, Options) {
    // A new file may reuse the inode of an earlier fault.
    READ_FAULT.set(None);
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
fn an_open_discards_an_unreadable_unsent_write_only_with_accept_loss() {
    let (directory, options) = create_killed_store();
    let path = directory.path().join(WAL_FILE);
    let content = fs::read(&path).unwrap();
    let offset = content.windows(5).rposition(|bytes| bytes == b"saved").unwrap() as u64;
    inject_fault(&path, offset..offset + 1, usize::MAX);
    assert!(matches!(Store::open(&directory, &options), Err(Error::Io(_))));
    assert!(matches!(Store::open(&directory, &options), Err(Error::LossNotAccepted(_))));
    assert_eq!(fs::read(&path).unwrap(), content);
    let store = Store::open(&directory, &Options { accept_loss: true, ..options }).unwrap();
    assert_eq!(store.verify().unwrap().lost.write_count, 1);
}

#[test]
fn an_unreadable_identity_file_is_written_again_and_prevents_no_rebuild() {
    for is_wal_lost in [false, true] {
        let (directory, options) = create_killed_store();
        let path = directory.path().join(SPARE_FILE);
        if is_wal_lost {
            fs::remove_file(directory.path().join(WAL_FILE)).unwrap();
        }
        // The link keeps the file's id in use.
        let unreadable_path = directory.path().join("unreadable");
        fs::hard_link(&path, &unreadable_path).unwrap();
        inject_fault(&path, 0..u64::MAX, usize::MAX);
        assert_eq!(Store::open(&directory, &options).unwrap().is_repairing(), is_wal_lost);
        assert_ne!(read_path_id(&path).unwrap().1, read_path_id(&unreadable_path).unwrap().1);
    }
}

#[test]
fn a_read_error_of_the_identity_file_does_not_lose_the_only_copy_of_the_enrollment() {
    const ENROLLMENT: [u8; 16] = *b"the device's key";
    for (is_database_lost, failure_count) in
        [(false, usize::MAX), (true, usize::MAX), (true, super::READ_ATTEMPT_COUNT)]
    {
        let (directory, options) = create_killed_store();
        let store = Store::open(&directory, &options).unwrap();
        store.write(|transaction| transaction.write_document(Enrollment::DOCUMENT, &ENROLLMENT)).unwrap();
        drop(store);
        drop(Store::open(&directory, &options).unwrap());
        let path = directory.path().join(DATABASE_FILE);
        let mut image = fs::read(&path).unwrap();
        while let Some(offset) = image.windows(ENROLLMENT.len()).position(|bytes| bytes == ENROLLMENT) {
            image[offset..][..ENROLLMENT.len()].fill(0);
        }
        if is_database_lost {
            image.clear();
        }
        fs::write(path, image).unwrap();
        inject_fault(&directory.path().join(SPARE_FILE), 0..u64::MAX, failure_count);
        let result = Store::open(&directory, &options).map(drop);
        READ_FAULT.set(None);
        let store = Store::open(&directory, &options).unwrap();
        let enrollment = store.read(|transaction| transaction.read_document(Enrollment::DOCUMENT));
        assert_eq!(enrollment.unwrap(), Some(ENROLLMENT));
        assert_eq!(matches!(result, Err(Error::Io(_))), failure_count == usize::MAX, "{result:?}");
    }
}

struct Cloud {
    log: MemoryLog,
    authority: Authority,
    session: u64,
}

impl Cloud {
    fn create() -> Self {
        let mut cloud = Self { log: MemoryLog::default(), authority: Authority::new(EpochId(1)), session: 0 };
        let (name, time_zone) = ("home".to_owned(), "UTC".to_owned());
        let request = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: Vec::new() };
        cloud.authority.open_session(0, Principal::for_cloud(Role::Owner));
        cloud.authority.receive(0, Message::Request { id: 0, request: Request::Membership(request) });
        cloud.run_rounds();
        cloud
    }

    fn run_rounds(&mut self) {
        while let Some(round) = self.authority.prepare_round(&mut self.log, 1).unwrap() {
            if let Round::Append(append) = round {
                assert!(self.log.apply(&append).unwrap());
            }
            self.authority.finish_round(&mut self.log).unwrap();
        }
    }

    fn sync_store(&mut self, store: &Store) {
        self.try_sync_store(store).unwrap();
    }

    /// Runs a session until it is idle or fails.
    fn try_sync_store(&mut self, store: &Store) -> Result<(), Error> {
        let (mut exchange, mut incoming) = (Exchange::for_cloud(), Vec::new());
        self.session += 1;
        self.authority.open_session(self.session, store.get_principal().clone());
        loop {
            let step = exchange.run_step(store, incoming, usize::MAX);
            step.messages.into_iter().for_each(|message| self.authority.receive(self.session, message));
            self.run_rounds();
            incoming =
                std::iter::from_fn(|| self.authority.poll_message(&mut self.log, self.session).unwrap()).collect();
            if step.error.is_some() || incoming.is_empty() {
                self.authority.close_session(self.session);
                return step.error.map_or(Ok(()), Err);
            }
        }
    }
}

/// Makes the page with the middle of `note` unreadable, and opens the store.
fn open_with_unreadable_note(directory: &TempDir, options: &Options) -> Store {
    let (path, note) = (directory.path().join(DATABASE_FILE), generate_note());
    let offset = fs::read(&path).unwrap().windows(16).rposition(|bytes| bytes == &note[20_000..20_016]).unwrap() as u64;
    let store = Store::open(directory, options).unwrap();
    inject_fault(&path, offset..offset + 1, usize::MAX);
    BAD_SECTOR_PATH.set(Some(path));
    assert!(store.get("note").is_err());
    store
}

#[test]
fn a_sync_discards_an_unreadable_unsent_write_only_with_accept_loss() {
    for is_accepted in [false, true] {
        let (mut cloud, (directory, options)) = (Cloud::create(), create_killed_store());
        let store = open_with_unreadable_note(&directory, &options);
        let error = cloud.try_sync_store(&store).unwrap_err();
        assert!(matches!(&error, Error::LossNotAccepted(cause) if cause.contains("of key \"note\"")), "{error}");
        assert!(store.get("rule").unwrap().item.iter_values().eq(["saved"]));
        match is_accepted {
            true => store.set_accept_loss(true),
            false => READ_FAULT.set(None),
        }
        cloud.sync_store(&store);
        assert_eq!(store.get_losses().unwrap().write_count, u64::from(is_accepted));
        assert_eq!(cloud.log.get_item("note").unwrap().is_absent(), is_accepted);
        assert!(cloud.log.get_item("rule").unwrap().iter_values().eq(["saved"]));
    }
}

#[test]
fn a_sync_keeps_an_unreadable_confirmed_write_that_a_restored_cloud_may_lack() {
    let (mut cloud, (directory, options)) = (Cloud::create(), create_killed_store());
    let mut backup = cloud.log.clone();
    cloud.sync_store(&Store::open(&directory, &options).unwrap());
    let append = begin_generation(&mut backup, Generation(1), RestoreSource::Snapshot, EpochId(2), 1);
    assert!(backup.apply(&append.unwrap().unwrap()).unwrap());
    (cloud.log, cloud.authority) = (backup, Authority::new(EpochId(3)));
    let store = open_with_unreadable_note(&directory, &options);
    assert!(matches!(cloud.try_sync_store(&store), Err(Error::LossNotAccepted(_))));
    READ_FAULT.set(None);
    cloud.sync_store(&store);
    assert!(cloud.log.get_item("note").unwrap().iter_values().eq([&generate_note()]));
}

#[test]
fn a_sync_repairs_an_unreadable_page_and_uploads_the_unsent_write() {
    let (mut cloud, (directory, options)) = (Cloud::create(), create_killed_store());
    let store = Store::open(&directory, &options).unwrap();
    cloud.sync_store(&store);
    store.put("rule", "unsent").unwrap();
    drop(store);
    let (store, note) = (open_with_unreadable_note(&directory, &options), generate_note());
    cloud.sync_store(&store);
    assert!(store.get("note").unwrap().item.iter_values().eq([&note]));
    assert!(cloud.log.get_item("rule").unwrap().iter_values().eq(["unsent"]));
    assert!(store.get_losses().unwrap().is_empty());
}

#[test]
fn a_read_error_of_sqlite_that_ends_before_the_sync_causes_no_rebuild() {
    let (directory, options) = create_killed_store();
    let (store, path) = (Store::open(&directory, &options).unwrap(), directory.path().join(DATABASE_FILE));
    inject_fault(&path, 0..u64::MAX, usize::MAX);
    BAD_SECTOR_PATH.set(Some(path));
    assert!(store.get("note").is_err());
    READ_FAULT.set(None);
    Cloud::create().sync_store(&store);
    assert_eq!(store.get_rebuild_count(), 0);
}

#[test]
fn verify_reports_no_loss_while_every_read_fails() {
    let (directory, options) = create_killed_store();
    let store = Store::open(&directory, &options).unwrap();
    inject_fault(&directory.path().join(DATABASE_FILE), 0..u64::MAX, usize::MAX);
    let result = store.verify();
    assert!(matches!(result, Err(Error::Io(_))), "{result:?}");
    READ_FAULT.set(None);
    assert!(store.verify().unwrap().is_intact());
}
