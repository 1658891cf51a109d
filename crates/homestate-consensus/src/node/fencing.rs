//! Applies the [`PeerFilter`](crate::peer_filter::PeerFilter) to packets, and stops a node that is superseded.
//!
//! Two incarnations refuse each other, and neither disk shows which is the later one. Safety needs only the refusal.
//! A node that knows no leader, beside a foreign member that does, also stops and leaves its data as it is.

use std::collections::BTreeMap;

use super::{Header, Lane, Message, Node, Output, PeerIdentity, context::Context, replicas::Replicas};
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

    pub fn check_peer(&mut self, from: NodeId, identity: &PeerIdentity, context: &mut Context) -> PeerClass {
        let known_generation = context.filter.get_generation(from);
        let class = context.filter.classify_peer(from, identity);
        // An empty disk stores the generation with its first map.
        if context.filter.get_generation(from) > known_generation && context.map.version > 0 {
            let map = context.map.clone();
            self.generation_write_sequences.insert(from, context.store_map(&map));
        }
        // Only the node with the longer lineage can tell that the other's is no part of it.
        if class == PeerClass::Foreign || class == PeerClass::MapNeeded && identity.is_recipient_foreign {
            context.record_foreign_peer(from, identity.knows_leader);
        } else if class != PeerClass::Superseded {
            context.foreign_peers.remove(&from);
            context.check_own_generation(identity.recipient_generation);
        }
        class
    }
}

impl Context {
    pub fn check_own_generation(&mut self, highest_generation: u64) {
        let (node, generation) = (self.node, self.filter.generation);
        if highest_generation > generation {
            self.outputs.push(Output::Stop(format!(
                "node {node} has run with reissued credentials of generation {highest_generation}, and this process \
                 has generation {generation}; disable it, or run `cluster reissue-node` to move the node back"
            )));
        }
    }

    fn record_foreign_peer(&mut self, node: NodeId, knows_leader: bool) {
        let (now_ms, context) = (self.get_now_ms(), self);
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

    pub fn expire_foreign_peers(&mut self) {
        let timeout_ms = FOREIGN_TIMEOUT_COUNT * self.options.peer_timeout_ms;
        let now_ms = self.get_now_ms();
        self.foreign_peers.retain(|_, peer| now_ms - peer.last_heard_ms < timeout_ms);
    }

    /// Fails while a member's disk is foreign, because this node's may be the superseded one.
    pub fn check_no_foreign_member(&self) -> Result<()> {
        let member = self.foreign_peers.keys().find(|node| self.map.nodes.contains_key(node));
        member.map_or(Ok(()), |member| {
            Err(Error::InvalidChange(format!(
                "the disks of nodes {} and {member} are from different incarnations of the cluster; stop the one \
                 that missed the restore",
                self.node
            )))
        })
    }

    /// An empty disk adopts any map, so it gets none from a node that may be superseded: one that knows no leader, and
    /// has heard a foreign member or has not heard all its peers, apart from the metadata group's demoted voters. The
    /// operator's confirmation of the disk replaces the unheard peers.
    pub fn receive_map_request(&mut self, from: NodeId, replicas: &Replicas) {
        let header = self.peers.get_header(from);
        let is_empty = header.boot_id != 0 && header.identity.disk == DiskIdentity::Empty;
        let learners = replicas.get(&METADATA_SHARD).map_or(&[][..], |replica| &replica.membership.learners);
        let is_demoted = |node: NodeId| learners.iter().any(|learner| learner.get_node() == node);
        let mut peers = self.peers.table.iter().filter(|(node, peer)| peer.is_monitored() && !is_demoted(**node));
        let is_confirmed = is_empty
            && replicas.values().any(|replica| replica.takeover.is_some() || replica.recovery.is_disk_confirmed);
        let is_unopposed =
            self.check_no_foreign_member().is_ok() && (is_confirmed || peers.all(|(_, peer)| peer.header.boot_id != 0));
        if !is_empty || !self.leaders.is_empty() || is_unopposed {
            self.send(from, Message::Map(self.map.clone()));
        }
    }
}

impl Node {
    /// The transport of `from` has refused this node's connection, or this node's transport one of `from`.
    pub fn handle_refusal(&mut self, from: NodeId, identity: &PeerIdentity) {
        self.fencing.check_peer(from, identity, &mut self.context);
    }

    /// Handles a packet of a [`PeerClass::MapNeeded`] peer.
    pub(super) fn exchange_maps(&mut self, from: NodeId, header: &Header, messages: Vec<Message>) {
        for message in messages.into_iter().filter(|message| matches!(message, Message::Map(_) | Message::MapRequest)) {
            self.receive_message(from, message, false);
        }
        self.metadata.observe_map_version(from, header.map_version, &mut self.context);
        if header.map_version < self.context.map.version {
            self.context.outbox.entry((from, Lane::Live)).or_default();
        }
    }
}
