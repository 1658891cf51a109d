//! The write-ahead log of all groups, on `raft-engine`.

use std::{
    fmt::Display,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use raft::eraftpb::Entry;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};

use crate::{
    Error, Result, ShardId,
    node::{LogEntry, LogReader, ReplicaRecord, StoredReplica, StoredState, WalOperation},
};

const MAP_GROUP: u64 = 1 << 32;
const RECORD_KEY: &[u8] = b"record/1";
const TOMBSTONE_KEY: &[u8] = b"tombstone/1";
const MAP_KEY: &[u8] = b"map/1";

struct EntryCodec;

impl MessageExt for EntryCodec {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

fn convert_error(error: impl Display) -> Error {
    Error::Wal(error.to_string())
}

struct Reader(Engine);

impl Reader {
    fn read_entry(&self, shard: ShardId, index: u64) -> Result<LogEntry> {
        let entry = self.0.get_entry::<EntryCodec>(shard.into(), index).map_err(convert_error)?;
        entry.map(LogEntry::from_raft).ok_or_else(|| Error::Wal(format!("shard {shard} has no entry {index}")))
    }
}

impl LogReader for Reader {
    fn read_payload(&self, shard: ShardId, index: u64) -> Result<Bytes> {
        Ok(self.read_entry(shard, index)?.data)
    }
}

pub(super) struct Wal {
    reader: Arc<Reader>,
    last_purge: Instant,
}

impl Wal {
    pub fn open(directory: &Path) -> Result<(Self, StoredState)> {
        std::fs::create_dir_all(directory).map_err(convert_error)?;
        let config = raft_engine::Config {
            dir: directory.to_string_lossy().into_owned(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize::mb(16),
            purge_threshold: ReadableSize::mb(256),
            ..Default::default()
        };
        let reader = Arc::new(Reader(Engine::open(config).map_err(convert_error)?));
        let (engine, mut stored) = (&reader.0, StoredState::default());
        for group in engine.raft_groups() {
            let shard = group as ShardId;
            if let Some(value) = engine.get(group, MAP_KEY) {
                stored.map = Some(Arc::new(postcard::from_bytes(&value).map_err(convert_error)?));
            } else if let Some(value) = engine.get(group, TOMBSTONE_KEY) {
                stored.tombstones.insert(shard, postcard::from_bytes(&value).map_err(convert_error)?);
            } else if let Some(value) = engine.get(group, RECORD_KEY) {
                let record: ReplicaRecord = postcard::from_bytes(&value).map_err(convert_error)?;
                let indexes = record.truncated.index + 1..=engine.last_index(group).unwrap_or(0);
                let entries = indexes.map(|index| Ok(reader.read_entry(shard, index)?.summarize()));
                stored.replicas.insert(shard, StoredReplica { entries: entries.collect::<Result<_>>()?, record });
            }
        }
        Ok((Self { reader, last_purge: Instant::now() }, stored))
    }

    pub fn get_reader(&self) -> Arc<dyn LogReader> {
        self.reader.clone()
    }

    pub fn write_operations(&mut self, operations: &[WalOperation]) -> Result<()> {
        let mut batch = LogBatch::default();
        for operation in operations {
            let (group, key, value) = match operation {
                WalOperation::Update { shard, is_reset, record, entries } => {
                    let group = u64::from(*shard);
                    if *is_reset {
                        batch.add_command(group, Command::Clean);
                    }
                    let entries: Vec<_> = entries.iter().cloned().map(LogEntry::into_raft).collect();
                    batch.add_entries::<EntryCodec>(group, &entries).map_err(convert_error)?;
                    if self.reader.0.first_index(group).is_some_and(|first| first <= record.truncated.index) {
                        batch.add_command(group, Command::Compact { index: record.truncated.index + 1 });
                    }
                    (group, RECORD_KEY, postcard::to_stdvec(record))
                }
                WalOperation::Remove { shard, tombstone } => {
                    batch.add_command(u64::from(*shard), Command::Clean);
                    (u64::from(*shard), TOMBSTONE_KEY, postcard::to_stdvec(tombstone))
                }
                WalOperation::SetMap(map) => (MAP_GROUP, MAP_KEY, postcard::to_stdvec(map)),
            };
            batch.put(group, key.to_vec(), value.map_err(convert_error)?).map_err(convert_error)?;
        }
        self.reader.0.write(&mut batch, true).map(drop).map_err(convert_error)
    }

    pub fn reclaim_space(&mut self) -> Result<()> {
        if self.last_purge.elapsed() > Duration::from_secs(5) {
            self.last_purge = Instant::now();
            self.reader.0.purge_expired_files().map_err(convert_error)?;
        }
        Ok(())
    }
}
