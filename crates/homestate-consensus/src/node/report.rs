//! Status reports, collected from all nodes on request.
//!
//! A request for many nodes is flooded from peer to peer, and each report returns along its path, so that it opens no
//! connection.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use super::{
    Message, Node, Reply, RequestId, context::Context, dead_nodes::DeadNodes, replica::Replica,
    successor::select_successor,
};
use crate::{ClusterStatus, NodeId, NodeReport, ReplicaId, ReplicaRole, ReplicaStatus, ShardId};

const COLLECTION_TIMEOUT_MS: u64 = 1_000;
/// A copy of a flooded request that arrives after its nonce is forgotten is flooded again, which delays further copies. So
/// this must exceed any time that a message spends in queues.
const NONCE_LIFETIME_MS: u64 = 600_000;
const MAX_DIRECT_REQUEST_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Collections {
    own: Vec<Collection>,
    /// By nonce of a flooded request: the node from which it first arrived, and when its collection has ended.
    routes: BTreeMap<u64, (NodeId, u64)>,
    /// The keys of `routes`, the oldest first.
    nonces: VecDeque<u64>,
    /// The sender and the nonce of each request that the next tick answers.
    deferred_requests: Vec<(NodeId, u64)>,
}

struct Collection {
    /// `None` for a survey, which precedes an automatic repair or a step of the balancer.
    request_id: Option<RequestId>,
    /// One for each attempt.
    nonces: Vec<u64>,
    reports: BTreeMap<NodeId, NodeReport>,
    next_attempt_ms: u64,
    deadline_ms: u64,
}

fn build_status(replica: &Replica, shard_bytes: &BTreeMap<ShardId, u64>, context: &mut Context) -> ReplicaStatus {
    let is_leader = replica.is_ready_leader();
    let role = match () {
        () if replica.is_damaged => ReplicaRole::Damaged,
        () if !replica.recovery.is_complete => ReplicaRole::Recovering,
        () if is_leader => ReplicaRole::Leader,
        () if replica.membership.voters.contains(&replica.id) && !context.health.is_stopping => ReplicaRole::Follower,
        () => ReplicaRole::Learner,
    };
    let list_nodes = |members: &[ReplicaId]| members.iter().map(|member| member.get_node()).collect();
    let targets = context.get_targets(replica.shard);
    let ready =
        replica.membership.voters.iter().filter(|voter| is_leader && replica.can_member_append(**voter, context));
    let ready = ready.filter(|voter| **voter != replica.id || !context.health.is_stopping);
    ReplicaStatus {
        shard: replica.shard,
        role,
        term: replica.get_term(),
        leader: context.leaders.get(&replica.shard).map(|leader| leader.node),
        last_index: replica.get_last_position().index,
        last_term: replica.get_last_position().term,
        applied_index: replica.applied_index,
        log_bytes: replica.raft.get_log().total_bytes,
        stored_bytes: shard_bytes.get(&replica.shard).copied().filter(|_| !replica.is_witness).unwrap_or(0),
        request_count: replica.leadership.as_ref().map_or(0, |leadership| leadership.requests.total_count),
        voters: list_nodes(&replica.membership.voters),
        learners: list_nodes(&replica.membership.learners),
        witnesses: list_nodes(&replica.membership.witnesses),
        is_witness: replica.is_witness,
        target_count: targets.len(),
        previous_voters: list_nodes(&replica.membership.previous_voters),
        ready_voters: ready.map(|voter| voter.get_node()).collect(),
        is_changing_membership: is_leader
            && (replica.raft.has_pending_membership()
                || !replica.membership.matches_targets(&targets)
                || !replica.is_membership_durable(context)),
        damaged_part_count: if replica.is_witness { 0 } else { context.health.count_damaged_parts(replica.shard) },
        is_restoring: context.health.restoring_shards.contains(&replica.shard),
        is_moving_leadership: is_leader && select_successor(replica, &targets, context).is_some(),
    }
}

impl Collections {
    pub fn start_collection(
        &mut self,
        request_id: Option<RequestId>,
        dead_nodes: &mut DeadNodes,
        context: &mut Context,
    ) {
        if request_id.is_none() && self.own.iter().any(|collection| collection.request_id.is_none()) {
            return;
        }
        let deadline_ms = context.get_now_ms() + COLLECTION_TIMEOUT_MS;
        let collection =
            Collection { request_id, nonces: Vec::new(), reports: BTreeMap::new(), next_attempt_ms: 0, deadline_ms };
        self.own.push(collection);
        self.advance_collections(dead_nodes, context);
    }

    pub fn receive_report(
        &mut self,
        nonce: u64,
        report: NodeReport,
        dead_nodes: &mut DeadNodes,
        context: &mut Context,
    ) {
        let Collections { own, routes, .. } = self;
        if let Some(collection) = own.iter_mut().find(|collection| collection.nonces.contains(&nonce)) {
            collection.reports.insert(report.node, report);
            if collection.reports.len() + MAX_DIRECT_REQUEST_COUNT >= context.map.nodes.len() {
                self.advance_collections(dead_nodes, context);
            }
        } else if let Some(&(parent, deadline_ms)) = routes.get(&nonce)
            && parent != context.node
            && context.last_tick_ms < deadline_ms
        {
            context.send(parent, Message::Report { nonce, report });
        }
    }

    /// A node that the failure detector already knows to be unreachable is not waited for.
    pub fn advance_collections(&mut self, dead_nodes: &mut DeadNodes, context: &mut Context) {
        let now_ms = context.last_tick_ms;
        while let Some(nonce) = self.nonces.pop_front_if(|nonce| now_ms >= self.routes[nonce].1 + NONCE_LIFETIME_MS) {
            self.routes.remove(&nonce);
        }
        self.own.retain_mut(|collection| {
            let (now_ms, map) = (context.get_now_ms(), context.map.clone());
            let nodes: Vec<_> =
                map.nodes.keys().copied().filter(|node| !collection.reports.contains_key(node)).collect();
            if now_ms >= collection.deadline_ms || !nodes.iter().any(|node| context.peers.is_reachable(*node)) {
                let mut reports = std::mem::take(&mut collection.reports);
                // A peer with an older map still passes on the report of a revoked node.
                let revoked_nodes = map.list_revoked_nodes();
                reports.retain(|node, _| !revoked_nodes.contains(node));
                if let Some(request_id) = collection.request_id {
                    let status = ClusterStatus::from_reports(&map, &Vec::from_iter(reports.into_values()));
                    context.reply(request_id, Ok(Reply::ClusterStatus(status.into())));
                } else {
                    dead_nodes.record_survey(reports, now_ms);
                }
                return false;
            }
            if now_ms >= collection.next_attempt_ms {
                let nonce = context.generate_nonce();
                collection.nonces.push(nonce);
                collection.next_attempt_ms = now_ms + COLLECTION_TIMEOUT_MS / 4;
                if nodes.len() > MAX_DIRECT_REQUEST_COUNT {
                    context.send(context.node, Message::ReportRequest { nonce, nodes });
                } else {
                    nodes
                        .iter()
                        .for_each(|node| context.send(*node, Message::ReportRequest { nonce, nodes: Vec::new() }));
                }
            }
            true
        });
    }
}

impl Node {
    pub fn build_report(&mut self) -> NodeReport {
        let (map_version, context) = (self.metadata.get_durable_map_version(&self.context), &mut self.context);
        NodeReport {
            node: context.node,
            map_version,
            clock_error_ms: context.clock.get_error_ms(),
            sync_latency_ms: context.wal.get_latency_ms(context.get_now_ms()),
            replicas: self.replicas.values().map(|replica| build_status(replica, &self.shard_bytes, context)).collect(),
            usable_disk_bytes: context.usable_disk_bytes,
            unreachable_nodes: context
                .peers
                .list_monitored()
                .into_iter()
                .filter(|node| !context.peers.is_reachable(*node))
                .collect(),
            repair_deferrals: self.dead_nodes.list_deferrals(),
        }
    }

    pub(super) fn receive_report_request(&mut self, from: NodeId, nonce: u64, nodes: &[NodeId]) {
        if !nodes.is_empty() {
            let Entry::Vacant(route) = self.collections.routes.entry(nonce) else { return };
            route.insert((from, self.context.get_now_ms() + COLLECTION_TIMEOUT_MS));
            self.collections.nonces.push_back(nonce);
            for peer in self.context.peers.list_monitored().into_iter().filter(|peer| *peer != from) {
                self.context.send(peer, Message::ReportRequest { nonce, nodes: nodes.to_vec() });
            }
        }
        if nodes.is_empty() || nodes.binary_search(&self.context.node).is_ok() {
            self.collections.deferred_requests.push((from, nonce));
            // The health is that of the last tick, and a restore may have ended since.
            if self.context.health.restoring_shards.is_empty() {
                self.send_deferred_reports();
            }
        }
    }

    pub(super) fn send_deferred_reports(&mut self) {
        for (from, nonce) in std::mem::take(&mut self.collections.deferred_requests) {
            let report = self.build_report();
            self.context.send(from, Message::Report { nonce, report });
        }
    }
}
