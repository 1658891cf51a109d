//! The store's directory: creating, opening and atomically replacing its database.

mod suspension;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use parking_lot::{Mutex, MutexGuard};
use rusqlite::{Connection, config::DbConfig};

use super::{
    database::{self, FORMAT_VERSION},
    integrity::{
        self, ConfirmedWrites, LOCK_FILE, Monitor,
        page::{self, Condition, PAGE_BYTES, RESERVED_BYTES_OFFSET},
        spare::{self, SPARE_FILE},
        vfs,
    },
    migration,
    state::State,
};
use crate::{
    Error, Options, Result,
    platform::{self, FileExt, FreeSpace},
};

pub(super) const DATABASE_FILE: &str = "store.sqlite";
pub(super) const WAL_FILE: &str = "store.sqlite-wal";
/// A replacement of the database while it is built, and once it is complete.
pub(super) const TEMPORARY_FILE: &str = "store.tmp";
const REPLACEMENT_FILE: &str = "store.next";
pub(super) const BULK_CACHE_KIB: u32 = 2048;
pub(super) const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
const USER_VERSION_OFFSET: usize = 60;

/// A locked directory.
pub(super) struct Files {
    pub directory: PathBuf,
    cache_kib: u32,
    /// Closing any descriptor of the database would release SQLite's POSIX locks on it.
    database: Mutex<Option<File>>,
    pub monitor: Arc<Monitor>,
    /// A failed rebuild or a suspension has left no connection open, so the files need the checks of an open.
    pub is_closed: AtomicBool,
    /// The directory is not locked. It implies `is_closed`.
    is_suspended: AtomicBool,
}

impl Files {
    fn lock(directory: &Path, options: &Options) -> Result<Self> {
        let files = Self {
            directory: std::path::absolute(directory)?,
            cache_kib: options.cache_kib,
            database: Mutex::new(None),
            is_closed: false.into(),
            is_suspended: false.into(),
            monitor: Arc::new(Monitor::lock_directory(directory, options.sync_to_disk)?),
        };
        files.monitor.accepts_loss.store(options.accept_loss, SeqCst);
        install_replacement(directory, &files.monitor)?;
        Ok(files)
    }

    /// Returns an empty database in `directory`, which is created if necessary.
    pub fn create(directory: &Path, options: &Options) -> Result<(Connection, Self)> {
        platform::create_private_directory(directory)?;
        let files = Self::lock(directory, options)?;
        match files.open_store() {
            Err(Error::NotJoined { .. }) => {}
            Ok(_) => return Err(Error::AlreadyJoined { directory: directory.to_owned() }),
            Err(error) => return Err(error),
        }
        remove_files(directory, [WAL_FILE])?;
        create_private_file(&directory.join(DATABASE_FILE))?;
        files.monitor.reset_files()?;
        let connection = files.connect(options.cache_kib)?;
        vfs::reserve_checksum_bytes(&connection);
        // The VFS does not see the rollback journal, which SQLite uses until the schema enables the WAL.
        database::set_sync_to_disk(&connection, options.sync_to_disk)?;
        Ok((connection, files))
    }

    /// Opens the store in `directory`. It is migrated if it is old, and rebuilt if it cannot be opened or has lost a commit.
    pub fn open(directory: &Path, options: &Options) -> Result<(Connection, Self)> {
        if ![DATABASE_FILE, WAL_FILE, SPARE_FILE].iter().any(|name| directory.join(name).exists()) {
            return Err(Error::NotJoined { directory: directory.to_owned() });
        }
        let files = Self::lock(directory, options)?;
        let has_no_free_inode = || FreeSpace::read_for_directory(directory).is_ok_and(|space| !space.has_inode);
        let connection = match files.open_store() {
            Err(_) if has_no_free_inode() && files.monitor.remove_copy() => files.open_store(),
            result => result,
        };
        Ok((connection?, files))
    }

    /// A read error causes a rebuild only if an earlier process has found damage too, and the error persists.
    fn open_store(&self) -> Result<Connection> {
        let was_damaged = self.monitor.is_damaged();
        let mut is_damage_confirmed = false;
        loop {
            let (cause, has_failed_read) = match self.open_intact_store() {
                Err(Error::Damaged(cause)) => (cause, self.monitor.has_failed_read()),
                Err(Error::Io(error)) if integrity::is_read_error(&error) => (error.to_string(), true),
                Err(error) => return Err(error),
                Ok(Some(connection)) => return Ok(connection),
                Ok(None) => {
                    self.migrate_database(&self.directory.join(DATABASE_FILE))?;
                    return self.open_database_checked();
                }
            };
            if !has_failed_read || is_damage_confirmed {
                tracing::warn!(cause, "rebuilding the damaged store");
                return self.rebuild_database(ConfirmedWrites::Replicated);
            }
            if !(was_damaged && integrity::has_damaged_page(self)?) {
                self.monitor.set_damaged(true);
                return Err(io::Error::other("a read of the store's files failed with an I/O error; try again").into());
            }
            // The open is repeated once, because it may not need the damaged page.
            is_damage_confirmed = true;
        }
    }

    /// Returns `None` for a store of format version 1.
    fn open_intact_store(&self) -> Result<Option<Connection>> {
        integrity::seal_checkpointed_pages(&self.directory, &self.monitor)?;
        let path = self.directory.join(DATABASE_FILE);
        let mut first_page = integrity::read_page_at(integrity::open_existing(&path)?.as_ref(), 0)?;
        if page::check_page(&mut first_page, 1) != Condition::Damaged {
            database::check_format_version(page::read_u32(&first_page, USER_VERSION_OFFSET))?;
            return self.open_database_checked().map(Some);
        }
        let version = page::read_u32(&first_page, USER_VERSION_OFFSET);
        let has_spare = self.directory.join(SPARE_FILE).exists();
        if first_page.starts_with(SQLITE_MAGIC) && version < 2 && first_page[RESERVED_BYTES_OFFSET] == 0 {
            Ok(None)
        } else if first_page.starts_with(SQLITE_MAGIC)
            && (FORMAT_VERSION + 1..=u8::MAX.into()).contains(&version)
            && !has_damaged_version(first_page)
        {
            Err(Error::UnsupportedFormat { found: version, supported: FORMAT_VERSION })
        } else if first_page.starts_with(SQLITE_MAGIC) && integrity::restore_first_page(&self.directory, &self.monitor)?
        {
            self.open_database_checked().map(Some)
        } else if has_spare || first_page != [0; PAGE_BYTES] || self.get_confirmed_count() > Some(0) {
            Err(Error::from_corruption("its first page fails its checksum"))
        } else {
            Err(self.build_not_joined_error())
        }
    }

    fn build_not_joined_error(&self) -> Error {
        Error::NotJoined { directory: self.directory.clone() }
    }

    fn get_confirmed_count(&self) -> Option<u64> {
        self.monitor.get_witness().map(|witness| witness.commit_count)
    }

    /// Changes no confirmed commit's pages unless it succeeds.
    fn open_database_checked(&self) -> Result<Connection> {
        let wal_end = integrity::prepare_wal(&self.directory, &self.monitor)?;
        let connection = vfs::open_checked(&self.directory.join(DATABASE_FILE), &self.monitor)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        database::configure_connection(&connection, self.cache_kib)?;
        let expected_count = self.get_confirmed_count().unwrap_or(0);
        if database::read_format_version(&connection)? == 0 {
            let was_created = expected_count > 0 || self.directory.join(SPARE_FILE).exists();
            return Err(if was_created {
                Error::from_corruption("it is empty")
            } else {
                self.build_not_joined_error()
            });
        }
        let state = State::load(&connection)?;
        let commit_count = state.commit_count;
        if commit_count > 0 && self.get_confirmed_count().is_none() {
            return Err(Error::from_corruption(format!("{LOCK_FILE} is damaged or missing, so a commit may be lost")));
        }
        if commit_count < expected_count {
            return Err(Error::from_corruption(format!("it has {commit_count} of its {expected_count} commits")));
        }
        // No session can start without these.
        spare::list_documents(&connection)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
        self.monitor.confirm_recovery(state.build_witness(None), wal_end, &self.get_wal_path());
        Ok(connection)
    }

    /// No connection may be open.
    pub fn rebuild_database(&self, confirmed_writes: ConfirmedWrites) -> Result<Connection> {
        *self.database.lock() = None;
        install_replacement(&self.directory, &self.monitor)?;
        integrity::rebuild_files(&self.directory, &self.monitor, confirmed_writes)?;
        self.open_database_checked()
    }

    /// Opens the database that a failed rebuild has left. No connection may be open.
    pub fn reopen_database(&self) -> Result<Connection> {
        self.check_resumed()?;
        install_replacement(&self.directory, &self.monitor)?;
        self.open_store()
    }

    fn migrate_database(&self, path: &Path) -> Result<()> {
        integrity::discard_migrated_wal(&self.directory)?;
        let original = vfs::open_unchecked(path)?;
        original.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        if database::read_format_version(&original)? == 0 {
            return Err(self.build_not_joined_error());
        }
        // The spare may be that of a store which a backup of version 1 has replaced.
        remove_files(&self.directory, [SPARE_FILE])?;
        replace_database(&self.directory, &self.monitor, move |path| {
            vfs::reserve_checksum_bytes(&original);
            original.execute("VACUUM INTO CAST(? AS TEXT)", [path.as_os_str().as_encoded_bytes()])?;
            let copy = vfs::open_unchecked(path)?;
            database::configure_connection(&copy, BULK_CACHE_KIB)?;
            // A failure discards the copy, and a journal would be as large again.
            database::run_statement(&copy, "PRAGMA journal_mode = OFF")?;
            migration::migrate_store(&copy)?;
            super::pending::add_checksums(&copy)?;
            database::enable_wal(&copy)?;
            Ok(copy)
        })
    }

    pub fn check_resumed(&self) -> Result<()> {
        if self.is_suspended.load(SeqCst) { Err(Error::Suspended) } else { Ok(()) }
    }

    /// Opens another connection.
    pub fn connect(&self, cache_kib: u32) -> Result<Connection> {
        self.check_resumed()?;
        if self.is_closed.load(SeqCst) {
            return Err(io::Error::other("the store could not be opened after a failed repair; try again").into());
        }
        let connection = vfs::open_checked(&self.directory.join(DATABASE_FILE), &self.monitor)?;
        database::configure_connection(&connection, cache_kib).map(|()| connection)
    }

    /// Fails if the database was removed or emptied since the open. A connection to an empty file would delete the WAL.
    pub fn check_database_exists(&self) -> Result<()> {
        match fs::metadata(self.directory.join(DATABASE_FILE)) {
            // The monitor is not told: a rebuild would lose unsent writes that the open connection can still upload.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(Error::Damaged(format!("{DATABASE_FILE} was removed; sync, and then open the store again")))
            }
            Ok(metadata) if metadata.len() == 0 => {
                self.monitor.set_damaged(true);
                Err(Error::from_corruption("it is empty"))
            }
            result => Ok(result.map(drop)?),
        }
    }

    /// Returns the database as a plain file, or `None` if it is missing.
    pub fn open_database(&self) -> Result<MutexGuard<'_, Option<File>>> {
        let mut database = self.database.lock();
        if database.is_none() {
            *database = integrity::open_existing(&self.directory.join(DATABASE_FILE))?;
        }
        Ok(database)
    }

    pub fn get_wal_path(&self) -> PathBuf {
        self.directory.join(WAL_FILE)
    }

    /// The store works without its spare, so a failure is only logged.
    pub fn update_spare(&self, connection: &Connection) {
        if let Err(error) = spare::update_spare(connection, &self.directory, self.monitor.is_sync_enabled()) {
            tracing::warn!(%error, "{SPARE_FILE} is out of date");
        }
    }
}

/// Reports whether `first_page` passes its check once it names a format with checksums that this release reads.
fn has_damaged_version(first_page: page::Page) -> bool {
    (2..=FORMAT_VERSION).any(|version| {
        let mut candidate = first_page;
        candidate[USER_VERSION_OFFSET..][..4].copy_from_slice(&version.to_be_bytes());
        page::check_page(&mut candidate, 1) != Condition::Damaged
    })
}

/// Creates or empties a file that only the user can read, as it will hold a private key.
pub(super) fn create_private_file(path: &Path) -> io::Result<File> {
    platform::build_private_options().truncate(true).read(true).open(path)
}

fn remove_files(directory: &Path, names: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<()> {
    names.into_iter().try_for_each(|name| match fs::remove_file(directory.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

fn remove_temporary_files(directory: &Path) -> io::Result<()> {
    remove_files(directory, ["", "-wal", "-journal"].map(|suffix| format!("{TEMPORARY_FILE}{suffix}")))
}

/// Replaces the database with the one that `build` makes in the empty file at the given path, with room
/// for checksums. After a kill at any step, the next open finds the old database or the new one.
pub(super) fn replace_database(
    directory: &Path,
    monitor: &Monitor,
    build: impl FnOnce(&Path) -> Result<Connection>,
) -> Result<()> {
    let path = directory.join(TEMPORARY_FILE);
    let build_file = || {
        remove_temporary_files(directory)?;
        let file = create_private_file(&path)?;
        let connection = build(&path)?;
        database::release_disk_space(&connection)?;
        drop(connection);
        for page_number in 1..=(file.metadata()?.len() / PAGE_BYTES as u64) as u32 {
            let offset = integrity::get_page_offset(page_number);
            let mut page = integrity::read_page_at(Some(&file), offset)?;
            page::seal_page(&mut page, page_number);
            file.write_all_at(&page, offset)?;
        }
        file.sync_all()?;
        platform::rename_file(&path, directory.join(REPLACEMENT_FILE))?;
        Ok::<_, Error>(())
    };
    build_file().inspect_err(|_| drop(remove_temporary_files(directory)))?;
    install_replacement(directory, monitor)
}

fn install_replacement(directory: &Path, monitor: &Monitor) -> Result<()> {
    let replacement = directory.join(REPLACEMENT_FILE);
    if replacement.exists() {
        let sync_directory = || platform::sync_directory(directory);
        sync_directory()?;
        remove_files(directory, [WAL_FILE])?;
        monitor.reset_files()?;
        // The old WAL must be gone before the new database takes its name.
        sync_directory()?;
        platform::rename_file(replacement, directory.join(DATABASE_FILE))?;
        sync_directory()?;
    }
    Ok(())
}
