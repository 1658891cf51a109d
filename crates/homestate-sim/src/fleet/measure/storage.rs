//! Storage amplification: stored bytes divided by the logical size of what is stored.

use super::{HouseholdLog, Sample};
use crate::fleet::workload::Metric;

/// The allowance for one household in the denominator.
const HOUSEHOLD_BYTES: f64 = 1e6;

#[derive(Clone, Copy, Debug)]
pub struct StorageObservation {
    pub device_index: usize,
    pub time_s: f64,
    pub stored_bytes: u64,
}

impl HouseholdLog {
    /// Returns this household's term in the denominator of a server that stores it.
    pub fn compute_cloud_logical_bytes(&self, time_s: f64) -> f64 {
        self.ledger.compute_current_bytes(&self.get_cloud_versions(time_s)) + HOUSEHOLD_BYTES
    }
}

pub fn append_samples(log: &HouseholdLog, samples: &mut Vec<Sample>) {
    for &StorageObservation { device_index, time_s, stored_bytes } in &log.storage {
        let device = &log.devices[device_index];
        let Some(snapshot) = device.get_snapshot(time_s) else { continue };
        let logical_bytes = log.ledger.compute_current_bytes(&snapshot.visible)
            + log.ledger.compute_unsent_bytes(&snapshot.visible, &log.get_cloud_versions(time_s))
            + log.list_held_actions(device_index, time_s).map(|action| action.upload_bytes).sum::<f64>()
            + HOUSEHOLD_BYTES;
        samples.push(
            Sample::new(Metric::StorageAmplification, time_s, stored_bytes as f64, logical_bytes).with_device(device),
        );
    }
}
