//! Stages the [reports of leaves](homestate_core::restore::LeafReportPart) as private items, which take no effect yet.
//!
//! A leaf continues its report in each session until it has reloaded. Only the writes that are new are stored.

use homestate_core::{
    DeviceId, Error, Position, Principal, Result, Role,
    batch::{Batch, Operation},
    enrollment,
    knowledge::VersionVector,
    membership::DeviceRecord,
    restore::{LeafReportPart, ReportExtent, SkippedWrites, StagedLeaves, SupersededWrites},
    sync::get_seen,
    system::{self, SystemKey, SystemValue},
    view::ItemView,
    wire::Message,
};
use serde::{Deserialize, Serialize};

use crate::{overlay::Overlay, round::Evaluator, session::Session};

const REPORT_PREFIX: &str = SystemKey::LeafReport.get_prefix();

/// What is stored of one leaf's report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct StagedReport {
    pub principal: Principal,
    pub batch_count: u64,
    /// The last version of each actor that the leaf has reported. It outlasts the merge, until the next restore.
    last_versions: VersionVector,
    /// A session has sent its last part, and the report has changed since the last merge.
    is_complete: bool,
    /// It outlasts the merge, for the leaves that report after an override.
    pub superseded: SupersededWrites,
    /// See [`LeafReportPart::End`]. It is a trailer, which the reports of release 0.4.0 lack.
    #[serde(skip)]
    pub extent: Option<ReportExtent>,
    /// Present if this is only the end of a report, which another store of the device has followed with its own before the merge.
    /// The device's report has the batches of both. It follows `extent` in the trailer.
    #[serde(skip)]
    replaced_position: Option<Position>,
}

impl SystemValue for StagedReport {
    fn append_trailer(&self, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.extend(self.extent.as_ref().map(postcard::to_stdvec).transpose()?.unwrap_or_default());
        bytes.extend(self.replaced_position.as_ref().map(postcard::to_stdvec).transpose()?.unwrap_or_default());
        Ok(())
    }

    fn decode_current(document: &[u8]) -> Result<Self> {
        let (report, trailer): (Self, _) = postcard::take_from_bytes(document)?;
        if trailer.is_empty() {
            return Ok(report);
        }
        let (extent, trailer) = postcard::take_from_bytes(trailer)?;
        let replaced_position = (!trailer.is_empty()).then(|| postcard::from_bytes(trailer)).transpose()?;
        Ok(Self { extent: Some(extent), replaced_position, ..report })
    }
}

impl StagedReport {
    fn load(overlay: &mut Overlay<'_>, device: DeviceId) -> Result<Option<Self>> {
        system::read_first_value(overlay, &format!("{REPORT_PREFIX}{device}"))
    }

    pub fn list_all(overlay: &mut Overlay<'_>) -> Result<Vec<Self>> {
        let items = overlay.list_items(REPORT_PREFIX, None, usize::MAX)?;
        items.iter().flat_map(|item| item.iter_values()).map(|value| system::decode_value(value)).collect()
    }

    fn build_key(&self) -> String {
        let suffix = self.replaced_position.map(|position| format!("/{position}")).unwrap_or_default();
        format!("{REPORT_PREFIX}{}{suffix}", self.principal.device)
    }

    fn build_batch_key(&self, index: u64) -> String {
        format!("{}{}/{index}", SystemKey::StagedWrites.get_prefix(), self.principal.device)
    }

    fn store(&self, overlay: &mut Overlay<'_>) -> Result<()> {
        overlay.replace_authority_only_item(&self.build_key(), Some(system::encode_value(self)?))
    }

    /// Takes the last part. An intact store's end that awaits its merge stays in effect, because it may be another store's.
    fn record_end(
        &mut self,
        overlay: &mut Overlay<'_>,
        superseded: SupersededWrites,
        extent: Option<ReportExtent>,
    ) -> Result<()> {
        if self.is_complete && self.extent.is_some() {
            if extent.is_none() {
                return Ok(());
            }
            if (&self.superseded, &self.extent) != (&superseded, &extent) {
                let (batch_count, last_versions) = Default::default();
                let replaced_position = Some(overlay.get_head_position());
                Self { batch_count, last_versions, replaced_position, ..self.clone() }.store(overlay)?;
            }
        }
        self.is_complete |= self.batch_count > 0 || (extent.is_some() && self.superseded != superseded);
        (self.superseded, self.extent) = (superseded, extent);
        Ok(())
    }

    /// Reports whether a merge has anything to take from this report.
    pub fn is_ready(&self) -> bool {
        self.is_complete
    }

    pub fn read_batch(&self, overlay: &mut Overlay<'_>, index: u64) -> Result<Batch> {
        let key = self.build_batch_key(index);
        system::read_first_value(overlay, &key)?.ok_or_else(|| Error::Storage(format!("the item {key:?} is missing")))
    }

    pub fn delete_batches(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        for index in 0..std::mem::take(&mut self.batch_count) {
            overlay.replace_authority_only_item(&self.build_batch_key(index), None)?;
        }
        self.is_complete = false;
        match self.replaced_position {
            Some(_) => overlay.replace_authority_only_item(&self.build_key(), None),
            None => self.store(overlay),
        }
    }
}

/// Returns the versions that the leaf `device` need not report again.
pub(crate) fn read_report_progress(overlay: &mut Overlay<'_>, device: DeviceId) -> Result<VersionVector> {
    Ok(StagedReport::load(overlay, device)?.map(|report| report.last_versions).unwrap_or_default())
}

/// Call it when a restore begins, which may have lost writes that a leaf has received since its merged report.
pub(super) fn reset_report_progress(overlay: &mut Overlay<'_>) -> Result<()> {
    for mut report in StagedReport::list_all(overlay)? {
        if report.batch_count == 0 && !std::mem::take(&mut report.last_versions).is_empty() {
            report.store(overlay)?;
        }
    }
    Ok(())
}

/// Deletes the reports of the leaves that `is_selected` accepts. No session may be in the middle of one.
pub(crate) fn discard_leaf_reports(overlay: &mut Overlay<'_>, is_selected: impl Fn(DeviceId) -> bool) -> Result<()> {
    for mut report in StagedReport::list_all(overlay)?.into_iter().filter(|report| is_selected(report.principal.device))
    {
        report.delete_batches(overlay)?;
        overlay.replace_authority_only_item(&report.build_key(), None)?;
    }
    Ok(())
}

impl Evaluator<'_> {
    /// After the last part the session's `Hello` is evaluated again.
    pub(crate) fn stage_leaf_report(&mut self, session: &mut Session, part: LeafReportPart) -> Result<()> {
        let principal = session.principal.clone();
        let stored = StagedReport::load(&mut self.overlay, principal.device)?;
        let mut report = stored.clone().unwrap_or_else(|| {
            let (batch_count, last_versions, is_complete, superseded, extent) = Default::default();
            StagedReport {
                principal,
                batch_count,
                last_versions,
                is_complete,
                superseded,
                extent,
                replaced_position: None,
            }
        });
        match part {
            LeafReportPart::Writes(batch) => {
                self.upload_bytes += batch.get_encoded_bytes();
                self.stage_batch(&mut report, batch)?;
                session.queue_keepalive();
            }
            LeafReportPart::End { superseded, extent } => {
                superseded.decode_sequences()?;
                report.record_end(&mut self.overlay, superseded, extent)?;
                let device = report.principal.device;
                self.overlay.run_transaction(DeviceId::CLOUD, |overlay| StagedLeaves::add_device(overlay, device))?;
                session.has_leaf_report = true;
                session
                    .deferred_hello
                    .take()
                    .into_iter()
                    .for_each(|hello| session.inbox.push_front(Message::Hello(*hello)));
            }
        }
        if stored.as_ref() == Some(&report) { Ok(()) } else { report.store(&mut self.overlay) }
    }

    /// These take effect at once, because they decide which reports the staged writes wait for.
    fn merge_device_records(&mut self, batch: &Batch) -> Result<()> {
        let mut records = Vec::<DeviceRecord>::new();
        batch.visit_writes(|entry, value| {
            if entry.header.operation == Operation::Put && entry.header.key.starts_with(DeviceRecord::KEY_PREFIX) {
                records.push(system::decode_value(value)?);
            }
            Ok::<_, Error>(())
        })?;
        if records.is_empty() {
            return Ok(());
        }
        self.run_step(&Principal::for_cloud(Role::Owner), |context| {
            records.into_iter().try_for_each(|record| enrollment::merge_reported_device(context, record))
        })?;
        // A lost removal is not final, because its device may have the only copy of a write.
        self.record_removals(&[])
    }

    fn stage_batch(&mut self, report: &mut StagedReport, batch: Batch) -> Result<()> {
        batch.validate()?;
        self.merge_device_records(&batch)?;
        let (overlay, mut new_indexes) = (&mut self.overlay, Vec::new());
        let (seen, skipped) =
            (get_seen(overlay, &batch.versions.iter_last_versions().collect())?, SkippedWrites::load(overlay)?);
        for entry in batch.iter_entries().filter(|entry| !report.last_versions.contains(entry.header.version)) {
            if !seen.contains(entry.header.version) || skipped.lacks_copy(overlay, &entry.header)? {
                new_indexes.push(entry.index);
            }
        }
        report.last_versions.extend(batch.versions.iter_last_versions());
        let Some(batch) = batch.filter(|entry| new_indexes.binary_search(&entry.index).is_ok())? else { return Ok(()) };
        // The leaf is blocked until its report is complete, and so is every other leaf.
        if let Some(error) = self.find_reupload_refusal(&batch, |_| Ok(true))? {
            return Err(error);
        }
        let key = report.build_batch_key(report.batch_count);
        self.overlay.replace_authority_only_item(&key, Some(system::encode_value(&batch)?))?;
        report.batch_count += 1;
        Ok(())
    }
}
