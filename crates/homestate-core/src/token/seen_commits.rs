//! Shows which commits the authors of a lost log's writes had seen.
//!
//! A `read_position` does not name its log, and after a second restore the fork of a reupload does not either. So a store
//! that rewinds notes in a system item which writes have read positions of the lost log, and where that had each commit.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    DeviceId, Position, Result, Version, system,
    view::{ItemView, Transaction},
};

/// Followed by the device.
const KEY_PREFIX: &str = "\0seen-commits/";
/// These bound an item to about 20 KiB. The oldest are dropped.
const MAX_LOGS: usize = 3;
const MAX_COMMITS: usize = 384;
const MAX_ACTORS: usize = 128;

/// Describes one lost log. Both lists are oldest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct LostCommits {
    /// The writes whose read positions are of this log: the first version and the last sequence of each actor.
    pub write_ranges: Vec<(Version, u64)>,
    /// The position of each commit, with the hash of its record's key.
    pub commits: Vec<(Position, u64)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SeenCommits(Vec<LostCommits>);

impl system::SystemValue for SeenCommits {}

impl SeenCommits {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let items = view.list_items(KEY_PREFIX, None, usize::MAX)?;
        Ok(Self::decode_values(items.iter().flat_map(|item| item.iter_values())))
    }

    pub fn hash_key(record_key: &str) -> u64 {
        let digest = Sha256::digest(record_key);
        u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
    }

    /// Adds `log` to the item of `device`.
    pub fn add_log(transaction: &mut impl Transaction, device: DeviceId, mut log: LostCommits) -> Result<()> {
        keep_last(&mut log.write_ranges, MAX_ACTORS);
        keep_last(&mut log.commits, MAX_COMMITS);
        let key = format!("{KEY_PREFIX}{device}");
        let mut seen = Self::decode_values(transaction.get_item(&key)?.iter_values());
        seen.0.push(log);
        keep_last(&mut seen.0, MAX_LOGS);
        system::write_value(transaction, &key, &seen)
    }

    /// Omits an invalid value, whose error would repeat in each sync.
    fn decode_values(values: impl Iterator<Item = impl AsRef<[u8]>>) -> Self {
        let decoded = values.filter_map(|value| system::decode_value::<Self>(value.as_ref()).ok());
        Self(decoded.flat_map(|seen| seen.0).collect())
    }

    /// Returns the position of the commit at `record_key` in the lost log that the author of `version` had read.
    pub fn find_position(&self, record_key: &str, version: Version) -> Option<Position> {
        let has_write = |(first, last_sequence): &(Version, u64)| {
            first.actor == version.actor && (first.sequence..=*last_sequence).contains(&version.sequence)
        };
        let commits = self.0.iter().filter(|log| log.write_ranges.iter().any(has_write)).flat_map(|log| &log.commits);
        let key_hash = Self::hash_key(record_key);
        commits.filter(|(_, hash)| *hash == key_hash).map(|(position, _)| *position).min()
    }
}

fn keep_last<T>(values: &mut Vec<T>, max_count: usize) {
    values.drain(..values.len().saturating_sub(max_count));
}
