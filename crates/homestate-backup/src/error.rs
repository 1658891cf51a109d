//! The error type of backup and restore.

use homestate_core::{HouseholdId, restore::Generation};
use homestate_storage::StorageError;

use crate::{BackupId, ClusterId, RegisterRefusal};

pub type Result<T, E = BackupError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("invalid backup location {location:?}: {cause}")]
    InvalidLocation { location: String, cause: String },
    #[error("the backup location has no complete backup{}", .0.map(|id| format!(" with id {id}")).unwrap_or_default())]
    NotFound(Option<BackupId>),
    #[error("the backup location has no household {0}")]
    UnknownHousehold(HouseholdId),
    #[error(
        "household {0} was damaged when it was backed up here; `cluster restore --household` may find it in an earlier \
         backup or at an earlier location, and --allow-gaps restores the others"
    )]
    DamagedHousehold(HouseholdId),
    #[error(
        "household {0} is damaged on the shard's only replica, and has no intact backup; name one with --location or \
         --backup, or discard the household with --allow-gaps"
    )]
    DamagedReplica(HouseholdId),
    #[error("the backup location has no backup of shard {shard} that was finished by Unix time {time_ms} ms")]
    TooEarly { shard: u32, time_ms: u64 },
    #[error(
        "the backup location has no backup of shard {0}; run `cluster backup` if the shard is available, restore it from \
         another location, or restore without it by --allow-gaps"
    )]
    MissingShard(u32),
    #[error("{0}; restore from a location that has the rest, or accept the loss with --allow-gaps")]
    OutdatedBackup(String),
    #[error(
        "an earlier restore brought household {0} back without some of this location's writes; empty every disk and \
         restore again, or accept the loss with --allow-gaps"
    )]
    OutdatedHousehold(HouseholdId),
    #[error(
        "household {0} was created again before this restore, and has accepted writes; empty every disk and restore \
         again, or keep it and give up this location's writes with --allow-gaps"
    )]
    RecreatedHousehold(HouseholdId),
    #[error(
        "the backup location has no exact state of household {household} at Unix time {time_ms} ms: its archive was \
         stopped or behind, the commit times are lost, or a device has not reported since a restore; choose another \
         time, such as {base_time_ms} for the preceding backup"
    )]
    InexactTime { household: HouseholdId, time_ms: u64, base_time_ms: u64 },
    #[error(
        "neither the cluster nor a location has the end of this log of household {0}, so an export could return \
         erased values; `cluster restore --household --allow-gaps` accepts that"
    )]
    UnknownErasures(HouseholdId),
    #[error("the backup store failed: {0}")]
    ObjectStore(#[from] object_store::Error),
    #[error("the backup object {object} is missing or damaged: {cause}")]
    Damaged { object: String, cause: String },
    #[error("the archive has a gap in household {household}: {cause}")]
    Gap { household: HouseholdId, cause: String },
    /// The node's own storage failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Core(#[from] homestate_core::Error),
    #[error("cannot use a temporary file: {0}")]
    Spool(#[from] std::io::Error),
    #[error(
        "the replicas of shard {shard} lack {resource} for the restore, beside their reserve; make room, and repeat the \
         command"
    )]
    NoSpace { shard: u32, resource: &'static str },
    /// Repeating the step, on the shard's current leader, continues it.
    #[error("the step for shard {shard} was interrupted: {cause}")]
    Interrupted { shard: u32, cause: String },
    #[error(
        "the location holds the backups of another cluster{}; run `cluster restore` if this cluster replaces it, or \
         use another location",
        .0.map(|id| format!(" ({id:016x})")).unwrap_or_default()
    )]
    ForeignCluster(Option<ClusterId>),
    #[error("shard {shard} was restored elsewhere as generation {}, so this copy may not use the location", .generation.0)]
    Fenced { shard: u32, generation: Generation },
    #[error(transparent)]
    Register(#[from] RegisterRefusal),
}

impl BackupError {
    /// Reports whether the runtime's shutdown has ended the operation.
    pub fn is_cancelled(&self) -> bool {
        matches!(self, Self::ObjectStore(object_store::Error::JoinError { source }) if source.is_cancelled())
    }

    pub(crate) fn build_interrupted(shard: u32, cause: impl std::fmt::Display) -> Self {
        Self::Interrupted { shard, cause: cause.to_string() }
    }

    pub(crate) fn build_damaged(object: &str, cause: impl std::fmt::Display) -> Self {
        Self::Damaged { object: object.to_owned(), cause: cause.to_string() }
    }
}

/// Turns a missing or damaged object into `None`.
pub(crate) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error @ BackupError::Damaged { .. }) => {
            tracing::warn!(%error, "continuing without a backup object");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// The node's log has the gaps of a shard beyond these.
const MAX_DESCRIBED_GAP_COUNT: usize = 16;

/// What a replay has skipped because it is missing or damaged.
#[derive(Clone, Debug)]
pub(crate) struct Gaps {
    pub is_allowed: bool,
    pub descriptions: Vec<String>,
}

impl Gaps {
    pub fn new(is_allowed: bool) -> Self {
        Self { is_allowed, descriptions: Vec::new() }
    }

    /// Records `error` if it is a gap and gaps are allowed, and otherwise returns it.
    pub fn tolerate_error(&mut self, error: BackupError) -> Result<()> {
        let description = match &error {
            BackupError::MissingShard(shard) if self.is_allowed => {
                format!("the location has no backup of shard {shard}")
            }
            BackupError::DamagedHousehold(household) if self.is_allowed => {
                format!("household {household} was damaged when it was backed up")
            }
            BackupError::DamagedReplica(household) if self.is_allowed => {
                format!("household {household} was damaged on the shard's only replica")
            }
            BackupError::OutdatedHousehold(household) if self.is_allowed => {
                format!("household {household} was restored earlier, without some of this location's writes")
            }
            BackupError::RecreatedHousehold(household) if self.is_allowed => {
                format!("household {household} was created again, and has none of this location's writes")
            }
            BackupError::OutdatedBackup(description) if self.is_allowed => description.clone(),
            BackupError::Damaged { .. } | BackupError::Gap { .. } if self.is_allowed => error.to_string(),
            _ => return Err(error),
        };
        tracing::warn!(description, "continuing past a gap");
        self.descriptions.push(description);
        self.descriptions.truncate(MAX_DESCRIBED_GAP_COUNT);
        Ok(())
    }

    pub fn tolerate_result<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        result.map(Some).or_else(|error| self.tolerate_error(error).map(|()| None))
    }
}
