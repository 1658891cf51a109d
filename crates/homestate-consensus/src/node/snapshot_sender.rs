//! Sends snapshots to the replicas that are new, rebuilt, or behind the truncated log.
//!
//! The leader streams a window of chunks on the background lane, within a node-wide rate limit. Each reply names the
//! stored offset, from which the transfer resumes after lost packets. The first chunk, which the recipient may refuse,
//! and the last, which installs the snapshot, travel alone.
//!
//! A follower that has no room for the log may have room for a snapshot, which lacks what was deleted since. So the
//! leader offers it one at intervals, and it refuses those that do not fit. If only its outdated copy is in the way, the
//! leader removes it from the group, which deletes that copy, and adds it again.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::{
    LogPosition, Message, Output, SnapshotHeader, SnapshotProgress, Task,
    adapter::{Progress, ReplicationState},
    context::Context,
    followers::Follower,
    repair::Repairs,
    replica::Replica,
    replicas::Replicas,
    snapshot::{TRANSFER_TIMEOUT_MS, WINDOW_CHUNK_COUNT},
};
use crate::{METADATA_SHARD, ReplicaId, ShardId};

/// The time between two offers to a follower that is short of disk space.
const OFFER_INTERVAL_MS: u64 = 10_000;

/// A recipient may take this long to store one chunk, unless the leader is short of room for what the transfer retains.
const MAX_BUSY_MS: u64 = 3_600_000;

/// A transfer may have caused a shortage of the leader's disk space, so it ends once that has lasted this long.
const MAX_SHORTAGE_MS: u64 = 10_000;

struct Outgoing {
    shard: ShardId,
    recipient: ReplicaId,
    term: u64,
    /// `None` until the snapshot is open.
    header: Option<SnapshotHeader>,
    /// What the recipient has stored.
    offset: u64,
    /// The ends of the chunks that were sent after `offset`.
    sent_ends: VecDeque<u64>,
    /// `offset` has advanced since the start or the last timeout, so several chunks may be sent.
    is_window_open: bool,
    is_task_running: bool,
    /// The time from which the chunk at `offset` is due, for the first time or again.
    next_send_ms: u64,
    progress_ms: u64,
    /// When the recipient last said that it is still storing a chunk, or has no slot.
    busy_ms: u64,
    /// The [number](super::transit) of the last chunk that was sent, and when.
    last_chunk: (u64, u64),
    /// When the leader was last above its disk reserve during this transfer.
    disk_space_ms: Option<u64>,
}

impl Outgoing {
    /// Whether the recipient would need another snapshot after this one. One of the metadata group has a single chunk.
    fn has_lost_log(&self, leader: &Replica) -> bool {
        let truncated_index = leader.raft.get_log().truncated.index;
        self.header.as_ref().is_some_and(|header| header.map.is_none() && header.position.index < truncated_index)
    }

    /// A transfer retains the log, and the files that were replaced since its start.
    fn has_expired(&self, context: &Context) -> bool {
        let (now_ms, node) = (context.get_now_ms(), self.recipient.get_node());
        let is_short = context.is_log_oversized || context.disk_allowance_bytes.is_some();
        let is_busy = !is_short && now_ms - self.busy_ms <= TRANSFER_TIMEOUT_MS;
        let timeout_ms = if is_busy { MAX_BUSY_MS } else { TRANSFER_TIMEOUT_MS };
        !self.is_task_running && now_ms - self.progress_ms > timeout_ms || is_short && context.has_hung_disk(node)
    }

    fn get_read_offset(&self) -> u64 {
        self.sent_ends.back().copied().unwrap_or(self.offset)
    }
}

#[derive(Default)]
pub(super) struct SnapshotSender {
    /// By transfer id.
    outgoing: BTreeMap<u64, Outgoing>,
    /// The followers that lag and are short of disk space, each with its matched index and the time of its next offer.
    offers: BTreeMap<(ShardId, ReplicaId), (u64, u64)>,
    /// The token bucket of the rate limit. A chunk may be read while it is positive.
    credit_bytes: i64,
}

fn find_snapshot_recipient(leader: &Replica, sender: &SnapshotSender, context: &Context) -> Option<ReplicaId> {
    let needs_snapshot = |(id, follower, progress): &(ReplicaId, &Follower, Progress)| {
        let offer_ms = sender.offers.get(&(leader.shard, *id)).map(|(_, offer_ms)| *offer_ms);
        // A follower that was unreachable has not yet had the time to take the log.
        let uptime_ms = context.peers.get_uptime_ms(id.get_node(), context.get_now_ms());
        let refuses_log = offer_ms.is_some() && uptime_ms >= Some(OFFER_INTERVAL_MS);
        // An absent voter is replaced by a learner first, if the others can commit that.
        let is_missing = match follower.is_absent {
            true => leader.membership.learners.contains(id) || leader.rebuilds_absent_voter(),
            false => progress.next_index <= leader.raft.get_log().truncated.index || refuses_log,
        };
        is_missing
            && !leader.membership.is_witness(*id)
            && progress.state != ReplicationState::Snapshot
            && context.peers.is_reachable(id.get_node())
            && !context.has_hung_disk(id.get_node())
            && offer_ms.is_none_or(|offer_ms| context.get_now_ms() >= offer_ms)
    };
    leader.iter_followers().find(needs_snapshot).map(|(id, _, _)| id)
}

fn generate_resend_time_ms(recipient: ReplicaId, context: &mut Context) -> u64 {
    let round_trip_ms = context.peers.get_round_trip_ms(recipient.get_node());
    context.generate_deadline_ms(2 * (context.options.peer_timeout_ms + round_trip_ms))
}

fn is_sending_snapshot(leader: &Replica, recipient: ReplicaId, term: u64) -> bool {
    let is_paused =
        |(id, _, progress): (_, _, Progress)| id == recipient && progress.state == ReplicationState::Snapshot;
    leader.get_term() == term && leader.iter_followers().any(is_paused)
}

impl SnapshotSender {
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

    pub fn tick_outgoing(
        &mut self,
        elapsed_ms: u64,
        repairs: &Repairs,
        replicas: &mut Replicas,
        context: &mut Context,
    ) {
        let options = &context.options;
        let compute_credit =
            |duration_ms| (options.snapshot_bytes_per_second.saturating_mul(duration_ms) / 1_000) as i64;
        let credit_bytes = self.credit_bytes.saturating_add(compute_credit(elapsed_ms));
        self.credit_bytes = credit_bytes.min(compute_credit(options.tick_interval_ms).max(1));

        // The transfer that has waited longest gets the credit first.
        let mut transfers: Vec<_> = self.outgoing.iter().map(|(id, entry)| (entry.next_send_ms, *id)).collect();
        transfers.sort_unstable();
        for (_, transfer_id) in transfers {
            self.advance_outgoing(transfer_id, replicas, context);
        }
        let shards: Vec<_> = replicas.active_shards.iter().collect();
        for shard in shards {
            self.start_outgoing(shard, repairs, replicas, context);
        }
    }

    fn start_outgoing(&mut self, shard: ShardId, repairs: &Repairs, replicas: &mut Replicas, context: &mut Context) {
        let damaged_parts = repairs.list_unrepairable_parts(shard, replicas, context);
        // A transfer to an unreachable node is kept for resumption, but does not occupy a slot.
        let is_running = |outgoing: &&Outgoing| context.peers.is_reachable(outgoing.recipient.get_node());
        let has_slot = self.outgoing.values().filter(is_running).count() < context.options.max_snapshot_count;
        let Some(replica) = replicas.get_mut(&shard).filter(|replica| !replica.is_witness) else { return };
        self.update_offers(replica, context);
        if damaged_parts.is_none() {
            replica.request_truncated_entries(context);
        }
        let recipient = find_snapshot_recipient(replica, self, context);
        let Some((recipient, damaged_parts)) = recipient.filter(|_| has_slot).zip(damaged_parts) else { return };
        tracing::info!(shard, recipient = recipient.get_node(), "sending a snapshot");
        replica.followers.begin_snapshot(&mut replica.raft, recipient, replica.applied_index, context.get_now_ms());
        let (transfer_id, term, now_ms) = (context.generate_nonce(), replica.get_term(), context.get_now_ms());
        let outgoing = Outgoing {
            shard,
            recipient,
            term,
            header: None,
            offset: 0,
            sent_ends: VecDeque::new(),
            is_window_open: false,
            is_task_running: true,
            next_send_ms: now_ms,
            progress_ms: now_ms,
            busy_ms: 0,
            last_chunk: (0, now_ms),
            disk_space_ms: None,
        };
        self.outgoing.insert(transfer_id, outgoing);
        if shard == METADATA_SHARD {
            let index = replica.applied_index;
            self.record_opening(transfer_id, index, 0, replicas, context);
        } else {
            context.outputs.push(Output::Task(Task::OpenSnapshot { transfer_id, shard, damaged_parts }));
        }
    }

    fn advance_outgoing(&mut self, transfer_id: u64, replicas: &mut Replicas, context: &mut Context) {
        let (now_ms, outgoing) = (context.get_now_ms(), self.outgoing.get_mut(&transfer_id).expect("it is open"));
        if context.disk_allowance_bytes.is_none() {
            outgoing.disk_space_ms = Some(now_ms);
        }
        let outgoing = &*outgoing;
        let is_current = |replica: &Replica| is_sending_snapshot(replica, outgoing.recipient, outgoing.term);
        let cause = match replicas.get(&outgoing.shard).filter(|replica| is_current(replica)) {
            None => Some("the leader or the recipient has changed"),
            Some(_) if outgoing.disk_space_ms.is_some_and(|time_ms| now_ms - time_ms > MAX_SHORTAGE_MS) => {
                // Meanwhile the state machine compacts, so that the next transfer does not keep the same files.
                self.offers.insert((outgoing.shard, outgoing.recipient), (0, now_ms + OFFER_INTERVAL_MS));
                Some("the leader needs the disk space that it retains")
            }
            Some(leader) if outgoing.has_lost_log(leader) => {
                // The next transfer's chunks would only queue behind these.
                if context.peers.is_in_transit(outgoing.recipient.get_node(), outgoing.last_chunk.0) {
                    return;
                }
                Some("the log grows faster than the transfer proceeds")
            }
            Some(_) => outgoing.has_expired(context).then_some("the recipient makes no progress"),
        };
        if let Some(cause) = cause {
            let (shard, recipient) = (outgoing.shard, outgoing.recipient.get_node());
            tracing::warn!(shard, recipient, cause, "abandoning a snapshot");
            if let Some(replica) = replicas.get_mut(&outgoing.shard).filter(|replica| is_current(replica)) {
                replica.followers.by_id.entry(outgoing.recipient).and_modify(|follower| follower.retention = None);
            }
            return self.close_outgoing(transfer_id, replicas, context);
        }
        if outgoing.is_task_running || !context.peers.is_reachable(outgoing.recipient.get_node()) {
            return;
        }
        let outgoing = self.outgoing.get_mut(&transfer_id).expect("indexed above");
        let (number, sent_ms) = outgoing.last_chunk;
        if !outgoing.sent_ends.is_empty() && context.peers.is_in_transit(outgoing.recipient.get_node(), number) {
            // A recipient without a slot drops the first chunk, whose copies must leave the link to the other transfers.
            let backoff_ms = if outgoing.offset == 0 { (now_ms - sent_ms).min(TRANSFER_TIMEOUT_MS / 4) } else { 0 };
            outgoing.next_send_ms = generate_resend_time_ms(outgoing.recipient, context) + 2 * backoff_ms;
            outgoing.progress_ms = now_ms;
        }
        if now_ms >= outgoing.next_send_ms && !outgoing.sent_ends.is_empty() {
            (outgoing.sent_ends, outgoing.is_window_open) = (VecDeque::new(), false);
        }
        let (offset, max_length) = (outgoing.get_read_offset(), 4 * context.options.max_message_bytes);
        let remaining_bytes = outgoing.header.as_ref().map_or(0, |header| header.length).saturating_sub(offset);
        let is_due = outgoing.sent_ends.is_empty()
            || outgoing.is_window_open
                && outgoing.sent_ends.len() < WINDOW_CHUNK_COUNT
                && remaining_bytes > max_length as u64;
        if is_due && outgoing.shard == METADATA_SHARD {
            self.send_chunk(transfer_id, Bytes::new(), context);
        } else if is_due && self.credit_bytes > 0 {
            self.credit_bytes -= remaining_bytes.min(max_length as u64) as i64;
            outgoing.is_task_running = true;
            context.outputs.push(Output::Task(Task::ReadChunk { transfer_id, offset, max_length }));
        }
    }

    /// After a success or a failure alike, a probe finds out what the recipient has.
    pub fn close_outgoing(&mut self, transfer_id: u64, replicas: &mut Replicas, context: &mut Context) {
        let Some(outgoing) = self.outgoing.remove(&transfer_id) else { return };
        context.outputs.push(Output::Task(Task::CloseTransfer { transfer_id }));
        replicas.update(outgoing.shard, context, |replica, context| {
            if is_sending_snapshot(replica, outgoing.recipient, outgoing.term) {
                replica.followers.end_snapshot(&mut replica.raft, outgoing.recipient, context);
            }
        });
    }

    pub fn receive_snapshot_reply(
        &mut self,
        transfer_id: u64,
        progress: SnapshotProgress,
        repairs: &Repairs,
        replicas: &mut Replicas,
        context: &mut Context,
    ) {
        let Some(outgoing) = self.outgoing.get_mut(&transfer_id) else { return };
        match progress {
            SnapshotProgress::Installed => self.close_outgoing(transfer_id, replicas, context),
            SnapshotProgress::Refused | SnapshotProgress::RebuildNeeded => {
                let (shard, recipient) = (outgoing.shard, outgoing.recipient);
                self.offers.insert((shard, recipient), (0, context.get_now_ms() + OFFER_INTERVAL_MS));
                self.close_outgoing(transfer_id, replicas, context);
                if progress == SnapshotProgress::RebuildNeeded
                    && repairs.list_unrepairable_parts(shard, replicas, context).is_some()
                {
                    replicas
                        .update(shard, context, |replica, context| replica.remove_outdated_member(recipient, context));
                }
            }
            // While the window is open, a lower offset other than 0 is that of an overtaken reply.
            SnapshotProgress::Offset(offset)
                if offset > outgoing.offset
                    || offset < outgoing.offset && (offset == 0 || !outgoing.is_window_open) =>
            {
                outgoing.is_window_open = offset > outgoing.offset;
                outgoing.sent_ends.retain(|end| outgoing.is_window_open && *end > offset);
                (outgoing.offset, outgoing.progress_ms) = (offset, context.get_now_ms());
                outgoing.next_send_ms = match outgoing.sent_ends.is_empty() {
                    true => context.get_now_ms(),
                    false => generate_resend_time_ms(outgoing.recipient, context),
                };
                self.advance_outgoing(transfer_id, replicas, context);
            }
            SnapshotProgress::SlotFree if outgoing.offset == 0 => {
                outgoing.next_send_ms = context.get_now_ms();
                self.advance_outgoing(transfer_id, replicas, context);
            }
            SnapshotProgress::Busy => outgoing.busy_ms = context.get_now_ms(),
            SnapshotProgress::Offset(_) | SnapshotProgress::SlotFree => {}
        }
    }

    pub fn record_opening(
        &mut self,
        transfer_id: u64,
        index: u64,
        length: u64,
        replicas: &mut Replicas,
        context: &mut Context,
    ) {
        let header = self.build_snapshot_header(transfer_id, index, length, replicas, context);
        let outgoing = self.outgoing.get_mut(&transfer_id).filter(|_| header.is_some());
        let Some(outgoing) = outgoing else { return self.close_outgoing(transfer_id, replicas, context) };
        (outgoing.header, outgoing.is_task_running) = (header, false);
        let follower =
            replicas.get_mut(&outgoing.shard).and_then(|leader| leader.followers.by_id.get_mut(&outgoing.recipient));
        if let Some(retention) = follower.and_then(|follower| follower.retention.as_mut()) {
            retention.max_bytes = length;
        }
        self.advance_outgoing(transfer_id, replicas, context);
    }

    pub fn complete_read(
        &mut self,
        transfer_id: u64,
        offset: u64,
        data: Bytes,
        replicas: &mut Replicas,
        context: &mut Context,
    ) {
        let Some(outgoing) = self.outgoing.get_mut(&transfer_id) else { return };
        outgoing.is_task_running = false;
        if offset == outgoing.get_read_offset() {
            self.send_chunk(transfer_id, data, context);
        }
        self.advance_outgoing(transfer_id, replicas, context);
    }

    fn send_chunk(&mut self, transfer_id: u64, data: Bytes, context: &mut Context) {
        let outgoing = self.outgoing.get_mut(&transfer_id).expect("checked by the caller");
        if outgoing.sent_ends.is_empty() {
            outgoing.next_send_ms = generate_resend_time_ms(outgoing.recipient, context);
        }
        let offset = outgoing.get_read_offset();
        outgoing.sent_ends.push_back(offset + data.len() as u64);
        let header = Box::new(outgoing.header.clone().expect("chunks are read from an open snapshot"));
        let message = Message::SnapshotChunk { header, offset, data };
        outgoing.last_chunk =
            (context.send_in_background(outgoing.recipient.get_node(), message), context.get_now_ms());
    }

    /// `None` if the log or the membership has moved past `index`.
    fn build_snapshot_header(
        &self,
        transfer_id: u64,
        index: u64,
        length: u64,
        replicas: &Replicas,
        context: &Context,
    ) -> Option<SnapshotHeader> {
        let outgoing = self.outgoing.get(&transfer_id)?;
        let replica = replicas.get(&outgoing.shard)?;
        let term = replica.raft.get_log().find_term(index)?;
        let is_current = (replica.membership.position.index..=replica.applied_index).contains(&index)
            && replica.get_term() == outgoing.term;
        let position = LogPosition { term, index };
        is_current.then(|| SnapshotHeader::new(replica, transfer_id, outgoing.recipient, position, length, context))
    }
}
