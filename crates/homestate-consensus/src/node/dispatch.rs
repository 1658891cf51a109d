//! Routes packets and requests to the module that handles them.

use super::{
    Header, Membership, Message, Node, Packet, RaftMessage, RaftMessageKind, Reply, Request, RequestId,
    context::Context, replica::Replica, successor::select_successor, transfer::request_transfer,
};
use crate::{Error, NodeId, ReplicaId, Result, ShardId, peer_filter::PeerClass};

const MIN_RESIGN_TIMEOUT_MS: u64 = 2_000;
/// In peer timeouts. It covers a voter's timeout, and a demotion that waits for a witness.
const RESIGN_TIMEOUT_COUNT: u64 = 10;
/// The end of the year 9999.
const MAX_TIME_MS: u64 = 253_402_300_800_000;

impl Node {
    /// `from` must be authenticated.
    pub fn receive_packet(&mut self, from: NodeId, packet: Packet) {
        let Packet { header, messages } = packet;
        if from == self.context.node {
            return;
        }
        match self.fencing.check_peer(from, &header.identity, &mut self.context) {
            PeerClass::Current => {}
            PeerClass::MapNeeded => return self.exchange_maps(from, &header, messages),
            PeerClass::Foreign | PeerClass::Superseded => return,
        }
        let known_boot_id = self.context.peers.get_header(from).boot_id;
        let has_restarted = known_boot_id != header.boot_id && known_boot_id != 0;
        if has_restarted {
            // Replies to the previous boot must leave with its id.
            self.process_pending_work();
        }
        let reachability = self.context.peers.record_packet(from, header, self.context.boot_id, self.context.time);
        self.receive_clocks(from, header);
        if known_boot_id != header.boot_id || reachability.is_some() {
            self.handle_peer_change(from, has_restarted);
        }
        self.metadata.observe_map_version(from, header.map_version, &mut self.context);
        for message in messages {
            self.receive_message(from, message, header.recipient_boot_id == self.context.boot_id);
        }
    }

    fn receive_clocks(&mut self, from: NodeId, mut header: Header) {
        let (now_ms, context) = (self.context.get_now_ms(), &mut self.context);
        if header.recipient_boot_id == context.boot_id && context.clock.precedes_gap(header.echo_ms) {
            header.has_followed_median = false;
        } else {
            context.peers.record_clock(from, header.wall_time_ms, now_ms);
        }
        if let Some(time_ms) = header.cluster_time_ms.filter(|time_ms| *time_ms <= MAX_TIME_MS) {
            context.clock.receive_time(time_ms, &header, now_ms);
        }
    }

    /// `is_for_this_boot` is false if the sender may be answering a request from before this node's start.
    pub(super) fn receive_message(&mut self, from: NodeId, message: Message, is_for_this_boot: bool) {
        match message {
            Message::Raft(message) if is_for_this_boot || !message.is_reply() => {
                self.receive_raft_message(from, message)
            }
            Message::Absent { shard, replica, commit_index } if is_for_this_boot && replica.get_node() == from => {
                self.replicas.update(shard, &mut self.context, |local, _| {
                    // A reply to an append from before the current membership may predate the creation of the replica.
                    if commit_index >= local.membership.position.index {
                        local.followers.receive_absent(&mut local.raft, replica);
                    }
                });
            }
            Message::ConfirmReply { shard, replica, term, round } if is_for_this_boot && replica.get_node() == from => {
                self.replicas.update(shard, &mut self.context, |local, _| {
                    if let Some(follower) =
                        local.followers.by_id.get_mut(&replica).filter(|_| local.raft.get_term() == term)
                    {
                        follower.confirmed_round = follower.confirmed_round.max(round);
                    }
                });
            }
            Message::Abstention(request) if is_for_this_boot && request.to.get_node() == from => {
                self.replicas.update(request.shard, &mut self.context, |local, context| {
                    local.receive_abstention(request, context)
                });
            }
            Message::Raft(_) | Message::Absent { .. } | Message::ConfirmReply { .. } | Message::Abstention(_) => {}
            Message::ConfirmRequest { shard, replica, term, round } => {
                let local = self.replicas.get(&shard).filter(|local| local.id == replica);
                if local.is_none() || self.replicas.get_local_term(shard) > term {
                    self.send_state(from, shard, 0);
                } else if local.is_some_and(Replica::is_participating) {
                    self.context.send(from, Message::ConfirmReply { shard, replica, term, round });
                }
            }
            Message::Query { shard, nonce } => self.receive_query(from, shard, nonce),
            Message::QueryReply { shard, nonce, is_new, state } => {
                self.receive_query_reply(from, shard, nonce, is_new, state.map(|state| *state));
            }
            Message::LeaderList(list) => self.receive_leader_list(from, &list),
            Message::LeaderReplaced(node) => self.router.spread_replacement(node, &self.replicas, &mut self.context),
            Message::SnapshotChunk { header, offset, data } => self.receive_snapshot_chunk(from, *header, offset, data),
            Message::SnapshotReply { transfer_id, progress, .. } => self.snapshot_sender.receive_snapshot_reply(
                transfer_id,
                progress,
                &self.repairs,
                &mut self.replicas,
                &mut self.context,
            ),
            Message::StartWitness(header) => self.receive_witness_start(from, *header),
            Message::StartLearner(header) => self.receive_learner_start(from, *header),
            Message::RelayRequest { shard, term, recipient, index } => {
                if let Some(local) = self.replicas.get(&shard) {
                    local.send_committed_entries(from, term, recipient, index, &mut self.context);
                }
            }
            Message::RelayEntries { shard, term, recipient, previous, entries } => {
                self.replicas.update(shard, &mut self.context, |local, context| {
                    local.relay_entries(term, recipient, previous, entries, context)
                });
            }
            Message::CopiedIndex { shard, member, index } => {
                if let Some(local) = self.replicas.get_mut(&shard).filter(|local| local.id == member) {
                    local.copied_index = local.copied_index.max(index);
                }
            }
            Message::RepairRequest(request) => {
                self.repairs.receive_repair_request(from, request, &self.replicas, &mut self.context)
            }
            Message::RepairChunk(chunk) => {
                self.repairs.receive_repair_chunk(from, chunk, &self.replicas, &mut self.context)
            }
            Message::RepairRefusal { transfer_id } => {
                self.repairs.receive_repair_refusal(from, transfer_id, &mut self.context)
            }
            Message::RepairSourceDamaged { transfer_id } => {
                self.repairs.record_damaged_source(from, transfer_id, &mut self.context)
            }
            Message::MapRequest => self.context.receive_map_request(from, &self.replicas),
            Message::Map(map) => self.adopt_map(map),
            Message::ChangeRequest { change_id, change } => self.receive_change_request(from, change_id, change),
            Message::ChangeReply { change_id, result } => self.receive_change_reply(change_id, result),
            Message::ReportRequest { nonce, nodes } => self.receive_report_request(from, nonce, &nodes),
            Message::Report { nonce, report } => {
                self.collections.receive_report(nonce, report, &mut self.dead_nodes, &mut self.context)
            }
        }
    }

    fn receive_raft_message(&mut self, from: NodeId, message: RaftMessage) {
        if message.from.get_node() != from || !message.is_well_formed() {
            return tracing::warn!(from, shard = message.shard, "dropping a malformed Raft message");
        }
        let (shard, replica) = (message.shard, message.to);
        if self.replicas.get(&shard).is_some_and(|local| local.is_frozen || local.id == replica && !local.is_damaged) {
            self.replicas
                .update(shard, &mut self.context, |local, context| local.receive_raft_message(message, context));
        } else if message.kind == RaftMessageKind::Append
            && !self.bootstraps.join_added_shard(shard, replica, &mut self.context)
        {
            self.send_state(from, shard, 0);
            self.context.send(from, Message::Absent { shard, replica, commit_index: message.commit.index });
        } else if matches!(message.kind, RaftMessageKind::PreVote | RaftMessageKind::Vote)
            && self.context.knows_shard(shard, from)
            && !self.bootstraps.by_shard.get(&shard).is_some_and(|bootstrap| bootstrap.creates_replica())
        {
            self.context.send(from, Message::Abstention(message));
        }
    }

    pub fn submit_request(&mut self, request_id: RequestId, request: Request) {
        match request {
            Request::Propose { shard, term, data, priority } => {
                self.submit_to_leader(request_id, shard, |replica, context| {
                    replica.queue_proposal(Some(request_id), term, data, priority, context).map(|()| None)
                });
            }
            Request::ReadBarrier { shard, term } => {
                self.submit_to_leader(request_id, shard, |replica, _| {
                    replica.queue_barrier(request_id, term).map(|()| None)
                });
            }
            Request::TransferLeadership { shard, node } => {
                self.submit_to_leader(request_id, shard, |replica, context| {
                    request_transfer(replica, node, context).map(|()| Some(Reply::Done))
                });
            }
            Request::FindLeader { shard } if self.context.map.contains_shard(shard) => {
                self.router.start_lookup(shard, Some(request_id), &self.replicas, &mut self.context);
            }
            Request::FindLeader { shard } => self.context.reply(request_id, Err(Error::UnknownShard { shard })),
            Request::ChangeCluster(change) => self.request_change(Some(request_id), change),
            Request::GetNodeReport => {
                let report = self.build_report();
                self.context.reply(request_id, Ok(Reply::NodeReport(report)));
            }
            Request::CheckRepairFailed { shard, part } => {
                let has_failed = self.repairs.has_repair_failed(shard, part, &self.replicas, &self.context);
                self.context.reply(request_id, Ok(Reply::RepairFailed(has_failed)));
            }
            Request::GetClusterStatus => {
                self.collections.start_collection(Some(request_id), &mut self.dead_nodes, &mut self.context)
            }
            Request::RecreateGroup { shard, first_entry } => {
                let result = self.recreate_group(shard, first_entry);
                self.context.has_recreated_group |= result.is_ok();
                self.context.reply(request_id, result.map(|()| Reply::Done));
            }
            Request::Bootstrap => {
                self.context.options.awaits_bootstrap = false;
                self.context.reply(request_id, Ok(Reply::Done));
            }
            Request::ConfirmDisk => {
                let mut shards: Vec<_> = self.replicas.by_shard.keys().copied().collect();
                let confirm = |replica: &mut Replica, context: &mut _| {
                    !replica.is_damaged && replica.recovery.confirm_disk() | replica.start_takeover(context)
                };
                shards.retain(|shard| self.replicas.update(*shard, &mut self.context, confirm) == Some(true));
                self.context.reply(request_id, Ok(Reply::Shards(shards)));
            }
            Request::ConfirmTime { time_ms } => {
                self.context.clock.confirm_time(time_ms.min(MAX_TIME_MS), self.context.get_now_ms());
                self.context.update_clock();
                self.context.reply(request_id, Ok(Reply::Done));
            }
            Request::ReportPort { node, is_closed } => {
                let nodes = &mut self.context.peers.closed_port_nodes;
                _ = if is_closed { nodes.insert(node) } else { nodes.remove(&node) };
                self.context.reply(request_id, Ok(Reply::Done));
            }
            Request::ReportArchive { is_reachable } => {
                self.context.reaches_archive = is_reachable;
                let peers = &self.context.peers;
                let is_failing =
                    |node| peers.is_reachable(node) && peers.get_header(node).reaches_archive == Some(false);
                let is_failing = is_reachable == Some(false) || peers.list_monitored().into_iter().any(is_failing);
                if is_failing {
                    self.replicas.activate_all();
                }
                self.context.reply(request_id, Ok(Reply::ArchiveUnreachable(is_failing)));
            }
            Request::Resign => {
                self.context.is_resigning = true;
                self.replicas.activate_all();
                self.resignations.push((request_id, self.context.get_now_ms()));
            }
        }
    }

    /// `submit` returns `None` if the reply comes later.
    fn submit_to_leader(
        &mut self,
        request_id: RequestId,
        shard: ShardId,
        submit: impl FnOnce(&mut Replica, &mut Context) -> Result<Option<Reply>>,
    ) {
        let is_data_shard = shard < self.context.map.shard_count;
        let result = match is_data_shard {
            true => self.replicas.update(shard, &mut self.context, submit).unwrap_or(Err(Error::NotLeader { shard })),
            false => Err(Error::UnknownShard { shard }),
        };
        if let Some(result) = result.transpose() {
            self.context.reply(request_id, result);
        }
    }

    /// A resignation is complete when no led group has a voter that could take over, and each voter has been heard since
    /// the request or has been demoted. This node's next start would wait for a silent one.
    pub(super) fn complete_resignations(&mut self) {
        let Some(&(_, requested_ms)) = self.resignations.last() else { return };
        let context = &mut self.context;
        let can_transfer =
            |replica: &Replica| replica.leadership.is_some() && select_successor(replica, &[], context).is_some();
        let awaits_demotion = |replica: &Replica| {
            let Membership { voters, previous_voters, .. } = &replica.membership;
            let is_reachable = |voter: ReplicaId| context.peers.is_reachable(voter.get_node());
            let is_heard = |voter: &ReplicaId| {
                let header = context.peers.get_header(voter.get_node());
                let has_answered = header.recipient_boot_id == context.boot_id && header.echo_ms > Some(requested_ms);
                voter.get_node() == context.node || is_reachable(*voter) && has_answered
            };
            replica.membership.has_quorum(is_reachable) && !voters.iter().chain(previous_voters).all(is_heard)
        };
        let is_done = !self.replicas.values().any(|replica| can_transfer(replica) || awaits_demotion(replica));
        let now_ms = context.get_now_ms();
        let timeout_ms = MIN_RESIGN_TIMEOUT_MS.max(RESIGN_TIMEOUT_COUNT * context.options.peer_timeout_ms);
        for (request_id, _) in
            self.resignations.extract_if(.., |(_, time_ms)| is_done || now_ms - *time_ms >= timeout_ms)
        {
            context.reply(request_id, Ok(Reply::Done));
        }
    }
}
