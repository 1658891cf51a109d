//! Each test builds the observations by hand and compares a metric with its definition.

use homestate_core::ActorId;

use super::*;
use crate::fleet::workload::tests::STORM;

/// 1 MB/s in each direction, so 1,000 bytes take 1 ms.
const LINK: LinkProfile =
    LinkProfile { round_trip_ms: 100.0, download_mbit_s: 8.0, upload_mbit_s: 8.0, loss_share: 0.0 };

fn create_version(actor: u64, sequence: u64) -> Version {
    Version { actor: ActorId(actor), sequence }
}

/// The array holds the sequences of actors 0 and 1.
fn create_vector(sequences: [u64; 2]) -> VersionVector {
    [create_version(0, sequences[0]), create_version(1, sequences[1])].into_iter().collect()
}

fn create_snapshot(time_s: f64, visible: [u64; 2], confirmed: [u64; 2], byte_count: u64) -> Snapshot {
    let (visible, confirmed, is_connected) = (create_vector(visible), create_vector(confirmed), byte_count > 0);
    Snapshot { time_s, visible, confirmed, is_connected, is_caught_up: is_connected, byte_counts: [byte_count; 2] }
}

/// A put of 1,936 bytes has 1,000 required bytes.
fn record_write(ledger: &mut Ledger, version: Version, key_index: u32, value_bytes: u32, supersedes: &[Version]) {
    ledger.record_write(LedgerWrite { version, key_index, value_bytes, compression_ratio: 2.0 }, supersedes);
}

/// Device 0 is online and has written 20 items. Device 1 has written 10 and reconnects at 10 s.
fn create_log() -> HouseholdLog {
    let mut log = HouseholdLog { devices: vec![DeviceLog::new(DeviceKind::Phone, LINK); 2], ..HouseholdLog::default() };
    for (actor, count) in [(0, 20), (1, 10)] {
        (1..=count).for_each(|sequence| {
            record_write(&mut log.ledger, create_version(actor, sequence), (actor * 100 + sequence) as u32, 1936, &[])
        });
    }
    log.devices[0].snapshots.push(create_snapshot(-1.0, [20, 0], [20, 0], 1));
    log.devices[1].snapshots.push(create_snapshot(-1.0, [0, 10], [0, 0], 0));
    log.devices[1].outages.push([f64::NEG_INFINITY, 10.0]);
    log.devices[1]
        .restorations
        .push(Restoration { snapshot: create_snapshot(10.0, [0, 10], [0, 0], 0), is_bootstrap: false });
    log
}

/// Rounds to three decimals.
fn list_values(log: &HouseholdLog, metric: Metric) -> Vec<f64> {
    let (samples, _) = log.compute_samples(&Workload::parse(STORM).unwrap());
    samples
        .iter()
        .filter(|sample| sample.metric == metric)
        .map(|sample| (sample.get_value() * 1e3).round() / 1e3)
        .collect()
}

fn create_action(device_index: usize, submitted_s: f64, decided_s: f64) -> ActionLog {
    ActionLog { device_index, is_gate_sample: true, submitted_s, decided_s, upload_bytes: 1000.0 }
}

#[test]
fn required_bytes_count_current_values_conflicts_and_deletions_of_held_items() {
    let mut ledger = Ledger::default();
    record_write(&mut ledger, create_version(0, 1), 0, 1936, &[]);
    record_write(&mut ledger, create_version(0, 2), 1, 1936, &[]);
    record_write(&mut ledger, create_version(0, 3), 0, 1936, &[create_version(0, 1)]);
    record_write(&mut ledger, create_version(1, 1), 0, 1936, &[create_version(0, 1)]);
    record_write(&mut ledger, create_version(0, 4), 1, 0, &[create_version(0, 2)]);
    let compute = |receiver| ledger.compute_required_bytes(&create_vector([4, 1]), &create_vector(receiver));
    assert_eq!([[0, 0], [2, 0], [4, 0], [4, 1]].map(compute), [2000.0, 2032.0, 1000.0, 0.0]);
}

#[test]
fn a_reconnect_ends_with_its_last_condition_and_subtracts_the_link_minimum() {
    let mut log = create_log();
    log.devices[1]
        .snapshots
        .extend([create_snapshot(10.5, [20, 10], [20, 0], 1), create_snapshot(10.6, [20, 10], [20, 10], 38_000)]);
    log.devices[1].loss_stalls.push([10.1, 10.2]);
    // 600 ms, minus 4 round trips, one loss and 30,000 bytes.
    assert_eq!(list_values(&log, Metric::ReconnectExcessMs), [70.0]);
    assert_eq!(list_values(&log, Metric::DownloadAmplification), [1.357]);
    log.actions.push(create_action(1, f64::NEG_INFINITY, 11.0));
    assert_eq!(list_values(&log, Metric::ReconnectExcessMs), [469.0]);
    assert_eq!(list_values(&log, Metric::HeldDecisionExcessMs), [489.0]);
}

#[test]
fn a_held_action_keeps_a_reconnect_incomplete() {
    let mut log = create_log();
    log.devices[1].snapshots.push(create_snapshot(10.6, [20, 10], [20, 10], 1));
    log.actions.push(create_action(1, 5.0, f64::INFINITY));
    assert_eq!(list_values(&log, Metric::ReconnectExcessMs), [f64::INFINITY]);
    assert_eq!(list_values(&log, Metric::ReconnectIncompleteShare), [1.0]);
}

#[test]
fn an_interrupted_reconnect_continues_without_its_scripted_outage() {
    let mut log = create_log();
    let device = &mut log.devices[1];
    device.outages.push([10.2, 20.0]);
    device.restorations.push(Restoration { snapshot: create_snapshot(20.0, [0, 10], [0, 0], 5), is_bootstrap: false });
    device.snapshots.push(create_snapshot(20.5, [20, 10], [20, 10], 9));
    assert_eq!(list_values(&log, Metric::ReconnectExcessMs), [270.0]);
}

#[test]
fn gate_and_propagation_count_only_online_devices() {
    let mut log = create_log();
    log.devices[1]
        .snapshots
        .extend([create_snapshot(10.6, [20, 10], [20, 10], 1), create_snapshot(30.125, [22, 10], [22, 10], 2)]);
    log.actions.extend([create_action(0, 5.0, 5.105), create_action(1, 10.1, 10.5)]);
    log.saves.extend([(5.0, 21), (30.0, 22)].map(|(time_s, sequence)| SaveLog {
        device_index: 0,
        time_s,
        version: create_version(0, sequence),
    }));
    assert_eq!(list_values(&log, Metric::GateExcessMs), [4.0]);
    assert_eq!(list_values(&log, Metric::PropagationExcessMs), [25.0]);
}

#[test]
fn an_escrow_update_ends_when_online_devices_hold_what_is_not_reserved() {
    let mut log = create_log();
    let create_sample = |time_s, local_share| BudgetSample {
        time_s,
        budget_index: 0,
        local_share,
        cumulative_spend: 0,
        limit: 1000,
        escrow_cap: 300,
        period_spend: 0,
        period_end_s: 1e6,
        shares: vec![local_share, 100],
    };
    log.devices[0].budgets.extend([create_sample(-1.0, 100), create_sample(4.2, 150), create_sample(5.5, 200)]);
    log.escrow_updates.push(EscrowUpdate { time_s: 4.0, targets: vec![300, 0], is_measured: true });
    assert_eq!(list_values(&log, Metric::EscrowUpdateExcessMs), [1200.0]);
    assert_eq!(list_values(&log, Metric::EscrowCoverage)[0], 0.75);
}

#[test]
fn the_phases_of_a_reconnect_are_those_of_its_last_connection() {
    let mut log = create_log();
    let create_connection = |times_s, relayed_s| ConnectionLog { times_s, server_index: Some(2), relayed_s };
    // The second connection is relayed only after the reconnect, and the third begins after it.
    log.devices[1].connections = vec![
        create_connection([10.0, 10.25, 10.5], Some(10.75)),
        create_connection([12.0, 12.25, 12.5], Some(20.0)),
        create_connection([30.0, 30.25, 30.5], Some(31.0)),
    ];
    log.devices[1].snapshots.extend([
        create_snapshot(13.0, [0, 10], [0, 0], 100),
        create_snapshot(14.0, [0, 10], [0, 10], 200),
        create_snapshot(16.0, [20, 10], [20, 10], 300),
    ]);
    let (_, traces) = log.compute_samples(&Workload::parse(STORM).unwrap());
    let [trace] = traces[..] else { panic!("expected one trace, found {traces:?}") };
    let durations_s: [f64; PHASES.len()] = std::array::from_fn(|index| trace.get_duration_s(index));
    assert_eq!(durations_s, [2.0, 0.25, 0.25, 0.5, 1.0, 0.0, 2.0]);
    assert_eq!((trace.byte_counts, trace.is_relayed), ([10_000, 20_000], false));
}
