//! Undoes the outcome reports that the log took from a device before a store reported that device's removal.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::{
    DeviceId, Result, Version,
    authority::{ingest::revert_reports, overlay::Overlay},
    batch::WriteHeader,
    contract::{ActionId, ActionRecord},
    system,
};

#[derive(Debug, Default)]
pub(super) struct RemovedReports {
    /// The versions of action records that have a report and follow their device's removal.
    report_versions: FxHashSet<Version>,
    /// The other versions that those supersede.
    replaced_versions: FxHashSet<Version>,
    /// The merged values of `replaced_versions`.
    previous_records: BTreeMap<ActionId, ActionRecord>,
}

impl RemovedReports {
    /// Call it, in log order, with each put of an action's record that follows the removal of its device.
    pub fn add_write(&mut self, header: &WriteHeader<'_>, value: &[u8]) {
        let has_report = |record: ActionRecord| record.get_commit().is_some_and(|commit| commit.report_hash.is_some());
        if system::decode_value(value).is_ok_and(has_report) {
            self.report_versions.insert(header.version);
            self.replaced_versions.extend(header.supersedes.iter().filter(|old| !self.report_versions.contains(old)));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.replaced_versions.is_empty()
    }

    pub fn is_replaced(&self, version: Version) -> bool {
        self.replaced_versions.contains(&version)
    }

    /// Call it with the value of each version that [`Self::is_replaced`] accepts.
    pub fn add_replaced_value(&mut self, key: &str, value: &[u8]) {
        if let (Some(id), Ok(record)) = (ActionId::parse_key(key), system::decode_value::<ActionRecord>(value)) {
            let merged = self.previous_records.remove(&id).into_iter().fold(record, ActionRecord::merge);
            self.previous_records.insert(id, merged);
        }
    }

    /// Reverts up to `max_count` reports, as far as the round has room. Returns whether none is left.
    pub fn run_step(
        &mut self,
        overlay: &mut Overlay<'_>,
        removed_devices: &[DeviceId],
        max_count: usize,
    ) -> Result<bool> {
        for _ in 0..max_count {
            let Some((id, record)) = overlay.has_room().then(|| self.previous_records.pop_first()).flatten() else {
                break;
            };
            revert_reports(overlay, &id, record, removed_devices)?;
        }
        Ok(self.previous_records.is_empty())
    }
}
