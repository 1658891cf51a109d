//! Who leads each shard.
//!
//! Every node sends its peers the list of groups that it leads, at each change and periodically. The list keeps
//! followers of idle groups informed, and gives other nodes their hints. A node with no hint asks the shard's
//! targets, and widens the search from their neighbors, which are likely former holders, to all nodes.
//!
//! A node does not monitor the leaders of shards that it does not hold. So when a group replaces an unreachable leader,
//! that is flooded from peer to peer, and every node checks its hints that name it.

use std::collections::{BTreeMap, BTreeSet};

use super::{LedShard, Membership, Message, Node, Reply, RequestId, context::Context, replicas::Replicas};
use crate::{Error, Leader, NodeId, ReplicaId, ShardId};

const LOOKUP_TIMEOUT_MS: u64 = 5_000;
/// One node's replacement is passed on at most once in this time. Its groups elect within a fraction of it.
const REPLACEMENT_INTERVAL_MS: u64 = 2_000;

#[derive(Default)]
struct Lookup {
    /// Each request with its deadline.
    requests: Vec<(RequestId, u64)>,
    /// The members named by the newest membership heard, with its version.
    members: Option<(u32, Vec<NodeId>)>,
    attempt_count: u32,
    /// The nodes that have replied that they do not hold the shard.
    empty_nodes: BTreeSet<NodeId>,
    next_attempt_ms: u64,
}

#[derive(Default)]
pub(super) struct Router {
    lookups: BTreeMap<ShardId, Lookup>,
    /// When each node's replacement as a leader was last passed on.
    replacements_ms: BTreeMap<NodeId, u64>,
}

impl Router {
    pub fn spread_replacement(&mut self, node: NodeId, replicas: &Replicas, context: &mut Context) {
        let now_ms = context.last_tick_ms;
        self.replacements_ms.retain(|_, time_ms| now_ms - *time_ms < REPLACEMENT_INTERVAL_MS);
        if node == context.node || context.map.get_node(node).is_none() || self.replacements_ms.contains_key(&node) {
            return;
        }
        self.replacements_ms.insert(node, now_ms);
        for peer in context.peers.list_monitored() {
            context.send(peer, Message::LeaderReplaced(node));
        }
        // The node's other groups may still be electing, so the lookups go on until the interval ends.
        let hints =
            context.leaders.iter().filter(|(shard, leader)| leader.node == node && !replicas.contains_key(shard));
        for shard in hints.map(|(shard, _)| *shard).collect::<Vec<_>>() {
            self.start_lookup(shard, None, replicas, context);
        }
    }

    /// `leader` has itself said that it leads `shard`.
    pub fn confirm_leader(&mut self, shard: ShardId, leader: Leader, replicas: &Replicas, context: &mut Context) {
        let known_term = context.leaders.get(&shard).map_or(0, |known| known.term);
        if leader.term < known_term.max(replicas.get_local_term(shard)) || !context.peers.is_reachable(leader.node) {
            return;
        }
        let is_local_leader = replicas.get(&shard).is_some_and(|replica| replica.leadership.is_some());
        if leader.node != context.node && !is_local_leader {
            context.set_leader(shard, Some(leader));
        }
        for (request_id, _) in self.lookups.remove(&shard).map(|lookup| lookup.requests).unwrap_or_default() {
            context.reply(request_id, Ok(Reply::Leader(leader)));
        }
    }

    /// With no `request_id`, the lookup only refreshes the hint.
    pub fn start_lookup(
        &mut self,
        shard: ShardId,
        request_id: Option<RequestId>,
        replicas: &Replicas,
        context: &mut Context,
    ) {
        let deadline_ms = context.get_now_ms() + LOOKUP_TIMEOUT_MS;
        self.lookups.entry(shard).or_default().requests.extend(request_id.map(|id| (id, deadline_ms)));
        self.advance_lookup(shard, replicas, context);
    }

    pub fn record_lookup_reply(&mut self, from: NodeId, shard: ShardId, membership: Option<&Membership>) {
        let Some(lookup) = self.lookups.get_mut(&shard) else { return };
        let Some(membership) = membership else {
            lookup.empty_nodes.insert(from);
            return;
        };
        if lookup.members.as_ref().is_none_or(|(version, _)| *version < membership.version) {
            lookup.members = Some((membership.version, membership.iter_members().map(ReplicaId::get_node).collect()));
        }
    }

    pub fn tick_lookups(&mut self, needs_metadata: bool, replicas: &Replicas, context: &mut Context) {
        let now_ms = context.get_now_ms();
        self.lookups.retain(|shard, lookup| {
            for (request_id, _) in lookup.requests.extract_if(.., |(_, deadline_ms)| now_ms >= *deadline_ms) {
                context.reply(request_id, Err(Error::Timeout(format!("a leader of shard {shard}"))));
            }
            let replaced_ms = context.leaders.get(shard).and_then(|hint| self.replacements_ms.get(&hint.node));
            let has_doubtful_hint = replaced_ms.is_some_and(|time_ms| now_ms - time_ms < REPLACEMENT_INTERVAL_MS);
            has_doubtful_hint || !lookup.requests.is_empty() || *shard == crate::METADATA_SHARD && needs_metadata
        });
        for shard in self.lookups.keys().copied().collect::<Vec<_>>() {
            self.advance_lookup(shard, replicas, context);
        }
    }

    fn advance_lookup(&mut self, shard: ShardId, replicas: &Replicas, context: &mut Context) {
        let lookup = self.lookups.get_mut(&shard).expect("checked by the caller");
        if context.get_now_ms() < lookup.next_attempt_ms {
            return;
        }
        let mut nodes: BTreeSet<_> = context.get_targets(shard).into_iter().collect();
        nodes.extend(context.leaders.get(&shard).map(|leader| leader.node));
        nodes.extend(lookup.members.iter().flat_map(|(_, members)| members));
        if replicas.contains_key(&shard) {
            nodes.insert(context.node);
        } else if let Some(voters) = context.map.new_shards.get(&shard) {
            nodes.extend(voters);
        } else if lookup.members.is_none() && lookup.attempt_count > 0 {
            // Only replies widen it. If silence did, an overloaded cluster would connect every node to every other.
            let count = 2 * (usize::from(context.map.replication_factor) + lookup.empty_nodes.len());
            nodes.extend(context.placement.list_candidates(&context.map, shard, count));
        }
        for node in nodes {
            context.send(node, Message::Query { shard, nonce: 1 });
        }
        lookup.attempt_count += 1;
        let interval_ms = context.options.tick_interval_ms * u64::from(lookup.attempt_count.div_ceil(10).min(20));
        lookup.next_attempt_ms = context.get_now_ms() + interval_ms;
    }
}

impl Context {
    pub fn forget_hints(&mut self, node: NodeId, is_kept: impl Fn(ShardId) -> bool) {
        let hints = self.leaders.iter().filter(|(shard, leader)| leader.node == node && !is_kept(**shard));
        for shard in hints.map(|(shard, _)| *shard).collect::<Vec<_>>() {
            self.set_leader(shard, None);
        }
    }
}

impl Replicas {
    pub fn broadcast_leader_list(&mut self, context: &mut Context) {
        let led = self.values().filter(|replica| replica.leadership.is_some());
        let list: Vec<_> = led
            .map(|replica| LedShard {
                shard: replica.shard,
                term: replica.get_term(),
                membership_version: replica.membership.version,
                is_ready: replica.is_ready_leader(),
            })
            .collect();
        for node in context.peers.list_monitored() {
            context.send(node, Message::LeaderList(list.clone()));
        }
    }
}

impl Node {
    /// `list` is sorted by shard.
    pub(super) fn receive_leader_list(&mut self, from: NodeId, list: &[LedShard]) {
        let is_listed = |shard: ShardId| list.binary_search_by_key(&shard, |led| led.shard).is_ok();
        self.context.forget_hints(from, is_listed);
        let followed = self.replicas.values().filter(|replica| replica.get_followed_node() == Some(from));
        for shard in followed.map(|replica| replica.shard).filter(|shard| !is_listed(*shard)).collect::<Vec<_>>() {
            self.replicas.update(shard, &mut self.context, |replica, context| replica.forget_leader(from, context));
        }
        for &LedShard { shard, term, membership_version, is_ready } in list {
            if self.replicas.get_local_term(shard) > term {
                self.send_state(from, shard, 0);
                continue;
            }
            if self.replicas.get(&shard).is_some_and(|local| local.leadership.is_some() && local.get_term() < term) {
                self.replicas.update(shard, &mut self.context, |replica, context| replica.step_down(term, context));
            }
            if self.replicas.get(&shard).is_some_and(|local| local.membership.version < membership_version) {
                // The replica may have been removed.
                self.context.send(from, Message::Query { shard, nonce: 0 });
            }
            if is_ready {
                self.router.confirm_leader(shard, Leader { node: from, term }, &self.replicas, &mut self.context);
            }
        }
    }
}
