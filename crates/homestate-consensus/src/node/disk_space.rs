//! Limits growth while disks are nearly full: a leader that of its shard, and a follower that of its own copy.

use super::{context::Context, replica::Replica, replicas::Replicas};
use crate::{METADATA_SHARD, ReplicaId, StateMachine};

/// An entry is stored in the WAL and in the state machine.
const ENTRY_COPY_COUNT: u64 = 2;

/// A minority with no room counts as failed, so that one full disk stops no write.
fn combine_allowances(allowances: &[Option<u64>]) -> Option<u64> {
    let full_count = allowances.iter().filter(|allowance| **allowance == Some(0)).count();
    let has_quorum = 2 * full_count < allowances.len();
    allowances.iter().flatten().copied().filter(|bytes| *bytes > 0 || !has_quorum).min()
}

/// Whether the replica takes no entry because its state machine cannot write. If the shard needs it, it takes the few
/// that the leader still admits, for as long as they fit in memory: only a deletion can make room.
pub(super) fn is_refusing_entries(replica: &Replica, context: &Context) -> bool {
    let can_write =
        |voter: ReplicaId| context.peers.is_reachable(voter.get_node()) && !context.has_full_disk(voter.get_node());
    let is_growth_limited = context.disk_allowance_bytes == Some(0) && !context.health.is_backlogged;
    context.health.is_disk_full
        && replica.shard != METADATA_SHARD
        && (!is_growth_limited || replica.membership.has_quorum(can_write))
}

/// Returns `false` for entries that this node has no room for, and that its shard can commit without it.
pub(super) fn claim_disk_space(replica: &Replica, payload_bytes: usize, context: &mut Context) -> bool {
    let required_bytes = ENTRY_COPY_COUNT * payload_bytes as u64;
    let has_space = |voter: ReplicaId| {
        voter != replica.id
            && context.peers.is_reachable(voter.get_node())
            && context.peers.get_header(voter.get_node()).disk_allowance_bytes != Some(0)
    };
    let is_accepted = required_bytes <= context.usable_disk_bytes
        || replica.shard == METADATA_SHARD
        || !replica.membership.has_quorum(has_space);
    if is_accepted {
        context.usable_disk_bytes = context.usable_disk_bytes.saturating_sub(required_bytes);
    }
    is_accepted
}

impl Replicas {
    pub fn update_disk_allowances(&mut self, state_machine: &dyn StateMachine, context: &mut Context) {
        context.disk_allowance_bytes = state_machine.get_disk_allowance();
        let queued_bytes = ENTRY_COPY_COUNT * context.wal.queued_bytes as u64;
        context.usable_disk_bytes = state_machine.get_usable_disk_bytes().saturating_sub(queued_bytes);
        let get_allowance = |node| match context.peers.table.get(&node) {
            _ if node == context.node => context.disk_allowance_bytes,
            // A voter that is down cannot make up a quorum.
            _ if !context.peers.is_reachable(node) => Some(0),
            peer => peer?.header.disk_allowance_bytes,
        };
        let is_short = context.disk_allowance_bytes.is_some()
            || context.peers.table.values().any(|peer| peer.header.disk_allowance_bytes.is_some());
        let replicas = is_short.then(|| self.values()).into_iter().flatten();
        let allowances = replicas.filter(|replica| replica.leadership.is_some()).filter_map(|replica| {
            let voters: Vec<_> = replica.membership.voters.iter().map(|id| get_allowance(id.get_node())).collect();
            Some((replica.shard, combine_allowances(&voters)?))
        });
        state_machine.set_shard_allowances(allowances.collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn smallest_allowance_applies_unless_it_is_a_full_minority() {
        assert_eq!(combine_allowances(&[None, Some(9), Some(5)]), Some(5));
        assert_eq!(combine_allowances(&[None, None, Some(0)]), None);
        assert_eq!(combine_allowances(&[None, Some(9), Some(0)]), Some(9));
        assert_eq!(combine_allowances(&[None, Some(0), Some(0)]), Some(0));
    }
}
