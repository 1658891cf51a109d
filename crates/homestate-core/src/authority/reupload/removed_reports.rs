//! Undoes the outcome reports that the log took from a device before a store reported that device's removal.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::{
    Result, Version,
    authority::{overlay::Overlay, reverted_reports::ReportVersions},
    batch::WriteHeader,
    contract::{ActionId, ActionRecord},
    system,
};

#[derive(Debug, Default)]
pub(super) struct RemovedReports {
    report_versions: BTreeMap<ActionId, ReportVersions>,
    /// The other versions that those supersede.
    replaced_versions: FxHashSet<Version>,
    /// The merged values of `replaced_versions`.
    previous_records: BTreeMap<ActionId, ActionRecord>,
}

impl RemovedReports {
    /// Call it, in log order, with each put of an action's record that the removal's log had not accepted.
    pub fn add_write(&mut self, header: &WriteHeader<'_>, value: &[u8], is_author_removed: bool) {
        let Some(id) = ActionId::parse_key(header.key) else { return };
        if is_author_removed || self.report_versions.contains_key(&id) {
            let versions = self.report_versions.entry(id).or_default();
            if versions.add_write(header, value, is_author_removed) {
                self.replaced_versions.extend(header.supersedes.iter().filter(|old| !versions.contains(**old)));
            }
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
    pub fn run_step(&mut self, overlay: &mut Overlay<'_>, max_count: usize) -> Result<bool> {
        for _ in 0..max_count {
            let Some((id, record)) = overlay.has_room().then(|| self.previous_records.pop_first()).flatten() else {
                break;
            };
            self.report_versions.remove(&id).unwrap_or_default().revert(overlay, &id, record)?;
        }
        Ok(self.previous_records.is_empty())
    }
}
