//! A node's household logs on disk.
//!
//! Each household is a directory of append-only or immutable files:
//!
//! | File | Holds |
//! |---|---|
//! | tail (`.log`) | the newest records, as they were applied, not indexed |
//! | segment (`.log`) | a former tail, or the output of a compaction |
//! | run (`.index`) | sorted keys and actors for a range of positions; a deferred run has only filters of the user keys |
//! | manifest (`.manifest`) | the segments, the runs, the epochs and the compaction horizon |
//!
//! One `catalog` file per node is the only commit point. It names each household's manifest and
//! tail length, and each shard's applied Raft index. Whatever it does not name is ignored after a
//! restart and replayed from the Raft log. Damage to what it names is [`StorageError::Corrupt`].
//!
//! [`Storage::apply`] only queues records in memory. A background thread writes them and takes
//! checkpoints. Two more run at low priority: one indexes and compacts, and one verifies the files.

mod background;
mod blocking;
mod cache;
mod checkpoint;
mod deleted_logs;
mod disk_space;
mod erasure;
mod error;
mod event_log;
mod format;
mod household;
mod idle_checks;
mod index;
mod lost_catalog;
mod maintenance;
mod options;
mod outbox_index;
mod reader;
mod repair;
mod restore;
mod scrub;
mod shard_record;
mod small_tails;
mod snapshot;
mod storage;
mod writeback;

pub use self::{
    blocking::RunBlocking,
    disk_space::{FreeInodes, FreeSpace},
    error::{Result, StorageError},
    event_log::{EventLog, StoredEvent, is_event_segment},
    format::{FORMAT_VERSION, decode_document, decode_versioned_document, encode_document, encode_versioned_document},
    idle_checks::IdleCheck,
    options::StorageOptions,
    outbox_index::OutboxCandidates,
    reader::{HouseholdHandle, HouseholdReader, OmittedValue},
    repair::HouseholdRepair,
    restore::{RestoreEntry, RestoreStep},
    shard_record::{ArchiveSession, ArchivedSet, ShardChange, ShardPhase, ShardStatus, StreamLengths, Unarchived},
    snapshot::{ShardExport, ShardImport},
    storage::Storage,
};
