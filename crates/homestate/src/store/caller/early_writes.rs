//! The writes of this store's actions that the gate has committed, and that the download has yet to deliver.
//!
//! The decision names their versions, so the caller's next write supersedes them although the replica does not show them.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use homestate_core::{
    Position, Version,
    contract::{ActionRecord, Submission},
    item::Basis,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::StoreTransaction;
use crate::Result;

/// By key, and by the position that the commit follows. An open rebuilds it from the unfinished actions.
#[derive(Default)]
pub(crate) struct EarlyWrites(Mutex<FxHashMap<String, BTreeMap<Position, EarlyWrite>>>);

#[derive(Clone)]
struct EarlyWrite {
    version: Version,
    request_id: Arc<str>,
    is_from_handle: bool,
    /// A pending write may supersede it.
    may_be_superseded: bool,
}

impl EarlyWrites {
    /// Adds the writes of `submission`, unless they are known. `is_reloaded` if an earlier process submitted it.
    pub fn add_commit(&self, submission: &Submission, record: &ActionRecord, is_from_handle: bool, is_reloaded: bool) {
        let (Some(commit), Some(first)) = (record.get_commit(), submission.writes.first()) else { return };
        let mut keys = self.0.lock();
        if keys.get(&first.key).is_some_and(|writes| writes.contains_key(&record.position)) {
            return;
        }
        let request_id = Arc::<str>::from(submission.request_id.as_str());
        for (write, version) in submission.writes.iter().zip(commit.get_write_versions()) {
            let early =
                EarlyWrite { version, request_id: request_id.clone(), is_from_handle, may_be_superseded: is_reloaded };
            keys.entry(write.key.clone()).or_default().insert(record.position, early);
        }
    }

    pub fn remove_commit(&self, submission: &Submission, record: &ActionRecord) {
        let mut keys = self.0.lock();
        for write in &submission.writes {
            let Some(writes) = keys.get_mut(&write.key) else { continue };
            // After a restore the action may have another record.
            if writes.remove(&record.position).is_none() {
                writes.retain(|_, early| *early.request_id != submission.request_id);
            }
            if writes.is_empty() {
                keys.remove(&write.key);
            }
        }
    }

    /// Reports whether a pending write may supersede a write of a commit that follows one of `positions`.
    pub fn has_superseded_write(&self, positions: Range<Position>) -> bool {
        let keys = self.0.lock();
        keys.values().flatten().any(|(position, early)| early.may_be_superseded && positions.contains(position))
    }

    pub fn contains_version(&self, key: &str, version: Version) -> bool {
        self.0.lock().get(key).is_some_and(|writes| writes.values().rev().any(|early| early.version == version))
    }
}

impl StoreTransaction<'_> {
    /// Adds the last early write of this transaction's caller to `key`, which has superseded the caller's earlier ones.
    pub(in crate::store) fn supersede_early_write(&self, key: &str, basis: &mut Basis) -> Result<()> {
        let mut keys = self.store.early_writes.0.lock();
        let Some(writes) = keys.get_mut(key) else { return Ok(()) };
        for (_, early) in writes.range_mut(self.state.head.position..).rev() {
            if (early.is_from_handle && !self.has_caller()) || self.is_own_action(key, &early.request_id)? {
                early.may_be_superseded = true;
                basis.supersedes.push(early.version);
                break;
            }
        }
        Ok(())
    }
}
