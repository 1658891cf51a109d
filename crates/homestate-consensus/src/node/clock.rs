//! Cluster time: it follows the median wall clock of a node and its peers, never moves backward, and never jumps far
//! ahead of the monotonic clock without an operator's confirmation.
//!
//! Every packet and every WAL write carries the time, and a node adopts any later time that it receives or loads. A
//! quorum therefore holds a time no earlier than that of each committed entry, and a new leader has heard from it.
//!
//! The peers that a node has heard may all belong to a wrong minority. So a step ahead goes no further than the clocks of
//! half of all members.
//!
//! After a stop of all nodes only the wall clocks know the downtime, and a step cannot be undone. So the time steps to
//! the earliest clock among a majority of all members, which a minority of wrong clocks cannot put ahead. If that is
//! short of the median, a node that has not heard the limiting clock needs every member for a further step. The
//! downtime has ended once the clocks of half of all members agree with the time, because those include a right one.
//! An error that all clocks share looks like a downtime, so a step above `max_downtime_ms` needs the operator.
//!
//! A gap in a node's monotonic clock may be a suspension or a jump of that clock, so the node treats it as a restart.

use super::{Header, Time};

/// The largest forward step of the median that is followed without confirmation.
const MAX_STEP_MS: i64 = 600_000;
/// The largest step ahead that needs no clocks but the peers'.
const MAX_LOCAL_STEP_MS: i64 = 1_000;
/// A single clock that is further ahead is wrong, and no sign of a downtime that the time lacks.
const MAX_PLAUSIBLE_DOWNTIME_MS: i64 = 35 * 86_400_000;
/// A median that is further behind is wrong. The time falls back to a closer one by running at `SLOW_RATE_PERCENT`.
const MAX_LAG_MS: i64 = 86_400_000;
const SLOW_RATE_PERCENT: u64 = 90;
/// A node that writes nothing else stores its time at this interval. An idle cluster's downtime seems that much longer.
const STORE_INTERVAL_MS: u64 = 300_000;
/// The longest interval between two observations of the monotonic clock that counts as elapsed time.
const MAX_GAP_MS: u64 = 300_000;
/// Limits how often an observation changes the clock, since each change is published.
const OBSERVATION_INTERVAL_MS: u64 = 10_000;
/// For this long after a downtime has ended, a forward step of every clock may be their first synchronization.
const SYNCHRONIZATION_PERIOD_MS: u64 = 600_000;

/// The wall clocks of the members that are not revoked, minus the monotonic clock.
#[derive(Default)]
pub(super) struct MemberClocks {
    /// `None` for a member that has not been heard.
    pub offsets_ms: Vec<Option<i64>>,
    /// The members that have not been heard, and that the cluster or the operator has given up.
    pub lost_count: usize,
}

impl MemberClocks {
    fn count_half(&self) -> usize {
        (self.offsets_ms.len() - self.lost_count).div_ceil(2).max(1)
    }

    /// Whether some clocks are ahead of `offset_ms`, and those that have not been heard decide if they are half.
    fn is_step_undecided(&self, offset_ms: i64) -> bool {
        let is_ahead = |member_ms: &&i64| member_ms.saturating_sub(offset_ms) > MAX_LOCAL_STEP_MS;
        let ahead_count = self.offsets_ms.iter().flatten().filter(is_ahead).count();
        let unheard_count = self.offsets_ms.iter().filter(|member_ms| member_ms.is_none()).count() - self.lost_count;
        (1..self.count_half()).contains(&ahead_count) && ahead_count + unheard_count >= self.count_half()
    }

    /// The highest offset that half of the members reach, which include one with a right clock.
    fn find_supported_offset_ms(&self) -> Option<i64> {
        let mut heard_ms: Vec<_> = self.offsets_ms.iter().flatten().copied().collect();
        heard_ms.sort_unstable();
        heard_ms.into_iter().nth_back(self.count_half() - 1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// A new or empty disk that has heard no time.
    #[default]
    None,
    /// Continued from a stored time, so behind by an unknown downtime.
    Stored,
    /// Has agreed with a median since, or has stepped toward it.
    Median,
}

/// It is a function of the monotonic clock alone, so that other threads can read a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterClock {
    source: Source,
    /// The time to follow, minus the monotonic clock.
    offset_ms: i64,
    /// The highest `offset_ms` so far. A median may always return to it.
    highest_offset_ms: i64,
    confirmed_offset_ms: Option<i64>,
    /// A time that was reached, and the monotonic clock at that moment.
    floor_ms: (u64, u64),
    stored_ms: u64,
    /// The median minus the time, while the median is not followed.
    error_ms: Option<i64>,
    /// The time has followed some clocks after a downtime, and fewer than half of all members have agreed with it.
    has_partial_step: bool,
    /// The median is ahead of the time, and of the clocks of too many other members.
    has_unsupported_step: bool,
    /// How far a member's clock or the median is ahead, while that may be a downtime that the time lacks.
    possible_lag_ms: Option<i64>,
    /// A clock has agreed with the time during this downtime. Its last offset limits each step until it is corrected.
    has_heard_limiting_clock: bool,
    /// The end of the [`SYNCHRONIZATION_PERIOD_MS`], on the monotonic clock.
    synchronization_end_ms: u64,
    /// The monotonic clock at the last recorded observation, and at the end of the last gap.
    observed_ms: u64,
    resumed_ms: u64,
}

impl ClusterClock {
    /// Continues from `stored_time_ms`, which is `None` on an empty disk.
    pub(super) fn new(stored_time_ms: Option<u64>, monotonic_ms: u64) -> Self {
        let mut clock = Self { observed_ms: monotonic_ms, ..Self::default() };
        stored_time_ms.into_iter().for_each(|time_ms| clock.raise_time(time_ms, false, monotonic_ms));
        clock
    }

    /// Returns true after a gap since `previous_ms`, which leaves the time where it was then.
    pub(super) fn observe_monotonic_clock(&mut self, previous_ms: u64, monotonic_ms: u64) -> bool {
        let has_gap = self.has_gap(monotonic_ms);
        if has_gap {
            *self = Self { resumed_ms: monotonic_ms, ..Self::new(self.get_time_ms(previous_ms), monotonic_ms) };
        } else if monotonic_ms >= self.observed_ms + OBSERVATION_INTERVAL_MS {
            self.observed_ms = monotonic_ms;
        }
        has_gap
    }

    fn has_gap(&self, monotonic_ms: u64) -> bool {
        monotonic_ms > self.observed_ms + MAX_GAP_MS
    }

    /// Whether the sender had heard nothing from this node since its last gap, so that its clock readings may be old.
    pub(super) fn precedes_gap(&self, echo_ms: Option<u64>) -> bool {
        echo_ms.is_some_and(|echo_ms| echo_ms < self.resumed_ms)
    }

    /// Unix milliseconds, or `None` until a leader has set the time.
    pub fn get_time_ms(&self, monotonic_ms: u64) -> Option<u64> {
        let monotonic_ms = monotonic_ms.min(self.observed_ms + MAX_GAP_MS);
        let (floor_ms, since_ms) = self.floor_ms;
        let slow_ms = floor_ms + monotonic_ms.saturating_sub(since_ms) * SLOW_RATE_PERCENT / 100;
        (self.source != Source::None).then(|| slow_ms.max(monotonic_ms.saturating_add_signed(self.offset_ms)))
    }

    pub fn get_error_ms(&self) -> Option<i64> {
        self.error_ms.or(self.possible_lag_ms)
    }

    /// Whether the time may lack a downtime, so that it cannot show that something has not expired.
    pub fn may_be_behind(&self, monotonic_ms: u64) -> bool {
        self.is_downtime_open() || self.possible_lag_ms.is_some() || self.has_gap(monotonic_ms)
    }

    fn is_downtime_open(&self) -> bool {
        self.source == Source::Stored || self.has_partial_step
    }

    pub(super) fn is_downtime_recent(&self, monotonic_ms: u64) -> bool {
        monotonic_ms < self.synchronization_end_ms
    }

    pub(super) fn has_followed_median(&self) -> bool {
        self.source == Source::Median
    }

    pub(super) fn has_partial_step(&self) -> bool {
        self.has_partial_step
    }

    /// Whether a step or the end of a downtime waits for the clocks of further members.
    pub(super) fn needs_member_clocks(&self) -> bool {
        self.has_unsupported_step || self.has_partial_step || self.source == Source::Stored && self.error_ms.is_some()
    }

    /// Adopts the time of a peer. It also learns from the peer whether the downtime has ended.
    pub(super) fn receive_time(&mut self, time_ms: u64, header: &Header, monotonic_ms: u64) {
        let was_downtime_open = self.is_downtime_open();
        self.has_partial_step |=
            self.source != Source::Median && header.has_followed_median && header.has_partial_clock_step;
        self.has_partial_step &= !header.has_followed_median || header.has_partial_clock_step;
        self.raise_time(time_ms, header.has_followed_median, monotonic_ms);
        if was_downtime_open && !self.is_downtime_open() && header.is_downtime_recent {
            self.synchronization_end_ms = monotonic_ms + SYNCHRONIZATION_PERIOD_MS;
        }
    }

    /// A clock that is behind the time is wrong whatever the downtime was, so it counts as not heard.
    fn step_to_earliest_clock(&mut self, member_offsets_ms: &[Option<i64>], max_step_ms: u64, monotonic_ms: u64) {
        let get_step_ms = |offset_ms: i64| offset_ms.saturating_sub(self.highest_offset_ms);
        let plausible = member_offsets_ms.iter().flatten().filter(|offset_ms| get_step_ms(**offset_ms) >= -MAX_STEP_MS);
        let member_count = member_offsets_ms.len();
        let may_miss_limiting_clock = self.has_partial_step && !self.has_heard_limiting_clock;
        let required_count = if may_miss_limiting_clock { member_count } else { member_count / 2 + 1 };
        if plausible.clone().count() >= required_count
            && let Some(&earliest_ms) = plausible.min()
            && get_step_ms(earliest_ms).max(0).unsigned_abs() <= max_step_ms
        {
            self.set_offset(earliest_ms.max(self.offset_ms), Source::Median, monotonic_ms);
            self.has_partial_step = true;
        }
    }

    fn set_offset(&mut self, offset_ms: i64, source: Source, monotonic_ms: u64) {
        let previous_ms = self.get_time_ms(monotonic_ms);
        self.highest_offset_ms = previous_ms.map_or(offset_ms, |_| self.highest_offset_ms.max(offset_ms));
        (self.offset_ms, self.source) = (offset_ms, source);
        // Moving the floor only when it matters keeps its rounding from accumulating.
        if self.get_time_ms(monotonic_ms) < previous_ms {
            self.floor_ms = (previous_ms.unwrap_or(0), monotonic_ms);
        }
    }

    /// Adopts a time that this node has stored or used, or that a peer has sent.
    pub(super) fn raise_time(&mut self, time_ms: u64, has_followed_median: bool, monotonic_ms: u64) {
        let source = if has_followed_median { Source::Median } else { Source::Stored };
        let lead_ms = time_ms as i64 - self.get_time_ms(monotonic_ms).unwrap_or(0) as i64;
        if source > self.source || lead_ms > MAX_STEP_MS || lead_ms > 0 && self.source != Source::Median {
            self.set_offset(time_ms as i64 - monotonic_ms as i64, source.max(self.source), monotonic_ms);
        } else if lead_ms > 0 {
            self.floor_ms = (time_ms, monotonic_ms);
        }
    }

    /// Allows a step to a median that is close to `time_ms`.
    pub(super) fn confirm_time(&mut self, time_ms: u64, monotonic_ms: u64) {
        self.confirmed_offset_ms = Some(time_ms as i64 - monotonic_ms as i64);
    }

    /// `peer_offsets_ms` are the peers' wall clocks minus the monotonic clock. Only a leader ends a downtime or sets
    /// the first time, because only a leader is sure to have heard the latest time.
    pub(super) fn follow_median(
        &mut self,
        peer_offsets_ms: impl Iterator<Item = i64>,
        list_member_clocks: impl FnOnce() -> MemberClocks,
        is_leader: bool,
        max_downtime_ms: u64,
        time: Time,
    ) {
        if !is_leader && self.source != Source::Median {
            return;
        }
        let own_offset_ms = time.wall_ms as i64 - time.monotonic_ms as i64;
        let mut offsets_ms: Vec<_> = peer_offsets_ms.chain([own_offset_ms]).collect();
        // An even count yields the lower middle value, so that half of the clocks cannot move the time forward.
        let middle_index = (offsets_ms.len() - 1) / 2;
        let median_ms = *offsets_ms.select_nth_unstable(middle_index).1;
        let may_follow_downtime = self.is_downtime_open();
        let is_median_ahead = self.get_time_ms(time.monotonic_ms).is_some_and(|time_ms| {
            median_ms.saturating_sub(time_ms as i64 - time.monotonic_ms as i64) > MAX_LOCAL_STEP_MS
        });
        let members =
            if may_follow_downtime || is_median_ahead { list_member_clocks() } else { MemberClocks::default() };
        if may_follow_downtime && median_ms.saturating_sub(self.highest_offset_ms) > MAX_STEP_MS {
            self.step_to_earliest_clock(&members.offsets_ms, max_downtime_ms, time.monotonic_ms);
        }
        let step_ms = median_ms.saturating_sub(self.highest_offset_ms);
        let is_plausible = self.source == Source::None || (-MAX_LAG_MS..=MAX_STEP_MS).contains(&step_ms);
        let is_confirmed = step_ms > 0
            && self.confirmed_offset_ms.is_some_and(|confirmed| confirmed.abs_diff(median_ms) <= MAX_STEP_MS as u64);
        let error_ms = (!is_plausible && !is_confirmed).then(|| median_ms.saturating_sub(self.offset_ms));
        match (std::mem::replace(&mut self.error_ms, error_ms), error_ms) {
            (None, Some(error_ms)) => tracing::error!(
                error_ms,
                "the median wall clock differs from cluster time, which does not follow it; correct the clocks, or if \
                 they are right, run `cluster confirm-clock`"
            ),
            (Some(_), None) => tracing::info!("cluster time follows the median wall clock again"),
            _ => {}
        }
        self.has_unsupported_step = false;
        if error_ms.is_none() {
            let mut offset_ms = median_ms;
            if is_median_ahead && is_plausible && !(is_confirmed && may_follow_downtime) {
                offset_ms = members.find_supported_offset_ms().unwrap_or(i64::MIN).max(self.offset_ms).min(median_ms);
                self.has_unsupported_step = median_ms.saturating_sub(offset_ms) > MAX_LOCAL_STEP_MS;
            }
            self.set_offset(offset_ms, Source::Median, time.monotonic_ms);
            self.has_partial_step = may_follow_downtime;
        }
        self.possible_lag_ms = None;
        if may_follow_downtime {
            self.check_downtime_end(&members, time.monotonic_ms);
        } else if self.is_downtime_recent(time.monotonic_ms) {
            let lag_ms = offsets_ms.iter().map(|offset_ms| offset_ms.saturating_sub(self.highest_offset_ms)).min();
            self.possible_lag_ms = lag_ms.filter(|lag_ms| is_possible_downtime(*lag_ms) && !self.is_time_confirmed());
            if self.possible_lag_ms.is_some() {
                self.synchronization_end_ms = time.monotonic_ms + SYNCHRONIZATION_PERIOD_MS;
            }
        }
    }

    /// Whether the operator has confirmed a time that is not ahead of this one.
    fn is_time_confirmed(&self) -> bool {
        self.confirmed_offset_ms.is_some_and(|confirmed_ms| confirmed_ms.saturating_sub(self.offset_ms) <= MAX_STEP_MS)
    }

    /// Ends the downtime if half of `members` or the operator agree with the time, or sets `possible_lag_ms`.
    fn check_downtime_end(&mut self, members: &MemberClocks, monotonic_ms: u64) {
        let highest_ms = self.highest_offset_ms;
        let steps_ms = members.offsets_ms.iter().flatten().map(|offset_ms| offset_ms.saturating_sub(highest_ms));
        let agreeing_count = steps_ms.clone().filter(|step_ms| (-MAX_STEP_MS..=MAX_STEP_MS).contains(step_ms)).count();
        let lag_ms = steps_ms.filter(|step_ms| is_possible_downtime(*step_ms)).min();
        let lag_ms = lag_ms.or(self.error_ms.filter(|error_ms| *error_ms > 0));
        let member_count = members.offsets_ms.len() - if lag_ms.is_none() { members.lost_count } else { 0 };
        let time_offset_ms = self.get_time_ms(monotonic_ms).map_or(0, |time_ms| time_ms as i64 - monotonic_ms as i64);
        // A slow clock agrees with a time that lacks a short downtime.
        let is_agreed = agreeing_count * 2 >= member_count.max(1) && !members.is_step_undecided(time_offset_ms);
        if self.is_time_confirmed() || is_agreed {
            (self.source, self.has_partial_step) = (Source::Median, false);
            self.synchronization_end_ms = monotonic_ms + SYNCHRONIZATION_PERIOD_MS;
        } else {
            self.possible_lag_ms = lag_ms;
            self.has_heard_limiting_clock |= agreeing_count > 0;
        }
    }

    /// Returns a copy for other threads. It omits the stored time, which every write changes and no reader needs.
    pub(super) fn copy_for_readers(&self) -> Self {
        Self { stored_ms: 0, ..*self }
    }

    /// Returns the time to store with the next write, or alone once the stored one is old.
    pub(super) fn take_time_to_store(&mut self, has_write: bool, monotonic_ms: u64) -> Option<u64> {
        let interval_ms = if has_write { 1 } else { STORE_INTERVAL_MS };
        let time_ms = self.get_time_ms(monotonic_ms).filter(|time_ms| *time_ms >= self.stored_ms + interval_ms)?;
        self.stored_ms = time_ms;
        Some(time_ms)
    }
}

fn is_possible_downtime(step_ms: i64) -> bool {
    (MAX_STEP_MS + 1..=MAX_PLAUSIBLE_DOWNTIME_MS).contains(&step_ms)
}
