//! Finds the commits in the log, and describes those of a lost log for [`SeenCommits`].

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    ActorId, Position, Version,
    batch::{Entry, Operation, WriteHeader},
    contract::{ACTION_PREFIX, ActionRecord},
    knowledge::VersionVector,
    log::LogSource,
    restore::Reuploads,
    system,
    token::{LostCommit, LostCommits, SeenCommits},
};

use super::{StoreTransaction, records};
use crate::Result;

pub(super) fn is_record(header: &WriteHeader<'_>) -> bool {
    header.operation == Operation::Put && header.key.starts_with(ACTION_PREFIX)
}

pub(super) fn is_commit(record_value: &[u8]) -> bool {
    system::decode_value::<ActionRecord>(record_value).is_ok_and(|record| record.get_commit().is_some())
}

/// Collects [`LostCommits::write_ranges`], each with its last read position.
#[derive(Default)]
pub(super) struct WriteRanges(BTreeMap<ActorId, (Position, Version, u64)>);

impl WriteRanges {
    pub fn add_write(&mut self, header: &WriteHeader<'_>) {
        let range = self.0.entry(header.version.actor).or_insert((0, header.version, 0));
        *range = (header.read_position.max(range.0), range.1, header.version.sequence);
    }
}

impl StoreTransaction<'_> {
    /// Returns, by the key of each action's record, the first position after `start_position` at which it is a commit.
    pub(crate) fn list_commit_positions(&mut self, start_position: Position) -> Result<BTreeMap<String, Position>> {
        let (mut positions, mut after) = (BTreeMap::new(), start_position);
        let is_selected = |position, Entry { header, .. }: &Entry<'_>| position > start_position && is_record(header);
        while let Some(stored) = records::read_next_record(self.connection, after)? {
            after = stored.record.positions.get_last();
            stored.record.visit_selected_writes(is_selected, |position, entry, value| -> Result<()> {
                if is_commit(value) {
                    positions.entry(entry.header.key.to_owned()).or_insert(position);
                }
                Ok(())
            })?;
        }
        Ok(positions)
    }

    /// Call it before the rewind to `fork`. Returns `None` during a repair, which mixes two logs.
    pub(super) fn describe_lost_commits(&mut self, fork: Position) -> Result<Option<(LostCommits, WriteRanges)>> {
        let (head, device) = (self.state.head.position, self.get_store().get_principal().device);
        if fork >= head || self.get_store().is_repairing() {
            return Ok(None);
        }
        self.end_local_transaction()?;
        let (reuploads, mut ranges, mut rewrites) = (Reuploads::load(self)?, WriteRanges::default(), BTreeSet::new());
        self.scan_headers(
            fork,
            &VersionVector::default(),
            |_| true,
            |header, position| {
                rewrites.extend(position.filter(|_| is_record(header) && !header.supersedes.is_empty()));
                if system::is_system_key(header.key) || header.read_position <= fork {
                    return;
                }
                // The end of the part of this log that the author can have read.
                let shared_position = match position {
                    Some(position) => reuploads.find_fork(position).unwrap_or(position),
                    None if header.device == device => head,
                    None => 0,
                };
                if header.read_position <= shared_position {
                    ranges.add_write(header);
                } else {
                    ranges.0.remove(&header.version.actor);
                }
            },
        )?;
        let build_commit = |(key, position): (String, Position)| LostCommit {
            position,
            key_hash: SeenCommits::hash_key(&key),
            is_first_version: !rewrites.contains(&position) || reuploads.find_fork(position).is_some(),
        };
        let mut commits = Vec::from_iter(self.list_commit_positions(fork)?.into_iter().map(build_commit));
        commits.sort_unstable();
        let fork = self.get_epochs()?.get_cursor(fork);
        Ok(Some((LostCommits { fork, commits, has_all_commits: true, ..LostCommits::default() }, ranges)))
    }

    /// Adds `log` with `ranges` to this device's item, unless it describes no write.
    pub(super) fn note_lost_commits(&mut self, mut log: LostCommits, ranges: WriteRanges) -> Result<()> {
        let mut ranges = Vec::from_iter(ranges.0.into_values());
        ranges.sort_by_key(|(read_position, ..)| *read_position);
        let last_read = ranges.last().map(|range| range.0).max(log.salvaged_reads.last().map(|read| read.0));
        let Some(last_read_position) = last_read else { return Ok(()) };
        log.write_ranges.extend(ranges.into_iter().map(|(_, first, last_sequence)| (first, last_sequence)));
        let device = self.get_store().get_principal().device;
        SeenCommits::add_log(self, device, log, last_read_position)?;
        self.end_local_transaction()
    }
}
