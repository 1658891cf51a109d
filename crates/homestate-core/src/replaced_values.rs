//! Carries a pending put's value past a relay that runs fd4c218.
//!
//! That relay's catch-up withholds each pending put that the same device supersedes, even with
//! [lesser rights](crate::delegation). The authority needs the value if it forbids the later write. So the device repeats it
//! between the two writes, in a system item that it deletes at once. The relay withholds no system value, and merges all
//! of them into one transaction.

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Error, Result, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    item::{CausalContext, PreparedWrite},
    system,
    view::Transaction,
};

/// Followed by the put's version. The value is the put's, without a format version, so that it fits the same limit.
const KEY_PREFIX: &str = "\0replaced/";

/// Repeats the `value` of the pending put `version`.
pub fn write_value_copy(transaction: &mut dyn Transaction, version: Version, value: Bytes) -> Result<()> {
    let key = format!("{KEY_PREFIX}{version}");
    let basis = CausalContext { supersedes: transaction.get_item(&key)?.get_version_ids(), read_position: 0 };
    transaction.write(PreparedWrite { key: key.clone(), value: Some(value), basis })?;
    system::delete_value(transaction, &key)
}

/// Returns the put whose value the write `header` repeats.
fn find_original_version(header: &WriteHeader<'_>) -> Option<Version> {
    header.key.strip_prefix(KEY_PREFIX).filter(|_| header.operation == Operation::Put)?.parse().ok()
}

/// Returns the writes of `batch` that have no value, and that their own transaction supersedes.
fn list_withheld_versions(batch: &Batch) -> FxHashSet<Version> {
    let (mut retirements, mut withheld) = (FxHashSet::default(), FxHashSet::default());
    for header in batch.iter_entries().map(|entry| entry.header) {
        withheld.extend(header.supersedes.iter().copied().filter(|version| retirements.contains(version)));
        if header.ends_transaction {
            retirements.clear();
        } else if header.operation == Operation::Retire {
            retirements.insert(header.version);
        }
    }
    withheld
}

/// Moves the value of each withheld put back from its copy, so `batch` keeps its size.
pub fn restore_withheld_values(batch: Batch) -> Result<Batch> {
    if !batch.keys.may_contain(KEY_PREFIX) {
        return Ok(batch);
    }
    let (mut withheld, mut replacements) = (list_withheld_versions(&batch), FxHashMap::default());
    batch.visit_writes(|entry, value| {
        if let Some(original) = find_original_version(&entry.header).filter(|original| withheld.remove(original)) {
            replacements.insert(original, (Operation::Put, Bytes::copy_from_slice(value)));
            replacements.insert(entry.header.version, (Operation::Retire, Bytes::new()));
        }
        Ok::<_, Error>(())
    })?;
    if replacements.is_empty() {
        return Ok(batch);
    }
    let mut builder = BatchBuilder::default();
    batch.visit_writes(|entry, value| {
        match replacements.get(&entry.header.version) {
            Some((operation, value)) => builder.push(&WriteHeader { operation: *operation, ..entry.header }, value),
            None => builder.push(&entry.header, value),
        }
        Ok::<_, Error>(())
    })?;
    Ok(builder.finish_for_transfer())
}
