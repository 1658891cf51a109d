//! Removes erased keys from the reads that the device keeps of its actions.

use homestate_core::{
    contract::{Cause, ERASED_READ_DETAIL, Reason, Submission},
    delegation::Delegation,
    erasure::{DeletedScope, Erasures, list_deleted_scopes},
    scope::ScopeId,
    token::{Read, ReadSet, Selector},
    view::ItemView,
};

use super::{
    RollbackGuard,
    coordinator::Step,
    entry::Entry,
    kept_payloads::delete_payloads,
    lost_submissions::has_erased_entry,
    progress::{mark_contested_actions, refuse_if_unsent},
};
use crate::{Result, Store, StoreTransaction};

/// Reports whether a later erasure has a key or a prefix of `reads`.
pub(super) fn has_erased_read(reads: &ReadSet, erasures: &Erasures) -> bool {
    let mut groups = reads.groups.iter();
    groups.any(|(seen, group)| group.iter().any(|read| erasures.covers(read.get_name(), seen.cursor.position)))
}

pub(super) fn is_in_deleted_scope(transaction: &mut StoreTransaction<'_>, request_id: &str) -> Result<bool> {
    let Some(id) = ScopeId::from_name(request_id) else { return Ok(false) };
    Ok(DeletedScope::load(transaction, id)?.is_some())
}

/// Returns the cause with which the gate would refuse `submission` because of `erasures`.
fn find_erasure_cause(
    transaction: &mut StoreTransaction<'_>,
    submission: &Submission,
    erasures: &Erasures,
) -> Result<Option<Cause>> {
    if is_in_deleted_scope(transaction, &submission.request_id)? {
        return Ok(Some(Cause::new(Reason::Cancelled, "the action's scope was deleted")));
    }
    for (seen, reads) in &submission.reads.groups {
        let is_stale = |read: &Read| {
            !matches!(read.selector, Selector::Key { is_absent: true, .. })
                && !Delegation::is_declaration(read)
                && erasures.covers(read.get_name(), seen.cursor.position)
        };
        // A cursor of a lost log says nothing about the positions of this one.
        if reads.iter().any(is_stale) && transaction.contains_cursor(seen.cursor)? {
            return Ok(Some(Cause::new(Reason::StaleRead, ERASED_READ_DETAIL)));
        }
    }
    Ok(None)
}

/// An action that waits for a handler would otherwise keep its erased keys or its payload until it expires.
fn refuse_erased_entries(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>, erasures: &Erasures) -> Result<()> {
    for id in Vec::from_iter(entries.iter().filter(|entry| entry.is_held()).map(|entry| entry.id)) {
        if let Some(index) = entries.iter().position(|entry| entry.id == id)
            && let Some(cause) = find_erasure_cause(step.transaction, &entries[index].submission, erasures)?
        {
            refuse_if_unsent(step, entries, index, cause)?;
        }
    }
    Ok(())
}

fn retain_submissions(step: &Step<'_, '_>, is_kept: &dyn Fn(&[u8]) -> bool) -> Result<()> {
    let retain = |guard: &dyn RollbackGuard| guard.retain_submissions(step.process.holder, is_kept);
    match step.holder.with_guard(step.transaction.get_store(), retain) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

impl Store {
    /// A commit that has read an erased key is contested, because the writes that could contest it are gone.
    pub(crate) fn clear_erased_reads(&self, erasures: &Erasures) -> Result<()> {
        self.actions.lock().run_step(self, |step, entries| {
            refuse_erased_entries(step, entries, erasures)?;
            mark_contested_actions(step, entries)?;
            step.watches.remove_erased(step.transaction, erasures)?;
            mark_contested_actions(step, entries)?;
            step.holder.lost_submissions.remove_erased(step.transaction, erasures)?;
            for scope in list_deleted_scopes(step.transaction)? {
                delete_payloads(step.transaction, |request_id| ScopeId::from_name(request_id) == Some(scope.id))?;
            }
            retain_submissions(step, &|entry| !has_erased_entry(entry, erasures))
        })
    }

    /// Call it after deleting the documents of actions.
    pub(crate) fn reload_actions(&self) {
        self.actions.lock().invalidate_state();
    }

    /// Empties the rollback guard's log of submissions.
    pub(crate) fn clear_logged_submissions(&self) {
        if let Err(error) = self.actions.lock().run_query(self, |step, _| retain_submissions(step, &|_| false)) {
            tracing::warn!(%error, "the rollback guard may still name the keys that actions have read");
        }
    }
}
