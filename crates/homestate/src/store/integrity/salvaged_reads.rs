//! Notes in [`SeenCommits`] which commits of a lost log the authors of a damaged store's unsent writes had seen.

use std::collections::BTreeMap;

use homestate_core::{
    Position,
    log::LogSource,
    system::is_system_key,
    token::{LostCommit, LostCommits, SeenCommits},
};

use super::{
    former_log::{self, FormerLog},
    lost_log::visit_positioned_writes,
};
use crate::{
    Result, StoreTransaction,
    store::{
        pending,
        seen_commits::{WriteRanges, is_commit, is_record},
    },
};

impl StoreTransaction<'_> {
    /// Call it before a salvaged write is put back, so that no replica has that without the note.
    pub(super) fn note_salvaged_reads(&mut self, log: &FormerLog, fork: Position) -> Result<()> {
        let mut lost =
            if log.was_reuploading { self.read_noted_commits()? } else { self.read_former_commits(log, fork)? };
        let cursor = self.get_epochs()?.get_cursor(fork);
        lost.has_all_commits &= !log.was_reuploading || lost.fork == cursor;
        let device = self.store.get_principal().device;
        let (mut ranges, mut reads) = (WriteRanges::default(), BTreeMap::new());
        pending::scan_salvaged(self.connection, |row| {
            let header = row.decode_header()?;
            if header.read_position >= fork && !is_system_key(header.key) && !log.positioned.contains(header.version) {
                let is_known = !log.was_reuploading || lost.has_write(header.version);
                let lowest = reads.entry(SeenCommits::hash_write(&header)).or_insert(Position::MAX);
                *lowest = if is_known { header.read_position.min(*lowest) } else { fork };
                if !log.was_reuploading && header.device == device && header.read_position > fork {
                    ranges.add_write(&header);
                }
            }
            Ok(())
        })?;
        reads.retain(|_, position| *position > fork && !(lost.has_all_commits && lost.commits.is_empty()));
        visit_positioned_writes(self.connection, log, |_, header, _| {
            if header.read_position == fork && reads.contains_key(&SeenCommits::hash_write(header)) {
                lost.unchanged_writes.insert(header.version);
            }
            Ok(())
        })?;
        lost.salvaged_reads = Vec::from_iter(reads.into_iter().map(|(hash, position)| (position, hash)));
        lost.salvaged_reads.sort_unstable();
        self.note_lost_commits(LostCommits { fork: cursor, ..lost }, ranges)
    }

    /// Returns what the damaged store had noted at its rewind, which removed the lost log.
    fn read_noted_commits(&self) -> Result<LostCommits> {
        let (key, mut noted) = (SeenCommits::build_key(self.store.get_principal().device), None);
        pending::scan_salvaged(self.connection, |row| {
            if row.decode_header()?.key == key {
                noted = SeenCommits::decode_last_log(&row.value);
            }
            Ok(())
        })?;
        Ok(noted.unwrap_or_default())
    }

    fn read_former_commits(&self, log: &FormerLog, fork: Position) -> Result<LostCommits> {
        let mut commits = BTreeMap::new();
        former_log::visit_writes(self.connection, |position, header, value| {
            if position > fork && is_record(header) && is_commit(value) {
                let (key_hash, is_first_version) = (SeenCommits::hash_key(header.key), header.supersedes.is_empty());
                commits.entry(key_hash).or_insert(LostCommit { position, key_hash, is_first_version });
            }
            Ok(())
        })?;
        let mut commits = Vec::from_iter(commits.into_values());
        commits.sort_unstable();
        Ok(LostCommits { commits, has_all_commits: log.has_all_records, ..LostCommits::default() })
    }
}
