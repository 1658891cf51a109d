//! When each unarchived round was committed, so that an export as of a time is exact within a segment.

use homestate_backup::UNKNOWN_TIME_MS;
use homestate_core::{HouseholdId, Position, record::Append};

use crate::Node;

/// Bounds the commit times of one household that wait for a segment.
const MAX_COMMIT_TIME_COUNT: usize = 2048;

/// Heads of one log in increasing order, each with the cluster time of the writes since the previous one.
#[derive(Default)]
pub(super) struct CommitTimes {
    /// Another leader may have replaced the proposals of an earlier term.
    term: Option<u64>,
    /// The first has [`UNKNOWN_TIME_MS`].
    entries: Vec<(Position, u64)>,
}

impl CommitTimes {
    fn add_round(&mut self, after: Position, head: Position, time_ms: u64) {
        self.entries.truncate(self.entries.partition_point(|(position, _)| *position <= after));
        // Committed rounds of one millisecond share an entry.
        if let [.., (_, previous_ms), (_, last_ms)] = self.entries[..]
            && previous_ms == last_ms
        {
            self.entries.swap_remove(self.entries.len() - 2);
        }
        self.entries.truncate(MAX_COMMIT_TIME_COUNT - 2);
        if self.get_last_head() != Some(after) {
            self.entries.push((after, UNKNOWN_TIME_MS));
        }
        self.entries.push((head, time_ms));
    }

    pub fn get_last_head(&self) -> Option<Position> {
        self.entries.last().map(|(head, _)| *head)
    }

    fn take_entries(&mut self, head: Position) -> Vec<(Position, u64)> {
        let taken_count = self.entries.partition_point(|(position, _)| *position <= head);
        self.entries.splice(..taken_count, [(head, UNKNOWN_TIME_MS)]).collect()
    }
}

impl Node {
    /// Records `append` when it is proposed, because a segment may have it before the driver learns of its commit.
    pub(crate) fn record_proposal_time(&self, household: HouseholdId, append: &Append) {
        if let Some(table) = self.archive.commit_times.lock().as_mut()
            && let (Some(first), Some(last)) = (append.records.first(), append.records.last())
        {
            let (times, term) = (table.entry(household).or_default(), self.get_led_term(household.shard));
            if times.term != term {
                *times = CommitTimes { term, entries: Vec::new() };
            }
            times.add_round(first.positions.get_first() - 1, last.positions.get_last(), get_archive_time_ms(self));
        }
    }

    /// Replaces the time of the proposal that ends at `head` with that of its commit.
    pub(crate) fn record_commit_time(&self, household: HouseholdId, head: Position) {
        if let Some(times) = self.archive.commit_times.lock().as_mut().and_then(|table| table.get_mut(&household))
            && let [_, .., (last_head, time_ms)] = &mut times.entries[..]
            && *last_head == head
        {
            *time_ms = get_archive_time_ms(self);
        }
    }
}

/// Returns cluster time, or [`UNKNOWN_TIME_MS`] while that may lack a downtime.
pub(super) fn get_archive_time_ms(node: &Node) -> u64 {
    let may_be_behind = node.consensus.may_cluster_time_be_behind();
    node.consensus.get_cluster_time_ms().filter(|_| !may_be_behind).unwrap_or(UNKNOWN_TIME_MS)
}

pub(super) fn take_commit_times(node: &Node, household: HouseholdId, head: Position) -> Vec<(Position, u64)> {
    let (term, mut table) = (node.get_led_term(household.shard), node.archive.commit_times.lock());
    let times = table.as_mut().and_then(|table| table.get_mut(&household)).filter(|times| times.term == term);
    times.map(|times| times.take_entries(head)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_write_has_the_time_of_its_round_or_an_unknown_one() {
        let mut times = CommitTimes::default();
        (10..5_000).for_each(|after| times.add_round(after, after + 1, after + 1));
        let (entries, remaining_entries) = (times.take_entries(20), times.take_entries(5_000));
        assert_eq!((entries[0], entries.len()), ((10, UNKNOWN_TIME_MS), 11));
        assert_eq!(remaining_entries[..2], [(20, UNKNOWN_TIME_MS), (21, 21)]);
        assert!(remaining_entries.ends_with(&[(2_055, 2_055), (4_999, UNKNOWN_TIME_MS), (5_000, 5_000)]));
    }
}
