//! What a backup or a restore needs from the leader of a shard.

use std::path::Path;

use homestate_core::{HouseholdId, Position, record::Append};
use homestate_storage::{RestoreEntry, ShardChange, Storage};

use crate::{BackupError, ClusterId, Result};

#[derive(Clone, Debug)]
pub enum ShardEntry {
    Append(HouseholdId, Append),
    Restore(Vec<(HouseholdId, RestoreEntry)>),
    Change(ShardChange),
}

/// What one Raft entry of a restore adds to each replica.
#[derive(Clone, Copy, Debug)]
pub struct RestoreGrowth {
    /// The household of the entry's first step.
    pub household: HouseholdId,
    pub byte_count: u64,
    pub new_household_count: u64,
}

/// A shard on its leader, in one term. An error means that the term has ended.
pub trait LedShard: Sync {
    fn get_shard(&self) -> u32;

    fn get_cluster_id(&self) -> ClusterId;

    fn get_storage(&self) -> &Storage;

    /// Returns a directory for temporary files.
    fn get_spool_directory(&self) -> &Path;

    /// Returns the shard's clock.
    fn get_time_ms(&self) -> Result<i64>;

    /// Reports whether the shard's clock may lack a downtime. Call it before [`Self::get_time_ms`].
    fn is_clock_unconfirmed(&self) -> bool {
        false
    }

    /// Resolves once this node has applied every entry that was committed before the call.
    fn confirm_leadership(&self) -> impl Future<Output = Result<()>> + Send;

    /// Resolves once `entry` is committed and applied on this node.
    fn commit_entry(&self, entry: ShardEntry) -> impl Future<Output = Result<()>> + Send;

    /// Resolves once the replicas have room for `growth`, or fails with [`BackupError::NoSpace`].
    fn claim_disk_space(&self, _growth: RestoreGrowth) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// Resolves once the archive has the deletion of `household`, if any, and its log through `position`.
    fn wait_until_archived(
        &self,
        household: HouseholdId,
        position: Position,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Resolves to `true` once this replica's `household` is no longer damaged, and to `false` if no replica repairs it.
    fn wait_for_repair(&self, _household: HouseholdId) -> impl Future<Output = Result<bool>> + Send {
        async { Ok(false) }
    }

    fn build_interruption(&self, cause: impl std::fmt::Display) -> BackupError {
        BackupError::build_interrupted(self.get_shard(), cause)
    }
}
