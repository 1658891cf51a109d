//! The metrics of a reconnect: from the restoration of a link until the device has exchanged what
//! it and the cloud held then, and knows the decision of every action that it held.

use homestate_core::knowledge::VersionVector;

use super::{DeviceLog, HouseholdLog, ReconnectTrace, Restoration, Sample, contains_all, measure_overlap};
use crate::fleet::{link::Direction, workload::Metric};

const MINIMUM_ROUND_TRIP_COUNT: f64 = 4.0;
/// The allowance for one session in the denominator of an amplification.
const SESSION_BYTES: f64 = 8000.0;

pub struct Reconnect<'a> {
    pub device_index: usize,
    /// From the restoration to the completion.
    pub interval: [f64; 2],
    restoration: &'a Restoration,
    is_first: bool,
    /// More than 1 if the reconnect was interrupted and continued.
    session_count: usize,
    cloud: VersionVector,
    last_decision_s: Option<f64>,
}

/// Returns the reconnects that began in the measured phase, in order of their start.
pub fn find_reconnects(log: &HouseholdLog, measured_duration_s: f64) -> Vec<Reconnect<'_>> {
    let mut reconnects = Vec::<Reconnect>::new();
    for (device_index, device) in log.devices.iter().enumerate() {
        for (index, restoration) in device.restorations.iter().enumerate() {
            let start = &restoration.snapshot;
            if let Some(previous) =
                reconnects.last_mut().filter(|previous| index > 0 && start.time_s < previous.interval[1])
            {
                previous.session_count += 1;
                continue;
            }
            if start.time_s >= measured_duration_s {
                break;
            }
            let cloud = log.get_cloud_versions(start.time_s);
            let exchanged_s = device.find_time(start.time_s, |snapshot| {
                let has_new_session = snapshot.is_connected && snapshot.byte_counts[1] > start.byte_counts[1];
                has_new_session
                    && contains_all(&snapshot.confirmed, &start.visible)
                    && contains_all(&snapshot.visible, &cloud)
            });
            let last_decision_s =
                log.list_held_actions(device_index, start.time_s).map(|action| action.decided_s).reduce(f64::max);
            let interval = [start.time_s, exchanged_s.max(last_decision_s.unwrap_or(0.0))];
            reconnects.push(Reconnect {
                device_index,
                interval,
                restoration,
                is_first: index == 0,
                session_count: 1,
                cloud,
                last_decision_s,
            });
        }
    }
    reconnects.sort_by(|left, right| left.interval[0].total_cmp(&right.interval[0]));
    reconnects
}

impl Reconnect<'_> {
    /// Every phase but the first is one of the last connection that began before the reconnect ended.
    fn trace_phases(&self, device: &DeviceLog) -> ReconnectTrace {
        let ([start_s, end_s], start) = (self.interval, &self.restoration.snapshot);
        let connection = device.connections.iter().rfind(|entry| (start_s..end_s).contains(&entry.times_s[0]));
        let [dialed_s, connected_s, secured_s] = connection.map_or([start_s; 3], |connection| connection.times_s);
        let welcomed_s = device.find_time(secured_s, |snapshot| snapshot.is_connected);
        let uploaded_s = device.find_time(start_s, |snapshot| contains_all(&snapshot.confirmed, &start.visible));
        let decided_s = self.last_decision_s.unwrap_or(start_s);
        let mut previous_s = start_s;
        let ends_s = [dialed_s, connected_s, secured_s, welcomed_s, uploaded_s, decided_s, end_s].map(|time_s| {
            previous_s = time_s.max(previous_s).min(end_s);
            previous_s as f32
        });
        ReconnectTrace {
            start_s: start_s as f32,
            ends_s,
            server_index: connection.and_then(|connection| connection.server_index),
            is_relayed: connection.and_then(|connection| connection.relayed_s).is_some_and(|time_s| time_s <= end_s),
            ..ReconnectTrace::default()
        }
    }
}

/// Also returns the phases of each reconnect.
pub fn append_samples(
    log: &HouseholdLog,
    reconnects: &[Reconnect],
    measured_duration_s: f64,
    samples: &mut Vec<Sample>,
) -> Vec<ReconnectTrace> {
    let mut traces = Vec::new();
    // The writes that an earlier reconnect's upload amplification has counted.
    let mut counted = VersionVector::default();
    for reconnect in reconnects {
        let (device, start) = (&log.devices[reconnect.device_index], &reconnect.restoration.snapshot);
        let [start_s, end_s] = reconnect.interval;
        let action_bytes: f64 =
            log.list_held_actions(reconnect.device_index, start_s).map(|action| action.upload_bytes).sum();
        let upload_bytes = log.ledger.compute_required_bytes(&start.visible, &reconnect.cloud) + action_bytes;
        let download_bytes = log.ledger.compute_required_bytes(&reconnect.cloud, &start.visible);
        counted.extend(reconnect.cloud.iter());
        let unique_upload_bytes = log.ledger.compute_required_bytes(&start.visible, &counted) + action_bytes;
        counted.extend(start.visible.iter());

        let create_latency = |metric, end_s: f64, transfer_s: f64| {
            // The drain moves the device to a faster link, so the slow link's time ends there.
            let transfer_s =
                if end_s > measured_duration_s { transfer_s.min(measured_duration_s - start_s) } else { transfer_s };
            let scripted_s = measure_overlap(device.loss_stalls.iter().chain(&device.outages), [start_s, end_s]);
            let minimum_s = MINIMUM_ROUND_TRIP_COUNT * device.link.get_round_trip_s() + transfer_s + scripted_s;
            Sample::for_latency(metric, [start_s, end_s], minimum_s)
        };
        let mut push = |sample: Sample| samples.push(sample.with_device(device));
        let upload_s = device.link.get_transfer_s(Direction::Upload, upload_bytes);
        let download_s = device.link.get_transfer_s(Direction::Download, download_bytes);
        let metric =
            if reconnect.restoration.is_bootstrap { Metric::BootstrapExcessMs } else { Metric::ReconnectExcessMs };
        let latency = create_latency(metric, end_s, upload_s + download_s);
        push(latency);
        traces.push(ReconnectTrace {
            minimum_s: if end_s.is_finite() { (end_s - start_s - latency.get_value() / 1e3) as f32 } else { 0.0 },
            byte_counts: [unique_upload_bytes as u32, download_bytes as u32],
            ..reconnect.trace_phases(device)
        });
        if let Some(decided_s) = reconnect.last_decision_s {
            push(create_latency(Metric::HeldDecisionExcessMs, decided_s, upload_s));
        }
        if reconnect.is_first && !reconnect.restoration.is_bootstrap {
            push(Sample::new(Metric::ReconnectIncompleteShare, start_s, f64::from(end_s > measured_duration_s), 1.0));
        }

        let end_counts = device.get_snapshot(end_s).map_or(start.byte_counts, |snapshot| snapshot.byte_counts);
        let [sent, received] = [0, 1].map(|index| end_counts[index].saturating_sub(start.byte_counts[index]) as f64);
        let allowance_bytes = SESSION_BYTES * reconnect.session_count as f64;
        push(Sample::new(Metric::UploadAmplification, start_s, sent, unique_upload_bytes + allowance_bytes));
        push(Sample::new(Metric::DownloadAmplification, start_s, received, download_bytes + allowance_bytes));
        if upload_bytes + download_bytes == 0.0 && reconnect.session_count == 1 {
            push(Sample::new(Metric::EmptySessionBytes, start_s, sent + received, 1.0));
        }
    }
    traces
}
