//! Lets the writes of a held action supersede those of its caller's earlier actions, which had no versions yet.
//!
//! The device lists those actions in an item, which it uploads before the action. The decision deletes the item.

use serde::{Deserialize, Serialize};

use super::{ActionId, ContentHash, get_record, is_same_content};
use crate::{
    DeviceId, Result,
    item::PreparedWrite,
    system,
    view::{ItemView, Transaction},
};

const PREDECESSORS_PREFIX: &str = "\0predecessors/";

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

    fn load(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Self>> {
        system::read_value(view, &id.build_key(PREDECESSORS_PREFIX), |first, _| first)
    }

    pub(super) fn delete(transaction: &mut dyn Transaction, id: &ActionId) -> Result<()> {
        let is_stored = Self::load(transaction, id)?.is_some();
        if is_stored { system::delete_value(transaction, &id.build_key(PREDECESSORS_PREFIX)) } else { Ok(()) }
    }

    /// Calls [`Self::supersede_versions`] with the stored predecessors of `id`.
    pub(super) fn extend_bases(view: &mut dyn ItemView, id: &ActionId, writes: &mut [PreparedWrite]) -> Result<()> {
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
        let mut versions = rustc_hash::FxHashSet::default();
        for (request_id, content_hash) in &self.0 {
            let record = get_record(view, &ActionId::new(request_id, device))?;
            let record = record.filter(|record| is_same_content(&record.content_hash, content_hash));
            versions.extend(
                record.iter().filter_map(|record| record.get_commit()).flat_map(|commit| commit.get_write_versions()),
            );
        }
        for write in writes.iter_mut().filter(|_| !versions.is_empty()) {
            let mut live_versions = view.get_item(&write.key)?.get_version_ids();
            live_versions.retain(|version| versions.contains(version) && !write.basis.supersedes.contains(version));
            write.basis.supersedes.extend(live_versions);
        }
        Ok(())
    }
}
