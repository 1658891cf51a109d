//! The safety properties, checked on every output of every node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use crate::{
    ClusterMap, CommittedEntry, Error, NodeId, ReplicaId, Result, ShardId,
    node::{Message, Packet, RaftMessageKind, Reply, Request, RequestId},
};
use bytes::Bytes;

use super::SimulatedStateMachine;

#[derive(Default)]
pub struct Checker {
    /// The payload of entry `n` of each shard is at `n - 1`.
    pub logs: BTreeMap<ShardId, Vec<Bytes>>,
    leaders: BTreeMap<(ShardId, u64), ReplicaId>,
    maps: BTreeMap<u64, Arc<ClusterMap>>,
    /// Each outstanding request, with the highest index of its shard that was acknowledged before it.
    requests: BTreeMap<RequestId, (Request, u64)>,
    pub acknowledged: BTreeMap<ShardId, u64>,
    /// Payloads are unique, and each is applied at most once. A refused one is never applied.
    settled_payloads: BTreeSet<Bytes>,
    pub commit_count: u64,
    pub barrier_count: u64,
    pub witness_start_count: u64,
    pub abstention_count: u64,
}

/// No entry, snapshot or witness of a shard may be sent to a node that its placement excludes.
pub(super) fn check_residency(map: &ClusterMap, recipient: NodeId, packet: &Packet) {
    for message in &packet.messages {
        let shard = match message {
            Message::Raft(message) => message.shard,
            Message::SnapshotChunk { header, .. } | Message::StartWitness(header) | Message::StartLearner(header) => {
                header.shard
            }
            _ => continue,
        };
        let is_allowed = |node| map.get_placements().get_rule(shard).allows_node(node);
        assert!(map.get_node(recipient).is_none_or(is_allowed), "shard {shard} was sent to node {recipient}");
    }
}

impl Checker {
    pub fn check_packet(&mut self, packet: &Packet) {
        for message in &packet.messages {
            self.witness_start_count += u64::from(matches!(message, Message::StartWitness(_)));
            self.abstention_count += u64::from(matches!(message, Message::Abstention(_)));
            if let Message::Raft(message) = message
                && message.kind == RaftMessageKind::Append
            {
                let leader = *self.leaders.entry((message.shard, message.term)).or_insert(message.from);
                assert_eq!(leader, message.from, "shard {} has two leaders in term {}", message.shard, message.term);
            }
        }
    }

    pub fn check_apply(&mut self, node: NodeId, shard: ShardId, entries: &[CommittedEntry]) {
        let log = self.logs.entry(shard).or_default();
        for CommittedEntry { index, data } in entries {
            if *index == log.len() as u64 + 1 {
                assert!(data.is_empty() || self.settled_payloads.insert(data.clone()), "refused or duplicate entry");
                log.push(data.clone());
            }
            assert_eq!(&log[*index as usize - 1], data, "node {node} applied another entry {index} in shard {shard}");
        }
    }

    pub fn check_map(&mut self, map: Arc<ClusterMap>) {
        let known = self.maps.entry(map.version).or_insert(map.clone());
        assert!(Arc::ptr_eq(known, &map) || *known == map, "two maps have version {}", map.version);
    }

    pub fn record_request(&mut self, request_id: RequestId, request: &Request) {
        if let Request::Propose { shard, .. } | Request::ReadBarrier { shard, .. } = request {
            self.requests.insert(request_id, (request.clone(), self.acknowledged.get(shard).copied().unwrap_or(0)));
        }
    }

    pub fn check_reply(
        &mut self,
        request_id: RequestId,
        result: &Result<Reply>,
        state_machine: &dyn SimulatedStateMachine,
    ) {
        match (self.requests.remove(&request_id), result) {
            (Some((Request::Propose { shard, data, .. }, earlier_index)), Ok(Reply::Index(index))) => {
                assert!(*index > earlier_index, "shard {shard} reused index {index}");
                assert_eq!(self.logs[&shard][*index as usize - 1], data);
                assert!(state_machine.get_applied_index(shard) >= *index, "acknowledged before it was applied");
                let highest = self.acknowledged.entry(shard).or_default();
                *highest = (*highest).max(*index);
                self.commit_count += 1;
            }
            (Some((Request::Propose { data, .. }, _)), Err(Error::NotLeader { .. } | Error::Overloaded { .. })) => {
                assert!(self.settled_payloads.insert(data), "a refused entry was applied");
            }
            (Some((Request::ReadBarrier { shard, .. }, earlier_index)), Ok(_)) => {
                assert!(state_machine.get_applied_index(shard) >= earlier_index, "stale read in shard {shard}");
                self.barrier_count += 1;
            }
            _ => {}
        }
    }
}
