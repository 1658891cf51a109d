//! Removes erased keys from the reads that the device keeps of its past actions.

use homestate_core::{
    erasure::{DeletedScope, Erasures, list_deleted_scopes},
    scope::ScopeId,
    token::ReadSet,
};

use super::{
    RollbackGuard, coordinator::Step, kept_payloads::delete_payloads, lost_submissions::has_erased_entry,
    progress::mark_contested_actions,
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
