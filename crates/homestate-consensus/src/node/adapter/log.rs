//! The log of one replica, as `raft` reads it.
//!
//! Terms and lengths are always in memory. A payload stays in memory until it is applied and the live followers
//! have it; after that it is read from the WAL.

use std::{cell::Cell, collections::VecDeque, sync::Arc};

use bytes::Bytes;
use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{Entry, Snapshot},
};

use super::convert::build_entry;
use crate::{
    Error, Result, ShardId,
    node::{EntrySummary, LogEntry, LogPosition, LogReader, Membership},
};

/// Counted for each entry in addition to its payload, so that many small entries are bounded too.
pub const ENTRY_OVERHEAD_BYTES: u64 = 64;

pub struct Log {
    pub(super) shard: ShardId,
    reader: Arc<dyn LogReader>,
    /// The hard state of the last write.
    pub(super) stored_state: RaftState,
    pub truncated: LogPosition,
    summaries: VecDeque<EntrySummary>,
    /// The payloads of a suffix of `summaries`.
    payloads: VecDeque<Bytes>,
    /// The membership entries of `summaries`, in order.
    pub memberships: VecDeque<Membership>,
    pub total_bytes: u64,
    /// The highest entry whose stored payload was found damaged, or 0. It is applied, or it would be in memory.
    pub damaged_index: Cell<u64>,
}

impl Log {
    pub fn new(shard: ShardId, reader: Arc<dyn LogReader>, truncated: LogPosition) -> Self {
        Self {
            shard,
            reader,
            stored_state: RaftState::default(),
            truncated,
            summaries: VecDeque::new(),
            payloads: VecDeque::new(),
            memberships: VecDeque::new(),
            total_bytes: 0,
            damaged_index: Cell::new(0),
        }
    }

    /// Adds the stored entries, and reads the payloads that follow `applied_index`.
    pub fn load_entries(&mut self, summaries: Vec<EntrySummary>, applied_index: u64) -> Result<()> {
        for (summary, index) in summaries.into_iter().zip(self.truncated.index + 1..) {
            if summary.is_membership || index > applied_index {
                let data = self.reader.read_payload(self.shard, index)?;
                if summary.is_membership {
                    let membership = Membership::decode(&data);
                    self.memberships.push_back(membership.ok_or(Error::DamagedEntry { shard: self.shard, index })?);
                }
                if index > applied_index {
                    self.payloads.push_back(data);
                }
            }
            self.total_bytes += compute_size(&summary);
            self.summaries.push_back(summary);
        }
        Ok(())
    }

    pub fn get_last_index(&self) -> u64 {
        self.truncated.index + self.summaries.len() as u64
    }

    pub fn get_last_position(&self) -> LogPosition {
        let term = self.summaries.back().map_or(self.truncated.term, |summary| summary.term);
        LogPosition { term, index: self.get_last_index() }
    }

    /// Returns whether an entry that is not applied is a membership, and its payload.
    pub fn get_unapplied_entry(&self, index: u64) -> (bool, Bytes) {
        let summary = &self.summaries[(index - self.truncated.index - 1) as usize];
        (summary.is_membership, self.payloads[(index - self.get_first_cached_index()) as usize].clone())
    }

    /// `None` if `index` is outside the log.
    pub fn find_term(&self, index: u64) -> Option<u64> {
        raft::Storage::term(self, index).ok()
    }

    pub fn count_bytes_after(&self, index: u64) -> u64 {
        self.summaries.iter().skip(index.saturating_sub(self.truncated.index) as usize).map(compute_size).sum()
    }

    pub fn get_first_cached_index(&self) -> u64 {
        self.get_last_index() + 1 - self.payloads.len() as u64
    }

    /// Replaces the entries from the first index of `entries` on.
    pub(super) fn append_entries(&mut self, entries: &[LogEntry]) {
        let Some(first) = entries.first() else { return };
        while self.get_last_index() >= first.position.index {
            self.total_bytes -= compute_size(&self.summaries.pop_back().expect("only uncommitted entries conflict"));
            self.payloads.pop_back();
        }
        self.memberships.retain(|membership| membership.position.index < first.position.index);
        for entry in entries {
            if entry.is_membership {
                self.memberships.push_back(Membership::decode(&entry.data).expect("validated on receipt"));
            }
            self.total_bytes += compute_size(&entry.summarize());
            self.summaries.push_back(entry.summarize());
            self.payloads.push_back(entry.data.clone());
        }
    }

    /// Drops the payloads up to `index`, which must be applied.
    pub fn evict_payloads(&mut self, index: u64) {
        let count = (index + 1).saturating_sub(self.get_first_cached_index());
        self.payloads.drain(..count as usize);
    }

    /// Drops the entries up to `index`, which must be applied.
    pub fn truncate_prefix(&mut self, index: u64) {
        self.evict_payloads(index);
        for summary in self.summaries.drain(..(index - self.truncated.index) as usize) {
            self.total_bytes -= compute_size(&summary);
            self.truncated = LogPosition { term: summary.term, index: self.truncated.index + 1 };
        }
        self.memberships.retain(|membership| membership.position.index > index);
    }

    fn read_payload(&self, index: u64) -> raft::Result<Bytes> {
        if let Some(offset) = index.checked_sub(self.get_first_cached_index()) {
            return Ok(self.payloads[offset as usize].clone());
        }
        self.reader.read_payload(self.shard, index).map_err(|error| {
            tracing::error!(shard = self.shard, index, %error, "cannot read a log entry");
            if matches!(error, Error::DamagedEntry { .. }) {
                self.damaged_index.set(self.damaged_index.get().max(index));
            }
            StorageError::LogTemporarilyUnavailable.into()
        })
    }
}

fn compute_size(summary: &EntrySummary) -> u64 {
    u64::from(summary.length) + ENTRY_OVERHEAD_BYTES
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.stored_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.truncated.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let (mut entries, mut total_bytes) = (Vec::new(), 0);
        for index in low..high {
            let summary = self.summaries[(index - self.truncated.index - 1) as usize];
            total_bytes += compute_size(&summary);
            if total_bytes > max_bytes && !entries.is_empty() {
                break;
            }
            let position = LogPosition { term: summary.term, index };
            let data = self.read_payload(index)?;
            entries.push(build_entry(LogEntry { position, is_membership: summary.is_membership, data }));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.truncated.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.truncated.term),
            Some(offset) => Ok(self.summaries.get(offset as usize - 1).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.truncated.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Snapshots are streamed outside `raft`.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
