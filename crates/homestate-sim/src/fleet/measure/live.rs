//! The metrics of devices that are online and caught up: gate latency, propagation and recovery.

use super::{HouseholdLog, Sample, measure_overlap, reconnect::Reconnect};
use crate::fleet::{link::Direction, workload::Metric};

pub fn append_samples(
    log: &HouseholdLog,
    reconnects: &[Reconnect],
    cloud_outages: &[[f64; 2]],
    samples: &mut Vec<Sample>,
) {
    // Only the script takes a device offline: one whose server has failed still counts as online.
    let is_online = |device_index: usize, interval: [f64; 2]| {
        let is_reconnecting = |reconnect: &Reconnect| {
            reconnect.device_index == device_index
                && (reconnect.interval[0]..reconnect.interval[1]).contains(&interval[0])
        };
        !log.devices[device_index].has_outage_in(interval) && !reconnects.iter().any(is_reconnecting)
    };

    for action in log.actions.iter().filter(|action| action.is_gate_sample && action.submitted_s >= 0.0) {
        let (device, interval) = (&log.devices[action.device_index], [action.submitted_s, action.decided_s]);
        if is_online(action.device_index, interval) {
            let backlog_bytes = device.get_snapshot(action.submitted_s).map_or(0.0, |snapshot| {
                log.ledger.compute_required_bytes(&snapshot.visible, &log.get_cloud_versions(action.submitted_s))
            });
            let upload_s = device.link.get_transfer_s(Direction::Upload, action.upload_bytes + backlog_bytes);
            let minimum_s = device.link.get_round_trip_s() + upload_s + measure_overlap(&device.loss_stalls, interval);
            samples.push(Sample::for_latency(Metric::GateExcessMs, interval, minimum_s).with_device(device));
        }
    }

    for save in &log.saves {
        let writer = &log.devices[save.device_index];
        for (reader_index, reader) in log.devices.iter().enumerate().filter(|&(index, _)| index != save.device_index) {
            let interval =
                [save.time_s, reader.find_time(save.time_s, |snapshot| snapshot.visible.contains(save.version))];
            if !reader.is_leaf && is_online(save.device_index, interval) && is_online(reader_index, interval) {
                let delay_s = (writer.link.get_round_trip_s() + reader.link.get_round_trip_s()) / 2.0;
                let loss_s = measure_overlap(writer.loss_stalls.iter().chain(&reader.loss_stalls), interval);
                samples.push(
                    Sample::for_latency(Metric::PropagationExcessMs, interval, delay_s + loss_s).with_device(reader),
                );
            }
        }
    }

    for &[stop_s, restart_s] in cloud_outages {
        for device in &log.devices {
            let restart_counts = device.get_snapshot(restart_s).map_or([0; 2], |snapshot| snapshot.byte_counts);
            let caught_up_s = device
                .find_time(restart_s, |snapshot| snapshot.is_caught_up && snapshot.byte_counts[1] > restart_counts[1]);
            if !device.has_outage_in([stop_s, caught_up_s]) {
                samples.push(
                    Sample::new(Metric::ServiceRecoveryS, restart_s, caught_up_s - restart_s, 1.0).with_device(device),
                );
            }
        }
    }
}
