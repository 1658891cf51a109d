//! The writes of this store's actions that the gate has committed ahead of the download. See [`Overwrites`].

use std::sync::Arc;

use homestate_core::{
    Version,
    contract::{self, ActionId, ActionRecord, Overwrites, PreparedReport, Submission, is_same_content},
    item::OnUnread,
    token::has_seen,
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    entry::{Entry, Submitter},
    phase::Phase,
};
use crate::{Result, StoreTransaction, store::caller::authorship::is_own_action};

/// Per write. Each of a caller's commits supersedes the earlier ones, unless the gate has reordered them.
const MAX_OVERWRITTEN_COMMITS: usize = 16;

#[derive(Clone)]
struct EarlyWrite {
    version: Version,
    request_id: Arc<str>,
    submitter: Option<Submitter>,
}

/// By key, in order of submission. A write reads it without the actions' lock.
#[derive(Clone, Default)]
pub(super) struct EarlyWrites(FxHashMap<String, Vec<EarlyWrite>>);

impl EarlyWrites {
    pub fn collect(entries: &[Entry]) -> Self {
        let mut early_writes = Self::default();
        for Entry { submission, submitter, progress, .. } in entries.iter().filter(|entry| entry.key_mask != 0) {
            if let Phase::Decided { record, is_replicated: false, .. } = &progress.phase
                && let Some(commit) = record.get_commit().filter(|commit| commit.writes.is_some())
                && is_same_content(&record.content_hash, &submission.content_hash)
            {
                let request_id = Arc::<str>::from(submission.request_id.as_str());
                for (write, version) in submission.writes.iter().zip(commit.get_write_versions()) {
                    let early = EarlyWrite { version, request_id: request_id.clone(), submitter: *submitter };
                    early_writes.0.entry(write.key.clone()).or_default().push(early);
                }
            }
        }
        early_writes
    }
}

/// Call it after the caller of `transaction` has written `keys` without tokens, in the same local transaction.
pub(crate) fn declare_overwrites<'a>(
    transaction: &mut StoreTransaction<'_>,
    keys: impl IntoIterator<Item = &'a str>,
) -> Result<()> {
    let mut early_writes = transaction.get_store().actions.early_writes.lock().clone();
    // After a restore the replica has the record of such a commit, and still lacks its writes.
    let device = transaction.get_store().get_principal().device;
    for (request_id, Overwrites(versions)) in Overwrites::list_reported(transaction, device)? {
        let (request_id, writes) = (Arc::<str>::from(request_id), &mut Arc::make_mut(&mut early_writes).0);
        for (key, version) in versions {
            let known = writes.entry(key).or_default();
            if known.iter().all(|early| early.version != version) {
                known.push(EarlyWrite { version, request_id: request_id.clone(), submitter: None });
            }
        }
    }
    if early_writes.0.is_empty() {
        return Ok(());
    }
    let (caller, mut overwrites) = (Submitter::from_transaction(transaction), Overwrites::default());
    for key in keys {
        for early in early_writes.0.get(key).into_iter().flatten().rev().take(MAX_OVERWRITTEN_COMMITS) {
            if early.version.sequence > transaction.get_highest_sequence(early.version.actor)?
                && ((caller.is_some() && early.submitter == caller)
                    || is_own_action(transaction, key, &early.request_id)?)
            {
                overwrites.0.push((key.to_owned(), early.version));
            }
        }
    }
    Ok(overwrites.store(transaction)?)
}

/// As [`contract::apply_success_writes`]. The writes belong to the action's submitter, and not to the caller that has reported
/// its outcome.
pub(super) fn apply_success_writes(
    transaction: &mut StoreTransaction<'_>,
    id: &ActionId,
    record: &ActionRecord,
    submission: Option<&Submission>,
) -> Result<()> {
    let submission = filter_applicable_submission(transaction, submission)?;
    Ok(transaction
        .write_without_caller(|transaction| contract::apply_success_writes(transaction, id, record, submission))?)
}

/// As [`PreparedReport::follow_success_writes`], if the caller of `transaction` has submitted this device's action `id`, or
/// overwrites.
pub(super) fn follow_success_writes(
    transaction: &mut StoreTransaction<'_>,
    report: &mut PreparedReport,
    (id, record): (&ActionId, &ActionRecord),
    entry: Option<&Entry>,
) -> Result<()> {
    let owns_all = transaction.get_basis_options().on_unread == OnUnread::Overwrite
        || entry.is_some_and(|entry| entry.is_from_caller(transaction));
    let mut own_keys = FxHashSet::default();
    for write in report.get_writes_mut() {
        if owns_all || is_own_action(transaction, &write.key, &id.request_id)? {
            own_keys.insert(write.key.clone());
        }
    }
    if own_keys.is_empty() {
        return Ok(());
    }
    let submission = filter_applicable_submission(transaction, entry.map(|entry| &*entry.submission))?;
    Ok(transaction.write_without_caller(|transaction| {
        report.follow_success_writes(transaction, (id, record), submission, |key| own_keys.contains(key))
    })?)
}

/// Returns `None` if only the stored `writes_on_success` of `submission` may be applied, as when this store lacks what a read
/// of the action has returned.
fn filter_applicable_submission<'a>(
    transaction: &mut StoreTransaction<'_>,
    mut submission: Option<&'a Submission>,
) -> Result<Option<&'a Submission>> {
    if let Some(Submission { reads, cursor, extension, .. }) = submission
        && !extension.writes_on_success.is_empty()
    {
        for (knowledge, _) in reads.groups.iter().filter(|(knowledge, _)| knowledge.cursor.position > cursor.position) {
            if !has_seen(transaction, knowledge)? {
                submission = None;
            }
        }
        // An erasure that follows the commit has removed its keys only from the stored writes.
        let erasures = homestate_core::erasure::Erasures::load_after(transaction, cursor.position)?;
        if extension.writes_on_success.iter().any(|write| erasures.covers(&write.key, cursor.position)) {
            submission = None;
        }
    }
    Ok(submission)
}
