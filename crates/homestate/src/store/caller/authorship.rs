//! Stores which named caller wrote a version, so that the caller supersedes its own writes after a restart too.
//!
//! The records are a hash table by key. A lost record causes a conflict, but no overwrite.

use homestate_core::Version;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::StoreTransaction;
use crate::Result;

const BUCKET_COUNT: u64 = 16_384;
/// Per bucket. Deletes and actions would otherwise outgrow the live items.
const MAX_EVICTABLE_COUNT: usize = 16;

/// The cause of a version. The gate assigns an action's versions later.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) enum Origin {
    Put(Version),
    Delete(Version),
    Action { request_id: String },
}

/// Each origin with the hash of its key and its caller's name, oldest first.
type Bucket = Vec<(u64, Origin)>;

impl StoreTransaction<'_> {
    /// Returns the hash of this transaction's caller and `key`, and their bucket with its name, if the caller is named.
    fn read_bucket(&self, key: &str) -> Result<Option<(u64, String, Bucket)>> {
        let Some(name_hash) = self.get_caller().name_hash else { return Ok(None) };
        let hash = xxh3_64_with_seed(key.as_bytes(), name_hash);
        let bucket_name = format!("authorship/{}", xxh3_64(key.as_bytes()) % BUCKET_COUNT);
        let bucket = self.read_document(&bucket_name)?.unwrap_or_default();
        Ok(Some((hash, bucket_name, bucket)))
    }

    /// Attributes `origin` to this transaction's caller, and forgets the `superseded` versions of `key`.
    pub(super) fn record_origin(&self, key: &str, origin: Origin, superseded: &[Version]) -> Result<()> {
        let Some((hash, bucket_name, mut bucket)) = self.read_bucket(key)? else { return Ok(()) };
        let entry = (hash, origin);
        if bucket.contains(&entry) {
            return Ok(());
        }
        bucket.retain(|(_, earlier)| !matches!(earlier, Origin::Put(version) | Origin::Delete(version) if superseded.contains(version)));
        bucket.push(entry);
        let is_evictable = |(_, origin): &(u64, Origin)| !matches!(origin, Origin::Put(_));
        if bucket.iter().filter(|entry| is_evictable(entry)).count() > MAX_EVICTABLE_COUNT {
            bucket.extract_if(.., |entry| is_evictable(entry)).next();
        }
        self.write_document(&bucket_name, &bucket)
    }

    /// Returns the stored origins of the writes of this transaction's caller to `key`.
    pub(super) fn list_origins(&self, key: &str) -> Result<Vec<Origin>> {
        let Some((hash, _, bucket)) = self.read_bucket(key)? else { return Ok(Vec::new()) };
        Ok(bucket.into_iter().filter(|entry| entry.0 == hash).map(|(_, origin)| origin).collect())
    }
}
