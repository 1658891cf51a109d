//! Lets the writes of a held action supersede those of its caller's earlier actions, which had no versions yet.
//!
//! The device lists those actions in an item, which it uploads before the action. For a submitter without a replica the gate
//! does. The decision deletes the item, or else the end of the action's `writes_on_success`.
//! A long list may omit earlier actions, which the lists of its members then name. So a refusal retains a long list, until
//! no undecided action can need it. Then whoever has made the list deletes it.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{ActionId, ContentHash, get_record, hold_index::HoldIndex, is_same_content};
use crate::{
    DeviceId, Result,
    item::PreparedWrite,
    membership,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const PREDECESSORS_PREFIX: &str = SystemKey::Predecessors.get_prefix();
/// Per key. The lists of the listed actions name the earlier ones.
pub const MAX_PREDECESSORS: usize = 16;
/// Below the length at which a device truncates the predecessors of one key.
const MIN_RETAINED_LENGTH: usize = 8;
/// Per write. Each commit has superseded its own predecessors, so the search for omitted ones ends after this many.
const MAX_FOLLOWED_COMMITS: usize = 16;

/// The request ids and content hashes of actions of the same device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Predecessors(pub Vec<(String, ContentHash)>);

impl system::SystemValue for Predecessors {}

impl Predecessors {
    pub fn store(&self, transaction: &mut dyn Transaction, id: &ActionId) -> Result<()> {
        if self.0.is_empty() {
            Ok(())
        } else {
            system::write_value(transaction, &id.build_key(PREDECESSORS_PREFIX), self)
        }
    }

    /// Adds `further` to the stored predecessors of `id`.
    pub(crate) fn append(
        transaction: &mut dyn Transaction,
        id: &ActionId,
        mut further: Vec<(String, ContentHash)>,
    ) -> Result<()> {
        let stored = if further.is_empty() { None } else { Self::load(transaction, id)? }.unwrap_or_default().0;
        further.retain(|predecessor| !stored.contains(predecessor));
        if further.is_empty() { Ok(()) } else { Self([stored, further].concat()).store(transaction, id) }
    }

    fn load(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Self>> {
        system::read_first_value(view, &id.build_key(PREDECESSORS_PREFIX))
    }

    /// Call it after the decision on `id` is written.
    pub(crate) fn delete(transaction: &mut dyn Transaction, id: &ActionId) -> Result<()> {
        let Some(predecessors) = Self::load(transaction, id)? else { return Ok(()) };
        if !transaction.get_versions(&id.build_key(SystemKey::SuccessWrites.get_prefix()))?.is_absent() {
            return Ok(());
        }
        if !Self::are_retained(transaction, id)? {
            Self::delete_retained(transaction, id)?;
        }
        if predecessors.is_long() && !transaction.is_device() && !has_store(transaction, id.device)? {
            Self::release_retained(transaction, id.device)?;
        }
        Ok(())
    }

    fn is_long(&self) -> bool {
        self.0.len() >= MIN_RETAINED_LENGTH
    }

    /// Reports whether `id` is refused, and a later action may still need its predecessors.
    pub fn are_retained(view: &mut dyn ItemView, id: &ActionId) -> Result<bool> {
        Ok(Self::load(view, id)?.is_some_and(|predecessors| predecessors.is_long())
            && get_record(view, id)?.is_some_and(|record| record.get_commit().is_none()))
    }

    /// Deletes the retained lists of `submitter`, unless an action that may still write has a long one.
    fn release_retained(transaction: &mut dyn Transaction, submitter: DeviceId) -> Result<()> {
        let is_needed = |view: &mut dyn ItemView, id: &ActionId| -> Result<bool> {
            Ok(id.device == submitter
                && Self::load(view, id)?.is_some_and(|predecessors| predecessors.is_long())
                && get_record(view, id)?.is_none_or(|record| record.get_commit().is_some()))
        };
        // Within a backlog, this ends at the latest action.
        for (id, _) in HoldIndex::load(transaction)?.0.iter().rev() {
            if is_needed(transaction, id)? {
                return Ok(());
            }
        }
        let items = transaction.list_items(PREDECESSORS_PREFIX, None, usize::MAX)?;
        let mut retained = Vec::new();
        for id in items.iter().filter_map(|item| ActionId::parse_prefixed_key(PREDECESSORS_PREFIX, &item.key)) {
            if is_needed(transaction, &id)? {
                return Ok(());
            }
            if id.device == submitter && Self::are_retained(transaction, &id)? {
                retained.push(id);
            }
        }
        retained.iter().try_for_each(|id| Self::delete_retained(transaction, id))
    }

    pub fn delete_retained(transaction: &mut dyn Transaction, id: &ActionId) -> Result<()> {
        system::delete_value(transaction, &id.build_key(PREDECESSORS_PREFIX))
    }

    /// Calls [`Self::supersede_versions`] with the stored predecessors of `id`.
    pub(crate) fn extend_bases(view: &mut dyn ItemView, id: &ActionId, writes: &mut [PreparedWrite]) -> Result<()> {
        let Some(predecessors) = (if writes.is_empty() { None } else { Self::load(view, id)? }) else { return Ok(()) };
        predecessors.supersede_versions(view, id.device, writes)
    }

    /// Adds to the bases of `writes` the live versions that the committed ones of these actions of `device` have written.
    pub fn supersede_versions(
        &self,
        view: &mut dyn ItemView,
        device: DeviceId,
        writes: &mut [PreparedWrite],
    ) -> Result<()> {
        // The live versions that a predecessor may have written, each with the index of its key's write.
        let mut candidates = FxHashMap::default();
        for (index, write) in writes.iter().enumerate().filter(|_| !self.0.is_empty()) {
            let versions = view.get_versions(&write.key)?.versions.into_iter();
            let versions =
                versions.filter(|live| live.device == device && !write.basis.supersedes.contains(&live.version));
            candidates.extend(versions.map(|live| (live.version, index)));
        }
        let (mut queue, mut commit_count) = (VecDeque::from(self.0.clone()), 0);
        let mut queued = FxHashSet::from_iter(self.0.iter().cloned());
        while let Some((request_id, content_hash)) = queue.pop_front().filter(|_| !candidates.is_empty()) {
            let id = ActionId::new(&request_id, device);
            let record = get_record(view, &id)?;
            if record.as_ref().is_some_and(|record| !is_same_content(&record.content_hash, &content_hash)) {
                continue;
            }
            if let Some(record) = record.as_ref().filter(|record| record.get_commit().is_some()) {
                commit_count += 1;
                for (version, index) in
                    record.list_written_versions(view, &id)?.iter().filter_map(|own| candidates.remove_entry(own))
                {
                    writes[index].basis.supersedes.push(version);
                }
            } else if record.is_some() && commit_count < MAX_FOLLOWED_COMMITS * writes.len() {
                let inherited = Self::load(view, &id)?.unwrap_or_default().0;
                queue.extend(inherited.into_iter().filter(|predecessor| queued.insert(predecessor.clone())));
            }
        }
        Ok(())
    }
}

fn has_store(view: &mut dyn ItemView, device: DeviceId) -> Result<bool> {
    Ok(membership::get_device(view, device)?.is_some_and(|record| record.get_principal().has_store()))
}
