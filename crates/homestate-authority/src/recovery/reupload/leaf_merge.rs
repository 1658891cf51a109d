//! Appends the [staged writes](crate::recovery::leaf_reports) of leaves: all of them once no awaited store is left to report,
//! and before that those which a damaged store has requested.
//!
//! Every step is idempotent, so a new leader starts again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use homestate_core::{
    ActorId, DeviceId, Error, Position, Principal, Result, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    contract::{self, Policy},
    erasure::{self, ErasedWrites},
    item::LiveVersion,
    knowledge::VersionVector,
    membership,
    restore::{
        ReturnedWrite, SkippedWrites, StagedWritesRequest, SupersededWrites, get_copy_version, has_predecessors,
        is_reported_record, list_leaf_blockers, may_be_copy_version, record_copy,
    },
    sync::get_seen,
    system::{self, is_system_key},
    view::ItemView,
};
use roaring::RoaringTreemap;
use rustc_hash::FxHashSet;

use super::leaf_scan::{LeafScan, record_overwritten_writes};
use crate::{
    ingest::{MarkerRules, ingest_batch},
    overlay::Overlay,
    recovery::leaf_reports::StagedReport,
    round::Evaluator,
};

/// Each visits every staged batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pass {
    /// The leaf's writes that had a position on some leaf.
    OwnWrites,
    /// Other devices' writes that the lost log had accepted. They would pass the earlier writes in their authors' reports, so
    /// they follow all of those.
    ReceivedWrites,
    /// The cloud's writes that supersede nothing. Each may be a marker that the earlier passes have added again.
    PossibleMarkers,
    /// The other records of [`is_reported_record`]. A later write needs them to supersede the original of a copy.
    CopyRecords,
    /// A damaged leaf's other writes, whose order is unknown.
    SalvagedWrites,
    /// The writes that had no position, in the leaf's order. A rule may forbid one, so it follows each value that it supersedes.
    PendingWrites,
    /// The records of erasures. An erasure would flag the values that followed it, so it follows all values.
    Records,
    /// The log takes no write as superseded that arrives after its successor, or whose direct successor is lost.
    Retirements,
}

impl Pass {
    const ALL: [Self; 8] = [
        Self::OwnWrites,
        Self::ReceivedWrites,
        Self::PossibleMarkers,
        Self::CopyRecords,
        Self::SalvagedWrites,
        Self::PendingWrites,
        Self::Records,
        Self::Retirements,
    ];
}

#[derive(Debug)]
pub(super) struct DecodedReport {
    pub staged: StagedReport,
    pub superseded_sequences: BTreeMap<ActorId, RoaringTreemap>,
    /// The keys of the report's erasure records. The first pass collects them.
    erasure_keys: FxHashSet<String>,
}

/// The log's erasures, as they apply to the writes of one report.
struct ReportErasures {
    all: ErasedWrites,
    /// Those that the leaf has not applied. Its live writes have followed the others, whatever their timestamps.
    unseen: ErasedWrites,
}

impl ReportErasures {
    fn load(overlay: &mut Overlay<'_>, report: &DecodedReport) -> Result<Self> {
        let items = overlay.list_items(erasure::RECORD_PREFIX, None, usize::MAX)?;
        let seen = items.iter().filter(|item| item.versions.iter().any(|live| report.was_positioned(live.version)));
        let seen_keys = FxHashSet::from_iter(seen.map(|item| item.key.as_str()));
        // The log may have only another leaf's copy of a record.
        let is_unseen = |key: &str| !seen_keys.contains(key) && !report.erasure_keys.contains(key);
        let unseen = ErasedWrites::from_items(&items, None, is_unseen);
        Ok(Self { all: ErasedWrites::from_items(&items, None, |_| true), unseen })
    }

    fn has_erased(&self, header: &WriteHeader<'_>) -> bool {
        self.all.contains(header.key, header.version, None)
            || self.unseen.has_erasure_after(header.key, header.timestamp_ms)
    }
}

impl DecodedReport {
    fn lists_version(&self, Version { actor, sequence }: Version) -> bool {
        self.superseded_sequences.get(&actor).is_some_and(|listed| listed.contains(sequence))
    }

    fn was_positioned(&self, version: Version) -> bool {
        self.staged.extent.as_ref().is_some_and(|extent| extent.positioned.contains(version))
    }

    /// Returns the writes that had a position on the leaf, with this log's versions of its erasure records, which may be
    /// another leaf's copies.
    fn collect_positioned_versions(&self, overlay: &mut Overlay<'_>) -> Result<Option<VersionVector>> {
        let Some(extent) = &self.staged.extent else { return Ok(None) };
        let mut versions = extent.positioned.clone();
        for key in &self.erasure_keys {
            versions.extend(overlay.get_versions(key)?.get_version_ids());
        }
        Ok(Some(versions))
    }

    /// Reports whether the leaf has seen `version` of the user key `key` superseded, and has reported whatever replaced it.
    pub fn has_replaced(&self, key: &str, version: Version) -> bool {
        self.staged.extent.is_some() && self.lists_version(version) && self.staged.superseded.prefixes.covers(key)
    }

    /// Reports whether the gate of the lost log made the user write `header` for an action of a device.
    fn is_gate_write(&self, header: &WriteHeader<'_>) -> bool {
        let actor = header.version.actor.get_cloud_actor(header.device);
        header.device != DeviceId::CLOUD
            && !is_system_key(header.key)
            && self.was_positioned(Version { actor, sequence: 1 })
    }

    /// Reports whether the leaf had the write `version` of the user key `key` by `author`.
    pub fn has_received(&self, key: &str, version: Version, author: DeviceId) -> bool {
        self.staged.superseded.prefixes.covers(key)
            && (self.was_positioned(version) || author == self.staged.principal.device)
    }

    /// Reports whether the leaf has seen the write `version` of `key` at `position` superseded, and has since dropped its actor.
    pub fn has_forgotten(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        let SupersededWrites { fork, prefixes, .. } = &self.staged.superseded;
        self.staged.extent.is_some()
            && position.is_some_and(|position| position <= *fork)
            && prefixes.covers(key)
            && !self.was_positioned(version)
    }
}

struct SelectedWrites {
    batch: Batch,
    /// The originals of the copies that need a record.
    copied_versions: Vec<Version>,
    returned_writes: Vec<ReturnedWrite>,
}

#[derive(Debug)]
pub(in crate::recovery) struct LeafMerge {
    reports: Vec<DecodedReport>,
    requests: Vec<(String, StagedWritesRequest)>,
    /// The requested writes, or `None` if the merge takes all.
    limit: Option<VersionVector>,
    /// The pass, the index in `reports` and the index of the batch.
    steps: VecDeque<(Pass, usize, u64)>,
    /// The direct predecessors of the staged writes that the log has, and the versions that their copies would have.
    predecessors: FxHashSet<Version>,
    /// This log's markers that have taken the place of a report's.
    substitute_markers: FxHashSet<Version>,
    /// It follows the last of `steps`.
    scan: Option<LeafScan>,
    has_listed_dropped_writes: bool,
}

impl LeafMerge {
    /// Returns `None` if no merge is due.
    pub fn plan(overlay: &mut Overlay<'_>) -> Result<Option<Self>> {
        let (reports, requests) = (StagedReport::list_all(overlay)?, StagedWritesRequest::list_unanswered(overlay)?);
        let takes_all = reports.iter().any(StagedReport::is_ready) && list_leaf_blockers(overlay)?.is_empty();
        if !takes_all && requests.is_empty() {
            return Ok(None);
        }
        let mut steps = VecDeque::new();
        for pass in Pass::ALL {
            for (index, report) in reports.iter().enumerate().filter(|(_, report)| report.is_ready()) {
                steps.extend((0..report.batch_count).map(|batch_index| (pass, index, batch_index)));
            }
        }
        let limit = (!takes_all).then(|| requests.iter().flat_map(|(_, request)| request.seen.iter()).collect());
        let decode = |staged: StagedReport| {
            let superseded_sequences = staged.superseded.decode_sequences()?;
            Ok(DecodedReport { superseded_sequences, staged, erasure_keys: FxHashSet::default() })
        };
        let reports = reports.into_iter().map(decode).collect::<Result<_>>()?;
        Ok(Some(Self {
            reports,
            requests,
            limit,
            steps,
            predecessors: FxHashSet::default(),
            substitute_markers: FxHashSet::default(),
            scan: None,
            has_listed_dropped_writes: false,
        }))
    }

    fn find_pass(&self, report: &DecodedReport, header: &WriteHeader<'_>) -> Pass {
        let is_of_device = |other: &DecodedReport| other.staged.principal.device == report.staged.principal.device;
        if header.device == report.staged.principal.device {
            match report.staged.extent {
                _ if self.reports.iter().any(|other| other.was_positioned(header.version)) => Pass::OwnWrites,
                Some(_) => Pass::PendingWrites,
                None => Pass::SalvagedWrites,
            }
        } else if !self.reports.iter().any(|other| is_of_device(other) && other.was_positioned(header.version)) {
            Pass::PendingWrites
        } else if header.key.starts_with(erasure::RECORD_PREFIX) {
            Pass::Records
        } else if is_reported_record(header.key) {
            Pass::CopyRecords
        } else if header.device == DeviceId::CLOUD && header.supersedes.is_empty() && !is_system_key(header.key) {
            Pass::PossibleMarkers
        } else {
            Pass::ReceivedWrites
        }
    }

    /// Lists the writes that a leaf has dropped as skipped, because its later ones pass them. Another store may have them.
    fn list_dropped_writes(&self, overlay: &mut Overlay<'_>) -> Result<()> {
        let extents =
            self.reports.iter().filter_map(|report| report.staged.extent.as_ref().filter(|_| report.staged.is_ready()));
        let mut skipped = SkippedWrites::default();
        for &version in extents.flat_map(|extent| &extent.dropped_versions) {
            let is_passed = self.limit.as_ref().is_none_or(|limit| limit.contains(version));
            if is_passed && overlay.get_highest_sequence(version.actor)? < version.sequence {
                skipped.insert(version);
            }
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| skipped.save(overlay))
    }

    /// Reports whether the log must not get the write of `header` and `value`, which `report` has from the lost log.
    fn is_obsolete(
        &self,
        overlay: &mut Overlay<'_>,
        report: &DecodedReport,
        erasures: &ReportErasures,
        (header, value): (&WriteHeader<'_>, &[u8]),
        substitute_markers: &mut Vec<Version>,
    ) -> Result<bool> {
        let WriteHeader { key, version, .. } = *header;
        let is_replaced = |version| self.reports.iter().any(|report| report.has_replaced(key, version));
        if is_reported_record(key) {
            return Ok(!overlay.get_versions(key)?.is_absent());
        }
        if is_replaced(version) || erasures.has_erased(header) {
            return Ok(true);
        }
        if self.find_pass(report, header) != Pass::PossibleMarkers {
            return Ok(false);
        }
        let mut markers = overlay.get_versions(key)?.versions;
        markers.retain(|live| {
            live.device == DeviceId::CLOUD
                && live.position > Some(report.staged.superseded.fork)
                && !report.was_positioned(live.version)
                && !may_be_copy_version(live.version)
        });
        Ok(match header.operation {
            Operation::Put => overlay.find_equal_value(key, &markers, &Bytes::copy_from_slice(value))?.is_some(),
            _ => {
                let substitute = markers.iter().find(|live| live.value.is_none());
                substitute_markers.extend(substitute.map(|live| live.version));
                substitute.is_some()
            }
        })
    }

    /// Returns the writes of `batch` that the log lacks.
    ///
    /// Another device's write is copied if the log lacks a predecessor. Under its own version it would make the earlier writes
    /// of its actor duplicates, and a store that reports later may have those.
    fn select_writes(
        &mut self,
        overlay: &mut Overlay<'_>,
        pass: Pass,
        report_index: usize,
        batch: &Batch,
    ) -> Result<Option<SelectedWrites>> {
        let report = &self.reports[report_index];
        let is_selected = |header: &WriteHeader<'_>| {
            self.find_pass(report, header) == pass
                && self.limit.as_ref().is_none_or(|limit| limit.contains(header.version))
        };
        if !batch.iter_entries().any(|entry| is_selected(&entry.header)) {
            return Ok(None);
        }
        let (mut seen, skipped) =
            (get_seen(overlay, &batch.versions.iter_last_versions().collect())?, SkippedWrites::load(overlay)?);
        let (mut selected, mut copied_versions, mut predecessors) = (BatchBuilder::default(), Vec::new(), Vec::new());
        let (erasures, mut substitute_markers) = (ReportErasures::load(overlay, report)?, Vec::new());
        let (mut returned_writes, is_record) = (Vec::new(), matches!(pass, Pass::CopyRecords | Pass::Records));
        batch.visit_writes(|entry, value| {
            let header @ WriteHeader { version, key, .. } = &entry.header;
            if !is_selected(header)
                || (matches!(pass, Pass::ReceivedWrites | Pass::PossibleMarkers | Pass::CopyRecords | Pass::Records)
                    && self.is_obsolete(overlay, report, &erasures, (header, value), &mut substitute_markers)?)
            {
                return Ok(());
            }
            let copy = WriteHeader { version: get_copy_version(*version), ..header.clone() };
            // A leaf may have a write beside its copy, which the log then gets once.
            let has_copy = seen.contains(copy.version);
            if seen.contains(*version) {
                if !has_copy
                    && skipped.lacks_copy(overlay, header)?
                    && !overlay.get_versions(key)?.get_version_ids().contains(version)
                {
                    seen.insert(copy.version);
                    selected.push(&copy, value);
                }
            } else if header.device == report.staged.principal.device
                || has_predecessors(overlay, &seen, header)?
                || (self.limit.is_none() && may_be_copy_version(*version))
            {
                seen.insert(*version);
                selected.push(header, value);
            } else if self.limit.is_some()
                || report.staged.extent.is_none()
                || (header.operation == Operation::Retire && header.supersedes.is_empty())
                || (is_system_key(key) && !is_record)
            {
                // It is left to its author, or to the merge that takes all.
                return Ok(());
            } else if !has_copy && overlay.get_highest_sequence(copy.version.actor)? == 0 {
                seen.insert(copy.version);
                selected.push(&copy, value);
                copied_versions.extend((!is_record).then_some(*version));
            }
            returned_writes.extend(
                (pass == Pass::ReceivedWrites && report.is_gate_write(header)).then_some(ReturnedWrite(*version)),
            );
            predecessors.extend(header.supersedes.iter().flat_map(|&version| [version, get_copy_version(version)]));
            Ok::<_, Error>(())
        })?;
        self.predecessors.extend(predecessors);
        self.substitute_markers.extend(substitute_markers);
        Ok((!selected.is_empty()).then(|| SelectedWrites {
            batch: selected.finish(),
            copied_versions,
            returned_writes,
        }))
    }

    /// Retires the superseded versions of the items that `batch` of `leaf` writes. The round must be empty.
    fn retire_superseded(&self, overlay: &mut Overlay<'_>, leaf: DeviceId, batch: &Batch) -> Result<()> {
        // The scan retires the erased writes, together with their markers.
        let erased = if self.limit.is_none() { ErasedWrites::load(overlay, None)? } else { ErasedWrites::default() };
        let mut retired = Vec::new();
        for key in BTreeSet::from_iter(batch.iter_entries().map(|entry| entry.header.key)) {
            // A successor that is outside the limit has yet to arrive.
            let reports = self.reports.iter().filter(|DecodedReport { staged: report, .. }| match is_system_key(key) {
                _ if self.limit.is_some() => false,
                true => report.principal.device == leaf,
                false => report.superseded.prefixes.covers(key),
            });
            // Returns the fork of a leaf that lists the write.
            let find_fork = |live: &LiveVersion| {
                let listing = reports.clone().find(|report| report.lists_version(live.version));
                listing.map(|report| report.staged.superseded.fork)
            };
            let (replaced, versions): (Vec<_>, Vec<_>) = overlay
                .log
                .get_versions(key)?
                .versions
                .into_iter()
                .partition(|live| self.predecessors.contains(&live.version));
            // If a damaged leaf has lost its successor, a write is the last value that any store has.
            let last_position =
                versions.iter().filter(|live| find_fork(live).is_none()).filter_map(|live| live.position).max();
            let listed = versions.iter().filter(|live| find_fork(live).is_some_and(|fork| last_position > Some(fork)));
            let superseded = replaced.iter().chain(listed).filter(|live| !erased.contains(key, live.version, None));
            retired.extend(superseded.map(|live| (key, live.version)));
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            retired.iter().try_for_each(|(key, version)| overlay.retire(key, *version))?;
            if retired.iter().all(|(key, _)| is_system_key(key)) { Ok(()) } else { overlay.record_retirement() }
        })
    }

    fn finish(self, overlay: &mut Overlay<'_>) -> Result<()> {
        for mut report in self.reports.into_iter().filter(|report| report.staged.is_ready() && self.limit.is_none()) {
            if report.staged.extent.is_some() {
                record_overwritten_writes(overlay, &report)?;
            }
            report.staged.delete_batches(overlay)?;
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            self.requests.into_iter().try_for_each(|(key, request)| {
                system::write_value(overlay, &key, &StagedWritesRequest { is_answered: true, ..request })
            })
        })
    }
}

impl Evaluator<'_> {
    /// Fills an empty round with the next steps of `merge`, and returns it unless it has ended.
    pub(super) fn continue_leaf_merge(&mut self, mut merge: Box<LeafMerge>) -> Result<Option<Box<LeafMerge>>> {
        if !std::mem::replace(&mut merge.has_listed_dropped_writes, true) {
            merge.list_dropped_writes(&mut self.overlay)?;
        }
        // A read costs more with each write of the round, so a step that has written ends it.
        while self.overlay.get_write_count() == 0 {
            let Some(&(pass, index, batch_index)) = merge.steps.front() else {
                if merge.limit.is_some() || merge.scan.as_ref().is_some_and(LeafScan::is_finished) {
                    return merge.finish(&mut self.overlay).map(|()| None);
                }
                let mut scan = merge.scan.take().map_or_else(|| LeafScan::start(&mut self.overlay), Ok)?;
                scan.run_step(&mut self.overlay, &merge.reports, &merge.substitute_markers)?;
                merge.scan = Some(scan);
                break;
            };
            let report = &merge.reports[index].staged;
            let (principal, batch) = (report.principal.clone(), report.read_batch(&mut self.overlay, batch_index)?);
            if pass == Pass::OwnWrites {
                let keys = batch.iter_entries().map(|entry| entry.header.key);
                let keys = keys.filter(|key| key.starts_with(erasure::RECORD_PREFIX));
                merge.reports[index].erasure_keys.extend(keys.map(str::to_owned));
            }
            if pass == Pass::Retirements {
                merge.retire_superseded(&mut self.overlay, principal.device, &batch)?;
            } else if let Some(SelectedWrites { batch, copied_versions, returned_writes }) =
                merge.select_writes(&mut self.overlay, pass, index, &batch)?
            {
                let positioned = match pass {
                    Pass::PendingWrites => None,
                    _ => merge.reports[index].collect_positioned_versions(&mut self.overlay)?,
                };
                if !self.append_staged_writes(&principal, pass, batch, positioned)? {
                    break;
                }
                self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
                    returned_writes.iter().try_for_each(|write| write.save(overlay))?;
                    copied_versions
                        .into_iter()
                        .try_for_each(|original| record_copy(overlay, original, get_copy_version(original)))
                })?;
            }
            merge.steps.pop_front();
        }
        Ok(Some(merge))
    }

    /// Treats `batch` as an ordinary upload. Returns `false` if its markers have filled the round.
    fn append_staged_writes(
        &mut self,
        principal: &Principal,
        pass: Pass,
        batch: Batch,
        leaf_versions: Option<VersionVector>,
    ) -> Result<bool> {
        // The household's rules are those from before the merge.
        let mut rules = MarkerRules {
            purge_horizon: system::get_purge_horizon(&mut self.overlay)?,
            leaf_versions,
            ..MarkerRules::default()
        };
        match pass {
            // The lost log has applied its own rules, and the report has its markers.
            Pass::ReceivedWrites => rules.policy = Policy::default().into(),
            _ => rules.removed_devices = membership::list_removed_devices(&mut self.overlay)?,
        }
        let ledger_effects = self.list_ledger_effects(&batch)?;
        let copied_versions = &mut self.household.recovery.get_merge().copied_versions;
        let Some(system_keys) = ingest_batch(&mut self.overlay, &rules, batch, copied_versions)? else {
            return Ok(false);
        };
        let result = match system_keys.is_empty() {
            true => Ok(()),
            false => self
                .charge_lost_commits(principal, &ledger_effects)
                .and_then(|()| self.handle_event(principal, contract::Event::SystemWrites(system_keys))),
        };
        match result.and(self.mark_contested_actions()) {
            Err(error @ Error::Storage(_)) => Err(error),
            // Any other failure would repeat in each round, and block the household for ever.
            _ => Ok(true),
        }
    }
}
