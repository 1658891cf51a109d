//! An action's `writes_on_success`. The commit stores them, so that any report of `succeeded` applies them.
//!
//! A submitter that records the success applies them in the same transaction, offline too. Otherwise the authority does when
//! it sees the outcome. A receipt tells each that the other has.

mod index;

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, Commit, ContentHash, Executor, Outcome, Overwrites, Predecessors, Relations, Submission,
    WriteId,
    checks::{find_current_principal, find_write_violation},
    get_policy, get_record,
    relations::RelatedWrites,
    write_basis::resolve_listed_writes,
};
use crate::{
    Cursor, Position, Result,
    delegation::Delegation,
    item::PreparedWrite,
    membership,
    model::{record::apply_submitted_writes, replacements::Replacements},
    request::Context,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const SUCCESS_WRITES_PREFIX: &str = SystemKey::SuccessWrites.get_prefix();

#[derive(Serialize, Deserialize)]
struct SuccessWrites {
    cursor: Cursor,
    writes: Vec<PreparedWrite>,
    /// The index in the action's `writes` of each key that `writes` has too.
    shared_keys: Vec<(usize, String)>,
    relations: Relations,
    /// Those of the action's [`Delegation`], if it has one.
    allowed_prefixes: Option<Vec<String>>,
}

impl system::SystemValue for SuccessWrites {}

impl SuccessWrites {
    fn from_submission(view: &mut dyn ItemView, submission: &Submission) -> Result<Option<Self>> {
        let writes = &submission.extension.writes_on_success;
        if writes.is_empty() {
            return Ok(None);
        }
        let keys = FxHashSet::from_iter(writes.iter().map(|write| &write.key));
        let own_keys = submission.writes.iter().map(|write| &write.key).enumerate();
        Ok(Some(Self {
            cursor: submission.cursor,
            writes: resolve_listed_writes(view, submission, writes)?,
            shared_keys: own_keys
                .filter(|(_, key)| keys.contains(key))
                .map(|(index, key)| (index, key.clone()))
                .collect(),
            relations: submission.extension.relations.clone(),
            allowed_prefixes: Delegation::from_reads(submission.reads.iter())
                .map(|rights| rights.allowed_prefixes.to_vec()),
        }))
    }

    fn load(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Self>> {
        if !view.may_have_items(SUCCESS_WRITES_PREFIX)? {
            return Ok(None);
        }
        system::read_first_value(view, &id.build_key(SUCCESS_WRITES_PREFIX))
    }

    fn list_index_keys(&self, id: &ActionId) -> BTreeSet<String> {
        index::list_entry_keys(id, self.cursor.position, &self.writes)
    }

    /// Does nothing if the writes are applied already, or `record` lacks the outcome.
    fn apply(mut self, transaction: &mut dyn Transaction, id: &ActionId, record: &ActionRecord) -> Result<()> {
        let Some(commit) = record.get_commit().filter(|commit| commit.outcome == Some(Outcome::Succeeded)) else {
            return Ok(());
        };
        let save = |transaction: &mut (dyn Transaction + '_)| {
            let (own_versions, mut overwrites) = (commit.get_write_versions(), Overwrites::default());
            // The gate's reply precedes the download of the commit's writes.
            for (index, key) in self.shared_keys {
                if let Some(&version) = own_versions.get(index)
                    && version.sequence > transaction.get_highest_sequence(version.actor)?
                {
                    overwrites.0.push((key, version));
                }
            }
            let mut related = RelatedWrites::load(transaction, id.device, &self.relations)?;
            related.own.extend(own_versions);
            related.extend_bases(transaction, &mut self.writes)?;
            Predecessors::extend_bases(transaction, id, &mut self.writes)?;
            let delegation = self.allowed_prefixes.map(Delegation::new);
            if !transaction.is_device() {
                flag_forbidden_writes(transaction, id, delegation.as_ref(), &mut self.writes)?;
            } else if let Some(delegation) = delegation {
                let writes = self.writes.iter().map(|write| (write.key.as_str(), write.value.as_deref()));
                delegation.declare_for_writes(transaction, writes)?;
            }
            let replacements = Replacements::collect(transaction, &self.writes)?;
            let versions = apply_submitted_writes(transaction, self.cursor, self.writes)?;
            overwrites.store(transaction)?;
            Ok((
                versions.map_or(Vec::new(), |(last, count)| last.list_through(count)),
                replacements.for_versions(versions),
            ))
        };
        WriteId::for_success(&id.request_id).save_with_replacements(transaction, id.device, save).map(drop)
    }
}

/// Makes each of `writes` that the submitter of `id` may not make now a conflict beside what it would replace, as an upload of it would
/// be. The gate has never checked those of a local commit, and the rules may have changed since any other.
fn flag_forbidden_writes(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    delegation: Option<&Delegation>,
    writes: &mut [PreparedWrite],
) -> Result<()> {
    // A removal does not undo what the cloud had accepted before it.
    let principal = match membership::get_device(transaction, id.device)? {
        Some(record) => Some(record.get_principal()),
        None => find_current_principal(transaction, id.device)?,
    };
    let removal_position = membership::find_removal_position(transaction, id.device)?.unwrap_or(Position::MAX);
    let stored = transaction.get_versions(&id.build_key(SUCCESS_WRITES_PREFIX))?.versions;
    let is_late = stored.iter().all(|live| live.device == id.device && live.position > Some(removal_position));
    let (policy, principal) = (get_policy(transaction)?, principal.filter(|_| !is_late));
    let mut marked_keys = Vec::new();
    for write in writes {
        if let Some(principal) = &principal
            && find_write_violation(transaction, &policy, principal, delegation, write)?.is_none()
        {
            continue;
        }
        let item = transaction.get_versions(&write.key)?;
        let replaced = std::mem::take(&mut write.basis.supersedes);
        let replaces_value = item.versions.iter().any(|live| live.value.is_some() && replaced.contains(&live.version));
        marked_keys.extend((write.value.is_some() && !replaces_value).then_some(&write.key));
    }
    marked_keys.into_iter().try_for_each(|key| transaction.add_delete_marker(key))
}

/// Call it with the commit of `submission`.
pub(super) fn store_success_writes(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    submission: &Submission,
) -> Result<()> {
    let Some(writes) = SuccessWrites::from_submission(transaction, submission)? else { return Ok(()) };
    index::add_entries(transaction, &writes.list_index_keys(id))?;
    system::write_value(transaction, &id.build_key(SUCCESS_WRITES_PREFIX), &writes)
}

pub(super) fn has_success_writes(view: &mut dyn ItemView, id: &ActionId) -> Result<bool> {
    Ok(view.may_have_items(SUCCESS_WRITES_PREFIX)?
        && !view.get_versions(&id.build_key(SUCCESS_WRITES_PREFIX))?.is_absent())
}

/// Reports whether `view` has stored writes of `id` without their receipt.
pub(super) fn has_unapplied_success_writes(view: &mut dyn ItemView, id: &ActionId) -> Result<bool> {
    Ok(has_success_writes(view, id)? && WriteId::for_success(&id.request_id).find_versions(view, id.device)?.is_none())
}

pub(super) fn list_success_writes(view: &mut dyn ItemView, id: &ActionId) -> Result<Vec<PreparedWrite>> {
    Ok(SuccessWrites::load(view, id)?.map_or(Vec::new(), |stored| stored.writes))
}

/// Call it on the submitter, in the transaction that has recorded the outcome in `record`. Without `submission` the writes
/// are those that the replica shows. Those of a webhook are left to the authority, which may be applying them.
pub fn apply_success_writes(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: &ActionRecord,
    submission: Option<&Submission>,
) -> Result<()> {
    let writes = match submission {
        _ if record.get_commit().is_none_or(|commit| commit.executor == Executor::Cloud) => None,
        Some(submission) => SuccessWrites::from_submission(transaction, submission)?,
        None => SuccessWrites::load(transaction, id)?,
    };
    let Some(writes) = writes else { return Ok(()) };
    // Offline, the entries of settled actions would otherwise hide those of pending ones.
    if record.get_commit().and_then(|commit| commit.outcome).is_some_and(|outcome| outcome != Outcome::Unknown) {
        index::delete_entries(transaction, &writes.list_index_keys(id))?;
    }
    writes.apply(transaction, id, record)
}

/// Applies the `writes_on_success` of `id` ahead of the `later` writes of the report that gives it `record`, if they share a key.
/// Those then supersede them. `submission` is as for [`apply_success_writes`].
pub(super) fn supersede_success_writes(
    transaction: &mut dyn Transaction,
    (id, record): (&ActionId, &ActionRecord),
    submission: Option<&Submission>,
    later: Vec<&mut PreparedWrite>,
) -> Result<()> {
    // The authority may be applying those of a webhook too. It then retires one of the copies.
    let is_webhook = record.get_commit().is_some_and(|commit| commit.executor == Executor::Cloud);
    let stored = match submission.filter(|_| !is_webhook) {
        Some(submission) => SuccessWrites::from_submission(transaction, submission)?,
        None => SuccessWrites::load(transaction, id)?,
    };
    let keys = FxHashSet::from_iter(later.iter().map(|write| &write.key));
    let Some(stored) = stored.filter(|stored| stored.writes.iter().any(|write| keys.contains(&write.key))) else {
        return Ok(());
    };
    stored.apply(transaction, id, record)?;
    let own = WriteId::for_success(&id.request_id).list_all_versions(transaction, id.device)?;
    let own = FxHashSet::from_iter(own);
    for write in later {
        let mut versions = transaction.get_versions(&write.key)?.get_version_ids();
        versions.retain(|version| own.contains(version) && !write.basis.supersedes.contains(version));
        write.basis.supersedes.extend(versions);
    }
    Ok(())
}

/// Applies or discards the writes of an action whose outcome is known. Those of a failure that only a report has stated stay.
pub(super) fn settle_success_writes(context: &mut Context<'_>, id: &ActionId, record: &ActionRecord) -> Result<()> {
    let Some(writes) = SuccessWrites::load(context.transaction, id)? else { return Ok(()) };
    index::delete_entries(context.transaction, &writes.list_index_keys(id))?;
    if record.get_commit().is_some_and(Commit::may_yet_succeed) {
        return Ok(());
    }
    if let Some(commit) = record.get_commit().filter(|commit| commit.rewrite_count > 0) {
        retire_replaced_writes(context.transaction, id, commit, writes.shared_keys.clone())?;
    }
    context.transaction.set_author(id.device);
    writes.apply(context.transaction, id, record)?;
    context.transaction.set_author(context.principal.device);
    system::delete_value(context.transaction, &id.build_key(SUCCESS_WRITES_PREFIX))?;
    Predecessors::delete(context.transaction, id)
}

/// Returns the committed actions of the submitter of `id` whose stored `writes_on_success` share a key with those of
/// `submission`, each with that key.
pub fn find_pending_predecessors(
    view: &mut dyn ItemView,
    id: &ActionId,
    submission: &Submission,
) -> Result<Vec<(String, (String, ContentHash))>> {
    let keys = FxHashSet::from_iter(submission.extension.writes_on_success.iter().map(|write| &write.key));
    let mut predecessors = Vec::new();
    if keys.is_empty() || !view.may_have_items(SUCCESS_WRITES_PREFIX)? {
        return Ok(predecessors);
    }
    for pending_id in index::list_candidates(view, id.device, &submission.extension.writes_on_success)? {
        if pending_id != *id
            && let Some(stored) = SuccessWrites::load(view, &pending_id)?
            && let Some(write) = stored.writes.into_iter().find(|write| keys.contains(&write.key))
            && let Some(record) = get_record(view, &pending_id)?
        {
            predecessors.push((write.key, (pending_id.request_id, record.content_hash)));
        }
    }
    Ok(predecessors)
}

/// Retires each reapplied write of `commit` that is live beside a write of its success, which has replaced only the lost
/// version. Each of `keys` has the index of its write.
pub(super) fn retire_replaced_writes(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    commit: &Commit,
    keys: Vec<(usize, String)>,
) -> Result<()> {
    let success_versions = WriteId::for_success(&id.request_id).find_versions(transaction, id.device)?;
    let Some(success_versions) = success_versions else { return Ok(()) };
    let (versions, mut replaced) = (commit.get_write_versions(), Vec::new());
    for (index, key) in keys {
        if transaction.get_versions(&key)?.versions.iter().any(|live| success_versions.contains(&live.version)) {
            replaced.extend(versions.get(index).map(|version| (key, *version)));
        }
    }
    transaction.retire_versions(replaced)
}

/// Drops the stored writes of `range`. Returns `false` if the transaction has no room for all.
pub(super) fn clear_success_writes(transaction: &mut dyn Transaction, range: &super::ErasedRange<'_>) -> Result<bool> {
    let mut after_key = None;
    while let Some(item) = transaction.list_items(SUCCESS_WRITES_PREFIX, after_key.as_deref(), 1)?.pop() {
        if let Some(mut stored) = system::decode_item::<SuccessWrites>(&item, |first, _| first)?
            && stored.writes.iter().any(|write| range.has_name(&write.key))
        {
            if !transaction.has_capacity() {
                return Ok(false);
            }
            let id = ActionId::parse_prefixed_key(SUCCESS_WRITES_PREFIX, &item.key);
            let list_index_keys =
                |stored: &SuccessWrites| id.as_ref().map(|id| stored.list_index_keys(id)).unwrap_or_default();
            let previous_keys = list_index_keys(&stored);
            stored.writes.retain(|write| !range.has_name(&write.key));
            index::delete_entries(transaction, &(&previous_keys - &list_index_keys(&stored)))?;
            stored.shared_keys.retain(|(_, key)| !range.has_name(key));
            system::write_value(transaction, &item.key, &stored)?;
        }
        after_key = Some(item.key);
    }
    Ok(true)
}
