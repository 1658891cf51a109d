//! The operator's fleet-wide settings. They are records of the cluster map, which every node holds.

use std::{sync::Arc, time::Duration};

use homestate_consensus::{Clock, ClusterChange, ClusterMap, CommandId, Consensus, NodeStatus, SettingsDigest};
use homestate_core::{escrow::Directive, system};
use tokio::sync::watch;

use crate::{Node, NodeError, NodeId, NodeResult};

pub(crate) const DIRECTIVE_RECORD: &str = "directive";
pub(crate) const OUTBOX_PAUSED_RECORD: &str = "outbox_paused";
/// Below the timeout of a client's attempt, so that the client has time for a node that reaches the metadata group.
const MAP_READ_TIMEOUT: Duration = Duration::from_secs(4);
const PROPAGATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A node whose syncs take this long is awaited only as part of a quorum, so that it fails no command.
const SLOW_SYNC_MS: u64 = 500;

#[derive(Clone)]
pub(crate) struct Settings {
    consensus: Consensus,
    clock: Arc<dyn Clock>,
    /// Of the settings in this node's configuration that must be equal on all nodes.
    pub digest: watch::Sender<SettingsDigest>,
}

impl Settings {
    pub fn new(consensus: Consensus, clock: Arc<dyn Clock>, digest: SettingsDigest) -> Self {
        Self { consensus, clock, digest: watch::Sender::new(digest) }
    }

    pub fn has_different_settings(&self) -> bool {
        self.consensus.get_cluster_map().get_settings_digest() != *self.digest.borrow()
    }

    pub fn get_directive(&self) -> Option<Directive> {
        self.get_setting(DIRECTIVE_RECORD)
    }

    /// This node's map must be at least that of `command`.
    pub async fn set_escrow_revoked(&self, command: CommandId, is_escrow_revoked: bool) -> NodeResult<()> {
        // The clock keeps generations growing in a cluster that was restored from a backup.
        let previous = self.get_directive().unwrap_or_default();
        let generation = self.clock.get_wall_time_ms().max(previous.generation + 1);
        self.enforce_setting(command, DIRECTIVE_RECORD, &Directive { generation, is_escrow_revoked }).await
    }

    pub fn is_outbox_paused_by_operator(&self) -> bool {
        self.get_setting(OUTBOX_PAUSED_RECORD).unwrap_or(false)
    }

    pub async fn set_outbox_paused(&self, command: CommandId, is_paused: bool) -> NodeResult<()> {
        self.enforce_setting(command, OUTBOX_PAUSED_RECORD, &is_paused).await
    }

    pub fn get_setting<T: system::SystemValue>(&self, key: &str) -> Option<T> {
        let value = system::decode_value(self.consensus.get_cluster_map().records.get(key)?);
        value.inspect_err(|error| tracing::error!(key, %error, "cannot decode a cluster setting")).ok()
    }

    pub async fn set_setting(&self, key: &str, value: &impl system::SystemValue) -> NodeResult<()> {
        self.change_cluster(build_record_change(key, value)?).await
    }

    /// Keeps the value of a command that has changed the setting since `map_version`.
    pub async fn set_setting_unless_changed(
        &self,
        map_version: u64,
        key: &str,
        value: &impl system::SystemValue,
    ) -> NodeResult<()> {
        let (condition, change) = (CommandId { id: rand::random(), map_version }, build_record_change(key, value)?);
        match self.change_cluster(ClusterChange::Command(condition, change.into())).await {
            Err(NodeError::Conflict(_)) => self.change_cluster(ClusterChange::Read).await,
            result => result,
        }
    }

    pub async fn enforce_setting(
        &self,
        command: CommandId,
        key: &str,
        value: &impl system::SystemValue,
    ) -> NodeResult<()> {
        self.commit_change(ClusterChange::Command(command, build_record_change(key, value)?.into()), true).await
    }

    /// Returns a map with every change that was committed before this call.
    pub async fn read_cluster_map(&self) -> NodeResult<Arc<ClusterMap>> {
        let result = tokio::time::timeout(MAP_READ_TIMEOUT, self.consensus.change_cluster(ClusterChange::Read)).await;
        Ok(result.map_err(|_| NodeError::from_unavailable("timed out waiting for the metadata group"))??)
    }

    /// Returns when `change` is committed and every node that is up and has a working disk has stored it.
    pub async fn change_cluster(&self, change: ClusterChange) -> NodeResult<()> {
        self.commit_change(change, false).await
    }

    /// With `needs_every_shard`, it also waits until no shard can have a leader without `change`.
    pub async fn commit_change(&self, change: ClusterChange, needs_every_shard: bool) -> NodeResult<()> {
        self.propagate_change(change, needs_every_shard).await.map(drop)
    }

    /// As [`Self::commit_change`]. Returns the nodes that are not known to have `change`.
    pub async fn propagate_change(&self, change: ClusterChange, needs_every_shard: bool) -> NodeResult<Vec<NodeId>> {
        let version = self.consensus.change_cluster(change).await?.version;
        let deadline = tokio::time::Instant::now() + PROPAGATION_TIMEOUT;
        loop {
            let status = self.consensus.get_cluster_status().await?;
            let is_behind =
                |node: &&NodeStatus| node.up && node.map_version < version && node.sync_latency_ms < SLOW_SYNC_MS;
            let nodes: Vec<_> = status.nodes.iter().filter(is_behind).map(|node| node.id).collect();
            let is_unconfirmed = |shard: &u32| needs_every_shard && status.min_map_versions[*shard as usize] < version;
            let shards: Vec<_> = (0..status.shard_count).filter(is_unconfirmed).collect();
            let cause = match (nodes.is_empty(), shards.is_empty()) {
                (true, true) => {
                    let unreached = status.nodes.iter().filter(|node| !node.up || node.map_version < version);
                    return Ok(unreached.map(|node| node.id).collect());
                }
                (false, true) => format!("has not reached nodes {nodes:?}"),
                (_, false) => format!(
                    "applies on the reachable nodes, but shards {shards:?} have no reachable quorum and may run without \
                     it; repeat the command when they are back or restored"
                ),
            };
            if tokio::time::Instant::now() >= deadline {
                return Err(NodeError::Unavailable(format!("the change is committed and {cause}")));
            }
            tokio::time::sleep(PROPAGATION_POLL_INTERVAL).await;
        }
    }
}

pub(crate) fn build_record_change(key: &str, value: &impl system::SystemValue) -> NodeResult<ClusterChange> {
    Ok(ClusterChange::SetRecord { key: key.to_owned(), value: Some(system::encode_value(value)?.into()) })
}

/// Pushes each new directive to the active households. The others apply it when they next start.
pub(crate) async fn push_directives(node: Arc<Node>) {
    let (mut maps, mut directive) = (node.consensus.watch_cluster_map(), node.settings.get_directive());
    while maps.changed().await.is_ok() {
        if std::mem::replace(&mut directive, node.settings.get_directive()) != directive {
            node.households.reevaluate_households().await;
        }
    }
}
