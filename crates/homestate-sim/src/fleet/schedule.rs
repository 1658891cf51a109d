//! The run's time axis, and the barriers between its phases.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::{
    plan::DAY_S,
    timer,
    workload::{Metric, Workload},
};

pub const WEEK_S: f64 = 7.0 * DAY_S;
/// Monday 2027-01-04 00:00 UTC, at which a weekly budget period starts.
const PERIOD_BOUNDARY_UNIX_S: f64 = 1_799_020_800.0;
/// With `--start-at`, setup must end this long before the start, and servers then restart.
pub const COLD_START_LEAD_S: f64 = 40.0;
/// With `--start-at`, online devices connect this long before the start.
pub const CONNECT_LEAD_S: f64 = 20.0;

/// A point at which every worker waits for the others and for the servers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Barrier {
    /// The history has reached this virtual time, and the servers' clocks may advance to it.
    History {
        time_s: f64,
    },
    /// The release gives the start time, before which the online devices connect.
    SetupDone,
    Drained,
}

pub fn read_unix_time_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0.0, |duration| duration.as_secs_f64())
}

/// Returns the virtual wall-clock time of 0 s, which puts a period boundary at `rollover_at_s`.
pub fn get_virtual_origin_s(workload: &Workload) -> f64 {
    PERIOD_BOUNDARY_UNIX_S - workload.budget.as_ref().map_or(0.0, |budget| budget.rollover_at_s.rem_euclid(WEEK_S))
}

/// Returns the period boundaries in `(after_s, through_s]`.
pub fn list_period_boundaries(workload: &Workload, after_s: f64, through_s: f64) -> Vec<f64> {
    let Some(budget) = &workload.budget else { return Vec::new() };
    let count_periods = |time_s: f64| ((time_s - budget.rollover_at_s) / WEEK_S).floor() as i64;
    (count_periods(after_s) + 1..=count_periods(through_s))
        .map(|index| budget.rollover_at_s + index as f64 * WEEK_S)
        .collect()
}

/// Virtual clocks keep running during setup, so they are set back by more than setup can take.
pub fn get_history_margin_s(workload: &Workload) -> f64 {
    workload.run.setup_timeout_s + 60.0
}

/// Returns the time that the servers' clocks show at the start of the history's step at `time_s`.
/// It is chosen so that they cross a period boundary only between two steps.
pub fn get_history_clock_s(workload: &Workload, time_s: f64) -> f64 {
    let margin_s = get_history_margin_s(workload);
    list_period_boundaries(workload, time_s - margin_s, time_s).first().unwrap_or(&time_s) - margin_s
}

/// Returns the times at which a gauge is sampled, from the windows of the criteria that use it.
pub fn list_gauge_times(workload: &Workload, metric: Metric) -> Vec<f64> {
    let windows = workload
        .criteria
        .iter()
        .filter(|criterion| criterion.metric == metric)
        .filter_map(|criterion| criterion.window_s);
    let mut times: Vec<f64> = windows.flat_map(|[low, high]| [low, (low + high) / 2.0, high]).collect();
    times.retain(|time_s| (0.0..=workload.run.measured_duration_s).contains(time_s));
    times.sort_by(f64::total_cmp);
    times.dedup();
    times
}

/// Coverage is sampled every 5 s and in the windows of its criteria.
pub fn list_coverage_times(workload: &Workload) -> Vec<f64> {
    let mut times = list_gauge_times(workload, Metric::EscrowCoverage);
    let periodic_times =
        (0..).map(|index| f64::from(index) * 5.0).take_while(|&time_s| time_s < workload.run.measured_duration_s);
    times.extend(periodic_times.filter(|time_s| !times.contains(time_s)).collect::<Vec<_>>());
    times
}

/// Converts between instants and seconds from the start of the measured phase.
#[derive(Clone, Copy, Debug)]
pub struct Timeline {
    anchor: Instant,
    anchor_s: f64,
}

impl Timeline {
    pub fn start_at(start_unix_s: f64) -> Self {
        Self { anchor: Instant::now(), anchor_s: read_unix_time_s() - start_unix_s }
    }

    pub fn get_time_s(&self) -> f64 {
        self.convert_instant(Instant::now())
    }

    pub fn convert_instant(&self, instant: Instant) -> f64 {
        self.anchor_s + instant.duration_since(self.anchor).as_secs_f64()
            - self.anchor.duration_since(instant).as_secs_f64()
    }

    /// A time before the timeline's creation gives the instant of that.
    pub fn get_instant(&self, time_s: f64) -> Instant {
        self.anchor + Duration::from_secs_f64((time_s - self.anchor_s).max(0.0))
    }

    pub fn sleep_until(&self, time_s: f64) -> timer::Sleep {
        timer::sleep_until(self.get_instant(time_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::workload::tests::STORM;

    #[test]
    fn period_boundaries_are_mondays_a_week_apart() {
        let workload = Workload::parse(STORM).unwrap();
        let boundaries = list_period_boundaries(&workload, -WEEK_S, 300_000.0);
        assert_eq!(boundaries, [300_000.0 - WEEK_S, 300_000.0]);
        // 1970-01-05 was a Monday.
        assert_eq!((get_virtual_origin_s(&workload) + boundaries[0]) % WEEK_S, 4.0 * DAY_S);
    }
}
