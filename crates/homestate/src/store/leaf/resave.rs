//! Returns a leaf's writes to a cloud that has lost them, after a restore that lacks a part of the archived log.
//!
//! The leaf first sends them as its [report](LeafReportPart). After the reload it makes those pending that the new log
//! still lacks. They keep their versions, so a full replica's late report of them is a duplicate. A retirement of nothing
//! stands for each write of the same actor that the leaf has dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use homestate_core::{
    Position, Version,
    batch::{Operation, WriteHeader},
    contract::{self, ACTION_PREFIX, ActionId, ActionRecord},
    erasure::DeletedScope,
    item::{Item, LiveVersion},
    knowledge::VersionVector,
    log::LogSource,
    membership::{self, DeviceRecord},
    restore::{
        CopyOriginals, LeafReportBuilder, LeafReportPart, ReportExtent, SkippedWrites, SupersededWrites,
        has_predecessors, is_reported_record,
    },
    scope::{self, ScopeRecord},
    system,
    view::ItemView,
};
use rustc_hash::FxHashSet;

use super::LeafState;
use crate::{
    Result, StoreTransaction,
    action::entry::list_stored_request_ids,
    store::{
        Rewind,
        index::{self, KeyRange, RowFilter},
        integrity::staged_writes::{list_salvaged_superseded, visit_salvaged_writes},
        kept_writes::{KeptWriter, PAGE_ITEM_COUNT},
        pending, records,
        replica::rewrite_index,
        rewind::save_rewind,
    },
};

/// Has the leaf's own writes that were live when it unsubscribed from their keys.
const DROPPED_DOCUMENT: &str = "leaf/dropped-writes";

/// Call it before the leaf drops the keys that `state` does not hold. The index must be flushed.
pub(super) fn record_dropped_writes(transaction: &mut StoreTransaction<'_>, state: &LeafState) -> Result<()> {
    let (device, entries) = (transaction.store.get_principal().device, transaction.get_actor_changes(0)?);
    let mut own_actors =
        FxHashSet::from_iter(entries.iter().filter(|entry| entry.device == device).map(|entry| entry.actor));
    pending::scan_writes(
        transaction.connection,
        &transaction.state.unpositioned,
        &VersionVector::default(),
        |header, _| {
            own_actors.extend((header.device == device).then_some(header.version.actor));
            Ok(ControlFlow::Continue(()))
        },
    )?;
    let mut dropped: BTreeSet<Version> = transaction.read_document(DROPPED_DOCUMENT)?.unwrap_or_default();
    index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |key, row, _| {
        if !system::is_system_key(key) && !state.holds(key) {
            let versions = row.iter_visible(transaction.state.head.position).map(|entry| entry.version);
            dropped.extend(versions.filter(|version| own_actors.contains(&version.actor)));
        }
        ControlFlow::Continue(())
    })?;
    if dropped.is_empty() { Ok(()) } else { transaction.write_document(DROPPED_DOCUMENT, &dropped) }
}

/// Returns the dropped writes that `writes` lack and follow.
fn list_passed_writes(transaction: &StoreTransaction<'_>, writes: &[FormerWrite]) -> Result<Vec<Version>> {
    let mut dropped: BTreeSet<Version> = transaction.read_document(DROPPED_DOCUMENT)?.unwrap_or_default();
    let versions = writes.iter().map(|write| write.header.version);
    versions.clone().for_each(|version| _ = dropped.remove(&version));
    let last_versions = VersionVector::from_iter(versions);
    Ok(dropped.into_iter().filter(|version| last_versions.contains(*version)).collect())
}

/// A write that the leaf held before it replaced its log.
struct FormerWrite {
    key: String,
    /// Its `key` is empty.
    header: WriteHeader<'static>,
    value: Vec<u8>,
}

impl FormerWrite {
    fn new(header: &WriteHeader<'_>, value: &[u8]) -> Self {
        let (key, value) = (header.key.to_owned(), value.to_vec());
        Self { key, header: WriteHeader { key: "", supersedes: header.supersedes.clone(), ..*header }, value }
    }
}

/// Returns the report of a leaf, or nothing unless the cloud has lost its cursor.
pub fn build_report(transaction: &mut StoreTransaction<'_>, max_batch_raw_bytes: usize) -> Result<Vec<LeafReportPart>> {
    let Some(state @ LeafState { fork: Some(fork), .. }) = LeafState::load(transaction)? else { return Ok(Vec::new()) };
    let FormerWrites { received_writes, mut writes, positioned, seen, mut live_versions, hidden_versions, .. } =
        FormerWrites::read(transaction, &state, fork)?;
    let superseded = if transaction.state.is_repairing {
        // The repair may have downloaded a part of the lost log.
        visit_salvaged_writes(transaction, |header, value| writes.push(FormerWrite::new(header, value)))?;
        writes.sort_by_key(|write| write.header.version);
        list_salvaged_superseded(transaction, fork, &state.active)?
    } else {
        // The authority may forbid a pending write, and then keeps what that supersedes.
        live_versions.extend(hidden_versions);
        // A write is live if its copy or its original is.
        let originals = CopyOriginals::load(transaction)?;
        let aliases = originals.iter_pairs().map(<[Version; 2]>::from);
        let aliases = aliases.filter(|pair| pair.iter().any(|version| live_versions.contains(version))).flatten();
        let live_versions = aliases.chain(live_versions.iter().copied());
        SupersededWrites::new(fork, state.active, &seen, live_versions, &SkippedWrites::load(transaction)?)
    };
    let extent = ReportExtent { positioned, dropped_versions: list_passed_writes(transaction, &writes)? };
    let mut report = LeafReportBuilder::new(fork, max_batch_raw_bytes);
    for FormerWrite { key, header, value } in received_writes.into_iter().chain(writes) {
        report.add_write(&WriteHeader { key: &key, ..header }, &value);
    }
    Ok(report.finish(superseded, (!transaction.state.is_repairing).then_some(extent)))
}

pub struct FormerWrites {
    rewind: Rewind,
    /// Other devices' live writes after the fork. Those of a leaf under repair are only device records.
    received_writes: Vec<FormerWrite>,
    /// The leaf's own live writes after the fork, and then all that were pending.
    writes: Vec<FormerWrite>,
    /// The leaf's actions whose records followed the fork, except the held ones that it sends again.
    decisions: Vec<(ActionId, ActionRecord)>,
    /// Its commits that only a summary shows. Only [`Self::take`] reads them.
    summarized_commits: Vec<contract::Fingerprint>,
    positioned: VersionVector,
    /// Also has the pending writes.
    seen: VersionVector,
    live_versions: FxHashSet<Version>,
    /// The writes that only pending ones supersede.
    hidden_versions: Vec<Version>,
    state: LeafState,
}

impl FormerWrites {
    fn read(transaction: &mut StoreTransaction<'_>, state: &LeafState, fork: Position) -> Result<Self> {
        let (device, live_positions) = (transaction.store.get_principal().device, transaction.get_live_positions()?);
        let (mut writes, mut action_ids, mut after) = (Vec::<FormerWrite>::new(), Vec::new(), fork);
        let (storeless_authors, mut received_writes) = (membership::list_storeless_authors(transaction)?, Vec::new());
        let is_intact = !transaction.state.is_repairing;
        let is_reported = |header: &WriteHeader<'_>| match system::is_system_key(header.key) {
            true if header.key.starts_with(DeviceRecord::KEY_PREFIX) => storeless_authors.contains(&header.device),
            true => is_intact && is_reported_record(header.key),
            false => is_intact && state.active.covers(header.key),
        };
        while let Some(stored) = records::read_next_record(transaction.connection, after)? {
            after = stored.record.positions.get_last();
            stored.visit_writes(|position, header, value| {
                if position > fork && live_positions.contains(position) {
                    writes.extend((header.device == device).then(|| FormerWrite::new(header, value)));
                    action_ids.extend(ActionId::parse_key(header.key));
                    if header.device != device && header.operation != Operation::Retire && is_reported(header) {
                        let header = WriteHeader { ends_transaction: true, ..header.clone() };
                        received_writes.push(FormerWrite::new(&header, value));
                    }
                }
                writes.last_mut().into_iter().for_each(|last| last.header.ends_transaction |= header.ends_transaction);
                Ok(())
            })?;
        }
        let logged_count = writes.len();
        pending::scan_writes(
            transaction.connection,
            &transaction.state.unpositioned,
            &VersionVector::default(),
            |header, value| {
                writes.push(FormerWrite::new(&header, value));
                Ok(ControlFlow::Continue(()))
            },
        )?;
        let (mut decisions, stored_ids) = (Vec::new(), list_stored_request_ids(transaction)?);
        for id in action_ids {
            let record = contract::get_record_or_hold(transaction, &id)?;
            let record = record.filter(|record| !record.is_held() || !stored_ids.contains(&id.request_id));
            decisions.extend(record.map(|record| (id, record)));
        }
        let (head, mut live_versions) = (transaction.state.head.position, FxHashSet::default());
        let mut logged_versions = Vec::new();
        index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
            live_versions.extend(row.iter_visible(head).map(|entry| entry.version));
            let logged =
                row.entries.iter().filter(|entry| entry.get_position().is_some_and(|position| position <= head));
            logged_versions.extend(logged.map(|entry| entry.version));
            ControlFlow::Continue(())
        })?;
        let pending_versions = writes[logged_count..].iter().map(|write| write.header.version);
        let hidden_versions = logged_versions.iter().copied().chain(pending_versions);
        let hidden_versions = hidden_versions.filter(|version| !live_versions.contains(version)).collect();
        let mut list_versions = |after| -> Result<VersionVector> {
            let entries = transaction.get_actor_changes(after)?.into_iter();
            Ok(entries.map(|entry| Version { actor: entry.actor, sequence: entry.sequence }).collect())
        };
        let (rewind, mut positioned) = (Rewind { fork, versions: list_versions(fork)? }, list_versions(0)?);
        positioned.extend(logged_versions);
        let mut seen = positioned.clone();
        seen.extend(transaction.state.unpositioned.iter());
        Ok(Self {
            rewind,
            summarized_commits: Vec::new(),
            received_writes,
            writes,
            decisions,
            positioned,
            seen,
            live_versions,
            hidden_versions,
            state: state.clone(),
        })
    }

    /// Removes the pending writes and the actor table, which belong to the log that the cloud lost after `fork`.
    pub(super) fn take(transaction: &mut StoreTransaction<'_>, state: &LeafState, fork: Position) -> Result<Self> {
        let device = transaction.store.get_principal().device;
        let summarized_commits = contract::list_summarized_commits(transaction, device)?;
        let former = Self { summarized_commits, ..Self::read(transaction, state, fork)? };
        rewrite_index(transaction, |row| row.entries.clear())?;
        transaction.connection.execute_batch("DELETE FROM pending; DELETE FROM actors")?;
        let store_state = &mut transaction.state;
        (store_state.unpositioned, store_state.acknowledged, store_state.actors) = Default::default();
        store_state.out_of_band_ledgers.clear();
        // The actor's next sequence may follow one that the cloud lacks.
        transaction.last_local_version = None;
        Ok(former)
    }

    /// Keeps the leaf's own values of each of `former_scopes` that the new log lacks, because no read reaches those.
    pub(super) fn keep_lost_scopes(
        &self,
        transaction: &mut StoreTransaction<'_>,
        former_scopes: &[ScopeRecord],
    ) -> Result<()> {
        let device = transaction.store.get_principal().device;
        for record in former_scopes {
            if scope::get_scope(transaction, record.id)?.is_some()
                || DeletedScope::load(transaction, record.id)?.is_some()
            {
                continue;
            }
            let Some(mut writer) = KeptWriter::open(transaction, record)? else { continue };
            let (prefix, mut items) = (record.id.build_prefix(), BTreeMap::<&str, Vec<LiveVersion>>::new());
            for FormerWrite { key, header, value } in &self.writes {
                let WriteHeader { version, read_position, timestamp_ms, .. } = *header;
                if key.starts_with(&prefix)
                    && (header.device, header.operation) == (device, Operation::Put)
                    && self.live_versions.contains(&version)
                {
                    let value = Some(value.clone().into());
                    let live = LiveVersion { version, device, value, position: None, read_position, timestamp_ms };
                    items.entry(key).or_default().push(live);
                }
            }
            let items = Vec::from_iter(items.into_iter().map(|(key, versions)| Item::new(key, versions)));
            items.chunks(PAGE_ITEM_COUNT).try_for_each(|page| writer.write_page(transaction, page.to_vec()))?;
            writer.write_lost_summary(transaction)?;
        }
        Ok(())
    }

    /// Makes those pending that the new log lacks.
    pub(super) fn save_missing(mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        // The write that linked one of these to a version of the new log may be lost.
        for write in &mut self.writes {
            if self.live_versions.contains(&write.header.version) && self.state.holds(&write.key) {
                let mut versions = transaction.get_item(&write.key)?.get_version_ids();
                versions.retain(|version| {
                    self.seen.contains(*version)
                        && !self.live_versions.contains(version)
                        && !write.header.supersedes.contains(version)
                });
                write.header.supersedes.extend(versions);
            }
        }
        save_missing_writes(transaction, std::mem::take(&mut self.writes), self.rewind.fork)?;
        // The new log may have a commit without its outcome or its refunds.
        for (id, former) in self.decisions {
            let current = contract::get_record_or_hold(transaction, &id)?;
            if former.is_held() && current.is_some() {
                continue;
            }
            let current = current.filter(|current| !current.is_held());
            let merged = current.iter().fold(former, |former, current| current.clone().merge(former));
            if current.as_ref() != Some(&merged) {
                system::write_value(transaction, &id.build_key(ACTION_PREFIX), &merged)?;
                transaction.end_local_transaction()?;
            }
        }
        // Only the authority writes summaries, so a lost one returns as the record of a lost commit.
        if !self.summarized_commits.is_empty() {
            let device = transaction.store.get_principal().device;
            contract::record_lost_commits(transaction, device, &self.summarized_commits)?;
            transaction.end_local_transaction()?;
        }
        // A repair records the rewind of the damaged log.
        if transaction.state.is_repairing { Ok(()) } else { save_rewind(transaction, &self.rewind) }
    }
}

/// Makes those of `writes` pending that the store lacks. Another device's write is left to that device if the store lacks a
/// predecessor.
fn save_missing_writes(transaction: &mut StoreTransaction<'_>, writes: Vec<FormerWrite>, fork: Position) -> Result<()> {
    let (device, mut last_id) = (transaction.store.get_principal().device, None);
    for FormerWrite { key, header, value } in writes {
        let header = WriteHeader { key: &key, read_position: header.read_position.min(fork), ..header };
        let Version { actor, sequence } = header.version;
        let next_sequence = transaction.get_highest_sequence(actor)? + 1;
        if sequence < next_sequence
            || (header.device != device && !has_predecessors(transaction, &VersionVector::default(), &header)?)
        {
            continue;
        }
        for sequence in next_sequence..sequence {
            let (version, supersedes) = (Version { actor, sequence }, Default::default());
            let filler =
                WriteHeader { version, operation: Operation::Retire, supersedes, ends_transaction: false, ..header };
            transaction.add_pending_write(&filler, &[])?;
        }
        last_id = Some(transaction.add_pending_write(&header, &value)?);
    }
    last_id.map_or(Ok(()), |id| pending::end_transaction(transaction.connection, id))
}
