//! A shard that this node leads, as backups and restores use it.

use std::{path::Path, sync::Arc};

use futures::FutureExt;
use homestate_backup::{BackupError, ClusterId, LedShard, RestoreGrowth, Result, ShardEntry};
use homestate_consensus::{Priority, ShardId};
use homestate_core::{HouseholdId, Position, system::SystemValue};
use homestate_storage::{ShardChange, ShardPhase, Storage};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;

use super::setting::get_cluster_id;
use crate::{Node, NodeResult, admin::ClientLease, state_machine::Entry};

/// In the cluster map: the highest term in which a recreated group of the shard has begun a restore.
#[derive(Serialize, Deserialize)]
struct RecoveryTerm(u64);

impl SystemValue for RecoveryTerm {}

/// It excludes other backups and restores of the shard on this node.
pub(crate) struct NodeShard {
    node: Arc<Node>,
    shard: ShardId,
    term: u64,
    cluster: ClusterId,
    /// `None` during a wait for the archive, which may need the shard's first backup.
    guard: parking_lot::Mutex<Option<OwnedMutexGuard<()>>>,
}

impl NodeShard {
    pub async fn acquire(node: &Arc<Node>, shard: ShardId) -> NodeResult<Self> {
        let (guard, cluster) = (Some(lock_shard(node, shard).await).into(), get_cluster_id(node).await?);
        let led_shard = Self { node: node.clone(), shard, term: node.require_led_term(shard)?, cluster, guard };
        led_shard.confirm_leadership().await?;
        Ok(led_shard)
    }

    /// Keeps the only voter of an earlier recreation, which confirms its own leadership, from claiming a generation.
    pub async fn record_recovery_term(&self) -> NodeResult<()> {
        let version = self.check_recovery_term().await?;
        self.node
            .settings
            .set_setting_unless_changed(version, &self.format_recovery_key(), &RecoveryTerm(self.term))
            .await?;
        match self.node.settings.get_setting(&self.format_recovery_key()) {
            Some(RecoveryTerm(term)) if term == self.term => Ok(()),
            _ => Err(self.build_leader_change().into()),
        }
    }

    /// Returns the version of a current cluster map that has no later term.
    async fn check_recovery_term(&self) -> NodeResult<u64> {
        let version = self.node.settings.read_cluster_map().await?.version;
        match self.node.settings.get_setting(&self.format_recovery_key()) {
            Some(RecoveryTerm(term)) if term > self.term => Err(self.build_leader_change().into()),
            _ => Ok(version),
        }
    }

    fn format_recovery_key(&self) -> String {
        format!("recovery_term/{}", self.shard)
    }

    fn build_leader_change(&self) -> BackupError {
        self.build_interruption("its leader has changed")
    }
}

async fn lock_shard(node: &Node, shard: ShardId) -> OwnedMutexGuard<()> {
    let lock = node.archive.shard_locks.lock().entry(shard).or_default().clone();
    lock.lock_owned().await
}

impl LedShard for NodeShard {
    fn get_shard(&self) -> u32 {
        self.shard
    }

    fn get_cluster_id(&self) -> ClusterId {
        self.cluster
    }

    fn get_storage(&self) -> &Storage {
        &self.node.storage
    }

    fn get_spool_directory(&self) -> &Path {
        &self.node.config.data_directory
    }

    fn get_time_ms(&self) -> Result<i64> {
        self.node.get_time_ms(self.shard).map_err(|error| self.build_interruption(error))
    }

    fn is_clock_unconfirmed(&self) -> bool {
        self.node.consensus.may_cluster_time_be_behind()
    }

    async fn confirm_leadership(&self) -> Result<()> {
        self.node.consensus.read_barrier(self.shard, self.term).await.map_err(|error| self.build_interruption(error))
    }

    async fn commit_entry(&self, entry: ShardEntry) -> Result<()> {
        if matches!(entry, ShardEntry::Change(ShardChange::ReserveGeneration(_)))
            && matches!(
                self.node.storage.get_shard_status(self.shard).phase,
                ShardPhase::RolledBack | ShardPhase::Restoring { is_rolled_back: true }
            )
        {
            if let Err(error) = self.check_recovery_term().await {
                tracing::warn!(shard = self.shard, %error, "not claiming a generation");
                return Err(self.build_interruption(error));
            }
            // The only voter of the metadata group confirms its own map.
            if ClientLease::get_current().has_expired() {
                tracing::warn!(shard = self.shard, "ending a restore step that its client no longer polls");
                return Err(self.build_interruption("its client has not polled it recently"));
            }
        }
        let begins_restore = matches!(entry, ShardEntry::Change(ShardChange::BeginRestore(_)));
        let records_progress = matches!(entry, ShardEntry::Change(ShardChange::RecordProgress(..)));
        let entry = match entry {
            ShardEntry::Append(household, append) => Entry::Append { household, append },
            ShardEntry::Restore(entries) => Entry::RestoreBatch(entries),
            ShardEntry::Change(change) => Entry::ChangeShard(change),
        };
        let result = self.node.consensus.propose(self.shard, self.term, entry.encode(), Priority::Bulk).await;
        if records_progress {
            self.node.archive.progress.send_replace(());
            self.node.archive.request_flush();
        }
        if begins_restore {
            let households = self.node.households.list_active().into_iter().filter(|id| id.shard == self.shard);
            households.for_each(|household| self.node.households.stop_driver(household));
        }
        result.map(drop).map_err(|error| self.build_interruption(error))
    }

    async fn claim_disk_space(&self, growth: RestoreGrowth) -> Result<()> {
        let is_serving = self.node.storage.get_shard_status(self.shard).phase == ShardPhase::Serving;
        let result = self.node.disk_reserve.claim_for_restore(growth, is_serving).await;
        result.map_err(|resource| BackupError::NoSpace { shard: self.shard, resource })
    }

    async fn wait_for_repair(&self, household: HouseholdId) -> Result<bool> {
        self.node.wait_for_repair(household).await.map_err(|error| self.build_interruption(error))
    }

    async fn wait_until_archived(&self, household: HouseholdId, position: Position) -> Result<()> {
        let mut led_shards = self.node.consensus.watch_led_shards();
        let wait = async {
            if self.node.wait_until_archived(household, position).now_or_never().is_none() {
                *self.guard.lock() = None;
                self.node.wait_until_archived(household, position).await;
                let guard = lock_shard(&self.node, self.shard).await;
                *self.guard.lock() = Some(guard);
            }
        };
        tokio::select! {
            () = wait => Ok(()),
            _ = led_shards.wait_for(|led| led.get(&self.shard) != Some(&self.term)) => Err(self.build_leader_change()),
        }
    }
}
