//! What remains of an old duplicate record. Request ids have no order, so no duplicate record may expire.
//!
//! The authority replaces the item of an old action, idempotency key or receipt by a [`Summary`] in the [`trie`]. A
//! summary has everything that decides a retry, a report or a refund, so no answer depends on the age at which that
//! happens. An action's summary is one more version of its record: a later change writes the item again, and every read
//! merges the two.

mod columns;
mod pass;
pub(crate) mod receipts;
mod trie;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::pass::SummaryPass;
use super::{
    ActionId, ActionRecord, Cause, Commit, Consistency, ContentHash, Decision, Outcome, content_hash::shorten_hash,
};
use crate::{
    DeviceId, Result, Version,
    view::{ItemView, Transaction},
};

/// An action without the text of its request id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ActionHash {
    pub request_hash: [u8; 8],
    pub device: DeviceId,
}

impl ActionHash {
    pub fn new(id: &ActionId) -> Self {
        Self { request_hash: hash_request_id(&id.request_id), device: id.device }
    }
}

pub(crate) fn hash_request_id(request_id: &str) -> [u8; 8] {
    let digest = Sha256::digest(request_id);
    std::array::from_fn(|index| digest[index])
}

/// Part of the format of a node, so a change to it or to [`ActionRecord`] needs a new version of that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Summary {
    /// By the hash of the request id.
    Action { device: DeviceId, record: ActionRecord },
    /// By the hash in the key of its item.
    IdempotencyKey(ActionHash),
    /// By the hash in the key of its item. The versions are `count` consecutive ones that end with `last`.
    Receipt { content_hash: ContentHash, last: Version, count: u32, kind: receipts::ReceiptKind },
}

impl Summary {
    /// Drops the result, the texts of the causes, and what only a pending effect needs.
    fn for_action(device: DeviceId, mut record: ActionRecord) -> Self {
        let shorten_cause = |cause: &mut Cause| *cause = Cause::new(cause.reason, "");
        record.content_hash = shorten_hash(record.content_hash);
        match &mut record.decision {
            Decision::Held(hold) => shorten_cause(&mut hold.cause),
            Decision::Refused(cause) => shorten_cause(cause),
            Decision::Committed(commit) => {
                (commit.process, commit.result, commit.is_awaiting_archive) = (None, None, false);
                commit.stop_cause.iter_mut().for_each(shorten_cause);
                commit.report_hash = commit.report_hash.map(shorten_hash);
                // After a cloud restore, the submitter of a gated action looks for its writes by these versions.
                commit.writes = commit.writes.filter(|_| commit.class == Consistency::Gated);
            }
        }
        Self::Action { device, record }
    }

    fn into_record(self) -> Option<(DeviceId, ActionRecord)> {
        if let Self::Action { device, record } = self { Some((device, record)) } else { None }
    }

    /// Absorbs `other`, which has the same hash, if it has the same subject.
    fn try_merge(&mut self, other: &Self) -> bool {
        match (self.clone().into_record(), other.clone().into_record()) {
            (Some((device, record)), Some((other_device, other))) if device == other_device => {
                *self = Self::for_action(device, record.merge(other));
                true
            }
            _ => self == other,
        }
    }
}

/// Reports whether nothing waits for a change to `record`. An `unknown` outcome waits for a report.
fn is_settled(record: &ActionRecord) -> bool {
    let is_open = |commit: &Commit| {
        commit.is_pending() || commit.outcome == Some(Outcome::Unknown) || commit.find_due_credit().is_some()
    };
    !record.is_held() && !record.get_commit().is_some_and(is_open)
}

fn insert_merged<K: Ord>(records: &mut BTreeMap<K, ActionRecord>, key: K, record: ActionRecord) {
    let merged = match records.remove(&key) {
        Some(known) => known.merge(record),
        None => record,
    };
    records.insert(key, merged);
}

pub(crate) fn has_summaries(view: &mut dyn ItemView) -> Result<bool> {
    Ok(!trie::is_empty(view)?)
}

/// Returns, by device, the summarized records whose request id has the hash that `compute_hash` returns.
pub(crate) fn find_summarized_records(
    view: &mut dyn ItemView,
    compute_hash: impl FnOnce() -> [u8; 8],
) -> Result<BTreeMap<DeviceId, ActionRecord>> {
    let (summaries, mut records) =
        (trie::find_summaries(view, || u64::from_be_bytes(compute_hash()))?, BTreeMap::new());
    for (device, record) in summaries.into_iter().filter_map(Summary::into_record) {
        insert_merged(&mut records, device, record);
    }
    Ok(records)
}

pub(crate) fn get_summarized_record(view: &mut dyn ItemView, action: ActionHash) -> Result<Option<ActionRecord>> {
    Ok(find_summarized_records(view, || action.request_hash)?.remove(&action.device))
}

/// Returns `stored`, the record in the item of `id`, merged with its summary.
pub(crate) fn merge_summary(
    view: &mut dyn ItemView,
    id: &ActionId,
    stored: Option<ActionRecord>,
) -> Result<Option<ActionRecord>> {
    let summarized = find_summarized_records(view, || hash_request_id(&id.request_id))?.remove(&id.device);
    let stored = stored.map(|stored| summarized.iter().fold(stored, ActionRecord::discard_contradicting_report));
    Ok(stored.into_iter().chain(summarized).reduce(ActionRecord::merge))
}

/// Returns the summarized commits that `filter` accepts. It reads every summary: only for restores.
pub(crate) fn find_summarized_commits(
    view: &mut dyn ItemView,
    filter: impl Fn(&Commit) -> bool,
) -> Result<BTreeMap<ActionHash, ActionRecord>> {
    let mut records = BTreeMap::new();
    trie::visit_entries(view, |(hash, summary)| {
        if let Some((device, record)) = summary.into_record()
            && record.get_commit().is_some_and(&filter)
        {
            insert_merged(&mut records, ActionHash { request_hash: hash.to_be_bytes(), device }, record);
        }
    })?;
    Ok(records)
}

/// Updates the summary of a gated commit whose later outcome has released its idempotency key, or taken it again. The
/// summary of that key leads only to the action's summary, and not to its item.
pub(crate) fn update_summary(transaction: &mut dyn Transaction, id: &ActionId, record: &ActionRecord) -> Result<()> {
    let Some(commit) = record.get_commit().filter(|commit| commit.class == Consistency::Gated) else { return Ok(()) };
    let summarized = merge_summary(transaction, id, None)?;
    if summarized.is_some_and(|known| known.get_commit().map(Commit::is_void) != Some(commit.is_void())) {
        store_summary(transaction, ActionHash::new(id), record.clone())?;
    }
    Ok(())
}

pub(crate) fn store_summary(transaction: &mut dyn Transaction, action: ActionHash, record: ActionRecord) -> Result<()> {
    let entry = (u64::from_be_bytes(action.request_hash), Summary::for_action(action.device, record));
    if crate::leaf::read_leaves(transaction)?.0.contains(&action.device) {
        trie::insert_leaf_entries(transaction, action.device, vec![entry.clone()])?;
    }
    trie::insert_entries(transaction, vec![entry])
}

/// Returns the hash in the key of an idempotency key's item or of a receipt, which ends with 32 hexadecimal digits.
pub(crate) fn parse_key_hash(key: &str) -> Option<u64> {
    u64::from_str_radix(key.rsplit('/').next()?.get(..16)?, 16).ok()
}

fn find_key_summaries(view: &mut (impl ItemView + ?Sized), key: &str) -> Result<Vec<Summary>> {
    parse_key_hash(key).map_or(Ok(Vec::new()), |hash| trie::find_summaries(view, || hash))
}

/// Returns the summarized actions that have committed with the idempotency key whose item is at `key`.
pub(crate) fn list_idempotency_key_holders(view: &mut dyn ItemView, key: &str) -> Result<Vec<ActionHash>> {
    let select_action = |summary| if let Summary::IdempotencyKey(action) = summary { Some(action) } else { None };
    Ok(find_key_summaries(view, key)?.into_iter().filter_map(select_action).collect())
}
