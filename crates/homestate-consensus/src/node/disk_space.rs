//! Tells the state machine how much each led shard may grow while its voters' disks are nearly full.

use super::Node;
use crate::StateMachine;

/// A minority with no room counts as failed, so that one full disk stops no write.
fn combine_allowances(allowances: &[Option<u64>]) -> Option<u64> {
    let full_count = allowances.iter().filter(|allowance| **allowance == Some(0)).count();
    let has_quorum = 2 * full_count < allowances.len();
    allowances.iter().flatten().copied().filter(|bytes| *bytes > 0 || !has_quorum).min()
}

impl Node {
    pub(super) fn update_disk_allowances(&mut self, state_machine: &dyn StateMachine) {
        self.context.disk_allowance_bytes = state_machine.get_disk_allowance();
        let context = &self.context;
        let get_allowance = |node| match context.peers.table.get(&node) {
            _ if node == context.node => context.disk_allowance_bytes,
            // A voter that is down cannot make up a quorum.
            _ if !context.peers.is_reachable(node) => Some(0),
            peer => peer?.header.disk_allowance_bytes,
        };
        let is_short = context.disk_allowance_bytes.is_some()
            || context.peers.table.values().any(|peer| peer.header.disk_allowance_bytes.is_some());
        let replicas = is_short.then(|| self.replicas.values()).into_iter().flatten();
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
