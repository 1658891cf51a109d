//! A store opens at its last confirmed commit or reports damage, whatever else its WAL holds.

use super::*;

const LOCK: &str = "store.lock";
const LOCK_COPY: &str = "store.commit";
const FRAME_BYTES: usize = 4120;

struct Laptop {
    network: Network,
    directory: tempfile::TempDir,
}

impl Laptop {
    /// Its 600 items are synchronized and checkpointed.
    fn create() -> Self {
        let (mut network, directory) = (Network::new(2), tempfile::tempdir().unwrap());
        let store = Store::create(directory.path(), build_principal(LAPTOP), &build_options(&mut network)).unwrap();
        network.replace_store(LAPTOP, store);
        let mut laptop = Self { network, directory };
        laptop.get_store().save_transaction(&build_puts(600, "confirmed")).unwrap();
        laptop.network.sync_all();
        laptop.get_store().compact().unwrap();
        laptop
    }

    fn get_store(&self) -> &Store {
        &self.network.stores[LAPTOP]
    }

    /// Returns the files as a kill leaves them.
    fn copy_files(&self) -> Files {
        read_files(self.directory.path())
    }

    fn close_store(&mut self) -> Files {
        let store = self.network.copy_store(PHONE);
        self.network.replace_store(LAPTOP, store);
        self.copy_files()
    }

    fn open_files(&mut self, files: &Files) {
        let directory = write_files(files);
        let store = Store::open(directory.path(), &build_options(&mut self.network)).unwrap();
        self.network.replace_store(LAPTOP, store);
        self.directory = directory;
    }

    /// Returns the files after two commits failed in their sync and a shorter one succeeded, and the saved items.
    fn overwrite_failed_commits(&mut self) -> (Files, Items) {
        self.get_store().put("note", "saved").unwrap();
        let (initial_files, mut wal) = (self.copy_files(), Vec::new());
        let long_value = "failed".repeat(100);
        for writes in [build_puts(600, &long_value), build_puts(60, &long_value), vec![Write::put("rule", "never")]] {
            self.open_files(&initial_files);
            save_without_checkpoint(self.get_store(), &writes);
            let written = self.copy_files().remove(WAL).unwrap();
            wal.splice(..written.len().min(wal.len()), written);
        }
        let mut files = self.copy_files();
        files.insert(WAL.to_owned(), wal);
        (files, read_items(self.get_store()).unwrap())
    }
}

fn save_without_checkpoint(store: &Store, writes: &[Write]) {
    store.write_without_maintenance(|transaction| transaction.save_transaction(writes)).unwrap();
}

fn build_puts(count: usize, value: &str) -> Vec<Write> {
    (0..count).map(|index| Write::put(format!("memory/{index:03}"), value.to_owned())).collect()
}

/// Returns the offset of the last frame of the state's page.
fn find_state_frame(wal: &[u8]) -> usize {
    (32..wal.len()).step_by(FRAME_BYTES).rfind(|offset| wal[*offset..].starts_with(&[0, 0, 0, 3])).unwrap()
}

#[test]
fn failed_commits_behind_the_last_one_are_no_damage() {
    let mut laptop = Laptop::create();
    let (mut files, expected) = laptop.overwrite_failed_commits();
    for _ in 0..2 {
        laptop.open_files(&files);
        assert!(read_items(laptop.get_store()).unwrap() == expected);
        files.remove(LOCK);
    }
}

#[test]
fn no_damaged_frame_makes_a_repair_upload_a_failed_commit() {
    let mut laptop = Laptop::create();
    let ((files, expected), log) = (laptop.overwrite_failed_commits(), laptop.network.log.clone());
    for (frame_index, has_lock) in (0..40).flat_map(|index| [(index, true), (index, false)]) {
        let mut files = files.clone();
        files.retain(|name, _| has_lock || name != LOCK);
        // No row uses the last byte of a page.
        files.get_mut(WAL).unwrap()[32 + (frame_index + 1) * FRAME_BYTES - 1] ^= 1;
        laptop.network.restart_cloud(Some(log.clone()));
        laptop.open_files(&files);
        laptop.network.sync_cloud(LAPTOP);
        assert!(read_items(laptop.get_store()).unwrap() == expected, "frame {frame_index}, has_lock {has_lock}");
    }
}

#[test]
fn a_commit_whose_sync_failed_does_not_appear_after_a_kill() {
    for is_first_in_wal in [false, true] {
        let mut laptop = Laptop::create();
        if !is_first_in_wal {
            laptop.get_store().put("note", "saved").unwrap();
        }
        let (mut files, expected) = (laptop.copy_files(), read_items(laptop.get_store()).unwrap());
        laptop.get_store().put("memory/000", "failed").unwrap();
        files.insert(WAL.to_owned(), laptop.copy_files().remove(WAL).unwrap());
        laptop.open_files(&files);
        assert!(read_items(laptop.get_store()).unwrap() == expected);
    }
}

#[test]
fn a_repair_uploads_no_line_of_a_rejected_import() {
    for has_lock in [true, false] {
        let mut laptop = Laptop::create();
        laptop.get_store().put("note/1", "before").unwrap();
        let value = "rejected".repeat(500);
        let lines = (0..600).map(|index| format!("{{\"key\":\"memory/{index:03}\",\"value\":\"{value}\"}}\n"));
        laptop.get_store().import((lines.collect::<String>() + "{invalid").as_bytes()).unwrap_err();
        laptop.get_store().put("note/2", "after").unwrap();
        let (mut files, expected) = (laptop.copy_files(), read_items(laptop.get_store()).unwrap());
        files.retain(|name, _| has_lock || name != LOCK);
        let offset = find_state_frame(&files[WAL]);
        files.get_mut(WAL).unwrap()[offset + 24 + 4060] ^= 1;
        laptop.open_files(&files);
        laptop.network.sync_all();
        assert!(read_items(&laptop.network.stores[PHONE]).unwrap() == expected, "has_lock {has_lock}");
    }
}

#[test]
fn a_missing_wal_is_reported_without_the_lock_file() {
    let mut laptop = Laptop::create();
    laptop.get_store().put("rule", "never").unwrap();
    let mut files = laptop.copy_files();
    files.remove(WAL);
    for name in [LOCK, LOCK_COPY, "store.identity"] {
        files.remove(name);
        laptop.open_files(&files);
        assert!(matches!(laptop.get_store().get("rule"), Err(Error::Damaged(_))), "without {name}");
        laptop.network.sync_cloud(LAPTOP);
        assert!(!laptop.get_store().get_losses().unwrap().is_empty());
    }
}

#[test]
fn a_wal_is_not_applied_to_an_older_database() {
    let mut laptop = Laptop::create();
    let backup = laptop.close_store();
    laptop.open_files(&backup);
    laptop.network.stores[PHONE].put("memory/000", "changed").unwrap();
    laptop.network.sync_all();
    let files = laptop.close_store();
    laptop.open_files(&files);
    laptop.get_store().put("note", "later").unwrap();
    let killed_files = laptop.copy_files();
    for is_whole_restore in [true, false] {
        let mut files = killed_files.clone();
        files.extend(backup.clone().into_iter().filter(|(name, _)| is_whole_restore || name == DATABASE));
        laptop.open_files(&files);
        assert_eq!(laptop.get_store().is_repairing(), !is_whole_restore);
        laptop.network.sync_cloud(LAPTOP);
        assert_eq!(read_values(laptop.get_store(), "memory/000"), ["changed"]);
    }
}

#[test]
fn an_outdated_lock_file_loses_no_commit() {
    let mut laptop = Laptop::create();
    laptop.get_store().put("rule", "allowed").unwrap();
    let outdated_lock = laptop.copy_files().remove(LOCK).unwrap();
    laptop.get_store().put("rule", "never").unwrap();
    let mut files = laptop.copy_files();
    files.insert(LOCK.to_owned(), outdated_lock);
    laptop.open_files(&files);
    assert_eq!(read_values(laptop.get_store(), "rule"), ["never"]);
}

#[test]
fn a_damaged_format_version_is_repaired() {
    let mut laptop = Laptop::create();
    laptop.get_store().put("rule", "never").unwrap();
    let mut files = laptop.close_store();
    files.get_mut(DATABASE).unwrap()[63] = 0x5a;
    laptop.open_files(&files);
    laptop.network.sync_all();
    assert_eq!(read_values(&laptop.network.stores[PHONE], "rule"), ["never"]);
}

#[test]
fn a_checkpoint_by_another_sqlite_client_is_no_damage_and_hides_none() {
    let mut laptop = Laptop::create();
    laptop.get_store().put("rule", "no red-eye").unwrap();
    laptop.open_files(&laptop.copy_files());
    laptop.get_store().put("note", "from the second process").unwrap();
    let (directory, expected) = (write_files(&laptop.copy_files()), read_items(laptop.get_store()).unwrap());
    assert!(rusqlite::Connection::open(directory.path().join(DATABASE)).unwrap().table_exists(None, "state").unwrap());
    let mut files = read_files(directory.path());
    assert!(!files.contains_key(WAL));
    laptop.open_files(&files);
    assert!(read_items(laptop.get_store()).unwrap() == expected && laptop.get_store().verify().unwrap().is_intact());
    overwrite_text(&mut files, "no red-eye");
    laptop.open_files(&files);
    assert!(matches!(laptop.get_store().get("rule"), Err(Error::Damaged(_))));
}

#[test]
#[cfg(target_os = "linux")]
fn a_database_that_cannot_be_read_for_a_while_is_not_replaced() {
    let mut laptop = Laptop::create();
    laptop.get_store().put("rule", "never").unwrap();
    let (files, path) = (laptop.close_store(), laptop.directory.path().join(DATABASE));
    fs::remove_file(&path).unwrap();
    // The first addresses of this process are not mapped, so each read fails with `EIO`.
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    for _ in 0..2 {
        assert!(matches!(Store::open(&laptop.directory, &build_options(&mut laptop.network)), Err(Error::Io(_))));
    }
    fs::remove_file(&path).unwrap();
    fs::write(&path, &files[DATABASE]).unwrap();
    laptop.open_files(&laptop.copy_files());
    assert_eq!(read_values(laptop.get_store(), "rule"), ["never"]);
}

#[test]
fn a_new_epoch_in_a_lost_wal_is_no_cloud_restore() {
    let mut laptop = Laptop::create();
    laptop.network.restart_cloud(None);
    laptop.network.stores[PHONE].put("rule", "never").unwrap();
    laptop.network.sync_all();
    let mut files = laptop.copy_files();
    files.remove(WAL);
    laptop.open_files(&files);
    // No peer repairs a store whose log has forked.
    laptop.network.try_sync(LAPTOP, Some(PHONE)).unwrap();
    assert_eq!(read_values(laptop.get_store(), "rule"), ["never"]);
}

#[test]
fn a_backup_of_the_previous_release_ignores_the_wal_of_an_older_one() {
    // The leftover WAL ends before, at and after the backup's commit count.
    for wal_commit_count in [1, 3, 5] {
        let mut laptop = Laptop::create();
        let older_backup = laptop.close_store();
        laptop.open_files(&older_backup);
        (0..3).for_each(|index| _ = laptop.get_store().put(&format!("rule/{index}"), "saved").unwrap());
        let (expected, mut backup) = (read_items(laptop.get_store()).unwrap(), laptop.close_store());
        backup.remove(LOCK_COPY);
        backup.get_mut(LOCK).unwrap()[472..].fill(0);
        laptop.open_files(&older_backup);
        (0..wal_commit_count).for_each(|_| _ = laptop.get_store().put("note", "leftover").unwrap());
        laptop.open_files(&laptop.copy_files().into_iter().chain(backup).collect());
        assert!(read_items(laptop.get_store()).unwrap() == expected, "wal_commit_count {wal_commit_count}");
    }
}
