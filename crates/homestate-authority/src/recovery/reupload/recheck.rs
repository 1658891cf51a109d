//! Flags the writes since the restore that a reported policy or removal forbids, as if the report had preceded them.
//!
//! The values that those writes replaced come from the log, which is not compacted during a hold, or else from the
//! report. An item that has its markers gets no more, so a new leader starts the recheck again.
//!
//! An upload omits superseded writes, so after two restores a forbidden write may not name the value that it replaced.
//! That value is live on the store that reports the policy. If the policy came first, the repair retires it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use homestate_core::{
    Cursor, DeviceId, EpochId, Error, Position, Result, Version,
    batch::{Batch, Entry, Operation, WriteHeader},
    contract::{ACTION_PREFIX, POLICY_KEY, Policy, StoredPolicy},
    delegation::{Delegation, DelegationScope},
    item::{Item, LiveVersion},
    membership,
    record::{Positions, Record},
    restore::RestoreState,
    system::{self, is_system_key},
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    ReportMerge, Reupload,
    accepted::AcceptedWrites,
    later_rules::{LaterRules, Principals, ReturnedPuts, has_rule_after},
    lost_markers::DamagedReport,
    removed_reports::RemovedReports,
    report_merge::read_step_records,
    upload,
};
use crate::{markers::record_rule_markers, overlay::Overlay};

/// One step looks up at most this many items.
const MAX_STEP_ITEMS: usize = 1024;

/// Each is one scan of the log, or of a batch of the upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pass {
    FindForbiddenWrites,
    ExcludeSupersededValues,
    CopyValues,
    CopyUploadedValues { batch_index: u64 },
}

#[derive(Debug)]
pub(super) struct Recheck {
    /// The upload has brought `policy` and `removed_devices`. Otherwise they are those that its device has not seen.
    is_reported: bool,
    is_held: bool,
    /// It applies until the scan passes a later one.
    policy: Option<StoredPolicy>,
    removed_devices: Vec<DeviceId>,
    principals: Principals,
    scope: DelegationScope,
    reupload: Reupload,
    /// The batches of `reupload` that may have replaced values. It is 0 unless what is live on the device may return.
    batch_count: u64,
    /// `None` after the last scan.
    pass: Option<Pass>,
    scanned_position: Position,
    end_position: Position,
    /// Each forbidden write, with the allowed versions that it supersedes, also through other forbidden writes.
    forbidden_writes: FxHashMap<Version, Vec<Version>>,
    /// The keys that have a live forbidden write.
    keys: BTreeSet<String>,
    /// The versions whose values must stay beside those writes.
    replaced_versions: FxHashSet<Version>,
    /// The versions of `keys` that an allowed put or delete supersedes.
    excluded_versions: FxHashSet<Version>,
    reports: RemovedReports,
    /// If present, the rules are those after the fork, each from its position on.
    later_rules: Option<LaterRules>,
    /// The removals that forbid only the writes after their positions.
    removal_positions: FxHashMap<DeviceId, Position>,
    /// Present for a damaged report: those of `keys` whose items have only forbidden versions.
    unflagged_keys: Option<BTreeSet<String>>,
    /// An earlier report has brought the rules, so only the items that got no value from it may change.
    is_repeated: bool,
}

impl Recheck {
    /// Returns `None` if no policy or removal is new to either side. A policy that is reported after the hold
    /// applies only to later writes, because the earlier ones are confirmed.
    pub fn start(overlay: &mut Overlay<'_>, reupload: &Reupload, restore: &RestoreState) -> Result<Option<Self>> {
        let mut uploaded = overlay.get_item(POLICY_KEY)?;
        uploaded.versions.retain(|live| restore.is_held() && live.position > Some(reupload.start_position));
        let policy = system::decode_item(&uploaded, StoredPolicy::merge)?;
        let removed_devices = membership::list_devices_removed_after(overlay, reupload.start_position)?;
        let is_reported = policy.is_some() || !removed_devices.is_empty();
        let (policy, removed_devices) = match is_reported || !restore.is_held() {
            true => (policy, removed_devices),
            false => AcceptedWrites::load(overlay, reupload.principal.device, restore.start_time_ms)?
                .find_unseen_rules(overlay)?,
        };
        if policy.is_none() && removed_devices.is_empty() {
            return Ok(None);
        }
        Ok(Some(Self { policy, removed_devices, ..Self::create(overlay, reupload, restore, is_reported)? }))
    }

    /// Starts the recheck that returns only the puts which [`LaterRules`] finds.
    pub fn start_for_later_rules(
        overlay: &mut Overlay<'_>,
        reupload: &Reupload,
        restore: &RestoreState,
    ) -> Result<Option<Self>> {
        if !has_rule_after(overlay, reupload.fork)? {
            return Ok(None);
        }
        // A policy up to the fork outranks an older one that a report has brought after it.
        let mut shared = overlay.get_item(POLICY_KEY)?;
        shared.versions.retain(|live| live.position <= Some(reupload.fork));
        let set_at_ms = merge_policies(&shared).unwrap_or_else(build_empty_policy).set_at_ms;
        Ok(Some(Self {
            policy: Some(StoredPolicy { set_at_ms, ..build_empty_policy() }),
            removal_positions: list_removal_positions(overlay, |position, _| position > reupload.fork)?,
            scanned_position: reupload.fork,
            batch_count: reupload.batch_count,
            later_rules: Some(LaterRules::load(overlay, reupload.start_position, restore.is_held())?),
            ..Self::create(overlay, reupload, restore, true)?
        }))
    }

    /// Starts the recheck for the rules of the lost log that another store has reported during this hold. That store may
    /// have lacked a replaced value.
    pub fn start_for_missing_values(
        overlay: &mut Overlay<'_>,
        reupload: &Reupload,
        restore: &RestoreState,
    ) -> Result<Option<Self>> {
        if !restore.is_held() {
            return Ok(None);
        }
        let positioned = AcceptedWrites::load(overlay, reupload.principal.device, restore.start_time_ms)?.positioned;
        let former = reupload.load_former_knowledge(overlay)?;
        let positions = reupload.fork.max(restore.start_position) + 1..=reupload.start_position;
        let is_repeated = |live: &LiveVersion| {
            live.position.is_some_and(|position| positions.contains(&position))
                && positioned.contains(live.version)
                && !former.as_ref().is_some_and(|former| former.is_downloaded_later(live.version))
        };
        let mut item = overlay.get_item(POLICY_KEY)?;
        item.versions.retain(is_repeated);
        let (policy, mut removed_devices) = (merge_policies(&item), Vec::new());
        for device in membership::list_removed_devices(overlay)? {
            if membership::get_device_item(overlay, device)?.versions.iter().all(is_repeated) {
                removed_devices.push(device);
            }
        }
        if policy.is_none() && removed_devices.is_empty() {
            return Ok(None);
        }
        Ok(Some(Self { policy, removed_devices, is_repeated: true, ..Self::create(overlay, reupload, restore, true)? }))
    }

    /// Starts the recheck of a damaged report's writes against the rules from before the restore that precede them.
    pub fn start_for_lost_markers(
        overlay: &mut Overlay<'_>,
        reupload: &Reupload,
        restore: &RestoreState,
    ) -> Result<Option<Self>> {
        let Some(report) = DamagedReport::load(overlay, reupload, restore)? else { return Ok(None) };
        let policy = report.find_initial_policy(overlay)?;
        Ok(Some(Self {
            policy: Some(policy.unwrap_or_else(build_empty_policy)),
            removal_positions: list_removal_positions(overlay, |position, time_ms| {
                report.has_rule(Some(position), time_ms)
            })?,
            unflagged_keys: Some(BTreeSet::new()),
            ..Self::create(overlay, reupload, restore, false)?
        }))
    }

    /// Returns a recheck without rules.
    fn create(
        overlay: &mut Overlay<'_>,
        reupload: &Reupload,
        restore: &RestoreState,
        is_reported: bool,
    ) -> Result<Self> {
        Ok(Self {
            is_reported,
            is_held: restore.is_held(),
            policy: None,
            removed_devices: Vec::new(),
            principals: Principals::load(overlay)?,
            reupload: reupload.clone(),
            batch_count: if is_reported && restore.is_held() { reupload.batch_count } else { 0 },
            scope: DelegationScope::default(),
            pass: Some(Pass::FindForbiddenWrites),
            scanned_position: if is_reported { restore.start_position } else { reupload.start_position },
            end_position: overlay.log.get_head()?.position,
            forbidden_writes: FxHashMap::default(),
            keys: BTreeSet::new(),
            replaced_versions: FxHashSet::default(),
            excluded_versions: FxHashSet::default(),
            reports: RemovedReports::default(),
            later_rules: None,
            removal_positions: FxHashMap::default(),
            unflagged_keys: None,
            is_repeated: false,
        })
    }

    pub fn into_returned_puts(self) -> ReturnedPuts {
        self.later_rules.map(LaterRules::into_returned_puts).unwrap_or_default()
    }

    /// Fills an empty round after the scan of `repair`, and returns whether it was the last.
    pub fn run_step(&mut self, overlay: &mut Overlay<'_>, report_merge: &ReportMerge) -> Result<bool> {
        let Some(pass) = self.pass else {
            return Ok(self.flag_remaining_puts(overlay)? && self.reports.run_step(overlay, MAX_STEP_ITEMS)?);
        };
        let records = match pass {
            Pass::CopyUploadedValues { batch_index } => {
                // An earlier release, or a leader whose recheck had ended, may have deleted the batch.
                let batch = upload::find_batch(overlay, self.reupload.principal.device, batch_index)?;
                let write_count = batch.as_ref().map_or(0, Batch::get_write_count);
                self.end_position = write_count as Position;
                Vec::from_iter(
                    batch.map(|batch| Record { positions: Positions::new_contiguous(1, write_count), batch }),
                )
            }
            _ => read_step_records(overlay, self.scanned_position)?,
        };
        let mut last_position = records.last().map_or(self.end_position, |record| record.positions.get_last());
        match pass {
            Pass::FindForbiddenWrites => {
                self.find_forbidden_writes(overlay, report_merge, &records)?;
                self.find_removed_reports(report_merge, &records)?;
            }
            Pass::ExcludeSupersededValues => self.exclude_superseded_values(&records),
            _ => {
                self.collect_replaced_records(&records)?;
                last_position = self.copy_values(overlay, report_merge, &records)?.unwrap_or(last_position);
            }
        }
        self.scanned_position = last_position;
        if last_position >= self.end_position {
            (self.scanned_position, self.end_position) = (0, overlay.log.get_head()?.position);
            let select_batch =
                |batch_index| (batch_index < self.batch_count).then_some(Pass::CopyUploadedValues { batch_index });
            self.pass = match pass {
                _ if self.keys.is_empty() && self.reports.is_empty() => None,
                Pass::FindForbiddenWrites => Some(Pass::ExcludeSupersededValues),
                Pass::ExcludeSupersededValues => Some(Pass::CopyValues),
                Pass::CopyValues => select_batch(0),
                Pass::CopyUploadedValues { batch_index } => select_batch(batch_index + 1),
            };
        }
        Ok(self.pass.is_none() && self.keys.is_empty() && self.reports.is_empty())
    }

    /// Ingestion has checked the reports against the removals that the uploader has not seen.
    fn find_removed_reports(&mut self, report_merge: &ReportMerge, records: &[Record]) -> Result<()> {
        let is_selected = |position, Entry { header, .. }: &Entry<'_>| {
            self.is_reported
                && !self.is_repeated
                && !self.removed_devices.is_empty()
                && position > self.scanned_position
                && header.operation == Operation::Put
                && header.key.starts_with(ACTION_PREFIX)
                // After the hold, the cloud's version has the credit and any refund.
                && (self.is_held || header.device != DeviceId::CLOUD)
                && !report_merge.was_checked_by_lost_log(header.version)
        };
        visit_values(records, is_selected, |_, header, value| {
            self.reports.add_write(header, value, &self.removed_devices);
            Ok(())
        })
    }

    fn collect_replaced_records(&mut self, records: &[Record]) -> Result<()> {
        let mut values = Vec::new();
        let is_selected = |_, entry: &Entry<'_>| self.reports.is_replaced(entry.header.version);
        visit_values(records, is_selected, |_, header, value| {
            values.push((header.key.to_owned(), value.to_vec()));
            Ok(())
        })?;
        values.iter().for_each(|(key, value)| self.reports.add_replaced_value(key, value));
        Ok(())
    }

    fn find_forbidden_writes(
        &mut self,
        overlay: &mut Overlay<'_>,
        report_merge: &ReportMerge,
        records: &[Record],
    ) -> Result<()> {
        let (after, mut policies) = (self.scanned_position, read_policies(records)?);
        let entries = records.iter().flat_map(Record::iter_entries);
        for (position, Entry { header, .. }) in entries.filter(|(position, _)| *position > after) {
            if let Some(other) = policies.remove(&position)
                && self.later_rules.as_ref().is_none_or(|rules| rules.is_policy_usable(position))
            {
                self.policy = self.policy.take().map(|policy| policy.merge(other));
            }
            let delegation = self.scope.visit_write(&header);
            let mut is_forbidden = self.is_forbidden(overlay, position, &header, delegation)?;
            if let Some(rules) = self.later_rules.as_mut().filter(|_| is_forbidden) {
                is_forbidden = rules.record_violation(header.version, position);
            }
            // The log that had the policy or the removal has itself checked the writes to which it gave a position.
            if !is_forbidden || (self.is_reported && report_merge.was_checked_by_lost_log(header.version)) {
                continue;
            }
            let mut replaced = Vec::new();
            for &version in header.supersedes.iter() {
                if let Some(ancestors) = self.forbidden_writes.get(&version) {
                    replaced.extend(ancestors);
                } else if report_merge.was_seen_before_download(header.version)
                    || report_merge.find_liveness_before_download(version) != Some(false)
                {
                    replaced.push(version);
                }
            }
            replaced.sort_unstable();
            replaced.dedup();
            if let Some(rules) = &mut self.later_rules {
                let is_misjudged = |version: &&Version| rules.may_be_misjudged(**version, report_merge);
                let puts = Vec::from_iter(replaced.iter().filter(is_misjudged).copied());
                if report_merge.was_live(position) && !puts.is_empty() {
                    self.keys.insert(header.key.to_owned());
                    self.replaced_versions.extend(&puts);
                    rules.overwrites.extend((puts == replaced).then_some((header.version, puts)));
                }
            } else if report_merge.was_live(position)
                && (!self.is_repeated || self.lacks_allowed_write(overlay, &header)?)
            {
                self.keys.insert(header.key.to_owned());
                self.replaced_versions
                    .extend(replaced.iter().filter(|_| self.is_reported || self.unflagged_keys.is_some()));
            }
            self.forbidden_writes.insert(header.version, replaced);
            if let Some(keys) = self.unflagged_keys.as_mut().filter(|_| report_merge.was_live(position))
                && overlay
                    .log
                    .get_versions(header.key)?
                    .versions
                    .iter()
                    .all(|live| self.forbidden_writes.contains_key(&live.version))
            {
                keys.insert(header.key.to_owned());
            }
        }
        Ok(())
    }

    /// Reports whether the item of the forbidden write `header` has only forbidden versions, and deletes of the cloud.
    fn lacks_allowed_write(&self, overlay: &mut Overlay<'_>, header: &WriteHeader<'_>) -> Result<bool> {
        let versions = overlay.log.get_versions(header.key)?.versions;
        let mut allowed = versions.iter().filter(|live| live.version != header.version && self.is_allowed(live));
        Ok(allowed.all(|live| live.device == DeviceId::CLOUD && live.value.is_none()))
    }

    fn is_forbidden(
        &self,
        overlay: &mut Overlay<'_>,
        position: Position,
        header: &WriteHeader<'_>,
        delegation: Option<Delegation>,
    ) -> Result<bool> {
        if is_system_key(header.key) || header.find_carried_version().is_some() {
            return Ok(false);
        }
        let is_violation =
            self.policy.as_ref().is_some_and(|stored| self.principals.is_violation(&stored.policy, header, delegation));
        if header.device != DeviceId::CLOUD {
            let is_removed = self.removed_devices.contains(&header.device)
                || self.removal_positions.get(&header.device).is_some_and(|removal| *removal < position);
            return Ok(is_violation || is_removed);
        }
        // Unlike a marker, a write of the cloud service has the epoch of its position as its actor.
        let cursor = Cursor { epoch: EpochId(header.version.actor.0), position };
        Ok(is_violation && header.operation != Operation::Retire && overlay.contains_cursor(cursor)?)
    }

    /// A value that an allowed write supersedes too does not return.
    fn exclude_superseded_values(&mut self, records: &[Record]) {
        for (position, Entry { header, .. }) in records.iter().flat_map(Record::iter_entries) {
            if !self.keys.contains(header.key)
                || self.forbidden_writes.contains_key(&header.version)
                || header.find_carried_version().is_some()
            {
                continue;
            }
            if (header.device, header.operation) != (DeviceId::CLOUD, Operation::Retire) {
                self.excluded_versions.extend(header.supersedes);
            } else if !self.is_reported && position > self.reupload.start_position {
                if self.unflagged_keys.as_ref().is_none_or(|keys| keys.contains(header.key)) {
                    self.replaced_versions.extend(header.supersedes);
                }
            } else {
                header.supersedes.iter().for_each(|version| _ = self.replaced_versions.remove(version));
            }
        }
    }

    /// Adds a marker for each replaced value in `records`. Returns the position after which the round had no room.
    fn copy_values(
        &mut self,
        overlay: &mut Overlay<'_>,
        report_merge: &ReportMerge,
        records: &[Record],
    ) -> Result<Option<Position>> {
        let (mut stop_position, mut copies, mut item_count) = (None, FxHashSet::default(), 0);
        let is_selected = |position, Entry { header, .. }: &Entry<'_>| {
            let version = header.find_carried_version().unwrap_or(header.version);
            let is_live_on_device = || report_merge.find_liveness_before_download(version) == Some(true);
            position > self.scanned_position
                && header.operation == Operation::Put
                && self.keys.contains(header.key)
                && !self.forbidden_writes.contains_key(&version)
                && !self.excluded_versions.contains(&version)
                && !report_merge.may_be_erased(header, (self.pass == Some(Pass::CopyValues)).then_some(position))
                && (self.replaced_versions.contains(&version)
                    || (self.batch_count > 0 && self.later_rules.is_none() && !self.is_repeated && is_live_on_device()))
        };
        let (mut markers, mut live_copies) = (Vec::new(), Vec::new());
        visit_values(records, is_selected, |position, header, value| {
            let (key, version) = (header.key, header.find_carried_version().unwrap_or(header.version));
            if !overlay.has_capacity() || item_count == MAX_STEP_ITEMS {
                stop_position.get_or_insert(position - 1);
                return Ok(());
            }
            item_count += 1;
            let value = Bytes::copy_from_slice(value);
            let versions = overlay.log.get_versions(key)?.versions;
            if let Some(copy) =
                overlay.find_equal_value(key, versions.iter().filter(|live| self.is_allowed(live)), &value)?
            {
                live_copies.push((copy, version));
            } else if copies.insert((key.to_owned(), value.clone())) {
                let marker = overlay
                    .run_transaction(DeviceId::CLOUD, |overlay| overlay.add_marker(key.to_owned(), Some(value)))?;
                markers.push(marker);
                live_copies.push((marker, version));
            }
            Ok(())
        })?;
        if let Some(rules) = &mut self.later_rules {
            rules.copies.append(&mut live_copies);
        }
        record_rule_markers(overlay, &markers)?;
        Ok(stop_position)
    }

    /// Adds a delete to each item that has only forbidden versions. Returns whether no key is left.
    fn flag_remaining_puts(&mut self, overlay: &mut Overlay<'_>) -> Result<bool> {
        let mut markers = Vec::new();
        for _ in 0..MAX_STEP_ITEMS {
            let Some(key) = self.keys.pop_first() else { break };
            let item = overlay.log.get_versions(&key)?;
            if !self.is_repeated && !item.is_absent() && !item.versions.iter().any(|live| self.is_allowed(live)) {
                markers.push(overlay.run_transaction(DeviceId::CLOUD, |overlay| overlay.add_marker(key, None))?);
            }
        }
        record_rule_markers(overlay, &markers)?;
        Ok(self.keys.is_empty())
    }

    fn is_allowed(&self, live: &LiveVersion) -> bool {
        !self.forbidden_writes.contains_key(&live.version)
    }
}

/// It forbids nothing, and every other policy replaces it.
fn build_empty_policy() -> StoredPolicy {
    StoredPolicy { set_at_ms: i64::MIN, policy: Policy::default() }
}

/// A decoding error would repeat in each round, and block the household.
fn merge_policies(item: &Item) -> Option<StoredPolicy> {
    item.iter_values().filter_map(|value| system::decode_value(value).ok()).reduce(StoredPolicy::merge)
}

/// `is_selected` gets the position and the time of each removal.
fn list_removal_positions(
    overlay: &mut Overlay<'_>,
    is_selected: impl Fn(Position, i64) -> bool,
) -> Result<FxHashMap<DeviceId, Position>> {
    let mut positions = FxHashMap::default();
    for record in membership::list_devices_and_sign_ins(overlay)? {
        let Some(time_ms) = record.removed_at_ms else { continue };
        let versions = membership::get_device_item(overlay, record.device)?.versions;
        let position = versions.iter().filter_map(|live| live.position).max();
        positions.extend(
            position.filter(|position| is_selected(*position, time_ms)).map(|position| (record.device, position)),
        );
    }
    Ok(positions)
}

pub(super) fn read_policies(records: &[Record]) -> Result<BTreeMap<Position, StoredPolicy>> {
    let mut policies = BTreeMap::new();
    let is_policy =
        |_, Entry { header, .. }: &Entry<'_>| header.key == POLICY_KEY && header.operation == Operation::Put;
    visit_values(records, is_policy, |position, _, value| {
        // A decoding error would repeat in each round, and block the household.
        policies.extend(system::decode_value(value).ok().map(|policy| (position, policy)));
        Ok(())
    })?;
    Ok(policies)
}

/// Calls `visit` with the header and the value of each selected write. It decompresses only the records that have one.
fn visit_values(
    records: &[Record],
    is_selected: impl Fn(Position, &Entry<'_>) -> bool,
    mut visit: impl FnMut(Position, &WriteHeader<'_>, &[u8]) -> Result<()>,
) -> Result<()> {
    let has_selection = |record: &&Record| record.iter_entries().any(|(position, entry)| is_selected(position, &entry));
    records.iter().filter(has_selection).try_for_each(|record| {
        record.visit_selected_writes::<Error>(&is_selected, |position, entry, value| {
            visit(position, &entry.header, value)
        })
    })
}
