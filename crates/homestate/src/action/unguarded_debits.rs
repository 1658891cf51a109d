//! Keeps a spend that the rollback guard lacks from leaving the store.
//!
//! Another replica could use that money, and a restore of this store would not be detected and would use it again.

use std::{io, sync::atomic::Ordering::SeqCst};

use homestate_core::escrow::{GuardState, HolderId};

use super::{
    guard::{Candidates, Search},
    holder::Holder,
};
use crate::{
    Error, Result, Store, StoreTransaction,
    store::integrity::{
        completion::update_document,
        salvage::{may_have_lost_document, visit_salvaged_puts},
    },
};

/// Exists from the commit of a debit until the guard has it. It has the holder, and the guard's next state with only its last
/// entry. A load writes the guard again while it exists. If that guard is missing, only `accept_loss` deletes it.
/// If an effect waits, the document is only marked as obsolete, and the commit of an outcome deletes it.
const DOCUMENT_NAME: &str = "guard/unguarded-debit";

impl Store {
    /// Call it after a write of the guard that had a debit, or that a load made.
    pub(super) fn set_unguarded_debit(&self, is_unguarded: bool) {
        self.has_unguarded_debit.store(is_unguarded, SeqCst);
        let has_document = self.read(|transaction| transaction.read_document::<()>(DOCUMENT_NAME));
        let result = has_document.and_then(|document| match document.is_some() && !is_unguarded {
            true => self.write_without_maintenance(|transaction| transaction.delete_document(DOCUMENT_NAME)),
            false => Ok(()),
        });
        if let Err(error) = result {
            tracing::warn!(%error, is_unguarded, "the state of the rollback guard was not saved");
        }
    }

    /// As [`Self::set_unguarded_debit`] with `false`, but usually without a commit, for which an effect would wait.
    pub(super) fn clear_unguarded_debit_lazily(&self) {
        match self.mark_document_obsolete(DOCUMENT_NAME) {
            true => self.has_unguarded_debit.store(false, SeqCst),
            false => self.set_unguarded_debit(false),
        }
    }

    fn is_debit_marked(&self) -> Result<bool> {
        Ok(self.read(|transaction| read_unguarded_debit(transaction))?.is_some())
    }

    /// Makes the next load search for a guard that lacks a debit, so that a running process finds one that has returned.
    pub(crate) fn invalidate_unguarded_holder(&self) {
        if self.has_unguarded_debit.load(SeqCst) {
            self.actions.lock().invalidate_state();
        }
    }

    /// Fails while the guard may lack a debit, and is missing or cannot be written.
    pub(crate) fn check_debits_guarded(&self) -> Result<()> {
        let mut coordinator = self.actions.lock();
        let rebuild_count = Some(self.get_rebuild_count());
        if !(self.has_unguarded_debit.load(SeqCst)
            || (self.is_repairing() && coordinator.guarded_rebuild_count != rebuild_count)
            || (!self.actions.is_guard_compared(self) && self.is_debit_marked().unwrap_or(false)))
        {
            return Ok(());
        }
        let result = if self.is_repairing() {
            self.guard_salvaged_debit().map(|()| coordinator.guarded_rebuild_count = rebuild_count)
        } else {
            // After a successful load, only the debit of a missing guard is still unguarded.
            coordinator.load_state(self).and_then(|()| match self.has_unguarded_debit.load(SeqCst) {
                true => self.check_guard_loss_accepted().map(|()| self.set_unguarded_debit(false)),
                false => Ok(()),
            })
        };
        result.map_err(|error| match error {
            Error::Io(error) => {
                io::Error::other(format!("sync waits until the rollback guard has the last escrow debit: {error}"))
                    .into()
            }
            error => error,
        })
    }

    fn check_guard_loss_accepted(&self) -> Result<()> {
        if self.accepts_loss() {
            return Ok(());
        }
        Err(Error::LossNotAccepted(
            "the rollback guard is missing and may lack the last escrow spend, so nothing was sent. Mount the guard's \
             directory and sync again. If the guard is permanently lost, sync with `accept_loss` (`homestate sync \
             --accept-loss`); an older backup of this store could then spend that amount again with that guard"
                .into(),
        ))
    }

    /// Adds a missing debit to the guard. A repair uploads it before the actions can be loaded.
    fn guard_salvaged_debit(&self) -> Result<()> {
        let configured = &*self.actions.guard;
        self.read(|transaction| {
            let Some((holder, marked)) = find_salvaged_debit(transaction)? else { return Ok(()) };
            let synced_at_ms = Holder::read_sync_time_ms(transaction, holder)?;
            let candidates = Candidates::load(transaction, configured)?;
            let search = candidates.find_guard(self, holder, marked.sequence, synced_at_ms)?;
            let Search::Found(location, mut state) = search else { return self.check_guard_loss_accepted() };
            if marked.counters.has_debit_beyond(&state.counters) {
                state.sequence = marked.sequence.max(state.sequence + 1);
                state.counters = state.counters.merge(marked.counters);
                state.commits.extend(marked.commits.back().filter(|last| !state.commits.contains(last)));
                location.with_guard(configured, |guard| guard.store_state(holder, self.get_directory(), &state))?;
            }
            Ok(())
        })?;
        self.set_unguarded_debit(false);
        Ok(())
    }
}

pub(super) fn mark_unguarded_debit(
    transaction: &StoreTransaction<'_>,
    holder: HolderId,
    state: GuardState,
) -> Result<()> {
    update_document(transaction, DOCUMENT_NAME, &(holder, state))?;
    transaction.unmark_document(DOCUMENT_NAME)
}

/// Completes [`Store::clear_unguarded_debit_lazily`].
pub(super) fn delete_obsolete_debit(transaction: &StoreTransaction<'_>) -> Result<()> {
    if transaction.is_document_obsolete(DOCUMENT_NAME)? { transaction.delete_document(DOCUMENT_NAME) } else { Ok(()) }
}

/// Returns whether the marked debit is of a holder that `successor` has replaced, and stops sync if so. That holder's guard
/// may return without the debit.
pub(super) fn retain_replaced_debit(transaction: &StoreTransaction<'_>, successor: HolderId) -> Result<bool> {
    let is_replaced = read_unguarded_debit(transaction)?.is_some_and(|(holder, _)| holder != successor);
    transaction.get_store().has_unguarded_debit.fetch_or(is_replaced, SeqCst);
    Ok(is_replaced)
}

fn read_unguarded_debit(transaction: &StoreTransaction<'_>) -> Result<Option<(HolderId, GuardState)>> {
    if transaction.is_document_obsolete(DOCUMENT_NAME)? { Ok(None) } else { transaction.read_document(DOCUMENT_NAME) }
}

/// As [`read_unguarded_debit`]. If damage may have destroyed that document, the salvaged writes give the counters.
fn find_salvaged_debit(transaction: &StoreTransaction<'_>) -> Result<Option<(HolderId, GuardState)>> {
    let marked = read_unguarded_debit(transaction)?;
    if marked.is_some() || !may_have_lost_document(transaction, DOCUMENT_NAME)? {
        return Ok(marked);
    }
    let Some(holder) = Holder::read_id(transaction)? else { return Ok(None) };
    let mut state = GuardState::default();
    visit_salvaged_puts(transaction, |key, value| Ok(state.merge_write(holder, key, value)?))?;
    Ok(state.counters.has_debit_beyond(&Default::default()).then_some((holder, state)))
}

pub(super) fn has_unguarded_debit(transaction: &StoreTransaction<'_>) -> Result<bool> {
    Ok(transaction.get_store().has_unguarded_debit.load(SeqCst) || read_unguarded_debit(transaction)?.is_some())
}
