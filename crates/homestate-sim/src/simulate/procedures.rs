//! The operator's procedures, under load. Each acts on the cluster status as its command does, so a status that
//! allows a harmful step ends in a stall.

use anyhow::{Result, ensure};
use homestate_consensus::{
    ClusterChange, ClusterStatus, NodeId, NodeState, NodeStatus, node::Request, simulation::build_node_info,
};
use rand::{Rng as _, seq::SliceRandom};

use super::{choose, kinds::Kind, scenario::Scenario, storage::choose_node};

const TIMEOUT_MS: u64 = 150_000;
const POLL_INTERVAL_MS: u64 = 10;
const REPEAT_INTERVAL_MS: u64 = 1_000;
/// The clients work for this long after the start of each step of a procedure.
const LOAD_DURATION_MS: u64 = 1_500;
/// Above the ids that faults add.
const NEW_NODE: NodeId = 10;

/// Why a node is replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Replacement {
    Planned,
    Dead,
    /// It keeps running, and each other node refuses it once it has the map that revokes it.
    Stolen,
}

fn find_node(status: &ClusterStatus, node: NodeId) -> Option<&NodeStatus> {
    status.nodes.iter().find(|status| status.id == node)
}

fn is_safe_to_stop(status: &ClusterStatus, node: NodeId) -> bool {
    find_node(status, node).is_some_and(|status| status.safe_to_stop)
}

impl Scenario {
    pub(super) fn run_procedures(&mut self) -> Result<()> {
        if self.kinds.contains(Kind::RollingRestart) {
            self.run_beside_failed_node(Self::restart_nodes)?;
        }
        if self.kinds.contains(Kind::ShardAddition) {
            self.run_beside_failed_node(Self::add_shard)?;
        }
        if self.kinds.contains(Kind::NodeReplacement) {
            self.count_event("cloud.node_replacement");
            self.replace_node()?;
        }
        Ok(())
    }

    /// A paused or revoked node gives no report.
    fn get_status(&mut self) -> ClusterStatus {
        let world = &mut self.cloud.cluster.world;
        let mut reports = world.build_reports();
        let revoked_nodes = world.map.list_revoked_nodes();
        reports.retain(|report| !world.is_paused(report.node) && !revoked_nodes.contains(&report.node));
        ClusterStatus::from_reports(&world.map, &reports)
    }

    /// Calls `is_done` with each status and the elapsed time.
    fn wait_for_status(
        &mut self,
        goal: &str,
        mut is_done: impl FnMut(&mut Self, &ClusterStatus, u64) -> bool,
    ) -> Result<()> {
        let start_ms = self.cloud.now_ms;
        loop {
            let (status, elapsed_ms) = (self.get_status(), self.cloud.now_ms - start_ms);
            if is_done(self, &status, elapsed_ms) {
                return Ok(());
            }
            ensure!(elapsed_ms < TIMEOUT_MS, "timed out waiting for {goal}: {status:?}");
            if elapsed_ms < LOAD_DURATION_MS {
                self.households.iter_mut().try_for_each(|household| household.run_clients(&mut self.cloud))?;
            }
            self.run_step(POLL_INTERVAL_MS)?;
        }
    }

    fn wait_for_duration(&mut self, duration_ms: u64) -> Result<()> {
        self.wait_for_status("a delay", |_, _, elapsed_ms| elapsed_ms >= duration_ms)
    }

    fn wait_until_unstalled(&mut self, step: &str) -> Result<()> {
        self.wait_for_status(&format!("a leader of every shard after {step}"), |_, status, _| {
            status.stalled_shards.is_empty()
        })
    }

    /// Repeats `change` at random nodes until `is_done`.
    fn change_cluster(&mut self, change: ClusterChange, is_done: impl Fn(&ClusterStatus) -> bool) -> Result<()> {
        self.wait_for_status(&format!("{change:?}"), |scenario, status, elapsed_ms| {
            let world = &mut scenario.cloud.cluster.world;
            if !is_done(status) && elapsed_ms.is_multiple_of(REPEAT_INTERVAL_MS) {
                let recipient = choose_node(world);
                world.submit_request(recipient, Request::ChangeCluster(change.clone()));
                // A drain that was requested during the faults may have taken the spare node.
                let is_refused = matches!(change, ClusterChange::DrainNode(node) if world.map.nodes[&node].state == NodeState::Active);
                let (map, revoked_nodes) = (world.map.clone(), world.map.list_revoked_nodes());
                for (&node, record) in map.nodes.iter().filter(|_| is_refused && elapsed_ms > 0) {
                    if record.state == NodeState::Draining && !revoked_nodes.contains(&node) {
                        let change = ClusterChange::AddNode(build_node_info(node));
                        world.submit_request(recipient, Request::ChangeCluster(change));
                    }
                }
            }
            is_done(status)
        })
    }

    /// Waits until an active node is safe to stop, and returns it.
    fn choose_stoppable_node(&mut self) -> Result<NodeId> {
        // A change that was requested during the faults may still be applied.
        let mut unchanged = (0, 0);
        self.wait_for_status("a healthy cluster", |scenario, status, elapsed_ms| {
            let version = scenario.cloud.cluster.world.map.version;
            if !status.healthy || version != unchanged.0 {
                unchanged = (version, elapsed_ms);
            }
            elapsed_ms - unchanged.1 >= REPEAT_INTERVAL_MS
        })?;
        let mut nodes = self.cloud.cluster.world.map.nodes.clone();
        nodes.retain(|node, record| *node != NEW_NODE && record.state == NodeState::Active);
        let node = choose(&mut self.random, &nodes.into_keys().collect::<Vec<_>>());
        self.wait_for_status("a node that is safe to stop", |_, status, _| is_safe_to_stop(status, node))?;
        Ok(node)
    }

    /// Runs `procedure` with every node up, or from a random time after one has died or paused.
    fn run_beside_failed_node(&mut self, procedure: fn(&mut Self) -> Result<()>) -> Result<()> {
        let node = self.choose_stoppable_node()?;
        match self.random.random_range(0..3) {
            0 => self.cloud.cluster.world.cut_power(node),
            1 => self.cloud.cluster.world.set_paused(node, true),
            _ => {}
        }
        let delay_ms = choose(&mut self.random, &[0, 200, 6_000]);
        self.wait_for_duration(delay_ms)?;
        procedure(self)?;
        self.cloud.cluster.world.set_paused(node, false);
        self.cloud.cluster.world.start_node(node);
        // A node may find damage only when it starts.
        self.cloud.cluster.repair_nodes()
    }

    /// Restarts each node that the status calls safe to stop. No shard may stall, with the node down or back.
    fn restart_nodes(&mut self) -> Result<()> {
        let mut nodes: Vec<_> = self.get_status().nodes.iter().filter(|node| node.up).map(|node| node.id).collect();
        nodes.shuffle(&mut self.random);
        for node in nodes {
            let timeout_ms = choose(&mut self.random, &[0, 2_000]);
            self.wait_for_status("an answer", |_, status, elapsed_ms| {
                is_safe_to_stop(status, node) || elapsed_ms >= timeout_ms
            })?;
            if !is_safe_to_stop(&self.get_status(), node) {
                self.count_event("operator.restart_refused");
                continue;
            }
            self.count_event("operator.restart");
            self.cloud.cluster.world.kill_node(node);
            if self.random.random() {
                self.wait_until_unstalled(&format!("the stop of node {node}"))?;
            }
            self.cloud.cluster.world.start_node(node);
        }
        self.wait_until_unstalled("the restarts")
    }

    fn add_shard(&mut self) -> Result<()> {
        let status = self.get_status();
        if status.find_node_blocking_new_shards().is_some() {
            self.count_event("operator.shard_addition_refused");
            return Ok(());
        }
        self.count_event("operator.shard_addition");
        let shard_count = status.shard_count + 1;
        self.change_cluster(ClusterChange::SetShardCount(shard_count), |status| status.shard_count >= shard_count)?;
        self.wait_until_unstalled("the addition of a shard")
    }

    /// The removed node never returns, so nothing may wait for it. All nodes then lose power at once.
    fn replace_node(&mut self) -> Result<()> {
        let replacement = choose(&mut self.random, &[Replacement::Planned, Replacement::Dead, Replacement::Stolen]);
        let removed = self.choose_stoppable_node()?;
        match replacement {
            Replacement::Planned => {}
            Replacement::Dead => self.cloud.cluster.world.cut_power(removed),
            Replacement::Stolen => self.revoke_node(removed)?,
        }
        // A slow node's snapshots compete with the truncation of the log.
        let world = &mut self.cloud.cluster.world;
        world.network.node_delays_ms.insert(NEW_NODE, choose(&mut self.random, &[0, 0, 40]));
        world.start_node(NEW_NODE);
        self.change_cluster(ClusterChange::AddNode(build_node_info(NEW_NODE)), |status| {
            (status.healthy || replacement != Replacement::Planned) && find_node(status, NEW_NODE).is_some()
        })?;
        self.change_cluster(ClusterChange::DrainNode(removed), |status| {
            find_node(status, removed)
                .is_some_and(|node| node.state == NodeState::Draining && node.dependent_group_count == 0)
        })?;
        self.change_cluster(ClusterChange::RemoveNode(removed), |status| {
            status.healthy && find_node(status, removed).is_none()
        })?;
        let cluster = &mut self.cloud.cluster;
        cluster.retired_nodes.push(removed);
        cluster.world.network = Default::default();
        let nodes = cluster.world.list_nodes();
        nodes.iter().for_each(|node| cluster.world.cut_power(*node));
        nodes.into_iter().filter(|node| *node != removed).for_each(|node| cluster.world.start_node(node));
        cluster.repair_nodes()
    }

    fn revoke_node(&mut self, stolen: NodeId) -> Result<()> {
        self.count_event("operator.node_revocation");
        let mut revoking_version = None;
        self.wait_for_status("the revocation", |scenario, status, elapsed_ms| {
            let world = &mut scenario.cloud.cluster.world;
            if world.map.list_revoked_nodes().contains(&stolen) {
                revoking_version.get_or_insert(world.map.version);
            } else if elapsed_ms.is_multiple_of(REPEAT_INTERVAL_MS) {
                let recipient = choose_node(world);
                world.submit_request(recipient, Request::ChangeCluster(ClusterChange::RevokeNode(stolen)));
            }
            let knows = |node: &&NodeStatus| revoking_version.is_some_and(|version| node.map_version >= version);
            let others = || status.nodes.iter().filter(|node| node.id != stolen);
            world
                .network
                .blocked
                .extend(others().filter(knows).flat_map(|node| [(node.id, stolen), (stolen, node.id)]));
            others().all(|node| knows(&node))
        })?;
        self.cloud.cluster.world.network.blocked.extend([(NEW_NODE, stolen), (stolen, NEW_NODE)]);
        Ok(())
    }
}
