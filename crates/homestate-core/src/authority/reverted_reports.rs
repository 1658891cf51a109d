//! Undoes the outcome reports of removed devices, also where another device has copied one by rewriting the record.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::overlay::Overlay;
use crate::{
    DeviceId, Error, Result, Version,
    batch::WriteHeader,
    contract::{self, ActionId, ActionRecord, ContentHash},
    system,
};

/// Holds the [`ReportVersions`] of an action, because a copy may be uploaded after the revert.
const REVERTED_PREFIX: &str = "\0reverted/";

/// The versions of one action's record that have a removed device's report, each with that report's hash.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ReportVersions(BTreeMap<Version, ContentHash>);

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

    /// Call it with the writes of the record in causal order. Returns whether this one has such a report.
    pub fn add_write(&mut self, header: &WriteHeader<'_>, value: &[u8], is_author_removed: bool) -> bool {
        let record = system::decode_value::<ActionRecord>(value).ok();
        let Some(hash) = record.and_then(|record| record.get_commit()?.report_hash) else { return false };
        let has_report = is_author_removed || header.supersedes.iter().any(|old| self.0.get(old) == Some(&hash));
        self.0.extend(has_report.then_some((header.version, hash)));
        has_report
    }

    /// Undoes what these versions have changed since `previous_record`.
    pub fn revert(self, overlay: &mut Overlay<'_>, id: &ActionId, previous_record: ActionRecord) -> Result<()> {
        let versions = self.merge(Self::load(overlay, id)?);
        ignore_invalid_item(overlay.run_transaction(DeviceId::CLOUD, |overlay| match previous_record.revert_reports(
            overlay,
            id,
            |version| versions.contains(version),
        )? {
            true => system::write_value(overlay, &id.build_key(REVERTED_PREFIX), &versions),
            false => Ok(()),
        }))
    }
}

/// The reports of removed devices in one uploaded batch.
#[derive(Default)]
pub(super) struct UploadedReports {
    versions: BTreeMap<ActionId, ReportVersions>,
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
        if removed_devices.is_empty() || !is_author_removed && header.supersedes.is_empty() {
            return Ok(());
        }
        let Some(id) = ActionId::parse_key(header.key) else { return Ok(()) };
        let mut versions = self.versions.remove(&id).map_or_else(|| ReportVersions::load(overlay, &id), Ok)?;
        if versions.add_write(header, value, is_author_removed) {
            let record = ignore_invalid_item(contract::get_record(overlay, &id))?;
            self.previous_records.extend(record.map(|record| (id.clone(), record)));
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
