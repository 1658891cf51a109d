//! Stores which named caller wrote a version, so that the caller supersedes its own writes after a restart too.
//!
//! The records are a hash table of bounded size. A lost record causes a conflict, but no overwrite.

use homestate_core::{Version, item::PreparedWrite};
use xxhash_rust::xxh3::xxh3_64;

use super::StoreTransaction;
use crate::Result;

const BUCKET_COUNT: u64 = 2048;
const MAX_BUCKET_LENGTH: usize = 16;

/// The hash of a caller's name and a version that it wrote, oldest first.
type Bucket = Vec<(u64, Version)>;

fn build_bucket_name(key: &str) -> String {
    format!("authorship/{}", xxh3_64(key.as_bytes()) % BUCKET_COUNT)
}

impl StoreTransaction<'_> {
    pub(super) fn record_author(&self, name_hash: u64, write: &PreparedWrite, version: Version) -> Result<()> {
        let bucket_name = build_bucket_name(&write.key);
        let mut bucket: Bucket = self.read_document(&bucket_name)?.unwrap_or_default();
        bucket.retain(|(_, earlier)| !write.basis.supersedes.contains(earlier));
        bucket.push((name_hash, version));
        bucket.drain(..bucket.len().saturating_sub(MAX_BUCKET_LENGTH));
        self.write_document(&bucket_name, &bucket)
    }

    pub(super) fn is_author(&self, name_hash: u64, key: &str, version: Version) -> Result<bool> {
        let bucket: Bucket = self.read_document(&build_bucket_name(key))?.unwrap_or_default();
        Ok(bucket.contains(&(name_hash, version)))
    }
}
