//! The connection that writes, with the committed state and the cache that only it can keep current.
//!
//! Its SQLite transaction stays open after a read and after a write that changed nothing, so those
//! run no statement to begin or end. No other connection writes, so the open transaction blocks nothing.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use homestate_core::Version;
use rusqlite::{Connection, config::DbConfig};

use super::{
    Store, StoreTransaction, compaction::is_compaction_due, database, files::Files, item_cache::ItemCache, state::State,
};
use crate::Result;

pub(super) struct Writer {
    connection: Connection,
    item_cache: ItemCache,
    /// The committed state, or `None` while a transaction runs and after one has failed.
    state: Option<State>,
    last_local_version: Option<Version>,
    /// Set by SQLite at each commit.
    wal_page_count: Arc<AtomicU32>,
    is_compaction_due: bool,
    /// The next commit raises the format version, because earlier releases cannot read what it stores.
    pub has_old_format: bool,
    /// The WAL may hold values that a compaction has erased, or its file is large.
    pub is_release_due: bool,
}

impl Writer {
    pub fn new(mut connection: Connection, item_cache: ItemCache) -> Result<Self> {
        let wal_page_count = Arc::new(AtomicU32::new(0));
        let reported_count = wal_page_count.clone();
        connection.wal_hook(Some(move |_: &mut _, page_count: i32| {
            reported_count.store(page_count as u32, Ordering::Relaxed);
            Ok(())
        }))?;
        let (state, last_local_version) = Default::default();
        Ok(Self {
            has_old_format: database::read_format_version(&connection)? < database::FORMAT_VERSION,
            connection,
            item_cache,
            state,
            last_local_version,
            wal_page_count,
            is_compaction_due: false,
            is_release_due: false,
        })
    }

    /// Closes the connection without a checkpoint, and continues with the one that `open` returns. If
    /// that fails, `files` stay closed until [`Self::reopen_closed_files`] succeeds.
    pub fn replace_connection(
        &mut self,
        store: &Store,
        files: &Files,
        open: impl FnOnce(&Files) -> Result<Connection>,
    ) -> Result<()> {
        self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        *self = Self::new(Connection::open_in_memory()?, std::mem::take(&mut self.item_cache))?;
        files.is_closed.store(true, Ordering::SeqCst);
        let connection = open(files)?;
        store.is_repairing.store(State::load(&connection)?.is_repairing, Ordering::SeqCst);
        *self = Self::new(connection, std::mem::take(&mut self.item_cache))?;
        files.is_closed.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Closes the connection with a checkpoint. `files` stay closed until [`Self::replace_connection`] succeeds.
    pub fn close_connection(&mut self, files: &Files) -> Result<()> {
        *self = Self::new(Connection::open_in_memory()?, std::mem::take(&mut self.item_cache))?;
        files.is_closed.store(true, Ordering::SeqCst);
        Ok(())
    }

    pub fn reopen_closed_files(&mut self, store: &Store) -> Result<()> {
        store.files.iter().try_for_each(Files::check_resumed)?;
        let files = store.files.as_ref().filter(|files| files.is_closed.load(Ordering::SeqCst));
        files.map_or(Ok(()), |files| self.replace_connection(store, files, Files::reopen_database))
    }

    /// Returns the connection outside a transaction, as checkpoints and some pragmas need it.
    pub fn get_idle_connection(&self) -> Result<&Connection> {
        if !self.connection.is_autocommit() {
            database::run_statement(&self.connection, "ROLLBACK")?;
        }
        Ok(&self.connection)
    }

    /// Ensures an open transaction without changes, and takes its state.
    fn begin_transaction(&mut self, store: &Store) -> Result<State> {
        self.reopen_closed_files(store)?;
        if self.state.is_none() {
            self.item_cache.clear();
            self.get_idle_connection()?;
        }
        if self.connection.is_autocommit() {
            // A transaction that began with a read would fail at once if the write lock were busy.
            database::run_statement(&self.connection, "BEGIN IMMEDIATE")?;
        }
        self.state.take().map_or_else(|| State::load(&self.connection), Ok)
    }

    pub fn read<T>(&mut self, store: &Store, read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>) -> Result<T> {
        let (state, initial_change_count) = (self.begin_transaction(store)?, self.connection.total_changes());
        let mut transaction = StoreTransaction::new(store, &self.connection, &mut self.item_cache, state, None);
        let result = read(&mut transaction).inspect_err(|error| store.record_error(&transaction.state, error));
        transaction.end_item_access()?;
        if self.connection.total_changes() == initial_change_count {
            self.state = Some(transaction.state);
        }
        result
    }

    /// Commits if `write` succeeds. Also returns whether it changed anything.
    pub fn write<T>(
        &mut self,
        store: &Store,
        write: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>,
    ) -> Result<(T, bool)> {
        store.files.iter().try_for_each(|files| files.monitor.sync_loaded_record())?;
        let (initial_state, initial_change_count) = (self.begin_transaction(store)?, self.connection.total_changes());
        self.item_cache.shrink_if_idle(store.get_clock().get_wall_time_ms());
        let Self {
            connection,
            item_cache,
            state,
            last_local_version,
            is_compaction_due: needs_compaction,
            has_old_format,
            ..
        } = self;
        // A read or a token may name the versions of a transaction that fails, so the next write then takes a new actor.
        let initial_version = last_local_version.take();
        let mut transaction =
            StoreTransaction::new(store, connection, item_cache, initial_state.clone(), initial_version);
        let result = write(&mut transaction).and_then(|value| {
            transaction.prepare_commit(&initial_state, initial_change_count)?;
            let has_changed = connection.total_changes() != initial_change_count;
            if has_changed || transaction.is_connection_exposed.get() {
                *needs_compaction = is_compaction_due(&transaction)?;
                if *has_old_format {
                    super::migration::complete_upgrade(connection, &initial_state)?;
                }
                let commit = || database::run_statement(connection, "COMMIT");
                match &store.files {
                    Some(files) => files
                        .monitor
                        .run_commit(transaction.state.build_witness(transaction.last_local_version), commit)?,
                    None => commit()?,
                }
                *has_old_format = false;
                transaction.publish_caller_writes();
                if let Some(files) = store.files.as_ref().filter(|_| transaction.may_change_revocations) {
                    files.update_spare(connection);
                }
            }
            *state = Some(std::mem::take(&mut transaction.state));
            Ok((value, has_changed))
        });
        let result = result.inspect_err(|error| store.record_error(&initial_state, error));
        if result.is_ok() || transaction.last_local_version == initial_version {
            *last_local_version = transaction.last_local_version;
        }
        if result.is_err()
            && let Err(error) = self.get_idle_connection()
        {
            tracing::error!(%error, "rollback failed");
        }
        result
    }

    pub fn is_maintenance_due(&self, now_ms: i64) -> bool {
        self.is_compaction_due
            || self.wal_page_count.load(Ordering::Relaxed) >= database::CHECKPOINT_PAGE_COUNT
            || self.is_release_due
            || self.state.as_ref().is_some_and(|state| state.is_erasure_due(now_ms))
    }

    /// Bounds the WAL while maintenance is postponed, as it is during a long upload. The file keeps its size until then.
    pub fn restart_overlong_wal(&mut self) -> Result<()> {
        if self.wal_page_count.load(Ordering::Relaxed) >= database::MAX_WAL_PAGE_COUNT
            && database::restart_wal(self.get_idle_connection()?)?
        {
            self.is_release_due = true;
            self.wal_page_count.store(0, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Checkpoints the WAL if it is long, and empties it if that is due.
    pub fn limit_wal(&mut self) -> Result<()> {
        if self.is_release_due && database::release_disk_space(self.get_idle_connection()?)? {
            self.is_release_due = false;
            self.wal_page_count.store(0, Ordering::Relaxed);
        }
        let page_count = self.wal_page_count.load(Ordering::Relaxed);
        if page_count >= database::CHECKPOINT_PAGE_COUNT
            && database::reset_wal(self.get_idle_connection()?, page_count)?
        {
            self.wal_page_count.store(0, Ordering::Relaxed);
        }
        Ok(())
    }
}
