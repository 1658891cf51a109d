//! Expands a workload into the script of each household. A plan depends only on the seed and the
//! household's index, so every worker derives its share without communication.

use rand::{Rng as _, seq::SliceRandom};
use serde::{Deserialize, Serialize};

use super::{
    random::{Rng, derive_rng, draw_normal, draw_truncated_exponential, draw_uniform},
    workload::{Arrival, Cohort, DeviceKind, Offline, PeerSync, Workload, is_selected},
};

pub const DAY_S: f64 = 86_400.0;
const MAX_RATE_MULTIPLIER: f64 = 30.0;
/// The store's files and lock, the rollback guard and the connection, with some reserve.
const DESCRIPTORS_PER_DEVICE: f64 = 8.0;
/// The connection, and a reserve for hedged dials.
const DESCRIPTORS_PER_LIGHT_DEVICE: f64 = 1.25;

#[derive(Clone, Debug, PartialEq)]
pub struct HouseholdPlan {
    pub index: usize,
    pub cohort_index: usize,
    pub rate_multiplier: f64,
    pub is_light: bool,
    pub devices: Vec<DevicePlan>,
    /// In time order.
    pub events: Vec<PlannedEvent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DevicePlan {
    pub kind: DeviceKind,
    /// In time order, and disjoint.
    pub outages: Vec<Outage>,
    /// The kind of device that this one synchronizes with during an outage.
    pub peer_kind: Option<DeviceKind>,
}

/// A time in which a device cannot reach the cloud.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub start_s: f64,
    /// Infinite if the link returns in the drain.
    pub end_s: f64,
    pub is_silent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedEvent {
    pub time_s: f64,
    /// Index into `Workload::events`.
    pub event_index: usize,
}

impl DevicePlan {
    pub fn create_online(kind: DeviceKind) -> Self {
        Self { kind, outages: Vec::new(), peer_kind: None }
    }

    pub fn is_offline_at(&self, time_s: f64) -> bool {
        self.outages.iter().any(|outage| outage.start_s <= time_s && time_s < outage.end_s)
    }
}

impl HouseholdPlan {
    fn estimate_descriptor_count(&self) -> f64 {
        self.devices.len() as f64 * if self.is_light { DESCRIPTORS_PER_LIGHT_DEVICE } else { DESCRIPTORS_PER_DEVICE }
    }

    pub fn has_outage(&self) -> bool {
        self.devices.iter().any(|device| !device.outages.is_empty())
    }
}

/// Returns one worker's households. Those with outages and those without get separate workers where
/// possible, so that the devices of a storm do not delay online devices in the same process.
pub fn assign_households(plans: &[HouseholdPlan], worker_index: usize, worker_count: usize) -> Vec<&HouseholdPlan> {
    let online_count = plans.iter().filter(|plan| !plan.has_outage()).count();
    if worker_count < 2 || online_count == 0 || online_count == plans.len() {
        return plans.iter().skip(worker_index).step_by(worker_count).collect();
    }
    let online_worker_count =
        ((worker_count * online_count + plans.len() / 2) / plans.len()).clamp(1, worker_count - 1);
    // The two kinds of worker alternate, so that each machine gets some of both.
    let count_online_before = |index: usize| index * online_worker_count / worker_count;
    let online_rank = count_online_before(worker_index);
    let is_online = count_online_before(worker_index + 1) > online_rank;
    let (rank, count) = if is_online {
        (online_rank, online_worker_count)
    } else {
        (worker_index - online_rank, worker_count - online_worker_count)
    };
    plans.iter().filter(|plan| plan.has_outage() != is_online).skip(rank).step_by(count).collect()
}

/// Returns the lowest worker count from `min_count` on at which no worker has more than
/// `descriptor_limit` descriptors, or one worker for each household.
pub fn count_workers(plans: &[HouseholdPlan], min_count: usize, descriptor_limit: usize) -> usize {
    let count_descriptors = |plans: Vec<&HouseholdPlan>| {
        plans.into_iter().map(HouseholdPlan::estimate_descriptor_count).sum::<f64>() as usize
    };
    let is_enough = |&count: &usize| {
        (0..count).all(|index| count_descriptors(assign_households(plans, index, count)) <= descriptor_limit)
    };
    let first_count = count_descriptors(plans.iter().collect()).div_ceil(descriptor_limit.max(1)).max(min_count);
    (first_count..plans.len()).find(is_enough).unwrap_or(plans.len())
}

pub fn plan_households(workload: &Workload) -> Vec<HouseholdPlan> {
    let mut plans = Vec::new();
    for (cohort_index, cohort) in workload.cohorts.iter().enumerate() {
        let first_index = plans.len();
        for rate_multiplier in draw_rate_multipliers(workload.seed, cohort, first_index) {
            let kinds = cohort.devices.iter().flat_map(|(&kind, &count)| std::iter::repeat_n(kind, count));
            let devices = kinds.map(DevicePlan::create_online).collect();
            plans.push(HouseholdPlan {
                index: plans.len(),
                cohort_index,
                rate_multiplier,
                is_light: workload.light_devices.is_some(),
                devices,
                events: Vec::new(),
            });
        }
        if let Some(light) = &workload.light_devices {
            let cohorts = Some(vec![cohort.name.clone()]);
            let indexes = select_households(workload, &plans, &cohorts, light.production_share, "production");
            indexes.into_iter().for_each(|index| plans[index].is_light = false);
        }
    }
    for (offline_index, offline) in workload.offline.iter().enumerate() {
        let purpose = format!("offline {offline_index}");
        for index in select_households(workload, &plans, &offline.cohorts, offline.household_share, &purpose) {
            let rng = &mut derive_rng(workload.seed, &purpose, index as u64);
            plan_outages(rng, offline, workload.run.measured_duration_s, &mut plans[index].devices);
        }
    }
    for (event_index, event) in workload.events.iter().enumerate() {
        let purpose = format!("event {event_index}");
        let first_s = event.at_s.or(event.at_day.map(|day| day * DAY_S)).unwrap_or(0.0);
        let repeat = |time_s: &f64| (event.repeat_days > 0.0).then_some(time_s + event.repeat_days * DAY_S);
        // An event of the history repeats only within the history.
        let end_s = if first_s < 0.0 { 0.0 } else { workload.run.measured_duration_s };
        let start_times = std::iter::successors(Some(first_s), repeat).take_while(|&time_s| time_s < end_s);
        for index in select_households(workload, &plans, &event.cohorts, event.household_share, &purpose) {
            let rng = &mut derive_rng(workload.seed, &purpose, index as u64);
            for start_s in start_times.clone() {
                let time_s = draw_uniform(rng, [start_s, (start_s + event.duration_s).min(end_s)]);
                plans[index].events.push(PlannedEvent { time_s, event_index });
            }
        }
    }
    plans.iter_mut().for_each(|plan| plan.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s)));
    plans
}

/// Returns the virtual times of the history's synchronizations after the preload. The last is 0.
pub fn plan_sync_times(workload: &Workload) -> Vec<f64> {
    let history_s = workload.run.history_days * DAY_S;
    let interval_s = Some(workload.run.history_sync_interval_hours * 3600.0).filter(|&interval_s| interval_s > 0.0);
    let step_count = interval_s.map_or(1, |interval_s| (history_s / interval_s).ceil() as usize).max(1);
    (1..step_count).map(|step| step as f64 * interval_s.unwrap_or(0.0) - history_s).chain([0.0]).collect()
}

fn draw_rate_multipliers(seed: u64, cohort: &Cohort, first_index: usize) -> Vec<f64> {
    let draw = |index| draw_normal(&mut derive_rng(seed, "rate", index as u64), cohort.rate_sigma).exp();
    let draws: Vec<f64> =
        (first_index..first_index + cohort.household_count).map(|index| draw(index).min(MAX_RATE_MULTIPLIER)).collect();
    let mean = draws.iter().sum::<f64>() / draws.len() as f64;
    draws.into_iter().map(|draw| draw / mean).collect()
}

/// Selects exactly `share` of the matching households, rounded up.
fn select_households(
    workload: &Workload,
    plans: &[HouseholdPlan],
    cohorts: &Option<Vec<String>>,
    share: f64,
    purpose: &str,
) -> Vec<usize> {
    let matching = plans.iter().filter(|plan| is_selected(cohorts, &workload.cohorts[plan.cohort_index].name));
    let mut indexes: Vec<usize> = matching.map(|plan| plan.index).collect();
    indexes.shuffle(&mut derive_rng(workload.seed, purpose, u64::MAX));
    indexes.truncate((indexes.len() as f64 * share - 1e-9).ceil() as usize);
    indexes
}

/// Applies one `offline` table to a household. A device keeps the first table that selects it.
fn plan_outages(rng: &mut Rng, offline: &Offline, measured_duration_s: f64, devices: &mut [DevicePlan]) {
    let draw_reconnect_s = |rng: &mut Rng| match (&offline.reconnect_window_s[..], offline.arrival) {
        (&[low, high], Arrival::Uniform) => draw_uniform(rng, [low, high]),
        (&[low, high], Arrival::Exponential) => draw_truncated_exponential(rng, [low, high]),
        _ => f64::INFINITY,
    };
    let household_reconnect_s = draw_reconnect_s(rng);
    let selected = devices
        .iter_mut()
        .filter(|device| device.outages.is_empty() && is_selected(&offline.device_kinds, &device.kind));
    for device in selected {
        device.peer_kind = match offline.peer_sync {
            PeerSync::None => None,
            PeerSync::Hub => Some(DeviceKind::Hub),
            PeerSync::Phone => Some(DeviceKind::Phone),
        };
        let start_s = -draw_uniform(rng, offline.offline_days) * DAY_S;
        let mut end_s = match offline.household_spread_s {
            Some(spread_s) => household_reconnect_s + draw_uniform(rng, [0.0, spread_s]),
            None => draw_reconnect_s(rng),
        };
        device.outages.push(Outage { start_s, end_s, is_silent: false });
        while let Some(cycle) = offline.cycle {
            let start_s = end_s + draw_uniform(rng, cycle.online_s.get_range());
            if start_s >= measured_duration_s {
                break;
            }
            end_s = start_s + draw_uniform(rng, cycle.offline_s.get_range());
            device.outages.push(Outage { start_s, end_s, is_silent: rng.random_bool(offline.silent_disconnect_share) });
        }
        for outage in device.outages.iter_mut().filter(|outage| outage.end_s >= measured_duration_s) {
            outage.end_s = f64::INFINITY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::workload::tests::STORM;

    #[test]
    fn storm_has_12000_offline_devices_and_a_mean_rate_of_one() {
        let workload = Workload::parse(STORM).unwrap();
        let plans = plan_households(&workload);
        let count_offline =
            |time_s| plans.iter().flat_map(|plan| &plan.devices).filter(|device| device.is_offline_at(time_s)).count();
        assert_eq!([-3.0 * DAY_S, 19.9, 90.0].map(count_offline), [12_000, 12_000, 0]);
        assert!((plans.iter().map(|plan| plan.rate_multiplier).sum::<f64>() - 4000.0).abs() < 1e-6);
        assert_eq!(plans, plan_households(&workload));
        assert_eq!(plan_sync_times(&workload).len(), 9);
    }

    #[test]
    fn every_household_has_one_worker() {
        let plans = plan_households(&Workload::parse(STORM).unwrap());
        for worker_count in [1, 2, 7, 10] {
            let shares: Vec<_> =
                (0..worker_count).map(|index| assign_households(&plans, index, worker_count)).collect();
            let mut indexes: Vec<usize> = shares.iter().flatten().map(|plan| plan.index).collect();
            indexes.sort();
            assert!(indexes.into_iter().eq(0..4000));
            let is_uniform =
                |share: &Vec<&HouseholdPlan>| share.iter().all(|plan| plan.has_outage() == share[0].has_outage());
            assert!(worker_count == 1 || shares.iter().all(is_uniform));
        }
    }

    #[test]
    fn worker_count_covers_the_fuller_kind_of_worker() {
        // Two workers would get the 12,000 offline devices and the 8,000 online ones.
        let plans = plan_households(&Workload::parse(STORM).unwrap());
        assert_eq!(count_workers(&plans, 1, 80_000), 3);
        assert_eq!(count_workers(&plans, 7, 80_000), 7);
    }

    #[test]
    fn history_events_repeat_in_the_selected_share_of_households() {
        let event = "[[events]]\nkind = 'add_device'\nat_day = -3\nrepeat_days = 1\nhousehold_share = 0.25\ncohorts = ['online']";
        let plans = plan_households(&Workload::parse(&format!("{STORM}\n{event}")).unwrap());
        let event_counts: Vec<usize> = plans.iter().map(|plan| plan.events.len()).filter(|&count| count > 0).collect();
        assert_eq!(event_counts, [3; 400]);
    }
}
