//! Finds the commits in the log, and describes those of a lost log for [`SeenCommits`].

use std::collections::BTreeMap;

use homestate_core::{
    Position,
    batch::{Entry, Operation},
    contract::{ACTION_PREFIX, ActionRecord},
    knowledge::VersionVector,
    restore::Reuploads,
    system,
    token::{LostCommits, SeenCommits},
};

use super::{StoreTransaction, records};
use crate::Result;

impl StoreTransaction<'_> {
    /// Returns, by the key of each action's record, the first position after `start_position` at which it is a commit.
    pub(crate) fn list_commit_positions(&mut self, start_position: Position) -> Result<BTreeMap<String, Position>> {
        let (mut positions, mut after) = (BTreeMap::new(), start_position);
        let is_record = |position, Entry { header, .. }: &Entry<'_>| {
            position > start_position && header.operation == Operation::Put && header.key.starts_with(ACTION_PREFIX)
        };
        while let Some(stored) = records::read_next_record(self.connection, after)? {
            after = stored.record.positions.get_last();
            stored.record.visit_selected_writes(is_record, |position, entry, value| -> Result<()> {
                if system::decode_value::<ActionRecord>(value).is_ok_and(|record| record.get_commit().is_some()) {
                    positions.entry(entry.header.key.to_owned()).or_insert(position);
                }
                Ok(())
            })?;
        }
        Ok(positions)
    }

    /// Call it before the rewind to `fork`. Returns `None` if no write has seen a commit after it, and during a repair,
    /// which mixes two logs.
    pub(super) fn describe_lost_commits(&mut self, fork: Position) -> Result<Option<LostCommits>> {
        let (head, device) = (self.state.head.position, self.get_store().get_principal().device);
        if fork >= head || self.get_store().is_repairing() {
            return Ok(None);
        }
        self.end_local_transaction()?;
        let positions = self.list_commit_positions(fork)?.into_iter();
        let mut commits = Vec::from_iter(positions.map(|(key, position)| (position, SeenCommits::hash_key(&key))));
        commits.sort_unstable();
        let Some(&(first_position, _)) = commits.first() else { return Ok(None) };
        let (reuploads, mut ranges, mut last_read_position) = (Reuploads::load(self)?, BTreeMap::new(), 0);
        self.scan_headers(
            fork,
            &VersionVector::default(),
            |_| true,
            |header, position| {
                if system::is_system_key(header.key) || header.read_position < first_position {
                    return;
                }
                // The end of the part of this log that the author can have read.
                let shared_position = match position {
                    Some(position) => reuploads.find_fork(position).unwrap_or(position),
                    None if header.device == device => head,
                    None => 0,
                };
                if header.read_position <= shared_position {
                    let range = ranges.entry(header.version.actor).or_insert((0, header.version, 0));
                    *range = (header.read_position, range.1, header.version.sequence);
                    last_read_position = last_read_position.max(header.read_position);
                } else {
                    ranges.remove(&header.version.actor);
                }
            },
        )?;
        let mut ranges = Vec::from_iter(ranges.into_values());
        ranges.sort_by_key(|(read_position, ..)| *read_position);
        commits.retain(|(position, _)| *position <= last_read_position);
        let write_ranges = Vec::from_iter(ranges.into_iter().map(|(_, first, last_sequence)| (first, last_sequence)));
        Ok((!write_ranges.is_empty()).then_some(LostCommits { write_ranges, commits }))
    }
}
