//! Reads the copies of a pending put's value that release 0.3.0 stored for relays of release 0.2.0.
//!
//! Such a relay withheld each pending put that the same device superseded, even with [lesser rights](crate::delegation).
//! The authority needs the value if it forbids the later write. Stores that have not uploaded since still hold these writes.

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Error, Result, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    system::SystemKey,
};

/// Followed by the put's version. The value is the put's, without a format version, so that it fits the same limit.
const KEY_PREFIX: &str = SystemKey::ReplacedValue.get_prefix();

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
