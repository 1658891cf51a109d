//! Flags the relayed pending writes that this replica's policy forbids, as the cloud will when it receives them.

use std::collections::{BTreeMap, btree_map::Entry};

use homestate_core::{
    DeviceId, Principal,
    batch::{Operation, WriteHeader},
    contract::{self, Policy},
    membership,
    system::is_system_key,
};

use super::{StoreTransaction, index::Placement};
use crate::Result;

/// Checks the writes of one batch or scan. It reads nothing before the first write of another device.
#[derive(Default)]
pub(super) struct WriterCheck {
    policy: Option<Policy>,
    /// `None` for a device that the log does not list.
    principals: BTreeMap<DeviceId, Option<Principal>>,
}

impl WriterCheck {
    pub fn is_forbidden(&mut self, transaction: &mut StoreTransaction<'_>, header: &WriteHeader<'_>) -> Result<bool> {
        // A lost log has already judged the writes of a reupload, and a repair's log may lack the policy.
        if header.device == transaction.store.get_principal().device
            || is_system_key(header.key)
            || transaction.state.is_reuploading
            || transaction.state.is_repairing
        {
            return Ok(false);
        }
        let policy = match &mut self.policy {
            Some(policy) => policy,
            unloaded => unloaded.insert(contract::get_policy(transaction)?),
        };
        if !policy.is_restricted(header.key) {
            return Ok(false);
        }
        if let Entry::Vacant(entry) = self.principals.entry(header.device) {
            entry.insert(membership::get_device(transaction, header.device)?.map(|record| record.get_principal()));
        }
        let (principal, is_delete) = (self.principals[&header.device].as_ref(), header.operation == Operation::Delete);
        Ok(principal.is_some_and(|principal| policy.find_write_violation(principal, header.key, is_delete).is_some()))
    }

    /// As [`StoreTransaction::add_pending_write`]. What a forbidden write supersedes stays visible until that has a position.
    pub fn add_relayed_write(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        header: &WriteHeader<'_>,
        value: &[u8],
    ) -> Result<i64> {
        if !self.is_forbidden(transaction, header)? {
            return transaction.add_pending_write(header, value);
        }
        let mut superseded = transaction.read_index_row(header.key)?.entries;
        superseded.retain(|entry| header.supersedes.contains(&entry.version));
        let id = transaction.add_pending_write(header, value)?;
        if superseded.is_empty() {
            transaction.update_index(header, 0, Placement::NeedsMarker)?;
        }
        superseded.into_iter().try_for_each(|entry| transaction.update_index(header, 0, Placement::Restored(entry)))?;
        Ok(id)
    }
}
