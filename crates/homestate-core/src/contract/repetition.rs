//! Finds the second copy of a transaction that a restored store saved again, because it had lost the receipt.
//!
//! A cloud restore can deliver the copies in another order, and reports what the lost log has retired. So the choice
//! between two live copies does not depend on their order, and no item loses its last version.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::is_same_content;
use crate::{
    DeviceId, Error, Result, Version,
    batch::{Batch, Operation, WriteHeader},
    knowledge::VersionVector,
    model::{
        summary::receipts::find_summarized_receipt,
        write::{RECEIPT_PREFIX, Receipt},
    },
    system,
    view::ItemView,
};

/// The writes of one uploaded batch that repeat earlier writes.
#[derive(Default)]
pub struct Repetitions {
    /// The first receipt of each key that the batch writes.
    first_receipts: BTreeMap<String, Receipt>,
    /// By the version of the repetition.
    original_versions: BTreeMap<Version, Version>,
}

/// A user write of the batch, and the earlier copy of it.
pub struct RepeatedWrite {
    pub key: String,
    pub version: Version,
    original_version: Version,
    /// It supersedes a version that was live, and that may be newer than the original.
    replaces_version: bool,
    /// The log has a live version of the item, or the original is in the same batch.
    has_other_version: bool,
}

impl Repetitions {
    /// Call it with each system write of the batch, before `view` has the batch.
    pub fn add_write(&mut self, view: &mut dyn ItemView, header: &WriteHeader<'_>, value: &[u8]) -> Result<()> {
        if !header.key.starts_with(RECEIPT_PREFIX)
            || header.operation != Operation::Put
            || header.device == DeviceId::CLOUD
        {
            return Ok(());
        }
        // A saved write is never rejected, so a receipt that cannot be decoded repeats nothing.
        let Ok(receipt) = system::decode_value::<Receipt>(value) else { return Ok(()) };
        if !self.first_receipts.contains_key(header.key) {
            let first = find_first_receipt(view, header.key)?.unwrap_or_else(|| receipt.clone());
            self.first_receipts.insert(header.key.to_owned(), first);
        }
        let first = &self.first_receipts[header.key];
        if first.versions != receipt.versions && is_same_content(&first.content_hash, &receipt.content_hash) {
            self.original_versions.extend(receipt.versions.into_iter().zip(first.versions.iter().copied()));
        }
        Ok(())
    }

    /// Call it before `view` has `batch`. It omits the pairs of `compared_versions`, on which a lost log has decided.
    pub fn list_writes(
        &self,
        view: &mut dyn ItemView,
        batch: &Batch,
        compared_versions: &VersionVector,
    ) -> Result<Vec<RepeatedWrite>> {
        let (mut writes, mut batch_versions) = (Vec::new(), FxHashSet::default());
        for header in batch.iter_entries().take_while(|_| !self.original_versions.is_empty()).map(|entry| entry.header)
        {
            batch_versions.insert(header.version);
            if let Some(&original_version) = self.original_versions.get(&header.version)
                && original_version != header.version
                && !system::is_system_key(header.key)
                && !(compared_versions.contains(header.version) && compared_versions.contains(original_version))
            {
                let (live_versions, mut replaces_version) = (view.get_versions(header.key)?.get_version_ids(), false);
                for version in header.supersedes.iter() {
                    replaces_version |= live_versions.contains(version)
                        || version.sequence > view.get_highest_sequence(version.actor)?;
                }
                let (key, version) = (header.key.to_owned(), header.version);
                let has_other_version = !live_versions.is_empty() || batch_versions.contains(&original_version);
                writes.push(RepeatedWrite { key, version, original_version, replaces_version, has_other_version });
            }
        }
        Ok(writes)
    }
}

fn find_first_receipt(view: &mut dyn ItemView, key: &str) -> Result<Option<Receipt>> {
    match find_summarized_receipt(view, key) {
        Ok(Some(receipt)) => return Ok(Some(receipt)),
        Err(error @ Error::Storage(_)) => return Err(error),
        Ok(None) | Err(_) => {}
    }
    let item = view.get_item(key)?;
    let first = item.versions.iter().min_by_key(|live| live.position).and_then(|live| live.value.as_deref());
    Ok(first.and_then(|value| system::decode_value(value).ok()))
}

impl RepeatedWrite {
    /// Reports whether the item has the values that it would have without this write, once a copy is retired.
    pub fn is_harmless(&self) -> bool {
        self.has_other_version && !self.replaces_version
    }

    /// Returns the copy to retire, once `view` has the batch: the newer of two live ones, or the one whose counterpart is
    /// overwritten. A repetition that has replaced a version stays beside the overwrite of its original.
    /// If it `is_marked`, a copy is redundant only beside the other.
    pub fn find_redundant_version(&self, view: &mut dyn ItemView, is_marked: bool) -> Result<Option<Version>> {
        let item = view.get_versions(&self.key)?;
        let find_copy = |version| item.versions.iter().find(|live| live.version == version);
        let redundant = match (find_copy(self.original_version), find_copy(self.version)) {
            (Some(original), Some(repetition)) => {
                [original, repetition].into_iter().max_by_key(|live| (live.timestamp_ms, live.version))
            }
            _ if is_marked => None,
            (None, repetition) => repetition.filter(|_| !self.replaces_version),
            (original, None) => original,
        };
        Ok(redundant.filter(|_| item.versions.len() > 1).map(|live| live.version))
    }
}
