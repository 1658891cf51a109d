//! The median wall clock of a shard's voters.

use std::collections::BTreeMap;

use super::Time;
use crate::{NodeId, ShardId};

/// A copy of what the median needs, so that other threads can compute it without asking the node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClockTable {
    pub(super) node: NodeId,
    /// Each peer's wall clock minus this node's monotonic clock. A silent peer keeps its last offset.
    pub(super) offsets_ms: BTreeMap<NodeId, i64>,
    pub(super) voters: BTreeMap<ShardId, Vec<NodeId>>,
}

impl ClockTable {
    /// `None` unless a majority of the voters' clocks are known. An even count yields the lower middle value, so
    /// that one clock cannot move the result forward. The result can decrease when a clock is stepped.
    pub fn compute_median_ms(&self, shard: ShardId, time: Time) -> Option<u64> {
        let voters = self.voters.get(&shard)?;
        let read_clock = |voter: &NodeId| match *voter == self.node {
            true => Some(time.wall_ms),
            false => self.offsets_ms.get(voter).map(|offset| time.monotonic_ms.saturating_add_signed(*offset)),
        };
        let mut clocks: Vec<u64> = voters.iter().filter_map(read_clock).collect();
        clocks.sort_unstable();
        (clocks.len() > voters.len() / 2).then(|| clocks[(clocks.len() - 1) / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_does_not_move_the_median_forward() {
        let compute = |offsets: &[(NodeId, i64)], wall_ms| {
            let table = ClockTable {
                node: 1,
                offsets_ms: offsets.iter().copied().collect(),
                voters: [(0, vec![1, 2, 3])].into(),
            };
            table.compute_median_ms(0, Time { monotonic_ms: 100, wall_ms })
        };
        assert_eq!(compute(&[(2, 5_000), (3, 5_200)], u64::MAX), Some(5_300));
        assert_eq!(compute(&[(2, 5_000), (3, 5_200)], 0), Some(5_100));
        assert_eq!(compute(&[(2, 5_000)], u64::MAX), Some(5_100));
        assert_eq!(compute(&[], 5_000), None);
    }
}
