//! Escrow coverage, and the time that an update of the target shares takes to reach the devices.

use serde::{Deserialize, Serialize};

use super::{HouseholdLog, Sample};
use crate::fleet::workload::Metric;

const MINIMUM_ROUND_TRIP_COUNT: f64 = 3.0;

/// One budget as one device showed it, recorded whenever the device's state changes.
#[derive(Clone, Debug)]
pub struct BudgetSample {
    pub time_s: f64,
    pub budget_index: usize,
    pub local_share: u64,
    /// What this device has spent from its share since it was added.
    pub cumulative_spend: u64,
    pub limit: u64,
    pub escrow_cap: u64,
    pub period_spend: u64,
    pub period_end_s: f64,
    /// The outstanding share of each device, by device index.
    pub shares: Vec<u64>,
}

/// A re-split, a revocation or a rollover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EscrowUpdate {
    /// Negative infinity for an update during setup.
    pub time_s: f64,
    /// The requested share of each budget, by device index. A device that is not listed has 0.
    pub targets: Vec<u64>,
    /// False for the updates that are part of a device's replacement.
    pub is_measured: bool,
}

/// One budget at one time, over a set of online devices.
struct Allocation {
    held: u64,
    safely_available: u64,
    has_excess_share: bool,
}

fn find_sample(log: &HouseholdLog, device_index: usize, budget_index: usize, time_s: f64) -> Option<&BudgetSample> {
    let mut samples = log.devices[device_index].budgets.iter().filter(|sample| sample.budget_index == budget_index);
    samples.rfind(|sample| sample.time_s <= time_s)
}

fn compute_allocation(log: &HouseholdLog, online: &[usize], budget_index: usize, time_s: f64) -> Option<Allocation> {
    let update = log.escrow_updates.iter().rfind(|update| update.time_s <= time_s)?;
    let mut allocation = Allocation { held: 0, safely_available: 0, has_excess_share: false };
    let mut unreserved = u64::MAX;
    for &device_index in online {
        let sample = find_sample(log, device_index, budget_index, time_s)?;
        let earlier = find_sample(log, device_index, budget_index, update.time_s.max(0.0));
        let spend = sample.cumulative_spend.saturating_sub(earlier.map_or(0, |earlier| earlier.cumulative_spend));
        let target = update.targets.get(device_index).copied().unwrap_or(0);
        allocation.held += sample.local_share;
        allocation.safely_available += target.saturating_sub(spend);
        allocation.has_excess_share |= sample.local_share > target;
        let period_spend = if time_s < sample.period_end_s { sample.period_spend } else { 0 };
        let reserved: u64 =
            sample.shares.iter().enumerate().filter(|(index, _)| !online.contains(index)).map(|(_, share)| share).sum();
        unreserved =
            unreserved.min(sample.limit.saturating_sub(period_spend).min(sample.escrow_cap).saturating_sub(reserved));
    }
    allocation.safely_available = allocation.safely_available.min(unreserved);
    Some(allocation)
}

fn list_online_devices(log: &HouseholdLog, interval: [f64; 2]) -> Vec<usize> {
    (0..log.devices.len()).filter(|&index| !log.devices[index].has_outage_in(interval)).collect()
}

pub fn append_samples(log: &HouseholdLog, coverage_times: &[f64], samples: &mut Vec<Sample>) {
    let budget_samples = || log.devices.iter().flat_map(|device| &device.budgets);
    let budget_indexes = 0..budget_samples().map(|sample| sample.budget_index + 1).max().unwrap_or(0);
    if budget_indexes.is_empty() {
        return;
    }
    for (&time_s, budget_index) in
        coverage_times.iter().flat_map(|time_s| budget_indexes.clone().map(move |index| (time_s, index)))
    {
        if let Some(allocation) =
            compute_allocation(log, &list_online_devices(log, [time_s, time_s]), budget_index, time_s)
        {
            let (held, available) =
                if allocation.safely_available == 0 { (1, 1) } else { (allocation.held, allocation.safely_available) };
            samples.push(Sample::new(Metric::EscrowCoverage, time_s, held as f64, available as f64));
        }
    }

    for start_s in log
        .escrow_updates
        .iter()
        .filter(|update| update.is_measured)
        .map(|update| update.time_s)
        .filter(|&time_s| time_s >= 0.0)
    {
        let is_settled = |&time_s: &f64| {
            let online = list_online_devices(log, [start_s, time_s]);
            // Each device's share may be rounded down by one minor unit.
            let is_complete = |allocation: Allocation| {
                !allocation.has_excess_share && allocation.held + online.len() as u64 >= allocation.safely_available
            };
            budget_indexes.clone().all(|index| compute_allocation(log, &online, index, time_s).is_some_and(is_complete))
        };
        let mut times: Vec<f64> =
            budget_samples().map(|sample| sample.time_s).filter(|&time_s| time_s > start_s).chain([start_s]).collect();
        times.sort_by(f64::total_cmp);
        let interval = [start_s, times.into_iter().find(is_settled).unwrap_or(f64::INFINITY)];
        let round_trips =
            list_online_devices(log, interval).into_iter().map(|index| log.devices[index].link.get_round_trip_s());
        if let Some(round_trip_s) = round_trips.reduce(f64::max) {
            samples.push(Sample::for_latency(
                Metric::EscrowUpdateExcessMs,
                interval,
                MINIMUM_ROUND_TRIP_COUNT * round_trip_s,
            ));
        }
    }
}
