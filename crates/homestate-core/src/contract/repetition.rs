//! Finds the second copy of a transaction that a restored store saved again, because it had lost the receipt.

use std::collections::BTreeMap;

use super::{
    is_same_content,
    write::{RECEIPT_PREFIX, Receipt},
};
use crate::{
    DeviceId, Error, Result, Version,
    batch::{Batch, Operation, WriteHeader},
    system,
    view::ItemView,
};

/// The writes of one uploaded batch that repeat writes of the log.
#[derive(Default)]
pub(crate) struct Repetitions {
    /// By the version of the repetition.
    original_versions: BTreeMap<Version, Version>,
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
        let item = view.get_item(header.key)?;
        let first = item.versions.iter().min_by_key(|live| live.position).and_then(|live| live.value.as_deref());
        // A saved write is never rejected, so a receipt that cannot be decoded repeats nothing.
        if let Some(Ok(original)) = first.map(system::decode_value::<Receipt>)
            && let Ok(repetition) = system::decode_value::<Receipt>(value)
            && is_same_content(&original.content_hash, &repetition.content_hash)
        {
            self.original_versions.extend(repetition.versions.into_iter().zip(original.versions));
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.original_versions.is_empty()
    }

    /// Returns the key and the version of each user write to retire, once `view` has `batch`. A repetition whose original
    /// is superseded stays in conflict if it has replaced a version, which may have been newer than the original.
    pub fn list_redundant_writes(&self, view: &mut dyn ItemView, batch: &Batch) -> Result<Vec<(String, Version)>> {
        let mut writes = Vec::new();
        batch.visit_writes(|entry, _| {
            let header = entry.header;
            if let Some(&original) = self.original_versions.get(&header.version)
                && original != header.version
                && !system::is_system_key(header.key)
            {
                let live_versions = view.get_item(header.key)?.get_version_ids();
                if live_versions.contains(&header.version)
                    && (live_versions.contains(&original) || header.supersedes.is_empty())
                {
                    writes.push((header.key.to_owned(), header.version));
                }
            }
            Ok::<_, Error>(())
        })?;
        Ok(writes)
    }
}
