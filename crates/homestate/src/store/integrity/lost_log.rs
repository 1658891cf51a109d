//! Gives a restored cloud what it has lost of a damaged store's [former log](super::former_log).
//!
//! The store has downloaded the restored log. It takes on the state that a rewind would have left: the lost live
//! writes are pending under their versions, and the writes that it had seen superseded are not live. Its next session
//! is then an ordinary reupload.
//!
//! A write counts as superseded only on evidence, so damage can add a conflict but remove no value.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use bytes::Bytes;
use homestate_core::{
    ActorId, DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
    contract::{self, POLICY_KEY},
    encoding::encode_positions,
    knowledge::VersionVector,
    log::{ActorEntry, LogSource, Replica},
    membership,
    restore::{self, Reuploads, SkippedWrites, get_copy_version, may_be_copy_version},
    system::{self, DAMAGED_REPORT_KEY, PURGE_HORIZON_KEY, is_system_key},
    view::ItemView,
};
use roaring::RoaringTreemap;
use rusqlite::Connection;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    arrivals::Arrivals,
    former_log::{self, FormerLog},
    replay::{scan_transactions, visit_independent_writes},
    reported_rules::{add_value_carriers, read_former_knowledge},
    salvage::Salvage,
    skipped_writes::add_copies,
};
use crate::{
    Result, StoreTransaction, partial_messages,
    store::{
        index::{self, IndexEntry, IndexRow, KeyRange, RowFilter},
        pending,
        replica::rewrite_index,
        revocations::read_revocations,
        rewind::{Rewind, add_rewound_actors, save_rewind, take_rewind},
        state::State,
    },
};

/// The writes that a rewind had made pending are numbered from here.
const REWOUND_POSITION: Position = Position::MAX / 2;

/// The difference between the former log and the store's.
#[derive(Default)]
pub(super) struct LostLog {
    /// The intact live writes that the store lacks, in the order of the former log.
    intact_writes: BTreeSet<(Position, Version)>,
    /// Those of `intact_writes` that the restored log has skipped.
    copied_writes: BTreeSet<Version>,
    /// The writes that may be live, and that the reupload skips.
    skipped_writes: SkippedWrites,
    /// The live writes that are known to be damaged, with their keys.
    pub damaged_writes: BTreeMap<Version, String>,
    /// There may be others.
    pub has_unknown_damage: bool,
    /// A lost unsent write may have superseded a lost one that a rewind had made pending. No index lists the latter.
    has_unlisted_writes: bool,
    /// The live writes that the cloud would refuse as duplicates, and may lack.
    pub passed_writes: BTreeMap<Version, String>,
    /// An item may keep a version that the former log had superseded.
    pub has_uncertain_item: bool,
    /// Live in the store, and superseded in the former log.
    superseded_versions: FxHashSet<Version>,
    /// That of the former log, if the restored log may lack it and its write is destroyed.
    purge_horizon: Option<Position>,
    /// A destroyed write may be the marker of an intact one that a policy or a removal forbids.
    may_lack_marker: bool,
    /// An unsent write has a `read_position` of the lost log, which is valid only within a reupload.
    pub has_lost_reads: bool,
    /// The puts that were live in the damaged store, and that a downloaded write has replaced.
    pub replaced_puts: BTreeSet<Version>,
    /// The writes that an intact write had superseded, of the items that a downloaded write has changed.
    pub replaced_predecessors: BTreeSet<Version>,
    /// What the reupload adds to the log's sequences.
    pub sequences: VersionVector,
    /// See [`FormerLog::uncertain_sequences`].
    pub uncertain_sequences: BTreeMap<ActorId, Bytes>,
}

/// What the damaged store knew about the liveness of its writes.
struct Liveness<'a> {
    log: &'a FormerLog,
    rows: BTreeMap<String, IndexRow>,
    /// Of the intact writes.
    positions: FxHashMap<Version, Position>,
    /// The intact puts and deletes that the store lacks, with their keys.
    missing_writes: Vec<(Position, Version, String)>,
    /// Of the intact transactions. An intact write of a damaged transaction is lost.
    pending_versions: FxHashSet<Version>,
    /// By an intact write, with that write's operation and version.
    superseded_versions: FxHashMap<Version, (Operation, Version)>,
    /// Superseded by a pending write, which is put back only after the reupload. Each has its key.
    shadowed_versions: FxHashMap<Version, String>,
    /// Those of `shadowed_versions` that a write of an intact transaction supersedes.
    overwritten_versions: FxHashSet<Version>,
    /// The values that a lost write of these keys superseded stay.
    damaged_keys: BTreeSet<String>,
}

impl<'a> Liveness<'a> {
    /// `is_missing` selects the writes that the store lacks.
    fn load(
        connection: &Connection,
        log: &'a FormerLog,
        head: Position,
        is_missing: impl Fn(Version) -> bool,
    ) -> Result<Self> {
        let (positions, missing_writes, pending_versions, superseded_versions, shadowed_versions) = Default::default();
        let (rows, damaged_keys) = (log.read_index(connection, head)?, log.lost_writes.values().cloned().collect());
        let mut liveness = Self {
            log,
            rows,
            positions,
            missing_writes,
            pending_versions,
            superseded_versions,
            shadowed_versions,
            overwritten_versions: FxHashSet::default(),
            damaged_keys,
        };
        visit_positioned_writes(connection, log, |position, header, _| {
            let successor = (header.operation, header.version);
            liveness.superseded_versions.extend(header.supersedes.iter().map(|version| (*version, successor)));
            let is_first_copy = liveness.positions.insert(header.version, position).is_none();
            if is_first_copy && is_missing(header.version) && header.operation != Operation::Retire {
                liveness.missing_writes.push((position, header.version, header.key.to_owned()));
            }
            Ok(())
        })?;
        scan_transactions(connection, |rows, is_intact| {
            for row in rows {
                liveness.pending_versions.extend(is_intact.then_some(row.version));
                let WriteHeader { key, supersedes, .. } = row.decode_header()?;
                liveness.overwritten_versions.extend(supersedes.iter().filter(|_| is_intact));
                liveness.shadowed_versions.extend(supersedes.into_iter().map(|version| (version, key.to_owned())));
            }
            Ok(())
        })?;
        Ok(liveness)
    }

    fn is_intact(&self, version: Version) -> bool {
        self.positions.contains_key(&version) || self.pending_versions.contains(&version)
    }

    /// Reports whether a write that `pending` covers, and that never had a position, is neither intact nor in `held`.
    fn has_lost_unsent_write(&self, pending: &VersionVector, held: &VersionVector) -> bool {
        pending.iter().any(|last| {
            let sent_sequence = held.get_sequence(last.actor).max(self.log.positioned.get_sequence(last.actor));
            (sent_sequence + 1..=last.sequence).any(|sequence| !self.is_intact(Version { sequence, ..last }))
        })
    }

    /// Returns the writes that the index lists, and that are neither intact nor in `held`, with their keys.
    fn list_damaged_writes(&self, held: &VersionVector) -> BTreeMap<Version, String> {
        let is_damaged = |version: &Version| {
            // An outdated row may list a write that was compacted since.
            let was_compacted = self.log.has_all_records && self.log.positioned.contains(*version);
            !self.is_intact(*version) && !was_compacted && !held.contains(*version)
        };
        let entries = self.rows.iter().flat_map(|(key, row)| row.entries.iter().map(move |entry| (entry.version, key)));
        entries.filter(|(version, _)| is_damaged(version)).map(|(version, key)| (version, key.clone())).collect()
    }

    /// `position` is that in the former log, if it is known.
    fn is_superseded(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        let (row, stored_position) = (self.rows.get(key), self.positions.get(&version).copied());
        if self.superseded_versions.contains_key(&version) {
            return true;
        }
        // The index keeps a write that only a pending one supersedes, unless that write is pending too.
        let may_be_pending = position.or(stored_position).is_none_or(|position| position > REWOUND_POSITION);
        if self.damaged_keys.contains(key)
            || (may_be_pending && self.shadowed_versions.contains_key(&version))
            || row.is_some_and(|row| row.entries.iter().any(|live| live.version == version))
        {
            return false;
        }
        let was_compacted = self.log.has_all_records && stored_position.is_none();
        let entry_positions =
            row.iter().flat_map(|row| &row.entries).filter_map(|live| self.positions.get(&live.version));
        let rewound_position = entry_positions.copied().filter(|position| *position > REWOUND_POSITION).max();
        let row_position = rewound_position.or(row.and_then(former_log::find_last_position));
        self.log.has_all_blocks
            || was_compacted
            || position.or(stored_position).is_some_and(|position| Some(position) < row_position)
    }

    /// Returns the puts that were live in the damaged store, or may have been, and that `is_selected` accepts with their keys.
    fn list_live_puts(
        &self,
        connection: &Connection,
        is_selected: impl Fn(&str, Version) -> bool,
    ) -> Result<BTreeSet<Version>> {
        let mut puts = BTreeSet::new();
        let mut add_put = |key: &str, version| {
            let is_live = || !self.log.positioned.contains(version) || !self.is_superseded(key, version, None);
            if is_selected(key, version) && !self.overwritten_versions.contains(&version) && is_live() {
                puts.insert(version);
            }
        };
        for (key, row) in &self.rows {
            row.entries.iter().filter(|entry| entry.value_bytes.is_some()).for_each(|put| add_put(key, put.version));
        }
        if !self.log.has_all_blocks {
            former_log::visit_puts(connection, 0, |header, _| {
                add_put(header.key, header.version);
                Ok(())
            })?;
        }
        Ok(puts)
    }

    /// Reports whether the former log retired `version` without a successor, or purged a delete that followed it.
    fn is_retired(&self, key: &str, version: Version) -> bool {
        let find_successor = |version| self.superseded_versions.get(&version).copied();
        let has_retirement = |version| matches!(find_successor(version), Some((Operation::Retire, _)));
        let mut successors = std::iter::successors(find_successor(version), |(_, version)| find_successor(*version));
        // A rewound store's index omits a rewound write that an unsent one supersedes.
        let is_unsent = |entry: &IndexEntry| {
            !self.log.was_reuploading && entry.get_position().is_none() && !self.log.positioned.contains(entry.version)
        };
        has_retirement(version)
            || successors.any(|(operation, version)| operation == Operation::Delete && has_retirement(version))
            || (self.log.has_all_blocks && self.rows.get(key).is_none_or(|row| row.entries.iter().all(is_unsent)))
    }
}

/// Calls `visit` with the intact writes that had a position.
pub(super) fn visit_positioned_writes(
    connection: &Connection,
    log: &FormerLog,
    mut visit: impl FnMut(Position, &WriteHeader<'_>, &[u8]) -> Result<()>,
) -> Result<()> {
    former_log::visit_writes(connection, &mut visit)?;
    let mut position = REWOUND_POSITION;
    pending::scan_salvaged(connection, |row| {
        position += 1;
        if log.positioned.contains(row.version) { visit(position, &row.decode_header()?, &row.value) } else { Ok(()) }
    })
}

impl LostLog {
    fn has_damage(&self) -> bool {
        self.has_unknown_damage || self.has_unlisted_writes || !self.damaged_writes.is_empty()
    }

    pub fn needs_reupload(&self) -> bool {
        !self.sequences.is_empty() || !self.superseded_versions.is_empty()
    }

    /// Reports whether an ordinary upload of the copies is all that the restored log needs.
    pub fn has_only_copies(&self) -> bool {
        self.superseded_versions.is_empty() && self.sequences.iter().count() == self.copied_writes.len()
    }

    /// Adds the versions in the store's `row` that the former log superseded. `is_uploaded` tells that `key` gets another
    /// from that log, and `has_unsent_write` that the reupload has an unsent one.
    fn compare_item(
        &mut self,
        liveness: &Liveness<'_>,
        key: &str,
        row: &IndexRow,
        fork: Position,
        is_uploaded: bool,
        has_unsent_write: bool,
    ) {
        let (log, mut superseded, mut kept_count) = (liveness.log, Vec::new(), usize::from(is_uploaded));
        for entry in &row.entries {
            let (version, shared_position) = (entry.version, entry.get_position().filter(|position| *position <= fork));
            let was_seen = shared_position.is_some()
                || log.positioned.contains(version)
                || liveness.superseded_versions.contains_key(&version);
            if was_seen && liveness.is_superseded(key, version, shared_position) {
                superseded.push(version);
            } else if was_seen {
                kept_count += 1;
            }
        }
        let listed_count = liveness.rows.get(key).map_or(0, |row| row.entries.len());
        self.has_uncertain_item |= !log.has_all_blocks && kept_count > listed_count.max(1);
        // Another damaged store's reupload may have passed the successor. A summary is a successor under another key.
        if !is_uploaded && !has_unsent_write && superseded.len() == row.entries.len() {
            let may_lack_summary =
                self.has_unknown_damage || liveness.damaged_keys.first().is_some_and(|key| is_system_key(key));
            superseded
                .retain(|version| liveness.is_retired(key, *version) && !(may_lack_summary && is_system_key(key)));
            self.has_uncertain_item |= superseded.len() < row.entries.len();
        }
        self.superseded_versions.extend(superseded);
    }

    /// The superseded writes count as seen. A sequence ends before its actor's last damaged writes, and passes the others,
    /// so that their return from another store needs no second reupload.
    fn find_sequences(&self, liveness: &Liveness<'_>) -> VersionVector {
        let find_superseded_end = |last: Version| {
            let mut versions = (1..=last.sequence).rev().map(|sequence| Version { sequence, ..last });
            versions.find(|version| !self.damaged_writes.contains_key(version))
        };
        let superseded_ends =
            liveness.log.positioned.iter().filter(|_| !self.has_unknown_damage).filter_map(find_superseded_end);
        // A write that arrived after its successor would be live on some replicas only.
        let predecessors = liveness.superseded_versions.keys().copied();
        superseded_ends.chain(predecessors).chain(self.intact_writes.iter().map(|(_, version)| *version)).collect()
    }

    fn set_sequences(&mut self, liveness: &Liveness<'_>, sequences: &VersionVector, held: &VersionVector) {
        let has_damage = self.has_damage();
        self.sequences = sequences.iter().filter(|last| !held.contains(*last)).collect();
        for last in self.sequences.iter().filter(|_| has_damage) {
            let is_uncertain = |&sequence: &u64| {
                let version = Version { sequence, ..last };
                !liveness.positions.contains_key(&version) && !liveness.superseded_versions.contains_key(&version)
            };
            let uncertain =
                RoaringTreemap::from_iter((held.get_sequence(last.actor) + 1..=last.sequence).filter(is_uncertain));
            // Any of them may be the predecessor of a damaged write, and so be live in a store that lacks that write.
            uncertain.iter().for_each(|sequence| self.skipped_writes.insert(Version { sequence, ..last }));
            if !uncertain.is_empty() {
                self.uncertain_sequences.insert(last.actor, encode_positions(&uncertain));
            }
        }
    }
}

/// Returns the end of what the store's log shares with `log`, unless it has all of that and nothing is `skipped`.
pub(super) fn find_fork(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    salvage: &Salvage,
    skipped: &BTreeSet<Version>,
) -> Result<Option<Position>> {
    let former_head = salvage.head.unwrap_or(0);
    let fork = log.epochs.find_fork(&transaction.get_epochs()?, former_head.min(transaction.state.head.position));
    let has_cursor = match (log.cursor, restore::get_restore_id(transaction)?.cmp(&log.restore_id)) {
        (Some(cursor), _) => transaction.contains_cursor(cursor)?,
        (None, Ordering::Less) => false,
        (None, Ordering::Greater) if log.epochs != Default::default() => salvage.head <= Some(fork),
        // The last epochs may be lost with the state, so they show no fork without a restore.
        (None, _) => salvage.head <= Some(transaction.state.head.position),
    };
    let has_writes =
        skipped.is_empty() && read_sequences(transaction, log.positioned.iter())?.contains_all(&log.positioned);
    // Every log starts with the household's creation.
    Ok((log.was_reuploading || !has_cursor || !has_writes).then_some(fork.max(1)))
}

/// Returns the highest sequence that the store has of each actor of `versions`.
pub(super) fn read_sequences(
    transaction: &mut StoreTransaction<'_>,
    versions: impl Iterator<Item = Version>,
) -> Result<VersionVector> {
    versions
        .map(|Version { actor, .. }| Ok(Version { actor, sequence: transaction.get_highest_sequence(actor)? }))
        .collect()
}

/// `skipped` are the salvaged writes that the store counts as seen and lacks.
pub(super) fn read_lost_log(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    salvage: &Salvage,
    arrivals: &Arrivals,
    skipped: &BTreeSet<Version>,
    fork: Position,
) -> Result<LostLog> {
    let held = read_sequences(transaction, log.positioned.iter().chain(salvage.pending.iter()))?;
    let is_missing = |version| !held.contains(version) || skipped.contains(&version);
    let mut liveness = Liveness::load(transaction.connection, log, salvage.head.unwrap_or(Position::MAX), is_missing)?;
    let mut lost = LostLog {
        damaged_writes: liveness.list_damaged_writes(&held),
        has_unknown_damage: !log.has_all_blocks && !log.has_all_records,
        ..LostLog::default()
    };
    let all_skipped = SkippedWrites::load(transaction)?;
    lost.has_unlisted_writes =
        log.may_lack_rewound_writes() && (lost.has_damage() || liveness.has_lost_unsent_write(&salvage.pending, &held));
    liveness.damaged_keys.extend(lost.damaged_writes.values().cloned());
    // The log counts a write that another damaged store has skipped as seen, and lacks it too.
    for (key, row) in &liveness.rows {
        for version in row.entries.iter().map(|entry| entry.version).filter(|version| all_skipped.contains(*version)) {
            if !liveness.is_intact(version) && transaction.get_highest_sequence(get_copy_version(version).actor)? == 0 {
                liveness.damaged_keys.insert(key.clone());
            }
        }
    }
    let (listed_keys, mut unlisted_writes) = (liveness.damaged_keys.clone(), FxHashMap::default());
    // The index omits a lost write that a pending one supersedes, and the latter may follow only after the reupload.
    for (&version, key) in liveness.shadowed_versions.iter().filter(|_| lost.has_unlisted_writes) {
        let is_missing = !held.contains(version) || all_skipped.contains(version);
        if is_missing && !liveness.is_intact(version) && !liveness.superseded_versions.contains_key(&version) {
            liveness.damaged_keys.insert(key.clone());
            unlisted_writes.insert(version, key.clone());
        }
    }
    lost.damaged_writes.retain(|version, _| !salvage.pending.contains(*version) || log.positioned.contains(*version));
    let mut uploaded_keys = BTreeSet::new();
    for (position, version, key) in &liveness.missing_writes {
        if !liveness.is_superseded(key, *version, None) {
            lost.intact_writes.insert((*position, *version));
            lost.copied_writes.extend(skipped.get(version));
            uploaded_keys.insert(key.as_str());
        }
    }
    for (key, row) in liveness.rows.iter().filter(|(key, _)| log.has_all_blocks && !is_system_key(key)) {
        let is_lost_put = |entry: &&IndexEntry| {
            entry.value_bytes.is_some() && entry.get_position().is_none_or(|position| position > fork)
        };
        for version in row.entries.iter().filter(is_lost_put).map(|entry| entry.version) {
            let is_older = |live: &IndexEntry| live.version != version && log.positioned.contains(live.version);
            if held.contains(version)
                && !liveness.overwritten_versions.contains(&version)
                && transaction.read_index_row(key)?.entries.iter().all(is_older)
            {
                lost.passed_writes.insert(version, key.clone());
            }
        }
        let versions = row.entries.iter().map(|entry| entry.version);
        lost.passed_writes
            .extend(versions.filter(|version| all_skipped.contains(*version)).map(|version| (version, key.clone())));
    }
    if !uploaded_keys.contains(PURGE_HORIZON_KEY)
        && (lost.has_unknown_damage || lost.damaged_writes.values().any(|key| key == PURGE_HORIZON_KEY))
    {
        let horizon: Option<Position> = transaction.read_document(former_log::PURGE_HORIZON_DOCUMENT)?;
        lost.purge_horizon = horizon.filter(|horizon| *horizon > fork.min(transaction.state.purge_horizon));
    }
    lost.may_lack_marker = lost.has_damage() && may_have_rule_for(transaction, &uploaded_keys)?;
    let sequences = lost.find_sequences(&liveness);
    lost.set_sequences(&liveness, &sequences, &read_sequences(transaction, sequences.iter())?);
    lost.sequences.extend(lost.copied_writes.iter().copied().map(get_copy_version));
    let (mut unsent_keys, mut overwritten_versions) = (BTreeSet::new(), Vec::new());
    visit_independent_writes(transaction, salvage, arrivals, &lost.sequences, |header, _| {
        lost.has_lost_reads |= header.read_position > fork && !is_system_key(header.key);
        overwritten_versions.extend(header.supersedes);
        unsent_keys.insert(header.key.to_owned());
    })?;
    lost.has_lost_reads &= log.is_forked(salvage, fork);
    if lost.has_lost_reads || (log.may_lack_rewound_writes() && lost.needs_reupload() && !lost.has_only_copies()) {
        overwritten_versions.iter().for_each(|version| _ = unlisted_writes.remove(version));
    } else {
        unsent_keys.clear();
    }
    liveness.damaged_keys = listed_keys.into_iter().chain(unlisted_writes.into_values()).collect();
    transaction.flush_index()?;
    let mut changed_rows = BTreeMap::new();
    index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |key, mut row, _| {
        row.entries = row.iter_visible(transaction.state.head.position).copied().collect();
        lost.compare_item(&liveness, key, &row, fork, uploaded_keys.contains(key), unsent_keys.contains(key));
        if !is_system_key(key) && row.entries.iter().any(|live| !log.positioned.contains(live.version)) {
            changed_rows.insert(key.to_owned(), row);
        }
        ControlFlow::Continue(())
    })?;
    lost.replaced_puts = liveness.list_live_puts(transaction.connection, |key, version| {
        held.contains(version)
            && changed_rows.get(key).is_some_and(|row| row.entries.iter().all(|live| live.version != version))
    })?;
    visit_positioned_writes(transaction.connection, log, |_, header, _| {
        lost.replaced_predecessors.extend(header.supersedes.iter().filter(|_| changed_rows.contains_key(header.key)));
        Ok(())
    })?;
    let shadowed = liveness.shadowed_versions.iter().filter(|(_, key)| changed_rows.contains_key(*key));
    let overwritten =
        shadowed.map(|(version, _)| version).filter(|version| liveness.overwritten_versions.contains(version));
    lost.replaced_predecessors.extend(overwritten);
    Ok(lost)
}

/// Reports whether a policy or a removal may forbid a write of `uploaded_keys`.
fn may_have_rule_for(transaction: &mut StoreTransaction<'_>, uploaded_keys: &BTreeSet<&str>) -> Result<bool> {
    let policy = contract::get_policy(transaction)?;
    Ok(uploaded_keys.iter().any(|key| *key == POLICY_KEY || policy.may_forbid_write(key))
        || !membership::list_removed_devices(transaction)?.is_empty()
        || read_revocations(transaction)?.is_some_and(|revocations| !revocations.removed_devices.is_empty()))
}

/// Returns the devices that may have a damaged write of `lost`: its author, and those that have yet to report.
pub(super) fn list_possible_holders(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    lost: &LostLog,
) -> Result<BTreeSet<DeviceId>> {
    if !lost.has_damage() {
        return Ok(BTreeSet::new());
    }
    let is_restore_known = log.was_reuploading || restore::get_restore_id(transaction)? > log.restore_id;
    let unreported: Vec<_> = match restore::get_awaited_devices(transaction)? {
        // The hold after a rollback of the replicas' disks begins only when an intact store connects.
        None if !is_restore_known => {
            membership::list_devices(transaction)?.iter().map(|record| record.device).collect()
        }
        awaited => awaited.unwrap_or_default(),
    };
    // A leaf reports only its own lost writes.
    let (state, are_authors_known) =
        (restore::get_state(transaction)?, !lost.has_unknown_damage && !lost.has_unlisted_writes);
    let unreported = unreported.into_iter().filter(|device| !(are_authors_known && state.awaits_leaf(*device)));
    let authors = lost.damaged_writes.keys().filter_map(|version| log.devices.get(&version.actor).copied());
    Ok(authors.chain(unreported).collect())
}

/// See [`FormerLog::uncertain_sequences`].
pub(in crate::store) fn read_uncertain_sequences(
    transaction: &StoreTransaction<'_>,
) -> Result<BTreeMap<ActorId, Bytes>> {
    Ok(transaction.read_document::<FormerLog>(former_log::DOCUMENT_NAME)?.unwrap_or_default().uncertain_sequences)
}

/// Returns what the reupload states of the `rewound` writes: that the lost log has flagged them for its purged deletes.
/// A repair also rewinds the writes that it has downloaded from the restored log, which may hide such a delete.
pub(in crate::store) fn select_lost_positions(
    transaction: &StoreTransaction<'_>,
    rewound: VersionVector,
) -> Result<VersionVector> {
    if transaction.read_document(former_log::PURGE_HORIZON_DOCUMENT)? <= Some(transaction.state.head.position) {
        return Ok(rewound);
    }
    let log: FormerLog = transaction.read_document(former_log::DOCUMENT_NAME)?.unwrap_or_default();
    let limit_sequence = |last: Version| match may_be_copy_version(last) {
        true => last,
        false => Version { sequence: last.sequence.min(log.positioned.get_sequence(last.actor)), ..last },
    };
    Ok(rewound.iter().map(limit_sequence).collect())
}

/// Empties what the repair has downloaded. The cloud omits the writes that a reupload's sequences cover.
pub(super) fn discard_download(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    transaction.flush_index()?;
    for table in ["records", "pending", "actors", "epochs", "base_blocks", "recent_blocks", "conflict_keys"] {
        transaction.connection.execute(&format!("DELETE FROM {table}"), [])?;
    }
    transaction.item_cache.clear();
    transaction.state = State { is_repairing: true, commit_count: transaction.state.commit_count, ..State::default() };
    transaction.last_local_version = None;
    Ok(())
}

/// Makes the copies of `lost` pending, after which it needs no reupload.
pub(super) fn add_lost_copies(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    lost: &mut LostLog,
) -> Result<()> {
    let mut rows = Vec::new();
    visit_positioned_writes(transaction.connection, log, |_, header, value| {
        if lost.copied_writes.remove(&header.version) {
            rows.push(pending::PendingRow::from_write(header, value)?);
        }
        Ok(())
    })?;
    (lost.intact_writes, lost.sequences) = Default::default();
    add_copies(transaction, &rows)
}

/// Returns what a rewind of the intact store would have recorded. Its watches have yet to be compared with the download.
pub(super) fn build_former_rewind(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    fork: Position,
) -> Result<Rewind> {
    if let Some(earlier) = take_rewind(transaction)? {
        return Ok(Rewind { fork: earlier.fork.min(fork), ..earlier });
    }
    Ok(Rewind { fork, versions: log.positioned.clone() })
}

/// Rewinds the store to `fork`, and adds `lost` to what it uploads again.
pub(super) fn start_reupload(
    transaction: &mut StoreTransaction<'_>,
    log: &FormerLog,
    salvage: &Salvage,
    lost: &LostLog,
    fork: Position,
) -> Result<()> {
    let knowledge = read_former_knowledge(transaction, log, salvage, lost, fork)?;
    let has_purged_since_fork = transaction.state.purge_horizon > fork;
    rewrite_index(transaction, |row| row.entries.retain(|entry| !lost.superseded_versions.contains(&entry.version)))?;
    let rewind = build_former_rewind(transaction, log, fork)?;
    transaction.rewind(fork)?;
    save_rewind(transaction, &Rewind { fork: rewind.fork.min(transaction.state.head.position), ..rewind })?;
    // That of an earlier reupload from the same fork would pass for this one's.
    partial_messages::discard_own_manifest(transaction)?;
    // A reupload takes effect as a whole, so a transaction may end where its next write is missing.
    let (mut placements, mut writes) = (FxHashMap::default(), lost.intact_writes.iter().peekable());
    let mut id = pending::get_last_id(transaction.connection)?;
    while let Some(&(position, version)) = writes.next() {
        id += 1;
        placements.insert(version, (id, writes.peek().is_none_or(|(next, _)| *next != position + 1)));
    }
    visit_positioned_writes(transaction.connection, log, |_, header, value| {
        let Some((id, precedes_gap)) = placements.remove(&header.version) else { return Ok(()) };
        let mut header = WriteHeader { ends_transaction: header.ends_transaction || precedes_gap, ..header.clone() };
        if lost.copied_writes.contains(&header.version) {
            header.version = get_copy_version(header.version);
        }
        // A further restore may lose that purge, which the reupload then brings back together with this put.
        if has_purged_since_fork && header.operation == Operation::Put {
            header.read_position = Reuploads::FOREIGN_READ_POSITION;
        }
        transaction.insert_pending_write(Some(id), &header, value).map(drop)
    })?;
    let position = transaction.state.head.position;
    add_rewound_actors(
        transaction,
        lost.sequences.iter().map(|Version { actor, sequence }| ActorEntry {
            actor,
            device: log.devices.get(&actor).copied().unwrap_or(DeviceId::CLOUD),
            sequence,
            position,
        }),
    )?;
    add_value_carriers(transaction, log, lost)?;
    knowledge.save(transaction)?;
    // The authority flags the puts that may hide a purged delete only if the reupload has this item.
    if let Some(horizon) = lost.purge_horizon.map(|horizon| horizon.max(transaction.state.purge_horizon)) {
        system::write_value(transaction, PURGE_HORIZON_KEY, &horizon)?;
    }
    if lost.may_lack_marker {
        system::write_value(transaction, DAMAGED_REPORT_KEY, &true)?;
    }
    Ok(lost.skipped_writes.save(transaction)?)
}
