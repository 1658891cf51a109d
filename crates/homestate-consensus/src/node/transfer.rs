//! Transfers leadership to the [successor](super::successor), or to the node that an operator names.

use super::{
    context::Context,
    replica::Replica,
    successor::{Reason, Successor, select_successor},
};
use crate::{Error, NodeId, ReplicaId, Result, ShardId};

const TRANSFER_RETRY_MS: u64 = 2_000;
/// A node that started this recently has few clients, so it gives up its shards without pacing.
const STARTUP_MS: u64 = 10_000;

/// Proposals are held during a transfer, so that those in the log complete and the others fail without effect.
pub(super) struct Transfer {
    target: ReplicaId,
    started_ms: u64,
}

fn get_return_interval_ms(context: &Context) -> u64 {
    if context.get_now_ms() - context.started_ms < STARTUP_MS { 0 } else { context.options.leader_return_interval_ms }
}

/// Returns the least time between this node's transfers for `reason`. It restarts and relays the sessions of each shard
/// that leaves, which loads it more than the recipient.
fn get_pause_ms(reason: Reason, context: &Context) -> u64 {
    let interval_ms = get_return_interval_ms(context);
    match reason {
        // Two shards that return to different nodes fit into one turn.
        Reason::Placement => interval_ms.max(context.options.tick_interval_ms) / 2,
        // A burst that barely slows the disk ends before most shards have left, and a stalled disk loses all at once.
        Reason::SlowDisk => {
            let latency_ms = context.wal.get_latency_ms(context.get_now_ms()).max(1);
            let pause_ms = interval_ms.saturating_mul(context.options.slow_sync_ms) / latency_ms;
            if pause_ms < context.options.tick_interval_ms { 0 } else { pause_ms }
        }
        Reason::Unfit => 0,
    }
}

/// The shards that prefer `node` return to it one at a time, in turn. Their leaders agree on the turns without messages,
/// because they all saw the node become reachable at about the same time.
fn is_return_due(shard: ShardId, node: NodeId, context: &mut Context) -> bool {
    let (now_ms, interval_ms) = (context.get_now_ms(), get_return_interval_ms(context));
    if interval_ms == 0 {
        return true;
    }
    let Some((index, turn_count)) = context.placement.find_turn(&context.map, shard, node) else { return true };
    let uptime_ms = context.peers.get_uptime_ms(node, now_ms).unwrap_or(0);
    uptime_ms.saturating_sub(context.options.leader_return_delay_ms) / interval_ms % turn_count == index
}

pub(super) fn start_due_transfer(
    leader: &mut Replica,
    targets: &[NodeId],
    is_map_current: bool,
    context: &mut Context,
) -> bool {
    let Some(Successor { voter, reason }) = select_successor(leader, targets, context) else { return false };
    let (now_ms, node, delay_ms) = (context.get_now_ms(), voter.get_node(), context.options.leader_return_delay_ms);
    let leadership = leader.leadership.as_ref().expect("checked by the caller");
    let is_stable = leadership.ready_since_ms.is_some_and(|since_ms| now_ms - since_ms >= delay_ms)
        && context.peers.get_uptime_ms(node, now_ms) >= Some(delay_ms)
        && !context.peers.is_flapping(node)
        && is_map_current
        // A return would stop the shard for several round trips, and add to the congestion.
        && leader.find_longest_round_trip_ms(context) < context.options.peer_timeout_ms
        && context.peers.get_header(node).map_version == context.map.version;
    let (is_urgent, pause_ms) = (reason != Reason::Placement, get_pause_ms(reason, context));
    let is_due = (now_ms >= leadership.next_transfer_ms || leader.is_witness)
        && (pause_ms == 0 || now_ms >= context.next_transfer_ms)
        && (is_urgent || is_stable && is_return_due(leader.shard, node, context));
    if is_due && is_urgent && context.accepts_leadership() && !leader.is_witness {
        tracing::info!(
            shard = leader.shard,
            successor = node,
            sync_latency_ms = context.wal.get_latency_ms(now_ms),
            round_trip_ms = context.peers.get_sustained_round_trip_ms(),
            loss_count = context.peers.loss_count,
            "handing over a shard to a node with a better disk or network"
        );
    }
    if is_due {
        context.next_transfer_ms = now_ms + pause_ms;
        start_transfer(leader, voter, context);
    }
    is_due
}

pub(super) fn request_transfer(leader: &mut Replica, node: NodeId, context: &mut Context) -> Result<()> {
    let shard = leader.shard;
    if !leader.is_ready_leader() {
        return Err(Error::NotLeader { shard });
    }
    let voter = leader.membership.iter_full_voters().find(|voter| voter.get_node() == node);
    let target = voter.ok_or(Error::NotVoter { shard, node })?;
    if target != leader.id {
        start_transfer(leader, target, context);
    }
    Ok(())
}

fn start_transfer(leader: &mut Replica, target: ReplicaId, context: &mut Context) {
    tracing::debug!(shard = leader.shard, ?target, "transferring leadership");
    leader.raft.abort_transfer();
    let leadership = leader.leadership.as_mut().expect("checked by the caller");
    leadership.transfer = Some(Transfer { target, started_ms: context.get_now_ms() });
    advance_transfer(leader, context);
}

/// Returns whether a transfer is in progress.
pub(super) fn advance_transfer(leader: &mut Replica, context: &Context) -> bool {
    let Some(leadership) = &mut leader.leadership else { return false };
    let Some(transfer) = &leadership.transfer else { return false };
    let elapsed_ms = context.get_now_ms() - transfer.started_ms;
    if elapsed_ms > context.options.peer_timeout_ms + 2 * context.peers.get_round_trip_ms(transfer.target.get_node()) {
        leader.raft.abort_transfer();
        (leadership.transfer, leadership.next_transfer_ms) = (None, context.get_now_ms() + TRANSFER_RETRY_MS);
        return false;
    }
    // A leader with a stalled disk never finishes applying, so the wait for that is limited.
    let is_drained = leader.applied_index == leader.raft.get_last_index();
    if is_drained || elapsed_ms >= context.options.tick_interval_ms {
        leader.raft.transfer_leadership(transfer.target);
    }
    true
}
