//! The replicated log's entries, and their application to storage.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use homestate_consensus::{
    CommittedEntry, ShardId, SnapshotSink, SnapshotSource, StateMachine, StateMachineError, StateMachineHealth,
};
use homestate_core::{HouseholdId, encoding::append_document, events::Event, record::Append};
use homestate_storage::{
    HouseholdRepair, RestoreEntry, ShardChange, ShardExport, ShardImport, ShardPhase, Storage, StorageError,
};
use serde::{Deserialize, Serialize};

pub use crate::{disk_reserve::DiskReserve, erasure::ExpiredIndexes};

const ENTRY_FORMAT_VERSION: u8 = 1;

/// Encoded as a format version byte and a `postcard` document. New variants go last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Append {
        household: HouseholdId,
        append: Append,
    },
    DeleteHousehold {
        household: HouseholdId,
    },
    Restore {
        household: HouseholdId,
        entry: RestoreEntry,
    },
    ChangeShard(ShardChange),
    /// An append with its events for the shard's feed, and the shard's time.
    AppendWithEvents {
        household: HouseholdId,
        append: Append,
        events: Vec<Event>,
        time_ms: i64,
    },
    /// The steps of several households' restores, in order.
    RestoreBatch(Vec<(HouseholdId, RestoreEntry)>),
}

impl Entry {
    pub fn encode(&self) -> Bytes {
        let document = (ENTRY_FORMAT_VERSION, self);
        let byte_count = postcard::experimental::serialized_size(&document).expect("an entry is serializable");
        let mut bytes = Vec::with_capacity(byte_count);
        append_document(&mut bytes, &document).expect("an entry is serializable");
        bytes.into()
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, StateMachineError> {
        homestate_core::shared_bytes::with_source(bytes, |bytes| match bytes.split_first() {
            Some((&ENTRY_FORMAT_VERSION, document)) => Ok(postcard::from_bytes(document)?),
            other => Err(format!(
                "a log entry has format version {:?}; this release reads version {ENTRY_FORMAT_VERSION}",
                other.map(|(version, _)| version)
            )
            .into()),
        })
    }
}

pub struct StorageStateMachine {
    pub storage: Storage,
    /// Above this many unwritten bytes, bulk entries wait, so that `apply` never has to.
    pub backlog_bytes: usize,
    pub disk_reserve: Arc<DiskReserve>,
    /// Set from SIGTERM on.
    pub is_stopping: Arc<AtomicBool>,
    pub expired_indexes: Arc<ExpiredIndexes>,
}

impl StateMachine for StorageStateMachine {
    fn apply(&self, shard: ShardId, entries: &[CommittedEntry]) -> Result<(), StateMachineError> {
        for CommittedEntry { index, data } in entries {
            match (!data.is_empty()).then(|| Entry::decode(data)).transpose()? {
                None => self.storage.advance(shard, *index),
                Some(Entry::Append { household, append }) => {
                    let is_step = self.disk_reserve.is_paced_erasure_step(&append);
                    self.storage.apply(shard, *index, household, append)?;
                    self.disk_reserve.record_erasure_step(is_step.then_some(household));
                }
                Some(Entry::AppendWithEvents { household, append, events, time_ms }) => {
                    let is_step = self.disk_reserve.is_paced_erasure_step(&append);
                    self.storage.apply_with_events(*index, household, append, events, time_ms)?;
                    self.disk_reserve.record_erasure_step(is_step.then_some(household));
                }
                Some(Entry::RestoreBatch(entries)) => _ = self.storage.apply_restores(shard, *index, entries),
                Some(Entry::DeleteHousehold { household }) => {
                    self.storage.delete_household(*index, household);
                }
                Some(Entry::ChangeShard(change)) => self.storage.apply_shard_change(shard, *index, change),
                Some(Entry::Restore { household, entry }) => {
                    self.storage.apply_restore(*index, household, entry)?;
                }
            }
        }
        Ok(())
    }

    fn get_durable_index(&self, shard: ShardId) -> u64 {
        self.storage.get_durable_index(shard)
    }

    fn has_stored_data(&self, shard: ShardId) -> bool {
        self.storage.get_durable_index(shard) > 0 || self.storage.has_abandoned_files(shard)
    }

    fn get_health(&self) -> StateMachineHealth {
        let damaged_households = self.storage.list_damaged_households().into_iter();
        let unreadable_households = self.storage.list_unreadable_households().into_iter();
        let mut restoring_shards = self.storage.list_shards();
        restoring_shards.retain(|shard| self.storage.get_shard_status(*shard).phase != ShardPhase::Serving);
        StateMachineHealth {
            restoring_shards,
            expired_indexes: self.expired_indexes.lock().clone(),
            is_stopping: self.is_stopping.load(Ordering::Relaxed),
            is_backlogged: self.storage.get_buffered_bytes() > self.backlog_bytes,
            is_disk_full: self.storage.is_write_failing(),
            corrupt_shards: Vec::new(),
            damaged_parts: damaged_households.map(|household| (household.shard, household.suffix)).collect(),
            unreadable_parts: unreadable_households.map(|household| (household.shard, household.suffix)).collect(),
        }
    }

    fn get_disk_allowance(&self) -> Option<u64> {
        self.disk_reserve.get_own_allowance()
    }

    fn get_usable_disk_bytes(&self) -> u64 {
        self.disk_reserve.get_usable_bytes()
    }

    fn list_shard_bytes(&self) -> BTreeMap<ShardId, u64> {
        self.storage.list_shard_bytes()
    }

    fn set_shard_allowances(&self, allowances: BTreeMap<ShardId, u64>) {
        self.disk_reserve.set_shard_allowances(allowances);
    }

    fn checkpoint(&self) -> Result<(), StateMachineError> {
        Ok(self.storage.checkpoint()?)
    }

    fn open_snapshot(
        &self,
        shard: ShardId,
        damaged_parts: &[u64],
    ) -> Result<Box<dyn SnapshotSource>, StateMachineError> {
        let damaged_ids = damaged_parts.iter().map(|&suffix| HouseholdId { shard, suffix }).collect();
        Ok(Box::new(Source(self.storage.export_damaged_shard(shard, damaged_ids)?)))
    }

    fn receive_snapshot(&self, shard: ShardId) -> Result<Box<dyn SnapshotSink>, StateMachineError> {
        Ok(Box::new(Sink(self.storage.import_shard(shard))))
    }

    fn has_part(&self, shard: ShardId, suffix: u64) -> bool {
        self.storage.get_household(HouseholdId { shard, suffix }).is_some()
    }

    fn open_part(&self, shard: ShardId, suffix: u64) -> Result<Box<dyn SnapshotSource>, StateMachineError> {
        Ok(Box::new(Source(self.storage.export_household(HouseholdId { shard, suffix })?)))
    }

    fn receive_part(&self, shard: ShardId, suffix: u64) -> Result<Box<dyn SnapshotSink>, StateMachineError> {
        Ok(Box::new(RepairSink(self.storage.start_repair(HouseholdId { shard, suffix })?)))
    }

    fn remove_shard(&self, shard: ShardId) -> Result<(), StateMachineError> {
        Ok(self.storage.remove_shard(shard)?)
    }
}

struct Source(ShardExport);

impl SnapshotSource for Source {
    fn get_index(&self) -> u64 {
        self.0.get_applied_index()
    }

    fn get_length(&self) -> u64 {
        self.0.get_length()
    }

    fn read_chunk(&mut self, offset: u64, max_length: usize) -> Result<Bytes, StateMachineError> {
        Ok(self.0.read_chunk(offset, max_length)?)
    }
}

struct Sink(ShardImport);

impl SnapshotSink for Sink {
    fn write_chunk(&mut self, offset: u64, data: &[u8]) -> Result<(), StateMachineError> {
        self.0.write_chunk(offset, data).map_err(|error| match error {
            StorageError::NoSpace { .. } | StorageError::NoInodes { .. } => {
                io::Error::new(io::ErrorKind::StorageFull, error).into()
            }
            error => error.into(),
        })
    }

    fn would_fit_alone(&self) -> bool {
        self.0.would_fit_alone()
    }

    fn would_replace_intact_part(&self) -> bool {
        self.0.would_replace_intact_household()
    }

    fn verify(&mut self) -> Result<(), StateMachineError> {
        Ok(self.0.verify_files()?)
    }

    fn finish(self: Box<Self>) -> Result<(), StateMachineError> {
        Ok(self.0.finish().map(drop)?)
    }
}

struct RepairSink(HouseholdRepair);

impl SnapshotSink for RepairSink {
    fn write_chunk(&mut self, offset: u64, data: &[u8]) -> Result<(), StateMachineError> {
        Ok(self.0.import.write_chunk(offset, data)?)
    }

    fn finish(self: Box<Self>) -> Result<(), StateMachineError> {
        Ok(self.0.finish()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_encoding_is_stable_and_a_newer_version_is_refused() {
        let entry = Entry::DeleteHousehold { household: HouseholdId { shard: 3, suffix: 9 } };
        let mut bytes = entry.encode().to_vec();
        assert_eq!(bytes, [1, 1, 3, 9, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(Entry::decode(&bytes.clone().into()).unwrap(), entry);
        bytes[0] = 2;
        assert!(Entry::decode(&bytes.into()).unwrap_err().to_string().contains("format version Some(2)"));
    }
}
