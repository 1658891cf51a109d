//! The WAL's reference model.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{
    ClusterMap, Error, Result, ShardId,
    node::{LogEntry, LogReader, ReplicaRecord, StoredReplica, StoredState, Tombstone, WalOperation},
};

#[derive(Clone, Default)]
struct WalContents {
    map: Option<Arc<ClusterMap>>,
    time_ms: Option<u64>,
    replicas: BTreeMap<ShardId, (ReplicaRecord, VecDeque<LogEntry>)>,
    tombstones: BTreeMap<ShardId, Tombstone>,
}

/// The reference semantics of [`WalOperation`].
#[derive(Default)]
pub struct MemoryWal(Mutex<WalContents>);

impl MemoryWal {
    pub fn apply_operation(&self, operation: WalOperation) {
        let mut contents = self.0.lock();
        match operation {
            WalOperation::Update { shard, is_reset, record, entries } => {
                contents.tombstones.remove(&shard);
                let previous = contents.replicas.remove(&shard).filter(|_| !is_reset);
                let mut log = previous.map(|(_, log)| log).unwrap_or_default();
                let first_index = entries.first().map_or(u64::MAX, |entry| entry.position.index);
                while log.pop_back_if(|entry| entry.position.index >= first_index).is_some() {}
                log.extend(entries);
                while log.pop_front_if(|entry| entry.position.index <= record.truncated.index).is_some() {}
                contents.replicas.insert(shard, (record, log));
            }
            WalOperation::Append { shard, commit_index, entries } => {
                let record = ReplicaRecord { commit_index, ..contents.replicas[&shard].0.clone() };
                drop(contents);
                self.apply_operation(WalOperation::Update { shard, is_reset: false, record, entries });
            }
            WalOperation::Remove { shard, tombstone } => {
                contents.replicas.remove(&shard);
                contents.tombstones.insert(shard, tombstone);
            }
            WalOperation::SetMap(map) => contents.map = Some(map),
            WalOperation::SetTime(time_ms) => contents.time_ms = Some(time_ms),
        }
    }

    pub fn load_state(&self) -> StoredState {
        let contents = self.0.lock();
        let replicas = contents.replicas.iter().map(|(shard, (record, log))| {
            (*shard, StoredReplica { record: record.clone(), entries: log.iter().map(LogEntry::summarize).collect() })
        });
        StoredState {
            map: contents.map.clone(),
            time_ms: contents.time_ms,
            replicas: replicas.collect(),
            tombstones: contents.tombstones.clone(),
        }
    }
}

impl LogReader for MemoryWal {
    fn read_payload(&self, shard: ShardId, index: u64) -> Result<Bytes> {
        let contents = self.0.lock();
        let entry = contents.replicas.get(&shard).and_then(|(record, log)| {
            log.get(index.checked_sub(record.truncated.index + 1)? as usize).map(|entry| entry.data.clone())
        });
        entry.ok_or(Error::DamagedEntry { shard, index })
    }
}
