//! Measures a household against its quota.

use super::LogCache;
use crate::{Result, blocking::call_blocking, format::manifest::get_write_bytes, index::versions::StoredVersion};

impl LogCache {
    /// Resolves the unindexed writes only if their whole size would take the result past `threshold_bytes`.
    pub(super) fn count_live_bytes(&mut self, threshold_bytes: u64) -> Result<u64> {
        let indexed_bytes: u64 = self.manifest.segments.iter().map(|segment| segment.live_bytes).sum();
        let unindexed_bytes = self.manifest.deferred.raw_bytes + self.tail_raw_bytes;
        if indexed_bytes + unindexed_bytes <= threshold_bytes || unindexed_bytes == 0 {
            return Ok(indexed_bytes + unindexed_bytes);
        }
        let count_bytes = |key: &str, versions: &[StoredVersion]| -> u64 {
            versions.iter().map(|stored| get_write_bytes(key.len(), stored.value_length as usize)).sum()
        };
        let (mut added_bytes, mut removed_bytes) = (0, 0);
        call_blocking(self.files.run_blocking, || {
            self.resolve_tail(|key, old_versions, new_versions| {
                removed_bytes += count_bytes(key, old_versions);
                added_bytes += count_bytes(key, &new_versions);
            })
        })?;
        Ok((indexed_bytes + added_bytes).saturating_sub(removed_bytes))
    }
}
