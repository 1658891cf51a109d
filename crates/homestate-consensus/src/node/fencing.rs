//! Applies the [`PeerFilter`](crate::peer_filter::PeerFilter) to packets, and stops a node that is superseded.
//!
//! Two incarnations refuse each other, and neither disk shows which is the later one. Safety needs only the refusal.
//! A node that knows no leader, beside a foreign member that does, also stops and leaves its data as it is.

use std::collections::BTreeMap;

use super::{Header, Lane, Message, Node, Output, PeerIdentity};
use crate::{Error, METADATA_SHARD, NodeId, Result, incarnation::DiskIdentity, peer_filter::PeerClass};

/// A foreign peer is forgotten after this many peer timeouts of silence, and stops this node after as many in which it
/// was heard.
const FOREIGN_TIMEOUT_COUNT: u64 = 6;

pub(super) struct ForeignPeer {
    first_heard_ms: u64,
    last_heard_ms: u64,
}

#[derive(Default)]
pub(super) struct Fencing {
    /// By node: the write that stores the generation which was last heard from it.
    generation_write_sequences: BTreeMap<NodeId, u64>,
}

impl Fencing {
    pub fn get_generation_write_sequence(&self, node: NodeId) -> u64 {
        self.generation_write_sequences.get(&node).copied().unwrap_or(0)
    }
}

impl Node {
    /// The transport of `from` has refused this node's connection, or this node's transport one of `from`.
    pub fn handle_refusal(&mut self, from: NodeId, identity: &PeerIdentity) {
        self.check_peer(from, identity);
    }

    pub(super) fn check_peer(&mut self, from: NodeId, identity: &PeerIdentity) -> PeerClass {
        let known_generation = self.context.filter.get_generation(from);
        let class = self.context.filter.classify_peer(from, identity);
        // An empty disk stores the generation with its first map.
        if self.context.filter.get_generation(from) > known_generation && self.context.map.version > 0 {
            let map = self.context.map.clone();
            self.fencing.generation_write_sequences.insert(from, self.context.store_map(&map));
        }
        // Only the node with the longer lineage can tell that the other's is no part of it.
        if class == PeerClass::Foreign || class == PeerClass::MapNeeded && identity.is_recipient_foreign {
            self.record_foreign_peer(from, identity.knows_leader);
        } else if class != PeerClass::Superseded {
            self.context.foreign_peers.remove(&from);
            self.check_own_generation(identity.recipient_generation);
        }
        class
    }

    pub(super) fn check_own_generation(&mut self, highest_generation: u64) {
        let (node, generation) = (self.context.node, self.context.filter.generation);
        if highest_generation > generation {
            self.context.outputs.push(Output::Stop(format!(
                "node {node} has run with reissued credentials of generation {highest_generation}, and this process \
                 has generation {generation}; disable it, or run `cluster reissue-node` to move the node back"
            )));
        }
    }

    fn record_foreign_peer(&mut self, node: NodeId, knows_leader: bool) {
        let (now_ms, context) = (self.context.get_now_ms(), &mut self.context);
        let peer = context.foreign_peers.entry(node).or_insert_with(|| {
            tracing::error!(
                peer = node,
                "refusing a peer whose disk is from another incarnation of the cluster; empty the \
                 data_directory of the node that missed the restore"
            );
            ForeignPeer { first_heard_ms: now_ms, last_heard_ms: now_ms }
        });
        peer.last_heard_ms = now_ms;
        let is_sustained = now_ms - peer.first_heard_ms >= FOREIGN_TIMEOUT_COUNT * context.options.peer_timeout_ms;
        if is_sustained && knows_leader && context.leaders.is_empty() && context.map.nodes.contains_key(&node) {
            context.outputs.push(Output::Stop(format!(
                "node {node} runs in another incarnation of the cluster, so this node's disk is from before a restore \
                 or an upgrade; move its data_directory aside, and start it again"
            )));
        }
    }

    pub(super) fn expire_foreign_peers(&mut self) {
        let timeout_ms = FOREIGN_TIMEOUT_COUNT * self.context.options.peer_timeout_ms;
        let now_ms = self.context.get_now_ms();
        self.context.foreign_peers.retain(|_, peer| now_ms - peer.last_heard_ms < timeout_ms);
    }

    /// Fails while a member's disk is foreign, because this node's may be the superseded one.
    pub(super) fn check_no_foreign_member(&self) -> Result<()> {
        let member = self.context.foreign_peers.keys().find(|node| self.context.map.nodes.contains_key(node));
        member.map_or(Ok(()), |member| {
            Err(Error::InvalidChange(format!(
                "the disks of nodes {} and {member} are from different incarnations of the cluster; stop the one \
                 that missed the restore",
                self.context.node
            )))
        })
    }

    /// An empty disk adopts any map, so it gets none from a node that may be superseded: one that knows no leader, and
    /// has heard a foreign member or has not heard all its peers, apart from the metadata group's demoted voters.
    pub(super) fn receive_map_request(&mut self, from: NodeId) {
        let header = self.context.peers.get_header(from);
        let is_empty = header.boot_id != 0 && header.identity.disk == DiskIdentity::Empty;
        let learners = self.replicas.get(&METADATA_SHARD).map_or(&[][..], |replica| &replica.membership.learners);
        let is_demoted = |node: NodeId| learners.iter().any(|learner| learner.get_node() == node);
        let mut peers =
            self.context.peers.table.iter().filter(|(node, peer)| peer.is_monitored() && !is_demoted(**node));
        let is_unopposed = self.check_no_foreign_member().is_ok() && peers.all(|(_, peer)| peer.header.boot_id != 0);
        if !is_empty || !self.context.leaders.is_empty() || is_unopposed {
            self.context.send(from, Message::Map(self.context.map.clone()));
        }
    }

    /// Handles a packet of a [`PeerClass::MapNeeded`] peer.
    pub(super) fn exchange_maps(&mut self, from: NodeId, header: &Header, messages: Vec<Message>) {
        for message in messages.into_iter().filter(|message| matches!(message, Message::Map(_) | Message::MapRequest)) {
            self.receive_message(from, message, false);
        }
        self.observe_map_version(from, header.map_version);
        if header.map_version < self.context.map.version {
            self.context.outbox.entry((from, Lane::Live)).or_default();
        }
    }
}
