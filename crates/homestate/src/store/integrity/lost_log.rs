//! Gives a restored cloud what it has lost of a damaged store's [former log](super::former_log).
//!
//! The store has downloaded the restored log. It takes on the state that a rewind would have left: the lost live
//! writes are pending under their versions, and the writes that it had seen superseded are not live. Its next session
//! is then an ordinary reupload.
//!
//! A write counts as superseded only on evidence, so damage can add a conflict but remove no value.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use bytes::Bytes;
use homestate_core::{
    ActorId, DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
    knowledge::VersionVector,
    log::{ActorEntry, LogSource, Replica},
    membership, restore,
    view::ItemView,
    wire::encode_positions,
};
use roaring::RoaringTreemap;
use rusqlite::Connection;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    former_log::{self, FormerLog},
    salvage::Salvage,
};
use crate::{
    Result, StoreTransaction, partial_messages,
    store::{
        index::{self, IndexRow, KeyRange, RowFilter},
        pending,
        state::State,
    },
};

/// The writes that a rewind had made pending are numbered from here.
const REWOUND_POSITION: Position = Position::MAX / 2;

/// The difference between the former log and the store's.
pub(super) struct LostLog {
    /// The intact live writes that the store lacks, in the order of the former log.
    intact_writes: BTreeSet<(Position, Version)>,
    /// The live writes that are known to be damaged, with their keys.
    pub damaged_writes: BTreeMap<Version, String>,
    /// There may be others.
    pub has_unknown_damage: bool,
    /// An item has several versions, and lost the index row that would show whether one was superseded.
    pub has_uncertain_conflict: bool,
    /// Live in the store, and superseded in the former log.
    superseded_versions: FxHashSet<Version>,
    /// What the reupload adds to the log's sequences.
    sequences: VersionVector,
    /// See [`FormerLog::uncertain_sequences`].
    pub uncertain_sequences: BTreeMap<ActorId, Bytes>,
}

/// What the damaged store knew about the liveness of its writes.
struct Liveness<'a> {
    log: &'a FormerLog,
    rows: BTreeMap<String, IndexRow>,
    /// Of the intact writes.
    positions: FxHashMap<Version, Position>,
    /// By an intact write.
    superseded_versions: FxHashSet<Version>,
    /// Superseded by a pending write, which is put back only after the reupload.
    shadowed_versions: FxHashSet<Version>,
    /// The values that a damaged write of these keys superseded stay.
    damaged_keys: BTreeSet<String>,
}

impl Liveness<'_> {
    /// `position` is that in the former log, if it is known.
    fn is_superseded(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        let (row, stored_position) = (self.rows.get(key), self.positions.get(&version).copied());
        if self.superseded_versions.contains(&version) {
            return true;
        }
        if self.damaged_keys.contains(key)
            || self.shadowed_versions.contains(&version)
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
}

/// Calls `visit` with the intact writes that had a position.
fn visit_positioned_writes(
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
    pub fn needs_reupload(&self) -> bool {
        !self.sequences.is_empty() || !self.superseded_versions.is_empty()
    }
}

impl StoreTransaction<'_> {
    /// Returns the end of what the store's log shares with `log`, unless it has all of that.
    pub(super) fn find_fork(&mut self, log: &FormerLog, salvage: &Salvage) -> Result<Option<Position>> {
        let former_head = salvage.head.unwrap_or(0);
        let fork = log.epochs.find_fork(&self.get_epochs()?, former_head.min(self.state.head.position));
        let has_cursor = match log.cursor {
            Some(cursor) => self.contains_cursor(cursor)?,
            None if log.epochs == Default::default() => salvage.head <= Some(self.state.head.position),
            None => salvage.head <= Some(fork),
        };
        let has_writes = self.read_sequences(log.positioned.iter())?.contains_all(&log.positioned);
        // Every log starts with the household's creation.
        Ok((log.was_reuploading || !has_cursor || !has_writes).then_some(fork.max(1)))
    }

    /// Returns the highest sequence that the store has of each actor of `versions`.
    pub(super) fn read_sequences(&mut self, versions: impl Iterator<Item = Version>) -> Result<VersionVector> {
        versions
            .map(|Version { actor, .. }| Ok(Version { actor, sequence: self.get_highest_sequence(actor)? }))
            .collect()
    }

    pub(super) fn read_lost_log(&mut self, log: &FormerLog, salvage: &Salvage, fork: Position) -> Result<LostLog> {
        let (connection, held) =
            (self.connection, self.read_sequences(log.positioned.iter().chain(salvage.pending.iter()))?);
        let rows = log.read_index(connection, salvage.head.unwrap_or(Position::MAX))?;
        let (mut positions, mut superseded_versions, mut candidates) =
            (FxHashMap::default(), FxHashSet::default(), Vec::new());
        visit_positioned_writes(connection, log, |position, header, _| {
            superseded_versions.extend(header.supersedes.iter().copied());
            let is_first_copy = positions.insert(header.version, position).is_none();
            if is_first_copy && !held.contains(header.version) && header.operation != Operation::Retire {
                candidates.push((position, header.version, header.key.to_owned()));
            }
            Ok(())
        })?;
        let (mut pending_versions, mut shadowed_versions) = (FxHashSet::default(), FxHashSet::default());
        pending::scan_salvaged(connection, |row| {
            pending_versions.insert(row.version);
            shadowed_versions.extend(row.decode_header()?.supersedes);
            Ok(())
        })?;
        let mut damaged_writes = BTreeMap::new();
        for (key, row) in &rows {
            let versions = row.entries.iter().map(|entry| entry.version).filter(|version| !held.contains(*version));
            let damaged =
                versions.filter(|version| !positions.contains_key(version) && !pending_versions.contains(version));
            damaged_writes.extend(damaged.map(|version| (version, key.clone())));
        }
        // An outdated row may list a write that was compacted since.
        damaged_writes.retain(|version, _| !log.has_all_records || !log.positioned.contains(*version));
        let damaged_keys = damaged_writes.values().chain(log.lost_writes.values()).cloned().collect();
        damaged_writes.retain(|version, _| !salvage.pending.contains(*version) || log.positioned.contains(*version));
        let liveness = Liveness { log, rows, positions, superseded_versions, shadowed_versions, damaged_keys };
        candidates.retain(|(_, version, key)| !liveness.is_superseded(key, *version, None));

        let (mut superseded_versions, mut has_uncertain_conflict) = (FxHashSet::default(), false);
        self.flush_index()?;
        index::scan_rows(connection, &KeyRange::for_all_keys(), RowFilter::All, |key, row, _| {
            for entry in row.iter_visible(self.state.head.position) {
                let (version, shared_position) =
                    (entry.version, entry.get_position().filter(|position| *position <= fork));
                let was_seen = shared_position.is_some()
                    || log.positioned.contains(version)
                    || liveness.superseded_versions.contains(&version);
                if was_seen && liveness.is_superseded(key, version, shared_position) {
                    superseded_versions.insert(version);
                }
                has_uncertain_conflict |=
                    was_seen && row.entries.len() > 1 && !log.has_all_blocks && !liveness.rows.contains_key(key);
            }
            ControlFlow::Continue(())
        })?;
        let has_unknown_damage = !log.has_all_blocks && !log.has_all_records;
        // The superseded writes count as seen, but a sequence passes a damaged write only for an intact one.
        let find_superseded_end = |last: Version| {
            let first_damaged = damaged_writes.range(Version { sequence: 0, ..last }..=last).next();
            first_damaged.map_or(last, |(version, _)| Version { sequence: version.sequence - 1, ..last })
        };
        let superseded_ends = log.positioned.iter().filter(|_| !has_unknown_damage).map(find_superseded_end);
        // A write that arrived after its successor would be live on some replicas only.
        let predecessors = liveness.superseded_versions.iter().copied();
        let mut sequences: VersionVector =
            superseded_ends.chain(predecessors).chain(candidates.iter().map(|(_, version, _)| *version)).collect();
        let held = self.read_sequences(sequences.iter())?;
        sequences.retain(|last| !held.contains(last));
        let mut uncertain_sequences = BTreeMap::new();
        for Version { actor, sequence: end } in sequences.iter() {
            let mut uncertain = RoaringTreemap::new();
            uncertain.insert_range(held.get_sequence(actor) + 1..=end);
            uncertain_sequences.insert(actor, uncertain);
        }
        for version in liveness.positions.keys().chain(&liveness.superseded_versions) {
            uncertain_sequences.entry(version.actor).and_modify(|uncertain| _ = uncertain.remove(version.sequence));
        }
        let has_damage = has_unknown_damage || !damaged_writes.is_empty();
        uncertain_sequences.retain(|_, uncertain| has_damage && !uncertain.is_empty());
        Ok(LostLog {
            uncertain_sequences: uncertain_sequences
                .iter()
                .map(|(actor, set)| (*actor, encode_positions(set)))
                .collect(),
            sequences,
            intact_writes: candidates.into_iter().map(|(position, version, _)| (position, version)).collect(),
            damaged_writes,
            has_unknown_damage,
            has_uncertain_conflict,
            superseded_versions,
        })
    }

    /// Returns the devices that may have a damaged write of `lost`: its author, and those that have yet to report.
    pub(super) fn list_possible_holders(&mut self, log: &FormerLog, lost: &LostLog) -> Result<BTreeSet<DeviceId>> {
        if lost.damaged_writes.is_empty() && !lost.has_unknown_damage {
            return Ok(BTreeSet::new());
        }
        let is_restore_known = log.was_reuploading || restore::get_restore_id(self)? > log.restore_id;
        let unreported = match restore::get_awaited_devices(self)? {
            // The hold after a rollback of the replicas' disks begins only when an intact store connects.
            None if !is_restore_known => membership::list_devices(self)?.iter().map(|record| record.device).collect(),
            awaited => awaited.unwrap_or_default(),
        };
        let authors = lost.damaged_writes.keys().filter_map(|version| log.devices.get(&version.actor).copied());
        Ok(authors.chain(unreported).collect())
    }

    /// See [`FormerLog::uncertain_sequences`].
    pub(in crate::store) fn read_uncertain_sequences(&self) -> Result<BTreeMap<ActorId, Bytes>> {
        Ok(self.read_document::<FormerLog>(former_log::DOCUMENT_NAME)?.unwrap_or_default().uncertain_sequences)
    }

    /// Empties what the repair has downloaded. The cloud omits the writes that a reupload's sequences cover.
    pub(super) fn discard_download(&mut self) -> Result<()> {
        self.flush_index()?;
        for table in ["records", "pending", "actors", "epochs", "base_blocks", "recent_blocks", "conflict_keys"] {
            self.connection.execute(&format!("DELETE FROM {table}"), [])?;
        }
        self.item_cache.clear();
        self.state = State { is_repairing: true, commit_count: self.state.commit_count, ..State::default() };
        self.last_local_version = None;
        Ok(())
    }

    /// Rewinds the store to `fork`, and adds `lost` to what it uploads again.
    pub(super) fn start_reupload(&mut self, log: &FormerLog, lost: &LostLog, fork: Position) -> Result<()> {
        self.rewrite_index(|row| row.entries.retain(|entry| !lost.superseded_versions.contains(&entry.version)))?;
        self.rewind(fork)?;
        // That of an earlier reupload from the same fork would pass for this one's.
        partial_messages::discard_own_manifest(self)?;
        // A reupload takes effect as a whole, so a transaction may end where its next write is missing.
        let (mut placements, mut writes) = (FxHashMap::default(), lost.intact_writes.iter().peekable());
        let mut id = pending::get_last_id(self.connection)?;
        while let Some(&(position, version)) = writes.next() {
            id += 1;
            placements.insert(version, (id, writes.peek().is_none_or(|(next, _)| *next != position + 1)));
        }
        visit_positioned_writes(self.connection, log, |_, header, value| {
            let Some((id, precedes_gap)) = placements.remove(&header.version) else { return Ok(()) };
            let header = WriteHeader { ends_transaction: header.ends_transaction || precedes_gap, ..header.clone() };
            self.insert_pending_write(Some(id), &header, value).map(drop)
        })?;
        let position = self.state.head.position;
        self.add_rewound_actors(lost.sequences.iter().map(|Version { actor, sequence }| ActorEntry {
            actor,
            device: log.devices.get(&actor).copied().unwrap_or(DeviceId::CLOUD),
            sequence,
            position,
        }))
    }
}
