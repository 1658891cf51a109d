//! The repair of one damaged part of a shard's state, from any member whose copy of that part is intact.
//!
//! The replica keeps its log, its vote and its leadership meanwhile, so damage costs the shard no quorum, and
//! replicas that are damaged in different parts repair each other. The damaged node pulls one chunk at a time.
//! A node that cannot store the copy hands over its leaderships until the part is repaired.
//!
//! The state machine records the part's changes from the start of a repair. The copy must be at least that new, and
//! is installed only once this replica has applied as much, so the recorded changes bring it up to date.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    Message, Output, RepairChunk, RepairRequest, Task, TaskResult, context::Context, replica::Replica,
    replicas::Replicas, snapshot::SnapshotReceiver, successor::select_successor, transit::MAX_TRANSIT_MS,
};
use crate::{NodeId, NodeState, ReplicaId, ShardId};

/// A transfer with no progress for this long is abandoned.
const TRANSFER_TIMEOUT_MS: u64 = 30_000;
/// The sender verifies the whole part before its first chunk, so the timeout for that doubles with each expiry.
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 6;
const MAX_RETRY_INTERVAL_MS: u64 = 10_000;
/// A repair counts as failed after this many attempts for each member. An intact member refuses while it is behind.
const FAILED_ROUND_COUNT: usize = 4;

enum Phase {
    /// The state machine is starting to record changes.
    Beginning,
    Requesting {
        next_send_ms: u64,
    },
    Writing {
        is_last: bool,
    },
    /// The last chunk waits until this replica has applied the index of the copy.
    Waiting(RepairChunk),
}

struct Incoming {
    shard: ShardId,
    part: u64,
    source: NodeId,
    min_index: u64,
    offset: u64,
    phase: Phase,
    progress_ms: u64,
}

struct Outgoing {
    recipient: NodeId,
    /// The index and the length of the copy, once it is open.
    extent: Option<(u64, u64)>,
    is_task_running: bool,
    progress_ms: u64,
}

struct SentChunk {
    recipient: NodeId,
    offset: u64,
    /// See [`super::transit`].
    number: u64,
    /// When it was sent, or last in transit.
    time_ms: u64,
}

#[derive(Default)]
struct Attempts {
    count: usize,
    next_ms: u64,
    expiry_count: u32,
    /// The disk had no room for the copy at some attempt, or failed to store it.
    was_refused: bool,
    /// The members whose own copy is damaged or absent, with the time of their last answer.
    damaged_sources: BTreeMap<NodeId, u64>,
}

#[derive(Default)]
pub(super) struct Repairs {
    /// By transfer id, as is `outgoing`.
    incoming: BTreeMap<u64, Incoming>,
    outgoing: BTreeMap<u64, Outgoing>,
    /// The last chunk that was sent of each transfer, which may have ended.
    sent_chunks: BTreeMap<u64, SentChunk>,
    attempts: BTreeMap<(ShardId, u64), Attempts>,
}

fn can_repair(replica: &&Replica) -> bool {
    replica.has_usable_state() && !replica.is_witness
}

fn list_sources(replica: &Replica, context: &Context) -> Vec<NodeId> {
    let members = replica.membership.iter_members().filter(|member| !replica.membership.is_witness(*member));
    members.map(ReplicaId::get_node).filter(|node| *node != context.node && context.peers.is_reachable(*node)).collect()
}

impl Repairs {
    pub fn tick_repairs(&mut self, receiver: &SnapshotReceiver, replicas: &Replicas, context: &mut Context) {
        let now_ms = context.get_now_ms();
        let is_expired = |progress_ms: u64| now_ms - progress_ms > TRANSFER_TIMEOUT_MS;
        self.sent_chunks.retain(|_, chunk| {
            if context.peers.is_in_transit(chunk.recipient, chunk.number) {
                chunk.time_ms = now_ms;
            }
            !is_expired(chunk.time_ms)
        });
        for (transfer_id, _) in self.outgoing.extract_if(.., |transfer_id, outgoing| {
            !outgoing.is_task_running && is_expired(outgoing.progress_ms) && !self.sent_chunks.contains_key(transfer_id)
        }) {
            context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id }));
        }
        self.attempts.retain(|part, _| context.health.damaged_parts.contains(part));
        context.has_refused_repair = self.attempts.values().any(|attempts| attempts.was_refused);
        for transfer_id in self.incoming.keys().copied().collect::<Vec<_>>() {
            let incoming = &self.incoming[&transfer_id];
            let attempts = self.attempts.entry((incoming.shard, incoming.part)).or_default();
            let has_expired = match incoming.phase {
                Phase::Beginning | Phase::Writing { .. } => false,
                Phase::Requesting { .. }
                    if context.peers.has_incoming_transit(incoming.source)
                        && now_ms - incoming.progress_ms < MAX_TRANSIT_MS =>
                {
                    false
                }
                Phase::Requesting { .. } if incoming.offset == 0 => {
                    now_ms - incoming.progress_ms
                        > TRANSFER_TIMEOUT_MS << attempts.expiry_count.min(MAX_TIMEOUT_DOUBLING_COUNT)
                }
                _ => is_expired(incoming.progress_ms),
            };
            attempts.expiry_count += u32::from(has_expired);
            if has_expired || !context.peers.is_reachable(incoming.source) {
                self.close_repair(transfer_id, context);
            } else {
                self.advance_repair(transfer_id, replicas, context);
            }
        }
        self.start_repairs(receiver, replicas, context);
    }

    pub fn has_repair_failed(&self, shard: ShardId, part: u64, replicas: &Replicas, context: &Context) -> bool {
        let running = self.incoming.values().find(|running| (running.shard, running.part) == (shard, part));
        if running.is_some_and(|running| running.offset > 0) {
            return false;
        }
        // The next leader may have the part intact.
        let is_leaving =
            |replica: &Replica| replica.leadership.is_none() || select_successor(replica, &[], context).is_some();
        if !context.accepts_leadership() && replicas.get(&shard).is_some_and(is_leaving) {
            return false;
        }
        let source_count = replicas.get(&shard).map_or(0, |replica| list_sources(replica, context).len());
        let attempt_count = self.attempts.get(&(shard, part)).map_or(0, |attempts| attempts.count);
        let ended_count = attempt_count.saturating_sub(usize::from(running.is_some()));
        context.health.is_disk_full || ended_count >= FAILED_ROUND_COUNT * source_count
    }

    /// Returns the damaged parts of a led shard, unless a member may have one of them intact. A snapshot with that
    /// damage could replace or remove the only intact copy.
    pub fn list_unrepairable_parts(&self, shard: ShardId, replicas: &Replicas, context: &Context) -> Option<Vec<u64>> {
        let replica = replicas.get(&shard)?;
        let is_abandoned = |node: NodeId| {
            let silence_ms = context.peers.table.get(&node).map_or(0, |peer| peer.silence_ms);
            context.map.get_node_state(node) == Some(NodeState::Draining)
                && silence_ms >= context.options.repair_delay_ms
                || context.map.list_revoked_nodes().contains(&node)
        };
        let is_unrepairable = |part: u64| {
            let attempts = self.attempts.get(&(shard, part));
            // A node that has restarted or been unreachable since its answer may have repaired its copy.
            let is_damaged = |node| {
                let (answer_ms, now_ms) =
                    (attempts.and_then(|attempts| attempts.damaged_sources.get(&node)), context.get_now_ms());
                answer_ms.is_some_and(|answer_ms| context.peers.get_uptime_ms(node, now_ms) >= Some(now_ms - answer_ms))
            };
            let mut followers = replica.iter_followers().filter(|(id, ..)| !replica.membership.is_witness(*id));
            !context.health.unreadable_parts.contains(&(shard, part))
                && followers.all(|(id, follower, _)| {
                    follower.is_absent || is_damaged(id.get_node()) || is_abandoned(id.get_node())
                })
        };
        context.health.iter_damaged_parts(shard).map(|part| is_unrepairable(part).then_some(part)).collect()
    }

    /// Each attempt asks the next member, and a part that nobody has delays no other.
    fn start_repairs(&mut self, receiver: &SnapshotReceiver, replicas: &Replicas, context: &mut Context) {
        let (context, Repairs { incoming, attempts, .. }) = (context, self);
        let now_ms = context.get_now_ms();
        for (shard, part) in context.health.damaged_parts.clone() {
            if incoming.len() >= context.options.max_snapshot_count || context.health.is_disk_full {
                return;
            }
            let attempts = attempts.entry((shard, part)).or_default();
            let is_running = incoming.values().any(|running| (running.shard, running.part) == (shard, part));
            let Some(replica) = replicas.get(&shard).filter(can_repair) else {
                continue;
            };
            let sources = list_sources(replica, context);
            // A leader's incoming snapshot is obsolete.
            let is_being_replaced = receiver.is_receiving(shard) && replica.leadership.is_none();
            if is_running || is_being_replaced || now_ms < attempts.next_ms || sources.is_empty() {
                continue;
            }
            let source = sources[attempts.count % sources.len()];
            attempts.damaged_sources.remove(&source);
            let interval_ms = context.options.tick_interval_ms << (attempts.count / sources.len()).min(8);
            (attempts.count, attempts.next_ms) = (attempts.count + 1, now_ms + interval_ms.min(MAX_RETRY_INTERVAL_MS));
            let (transfer_id, phase) = (context.generate_nonce(), Phase::Beginning);
            incoming.insert(
                transfer_id,
                Incoming { shard, part, source, min_index: 0, offset: 0, phase, progress_ms: now_ms },
            );
            context.outputs.push(Output::Task(Task::BeginRepair { transfer_id, shard, part }));
        }
    }

    fn advance_repair(&mut self, transfer_id: u64, replicas: &Replicas, context: &mut Context) {
        let incoming = self.incoming.get_mut(&transfer_id).expect("checked by the caller");
        let Incoming { shard, part, min_index, offset, .. } = *incoming;
        let Some(replica) = replicas.get(&shard).filter(can_repair) else {
            return self.close_repair(transfer_id, context);
        };
        match &mut incoming.phase {
            Phase::Requesting { next_send_ms } if context.get_now_ms() >= *next_send_ms => {
                *next_send_ms = context.generate_deadline_ms(2 * context.options.peer_timeout_ms);
                let request = RepairRequest { transfer_id, shard, part, recipient: replica.id, min_index, offset };
                context.send(incoming.source, Message::RepairRequest(request));
            }
            Phase::Waiting(chunk) if chunk.index <= replica.get_state_index() => {
                let data = chunk.data.clone();
                let task =
                    Task::WriteChunk { transfer_id, shard, offset, data, is_last: true, keeps_intact_parts: false };
                incoming.phase = Phase::Writing { is_last: true };
                context.outputs.push(Output::Task(task));
            }
            _ => {}
        }
    }

    /// Frees the disk space of the copies that a snapshot of `shard` makes unnecessary.
    pub fn close_shard_repairs(&mut self, shard: ShardId, context: &mut Context) {
        let repairs = self.incoming.iter().filter(|(_, incoming)| incoming.shard == shard);
        for transfer_id in repairs.map(|(transfer_id, _)| *transfer_id).collect::<Vec<_>>() {
            self.close_repair(transfer_id, context);
        }
    }

    fn close_repair(&mut self, transfer_id: u64, context: &mut Context) {
        self.incoming.remove(&transfer_id);
        context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id }));
    }

    pub fn receive_repair_request(
        &mut self,
        from: NodeId,
        request: RepairRequest,
        replicas: &Replicas,
        context: &mut Context,
    ) {
        let RepairRequest { transfer_id, shard, part, recipient, min_index, offset } = request;
        let now_ms = context.get_now_ms();
        let sent_chunk = self.sent_chunks.get(&transfer_id).filter(|chunk| chunk.offset == offset);
        if sent_chunk.is_some_and(|chunk| context.peers.is_in_transit(from, chunk.number)) {
            return;
        }
        if let Some(outgoing) = self.outgoing.get_mut(&transfer_id) {
            if outgoing.recipient == from && !std::mem::replace(&mut outgoing.is_task_running, true) {
                outgoing.progress_ms = now_ms;
                self.read_repair_chunk(transfer_id, offset, context);
            }
            return;
        }
        let is_usable =
            |replica: &&Replica| replica.membership.find_member(from) == Some(recipient) && can_repair(replica);
        let state_index = replicas.get(&shard).filter(is_usable).map(Replica::get_state_index);
        let is_damaged = context.health.damaged_parts.contains(&(shard, part));
        if is_damaged && !context.health.unreadable_parts.contains(&(shard, part)) {
            context.send(from, Message::RepairSourceDamaged { transfer_id });
        }
        if state_index.is_none() || offset > 0 || is_damaged {
            return context.send(from, Message::RepairRefusal { transfer_id });
        }
        let outgoing = Outgoing { recipient: from, extent: None, is_task_running: true, progress_ms: now_ms };
        self.outgoing.insert(transfer_id, outgoing);
        // A replica that is behind may need a snapshot, which waits until it is known to have no intact copy.
        context.outputs.push(Output::Task(match state_index >= Some(min_index) {
            true => Task::OpenPart { transfer_id, shard, part },
            false => Task::FindPart { transfer_id, shard, part },
        }));
    }

    fn read_repair_chunk(&mut self, transfer_id: u64, offset: u64, context: &mut Context) {
        let max_length = 4 * context.options.max_message_bytes;
        context.outputs.push(Output::Task(Task::ReadChunk { transfer_id, offset, max_length }));
    }

    pub fn receive_repair_chunk(
        &mut self,
        from: NodeId,
        chunk: RepairChunk,
        replicas: &Replicas,
        context: &mut Context,
    ) {
        let transfer_id = chunk.transfer_id;
        let Some(incoming) = self.incoming.get_mut(&transfer_id).filter(|incoming| {
            matches!(incoming.phase, Phase::Requesting { .. })
                && (incoming.source, incoming.offset) == (from, chunk.offset)
                && chunk.index >= incoming.min_index
        }) else {
            return;
        };
        incoming.progress_ms = context.get_now_ms();
        if chunk.is_last {
            incoming.phase = Phase::Waiting(chunk);
            return self.advance_repair(transfer_id, replicas, context);
        }
        let RepairChunk { offset, data, .. } = chunk;
        (incoming.offset, incoming.phase) = (offset + data.len() as u64, Phase::Writing { is_last: false });
        let shard = incoming.shard;
        let task = Task::WriteChunk { transfer_id, shard, offset, data, is_last: false, keeps_intact_parts: false };
        context.outputs.push(Output::Task(task));
    }

    pub fn record_damaged_source(&mut self, from: NodeId, transfer_id: u64, context: &mut Context) {
        if let Some(incoming) = self.incoming.get(&transfer_id) {
            self.attempts
                .entry((incoming.shard, incoming.part))
                .or_default()
                .damaged_sources
                .insert(from, context.get_now_ms());
        }
    }

    pub fn receive_repair_refusal(&mut self, from: NodeId, transfer_id: u64, context: &mut Context) {
        let is_refused =
            |incoming: &Incoming| incoming.source == from && matches!(incoming.phase, Phase::Requesting { .. });
        if self.incoming.get(&transfer_id).is_some_and(is_refused) {
            self.close_repair(transfer_id, context);
        }
    }

    /// Returns `result` if it belongs to no repair.
    pub fn complete_repair_task(
        &mut self,
        result: TaskResult,
        receiver: &SnapshotReceiver,
        replicas: &Replicas,
        context: &mut Context,
    ) -> Option<TaskResult> {
        match result.get_transfer_id() {
            Some(id) if self.incoming.contains_key(&id) => {
                self.complete_incoming_task(id, &result, receiver, replicas, context)
            }
            Some(id) if self.outgoing.contains_key(&id) => self.complete_outgoing_task(id, result, context),
            _ => return Some(result),
        }
        None
    }

    fn complete_incoming_task(
        &mut self,
        transfer_id: u64,
        result: &TaskResult,
        receiver: &SnapshotReceiver,
        replicas: &Replicas,
        context: &mut Context,
    ) {
        let incoming = self.incoming.get_mut(&transfer_id).expect("checked by the caller");
        let Incoming { shard, part, source, .. } = *incoming;
        match (result, &incoming.phase, replicas.get(&shard)) {
            (TaskResult::RepairBegun { .. }, _, Some(replica)) => incoming.min_index = replica.get_state_index(),
            (TaskResult::ChunkWritten { .. }, Phase::Writing { is_last: false }, _) => {}
            (TaskResult::ChunkWritten { .. }, ..) => {
                tracing::info!(shard, part, source, "repaired a damaged part of the shard");
                context.health.damaged_parts.remove(&(shard, part));
                self.close_repair(transfer_id, context);
                return self.start_repairs(receiver, replicas, context);
            }
            (TaskResult::TransferRefused { .. }, ..)
            | (TaskResult::TransferFailed { .. }, Phase::Writing { .. }, _) => {
                self.attempts.entry((shard, part)).or_default().was_refused = true;
                return self.close_repair(transfer_id, context);
            }
            _ => return self.close_repair(transfer_id, context),
        }
        (incoming.phase, incoming.progress_ms) = (Phase::Requesting { next_send_ms: 0 }, context.get_now_ms());
        self.advance_repair(transfer_id, replicas, context);
    }

    fn complete_outgoing_task(&mut self, transfer_id: u64, result: TaskResult, context: &mut Context) {
        let outgoing = self.outgoing.get_mut(&transfer_id).expect("checked by the caller");
        let recipient = outgoing.recipient;
        let build_chunk = |(index, length), offset: u64, data: Bytes| RepairChunk {
            transfer_id,
            index,
            offset,
            is_last: offset.saturating_add(data.len() as u64) >= length,
            data,
        };
        let message = match (result, outgoing.extent) {
            (TaskResult::SnapshotOpened { index, length, .. }, _) => {
                outgoing.extent = Some((index, length));
                return self.read_repair_chunk(transfer_id, 0, context);
            }
            (TaskResult::ChunkRead { offset, data, .. }, Some(extent)) => {
                Message::RepairChunk(build_chunk(extent, offset, data))
            }
            (TaskResult::PartAbsent { .. }, _) => {
                // It shares the lane of the refusal, which ends the transfer.
                context.send_in_background(recipient, Message::RepairSourceDamaged { transfer_id });
                Message::RepairRefusal { transfer_id }
            }
            _ => Message::RepairRefusal { transfer_id },
        };
        outgoing.is_task_running = false;
        if !matches!(&message, Message::RepairChunk(chunk) if !chunk.is_last) {
            self.outgoing.remove(&transfer_id);
            context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id }));
        }
        let offset = if let Message::RepairChunk(chunk) = &message { Some(chunk.offset) } else { None };
        let (number, time_ms) = (context.send_in_background(recipient, message), context.get_now_ms());
        self.sent_chunks.extend(offset.map(|offset| (transfer_id, SentChunk { recipient, offset, number, time_ms })));
    }
}
