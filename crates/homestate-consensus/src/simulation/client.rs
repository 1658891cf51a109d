//! What a test does with a [`World`]: requests, inspection and waiting.

use super::World;
use crate::{
    ClusterStatus, Leader, NodeId, NodeReport, Priority, ReplicaStatus, Result, ShardId,
    node::{Reply, Request, RequestId},
};

impl World {
    pub fn wait_for_reply(&mut self, request_id: RequestId) -> Result<Reply> {
        self.wait_until("a reply", 1, |world| world.replies.contains_key(&request_id));
        self.replies.remove(&request_id).unwrap()
    }

    pub fn call(&mut self, node: NodeId, request: Request) -> Result<Reply> {
        let request_id = self.submit_request(node, request);
        self.wait_for_reply(request_id)
    }

    /// The payload is unique, and has at least 8 bytes.
    pub fn propose(&mut self, shard: ShardId, leader: Leader, length: usize, priority: Priority) -> RequestId {
        let mut data = self.next_id.to_le_bytes().to_vec();
        data.resize(length.max(8), 0);
        self.submit_request(leader.node, Request::Propose { shard, term: leader.term, data: data.into(), priority })
    }

    /// Retries until one entry is acknowledged, and returns how long that took.
    pub fn commit_entry(&mut self, shard: ShardId, length: usize) -> u64 {
        let (started_ms, mut attempts) = (self.now_ms, Vec::<(Leader, RequestId)>::new());
        self.wait_until("a commit", 1, |world| {
            attempts.retain(|(_, request_id)| !matches!(world.replies.get(request_id), Some(Err(_))));
            for leader in world.list_leaders(shard) {
                if attempts.iter().all(|(tried, _)| *tried != leader) {
                    attempts.push((leader, world.propose(shard, leader, length, Priority::Interactive)));
                }
            }
            attempts.iter().any(|(_, request_id)| matches!(world.replies.get(request_id), Some(Ok(_))))
        });
        self.now_ms - started_ms
    }

    /// The running nodes that claim to lead `shard`, deposed ones included.
    pub fn list_leaders(&self, shard: ShardId) -> Vec<Leader> {
        let get_claim = |node: &NodeId| self.get_hint(*node, shard).filter(|leader| leader.node == *node);
        self.machines.keys().filter_map(get_claim).collect()
    }

    pub fn get_hint(&self, node: NodeId, shard: ShardId) -> Option<Leader> {
        self.get_running(node)?.leaders.get(&shard).copied()
    }

    pub fn get_leader(&self, shard: ShardId) -> Leader {
        self.list_leaders(shard).into_iter().max_by_key(|leader| leader.term).expect("the shard has a leader")
    }

    pub fn get_cluster_time_ms(&self, node: NodeId) -> Option<u64> {
        self.get_running(node)?.clock.get_time_ms(self.get_time(node).monotonic_ms)
    }

    pub fn may_cluster_time_be_behind(&self, node: NodeId) -> bool {
        self.get_running(node).is_none_or(|process| process.clock.may_be_behind(self.get_time(node).monotonic_ms))
    }

    /// Steps every wall clock forward, and confirms the step on each running node.
    pub fn advance_clocks(&mut self, duration_ms: u64) {
        self.setup.wall_origin_ms += duration_ms;
        for node in self.list_nodes() {
            self.submit_request(node, Request::ConfirmTime { time_ms: self.setup.wall_origin_ms + self.now_ms });
        }
    }

    pub fn build_reports(&mut self) -> Vec<NodeReport> {
        let processes = self.machines.values_mut().filter_map(|machine| machine.process.as_mut());
        processes.map(|process| process.node.build_report()).collect()
    }

    pub fn get_replica(&mut self, node: NodeId, shard: ShardId) -> Option<ReplicaStatus> {
        let report = self.get_machine(node).process.as_mut()?.node.build_report();
        report.replicas.into_iter().find(|replica| replica.shard == shard)
    }

    pub fn get_status(&mut self) -> ClusterStatus {
        let reports = self.build_reports();
        ClusterStatus::from_reports(&self.map, &reports)
    }

    pub fn wait_until(&mut self, description: &str, step_ms: u64, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline_ms = self.now_ms + 150_000;
        while !condition(self) {
            if self.now_ms > deadline_ms {
                let status = self.get_status();
                let reports = self.build_reports().into_iter().take(10);
                let lines = reports.flat_map(|report| {
                    report.replicas.into_iter().map(move |replica| format!("{} {replica:?}\n", report.node))
                });
                panic!("timed out waiting for {description}\n{status:?}\n{}", lines.collect::<String>());
            }
            self.run_for(step_ms);
        }
    }

    /// A task's duration is fixed when it is queued, so a hung disk's fault ends only with its last task.
    pub fn wait_for_started_tasks(&mut self) {
        let ends_ms = self.machines.values().filter_map(|machine| Some(machine.process.as_ref()?.last_task_ms));
        self.run_for(ends_ms.max().unwrap_or(0).saturating_sub(self.now_ms));
    }

    /// Waits until the cluster is healthy, every node has the newest map, and no removed replica is left.
    pub fn wait_until_settled(&mut self) {
        self.wait_until("a settled cluster", 100, |world| {
            let reports = world.build_reports();
            let (status, map) = (ClusterStatus::from_reports(&world.map, &reports), &world.map);
            let replica_count: usize = reports.iter().map(|report| report.replicas.len()).sum();
            let expected_count = (map.shard_count as usize + 1) * map.nodes.len().min(map.replication_factor.into());
            let is_current =
                |report: &NodeReport| report.map_version == map.version || map.get_node(report.node).is_none();
            let is_idle = status.healthy && status.leaders_settled && map.new_shards.is_empty();
            is_idle && replica_count == expected_count && reports.iter().all(is_current)
        });
    }

    /// Checks that exactly the members of each shard hold its whole log.
    pub fn check_convergence(&mut self) {
        self.wait_until("equal replicas", 100, |world| {
            let pairs =
                world.list_nodes().into_iter().flat_map(|node| (0..world.map.shard_count).map(move |s| (node, s)));
            pairs.collect::<Vec<_>>().into_iter().all(|(node, shard)| {
                let is_member = world.get_replica(node, shard).is_some_and(|replica| !replica.is_witness);
                // A shard that was added after the cluster settled has no log yet.
                let Some(log) = world.checker.logs.get(&shard) else { return false };
                let machine = &world.machines[&node];
                let payloads = machine.disk.state_machine.get_payloads(shard);
                assert!(log.starts_with(&payloads), "node {node} has diverged in shard {shard}");
                let expected_index = if is_member { log.len() as u64 } else { 0 };
                machine
                    .process
                    .as_ref()
                    .is_none_or(|process| process.state_machine.get_applied_index(shard) == expected_index)
            })
        });
    }
}
