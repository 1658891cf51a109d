//! Keeps a spend, release or transfer that the rollback guard lacks from leaving the store.
//!
//! Another replica could use that money, and a restore of this store would not be detected and would use it again.

use std::{io, sync::atomic::Ordering::SeqCst};

use crate::{Result, Store, StoreTransaction};

/// Informs a later process that cannot read the guard. A load writes the guard again while it exists.
const DOCUMENT_NAME: &str = "guard/has-unguarded-debit";

impl Store {
    /// Call it after a write of the guard that had a debit, or that a load made.
    pub(super) fn set_unguarded_debit(&self, is_unguarded: bool) {
        self.has_unguarded_debit.store(is_unguarded, SeqCst);
        let result = self.is_debit_marked().and_then(|is_marked| match (is_marked, is_unguarded) {
            (false, true) => {
                self.write_without_maintenance(|transaction| transaction.write_document(DOCUMENT_NAME, &()))
            }
            (true, false) => self.write_without_maintenance(|transaction| transaction.delete_document(DOCUMENT_NAME)),
            _ => Ok(()),
        });
        if let Err(error) = result {
            tracing::warn!(%error, is_unguarded, "the state of the rollback guard was not saved");
        }
    }

    fn is_debit_marked(&self) -> Result<bool> {
        Ok(self.read(|transaction| transaction.read_document::<()>(DOCUMENT_NAME))?.is_some())
    }

    /// Fails while the guard lacks a debit and cannot be written. A repair must sync before it can write the guard.
    pub(crate) fn check_debits_guarded(&self) -> Result<()> {
        let mut coordinator = self.actions.lock();
        if self.is_repairing()
            || !(self.has_unguarded_debit.load(SeqCst)
                || (!self.actions.is_guard_compared(self) && self.is_debit_marked().unwrap_or(false)))
        {
            return Ok(());
        }
        coordinator.load_state(self).map_err(|error| match error {
            crate::Error::Io(error) => {
                io::Error::other(format!("sync waits until the rollback guard has the last escrow debit: {error}"))
                    .into()
            }
            error => error,
        })
    }
}

impl StoreTransaction<'_> {
    pub(super) fn has_unguarded_debit(&self) -> Result<bool> {
        Ok(self.get_store().has_unguarded_debit.load(SeqCst) || self.read_document::<()>(DOCUMENT_NAME)?.is_some())
    }
}
