//! The public handle. The driver behind it is not connected yet: `start` returns an error.
#![allow(unused_variables)]

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use bytes::Bytes;
use tokio::sync::watch;

use super::{Config, FaultInjection};
use crate::{
    ClusterChange, ClusterMap, ClusterStatus, Error, Leader, NodeId, NodeReport, Priority, Result, ShardId,
    StateMachine,
};

/// A cloneable handle to this node's Raft groups.
#[derive(Clone)]
pub struct Consensus(Infallible);

impl Consensus {
    /// Opens the WAL, which blocks, and starts the Raft and WAL threads. It needs no Tokio runtime.
    pub fn start(config: Config, state_machine: Arc<dyn StateMachine>) -> Result<Self> {
        Err(Error::InvalidConfig(format!("the driver is not implemented (limit {})", crate::options::MAX_ENTRY_BYTES)))
    }

    pub fn get_node_id(&self) -> NodeId {
        match self.0 {}
    }

    /// Appends `data` if this node leads `shard` in `term`. Resolves to the entry's index once it is committed and
    /// [`StateMachine::apply`] has returned. Dropping the future does not cancel the entry.
    pub async fn propose(&self, shard: ShardId, term: u64, data: Bytes, priority: Priority) -> Result<u64> {
        match self.0 {}
    }

    /// Resolves once a quorum has confirmed, after this call, that this node leads `shard` in `term`, and every
    /// entry committed before the call is applied. Concurrent barriers share one round trip.
    pub async fn read_barrier(&self, shard: ShardId, term: u64) -> Result<()> {
        match self.0 {}
    }

    /// The data shards that this node leads, with their terms. A shard appears only after all entries of earlier
    /// terms are applied.
    pub fn watch_led_shards(&self) -> watch::Receiver<BTreeMap<ShardId, u64>> {
        match self.0 {}
    }

    /// The known leader of any shard. It names this node under the condition of
    /// [`watch_led_shards`](Self::watch_led_shards), and becomes `None` when the leader is found unreachable.
    /// For a shard with no replica here it is a hint, which [`find_leader`](Self::find_leader) refreshes.
    pub fn watch_leader(&self, shard: ShardId) -> watch::Receiver<Option<Leader>> {
        match self.0 {}
    }

    /// The current value of [`watch_leader`](Self::watch_leader).
    pub fn get_leader(&self, shard: ShardId) -> Option<Leader> {
        match self.0 {}
    }

    /// Asks the shard's replicas until one answers that it is the leader, for at most 5 seconds.
    /// Call it when there is no hint, or the hinted node failed.
    pub async fn find_leader(&self, shard: ShardId) -> Result<Leader> {
        match self.0 {}
    }

    /// The median wall clock of the shard's voters, in Unix milliseconds, or `None` if the shard has no replica
    /// here or fewer than a majority of clocks are known. It never decreases on this node; another leader's
    /// value can be lower, so the state machine must keep its own maximum.
    pub fn get_median_time_ms(&self, shard: ShardId) -> Option<u64> {
        match self.0 {}
    }

    pub fn get_cluster_map(&self) -> Arc<ClusterMap> {
        match self.0 {}
    }

    pub fn watch_cluster_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        match self.0 {}
    }

    /// Commits `change` in the metadata group, from any node, and returns a map that includes it.
    pub async fn change_cluster(&self, change: ClusterChange) -> Result<Arc<ClusterMap>> {
        match self.0 {}
    }

    /// The state of this node's replicas.
    pub async fn get_node_report(&self) -> Result<NodeReport> {
        match self.0 {}
    }

    /// Collects a report from every node. A node that is silent for a second is down.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        match self.0 {}
    }

    /// Starts to hand the leadership of `shard` to the voter on `node`. Leadership later returns to the
    /// preferred node.
    pub async fn transfer_leadership(&self, shard: ShardId, node: NodeId) -> Result<()> {
        match self.0 {}
    }

    /// The operator's assertion that this node's disk is neither old nor empty. Its recovering replicas stop
    /// waiting for unreachable voters. Returns their shards. A wrong assertion can lose committed entries.
    pub async fn confirm_disk(&self) -> Result<Vec<ShardId>> {
        match self.0 {}
    }

    pub fn set_faults(&self, faults: FaultInjection) {
        match self.0 {}
    }

    /// Hands over every leadership, for at most 2 seconds, and then stops.
    pub async fn shut_down(&self) {
        match self.0 {}
    }

    /// Stops at once, as a crash would. The WAL and the listener are closed when it resolves.
    pub async fn stop(&self) {
        match self.0 {}
    }

    /// Resolves when consensus has stopped, by request or by a fatal error.
    pub async fn wait_until_stopped(&self) {
        match self.0 {}
    }
}
