//! How long ago a household's log reached its positions, which tells the age of a tombstone.
//!
//! A write's own timestamp is its device's, and may be wrong by years.

use std::time::Duration;

use homestate_core::Position;
use serde::{Deserialize, Serialize};

const DAY_S: u64 = 24 * 3600;
const MARK_INTERVAL_S: u64 = 7 * DAY_S;
/// A wrong wall clock ages the tombstones by at most this much at once. An active household is indexed every week.
const MAX_STEP_S: u64 = 30 * DAY_S;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TombstoneAges {
    /// The node's wall clock at the last indexing.
    wall_time_s: Option<u64>,
    /// The sum of the steps between indexings. A step back counts too, so that a wrong clock's return undoes its step.
    elapsed_s: u64,
    /// The end of the log at some values of `elapsed_s`, oldest first.
    marks: Vec<(u64, Position)>,
    /// The last search for tombstones found none below this position.
    pub oldest_position: Position,
}

impl TombstoneAges {
    /// Records that the log ends at `head`, and forgets what is not needed for ages up to `max_age`.
    pub fn record_head(&mut self, head: Position, wall_time_s: u64, max_age: Duration) {
        let previous_s = self.wall_time_s.replace(wall_time_s).unwrap_or(wall_time_s);
        let step_s = wall_time_s.abs_diff(previous_s).min(MAX_STEP_S);
        self.elapsed_s =
            if wall_time_s >= previous_s { self.elapsed_s + step_s } else { self.elapsed_s.saturating_sub(step_s) };
        if self.marks.last().is_none_or(|(marked_s, _)| self.elapsed_s >= marked_s + MARK_INTERVAL_S) {
            self.marks.push((self.elapsed_s, head));
        }
        self.marks.drain(..self.count_marks(max_age).saturating_sub(1));
    }

    /// Returns a position through which every write is at least `age` old.
    pub fn find_position(&self, age: Duration) -> Position {
        if age.is_zero() { Position::MAX } else { self.marks[..self.count_marks(age)].last().map_or(0, |mark| mark.1) }
    }

    fn count_marks(&self, min_age: Duration) -> usize {
        self.marks.partition_point(|(marked_s, _)| self.elapsed_s.saturating_sub(*marked_s) >= min_age.as_secs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wall_clock_that_steps_and_returns_ages_no_tombstone() {
        let (min_age, max_age) = (Duration::from_secs(90 * DAY_S), Duration::from_secs(400 * DAY_S));
        for wrong_day in [0, 20_365] {
            let mut ages = TombstoneAges::default();
            for head in 1..=40 {
                let day = if head % 2 == 0 { wrong_day } else { 20_000 };
                ages.record_head(head, day * DAY_S, max_age);
                assert_eq!(ages.find_position(min_age), 0, "wrong_day: {wrong_day}, head: {head}");
            }
            (1..=7).for_each(|step| ages.record_head(40, (20_000 + 25 * step) * DAY_S, max_age));
            assert_eq!(ages.find_position(min_age), 40, "wrong_day: {wrong_day}");
        }
    }
}
