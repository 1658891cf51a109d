//! The device's replica, on SQLite. It needs no network and no async runtime.
//!
//! | Table | Holds | Module |
//! |---|---|---|
//! | `records` | the positioned log, in compressed batches | [`records`] |
//! | `pending` | the writes that have no position yet | [`pending`] |
//! | `base_blocks`, `recent_blocks`, `conflict_keys` | for each key, where its live versions are | [`index`] |
//! | `actors`, `epochs` | what duplicate and divergence checks need | [`history`] |
//! | `documents` | local records that are not replicated | [`documents`] |
//!
//! Every page has a checksum: see [`integrity`].
//!
//! One connection writes. A read that finds it busy uses a second connection and sees the last
//! commit, so sync never delays a read: see [`reading`].

mod blocks;
pub(crate) mod caller;
pub(crate) mod catch_up_start;
mod changes;
mod chunk;
mod commits;
mod compaction;
mod database;
#[allow(missing_docs, reason = "it is exported only by `crate::internal`")]
mod documents;
mod erasure;
mod files;
mod forbidden_writes;
mod history;
mod hot_records;
mod index;
pub(crate) mod integrity;
mod item_cache;
mod items;
mod journal;
mod kept_writes;
mod leaf;
mod levels;
mod loader;
mod maintenance;
mod migration;
mod pending;
pub(crate) mod quota;
mod read_ahead;
#[cfg(test)]
mod read_tests;
mod reading;
mod records;
mod replica;
mod required_parts;
pub(crate) mod revocations;
pub(crate) mod rewind;
pub(crate) mod search;
mod spill;
mod state;
mod status;
#[allow(missing_docs, reason = "it is exported only by `crate::internal`")]
mod transaction;
mod transfer;
mod withholding;
mod writer;

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use homestate_core::{HouseholdId, Principal};
use homestate_net::DeviceIdentity;
use parking_lot::{Mutex, MutexGuard, RwLock};
use rusqlite::Connection;
use tokio::sync::watch;

pub(crate) use self::integrity::spare::find_store_device;
pub(crate) use self::migration::COMPARISON_DOCUMENT;
pub(crate) use self::rewind::Rewind;
pub use self::{
    caller::{Caller, DeferredReads},
    changes::{Change, ChangePage},
    database::FORMAT_VERSION,
    items::{ItemPage, ItemRead, PageRequest, Write},
    kept_writes::KeptWrites,
    leaf::LeafSubscription,
    search::{SearchHits, SearchOptions},
    status::{Status, VersionSummary},
    transaction::StoreTransaction,
    transfer::ImportSummary,
};
use self::{
    commits::CommitCounter, compaction::CompactionPass, files::Files, hot_records::HotRecords, item_cache::ItemCache,
    read_ahead::ReadAhead, state::State, writer::Writer,
};
use crate::{Clock, Error, Options, RandomSource, Result, action::ActionRuntime};

/// A device's durable replica of its household.
///
/// Every method is synchronous and local. A write is on disk when its method returns.
pub struct Store {
    /// Opened by the first read that finds the writer busy.
    reader: Mutex<Option<Connection>>,
    /// Held by the low-priority read that has `reader` or waits for it.
    low_priority_lock: Mutex<()>,
    /// Held during a long listing. It is locked before `snapshot_lock`.
    read_ahead: Mutex<ReadAhead>,
    hot_records: Mutex<HotRecords>,
    /// Held during a search. It is locked before every other lock.
    search: Mutex<search::MemoryIndexes>,
    /// Shared by the connections of [`Self::read_snapshot`]. It is locked before `writer`.
    snapshot_lock: RwLock<()>,
    writer: Mutex<Writer>,
    compaction: Mutex<Option<CompactionPass>>,
    /// Each rewrite of the index invalidates a running [`CompactionPass`].
    index_rewrite_count: AtomicU64,
    /// Readable without waiting for a lock.
    is_maintenance_due: AtomicBool,
    pub(crate) commits: CommitCounter,
    /// The reads of this handle.
    caller: Arc<Caller>,
    principal: Principal,
    is_leaf: bool,
    /// The default for a store that was created without credentials.
    household: HouseholdId,
    clock: Arc<dyn Clock>,
    random: Arc<dyn RandomSource>,
    /// A copy of the state's flag, readable without waiting for a lock.
    is_repairing: AtomicBool,
    /// [`Options::accept_loss`], which a store in memory needs too before it stops waiting for another store.
    is_loss_accepted: AtomicBool,
    rebuild_count: AtomicU64,
    former_index: Mutex<Option<Arc<integrity::former_items::FormerIndex>>>,
    /// See [`Self::is_erased`].
    is_erased: AtomicBool,
    /// The last write of the rollback guard had a debit, and failed.
    pub(crate) has_unguarded_debit: AtomicBool,
    pub(crate) actions: ActionRuntime,
    pub(crate) keyring: Arc<crate::scopes::keys::Keyring>,
    /// `None` for a store in memory. Declared last, so that its lock is released after the connections close.
    files: Option<Files>,
}

impl Store {
    /// Creates the store of the device `principal` in `directory`.
    pub fn create(directory: impl AsRef<Path>, principal: Principal, options: &Options) -> Result<Self> {
        Self::create_with(directory.as_ref(), options, |_| Ok(principal))
    }

    /// As [`Self::create`], storing the `encoded_documents` in the transaction that creates the schema.
    pub(crate) fn create_with_documents(
        directory: &Path,
        DeviceIdentity { household, principal }: DeviceIdentity,
        options: &Options,
        encoded_documents: &[(&str, Vec<u8>)],
    ) -> Result<Self> {
        Self::create_with(directory, options, |connection| {
            documents::write_document(connection, documents::HOUSEHOLD, &household)?;
            encoded_documents.iter().try_for_each(|(name, bytes)| documents::write_bytes(connection, name, bytes))?;
            Ok(principal)
        })
    }

    /// Fails unless [`Self::create`] can put a new store in `directory`.
    pub(crate) fn prepare_directory(directory: &Path) -> Result<()> {
        let (connection, _files) = Files::create(directory, &Options::default())?;
        drop(connection);
        Ok(())
    }

    /// `initialize` runs in the transaction that creates the schema.
    fn create_with(
        directory: &Path,
        options: &Options,
        initialize: impl FnOnce(&Connection) -> Result<Principal>,
    ) -> Result<Self> {
        let (connection, files) = Files::create(directory, options)?;
        Self::initialize_database(&connection, options, |connection| {
            documents::write_document(connection, COMPARISON_DOCUMENT, &None::<String>)?;
            initialize(connection)
        })?;
        Self::from_connection(connection, Some(files), options)
    }

    /// Creates a store that lives only in memory, for tests and simulations.
    pub fn create_in_memory(principal: Principal, options: &Options) -> Result<Self> {
        let connection = Connection::open_in_memory()?;
        database::configure_connection(&connection, options.cache_kib)?;
        Self::initialize_database(&connection, options, |_| Ok(principal))?;
        Self::from_connection(connection, None, options)
    }

    /// Opens the store in `directory`. Fails with [`Error::Locked`] while it is open elsewhere.
    pub fn open(directory: impl AsRef<Path>, options: &Options) -> Result<Self> {
        let (connection, files) = Files::open(directory.as_ref(), options)?;
        Self::from_connection(connection, Some(files), options)
    }

    /// Opens an in-memory copy of the committed data. To a simulation this is a restart, a backup or
    /// a copied directory, depending on what it does with the original.
    pub fn copy_to_memory(&self, options: &Options) -> Result<Self> {
        Self::from_connection(self.copy_database(options)?, None, options)
    }

    fn copy_database(&self, options: &Options) -> Result<Connection> {
        let mut connection = Connection::open_in_memory()?;
        database::configure_connection(&connection, options.cache_kib)?;
        rusqlite::backup::Backup::new(self.writer.lock().get_idle_connection()?, &mut connection)?.step(-1)?;
        Ok(connection)
    }

    fn initialize_database(
        connection: &Connection,
        options: &Options,
        initialize: impl FnOnce(&Connection) -> Result<Principal>,
    ) -> Result<()> {
        database::create_schema(connection, || {
            State { erased_at_ms: options.clock.get_wall_time_ms(), ..State::default() }.save(connection)?;
            if let Some(subscription) = &options.leaf {
                documents::write_document(connection, leaf::DOCUMENT_NAME, &leaf::LeafState::new(subscription)?)?;
                documents::write_document(connection, integrity::index_check::CHECKED_DOCUMENT, &())?;
            }
            documents::write_document(connection, documents::PRINCIPAL, &initialize(connection)?)
        })
    }

    fn from_connection(connection: Connection, files: Option<Files>, options: &Options) -> Result<Self> {
        let principal = documents::read_document(&connection, documents::PRINCIPAL)?
            .ok_or_else(|| Error::from_corruption("it names no device"))?;
        let household = documents::read_document(&connection, documents::HOUSEHOLD)?.unwrap_or_default();
        let state = State::load(&connection)?;
        let store = Self {
            is_leaf: documents::read_bytes(&connection, leaf::DOCUMENT_NAME)?.is_some(),
            is_erased: AtomicBool::new(documents::read_bytes(&connection, erasure::ERASED_DOCUMENT)?.is_some()),
            has_unguarded_debit: AtomicBool::new(false),
            is_repairing: AtomicBool::new(state.is_repairing),
            is_loss_accepted: AtomicBool::new(options.accept_loss),
            rebuild_count: AtomicU64::new(0),
            former_index: Mutex::new(None),
            reader: Mutex::new(None),
            low_priority_lock: Mutex::new(()),
            read_ahead: Mutex::default(),
            hot_records: Mutex::default(),
            search: Mutex::default(),
            snapshot_lock: RwLock::new(()),
            writer: Mutex::new(Writer::new(connection, ItemCache::new(options.cache_kib as usize * 1024))?),
            compaction: Mutex::new(None),
            index_rewrite_count: AtomicU64::new(0),
            is_maintenance_due: AtomicBool::new(true),
            commits: CommitCounter::default(),
            actions: ActionRuntime::new(options),
            keyring: Arc::default(),
            caller: Caller::for_handle(options.max_remembered_reads, &state.unpositioned).into(),
            principal,
            household,
            clock: options.clock.clone(),
            random: options.random.clone(),
            files,
        };
        store.raise_format_version();
        if !store.is_repairing() {
            store.check_migrated_leaf();
            store.upgrade_pending_rows();
            store.initialize_revocations();
            store.load_keyring();
            crate::action::handle_open(&store);
        }
        if let Some(files) = &store.files {
            files.update_spare(store.writer.lock().get_idle_connection()?);
        }
        Ok(store)
    }

    /// Returns the device, member and role of this store.
    pub fn get_principal(&self) -> &Principal {
        &self.principal
    }

    /// Returns the household that this store replicates.
    pub fn get_household_id(&self) -> HouseholdId {
        self.household
    }

    /// Returns the caller that stands for this handle.
    pub(crate) fn get_caller(&self) -> &Caller {
        &self.caller
    }

    /// Returns [`Options::clock`].
    pub fn get_clock(&self) -> &dyn Clock {
        &*self.clock
    }

    /// Returns [`Options::random`].
    pub fn get_random(&self) -> &dyn RandomSource {
        &*self.random
    }

    /// Returns `None` for a store in memory.
    pub fn get_directory(&self) -> Option<&Path> {
        self.files.as_ref().map(|files| files.directory.as_path())
    }

    /// Returns a receiver that is notified after each commit that changed something.
    pub fn watch_commits(&self) -> watch::Receiver<u64> {
        self.commits.subscribe()
    }

    /// Changes [`Options::sync_to_disk`]. Enabling it syncs what was committed before.
    pub fn set_sync_to_disk(&self, is_enabled: bool) -> Result<()> {
        let writer = self.writer.lock();
        let connection = writer.get_idle_connection()?;
        self.files.iter().for_each(|files| files.monitor.set_sync_enabled(is_enabled));
        if is_enabled {
            // The checkpoint of any changed page syncs the whole database file.
            connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
            database::release_disk_space(connection)?;
        }
        Ok(())
    }

    /// Runs `write` and commits durably if it succeeds. Its item writes replicate as one transaction.
    /// It must not call the store's methods. Its argument has `get`, `save_transaction`, each call of which replicates
    /// separately, and `set_caller`. Any other method of it is internal.
    pub fn write<T>(&self, write: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>) -> Result<T> {
        let result = self.write_without_maintenance(write)?;
        self.run_maintenance_step();
        Ok(result)
    }

    /// As [`Self::write`], for a caller that calls [`Self::run_maintenance_step`] at a better time.
    pub fn write_without_maintenance<T>(
        &self,
        write: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut writer = self.writer.lock();
        let (result, has_changed) = writer.write(self, write)?;
        if has_changed && let Err(error) = writer.restart_overlong_wal() {
            tracing::warn!(%error, "the checkpoint failed and will be retried");
        }
        self.is_maintenance_due.fetch_or(writer.is_maintenance_due(self.clock.get_wall_time_ms()), Ordering::Relaxed);
        MutexGuard::unlock_fair(writer);
        if has_changed {
            self.commits.record_commit();
        }
        Ok(result)
    }
}
