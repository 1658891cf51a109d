//! Counts the steps in which the cloud has delivered or acknowledged writes, and mirrors that count in the rollback guard.
//!
//! A store whose count is behind its guard's has lost such writes, and after a cloud restore it may have had their only
//! copy. That says nothing about its actions or shares, so it stops none of them.

use std::{
    io::{self, ErrorKind},
    path::Path,
};

use homestate_core::escrow::{GuardState, HolderId};

use super::{
    RollbackGuard,
    guard::GuardWrite,
    report::{self, read_holder_id},
};
use crate::{Result, Store, StoreTransaction};

const DOCUMENT_NAME: &str = "download_count";

pub(super) struct DownloadCount {
    stored_count: u64,
    guarded_count: u64,
    /// The count that the prepared write of the guard's state includes, or 0.
    prepared_count: u64,
}

impl DownloadCount {
    /// Compares the two counts, and records a loss. The repair of a salvaged store may have lost only the count.
    pub fn load(
        transaction: &StoreTransaction<'_>,
        guard: &dyn RollbackGuard,
        holder: HolderId,
        is_salvaged: bool,
    ) -> Result<Self> {
        let saved_count: Option<u64> = transaction.read_document(DOCUMENT_NAME)?;
        let stored_count = saved_count.unwrap_or(0);
        let guarded_count = match guard.load_download_count(holder, transaction.get_store().get_directory()) {
            Err(error) if error.kind() == ErrorKind::InvalidData => None,
            result => Some(result?),
        };
        if saved_count.is_none() && guarded_count == Some(0) {
            // Releases before 0.3.0 counted nothing, so no guard shows a rollback of their stores.
            if read_holder_id(transaction)?.is_some() || transaction.get_received_position() > 0 {
                report::record_data_loss(transaction)?;
            }
            transaction.write_document(DOCUMENT_NAME, &stored_count)?;
        } else if guarded_count.is_none_or(|count| count > stored_count) {
            if saved_count.is_some() || !is_salvaged {
                report::record_data_loss(transaction)?;
            }
            // No earlier backup has this count.
            let stored_count = guarded_count.unwrap_or(stored_count) + 1;
            transaction.write_document(DOCUMENT_NAME, &stored_count)?;
            return Ok(Self { stored_count, guarded_count: 0, prepared_count: 0 });
        }
        Ok(Self { stored_count, guarded_count: guarded_count.unwrap_or(0), prepared_count: 0 })
    }

    pub fn raise_count(&mut self, stored_count: u64) {
        self.stored_count = self.stored_count.max(stored_count);
    }

    /// Returns one write of `state` and the count, if the count is due and `guard` can combine them.
    pub fn prepare_write(
        &mut self,
        guard: &dyn RollbackGuard,
        holder: HolderId,
        directory: Option<&Path>,
        state: &GuardState,
    ) -> io::Result<Option<GuardWrite>> {
        let write = match self.guarded_count < self.stored_count {
            true => guard.prepare_state_and_download_count(holder, directory, state, self.stored_count)?,
            false => None,
        };
        self.prepared_count = if write.is_some() { self.stored_count } else { 0 };
        Ok(write)
    }

    /// Call it when the prepared write has succeeded.
    pub fn confirm_prepared_count(&mut self) {
        self.guarded_count = self.guarded_count.max(std::mem::take(&mut self.prepared_count));
    }

    /// Sync does not depend on the guard, so a failure leaves the write to the next step.
    pub fn write_guard(&mut self, store: &Store, guard: &dyn RollbackGuard, holder: HolderId) {
        if self.guarded_count < self.stored_count {
            match guard.store_download_count(holder, store.get_directory(), self.stored_count) {
                Ok(()) => self.guarded_count = self.stored_count,
                Err(error) => tracing::debug!(%error, "the rollback guard lacks the download count"),
            }
        }
    }
}

/// Counts one step, and returns the count for [`Store::guard_download_count`]. A store that was not compared with its
/// guard counts nothing, because it could overtake the guard.
pub(crate) fn count_download(transaction: &StoreTransaction<'_>) -> Result<Option<u64>> {
    if !transaction.get_store().actions.is_guard_compared(transaction.get_store()) {
        return Ok(None);
    }
    let count = transaction.read_document(DOCUMENT_NAME)?.unwrap_or(0u64) + 1;
    transaction.write_document(DOCUMENT_NAME, &count).map(|()| Some(count))
}

impl Store {
    /// Lets the next step's write of the guard include a committed `count`.
    pub(crate) fn raise_download_count(&self, count: u64) {
        self.actions.lock().raise_download_count(count);
    }

    pub(crate) fn guard_download_count(&self, count: u64) -> Result<()> {
        self.actions.lock().guard_download_count(self, count)
    }
}
