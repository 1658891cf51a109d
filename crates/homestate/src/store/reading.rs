//! Chooses the connection of a read, so that an application's reads delay neither a write nor a sync.
//!
//! | Read | Connection |
//! |---|---|
//! | A short one | The writer's, with its item cache, if that is free. Otherwise the second connection |
//! | Many items | One that is opened for it |

use parking_lot::MutexGuard;
use rusqlite::Connection;

use super::{Store, StoreTransaction, database, files::Files, loader::has_more_keys, state::State};
use crate::Result;

const READ_CACHE_KIB: u32 = 512;
/// More items than this can take over 10 ms to read.
const MAX_SHORT_READ_ITEMS: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    Normal,
    /// At most one such read is ahead of a normal one, however many threads make them.
    Low,
}

impl Store {
    /// Runs `read` on a snapshot of the last commit. It must not write, or call the store's methods. A write may have
    /// to wait for it, so use [`Self::read_prefix`] for a listing.
    pub fn read<T>(&self, read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>) -> Result<T> {
        self.read_with_priority(Priority::Normal, read)
    }

    /// As [`Self::read`], for `read` that lists items under `prefix`. However many they are, it delays no write.
    pub fn read_prefix<T>(&self, prefix: &str, read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>) -> Result<T> {
        let read =
            |transaction: &mut StoreTransaction<'_>| transaction.begin_item_access().and_then(|()| read(transaction));
        let attempt = self.read_with_priority(Priority::Low, |transaction| {
            let is_long = has_more_keys(transaction, prefix, MAX_SHORT_READ_ITEMS)?;
            Ok(if is_long { Err(read) } else { Ok(read(transaction)?) })
        })?;
        attempt.or_else(|read| {
            // The lock also bounds the memory of concurrent listings.
            let mut read_ahead = self.read_ahead.lock();
            self.read_snapshot(|transaction| {
                transaction.read_ahead = Some(std::mem::take(&mut *read_ahead));
                let result = read(transaction);
                *read_ahead = transaction.read_ahead.take().unwrap_or_default();
                result
            })
        })
    }

    pub(super) fn read_with_priority<T>(
        &self,
        priority: Priority,
        read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut writer = match (self.writer.try_lock(), &self.files) {
            (Some(writer), _) => writer,
            (None, None) => self.writer.lock(),
            (None, Some(files)) => return self.read_concurrently(files, priority, read),
        };
        let result = writer.read(self, read);
        // A write that waits goes before the next read.
        MutexGuard::unlock_fair(writer);
        result
    }

    fn read_concurrently<T>(
        &self,
        files: &Files,
        priority: Priority,
        read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let _turn = (priority == Priority::Low).then(|| self.low_priority_lock.lock());
        let mut reader = self.reader.lock();
        let connection = match &mut *reader {
            Some(reader) => reader,
            unopened => unopened.insert(open_read_connection(files)?),
        };
        let result = self.read_connection(connection, read);
        MutexGuard::unlock_fair(reader);
        result
    }

    /// As [`Self::read`], on a connection of its own, so that `read` may take any time.
    pub(super) fn read_snapshot<T>(&self, read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>) -> Result<T> {
        let Some(files) = &self.files else { return self.read(read) };
        // It does not queue behind a compaction that waits for a slow export.
        let _shared = self.snapshot_lock.read_recursive();
        let connection = open_read_connection(files)?;
        self.read_connection(&connection, read)
    }

    fn read_connection<T>(
        &self,
        connection: &Connection,
        read: impl FnOnce(&mut StoreTransaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let _scope = ReadScope::begin(connection)?;
        let mut item_cache = Default::default();
        let mut transaction = StoreTransaction::new(self, connection, &mut item_cache, State::load(connection)?, None);
        read(&mut transaction).inspect_err(|error| self.record_error(&transaction.state, error))
    }
}

fn open_read_connection(files: &Files) -> Result<Connection> {
    files.check_database_exists()?;
    let connection = files.connect(READ_CACHE_KIB)?;
    connection.pragma_update(None, "query_only", true)?;
    Ok(connection)
}

/// A transaction of the read connection that ends when dropped. Unlike rusqlite's, it uses cached statements.
struct ReadScope<'a>(&'a Connection);

impl<'a> ReadScope<'a> {
    fn begin(connection: &'a Connection) -> Result<Self> {
        database::run_statement(connection, "BEGIN").map(|()| Self(connection))
    }
}

impl Drop for ReadScope<'_> {
    fn drop(&mut self) {
        if !self.0.is_autocommit()
            && let Err(error) = database::run_statement(self.0, "ROLLBACK")
        {
            tracing::error!(%error, "rollback failed");
        }
    }
}
