//! Log truncation behind the state machine's durable index.

use super::{Node, Output, Task, context::Context, replica::Replica};
use crate::{METADATA_SHARD, ShardId};

/// A node that has applied nothing for this long requests a checkpoint, so that its log empties.
const IDLE_CHECKPOINT_MS: u64 = 2_000;
/// A reachable follower that is catching up may hold back this many times `retained_log_bytes`.
const CATCH_UP_FACTOR: u64 = 4;
/// A follower retains its log for this long after a member's return, in case it becomes the leader.
const RETURN_GRACE_MS: u64 = 5_000;

impl Replica {
    /// The highest index that no other member needs, given the bytes in all logs of the node.
    fn get_unneeded_index(&self, node_log_bytes: u64, context: &Context) -> u64 {
        let retained_bytes = context.options.retained_log_bytes;
        if self.leadership.is_none() {
            let has_returned = |node| context.peers.get_uptime_ms(node, context.get_now_ms()) >= Some(RETURN_GRACE_MS);
            let mut others = self.membership.iter_members().filter(|member| *member != self.id);
            let is_unneeded = node_log_bytes > retained_bytes || others.all(|member| has_returned(member.get_node()));
            return if is_unneeded { u64::MAX } else { 0 };
        }
        let retained = self.iter_followers().filter(|(id, _, _)| {
            let factor = if context.peers.is_reachable(id.get_node()) { CATCH_UP_FACTOR } else { 1 };
            node_log_bytes <= retained_bytes.saturating_mul(factor)
        });
        retained.map(|(_, _, progress)| progress.matched).min().unwrap_or(u64::MAX)
    }
}

impl Node {
    pub(super) fn truncate_logs(&mut self, get_durable_index: &dyn Fn(ShardId) -> u64) {
        let context = &mut self.context;
        let node_log_bytes = self.replicas.values().map(|replica| replica.raw.store().total_bytes).sum();
        let mut has_volatile_entries = false;
        for (&shard, replica) in &mut self.replicas {
            let truncated_index = replica.raw.store().truncated.index;
            if replica.applied_index == truncated_index || replica.is_damaged || replica.is_frozen {
                continue;
            }
            // An applied map precedes the truncation in the WAL.
            let durable_index = if shard == METADATA_SHARD { u64::MAX } else { get_durable_index(shard) };
            has_volatile_entries |= durable_index < replica.applied_index;
            let index =
                durable_index.min(replica.applied_index).min(replica.get_unneeded_index(node_log_bytes, context));
            if index > truncated_index {
                replica.raw.mut_store().truncate_prefix(index);
                replica.needs_write = true;
                self.dirty_shards.insert(shard);
            }
        }
        let is_due = context.applied_bytes >= context.options.checkpoint_bytes
            || context.get_now_ms() - context.last_apply_ms >= IDLE_CHECKPOINT_MS;
        if has_volatile_entries && is_due && !std::mem::replace(&mut self.is_checkpointing, true) {
            context.applied_bytes = 0;
            context.outputs.push(Output::Task(Task::Checkpoint));
        }
    }
}
