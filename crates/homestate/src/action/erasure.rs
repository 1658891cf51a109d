//! Removes erased keys from the reads that the device keeps of its actions.

use homestate_core::{
    contract::find_erasure_cause,
    erasure::{Erasures, list_deleted_scopes},
    scope::ScopeId,
    token::ReadSet,
};

use super::{
    RollbackGuard,
    coordinator::Step,
    entry::Entry,
    kept_payloads::delete_payloads,
    lost_submissions::has_erased_entry,
    progress::{mark_contested_actions, refuse_if_unsent},
};
use crate::{Result, Store};

/// Reports whether a later erasure has a key or a prefix of `reads`.
pub(super) fn has_erased_read(reads: &ReadSet, erasures: &Erasures) -> bool {
    let mut groups = reads.groups.iter();
    groups.any(|(seen, group)| group.iter().any(|read| erasures.covers(read.get_name(), seen.cursor.position)))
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

/// The cloud has erased these writes of a gated commit whose effect has not ended, and its stored `writes_on_success`.
fn clear_erased_writes(step: &mut Step<'_, '_>, entries: &mut [Entry], erasures: &Erasures) -> Result<()> {
    for entry in entries {
        let record =
            homestate_core::contract::get_record(step.transaction, &entry.get_action_id(step.principal.device))?;
        if let Some(record) = record.filter(|record| record.decided_at_ms.is_some()) {
            entry.remove_erased_writes(step.transaction, |key| erasures.covers(key, record.position))?;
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
            clear_erased_writes(step, entries, erasures)?;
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
