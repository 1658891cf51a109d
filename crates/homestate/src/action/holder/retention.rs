//! Bounds how many of the guard's last entries must stay, because the cloud may lack one of them.
//!
//! Each decision of the device is at least one write. A commit of the gate and a request are none, so those that may follow
//! an unconfirmed decision are counted here.

use homestate_core::knowledge::VersionVector;
use serde::{Deserialize, Serialize};

use crate::{Result, StoreTransaction, action::count_held_actions};

const DOCUMENT_NAME: &str = "guard/entries-without-writes";

#[derive(Default, Serialize, Deserialize)]
struct EntryCounts {
    /// The entries that follow no pending write but `preceding_writes`.
    earlier_count: u64,
    preceding_writes: VersionVector,
    later_count: u64,
}

impl EntryCounts {
    /// Omits the entries that follow no pending write any more.
    fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        let counts: Self = transaction.read_document(DOCUMENT_NAME)?.unwrap_or_default();
        if !transaction.has_positions(&counts.preceding_writes)? {
            return Ok(counts);
        }
        let preceding_writes = transaction.get_unpositioned_versions().clone();
        let earlier_count = if preceding_writes.is_empty() { 0 } else { counts.later_count };
        Ok(Self { earlier_count, preceding_writes, later_count: 0 })
    }
}

/// Call it for each new entry of the guard that has no pending write.
pub(super) fn count_entry_without_write(transaction: &StoreTransaction<'_>) -> Result<()> {
    if transaction.get_unpositioned_versions().is_empty() {
        return transaction.delete_document(DOCUMENT_NAME);
    }
    let counts = EntryCounts::load(transaction)?;
    transaction.write_document(DOCUMENT_NAME, &EntryCounts { later_count: counts.later_count + 1, ..counts })
}

/// Returns a number of last entries that covers each one which the cloud may lack.
pub(super) fn count_required_entries(transaction: &StoreTransaction<'_>) -> Result<u64> {
    let EntryCounts { earlier_count, later_count, .. } = EntryCounts::load(transaction)?;
    Ok(transaction.count_unpositioned_writes()? + count_held_actions(transaction)? + earlier_count + later_count)
}
