//! What a cluster stores about its archive.

use homestate_core::system::SystemValue;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, LineageId, RegisterRefusal, Registrant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchivePhase {
    /// The first backup is incomplete. Each shard waits for the archive from its own upload on.
    Starting,
    /// A restore is incomplete. It starts each shard's archive, and backups and new households are refused.
    Restoring,
    /// A shard without an archive, such as a new one, starts it by itself.
    Running,
    Stopped,
    /// As `Starting`, after a move. No answer or webhook leaves, so the previous location has all that was confirmed.
    Moving,
    /// Another cluster has claimed the location. It is final.
    Replaced,
    /// As `Restoring` for a drill, whose location is the source. Nothing is written there.
    RestoringDrill,
    /// The cluster refuses devices, webhooks and backups. It is final.
    Drill,
}

impl ArchivePhase {
    /// Reports whether the cluster writes to the location.
    pub fn is_archiving(self) -> bool {
        matches!(self, Self::Starting | Self::Restoring | Self::Running | Self::Moving)
    }

    /// Reports whether a shard waits for the archive even before its own upload.
    pub fn blocks_unarchived_shards(self) -> bool {
        matches!(self, Self::Running | Self::Moving | Self::Replaced)
    }

    /// Reports whether an archived change may be confirmed.
    pub fn allows_confirmation(self) -> bool {
        !matches!(self, Self::Moving | Self::Replaced)
    }

    pub fn is_restoring(self) -> bool {
        matches!(self, Self::Restoring | Self::RestoringDrill)
    }

    pub fn is_drill(self) -> bool {
        matches!(self, Self::RestoringDrill | Self::Drill)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveSetting {
    /// Greater than that of every earlier archive of the cluster.
    pub id: u64,
    pub location: String,
    pub phase: ArchivePhase,
}

impl SystemValue for ArchiveSetting {}

impl ArchiveSetting {
    pub fn with_phase(&self, phase: ArchivePhase) -> Self {
        Self { phase, ..self.clone() }
    }

    pub fn has_location(&self, location: &str) -> bool {
        self.location.trim_end_matches('/') == location.trim_end_matches('/')
    }
}

/// The part of a cluster map on which the [procedures](crate::procedures) decide.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterArchive {
    pub cluster_id: ClusterId,
    pub lineage_id: LineageId,
    /// `None` until the first backup or restore.
    pub setting: Option<ArchiveSetting>,
}

impl ClusterArchive {
    pub fn get_registrant(&self) -> Registrant {
        Registrant { cluster_id: self.cluster_id, lineage_id: self.lineage_id }
    }

    pub fn get_running(&self) -> Option<&ArchiveSetting> {
        self.setting.as_ref().filter(|setting| setting.phase.is_archiving())
    }

    pub(crate) fn get_min_next_id(&self, now_ms: u64) -> u64 {
        now_ms.max(self.setting.as_ref().map_or(1, |setting| setting.id + 1))
    }

    /// Fails if the cluster is in a phase that no command ends.
    pub fn check_not_final(&self) -> Result<(), RegisterRefusal> {
        match self.setting.as_ref().map(|setting| setting.phase) {
            Some(ArchivePhase::Replaced) => Err(RegisterRefusal::Replaced),
            Some(phase) if phase.is_drill() => Err(RegisterRefusal::Drill),
            _ => Ok(()),
        }
    }

    /// Fails unless the cluster may start, stop or move its archive.
    pub fn check_changeable(&self) -> Result<(), RegisterRefusal> {
        self.check_not_final()?;
        match self.setting.as_ref().filter(|setting| setting.phase.is_restoring()) {
            Some(_) => Err(RegisterRefusal::Restoring),
            None => Ok(()),
        }
    }
}
