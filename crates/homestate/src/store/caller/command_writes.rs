//! The versions that the `homestate` commands of one store have written, as ranges of consecutive ones.
//!
//! They are stored with the writes, in a hash table of documents: each command is an actor, and an open scans the names of all
//! documents. A lost range can cause a conflict, but no overwrite.

use homestate_core::Version;
use rustc_hash::FxHashMap;

use super::{StoreTransaction, VersionRange};
use crate::Result;

const BUCKET_PREFIX: &str = "command-writes/";
const BUCKET_COUNT: u64 = 1024;
/// This many consecutive versions share a bucket, so the many ranges of a daemon's actor are spread over all.
const SEQUENCES_PER_BUCKET: u64 = 1024;

/// The buckets that one transaction has read, each with its ranges oldest first.
#[derive(Default)]
pub(in crate::store) struct CommandWrites(FxHashMap<u64, Vec<VersionRange>>);

fn compute_bucket(Version { actor, sequence }: Version) -> u64 {
    actor.0.wrapping_add(sequence / SEQUENCES_PER_BUCKET) % BUCKET_COUNT
}

impl StoreTransaction<'_> {
    fn load_bucket(&mut self, bucket: u64) -> Result<&mut Vec<VersionRange>> {
        let is_loaded = self.command_writes.0.contains_key(&bucket);
        let stored = if is_loaded { None } else { self.read_document(&format!("{BUCKET_PREFIX}{bucket}"))? };
        Ok(self.command_writes.0.entry(bucket).or_insert_with(|| stored.unwrap_or_default()))
    }

    /// Reports whether an earlier transaction of a command has written `version`.
    pub(super) fn is_command_write(&mut self, version: Version) -> Result<bool> {
        Ok(self.load_bucket(compute_bucket(version))?.iter().rev().any(|range| range.contains(version)))
    }

    /// Call it before the commit.
    pub(in crate::store) fn store_command_writes(&mut self) -> Result<()> {
        let ranges = self.caller_writes.iter().filter(|(caller, _)| caller.is_command()).map(|(_, range)| *range);
        for VersionRange { mut first, last_sequence } in Vec::from_iter(ranges) {
            while first.sequence <= last_sequence {
                let (bucket, next_sequence) =
                    (compute_bucket(first), (first.sequence + 1).next_multiple_of(SEQUENCES_PER_BUCKET));
                let part = VersionRange { first, last_sequence: last_sequence.min(next_sequence - 1) };
                let ranges = self.load_bucket(bucket)?;
                if !ranges.last_mut().is_some_and(|last| last.try_extend(part)) {
                    ranges.push(part);
                }
                self.write_document(&format!("{BUCKET_PREFIX}{bucket}"), &self.command_writes.0[&bucket])?;
                first.sequence = next_sequence;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use crate::{Caller, DeviceId, Options, Principal, Role, Store, Write, action::MemoryGuard};

    #[test]
    fn no_number_of_later_writes_evicts_a_range() {
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let (store, directory) = (Store::create_in_memory(principal, &options).unwrap(), tempfile::tempdir().unwrap());
        let callers = [Caller::for_commands(directory.path()), Caller::for_anonymous_clients()].map(Arc::new);
        let mut expected = Vec::new();
        // 70,000 ranges of one version, and then some that span buckets.
        for (write_count, range_count) in [(1, 140_000), (1500, 4)] {
            let result = store.write(|transaction| {
                for index in 0..range_count {
                    transaction.set_caller(callers[index % 2].clone());
                    let keys = expected.len()..expected.len() + write_count;
                    let writes = Vec::from_iter(keys.map(|key| Write::delete(key.to_string())));
                    let versions = transaction.save_transaction(&writes)?;
                    expected.extend(versions.into_iter().map(|version| (version, index % 2 == 0)));
                }
                Ok(())
            });
            result.unwrap();
        }
        let result = store.read(|transaction| {
            for (version, is_command) in &expected {
                assert_eq!(transaction.is_command_write(*version)?, *is_command, "{version}");
            }
            Ok(())
        });
        result.unwrap();
    }
}
