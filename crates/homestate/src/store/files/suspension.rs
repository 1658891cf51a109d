//! Releases the files and the lock of an open store, and takes them again.

use std::sync::atomic::Ordering::SeqCst;

use homestate_core::Principal;
use rusqlite::Connection;

use super::Files;
use crate::{Error, Result, Store, store::documents};

impl Store {
    /// Waits for the calls in progress, and closes the database. Another process may then open the store, and every call
    /// on this one fails with [`Error::Suspended`]. Call [`crate::Device::suspend`] for a store that has connections or
    /// effects. A store in memory is not affected.
    pub fn suspend_store(&self) -> Result<()> {
        let Some(files) = &self.files else { return Ok(()) };
        let (mut compaction, mut read_ahead) = (self.compaction.lock(), self.read_ahead.lock());
        let _excluded_snapshots = self.snapshot_lock.write();
        let (mut writer, mut reader) = (self.writer.lock(), self.reader.lock());
        (*compaction, *read_ahead, *reader, *self.hot_records.lock()) = Default::default();
        self.is_maintenance_due.store(false, SeqCst);
        writer.close_connection(files)?;
        files.is_suspended.store(true, SeqCst);
        *files.database.lock() = None;
        Ok(files.monitor.unlock_directory()?)
    }

    /// Ends a suspension, with the checks of [`Self::open`]. The handle keeps its reads and subscriptions. After an error,
    /// such as [`Error::Locked`], it stays suspended.
    pub fn resume_store(&self) -> Result<()> {
        let Some(files) = &self.files else { return Ok(()) };
        let mut writer = self.writer.lock();
        if !files.is_suspended.load(SeqCst) {
            return Ok(());
        }
        files.monitor.relock_directory(&files.directory)?;
        // It ends the earlier sessions, and has the actions compared with their guard again.
        self.rebuild_count.fetch_add(1, SeqCst);
        if let Err(error) = writer.replace_connection(self, files, |files| self.open_own_database(files)) {
            files.monitor.unlock_directory()?;
            return Err(error);
        }
        files.is_suspended.store(false, SeqCst);
        drop(writer);
        self.is_maintenance_due.store(true, SeqCst);
        if !self.is_repairing() {
            self.load_keyring();
            crate::action::handle_open(self);
        }
        self.commits.record_commit();
        Ok(())
    }

    fn open_own_database(&self, files: &Files) -> Result<Connection> {
        super::install_replacement(&files.directory, &files.monitor)?;
        let connection = files.open_store()?;
        let principal: Option<Principal> = documents::read_document(&connection, documents::PRINCIPAL)?;
        if principal.as_ref() == Some(&self.principal) {
            return Ok(connection);
        }
        Err(Error::from_invalid_input(format!("{} now holds another device; open it again", files.directory.display())))
    }
}
