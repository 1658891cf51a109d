//! Appends the [staged writes](crate::recovery::leaf_reports) of leaves: all of them once no awaited store is left to report,
//! and before that those which a damaged store has requested.
//!
//! Every step is idempotent, so a new leader starts again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use homestate_core::{
    ActorId, DeviceId, Error, Principal, Result, Version,
    batch::{Batch, BatchBuilder, WriteHeader},
    contract,
    item::LiveVersion,
    knowledge::VersionVector,
    membership,
    restore::{SkippedWrites, StagedWritesRequest, get_copy_version, has_predecessors, list_leaf_blockers},
    sync::get_seen,
    system::{self, is_system_key},
    view::ItemView,
};
use roaring::RoaringTreemap;
use rustc_hash::FxHashSet;

use crate::{
    ingest::{MarkerRules, ingest_batch},
    overlay::Overlay,
    recovery::leaf_reports::StagedReport,
    round::Evaluator,
};

/// Each visits every staged batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pass {
    OwnWrites,
    /// A relayed write would pass the earlier writes in its author's report, so it follows all of those.
    RelayedWrites,
    /// The log takes no write as superseded that arrives after its successor, or whose direct successor is lost.
    Retirements,
}

#[derive(Debug)]
pub(in crate::recovery) struct LeafMerge {
    /// Each with the decoded sequences of its superseded writes.
    reports: Vec<(StagedReport, BTreeMap<ActorId, RoaringTreemap>)>,
    requests: Vec<(String, StagedWritesRequest)>,
    /// The requested writes, or `None` if the merge takes all.
    limit: Option<VersionVector>,
    /// The pass, the index in `reports` and the index of the batch.
    steps: VecDeque<(Pass, usize, u64)>,
    /// The direct predecessors of the staged writes that the log has.
    predecessors: FxHashSet<Version>,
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
        for pass in [Pass::OwnWrites, Pass::RelayedWrites, Pass::Retirements] {
            for (index, report) in reports.iter().enumerate().filter(|(_, report)| report.is_ready()) {
                steps.extend((0..report.batch_count).map(|batch_index| (pass, index, batch_index)));
            }
        }
        let limit = (!takes_all).then(|| requests.iter().flat_map(|(_, request)| request.seen.iter()).collect());
        let decode = |report: StagedReport| report.superseded.decode_sequences().map(|sequences| (report, sequences));
        let reports = reports.into_iter().map(decode).collect::<Result<_>>()?;
        Ok(Some(Self { reports, requests, limit, steps, predecessors: FxHashSet::default() }))
    }

    /// Returns the writes of `batch` that the log lacks, and copies of those that a damaged store's report has skipped.
    fn select_writes(
        &mut self,
        overlay: &mut Overlay<'_>,
        pass: Pass,
        leaf: DeviceId,
        batch: &Batch,
    ) -> Result<Option<Batch>> {
        let (mut seen, skipped) =
            (get_seen(overlay, &batch.versions.iter_last_versions().collect())?, SkippedWrites::load(overlay)?);
        let mut selected = BatchBuilder::default();
        batch.visit_writes(|entry, value| {
            let (header @ WriteHeader { version, .. }, is_own) = (&entry.header, entry.header.device == leaf);
            if is_own != (pass == Pass::OwnWrites) || self.limit.as_ref().is_some_and(|limit| !limit.contains(*version))
            {
                return Ok(());
            }
            // Another device's write is left to that device if the log lacks a predecessor.
            if !is_own && !seen.contains(*version) && !has_predecessors(overlay, &seen, header)? {
                return Ok(());
            }
            self.predecessors.extend(header.supersedes.iter().copied());
            if !seen.contains(*version) {
                seen.insert(*version);
                selected.push(header, value);
            } else if skipped.lacks_copy(overlay, header)?
                && !overlay.get_versions(header.key)?.get_version_ids().contains(version)
            {
                selected.push(&WriteHeader { version: get_copy_version(*version), ..header.clone() }, value);
            }
            Ok::<_, Error>(())
        })?;
        Ok((!selected.is_empty()).then(|| selected.finish()))
    }

    /// Retires the superseded versions of the items that `batch` of `leaf` writes. The round must be empty.
    fn retire_superseded(&self, overlay: &mut Overlay<'_>, leaf: DeviceId, batch: &Batch) -> Result<()> {
        let mut retired = Vec::new();
        for key in BTreeSet::from_iter(batch.iter_entries().map(|entry| entry.header.key)) {
            // A successor that is outside the limit has yet to arrive.
            let reports = self.reports.iter().filter(|(report, _)| match is_system_key(key) {
                _ if self.limit.is_some() => false,
                true => report.principal.device == leaf,
                false => report.superseded.prefixes.covers(key),
            });
            // Returns the fork of a leaf that lists the write.
            let find_fork = |&LiveVersion { version: Version { actor, sequence }, .. }: &LiveVersion| {
                let listing =
                    reports.clone().find(|(_, listed)| listed.get(&actor).is_some_and(|set| set.contains(sequence)));
                listing.map(|(report, _)| report.superseded.fork)
            };
            let (replaced, versions): (Vec<_>, Vec<_>) = overlay
                .log
                .get_versions(key)?
                .versions
                .into_iter()
                .partition(|live| self.predecessors.contains(&live.version));
            // If its successor is lost, as the cloud service's is, a write is the last value that any store has.
            let last_position =
                versions.iter().filter(|live| find_fork(live).is_none()).filter_map(|live| live.position).max();
            let listed = versions.iter().filter(|live| find_fork(live).is_some_and(|fork| last_position > Some(fork)));
            retired.extend(replaced.iter().chain(listed).map(|live| (key, live.version)));
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            retired.iter().try_for_each(|(key, version)| overlay.retire(key, *version))?;
            if retired.iter().all(|(key, _)| is_system_key(key)) { Ok(()) } else { overlay.record_retirement() }
        })
    }

    fn finish(self, overlay: &mut Overlay<'_>) -> Result<()> {
        for (mut report, _) in self.reports.into_iter().filter(|(report, _)| report.is_ready() && self.limit.is_none())
        {
            report.delete_batches(overlay)?;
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
        // A read costs more with each write of the round, so a step that has written ends it.
        while self.overlay.get_write_count() == 0 {
            let Some(&(pass, index, batch_index)) = merge.steps.front() else {
                return merge.finish(&mut self.overlay).map(|()| None);
            };
            let report = &merge.reports[index].0;
            let (principal, batch) = (report.principal.clone(), report.read_batch(&mut self.overlay, batch_index)?);
            if pass == Pass::Retirements {
                merge.retire_superseded(&mut self.overlay, principal.device, &batch)?;
            } else if let Some(batch) = merge.select_writes(&mut self.overlay, pass, principal.device, &batch)?
                && !self.append_staged_writes(&principal, batch)?
            {
                break;
            }
            merge.steps.pop_front();
        }
        Ok(Some(merge))
    }

    /// Treats `batch` as an ordinary upload. Returns `false` if its markers have filled the round.
    fn append_staged_writes(&mut self, principal: &Principal, batch: Batch) -> Result<bool> {
        // The household's rules are those from before the merge.
        let rules = MarkerRules {
            purge_horizon: system::get_purge_horizon(&mut self.overlay)?,
            removed_devices: membership::list_removed_devices(&mut self.overlay)?,
            ..MarkerRules::default()
        };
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
