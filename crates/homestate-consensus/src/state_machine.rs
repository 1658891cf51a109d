//! The interface to the replicated state.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::ShardId;

pub type StateMachineError = Box<dyn std::error::Error + Send + Sync>;

/// An entry that is committed, and durable in this node's WAL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommittedEntry {
    pub index: u64,
    /// Empty for an entry of Raft's own, which only advances the applied index.
    /// It may share a large allocation with other entries, so do not retain it for long.
    pub data: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateMachineHealth {
    /// Too much is applied and not yet written. The node admits no bulk entries meanwhile.
    pub is_backlogged: bool,
    /// Writes are failing. The node gives up leadership and accepts no entries meanwhile.
    pub is_disk_full: bool,
    /// Shards whose data is damaged. Each is rebuilt from a snapshot, which must remove it from this list.
    pub corrupt_shards: Vec<ShardId>,
    /// Parts whose data is damaged, in shards that still apply entries. Each is copied from another replica.
    pub damaged_parts: BTreeSet<(ShardId, u64)>,
    /// Those of `damaged_parts` that have only had read errors, which may end.
    pub unreadable_parts: BTreeSet<(ShardId, u64)>,
    /// Shards that apply entries and serve no client until their restore ends. They are only reported.
    pub restoring_shards: Vec<ShardId>,
    /// The node still serves, and is about to stop. Its report counts none of its replicas as a ready voter.
    pub is_stopping: bool,
    /// By shard, the index through which entries hold erased data, and are kept for no absent member.
    pub expired_indexes: BTreeMap<ShardId, u64>,
}

impl StateMachineHealth {
    pub(crate) fn count_damaged_parts(&self, shard: ShardId) -> usize {
        self.iter_damaged_parts(shard).count()
    }

    pub(crate) fn iter_damaged_parts(&self, shard: ShardId) -> impl Iterator<Item = u64> {
        self.damaged_parts.range((shard, 0)..=(shard, u64::MAX)).map(|(_, part)| *part)
    }
}

/// The state of all shards of a node.
///
/// Methods marked *non-blocking* run in the event loop and must not wait for a disk. The others run on worker
/// threads. A shard that was never applied to is empty, with index 0.
pub trait StateMachine: Send + Sync + 'static {
    /// *Non-blocking.* Applies consecutive entries, the first of which follows the shard's applied index.
    /// After a start that index is [`get_durable_index`](Self::get_durable_index). Reads that begin after the
    /// return must observe the entries. An error rebuilds the replica from its peers.
    fn apply(&self, shard: ShardId, entries: &[CommittedEntry]) -> Result<(), StateMachineError>;

    /// *Non-blocking.* The applied index that survives a power loss. The log is truncated up to it.
    /// It must be 0 for the shards of a new cluster, even if they hold restored data.
    fn get_durable_index(&self, shard: ShardId) -> u64;

    /// Whether any data of `shard` is stored, even unusable data. It is removed once a leader does not need it.
    fn has_stored_data(&self, shard: ShardId) -> bool {
        self.get_durable_index(shard) > 0
    }

    /// *Non-blocking.* Polled at every tick.
    fn get_health(&self) -> StateMachineHealth {
        StateMachineHealth::default()
    }

    /// *Non-blocking.* Polled at every tick, and sent to the peers. While the disk is nearly full, returns how many more
    /// bytes each part may take.
    fn get_disk_allowance(&self) -> Option<u64> {
        None
    }

    /// *Non-blocking.* Polled at every tick. Returns the disk space for entries that are committed without this node.
    fn get_usable_disk_bytes(&self) -> u64 {
        u64::MAX
    }

    /// *Non-blocking.* The size of all shards, which sizes the WAL's spare files.
    fn get_stored_bytes(&self) -> u64 {
        self.list_shard_bytes().values().sum()
    }

    /// *Non-blocking.* Polled every few ticks. The size of each shard, for placement.
    fn list_shard_bytes(&self) -> BTreeMap<ShardId, u64> {
        BTreeMap::new()
    }

    /// *Non-blocking.* Called at every tick with the led shards whose voters' disks limit their growth. The proposer
    /// enforces that, because only it knows which entries free space.
    fn set_shard_allowances(&self, _allowances: BTreeMap<ShardId, u64>) {}

    /// Makes everything applied so far durable. Called when the log has grown or the node has become idle.
    fn checkpoint(&self) -> Result<(), StateMachineError>;

    /// Captures the shard at its applied index. Later entries must not change the captured bytes.
    /// `damaged_parts` are sent with their damage. Damage in any other part fails the snapshot.
    fn open_snapshot(
        &self,
        shard: ShardId,
        damaged_parts: &[u64],
    ) -> Result<Box<dyn SnapshotSource>, StateMachineError>;

    /// Starts to stage a snapshot from offset 0. Dropping the sink leaves the shard unchanged, except that
    /// the parts that it deleted to make room are damaged.
    fn receive_snapshot(&self, shard: ShardId) -> Result<Box<dyn SnapshotSink>, StateMachineError>;

    /// Returns `false` only if the shard has no copy of `part`, intact or not.
    fn has_part(&self, _shard: ShardId, _part: u64) -> bool {
        true
    }

    /// As [`open_snapshot`](Self::open_snapshot), for one part. It fails unless the part is intact.
    fn open_part(&self, shard: ShardId, part: u64) -> Result<Box<dyn SnapshotSource>, StateMachineError> {
        Err(format!("shard {shard} has no part {part}").into())
    }

    /// Starts to stage a copy of a damaged part. The copy's index is between the shard's applied index at this call
    /// and that at `finish`, which must apply the later entries to the copy. Entries are applied meanwhile.
    fn receive_part(&self, shard: ShardId, part: u64) -> Result<Box<dyn SnapshotSink>, StateMachineError> {
        Err(format!("shard {shard} has no part {part}").into())
    }

    /// Deletes the shard's data. The replica has moved to another node.
    fn remove_shard(&self, shard: ShardId) -> Result<(), StateMachineError>;
}

/// A snapshot as a byte stream. A transfer resumes at the receiver's offset after a lost connection.
pub trait SnapshotSource: Send {
    /// The index of the last entry that the snapshot includes.
    fn get_index(&self) -> u64;

    fn get_length(&self) -> u64;

    /// Returns between 1 and `max_length` bytes from `offset`, which is below the length and may move backward.
    fn read_chunk(&mut self, offset: u64, max_length: usize) -> Result<Bytes, StateMachineError>;
}

pub trait SnapshotSink: Send {
    /// Chunks arrive in order, each once. An I/O error of the kind [`StorageFull`](std::io::ErrorKind::StorageFull)
    /// refuses the snapshot, and the sender offers a newer one later.
    fn write_chunk(&mut self, offset: u64, data: &[u8]) -> Result<(), StateMachineError>;

    /// After a refusal: whether the snapshot would fit without this node's copy of the shard.
    fn would_fit_alone(&self) -> bool {
        false
    }

    /// Whether the chunks so far declare a part damaged of which this node's copy may be intact.
    fn would_replace_intact_part(&self) -> bool {
        false
    }

    /// Checks and syncs what was received, after the last chunk. It changes no state.
    fn verify(&mut self) -> Result<(), StateMachineError> {
        Ok(())
    }

    /// Replaces the shard atomically and durably. Its applied and durable index become the snapshot's.
    /// After an error the shard must be replaced all the same, and the next successful checkpoint makes that durable.
    fn finish(self: Box<Self>) -> Result<(), StateMachineError>;
}
