//! Status reports, collected from all nodes on request. They cause no background traffic.

use std::collections::BTreeMap;

use super::{Message, Node, Reply, RequestId, context::Context, replica::Replica};
use crate::{ClusterStatus, NodeId, NodeReport, ReplicaId, ReplicaRole, ReplicaStatus};

const COLLECTION_TIMEOUT_MS: u64 = 1_000;

pub(super) struct Collection {
    request_id: RequestId,
    reports: BTreeMap<NodeId, NodeReport>,
    next_attempt_ms: u64,
    deadline_ms: u64,
}

impl Replica {
    fn build_status(&self, context: &mut Context) -> ReplicaStatus {
        let is_leader = self.is_ready_leader();
        let role = match () {
            () if self.is_damaged => ReplicaRole::Damaged,
            () if !self.recovery.is_complete => ReplicaRole::Recovering,
            () if is_leader => ReplicaRole::Leader,
            () if self.membership.voters.contains(&self.id) => ReplicaRole::Follower,
            () => ReplicaRole::Learner,
        };
        let list_nodes = |members: &[ReplicaId]| members.iter().map(|member| member.get_node()).collect();
        let ready = self.membership.voters.iter().filter(|voter| is_leader && self.is_member_ready(**voter));
        let targets = context.get_targets(self.shard);
        ReplicaStatus {
            shard: self.shard,
            role,
            term: self.get_term(),
            leader: context.leaders.get(&self.shard).map(|leader| leader.node),
            last_index: self.get_last_position().index,
            applied_index: self.applied_index,
            log_bytes: self.raft.get_log().total_bytes,
            voters: list_nodes(&self.membership.voters),
            learners: list_nodes(&self.membership.learners),
            previous_voters: list_nodes(&self.membership.previous_voters),
            ready_voters: ready.map(|voter| voter.get_node()).collect(),
            is_changing_membership: is_leader
                && (self.has_pending_membership()
                    || !self.matches_targets(&targets)
                    || !self.is_membership_durable(context)),
            damaged_part_count: context.health.count_damaged_parts(self.shard),
            is_restoring: context.health.restoring_shards.contains(&self.shard),
            is_moving_leadership: is_leader && self.select_successor(&targets, context).is_some(),
        }
    }
}

impl Node {
    pub fn build_report(&mut self) -> NodeReport {
        let context = &mut self.context;
        NodeReport {
            node: context.node,
            map_version: context.map.version,
            clock_error_ms: context.clock.get_error_ms(),
            sync_latency_ms: context.wal.get_latency_ms(context.get_now_ms()),
            replicas: self.replicas.values().map(|replica| replica.build_status(context)).collect(),
        }
    }

    pub(super) fn start_collection(&mut self, request_id: RequestId) {
        let deadline_ms = self.context.get_now_ms() + COLLECTION_TIMEOUT_MS;
        let collection = Collection { request_id, reports: BTreeMap::new(), next_attempt_ms: 0, deadline_ms };
        self.collections.insert(self.context.generate_nonce(), collection);
        self.advance_collections();
    }

    pub(super) fn receive_report(&mut self, from: NodeId, nonce: u64, report: NodeReport) {
        if let Some(collection) = self.collections.get_mut(&nonce) {
            collection.reports.insert(from, report);
            self.advance_collections();
        }
    }

    /// A node that the failure detector already knows to be unreachable is not waited for.
    pub(super) fn advance_collections(&mut self) {
        let context = &mut self.context;
        self.collections.retain(|&nonce, collection| {
            let (now_ms, map) = (context.get_now_ms(), context.map.clone());
            let missing = || map.nodes.keys().copied().filter(|node| !collection.reports.contains_key(node));
            if now_ms >= collection.deadline_ms || !missing().any(|node| context.peers.is_reachable(node)) {
                let reports: Vec<_> = std::mem::take(&mut collection.reports).into_values().collect();
                let status = ClusterStatus::from_reports(&map, &reports);
                context.reply(collection.request_id, Ok(Reply::ClusterStatus(status)));
                return false;
            }
            if now_ms >= collection.next_attempt_ms {
                missing().for_each(|node| context.send(node, Message::ReportRequest { nonce }));
                collection.next_attempt_ms = now_ms + COLLECTION_TIMEOUT_MS / 4;
            }
            true
        });
    }
}
