//! Log truncation behind the state machine's durable index.

use super::{
    Node, Output, Task, adapter::ReplicationState, context::Context, replica::Replica, witness::update_retention,
};
use crate::{METADATA_SHARD, ShardId};

/// A node that has applied nothing for this long requests a checkpoint, so that its log empties.
const IDLE_CHECKPOINT_MS: u64 = 2_000;
/// A reachable follower that is catching up may hold back this many times `retained_log_bytes`.
const CATCH_UP_FACTOR: u64 = 4;
/// A follower retains its log for this long after a member's return, in case it becomes the leader.
const RETURN_GRACE_MS: u64 = 5_000;
/// No log is kept for a member that has been silent or full for this long, because its entries hold superseded values.
const MAX_ABSENCE_MS: u64 = 6 * 3_600_000;
/// Replaces a higher `retained_log_bytes` while the node is below its disk reserve.
const MAX_SHORTAGE_RETAINED_BYTES: u64 = 8 << 20;

fn get_retained_bytes(context: &Context) -> u64 {
    let max_bytes = context.disk_allowance_bytes.map_or(u64::MAX, |_| MAX_SHORTAGE_RETAINED_BYTES);
    context.options.retained_log_bytes.min(max_bytes)
}

/// The highest index that no other member needs, given the bytes in all logs of the node.
fn get_unneeded_index(replica: &Replica, node_log_bytes: u64, context: &Context) -> u64 {
    let retained_bytes = get_retained_bytes(context);
    let is_gone = |node| {
        context.peers.table.get(&node).is_some_and(|peer| {
            // A full node still takes the entries of the metadata group.
            peer.silence_ms > MAX_ABSENCE_MS || (peer.disk_full_ms > MAX_ABSENCE_MS && replica.shard != METADATA_SHARD)
        })
    };
    if replica.is_witness {
        return replica.copied_index;
    }
    // A witness starts at the copied index, and the other full voter may have nothing after it.
    let is_pinned = !replica.membership.witnesses.is_empty() && !context.health.is_disk_full;
    let max_index = if is_pinned { replica.copied_index } else { u64::MAX };
    let expired_index = context.health.expired_indexes.get(&replica.shard).copied().unwrap_or(0);
    if replica.leadership.is_none() {
        let has_returned = |node| context.peers.get_uptime_ms(node, context.get_now_ms()) >= Some(RETURN_GRACE_MS);
        let mut others = replica.membership.iter_members().filter(|member| *member != replica.id);
        let is_unneeded = node_log_bytes > retained_bytes
            || others.all(|member| has_returned(member.get_node()) || is_gone(member.get_node()));
        return if is_unneeded { max_index } else { expired_index.min(max_index) };
    }
    let needed = replica.iter_followers().filter_map(|(id, follower, progress)| {
        // A transfer ends before its log does.
        let is_hung = context.has_hung_disk(id.get_node()) && progress.state != ReplicationState::Snapshot;
        if let Some(retention) = follower.retention.filter(|_| !context.health.is_disk_full && !is_hung) {
            let (index, log) = (retention.index.max(progress.matched_index), replica.raft.get_log());
            let max_bytes = retention.max_bytes;
            if !context.is_log_oversized || log.total_bytes <= max_bytes || log.count_bytes_after(index) <= max_bytes {
                return Some(index);
            }
        }
        let factor = if context.peers.is_reachable(id.get_node()) { CATCH_UP_FACTOR } else { 1 };
        let is_retained = node_log_bytes <= retained_bytes.saturating_mul(factor) && !is_gone(id.get_node());
        is_retained.then_some(progress.matched_index.max(expired_index))
    });
    needed.fold(max_index, u64::min)
}

impl Node {
    pub(super) fn truncate_logs(&mut self, get_durable_index: &dyn Fn(ShardId) -> u64) {
        self.complete_durable_installations(get_durable_index);
        let context = &mut self.context;
        update_retention(&mut self.replicas, context);
        let node_log_bytes = self.replicas.values().map(|replica| replica.raft.get_log().total_bytes).sum();
        context.is_log_oversized = node_log_bytes > get_retained_bytes(context).saturating_mul(CATCH_UP_FACTOR);
        let mut has_volatile_entries = false;
        let damaged_entries = context.log_reader.take_damaged_entries();
        for (&shard, replica) in &mut self.replicas.by_shard {
            replica.followers.expire_retentions(&replica.raft, context.get_now_ms());
            let truncated_index = replica.raft.get_log().truncated.index;
            if replica.applied_index == truncated_index || !replica.has_usable_state() {
                continue;
            }
            // An applied map precedes the truncation in the WAL.
            let durable_index =
                if shard == METADATA_SHARD || replica.is_witness { u64::MAX } else { get_durable_index(shard) };
            has_volatile_entries |= durable_index < replica.applied_index;
            // A follower that needs a damaged entry gets a snapshot instead.
            let damaged_index =
                replica.raft.get_log().damaged_index.get().max(damaged_entries.get(&shard).copied().unwrap_or(0));
            let unneeded_index = get_unneeded_index(replica, node_log_bytes, context).max(damaged_index);
            let index = durable_index.min(replica.applied_index).min(unneeded_index);
            if index > truncated_index {
                replica.raft.get_log_mut().truncate_prefix(index);
                replica.needs_write = true;
                self.replicas.dirty_shards.insert(shard);
            }
        }
        let is_due = context.applied_bytes >= context.options.checkpoint_bytes
            || context.get_now_ms() - context.last_apply_ms >= IDLE_CHECKPOINT_MS;
        let needs_checkpoint = has_volatile_entries && is_due || self.snapshot_receiver.needs_checkpoint();
        if needs_checkpoint && !std::mem::replace(&mut self.is_checkpointing, true) {
            context.applied_bytes = 0;
            context.outputs.push(Output::Task(Task::Checkpoint));
        }
    }
}
