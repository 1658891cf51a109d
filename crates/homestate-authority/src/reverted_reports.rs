//! Undoes the outcomes that removed devices record, also where another device has copied one by rewriting the record.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    DeviceId, Error, Result, Version,
    batch::WriteHeader,
    contract::{self, ActionId, ActionRecord, UntrustedResult},
    system::{self, SystemKey},
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::overlay::Overlay;

/// Holds the [`ReportVersions`] of an action, because a copy may be uploaded after the revert.
const REVERTED_PREFIX: &str = SystemKey::RevertedReport.get_prefix();

/// The versions of one action's record that have a result from a removed device.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ReportVersions(BTreeMap<Version, UntrustedResult>);

impl system::SystemValue for ReportVersions {}

impl ReportVersions {
    pub fn load(overlay: &mut Overlay<'_>, id: &ActionId) -> Result<Self> {
        let stored = system::read_value(overlay, &id.build_key(REVERTED_PREFIX), Self::merge);
        Ok(ignore_invalid_item(stored)?.unwrap_or_default())
    }

    fn merge(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    pub fn contains(&self, version: Version) -> bool {
        self.0.contains_key(&version)
    }

    /// Call it with the writes of the record of `id` in causal order. Returns what this one has from a removed device.
    pub fn add_write(
        &mut self,
        id: &ActionId,
        header: &WriteHeader<'_>,
        value: &[u8],
        is_author_removed: bool,
    ) -> Option<UntrustedResult> {
        let record = system::decode_value::<ActionRecord>(value).ok()?;
        let commit = record.get_commit()?;
        let own = UntrustedResult::from_commit(commit, header.device == id.device).filter(|_| is_author_removed);
        let inherited = header.supersedes.iter().filter_map(|old| self.0.get(old)?.find_remainder(commit));
        let untrusted = own.or_else(|| inherited.max())?;
        self.0.insert(header.version, untrusted);
        Some(untrusted)
    }

    /// Undoes what these versions have changed since `previous_record`.
    pub fn revert(self, overlay: &mut Overlay<'_>, id: &ActionId, previous_record: ActionRecord) -> Result<()> {
        let versions = self.merge(Self::load(overlay, id)?);
        ignore_invalid_item(overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            match UntrustedResult::revert_record(overlay, id, previous_record, |version| {
                versions.0.get(&version).copied()
            })? {
                true => system::write_value(overlay, &id.build_key(REVERTED_PREFIX), &versions),
                false => Ok(()),
            }
        }))
    }
}

/// Derives the record before a report from the `value` that has the report, because an upload may omit superseded writes.
pub(super) fn infer_previous_record(value: &[u8], is_submitter_removed: bool) -> Option<ActionRecord> {
    let mut record = system::decode_value::<ActionRecord>(value).ok()?;
    record.get_commit_mut()?.clear_report(is_submitter_removed).then_some(record)
}

/// A batch's writes of one action's record that have no report of a removed device.
#[derive(Default)]
struct AllowedWrites {
    live_records: Vec<(Version, ActionRecord)>,
    superseded_versions: BTreeSet<Version>,
}

impl AllowedWrites {
    fn add_write(&mut self, header: &WriteHeader<'_>, value: &[u8]) {
        let Ok(record) = system::decode_value(value) else { return };
        self.live_records.retain(|(version, _)| !header.supersedes.contains(version));
        self.live_records.push((header.version, record));
        self.superseded_versions.extend(&header.supersedes);
    }

    /// Returns the decided record that `overlay` would have after only these writes.
    fn compute_record(&self, overlay: &mut Overlay<'_>, id: &ActionId) -> Result<Option<ActionRecord>> {
        let versions = overlay.get_item(&id.build_key(contract::ACTION_PREFIX))?.get_version_ids();
        let is_superseded = !versions.is_empty() && versions.iter().all(|old| self.superseded_versions.contains(old));
        let stored = contract::get_record(overlay, id)?.filter(|_| !is_superseded);
        let records = stored.into_iter().chain(self.live_records.iter().map(|(_, record)| record.clone()));
        Ok(ActionRecord::merge_in_order(records).filter(|record| !record.is_held()))
    }
}

/// The reports of removed devices in one uploaded batch.
#[derive(Default)]
pub(super) struct UploadedReports {
    versions: BTreeMap<ActionId, ReportVersions>,
    allowed_writes: BTreeMap<ActionId, AllowedWrites>,
    previous_records: BTreeMap<ActionId, ActionRecord>,
}

impl UploadedReports {
    /// Call it with each system write of the batch, before `overlay` has the batch.
    pub fn add_write(
        &mut self,
        overlay: &mut Overlay<'_>,
        header: &WriteHeader<'_>,
        value: &[u8],
        removed_devices: &[DeviceId],
    ) -> Result<()> {
        let is_author_removed = removed_devices.contains(&header.device);
        if removed_devices.is_empty() {
            return Ok(());
        }
        let Some(id) = ActionId::parse_key(header.key) else { return Ok(()) };
        let allowed_writes = self.allowed_writes.entry(id.clone()).or_default();
        if !is_author_removed && header.supersedes.is_empty() {
            allowed_writes.add_write(header, value);
            return Ok(());
        }
        let mut versions = self.versions.remove(&id).map_or_else(|| ReportVersions::load(overlay, &id), Ok)?;
        if let Some(untrusted) = versions.add_write(&id, header, value, is_author_removed) {
            let remainder = system::decode_value(value).ok().and_then(|record| untrusted.remove_from(record));
            allowed_writes.live_records.extend(remainder.map(|record| (header.version, record)));
            let record = ignore_invalid_item(allowed_writes.compute_record(overlay, &id))?;
            let record = record.or_else(|| infer_previous_record(value, removed_devices.contains(&id.device)));
            self.previous_records.extend(record.map(|record| (id.clone(), record)));
        } else {
            allowed_writes.add_write(header, value);
        }
        self.versions.insert(id, versions);
        Ok(())
    }

    /// Call it once `overlay` has the batch.
    pub fn revert(mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        self.previous_records
            .into_iter()
            .try_for_each(|(id, record)| self.versions.remove(&id).unwrap_or_default().revert(overlay, &id, record))
    }
}

/// In a reupload, any failure but that of the storage would repeat in each round and block the household.
fn ignore_invalid_item<T: Default>(result: Result<T>) -> Result<T> {
    result.or_else(|error| if matches!(error, Error::Storage(_)) { Err(error) } else { Ok(T::default()) })
}
