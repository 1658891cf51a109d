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

fn read_part_summary(transaction: &StoreTransaction<'_>) -> Result<PartSummary> {
    Ok(transaction.read_document(SUMMARY_DOCUMENT)?.unwrap_or_default())
}

pub(super) fn read_part_writes(transaction: &StoreTransaction<'_>) -> Result<VersionVector> {
    Ok(read_part_summary(transaction)?.writes)
}

pub(super) fn store_required_part(transaction: &StoreTransaction<'_>, batch: &Batch) -> Result<()> {
    batch.versions.validate()?;
    let PartSummary { part_count, mut writes } = read_part_summary(transaction)?;
    if batch.versions.iter_last_versions().all(|version| writes.contains(version)) {
        return Ok(());
    }
    // A stored part that does not decode would fail every later catch-up in parts.
    batch.visit_writes(|_, _| Ok::<_, crate::Error>(()))?;
    writes.extend(batch.versions.iter_last_versions());
    transaction.write_document(&build_part_name(part_count), batch)?;
    transaction.write_document(SUMMARY_DOCUMENT, &PartSummary { part_count: part_count + 1, writes })
}

/// Applies the parts in the order of their arrival.
pub(super) fn apply_required_parts(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    for index in 0..read_part_summary(transaction)?.part_count {
        let build_error = || homestate_core::Error::Storage(format!("part {index} of the required writes is missing"));
        let batch = transaction.read_document(&build_part_name(index))?.ok_or_else(build_error)?;
        transaction.apply_unpositioned(&batch)?;
    }
    Ok(())
}

pub(super) fn delete_required_parts(transaction: &StoreTransaction<'_>) -> Result<()> {
    let mut names = Vec::new();
    transaction.visit_document_names("required-part", |name| names.push(name.to_owned()))?;
    names.iter().try_for_each(|name| transaction.delete_document(name))
}
