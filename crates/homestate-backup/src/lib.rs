//! Online incremental backup of household logs to a directory or an S3-compatible store.
//!
//! A backup follows each household as a device does: it stores the records after the previous
//! backup's cursor, then the live positions and the actor table at the new head. It therefore does
//! not depend on which replica took the previous one, or on how that replica has compacted.
//!
//! | Object | Holds |
//! |---|---|
//! | `data/<backup>/<household>/<name>` | records, or a household's state at its head |
//! | `shards/<backup>/<shard>` | each household's head and the names of its data objects |
//! | `backups/<backup>` | the [`BackupSummary`]. A backup without one is incomplete |
//!
//! Objects are immutable, versioned and checksummed. Later backups share earlier data objects.

mod backup;
mod error;
mod repository;
mod restore;

pub use self::{
    backup::BackupReport,
    error::{BackupError, Result},
    repository::{BackupId, BackupSummary, Repository},
    restore::{RestoreReport, RestoreTarget},
};
