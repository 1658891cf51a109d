//! Backups and the continuous archive of household logs, in a directory or an S3-compatible store.
//!
//! Both follow each household as a device does: they store the records after a position, and the live positions and
//! the actor table if compaction has left gaps. So neither depends on which replica wrote the previous part.
//!
//! The unit is the shard. Its state is its newest manifest, plus what the nodes' streams have gained since.
//!
//! | Object under `homestate-v2/` | Holds |
//! |---|---|
//! | `register/<number>` | a [`RegisterRecord`]. The last one says which cluster archives here |
//! | `owners/<number>` | the id of a cluster. Only the last one may back up and prune here |
//! | `backups/<backup>` | a [`BackupSummary`]: the cluster's settings and each shard's manifest |
//! | `archives/<archive>` | the summary that a restore uses until the first backup is complete |
//! | `settings/<owner number>-<version>` | the cluster's settings, whenever they change |
//! | `shards/<shard>/manifests/<generation>-<sequence>` | the shard's index and packs, and the deletions |
//! | `shards/<shard>/indexes/<sequence>-<random>` | each household's head, and its ranges of the packs |
//! | `shards/<shard>/data/<sequence>-<random>` | a pack: records and states of one or more households |
//! | `shards/<shard>/scrubs/<time>` | nothing: the packs of a large shard were intact at that Unix time |
//! | `shards/<shard>/generations/<generation>` | the claim of one restore |
//! | `shards/<shard>/streams/<archive>-<generation>-<stream>-<sequence>` | the shard joined the stream there; the lengths of its earlier streams |
//! | `witnesses/<shard>/streams/...` | a copy of that registration |
//! | `witnesses/<shard>/generations/<generation>` | nothing: the generation has a manifest |
//! | `streams/<stream>/<sequence>` | a segment of one node's stream, or a fence |
//! | `stream-lengths/<stream>` | the stream's length, which covers every segment that counts as archived |
//! | `leases/<milliseconds>` | nothing: a restore waits this long for webhooks that are about to leave |
//! | `pings/<cluster>` | nothing: the cluster deletes it to show that it is running |
//! | `replacements/<cluster>`, `restore-locations/<cluster>` | from release 0.3.0: a restore has replaced the cluster |
//! | `stopped/<archive>` | nothing: the register has closed that archive |
//! | `successors/<archive>` | the location of the cluster's next archive |
//! | `coverage/<archive>-<time>-<random>` | the shards that the stopped archive has through that Unix time |
//!
//! Objects are versioned, checksummed and, except for the lengths, immutable. Later backups share earlier packs and indexes.

mod backup;
mod batches;
mod catalog;
mod collect;
mod compaction;
mod coverage;
mod directory;
mod erasures;
mod error;
mod export;
mod exported_items;
mod generations;
mod history;
mod image;
mod layout;
mod legacy;
mod length;
mod manifest;
mod mount_probe;
mod packs;
pub mod procedures;
mod prune;
mod rebuild;
mod register;
mod register_store;
mod replay;
mod repository;
mod restore;
mod schedule;
mod scrub;
mod segment;
mod setting;
mod shard;
mod sorted_versions;
mod spool;
mod store_failure;
mod stream;
mod upload;
mod witness;

pub use self::{
    backup::back_up_shard,
    collect::{Collector, Flush},
    coverage::write_coverage,
    directory::FULL_LOCATION_CAUSE,
    erasures::ErasureRecords,
    error::{BackupError, Result},
    export::export_household,
    export::{CurrentLog, ExportContext},
    exported_items::ExportedItems,
    generations::check_generation,
    layout::{BackupId, BackupSummary, ClusterId},
    legacy::sample_legacy_households,
    prune::list_unrestored_households,
    prune::prune_backups,
    prune::prune_verified_backups,
    register::{ArchiveState, LineageId, Register, RegisterRecord, RegisterRefusal, Registrant, RestoreDecision},
    replay::verify_shard,
    replay::{ReplayOptions, VerifyReport},
    repository::Repository,
    restore::check_shard_restore,
    restore::restore_household,
    restore::restore_shard,
    restore::{RestoreReport, SourceKind, finish_restore, restore_from_replica},
    schedule::FlushSchedule,
    segment::UNKNOWN_TIME_MS,
    setting::{ArchivePhase, ArchiveSetting, ClusterArchive},
    shard::{LedShard, RestoreGrowth, ShardEntry},
    stream::{StreamWriter, WriteOutcome},
};
