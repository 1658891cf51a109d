//! Snapshot transfers, for a replica that is new, rebuilt, or behind the truncated log.
//!
//! The leader streams one chunk at a time on the background lane, within a node-wide rate limit. Each reply names
//! the next offset, so a transfer resumes after lost packets. The last chunk replaces the recipient's state machine
//! and then its log.
//!
//! A follower that has no room for the log may have room for a snapshot, which lacks what was deleted since. So the
//! leader offers it one at intervals, and it refuses those that do not fit. If only its outdated copy is in the way, the
//! leader removes it from the group, which deletes that copy, and adds it again.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    Lane, LogPosition, Message, Node, Output, ReplicaRecord, SnapshotHeader, SnapshotProgress, Task, TaskResult,
    adapter::{Progress, ReplicationState},
    context::Context,
    leader::Follower,
    replica::Replica,
};
use crate::{METADATA_SHARD, NodeId, ReplicaId, ShardId};

/// A transfer with no progress for this long is abandoned, and its staged data is dropped.
const TRANSFER_TIMEOUT_MS: u64 = 60_000;
/// The time between two offers to a follower that is short of disk space.
const OFFER_INTERVAL_MS: u64 = 10_000;

struct Outgoing {
    shard: ShardId,
    recipient: ReplicaId,
    term: u64,
    /// `None` until the snapshot is open.
    header: Option<SnapshotHeader>,
    offset: u64,
    is_task_running: bool,
    next_send_ms: u64,
    progress_ms: u64,
}

struct Incoming {
    sender: NodeId,
    header: SnapshotHeader,
    /// The end of the chunks that were handed to the state machine.
    offset: u64,
    is_task_running: bool,
    /// The snapshot has replaced the shard, and a checkpoint must make that durable. The task counts as running.
    is_awaiting_durability: bool,
    progress_ms: u64,
}

#[derive(Default)]
pub(super) struct Snapshots {
    outgoing: BTreeMap<u64, Outgoing>,
    /// By shard.
    incoming: BTreeMap<ShardId, Incoming>,
    /// The followers that lag and are short of disk space, each with its matched index and the time of its next offer.
    offers: BTreeMap<(ShardId, ReplicaId), (u64, u64)>,
    /// The token bucket of the rate limit. A chunk may be read while it is positive.
    credit_bytes: i64,
}

impl Snapshots {
    pub fn is_receiving(&self, shard: ShardId) -> bool {
        self.incoming.contains_key(&shard)
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.incoming.values().any(|incoming| incoming.is_awaiting_durability)
    }

    /// Starts the interval again for each such follower of `replica` that makes progress, and forgets the others.
    fn update_offers(&mut self, replica: &Replica, context: &Context) {
        let now_ms = context.get_now_ms();
        for (id, _, progress) in replica.iter_followers() {
            let is_short = context.peers.get_header(id.get_node()).disk_allowance_bytes.is_some();
            let next_offer = (progress.matched_index, now_ms + OFFER_INTERVAL_MS);
            if is_short && progress.matched_index < replica.applied_index && replica.shard != METADATA_SHARD {
                let offer = self.offers.entry((replica.shard, id)).or_insert(next_offer);
                if offer.0 != progress.matched_index || progress.state == ReplicationState::Snapshot {
                    *offer = next_offer;
                }
            } else if self.offers.get(&(replica.shard, id)).is_some_and(|(_, offer_ms)| now_ms >= *offer_ms) {
                self.offers.remove(&(replica.shard, id));
            }
        }
    }

    fn find_incoming(&mut self, transfer_id: u64) -> Option<(ShardId, &mut Incoming)> {
        let incoming = self.incoming.values_mut().find(|incoming| incoming.header.transfer_id == transfer_id)?;
        Some((incoming.header.shard, incoming))
    }
}

/// The map goes to the disk first, because it says which history a replica belongs to. The sender retries.
fn may_install(header: &SnapshotHeader, sender: NodeId, context: &Context) -> bool {
    header.membership.find_member(context.node) == Some(header.recipient)
        && (header.map.is_some() || context.knows_shard(header.shard, sender))
}

impl SnapshotHeader {
    pub(super) fn new(
        leader: &Replica,
        transfer_id: u64,
        recipient: ReplicaId,
        position: LogPosition,
        length: u64,
        context: &Context,
    ) -> Self {
        Self {
            shard: leader.shard,
            transfer_id,
            recipient,
            leader_term: leader.get_term(),
            position,
            membership: leader.membership.clone(),
            length,
            rebuilds_voter: leader.rebuilds_absent_voter(),
            map: (leader.shard == METADATA_SHARD).then(|| context.map.clone()),
        }
    }
}

impl Replica {
    fn find_snapshot_recipient(&self, snapshots: &Snapshots, context: &Context) -> Option<ReplicaId> {
        let needs_snapshot = |(id, follower, progress): &(ReplicaId, &Follower, Progress)| {
            let offer_ms = snapshots.offers.get(&(self.shard, *id)).map(|(_, offer_ms)| *offer_ms);
            // A follower that was unreachable has not yet had the time to take the log.
            let uptime_ms = context.peers.get_uptime_ms(id.get_node(), context.get_now_ms());
            let refuses_log = offer_ms.is_some() && uptime_ms >= Some(OFFER_INTERVAL_MS);
            // An absent voter is replaced by a learner first, if the others can commit that.
            let is_missing = match follower.is_absent {
                true => self.membership.learners.contains(id) || self.rebuilds_absent_voter(),
                false => progress.next_index <= self.raft.get_log().truncated.index || refuses_log,
            };
            is_missing
                && !self.membership.is_witness(*id)
                && progress.state != ReplicationState::Snapshot
                && context.peers.is_reachable(id.get_node())
                && offer_ms.is_none_or(|offer_ms| context.get_now_ms() >= offer_ms)
        };
        self.iter_followers().find(needs_snapshot).map(|(id, _, _)| id)
    }

    fn is_sending_snapshot(&self, recipient: ReplicaId, term: u64) -> bool {
        let is_paused =
            |(id, _, progress): (_, _, Progress)| id == recipient && progress.state == ReplicationState::Snapshot;
        self.get_term() == term && self.iter_followers().any(is_paused)
    }
}

impl Node {
    pub(super) fn tick_snapshots(&mut self, elapsed_ms: u64) {
        let (now_ms, options) = (self.context.get_now_ms(), &self.context.options);
        let compute_credit =
            |duration_ms| (options.snapshot_bytes_per_second.saturating_mul(duration_ms) / 1_000) as i64;
        let credit_bytes = self.snapshots.credit_bytes.saturating_add(compute_credit(elapsed_ms));
        self.snapshots.credit_bytes = credit_bytes.min(compute_credit(options.tick_interval_ms).max(1));

        let is_expired =
            |incoming: &Incoming| !incoming.is_task_running && now_ms - incoming.progress_ms > TRANSFER_TIMEOUT_MS;
        for (_, incoming) in self.snapshots.incoming.extract_if(.., |_, incoming| is_expired(incoming)) {
            self.context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id: incoming.header.transfer_id }));
        }
        // The transfer that has waited longest gets the credit first.
        let mut transfers: Vec<_> =
            self.snapshots.outgoing.iter().map(|(id, entry)| (entry.next_send_ms, *id)).collect();
        transfers.sort_unstable();
        for (_, transfer_id) in transfers {
            self.advance_outgoing(transfer_id);
        }
        let shards: Vec<_> = self.active_shards.iter().collect();
        for shard in shards {
            self.start_outgoing(shard);
        }
    }

    fn start_outgoing(&mut self, shard: ShardId) {
        let damaged_parts = self.list_unrepairable_parts(shard);
        let context = &mut self.context;
        // A transfer to an unreachable node is kept for resumption, but does not occupy a slot.
        let is_running = |outgoing: &&Outgoing| context.peers.is_reachable(outgoing.recipient.get_node());
        let has_slot = self.snapshots.outgoing.values().filter(is_running).count() < context.options.max_snapshot_count;
        let Some(replica) = self.replicas.get_mut(&shard).filter(|replica| !replica.is_witness) else { return };
        self.snapshots.update_offers(replica, context);
        let recipient = replica.find_snapshot_recipient(&self.snapshots, context);
        let Some((recipient, damaged_parts)) = recipient.filter(|_| has_slot).zip(damaged_parts) else { return };
        tracing::info!(shard, recipient = recipient.get_node(), "sending a snapshot");
        replica.begin_snapshot(recipient, context.get_now_ms());
        let (transfer_id, term, now_ms) = (context.generate_nonce(), replica.get_term(), context.get_now_ms());
        let outgoing = Outgoing {
            shard,
            recipient,
            term,
            header: None,
            offset: 0,
            is_task_running: true,
            next_send_ms: now_ms,
            progress_ms: now_ms,
        };
        self.snapshots.outgoing.insert(transfer_id, outgoing);
        if shard == METADATA_SHARD {
            let index = replica.applied_index;
            self.complete_snapshot_task(TaskResult::SnapshotOpened { transfer_id, index, length: 0 });
        } else {
            context.outputs.push(Output::Task(Task::OpenSnapshot { transfer_id, shard, damaged_parts }));
        }
    }

    fn advance_outgoing(&mut self, transfer_id: u64) {
        let (now_ms, outgoing) = (self.context.get_now_ms(), &self.snapshots.outgoing[&transfer_id]);
        let is_current = |replica: &Replica| replica.is_sending_snapshot(outgoing.recipient, outgoing.term);
        let is_expired = !outgoing.is_task_running && now_ms - outgoing.progress_ms > TRANSFER_TIMEOUT_MS;
        if is_expired || !self.replicas.get(&outgoing.shard).is_some_and(is_current) {
            tracing::warn!(shard = outgoing.shard, recipient = outgoing.recipient.get_node(), "abandoning a snapshot");
            return self.close_outgoing(transfer_id);
        }
        let is_due = !outgoing.is_task_running
            && now_ms >= outgoing.next_send_ms
            && self.context.peers.is_reachable(outgoing.recipient.get_node());
        let offset = outgoing.offset;
        if is_due && outgoing.shard == METADATA_SHARD {
            self.complete_snapshot_task(TaskResult::ChunkRead { transfer_id, offset, data: Bytes::new() });
        } else if is_due && self.snapshots.credit_bytes > 0 {
            let max_length = 4 * self.context.options.max_message_bytes;
            let length = outgoing.header.as_ref().map_or(0, |header| header.length);
            self.snapshots.credit_bytes -= length.saturating_sub(offset).min(max_length as u64) as i64;
            self.snapshots.outgoing.get_mut(&transfer_id).expect("indexed above").is_task_running = true;
            self.context.outputs.push(Output::Task(Task::ReadChunk { transfer_id, offset, max_length }));
        }
    }

    /// After a success or a failure alike, a probe finds out what the recipient has.
    fn close_outgoing(&mut self, transfer_id: u64) {
        let Some(outgoing) = self.snapshots.outgoing.remove(&transfer_id) else { return };
        self.context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id }));
        self.update_replica(outgoing.shard, |replica, context| {
            if replica.is_sending_snapshot(outgoing.recipient, outgoing.term) {
                replica.end_snapshot(outgoing.recipient, context);
            }
        });
    }

    pub(super) fn receive_snapshot_reply(&mut self, transfer_id: u64, progress: SnapshotProgress) {
        let Some(outgoing) = self.snapshots.outgoing.get_mut(&transfer_id) else { return };
        match progress {
            SnapshotProgress::Installed => self.close_outgoing(transfer_id),
            SnapshotProgress::Refused | SnapshotProgress::RebuildNeeded => {
                let (shard, recipient) = (outgoing.shard, outgoing.recipient);
                self.snapshots.offers.insert((shard, recipient), (0, self.context.get_now_ms() + OFFER_INTERVAL_MS));
                self.close_outgoing(transfer_id);
                if progress == SnapshotProgress::RebuildNeeded && self.list_unrepairable_parts(shard).is_some() {
                    self.update_replica(shard, |replica, context| replica.remove_outdated_member(recipient, context));
                }
            }
            SnapshotProgress::Offset(offset) if offset != outgoing.offset => {
                let now_ms = self.context.get_now_ms();
                (outgoing.offset, outgoing.next_send_ms, outgoing.progress_ms) = (offset, now_ms, now_ms);
                self.advance_outgoing(transfer_id);
            }
            SnapshotProgress::Offset(_) => {}
        }
    }

    pub(super) fn complete_snapshot_task(&mut self, result: TaskResult) {
        match result {
            TaskResult::SnapshotOpened { transfer_id, index, length } => {
                let header = self.build_snapshot_header(transfer_id, index, length);
                let outgoing = self.snapshots.outgoing.get_mut(&transfer_id).filter(|_| header.is_some());
                let Some(outgoing) = outgoing else { return self.close_outgoing(transfer_id) };
                (outgoing.header, outgoing.is_task_running) = (header, false);
                self.advance_outgoing(transfer_id);
            }
            TaskResult::ChunkRead { transfer_id, offset, data } => {
                let Some(outgoing) = self.snapshots.outgoing.get_mut(&transfer_id) else { return };
                outgoing.is_task_running = false;
                outgoing.next_send_ms = self.context.generate_deadline_ms(2 * self.context.options.peer_timeout_ms);
                let header = Box::new(outgoing.header.clone().expect("chunks are read from an open snapshot"));
                let message = Message::SnapshotChunk { header, offset, data };
                self.context.send_on_lane(outgoing.recipient.get_node(), Lane::Background, message);
            }
            TaskResult::ChunkWritten { transfer_id } => self.complete_chunk(transfer_id),
            TaskResult::TransferFailed { transfer_id } => {
                self.close_outgoing(transfer_id);
                self.fail_incoming(transfer_id);
            }
            TaskResult::TransferRefused { transfer_id, would_fit_alone } => {
                let Some((shard, incoming)) = self.snapshots.find_incoming(transfer_id) else { return };
                let progress =
                    if would_fit_alone { SnapshotProgress::RebuildNeeded } else { SnapshotProgress::Refused };
                self.context.send(incoming.sender, Message::SnapshotReply { shard, transfer_id, progress });
                self.fail_incoming(transfer_id);
                // No replica uses an orphan, and the sender has an intact copy.
                if would_fit_alone && !self.has_full_replica(shard) && self.orphans.remove(&shard) {
                    self.context.outputs.push(Output::Task(Task::RemoveShard { shard }));
                }
            }
            TaskResult::InstallationFailed { transfer_id } => {
                if let Some((_, incoming)) = self.snapshots.find_incoming(transfer_id) {
                    incoming.is_awaiting_durability = true;
                }
            }
            TaskResult::CheckpointEnded | TaskResult::RepairBegun { .. } | TaskResult::PartAbsent { .. } => {}
        }
    }

    /// `None` if the log or the membership has moved past `index`.
    fn build_snapshot_header(&self, transfer_id: u64, index: u64, length: u64) -> Option<SnapshotHeader> {
        let outgoing = self.snapshots.outgoing.get(&transfer_id)?;
        let replica = self.replicas.get(&outgoing.shard)?;
        let term = replica.raft.get_log().find_term(index)?;
        let is_current = (replica.membership.position.index..=replica.applied_index).contains(&index)
            && replica.get_term() == outgoing.term;
        let position = LogPosition { term, index };
        is_current
            .then(|| SnapshotHeader::new(replica, transfer_id, outgoing.recipient, position, length, &self.context))
    }

    /// `Some(true)` if the snapshot is needed, `Some(false)` if the log has it, and `None` if it is obsolete.
    fn evaluate_snapshot(&self, header: &SnapshotHeader) -> Option<bool> {
        let Some(replica) = self.replicas.get(&header.shard) else {
            let tombstone = self.tombstones.get(&header.shard);
            return tombstone
                .is_none_or(|tombstone| !tombstone.membership.has_retired(header.recipient))
                .then_some(true);
        };
        if replica.id > header.recipient || replica.get_term() > header.leader_term {
            return None;
        }
        let (raft, position) = (&replica.raft, header.position);
        if replica.id == header.recipient && replica.is_damaged {
            // A damaged voter must not lose its acknowledged entries under the same id.
            let local = replica.get_state().membership;
            let latest = if header.membership.version > local.version { &header.membership } else { &local };
            return (!latest.voters.contains(&replica.id) || header.rebuilds_voter).then_some(true);
        }
        Some(
            replica.id < header.recipient
                || position.index > raft.get_commit_index() && !raft.contains_position(position),
        )
    }

    pub(super) fn receive_snapshot_chunk(&mut self, sender: NodeId, header: SnapshotHeader, offset: u64, data: Bytes) {
        let (shard, transfer_id, now_ms) = (header.shard, header.transfer_id, self.context.get_now_ms());
        let is_valid = !header.membership.is_witness(header.recipient)
            && offset.checked_add(data.len() as u64).is_some_and(|end| end <= header.length);
        if !is_valid || self.snapshots.incoming.get(&shard).is_some_and(|incoming| incoming.is_task_running) {
            return;
        }
        if !may_install(&header, sender, &self.context) || self.awaits_initial_replica(shard, header.recipient) {
            return;
        }
        let build_reply = |progress| Message::SnapshotReply { shard, transfer_id, progress };
        let is_needed = self.evaluate_snapshot(&header);
        let is_superseded = |incoming: &Incoming| match incoming.header.transfer_id == transfer_id {
            true => is_needed != Some(true),
            false => is_needed == Some(true) && offset == 0 && incoming.header.leader_term <= header.leader_term,
        };
        if self.snapshots.incoming.get(&shard).is_some_and(is_superseded) {
            self.close_incoming(shard);
        }
        match is_needed {
            None => return self.send_state(sender, shard, 0),
            Some(false) => return self.context.send(sender, build_reply(SnapshotProgress::Installed)),
            Some(true) => {}
        }
        let is_running =
            |incoming: &&Incoming| now_ms - incoming.progress_ms < 4 * self.context.options.peer_timeout_ms;
        let has_slot =
            self.snapshots.incoming.values().filter(is_running).count() < self.context.options.max_snapshot_count;
        let current = self.snapshots.incoming.get(&shard).filter(|incoming| incoming.header.transfer_id == transfer_id);
        let expected_offset = current.map_or(0, |incoming| incoming.offset);
        // If writes fail for lack of space, the state machine may make room by deleting what the snapshot replaces.
        let may_fit = !self.context.health.is_disk_full || self.context.disk_allowance_bytes.is_some();
        let can_start = has_slot && !self.snapshots.is_receiving(shard) && may_fit;
        if offset != expected_offset || current.is_none() && !can_start {
            return self.context.send(sender, build_reply(SnapshotProgress::Offset(expected_offset)));
        }
        let end = offset + data.len() as u64;
        let is_last = end == header.length;
        // A member's copy may have been repaired since it told the sender that it was damaged.
        let keeps_intact_parts =
            self.replicas.get(&shard).is_some_and(|local| local.id == header.recipient && !local.is_damaged);
        let incoming = Incoming {
            sender,
            header,
            offset: end,
            is_task_running: true,
            is_awaiting_durability: false,
            progress_ms: now_ms,
        };
        self.snapshots.incoming.insert(shard, incoming);
        self.close_shard_repairs(shard);
        if is_last {
            self.update_replica(shard, |replica, context| {
                replica.step_down(replica.get_term(), context);
                replica.is_frozen = true;
            });
        }
        if shard == METADATA_SHARD {
            self.complete_chunk(transfer_id);
        } else {
            let task = Task::WriteChunk { transfer_id, shard, offset, data, is_last, keeps_intact_parts };
            self.context.outputs.push(Output::Task(task));
        }
    }

    /// A witness has no state to transfer, so it takes no slot.
    pub(super) fn receive_witness_start(&mut self, sender: NodeId, header: SnapshotHeader) {
        let is_writing = self.snapshots.incoming.get(&header.shard).is_some_and(|incoming| incoming.is_task_running);
        if is_writing || !header.membership.is_witness(header.recipient) || !may_install(&header, sender, &self.context)
        {
            return;
        }
        match self.evaluate_snapshot(&header) {
            None => self.send_state(sender, header.shard, 0),
            Some(false) => {}
            Some(true) => {
                if header.shard != METADATA_SHARD && self.has_full_replica(header.shard) {
                    self.orphans.insert(header.shard);
                }
                self.cancel_incoming(header.shard);
                self.update_replica(header.shard, |replica, context| replica.step_down(replica.get_term(), context));
                self.install_replica(header);
            }
        }
    }

    fn close_incoming(&mut self, shard: ShardId) -> Incoming {
        let incoming = self.snapshots.incoming.remove(&shard).expect("checked by the caller");
        self.context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id: incoming.header.transfer_id }));
        incoming
    }

    /// Drops a staged snapshot before the shard's data is removed.
    pub(super) fn cancel_incoming(&mut self, shard: ShardId) {
        if self.snapshots.is_receiving(shard) {
            self.close_incoming(shard);
        }
    }

    fn fail_incoming(&mut self, transfer_id: u64) {
        let Some((shard, _)) = self.snapshots.find_incoming(transfer_id) else { return };
        self.close_incoming(shard);
        self.update_replica(shard, |replica, _| replica.is_frozen = false);
    }

    /// Completes each installation whose own checkpoint failed, once a later one has succeeded.
    pub(super) fn complete_durable_installations(&mut self, get_durable_index: &dyn Fn(ShardId) -> u64) {
        let awaiting = self.snapshots.incoming.values().filter(|incoming| incoming.is_awaiting_durability);
        let transfer_ids: Vec<_> = awaiting
            .filter(|incoming| get_durable_index(incoming.header.shard) == incoming.header.position.index)
            .map(|incoming| incoming.header.transfer_id)
            .collect();
        for transfer_id in transfer_ids {
            self.complete_chunk(transfer_id);
        }
    }

    fn complete_chunk(&mut self, transfer_id: u64) {
        let Some((shard, incoming)) = self.snapshots.find_incoming(transfer_id) else { return };
        let (sender, is_last) = (incoming.sender, incoming.offset == incoming.header.length);
        (incoming.is_task_running, incoming.progress_ms) = (false, self.context.get_now_ms());
        let progress = if is_last {
            let header = self.close_incoming(shard).header;
            tracing::info!(shard, sender, length = header.length, "installed a snapshot");
            self.install_replica(header);
            SnapshotProgress::Installed
        } else {
            SnapshotProgress::Offset(incoming.offset)
        };
        self.context.send(sender, Message::SnapshotReply { shard, transfer_id, progress });
    }

    fn install_replica(&mut self, header: SnapshotHeader) {
        let SnapshotHeader { shard, recipient, leader_term, position, membership, map, .. } = header;
        if let Some(map) = map {
            self.adopt_map(map);
        }
        let previous = self.replicas.remove(&shard);
        let known_term = previous.as_ref().map(Replica::get_term).or(self.tombstones.remove(&shard).map(|t| t.term));
        let term = leader_term.max(known_term.unwrap_or(0));
        let previous = previous.filter(|previous| previous.id == recipient && !previous.is_damaged);
        let vote = previous.as_ref().filter(|previous| previous.get_term() == term).map_or(0, |p| p.raft.get_vote());
        let record = ReplicaRecord {
            replica: recipient,
            term,
            vote,
            commit_index: position.index,
            truncated: position,
            membership,
        };
        let mut replica = Replica::create(shard, record, &mut self.context);
        if let Some(previous) = previous {
            replica.recovery = previous.recovery;
        }
        self.insert_replica(replica);
    }
}
