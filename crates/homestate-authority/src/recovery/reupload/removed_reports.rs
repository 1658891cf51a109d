//! Undoes the outcome reports that the log took from a device before a store reported that device's removal.

use std::collections::BTreeMap;

use homestate_core::{
    DeviceId, Result, Version,
    batch::WriteHeader,
    contract::{ActionId, ActionRecord},
    system,
};
use rustc_hash::FxHashSet;

use crate::{
    overlay::Overlay,
    reverted_reports::{ReportVersions, infer_previous_record},
};

#[derive(Debug, Default)]
pub(super) struct RemovedReports {
    report_versions: BTreeMap<ActionId, ReportVersions>,
    /// The other versions that those supersede.
    replaced_versions: FxHashSet<Version>,
    /// The merged values of `replaced_versions`.
    previous_records: BTreeMap<ActionId, ActionRecord>,
    /// For the actions of which no upload has such a value.
    inferred_records: BTreeMap<ActionId, ActionRecord>,
}

impl RemovedReports {
    /// Call it, in log order, with each put of an action's record that the removal's log had not accepted.
    pub fn add_write(&mut self, header: &WriteHeader<'_>, value: &[u8], removed_devices: &[DeviceId]) {
        let Some(id) = ActionId::parse_key(header.key) else { return };
        let is_author_removed = removed_devices.contains(&header.device);
        if is_author_removed || self.report_versions.contains_key(&id) {
            let versions = self.report_versions.entry(id.clone()).or_default();
            if versions.add_write(&id, header, value, is_author_removed).is_some() {
                self.replaced_versions.extend(header.supersedes.iter().filter(|old| !versions.contains(**old)));
                let inferred = infer_previous_record(value, removed_devices.contains(&id.device));
                self.inferred_records.extend(inferred.map(|record| (id, record)));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.replaced_versions.is_empty() && self.inferred_records.is_empty()
    }

    pub fn is_replaced(&self, version: Version) -> bool {
        self.replaced_versions.contains(&version)
    }

    /// Call it with the value of each version that [`Self::is_replaced`] accepts.
    pub fn add_replaced_value(&mut self, key: &str, value: &[u8]) {
        if let (Some(id), Ok(record)) = (ActionId::parse_key(key), system::decode_value::<ActionRecord>(value)) {
            let merged = self.previous_records.remove(&id).into_iter().fold(record, ActionRecord::merge);
            self.inferred_records.remove(&id);
            self.previous_records.insert(id, merged);
        }
    }

    /// Reverts up to `max_count` reports, as far as the round has room. Returns whether none is left.
    pub fn run_step(&mut self, overlay: &mut Overlay<'_>, max_count: usize) -> Result<bool> {
        self.previous_records.append(&mut self.inferred_records);
        for _ in 0..max_count {
            let Some((id, record)) = overlay.has_capacity().then(|| self.previous_records.pop_first()).flatten() else {
                break;
            };
            self.report_versions.remove(&id).unwrap_or_default().revert(overlay, &id, record)?;
        }
        Ok(self.previous_records.is_empty())
    }
}
