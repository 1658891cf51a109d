//! Shows which commits the authors of a lost log's writes had seen.
//!
//! A `read_position` does not name its log, and after a second restore the fork of a reupload does not either. So a store
//! that rewinds notes in a system item which writes have read positions of the lost log, and where that had each commit.
//! A repair may put an unsent write back with the fork as its `read_position`, and so notes the original one too.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Cursor, DeviceId, Position, Result, Version,
    batch::WriteHeader,
    knowledge::VersionVector,
    system,
    view::{ItemView, Transaction},
};

/// Followed by the device.
const KEY_PREFIX: &str = "\0seen-commits/";
/// These bound an item to about 250 KiB. The oldest are dropped.
const MAX_LOGS: usize = 3;
const MAX_COMMITS: usize = 384;
const MAX_ACTORS: usize = 1024;
const MAX_SALVAGED_KEYS: usize = 2048;

/// Describes one lost log. Each list is oldest first.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostCommits {
    pub fork: Cursor,
    /// The writes whose read positions are of this log: the first version and the last sequence of each actor.
    pub write_ranges: Vec<(Version, u64)>,
    /// Those after `fork`.
    pub commits: Vec<LostCommit>,
    pub has_all_commits: bool,
    /// The lowest read position of each device's salvaged writes of a key, with their [`SeenCommits::hash_write`].
    pub salvaged_reads: Vec<(Position, u64)>,
    /// Covers the writes with one of those hashes that had a position, and whose own `read_position` is the fork.
    pub unchanged_writes: VersionVector,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostCommit {
    pub position: Position,
    /// The hash of its record's key.
    pub key_hash: u64,
    /// Otherwise compaction may have removed an earlier version of the commit.
    pub is_first_version: bool,
}

impl LostCommits {
    pub fn has_write(&self, version: Version) -> bool {
        self.write_ranges.iter().any(|(first, last_sequence)| {
            first.actor == version.actor && (first.sequence..=*last_sequence).contains(&version.sequence)
        })
    }

    /// Returns the position of the commit at `record_key`, which is `inferred_position` unless `commits` shows another.
    fn find_position(&self, record_key: &str, inferred_position: Position) -> Position {
        let key_hash = SeenCommits::hash_key(record_key);
        match self.commits.iter().find(|commit| commit.key_hash == key_hash) {
            Some(commit) if commit.is_first_version => commit.position,
            Some(commit) => commit.position.min(inferred_position),
            None if self.has_all_commits => Position::MAX,
            None => inferred_position,
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SeenCommits(Vec<LostCommits>);

impl system::SystemValue for SeenCommits {}

impl SeenCommits {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let items = view.list_items(KEY_PREFIX, None, usize::MAX)?;
        let mut seen = Self::decode_values(items.iter().flat_map(|item| item.iter_values()));
        for log in &mut seen.0 {
            // A later restore may have lost commits that precede the fork.
            log.has_all_commits &= view.contains_cursor(log.fork)?;
        }
        Ok(seen)
    }

    pub fn hash_key(record_key: &str) -> u64 {
        let digest = Sha256::digest(record_key);
        u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
    }

    /// Identifies `write` after a repair has given it another version.
    pub fn hash_write(write: &WriteHeader<'_>) -> u64 {
        Self::hash_key(&format!("{}/{}", write.device, write.key))
    }

    /// Adds `log`, whose writes have read through `last_read_position`, to the item of `device` unless that has it.
    pub fn add_log(
        transaction: &mut impl Transaction,
        device: DeviceId,
        mut log: LostCommits,
        last_read_position: Position,
    ) -> Result<()> {
        if log.commits.len() > MAX_COMMITS {
            log.has_all_commits = false;
            log.commits.retain(|commit| commit.position <= last_read_position);
            keep_last(&mut log.commits, MAX_COMMITS);
        }
        keep_last(&mut log.write_ranges, MAX_ACTORS);
        keep_last(&mut log.salvaged_reads, MAX_SALVAGED_KEYS);
        if log.unchanged_writes.iter().count() > MAX_SALVAGED_KEYS {
            (log.salvaged_reads, log.unchanged_writes) = Default::default();
        }
        let key = Self::build_key(device);
        let mut seen = Self::decode_values(transaction.get_item(&key)?.iter_values());
        if seen.0.contains(&log) {
            return Ok(());
        }
        seen.0.push(log);
        keep_last(&mut seen.0, MAX_LOGS);
        system::write_value(transaction, &key, &seen)
    }

    pub fn build_key(device: DeviceId) -> String {
        format!("{KEY_PREFIX}{device}")
    }

    /// Returns the log that the write of `value` has added.
    pub fn decode_last_log(value: &[u8]) -> Option<LostCommits> {
        Self::decode_values([value].into_iter()).0.pop()
    }

    /// Omits an invalid value, whose error would repeat in each sync.
    fn decode_values(values: impl Iterator<Item = impl AsRef<[u8]>>) -> Self {
        let decoded = values.filter_map(|value| system::decode_value::<Self>(value.as_ref()).ok());
        Self(decoded.flat_map(|seen| seen.0).collect())
    }

    /// Returns the fork of the lost log that the author of `version` had read.
    pub fn find_fork(&self, version: Version) -> Option<Position> {
        self.0.iter().filter(|log| log.has_write(version)).map(|log| log.fork.position).min()
    }

    /// Returns where the commit at `record_key` is visible in the log that the author of the reuploaded `version` had read.
    /// In this log it is from `commit_position` on. `inferred_position` applies unless a store has noted a better one.
    pub fn translate_position(
        &self,
        record_key: &str,
        version: Version,
        commit_position: Position,
        inferred_position: Position,
    ) -> Position {
        let find_position = |log: &LostCommits| match log.has_all_commits && commit_position <= log.fork.position {
            true => commit_position,
            false => log.find_position(record_key, inferred_position),
        };
        self.0.iter().filter(|log| log.has_write(version)).map(find_position).min().unwrap_or(inferred_position)
    }

    /// Reports whether a repair has lowered the `read_position` of `write` from one that covers the commit at `record_key`.
    /// `lost_position` is that of the commit in a log whose fork is that `read_position`, if the caller knows it.
    pub fn was_seen_before_repair(
        &self,
        record_key: &str,
        write: &WriteHeader<'_>,
        lost_position: Option<Position>,
    ) -> bool {
        let logs = self.0.iter().filter(|log| log.fork.position == write.read_position);
        logs.filter(|log| !log.unchanged_writes.contains(write.version)).any(|log| {
            let commit_position = log.find_position(record_key, lost_position.unwrap_or(Position::MAX));
            let write_hash = Self::hash_write(write);
            log.salvaged_reads.iter().any(|&(position, hash)| hash == write_hash && position >= commit_position)
        })
    }
}

fn keep_last<T>(values: &mut Vec<T>, max_count: usize) {
    values.drain(..values.len().saturating_sub(max_count));
}
