//! A holder's spending per history, so that two histories of one holder add up.
//!
//! A history is one open of a store. After a rollback of store and guard together, two sequences of
//! histories continue the same `spent` counter, whose maximum hides the smaller one. The sum over
//! the histories does not, and its excess over the counter is the overdraft. The list is bounded, so
//! only the action records show all of a fork that precedes it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Each takes about 12 bytes of every write of the holder's counters.
const MAX_RECENT_HISTORIES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct History {
    id: u64,
    spent: u64,
    /// The cloud has this amount, so a version that lacks the entry has archived it.
    is_confirmed: bool,
}

/// One holder's histories for one budget.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Histories {
    /// The sum of the confirmed histories that precede `recent`.
    archived: u64,
    /// Oldest first.
    recent: Vec<History>,
    /// What was spent beyond the `spent` counter.
    pub overdraft: u64,
    /// Two versions of the counters each had a debit that the other lacked.
    pub has_forked: bool,
}

impl Histories {
    /// Records that the cloud has every spend so far.
    pub fn confirm_spends(&mut self) {
        self.recent.iter_mut().for_each(|history| history.is_confirmed = true);
    }

    pub fn add_spend(&mut self, id: u64, amount: u64) {
        let earlier = self.recent.extract_if(.., |history| history.id == id).last();
        let spent = earlier.map_or(0, |history| history.spent).saturating_add(amount);
        self.recent.push(History { id, spent, is_confirmed: false });
        while self.recent.len() > MAX_RECENT_HISTORIES {
            if self.recent[0].is_confirmed {
                self.archived = self.archived.saturating_add(self.recent.remove(0).spent);
            } else {
                // Another history cannot have archived what the cloud lacks, so the amount stays listed.
                let combined = self.recent.remove(1).spent;
                self.recent[0].spent = self.recent[0].spent.saturating_add(combined);
            }
        }
    }

    fn get_total(&self) -> u64 {
        self.recent.iter().fold(self.archived, |sum, history| sum.saturating_add(history.spent))
    }

    /// Merges two versions, each with its `spent` counter. The merged counter is their maximum, and the overdraft is a
    /// lower bound until [`Self::add_overlap`].
    pub fn merge(left: (Self, u64), right: (Self, u64)) -> Self {
        let counter = left.1.max(right.1);
        let totals = [&left, &right].map(|(histories, spent)| spent.saturating_add(histories.overdraft));
        // Spends that no history lists: those of format version 1, and those that only the guard kept.
        // What one side lacks may be listed by the other, so only the common part is added.
        let unlisted = totals[0].saturating_sub(left.0.get_total()).min(totals[1].saturating_sub(right.0.get_total()));
        let has_forked = left.0.has_forked || right.0.has_forked;
        let [first, second] = [left.0.clone().add_missing_spends(&right.0), right.0.add_missing_spends(&left.0)];
        let merged = std::cmp::max_by_key(first, second, Self::get_total);
        let total = merged.get_total().saturating_add(unlisted).max(totals[0]).max(totals[1]);
        Self { overdraft: total - counter, has_forked, ..merged }
    }

    /// Returns the index from which each of `recent` is one history. The first of a full list may combine several.
    fn get_exact_start_index(&self) -> usize {
        usize::from(self.recent.len() >= MAX_RECENT_HISTORIES)
    }

    /// Adds the spends of `other` that this version provably lacks. A full list may have archived or combined any
    /// history except those that follow one which it lists.
    fn add_missing_spends(mut self, other: &Self) -> Self {
        let (start_index, candidates) = (self.get_exact_start_index(), &other.recent[other.get_exact_start_index()..]);
        let is_common = |history: &History| self.recent[start_index..].iter().any(|known| known.id == history.id);
        let fork_index = if start_index == 0 { Some(0) } else { candidates.iter().rposition(is_common) };
        for (index, history) in candidates.iter().enumerate() {
            match self.recent.iter_mut().find(|known| known.id == history.id) {
                Some(known) if (history.spent, history.is_confirmed) > (known.spent, known.is_confirmed) => {
                    *known = history.clone();
                }
                None if fork_index.is_some_and(|fork_index| index >= fork_index) => self.recent.push(history.clone()),
                _ => {}
            }
        }
        self
    }

    /// Raises the overdraft to the overlap of `spends`, each of which is the range of the `spent` counter that it used.
    pub fn add_overlap(&mut self, mut spends: Vec<Range<u64>>) {
        spends.sort_by_key(|spend| spend.start);
        let (overlap, _) = spends.iter().fold((0u64, 0), |(overlap, end), spend| {
            (overlap.saturating_add(spend.end.min(end).saturating_sub(spend.start)), spend.end.max(end))
        });
        self.overdraft = self.overdraft.max(overlap);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Continues `version` with one spend of 10 in each of the histories `ids`.
    fn spend_in_histories(version: &(Histories, u64), ids: Range<u64>, is_online: bool) -> (Histories, u64) {
        let (mut histories, mut spent) = version.clone();
        for id in ids {
            if is_online {
                histories.confirm_spends();
            }
            histories.add_spend(id, 10);
            spent += 10;
        }
        assert!(histories.recent.len() <= MAX_RECENT_HISTORIES);
        (histories, spent)
    }

    #[test]
    fn forks_of_any_length_add_up_in_either_order() {
        let lengths = [0, 1, 5, 31, 32, 33, 100];
        for (common_count, first_count, second_count) in
            lengths.iter().flat_map(|&a| lengths.iter().flat_map(move |&b| lengths.map(|c| (a, b, c))))
        {
            let mut backup = spend_in_histories(&Default::default(), 0..common_count, true);
            backup.0.confirm_spends();
            let first = spend_in_histories(&backup, 1000..1000 + first_count, true);
            let second = spend_in_histories(&backup, 2000..2000 + second_count, false);
            for (left, right) in [(&first, &second), (&second, &first)] {
                let mut merged = Histories::merge(left.clone(), right.clone());
                let case = (common_count, first_count, second_count);
                if first_count.max(second_count) >= 31 {
                    let indexes = (0..common_count + first_count).chain(common_count..common_count + second_count);
                    merged.add_overlap(indexes.map(|index| 10 * index..10 * (index + 1)).collect());
                }
                assert_eq!(merged.overdraft, 10 * first_count.min(second_count), "{case:?}");
                let repeated = Histories::merge((merged.clone(), left.1.max(right.1)), right.clone());
                assert_eq!(repeated.overdraft, merged.overdraft, "{case:?}");
            }
        }
    }

    #[test]
    fn spend_that_the_guard_restored_and_a_peer_delivers_later_is_no_overdraft() {
        let backup = spend_in_histories(&Default::default(), 0..3, true);
        let relayed = spend_in_histories(&backup, 10..12, false);
        let restored = spend_in_histories(&(backup.0, relayed.1), 20..21, true);
        assert_eq!(Histories::merge(restored, relayed).overdraft, 0);
    }

    #[test]
    fn forks_after_a_version_1_counter_add_up() {
        let [first, second] = [0..3, 10..12].map(|ids| spend_in_histories(&(Histories::default(), 500), ids, false));
        assert_eq!(Histories::merge(first, second).overdraft, 20);
    }
}
