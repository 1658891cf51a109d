//! Receives snapshots. The last chunk replaces the state machine's shard, and then the replica's log.
//!
//! Any other chunk changes no state, so it is queued while earlier ones are still being stored.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::{
    LogPosition, Message, Node, Output, ReplicaRecord, SnapshotHeader, SnapshotProgress, Task, TaskResult,
    context::Context, replica::Replica, replicas::Replicas, transit::MAX_TRANSIT_MS,
};
use crate::{METADATA_SHARD, NodeId, ReplicaId, ShardId};

/// A transfer with no progress for this long is abandoned, and its staged data is dropped.
pub(super) const TRANSFER_TIMEOUT_MS: u64 = 60_000;
/// The chunks that are unacknowledged at once: one is read, one travels and one is stored.
pub(super) const WINDOW_CHUNK_COUNT: usize = 3;

pub(super) struct Incoming {
    sender: NodeId,
    header: SnapshotHeader,
    /// The end of the chunks that were handed to the state machine.
    offset: u64,
    /// The ends of those that it has not stored yet.
    running_ends: VecDeque<u64>,
    /// By offset: the chunks that have overtaken an earlier one. None is the last.
    early_chunks: BTreeMap<u64, Bytes>,
    /// The snapshot has replaced the shard, and a checkpoint must make that durable. The task counts as running.
    is_awaiting_durability: bool,
    progress_ms: u64,
}

#[derive(Default)]
pub(super) struct SnapshotReceiver {
    incoming: BTreeMap<ShardId, Incoming>,
    /// The sender and the id of each shard's last transfer that has found no slot.
    waiting: BTreeMap<ShardId, (NodeId, u64)>,
    /// The sender and the header of each `StartLearner` whose [`Task::ClearShard`] is running.
    pending_learners: BTreeMap<ShardId, (NodeId, SnapshotHeader)>,
}

impl Incoming {
    fn is_task_running(&self) -> bool {
        !self.running_ends.is_empty()
    }

    /// Hands `data` to the state machine, and then each early chunk that follows it.
    fn write_chunks(&mut self, data: Bytes, replicas: &Replicas, context: &mut Context) {
        let SnapshotHeader { shard, transfer_id, recipient, length, .. } = self.header;
        // A member's copy may have been repaired since it told the sender that it was damaged.
        let keeps_intact_parts = replicas.get(&shard).is_some_and(|local| local.id == recipient && !local.is_damaged);
        let mut next_data = Some(data);
        while let Some(data) = next_data {
            let offset = self.offset;
            self.offset += data.len() as u64;
            self.running_ends.push_back(self.offset);
            if shard != METADATA_SHARD {
                let is_last = self.offset == length;
                let task = Task::WriteChunk { transfer_id, shard, offset, data, is_last, keeps_intact_parts };
                context.outputs.push(Output::Task(task));
            }
            self.early_chunks = self.early_chunks.split_off(&self.offset);
            next_data = self.early_chunks.remove(&self.offset);
        }
        self.progress_ms = context.get_now_ms();
    }
}

impl SnapshotReceiver {
    pub fn is_receiving(&self, shard: ShardId) -> bool {
        self.incoming.contains_key(&shard)
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.incoming.values().any(|incoming| incoming.is_awaiting_durability)
    }

    pub fn expire_incoming(&mut self, context: &mut Context) {
        let now_ms = context.get_now_ms();
        let is_expired = |incoming: &Incoming| {
            let is_delayed = context.peers.has_incoming_transit(incoming.sender);
            let timeout_ms = if is_delayed { MAX_TRANSIT_MS } else { TRANSFER_TIMEOUT_MS };
            !incoming.is_task_running() && now_ms - incoming.progress_ms > timeout_ms
        };
        for (_, incoming) in self.incoming.extract_if(.., |_, incoming| is_expired(incoming)) {
            context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id: incoming.header.transfer_id }));
        }
    }

    pub fn close_incoming(&mut self, shard: ShardId, context: &mut Context) -> Incoming {
        let incoming = self.incoming.remove(&shard).expect("checked by the caller");
        context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id: incoming.header.transfer_id }));
        incoming
    }

    /// Drops a staged snapshot before the shard's data is removed.
    pub fn cancel_incoming(&mut self, shard: ShardId, context: &mut Context) {
        if self.is_receiving(shard) {
            self.close_incoming(shard, context);
        }
    }

    pub fn fail_incoming(&mut self, transfer_id: u64, replicas: &mut Replicas, context: &mut Context) {
        let Some((shard, _)) = self.find_incoming(transfer_id) else { return };
        self.close_incoming(shard, context);
        replicas.update(shard, context, |replica, _| replica.is_frozen = false);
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

impl Node {
    pub(super) fn complete_snapshot_task(&mut self, result: TaskResult) {
        match result {
            TaskResult::SnapshotOpened { transfer_id, index, length } => {
                self.snapshot_sender.record_opening(transfer_id, index, length, &mut self.replicas, &mut self.context)
            }
            TaskResult::ChunkRead { transfer_id, offset, data } => {
                self.snapshot_sender.complete_read(transfer_id, offset, data, &mut self.replicas, &mut self.context)
            }
            TaskResult::ChunkWritten { transfer_id, end_offset } => self.complete_chunk(transfer_id, end_offset),
            TaskResult::TransferFailed { transfer_id } => {
                self.snapshot_sender.close_outgoing(transfer_id, &mut self.replicas, &mut self.context);
                self.snapshot_receiver.fail_incoming(transfer_id, &mut self.replicas, &mut self.context);
            }
            TaskResult::TransferRefused { transfer_id, would_fit_alone } => {
                let Some((shard, incoming)) = self.snapshot_receiver.find_incoming(transfer_id) else { return };
                let progress =
                    if would_fit_alone { SnapshotProgress::RebuildNeeded } else { SnapshotProgress::Refused };
                self.context.send(incoming.sender, Message::SnapshotReply { shard, transfer_id, progress });
                self.snapshot_receiver.fail_incoming(transfer_id, &mut self.replicas, &mut self.context);
                // No replica uses an orphan, and the sender has an intact copy.
                if would_fit_alone && !self.replicas.has_full_replica(shard) && self.replicas.orphans.remove(&shard) {
                    self.context.outputs.push(Output::Task(Task::RemoveShard { shard }));
                }
            }
            TaskResult::InstallationFailed { transfer_id } => {
                if let Some((_, incoming)) = self.snapshot_receiver.find_incoming(transfer_id) {
                    incoming.is_awaiting_durability = true;
                }
            }
            TaskResult::ShardCleared { shard, has_succeeded } => {
                if let Some((sender, header)) = self.snapshot_receiver.pending_learners.remove(&shard)
                    && has_succeeded
                    && self.may_start_learner(sender, &header)
                {
                    self.replicas.orphans.remove(&shard);
                    self.install_replica(header);
                }
            }
            TaskResult::CheckpointEnded | TaskResult::RepairBegun { .. } | TaskResult::PartAbsent { .. } => {}
        }
    }

    pub(super) fn receive_snapshot_chunk(&mut self, sender: NodeId, header: SnapshotHeader, offset: u64, data: Bytes) {
        let (shard, transfer_id, now_ms) = (header.shard, header.transfer_id, self.context.get_now_ms());
        let is_valid = !header.membership.is_witness(header.recipient)
            && offset.checked_add(data.len() as u64).is_some_and(|end| end <= header.length);
        if !is_valid {
            return;
        }
        let build_reply = |progress| Message::SnapshotReply { shard, transfer_id, progress };
        let is_last = offset + data.len() as u64 == header.length;
        if let Some(incoming) = self.snapshot_receiver.incoming.get_mut(&shard) {
            let is_current = incoming.header.transfer_id == transfer_id;
            if is_current && !is_last && incoming.running_ends.len() + incoming.early_chunks.len() < WINDOW_CHUNK_COUNT
            {
                if offset > incoming.offset {
                    incoming.early_chunks.insert(offset, data.clone());
                } else if offset == incoming.offset && incoming.is_task_running() {
                    return incoming.write_chunks(data, &self.replicas, &mut self.context);
                }
            }
            if incoming.is_task_running() {
                if is_current {
                    self.context.send(sender, build_reply(SnapshotProgress::Busy));
                }
                return;
            }
        }
        if !may_install(&header, sender, &self.context)
            || self.bootstraps.awaits_initial_replica(shard, header.recipient, &self.replicas, &mut self.context)
        {
            return;
        }
        let is_needed = self.replicas.evaluate_snapshot(&header);
        let is_superseded = |incoming: &Incoming| match incoming.header.transfer_id == transfer_id {
            true => is_needed != Some(true),
            false => is_needed == Some(true) && offset == 0 && incoming.header.leader_term <= header.leader_term,
        };
        if self.snapshot_receiver.incoming.get(&shard).is_some_and(is_superseded) {
            self.snapshot_receiver.close_incoming(shard, &mut self.context);
        }
        match is_needed {
            None => return self.send_state(sender, shard, 0),
            Some(false) => return self.context.send(sender, build_reply(SnapshotProgress::Installed)),
            Some(true) => {}
        }
        let is_running = |incoming: &&Incoming| {
            let timeout_ms =
                self.context.options.peer_timeout_ms + self.context.peers.get_round_trip_ms(incoming.sender);
            incoming.is_task_running() || now_ms - incoming.progress_ms < 4 * timeout_ms
        };
        let has_slot = self.snapshot_receiver.incoming.values().filter(is_running).count()
            < self.context.options.max_snapshot_count;
        let current =
            self.snapshot_receiver.incoming.get(&shard).filter(|incoming| incoming.header.transfer_id == transfer_id);
        let expected_offset = current.map_or(0, |incoming| incoming.offset);
        // If writes fail for lack of space, the state machine may make room by deleting what the snapshot replaces.
        let may_fit = !self.context.health.is_disk_full || self.context.disk_allowance_bytes.is_some();
        let can_start = has_slot && !self.snapshot_receiver.is_receiving(shard) && may_fit;
        if offset != expected_offset || current.is_none() && !can_start {
            if current.is_none() && !has_slot {
                self.snapshot_receiver.waiting.insert(shard, (sender, transfer_id));
                self.context.send(sender, build_reply(SnapshotProgress::Busy));
            }
            return self.context.send(sender, build_reply(SnapshotProgress::Offset(expected_offset)));
        }
        self.repairs.close_shard_repairs(shard, &mut self.context);
        if is_last {
            self.replicas.update(shard, &mut self.context, |replica, context| {
                replica.step_down(replica.get_term(), context);
                replica.is_frozen = true;
            });
        }
        let incoming = self.snapshot_receiver.incoming.entry(shard).or_insert_with(|| Incoming {
            sender,
            header,
            offset,
            running_ends: VecDeque::new(),
            early_chunks: BTreeMap::new(),
            is_awaiting_durability: false,
            progress_ms: now_ms,
        });
        incoming.write_chunks(data, &self.replicas, &mut self.context);
        if shard == METADATA_SHARD {
            let end_offset = incoming.offset;
            self.complete_chunk(transfer_id, end_offset);
        }
    }

    /// A witness has no state to transfer, so it takes no slot.
    pub(super) fn receive_witness_start(&mut self, sender: NodeId, header: SnapshotHeader) {
        let is_writing = self.snapshot_receiver.incoming.get(&header.shard).is_some_and(Incoming::is_task_running);
        if is_writing || !header.membership.is_witness(header.recipient) || !may_install(&header, sender, &self.context)
        {
            return;
        }
        match self.replicas.evaluate_snapshot(&header) {
            None => self.send_state(sender, header.shard, 0),
            Some(false) => {}
            Some(true) => {
                if header.shard != METADATA_SHARD && self.replicas.has_full_replica(header.shard) {
                    self.replicas.orphans.insert(header.shard);
                }
                self.snapshot_receiver.cancel_incoming(header.shard, &mut self.context);
                self.replicas.update(header.shard, &mut self.context, |replica, context| {
                    replica.step_down(replica.get_term(), context)
                });
                self.install_replica(header);
            }
        }
    }

    /// The replica starts with an empty log, so the state of a damaged replica or of an orphan is deleted first. Neither
    /// can be used, and the sender's snapshot would replace it.
    pub(super) fn receive_learner_start(&mut self, sender: NodeId, header: SnapshotHeader) {
        let shard = header.shard;
        if !self.may_start_learner(sender, &header) {
            return;
        }
        if shard != METADATA_SHARD && (self.replicas.contains_key(&shard) || self.replicas.orphans.contains(&shard)) {
            self.repairs.close_shard_repairs(shard, &mut self.context);
            self.snapshot_receiver.pending_learners.insert(shard, (sender, header));
            self.context.outputs.push(Output::Task(Task::ClearShard { shard }));
        } else {
            self.install_replica(header);
        }
    }

    fn may_start_learner(&self, sender: NodeId, header: &SnapshotHeader) -> bool {
        let (shard, replicas) = (header.shard, &self.replicas);
        let is_replaceable = |local: &Replica| {
            local.id == header.recipient
                && local.is_damaged
                // A later membership may have promoted it.
                && local.get_state().membership.version <= header.membership.version
        };
        (shard == METADATA_SHARD || shard < replicas.scanned_shard_count)
            && replicas.get(&shard).is_none_or(is_replaceable)
            && !replicas.tombstones.contains_key(&shard)
            && !self.snapshot_receiver.is_receiving(shard)
            && !self.snapshot_receiver.pending_learners.contains_key(&shard)
            && header.position == LogPosition::default()
            && may_install(header, sender, &self.context)
    }

    /// Completes each installation whose own checkpoint failed, once a later one has succeeded.
    pub(super) fn complete_durable_installations(&mut self, get_durable_index: &dyn Fn(ShardId) -> u64) {
        let awaiting = self.snapshot_receiver.incoming.values().filter(|incoming| incoming.is_awaiting_durability);
        let transfers: Vec<_> = awaiting
            .filter(|incoming| get_durable_index(incoming.header.shard) == incoming.header.position.index)
            .map(|incoming| (incoming.header.transfer_id, incoming.offset))
            .collect();
        for (transfer_id, end_offset) in transfers {
            self.complete_chunk(transfer_id, end_offset);
        }
    }

    fn complete_chunk(&mut self, transfer_id: u64, end_offset: u64) {
        let Some((shard, incoming)) = self.snapshot_receiver.find_incoming(transfer_id) else { return };
        // The result may be from before the transfer was closed and started again.
        if incoming.running_ends.pop_front_if(|end| *end == end_offset).is_none() {
            return;
        }
        let (sender, is_last) = (incoming.sender, end_offset == incoming.header.length);
        incoming.progress_ms = self.context.get_now_ms();
        let progress = if is_last {
            let header = self.snapshot_receiver.close_incoming(shard, &mut self.context).header;
            tracing::info!(shard, sender, length = header.length, "installed a snapshot");
            self.install_replica(header);
            for (shard, (sender, transfer_id)) in std::mem::take(&mut self.snapshot_receiver.waiting) {
                let progress = SnapshotProgress::SlotFree;
                self.context.send(sender, Message::SnapshotReply { shard, transfer_id, progress });
            }
            SnapshotProgress::Installed
        } else {
            SnapshotProgress::Offset(end_offset)
        };
        self.context.send(sender, Message::SnapshotReply { shard, transfer_id, progress });
    }

    fn install_replica(&mut self, header: SnapshotHeader) {
        let SnapshotHeader { shard, recipient, leader_term, position, membership, map, .. } = header;
        if let Some(map) = map {
            self.adopt_map(map);
        }
        let previous = self.replicas.remove(&shard);
        let known_term =
            previous.as_ref().map(Replica::get_term).or(self.replicas.tombstones.remove(&shard).map(|t| t.term));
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
