//! Withdraws the assumption that a device has a single store.
//!
//! Under it, one actor's acknowledgement of a commit covers the later writes of the device's other actors. A copy's
//! acknowledgement and its original's concurrent write may both arrive ahead of the record that shows the copy.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId,
    contract::{ContestedCause, has_had_copies},
};

use super::{Contested, Watches};
use crate::{
    Result, StoreTransaction,
    action::watch_index::{Watch, list_watches},
    store::integrity::completion::update_document,
};

/// Followed by a watched commit's request id. Has the devices with a write that only the assumption exempts.
const DOCUMENT_PREFIX: &str = "action/single-stores/";

pub(super) fn record_assumption(transaction: &StoreTransaction<'_>, request_id: &str, device: DeviceId) -> Result<()> {
    let name = format!("{DOCUMENT_PREFIX}{request_id}");
    let mut devices: BTreeSet<DeviceId> = transaction.read_document(&name)?.unwrap_or_default();
    devices.insert(device);
    update_document(transaction, &name, &devices)
}

impl Watches {
    /// Removes the watch `id` with its assumptions.
    pub(super) fn end_watch(&mut self, transaction: &StoreTransaction<'_>, id: u64, watch: &Watch) -> Result<()> {
        transaction.delete_document(&format!("{DOCUMENT_PREFIX}{}", watch.request_id))?;
        self.index.remove_watch(transaction, id, watch)
    }

    /// Removes the watches that have assumed a single store of a device that has had copies.
    pub(super) fn remove_unverifiable(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<Contested> {
        let (mut request_ids, mut contested) = (BTreeSet::new(), Contested::new());
        for (name, devices) in transaction.list_documents::<BTreeSet<DeviceId>>(DOCUMENT_PREFIX)? {
            for device in devices {
                if has_had_copies(transaction, device)? {
                    request_ids.insert(name[DOCUMENT_PREFIX.len()..].to_owned());
                }
            }
        }
        if request_ids.is_empty() {
            return Ok(contested);
        }
        for (id, watch) in list_watches(transaction)? {
            if request_ids.contains(&watch.request_id) {
                self.end_watch(transaction, id, &watch)?;
                contested.push((watch.request_id, ContestedCause::Unverifiable));
            }
        }
        Ok(contested)
    }
}
