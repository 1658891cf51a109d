//! The operator's replacement of a node, with a power loss at the moment at which the status first calls it done.

use anyhow::{Result, ensure};
use homestate_consensus::{
    ClusterChange, ClusterStatus, NodeId, NodeState, NodeStatus, node::Request, simulation::build_node_info,
};
use rand::Rng as _;

use super::{scenario::Scenario, storage::choose_node};

const TIMEOUT_MS: u64 = 150_000;
const POLL_INTERVAL_MS: u64 = 10;
const REPEAT_INTERVAL_MS: u64 = 1_000;
/// Above the ids that faults add.
const NEW_NODE: NodeId = 10;

impl Scenario {
    /// Repeats `change` at random nodes until `is_done`.
    fn change_cluster(&mut self, change: ClusterChange, is_done: impl Fn(&ClusterStatus) -> bool) -> Result<()> {
        let start_ms = self.cloud.now_ms;
        loop {
            let (world, elapsed_ms) = (&mut self.cloud.cluster.world, self.cloud.now_ms - start_ms);
            if is_done(&world.get_status()) {
                return Ok(());
            }
            ensure!(elapsed_ms < TIMEOUT_MS, "{change:?} did not finish: {:?}", world.get_status());
            if elapsed_ms.is_multiple_of(REPEAT_INTERVAL_MS) {
                let recipient = choose_node(world);
                world.submit_request(recipient, Request::ChangeCluster(change.clone()));
                // A drain that was requested during the faults may have taken the spare node.
                let is_refused = matches!(change, ClusterChange::DrainNode(node) if world.map.nodes[&node].state == NodeState::Active);
                if is_refused && elapsed_ms > 0 {
                    let map = world.map.clone();
                    for (&node, _) in map.nodes.iter().filter(|(_, record)| record.state == NodeState::Draining) {
                        world.submit_request(
                            recipient,
                            Request::ChangeCluster(ClusterChange::AddNode(build_node_info(node))),
                        );
                    }
                }
            }
            self.run_step(POLL_INTERVAL_MS)?;
        }
    }

    /// The removed node never returns, so nothing may wait for it.
    pub(super) fn replace_node(&mut self) -> Result<()> {
        self.cloud.cluster.world.start_node(NEW_NODE);
        self.change_cluster(ClusterChange::AddNode(build_node_info(NEW_NODE)), |status| {
            status.healthy && status.nodes.iter().any(|node| node.id == NEW_NODE)
        })?;
        let mut nodes = self.cloud.cluster.world.map.nodes.clone();
        nodes.retain(|node, record| *node != NEW_NODE && record.state == NodeState::Active);
        let members: Vec<_> = nodes.into_keys().collect();
        let removed = members[self.random.random_range(0..members.len())];
        let is_drained = |node: &NodeStatus| {
            node.id == removed && node.state == NodeState::Draining && node.dependent_group_count == 0
        };
        self.change_cluster(ClusterChange::DrainNode(removed), |status| status.nodes.iter().any(is_drained))?;
        let is_removed = |status: &ClusterStatus| status.healthy && status.nodes.iter().all(|node| node.id != removed);
        self.change_cluster(ClusterChange::RemoveNode(removed), is_removed)?;
        let cluster = &mut self.cloud.cluster;
        cluster.retired_nodes.push(removed);
        for node in cluster.world.list_nodes() {
            cluster.world.cut_power(node);
        }
        cluster
            .world
            .list_nodes()
            .into_iter()
            .filter(|node| *node != removed)
            .for_each(|node| cluster.world.start_node(node));
        cluster.repair_nodes()
    }
}
