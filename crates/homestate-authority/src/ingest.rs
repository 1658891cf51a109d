//! Gives uploaded writes their positions.
//!
//! A saved write is never rejected. One that must not take effect silently gets a marker: a
//! concurrent write by the authority, placed just before it, so that the item is in conflict.

mod overwrites;

use std::{cell::OnceCell, collections::hash_map::Entry};

use bytes::Bytes;
use homestate_core::{
    DeviceId, Error, Position, Principal, Result, Version,
    batch::{Batch, Operation, WriteHeader},
    contract::{self, Policy, repetition::Repetitions},
    delegation::{Delegation, DelegationScope},
    erasure::{self, ErasedWrites, Erasures, LoggedErasure},
    knowledge::VersionVector,
    membership,
    replaced_values::restore_withheld_values,
    restore::{
        OverwrittenWrites, SkippedWrites, find_copies, find_late_copies, find_originals_of_replaced_copies,
        find_replaced_originals, find_substitute_copy, get_copy_version, may_be_copy_version, may_have_copies,
    },
    scope::{ScopeId, get_scope},
    sync::get_seen,
    system::is_system_key,
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};

use self::overwrites::UploadedOverwrites;
use super::{
    marker_origins::{has_origins, take_resolved_markers},
    markers::{Candidate, CopiedVersions, append_with_markers},
    overlay::Overlay,
    reverted_reports::UploadedReports,
};

/// What decides whether a write needs a marker.
#[derive(Clone, Debug, Default)]
pub(super) struct MarkerRules {
    pub purge_horizon: Position,
    pub removed_devices: Vec<DeviceId>,
    /// Loaded by the first upload, and cleared when the policy changes.
    pub policy: OnceCell<Policy>,
    /// In a reupload, the writes to which the lost log gave a position.
    pub positioned_versions: VersionVector,
    /// In a reupload, the end of the log that the uploader shares with this one.
    pub fork: Option<Position>,
    /// In the merge of a leaf's report, the writes to which the lost log gave a position.
    pub leaf_versions: Option<VersionVector>,
}

impl MarkerRules {
    /// Returns a position through which the writer of `header` had seen this log.
    fn get_seen_position(&self, header: &WriteHeader<'_>) -> Position {
        self.fork.map_or(header.read_position, |fork| fork.min(header.read_position))
    }

    /// Reports whether the writer of `header` may have missed an erasure of its key, and no lost log has judged that.
    /// `batch_records` are the erasures' records that precede `header` in its batch.
    fn may_miss_erasure(&self, erasures: &Erasures, batch_records: &[Version], header: &WriteHeader<'_>) -> bool {
        // The lost log has checked its writes against its erasures, and the report has the markers. The merge copies only such writes.
        if let Some(versions) = &self.leaf_versions
            && (versions.contains(header.version) || may_be_copy_version(header.version))
        {
            let is_unchecked =
                |erasure: LoggedErasure| header.read_position < erasure.position && !versions.contains(erasure.version);
            return erasures.iter_covering(header.key).any(is_unchecked);
        }
        // A repaired store has versions of this log too, but a writer that had read only the shared log has seen no later erasure.
        let has_read_lost_log = self.get_seen_position(header) < header.read_position;
        let (position, is_positioned) =
            (self.get_seen_position(header), |version| self.positioned_versions.contains(version));
        // A leaf may have returned a copy of the lost log's record.
        let has_positioned_original = |copy| {
            let logged = erasures.iter_covering(header.key).map(|erasure| erasure.version);
            let mut originals = logged.chain(batch_records.iter().copied());
            may_be_copy_version(copy)
                && originals.any(|original| is_positioned(original) && get_copy_version(original) == copy)
        };
        let is_unjudged = |erasure: LoggedErasure| {
            position < erasure.position && !is_positioned(erasure.version) && !has_positioned_original(erasure.version)
        };
        // The last erasure may be the lost log's, and an earlier one this log's.
        erasures.covers(header.key, position)
            && (!has_read_lost_log
                || !is_positioned(header.version)
                || erasures.iter_covering(header.key).any(is_unjudged))
    }
}

/// Checks the writes of one batch against the scopes' audiences, and against the policy's `writers`, of which their device may
/// have had an older copy.
struct WriterCheck<'a> {
    policy: &'a Policy,
    /// Loaded by the first restricted key. `None` for the cloud, and for a device that a restored cloud does not list yet.
    principals: FxHashMap<DeviceId, Option<Principal>>,
    /// The rights that were declared for the current write.
    delegation: Option<Delegation>,
}

impl WriterCheck<'_> {
    fn is_forbidden(&mut self, overlay: &mut Overlay<'_>, header: &WriteHeader<'_>) -> Result<bool> {
        let scope_id = ScopeId::from_key(header.key).filter(|id| id.is_private());
        if scope_id.is_none() && self.delegation.is_none() && !self.policy.is_restricted(header.key) {
            return Ok(false);
        }
        if let Entry::Vacant(entry) = self.principals.entry(header.device) {
            entry.insert(membership::get_device(overlay, header.device)?.map(|record| record.get_principal()));
        }
        let is_delete = header.operation == Operation::Delete;
        let principal = self.principals[&header.device].as_ref();
        if let Some((id, principal)) = scope_id.zip(principal) {
            // A restored cloud may not have the scope's record yet.
            return Ok(get_scope(overlay, id)?.is_some_and(|record| !record.includes_principal(principal)));
        }
        let violation = principal.and_then(|principal| {
            self.policy
                .find_write_violation(principal, header.key, is_delete)
                .or_else(|| self.delegation.as_ref()?.find_violation(self.policy, principal, header.key, is_delete))
        });
        Ok(violation.is_some())
    }
}

/// Appends the writes of `batch` that the log lacks, and returns the system keys among them. Returns `None` if its
/// markers have filled the round: a later round must then pass in `batch` again.
pub(super) fn ingest_batch(
    overlay: &mut Overlay<'_>,
    rules: &MarkerRules,
    batch: Batch,
    copied_versions: &mut CopiedVersions,
) -> Result<Option<Vec<String>>> {
    let seen = get_seen(overlay, &batch.versions.iter_last_versions().collect())?;
    if batch.versions.iter_last_versions().all(|version| seen.contains(version)) {
        *copied_versions = CopiedVersions::default();
        return Ok(Some(Vec::new()));
    }
    let has_duplicates =
        batch.versions.get_actors().iter().any(|range| range.first_sequence <= seen.get_sequence(range.actor));
    let batch = if has_duplicates { batch.filter(|entry| !seen.contains(entry.header.version))? } else { Some(batch) };
    let Some(batch) = batch else { return Ok(Some(Vec::new())) };
    let batch = restore_withheld_values(batch)?;

    let policy = match rules.policy.get() {
        Some(policy) => policy,
        None => contract::get_policy(overlay).map(|policy| rules.policy.get_or_init(|| policy))?,
    };
    let mut writers = WriterCheck { policy, principals: FxHashMap::default(), delegation: None };
    let (mut system_keys, mut system_values, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
    let (mut next_transaction_index, mut reports) = (0, UploadedReports::default());
    let (mut repetitions, mut scope) = (Repetitions::default(), DelegationScope::default());
    let (mut skipped, mut overwritten) = (SkippedWrites::load(overlay)?, Vec::new());
    let (erasure_horizon, mut erasures) = (erasure::get_horizon(overlay)?, None);
    let (mut erased_writes, mut erased_versions) = (None, Vec::new());
    // These writes arrive after their successors, which do not name them.
    let mut obsolete_writes = find_replaced_originals(overlay, &batch, &skipped)?;
    obsolete_writes.append(&mut OverwrittenWrites::find_writes(overlay, &batch)?);
    let obsolete_versions: FxHashSet<_> = obsolete_writes.iter().map(|(_, version)| *version).collect();
    let (mut supersedes_copy, mut batch_records) = (false, Vec::new());
    // A report has its own markers, and its copies supersede their originals without resolving anything.
    let is_report = rules.fork.is_some() || rules.leaf_versions.is_some();
    let mut ignored_versions = FxHashSet::default();
    batch.visit_writes(|entry, value| {
        let (header, transaction_index) = (entry.header, next_transaction_index);
        if header.ends_transaction {
            next_transaction_index = entry.index + 1;
        }
        writers.delegation = scope.visit_write(&header);
        if is_system_key(header.key) {
            repetitions.add_write(overlay, &header, value)?;
            reports.add_write(overlay, &header, value, &rules.removed_devices)?;
            // A repair's reupload lists its skipped writes ahead of the unsent ones that supersede them.
            skipped.add_listed_writes(&header, value)?;
            batch_records.extend(header.key.starts_with(erasure::RECORD_PREFIX).then_some(header.version));
            system_keys.push(header.key.to_owned());
            system_values.push((header.version, Bytes::copy_from_slice(value)));
            return Ok(());
        }
        // The repair of this reupload retires it.
        if header.find_carried_version().is_some() && rules.positioned_versions.contains(header.version) {
            ignored_versions.insert(header.version);
            return Ok(());
        }
        let is_removed = rules.removed_devices.contains(&header.device);
        let is_unauthorized = is_removed || writers.is_forbidden(overlay, &header)?;
        ignored_versions.extend(is_unauthorized.then_some(header.version));
        supersedes_copy |= header.supersedes.iter().copied().any(may_be_copy_version);
        let predecessors = header.supersedes.iter().filter(|version| !is_unauthorized && skipped.contains(**version));
        overwritten.extend(predecessors.map(|version| (header.key.to_owned(), *version)));
        if erasures.is_none() && rules.get_seen_position(&header) < erasure_horizon {
            erasures = Some(Erasures::load_after(overlay, 0)?);
        }
        // A restore has lost this write, and a damaged store's report has brought back only its erasure.
        if erasures.as_ref().is_some_and(|erasures| erasures.covers(header.key, 0)) {
            let erased_writes = match &mut erased_writes {
                Some(loaded) => loaded,
                unloaded => unloaded.insert(ErasedWrites::load(overlay, None)?),
            };
            if erased_writes.contains(header.key, header.version, None) {
                erased_versions.push((header.key.to_owned(), header.version));
                return Ok(());
            }
        }
        let may_hide_delete = header.operation != Operation::Delete
            && (header.read_position < rules.purge_horizon
                || erasures.as_ref().is_some_and(|erasures| rules.may_miss_erasure(erasures, &batch_records, &header)))
            && !obsolete_versions.contains(&header.version);
        if is_unauthorized || may_hide_delete {
            let (key, supersedes) = (header.key.to_owned(), header.supersedes.to_vec());
            let (version, operation) = (header.version, header.operation);
            candidates.push(Candidate {
                version,
                key,
                supersedes,
                operation,
                is_unauthorized,
                is_removed,
                may_hide_delete,
                transaction_index,
            });
        }
        Ok::<_, Error>(())
    })?;
    let repeated_writes = repetitions.list_writes(overlay, &batch, &rules.positioned_versions)?;
    // The log has already judged the original of a repetition that changes nothing.
    let harmless_writes = repeated_writes.iter().filter(|write| write.is_harmless());
    let harmless_versions: FxHashSet<_> = harmless_writes.map(|write| write.version).collect();
    candidates.retain(|candidate| !harmless_versions.contains(&candidate.version));
    let has_overwrites = system_keys.iter().any(|key| key.starts_with(contract::OVERWRITES_PREFIX));
    let overwrites = has_overwrites.then(|| UploadedOverwrites::read(&batch, rules, &candidates)).transpose()?;
    obsolete_writes.append(&mut find_copies(overlay, &batch)?);
    obsolete_writes.extend(substitute_copies(overlay, &batch, &skipped, &mut candidates)?);
    let resolving_batch = (!is_report && (!candidates.is_empty() || has_origins(overlay)?)).then(|| batch.clone());
    let batch_with_copy_links = supersedes_copy.then(|| batch.clone());
    if !append_with_markers(overlay, batch, &candidates, copied_versions)? {
        return Ok(None);
    }
    overlay.system_values.extend(system_values);
    if !repeated_writes.is_empty() {
        let marked_versions: FxHashSet<_> = candidates.iter().map(|candidate| candidate.version).collect();
        let start_position = overlay.get_head_position();
        // A retirement is about as large as the key of its repetition, so even a full round takes those of one batch.
        for write in &repeated_writes {
            if let Some(version) = write.find_redundant_version(overlay, marked_versions.contains(&write.version))? {
                overlay.run_transaction(DeviceId::CLOUD, |overlay| overlay.retire(&write.key, version))?;
            }
        }
        if overlay.get_head_position() > start_position {
            overlay.run_transaction(DeviceId::CLOUD, Overlay::record_retirement)?;
        }
    }
    obsolete_writes.append(&mut find_late_copies(overlay, &system_keys, &skipped)?);
    if let Some(batch) = batch_with_copy_links {
        let unauthorized = candidates.iter().filter(|candidate| candidate.is_unauthorized);
        let unauthorized: FxHashSet<_> = unauthorized.map(|candidate| candidate.version).collect();
        let is_authorized = |version| !unauthorized.contains(&version);
        obsolete_writes.append(&mut find_originals_of_replaced_copies(overlay, &batch, is_authorized)?);
    }
    retire_copies(overlay, skipped, &overwritten)?;
    if let Some(batch) = resolving_batch {
        let is_resolution = |version| !ignored_versions.contains(&version) && !may_be_copy_version(version);
        obsolete_writes.extend(take_resolved_markers(overlay, &batch, is_resolution)?);
    }
    if !obsolete_writes.is_empty() {
        overlay.run_transaction(DeviceId::CLOUD, |overlay| retire_live_versions(overlay, obsolete_writes))?;
    }
    if !erased_versions.is_empty() {
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            retire_live_versions(overlay, erased_versions)?;
            erasure::raise_horizon(overlay, 0)
        })?;
    }
    overwrites.map_or(Ok(()), |overwrites| overwrites.apply(overlay))?;
    reports.revert(overlay)?;
    system_keys.sort_unstable();
    system_keys.dedup();
    Ok(Some(system_keys))
}

/// Makes each unauthorized candidate name the copies that stand for the writes which it supersedes, so that their values get
/// markers. Returns those copies, each with its key.
fn substitute_copies(
    overlay: &mut Overlay<'_>,
    batch: &Batch,
    skipped: &SkippedWrites,
    candidates: &mut [Candidate],
) -> Result<Vec<(String, Version)>> {
    let mut copies = Vec::new();
    if !candidates.iter().any(|candidate| candidate.is_unauthorized) || !may_have_copies(overlay, batch, skipped)? {
        return Ok(copies);
    }
    let batch_versions = batch.iter_entries().map(|entry| entry.header.version).collect();
    for Candidate { key, supersedes, .. } in candidates.iter_mut().filter(|candidate| candidate.is_unauthorized) {
        for version in supersedes {
            if let Some(copy) = find_substitute_copy(overlay, &batch_versions, key, *version)? {
                *version = copy;
                copies.push((key.clone(), copy));
            }
        }
    }
    Ok(copies)
}

/// A write that supersedes a skipped one also supersedes its copy, whichever arrives first. `overwritten` has each such
/// skipped write with its key.
fn retire_copies(
    overlay: &mut Overlay<'_>,
    mut skipped: SkippedWrites,
    overwritten: &[(String, Version)],
) -> Result<()> {
    if overwritten.is_empty() {
        return Ok(());
    }
    overlay.run_transaction(DeviceId::CLOUD, |overlay| {
        retire_live_versions(
            overlay,
            overwritten.iter().map(|(key, original)| (key.clone(), get_copy_version(*original))),
        )?;
        skipped.remove(overlay, &Vec::from_iter(overwritten.iter().map(|(_, version)| *version)))
    })
}

/// Retires those of `versions` that are live. Each has its key.
pub(crate) fn retire_live_versions(
    overlay: &mut Overlay<'_>,
    versions: impl IntoIterator<Item = (String, Version)>,
) -> Result<()> {
    let start_position = overlay.get_head_position();
    for (key, version) in versions {
        if overlay.get_versions(&key)?.get_version_ids().contains(&version) {
            overlay.retire(&key, version)?;
        }
    }
    if overlay.get_head_position() > start_position { overlay.record_retirement() } else { Ok(()) }
}
