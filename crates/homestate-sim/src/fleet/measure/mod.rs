//! What a worker observes of one household, and the metrics that follow from it.
//!
//! The measured phase only appends observations. Every metric is computed afterwards by pure
//! functions, so measuring adds almost no work while latencies are being measured. Times are seconds
//! from the start of the measured phase, and infinite for something that never happened.

mod escrow;
mod ledger;
mod live;
mod reconnect;
mod storage;
#[cfg(test)]
mod tests;
mod trace;

pub use escrow::{BudgetSample, EscrowUpdate};
use homestate_core::{Version, knowledge::VersionVector};
pub use ledger::{Ledger, LedgerWrite};
use serde::{Deserialize, Serialize};
pub use storage::StorageObservation;
pub use trace::{ConnectionLog, PHASES, ReconnectTrace};

use super::{
    schedule::list_coverage_times,
    workload::{DeviceKind, LinkProfile, Metric, Workload},
};

/// The required bytes of one declared read.
pub const READ_BYTES: f64 = 40.0;
/// The `start_s` of a sample that was taken after verification.
pub const AFTER_VERIFICATION_S: f64 = f64::INFINITY;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub metric: Metric,
    /// `None` for a sample of the servers.
    pub cohort_index: Option<usize>,
    pub household_index: Option<usize>,
    pub device_kind: Option<DeviceKind>,
    /// The sample is of light devices.
    pub is_light: bool,
    pub start_s: f64,
    pub numerator: f64,
    /// 1 unless the metric is a ratio.
    pub denominator: f64,
    /// The latency before the link's minimum was subtracted.
    pub raw_ms: Option<f64>,
}

impl Sample {
    pub fn new(metric: Metric, start_s: f64, numerator: f64, denominator: f64) -> Self {
        Self {
            metric,
            cohort_index: None,
            household_index: None,
            device_kind: None,
            is_light: false,
            start_s,
            numerator,
            denominator,
            raw_ms: None,
        }
    }

    fn for_latency(metric: Metric, [start_s, end_s]: [f64; 2], minimum_s: f64) -> Self {
        let raw_s = end_s - start_s;
        let excess_s = if raw_s.is_finite() { raw_s - minimum_s } else { f64::INFINITY };
        Self { raw_ms: Some(raw_s * 1e3), ..Self::new(metric, start_s, excess_s * 1e3, 1.0) }
    }

    fn with_device(self, device: &DeviceLog) -> Self {
        Self { device_kind: Some(device.kind), ..self }
    }

    pub fn get_value(&self) -> f64 {
        self.numerator / self.denominator
    }
}

/// A device's progress, recorded whenever it changes.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub time_s: f64,
    pub visible: VersionVector,
    /// The writes that the device knows the cloud to have replicated.
    pub confirmed: VersionVector,
    pub is_connected: bool,
    pub is_caught_up: bool,
    /// Cumulative, and indexed by `Direction`.
    pub byte_counts: [u64; 2],
}

/// The return of a device's link or power.
#[derive(Clone, Debug)]
pub struct Restoration {
    /// Its time is the scheduled time.
    pub snapshot: Snapshot,
    pub is_bootstrap: bool,
}

#[derive(Clone, Debug)]
pub struct DeviceLog {
    pub kind: DeviceKind,
    /// It gives no samples of propagation, because most writes never reach it.
    pub is_leaf: bool,
    pub link: LinkProfile,
    /// In time order. The first is from before 0 s, unless the device was added later.
    pub snapshots: Vec<Snapshot>,
    pub restorations: Vec<Restoration>,
    /// In time order. Only light devices record them.
    pub connections: Vec<ConnectionLog>,
    /// The scripted intervals in which the device was offline, powered off or not enrolled.
    pub outages: Vec<[f64; 2]>,
    pub loss_stalls: Vec<[f64; 2]>,
    pub budgets: Vec<BudgetSample>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActionLog {
    pub device_index: usize,
    /// The action is `fresh` and was not refused by the device itself.
    pub is_gate_sample: bool,
    /// The scheduled time; negative infinity for an action of the history.
    pub submitted_s: f64,
    pub decided_s: f64,
    /// The required bytes of its declared reads and its writes.
    pub upload_bytes: f64,
}

#[derive(Clone, Debug)]
pub struct SaveLog {
    pub device_index: usize,
    pub time_s: f64,
    pub version: Version,
}

#[derive(Debug, Default)]
pub struct HouseholdLog {
    pub ledger: Ledger,
    pub devices: Vec<DeviceLog>,
    pub actions: Vec<ActionLog>,
    /// The writes of the measured phase.
    pub saves: Vec<SaveLog>,
    pub escrow_updates: Vec<EscrowUpdate>,
    pub storage: Vec<StorageObservation>,
}

impl HouseholdLog {
    pub fn compute_samples(&self, workload: &Workload) -> (Vec<Sample>, Vec<ReconnectTrace>) {
        let measured_duration_s = workload.run.measured_duration_s;
        let mut samples = Vec::new();
        let reconnects = reconnect::find_reconnects(self, measured_duration_s);
        let traces = reconnect::append_samples(self, &reconnects, measured_duration_s, &mut samples);
        live::append_samples(self, &reconnects, &workload.list_cloud_outages(), &mut samples);
        escrow::append_samples(self, &list_coverage_times(workload), &mut samples);
        storage::append_samples(self, &mut samples);
        (samples, traces)
    }

    /// Returns the writes that the cloud held at `time_s`: those whose confirmation reached any
    /// device no later than one link delay afterwards.
    fn get_cloud_versions(&self, time_s: f64) -> VersionVector {
        let snapshots =
            self.devices.iter().filter_map(|device| device.get_snapshot(time_s + device.link.get_round_trip_s() / 2.0));
        snapshots.flat_map(|snapshot| snapshot.confirmed.iter()).collect()
    }

    fn list_held_actions(&self, device_index: usize, time_s: f64) -> impl Iterator<Item = &ActionLog> + Clone {
        self.actions.iter().filter(move |action| {
            action.device_index == device_index && action.submitted_s < time_s && time_s < action.decided_s
        })
    }
}

impl DeviceLog {
    pub fn new(kind: DeviceKind, link: LinkProfile) -> Self {
        Self {
            kind,
            is_leaf: false,
            link,
            snapshots: Vec::new(),
            restorations: Vec::new(),
            connections: Vec::new(),
            outages: Vec::new(),
            loss_stalls: Vec::new(),
            budgets: Vec::new(),
        }
    }

    /// Returns the last snapshot at or before `time_s`.
    fn get_snapshot(&self, time_s: f64) -> Option<&Snapshot> {
        self.snapshots[..self.snapshots.partition_point(|snapshot| snapshot.time_s <= time_s)].last()
    }

    /// Returns the time of the first snapshot from `start_s` on that satisfies `predicate`.
    fn find_time(&self, start_s: f64, predicate: impl Fn(&Snapshot) -> bool) -> f64 {
        let later = &self.snapshots[self.snapshots.partition_point(|snapshot| snapshot.time_s < start_s)..];
        later.iter().find(|snapshot| predicate(snapshot)).map_or(f64::INFINITY, |snapshot| snapshot.time_s)
    }

    fn has_outage_in(&self, [start_s, end_s]: [f64; 2]) -> bool {
        self.outages.iter().any(|&[low, high]| low <= end_s && start_s < high)
    }
}

/// Returns the length of the part of `window` that the union of `intervals` covers.
fn measure_overlap<'a>(intervals: impl IntoIterator<Item = &'a [f64; 2]>, [start_s, end_s]: [f64; 2]) -> f64 {
    let mut overlapping: Vec<[f64; 2]> =
        intervals.into_iter().copied().filter(|&[low, high]| low < end_s && start_s < high).collect();
    overlapping.sort_by(|left, right| left[0].total_cmp(&right[0]));
    let (mut covered_until_s, mut overlap_s) = (start_s, 0.0);
    for [low, high] in overlapping {
        overlap_s += (high.min(end_s) - low.max(covered_until_s)).max(0.0);
        covered_until_s = covered_until_s.max(high);
    }
    overlap_s
}

pub fn contains_all(vector: &VersionVector, other: &VersionVector) -> bool {
    other.iter().all(|version| vector.contains(version))
}
