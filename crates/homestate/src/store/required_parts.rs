//! Stores the parts of a staged catch-up's required writes as documents, until that catch-up ends.

use homestate_core::{batch::Batch, knowledge::VersionVector, log::Replica};
use serde::{Deserialize, Serialize};

use super::StoreTransaction;
use crate::Result;

const SUMMARY_DOCUMENT: &str = "required-parts";

#[derive(Default, Serialize, Deserialize)]
struct PartSummary {
    part_count: u64,
    writes: VersionVector,
}

fn build_part_name(index: u64) -> String {
    format!("required-part/{index}")
}

impl StoreTransaction<'_> {
    fn read_part_summary(&self) -> Result<PartSummary> {
        Ok(self.read_document(SUMMARY_DOCUMENT)?.unwrap_or_default())
    }

    pub(super) fn read_part_writes(&self) -> Result<VersionVector> {
        Ok(self.read_part_summary()?.writes)
    }

    pub(super) fn store_required_part(&self, batch: &Batch) -> Result<()> {
        batch.versions.validate()?;
        let PartSummary { part_count, mut writes } = self.read_part_summary()?;
        if batch.versions.iter_last_versions().all(|version| writes.contains(version)) {
            return Ok(());
        }
        // A stored part that does not decode would fail every later catch-up in parts.
        batch.visit_writes(|_, _| Ok::<_, crate::Error>(()))?;
        writes.extend(batch.versions.iter_last_versions());
        self.write_document(&build_part_name(part_count), batch)?;
        self.write_document(SUMMARY_DOCUMENT, &PartSummary { part_count: part_count + 1, writes })
    }

    /// Applies the parts in the order of their arrival.
    pub(super) fn apply_required_parts(&mut self) -> Result<()> {
        for index in 0..self.read_part_summary()?.part_count {
            let build_error =
                || homestate_core::Error::Storage(format!("part {index} of the required writes is missing"));
            let batch = self.read_document(&build_part_name(index))?.ok_or_else(build_error)?;
            self.apply_unpositioned(&batch)?;
        }
        Ok(())
    }

    pub(super) fn delete_required_parts(&self) -> Result<()> {
        let mut names = Vec::new();
        self.visit_document_names("required-part", |name| names.push(name.to_owned()))?;
        names.iter().try_for_each(|name| self.delete_document(name))
    }
}
