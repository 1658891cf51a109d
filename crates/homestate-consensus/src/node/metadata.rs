//! The metadata group, and the gossip that spreads its map.
//!
//! Each entry of the group is a whole new map. Every packet header carries the sender's map version, and a node
//! that sees a higher one fetches that map. Data shards use only the local copy, so they run while the group is down.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
    sync::Arc,
};

use super::{
    Message, Node, Output, Reply, RequestId, context::Context, dead_nodes::DeadNodes, dead_nodes::Readiness,
    durable::encode_payload, replicas::Replicas,
};
use crate::{ClusterChange, ClusterMap, Error, METADATA_SHARD, NodeId, NodeState, Priority, Result};

const CHANGE_TIMEOUT_MS: u64 = 10_000;
const MAX_QUEUED_CHANGE_COUNT: usize = 4_096;

struct PendingChange {
    /// `None` for a change of the node's own.
    request_id: Option<RequestId>,
    change: ClusterChange,
    next_attempt_ms: u64,
    deadline_ms: u64,
}

#[derive(Default)]
pub(super) struct Metadata {
    /// The changes that this node has requested, by change id.
    pending: BTreeMap<u64, PendingChange>,
    /// On the leader: the changes for the next entry, with their requester and change id.
    queued: Vec<(NodeId, u64, ClusterChange)>,
    /// On the leader: the term and the requesters of the uncommitted entry.
    proposed: Option<(u64, Vec<(NodeId, u64)>)>,
    next_map_request_ms: u64,
    /// The peers that have not answered a map request.
    queried_peers: BTreeSet<NodeId>,
    /// The write that holds the map.
    map_write_sequence: u64,
    /// Of an earlier map, which is durable while that write is not.
    stored_map_version: u64,
}

impl Metadata {
    pub fn has_pending_changes(&self) -> bool {
        !self.pending.is_empty()
    }

    fn iter_automatic_changes(&self) -> impl Iterator<Item = &ClusterChange> {
        self.pending.values().filter(|pending| pending.request_id.is_none()).map(|pending| &pending.change)
    }

    pub fn observe_map_version(&mut self, from: NodeId, version: u64, context: &mut Context) {
        let now_ms = context.get_now_ms();
        // A peer that has not answered may not receive this node's packets, so every other one goes first.
        let is_repeated = self.queried_peers.contains(&from);
        let delay_ms = if is_repeated { context.options.peer_timeout_ms } else { 0 };
        if version > context.map.version && now_ms >= self.next_map_request_ms + delay_ms {
            if is_repeated {
                self.queried_peers.clear();
            }
            self.queried_peers.insert(from);
            self.next_map_request_ms = now_ms + 2 * context.options.tick_interval_ms;
            context.send(from, Message::MapRequest);
        }
    }

    /// Returns a map version that this node keeps through a power loss.
    pub fn get_durable_map_version(&self, context: &Context) -> u64 {
        if self.is_map_durable(context) { context.map.version } else { self.stored_map_version }
    }

    pub fn is_map_durable(&self, context: &Context) -> bool {
        self.map_write_sequence <= context.wal.durable_sequence
    }

    /// On the leader: answers the committed changes, and proposes the queued ones as one entry.
    pub fn advance_changes(&mut self, dead_nodes: &mut DeadNodes, replicas: &mut Replicas, context: &mut Context) {
        if self.queued.is_empty() && self.proposed.is_none() {
            return;
        }
        let Some(replica) = replicas.get_mut(&METADATA_SHARD).filter(|replica| replica.is_ready_leader()) else {
            // The requesters retry.
            (self.queued, self.proposed) = (Vec::new(), None);
            return;
        };
        if replica.leadership.as_ref().is_some_and(|leadership| leadership.requests.has_proposals()) {
            return;
        }
        let term = replica.get_term();
        let committed = self.proposed.take().filter(|(proposed_term, _)| *proposed_term == term);
        for (node, change_id) in committed.map(|(_, requesters)| requesters).unwrap_or_default() {
            context.send(node, Message::ChangeReply { change_id, result: Ok(context.map.clone()) });
        }
        if self.queued.is_empty() {
            return;
        }
        let (mut map, mut requesters) = (ClusterMap::clone(&context.map), Vec::new());
        if !map.has_lineage() {
            map.create_lineage(context.generate_nonce());
        }
        for (node, change_id, change) in self.queued.drain(..) {
            let admission = match change {
                ClusterChange::MarkDown(silent_node) => dead_nodes.check_repair(silent_node, &map, context),
                _ => Ok(()),
            };
            match admission.and_then(|()| map.apply_request(&change, |node| !context.peers.is_reachable(node))) {
                Ok(()) => requesters.push((node, change_id)),
                Err(error) => context.send(node, Message::ChangeReply { change_id, result: Err(error) }),
            }
        }
        map.update_layout(&context.map);
        map.record_added_shards(context.map.shard_count);
        // An unchanged map is proposed too: its commit proves that this node still leads.
        map.version += u64::from(map != *context.map);
        if !requesters.is_empty()
            && replica.queue_proposal(None, term, encode_payload(&map), Priority::Interactive, context).is_ok()
        {
            self.proposed = Some((term, requesters));
            replicas.dirty_shards.insert(METADATA_SHARD);
        }
    }
}

impl Node {
    pub(super) fn adopt_map(&mut self, map: Arc<ClusterMap>) {
        if !map.is_successor_of(&self.context.map, self.context.node) {
            return;
        }
        self.abandon_initial_group(&map);
        self.metadata.stored_map_version = self.metadata.get_durable_map_version(&self.context).min(map.version);
        let context = &mut self.context;
        if map.nodes != context.map.nodes || !map.has_same_layout(&context.map) {
            context.placement.clear();
            self.replicas.activate_all();
        }
        if map.has_different_settings(context.node) {
            self.replicas.activate_all();
        }
        let unready = self
            .replicas
            .by_shard
            .values()
            .filter(|replica| replica.leadership.is_some() && !replica.is_ready_leader());
        self.replicas.dirty_shards.extend(unready.map(|replica| replica.shard));
        self.metadata.map_write_sequence = context.store_map(&map);
        self.metadata.queried_peers.clear();
        context.filter.set_map(&map);
        context.outputs.push(Output::MapChanged(map.clone()));
        (context.map, context.has_membership_change) = (map, true);
        // A replica of the group that a recreation has replaced must not commit a successor of this map.
        let first_term = context.filter.lineage.get_first_metadata_term();
        if self.replicas.get(&METADATA_SHARD).is_some_and(|replica| replica.get_term() < first_term) {
            self.report_corruption(METADATA_SHARD);
        }
        self.context.check_own_generation(self.context.filter.get_generation(self.context.node));
        self.bootstraps.plan_bootstraps(&self.replicas, &mut self.context);
    }

    pub(super) fn request_change(&mut self, request_id: Option<RequestId>, change: ClusterChange) {
        let deadline_ms = self.context.get_now_ms() + CHANGE_TIMEOUT_MS;
        let pending = PendingChange { request_id, change, next_attempt_ms: 0, deadline_ms };
        self.metadata.pending.insert(self.context.generate_nonce(), pending);
        self.tick_changes();
    }

    pub(super) fn tick_changes(&mut self) {
        let context = &mut self.context;
        let (now_ms, leader) = (context.get_now_ms(), context.leaders.get(&METADATA_SHARD).copied());
        let mut needs_lookup = false;
        self.metadata.pending.retain(|&change_id, pending| {
            if now_ms >= pending.deadline_ms {
                if let Some(request_id) = pending.request_id {
                    let subject = "the metadata group; the change may still take effect".to_owned();
                    context.reply(request_id, Err(Error::Timeout(subject)));
                }
                return false;
            }
            if now_ms >= pending.next_attempt_ms {
                needs_lookup |= leader.is_none() || pending.next_attempt_ms > 0;
                if let Some(leader) = leader {
                    pending.next_attempt_ms = now_ms + 2 * context.options.peer_timeout_ms;
                    context.send(leader.node, Message::ChangeRequest { change_id, change: pending.change.clone() });
                }
            }
            true
        });
        if needs_lookup {
            self.router.start_lookup(METADATA_SHARD, None, &self.replicas, &mut self.context);
        }
    }

    pub(super) fn receive_change_reply(&mut self, change_id: u64, result: Result<Arc<ClusterMap>>) {
        if let Ok(map) = &result {
            self.adopt_map(map.clone());
        }
        if let Some(request_id) = self.metadata.pending.remove(&change_id).and_then(|pending| pending.request_id) {
            self.context.reply(request_id, result.map(Reply::Map));
        }
    }

    pub(super) fn receive_change_request(&mut self, from: NodeId, change_id: u64, change: ClusterChange) {
        let is_leader = self.replicas.get(&METADATA_SHARD).is_some_and(|replica| replica.is_ready_leader());
        if !is_leader || self.metadata.queued.len() >= MAX_QUEUED_CHANGE_COUNT {
            return;
        }
        if let ClusterChange::MarkDown(node) = change {
            match self.dead_nodes.add_suspect(node, &mut self.context) {
                Readiness::Unverified => return,
                Readiness::NeedsSurvey => {
                    return self.collections.start_collection(None, &mut self.dead_nodes, &mut self.context);
                }
                Readiness::Ready => {}
            }
        }
        self.metadata.queued.push((from, change_id, change));
    }

    /// Requests the records from which the cluster recognizes a superseded disk, process or group.
    pub(super) fn request_fencing_changes(&mut self) {
        let (map, node, filter) = (&self.context.map, self.context.node, &self.context.filter);
        let mut changes = Vec::from_iter(self.replicas.build_group_counters_change(&self.context));
        if !map.has_lineage() {
            let is_leader = self.replicas.get(&METADATA_SHARD).is_some_and(|replica| replica.is_ready_leader());
            changes.extend(is_leader.then_some(ClusterChange::Read));
        } else if filter.lineage.unmarked_nodes.contains(&node) && self.metadata.is_map_durable(&self.context) {
            changes.push(ClusterChange::ReportMarkedDisk(node));
        }
        if filter.generation > map.list_node_generations().get(&node).copied().unwrap_or(0) {
            changes.push(ClusterChange::RaiseGeneration(node, filter.generation));
        }
        changes.into_iter().for_each(|change| self.request_change_once(change));
    }

    /// Does nothing while an automatic change of the same variant is pending.
    pub(super) fn request_change_once(&mut self, change: ClusterChange) {
        if self.metadata.iter_automatic_changes().all(|pending| discriminant(pending) != discriminant(&change)) {
            self.request_change(None, change);
        }
    }

    /// Requests the changes that nodes make by themselves.
    pub(super) fn request_automatic_changes(&mut self) {
        let map = self.context.map.clone();
        if map.get_node_state(self.context.node) == Some(NodeState::Down) {
            self.request_change_once(ClusterChange::MarkUp(self.context.node));
        }
        let led = self.replicas.values().filter(|replica| replica.is_ready_leader()).map(|replica| replica.shard);
        let started: Vec<_> = led.filter(|shard| map.new_shards.contains_key(shard)).collect();
        if !started.is_empty() {
            self.request_change_once(ClusterChange::MarkStarted(started));
        }
        for node in self.dead_nodes.tick(&mut self.context) {
            self.request_change(None, ClusterChange::MarkDown(node));
        }
    }
}
