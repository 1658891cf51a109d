//! The error type of backup and restore.

use homestate_core::HouseholdId;
use homestate_storage::StorageError;

use crate::BackupId;

pub type Result<T, E = BackupError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("invalid backup location {location:?}: {cause}")]
    InvalidLocation { location: String, cause: String },
    #[error("the backup location has no complete backup{}", .0.map(|id| format!(" with id {id}")).unwrap_or_default())]
    NotFound(Option<BackupId>),
    #[error("the backup store failed: {0}")]
    ObjectStore(#[from] object_store::Error),
    /// A backup object is damaged, or the node's own storage failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Core(#[from] homestate_core::Error),
    #[error("cannot restore household {household}: {cause}")]
    Restore { household: HouseholdId, cause: String },
    /// Repeating the step, on the shard's current leader, continues it.
    #[error("the step for shard {shard} was interrupted: {cause}")]
    Interrupted { shard: u32, cause: String },
    #[error("backup {id} cannot be changed, because backup {newest_id} is complete")]
    Superseded { id: BackupId, newest_id: BackupId },
}

impl BackupError {
    pub(crate) fn build_interrupted(shard: u32, cause: impl std::fmt::Display) -> Self {
        Self::Interrupted { shard, cause: cause.to_string() }
    }

    pub(crate) fn build_restore(household: HouseholdId, cause: impl std::fmt::Display) -> Self {
        Self::Restore { household, cause: cause.to_string() }
    }
}
