//! Saves again a leaf's writes that a cloud has lost, after a restore that lacks a part of the archived log.
//!
//! A leaf cannot upload its log, so they become ordinary pending writes. They keep their versions, so a full replica's late report
//! of them is a duplicate. A retirement of nothing stands for each write of the same actor that the leaf has dropped.
//!
//! The writes that link two leaves' versions of an item may be lost. So a leaf supersedes the versions of the new log that it
//! had seen superseded, and lists the others for the leaves that report after it, as [`SupersededWrites`].

use std::{collections::BTreeMap, ops::ControlFlow};

use bytes::Bytes;
use homestate_core::{
    ActorId, Position, Version,
    batch::{Operation, WriteHeader},
    contract::{self, ACTION_PREFIX, ActionId, ActionRecord},
    encoding::{decode_positions, encode_positions},
    knowledge::VersionVector,
    leaf::PrefixSet,
    log::LogSource,
    restore::{RestoreId, SkippedWrites, get_restore_id},
    system::{self, SystemKey, SystemValue},
    view::ItemView,
};
use roaring::RoaringTreemap;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::LeafState;
use crate::{
    Result, StoreTransaction,
    store::{
        Rewind,
        index::{self, KeyRange, RowFilter},
        integrity::skipped_writes::add_copies,
        pending::{self, PendingRow},
        records,
        replica::rewrite_index,
        rewind::save_rewind,
    },
};

/// A write that the leaf held before it replaced its log.
pub struct FormerWrite {
    key: String,
    /// Its `key` is empty.
    header: WriteHeader<'static>,
    value: Vec<u8>,
}

impl FormerWrite {
    pub fn new(header: &WriteHeader<'_>, value: &[u8]) -> Self {
        let (key, value) = (header.key.to_owned(), value.to_vec());
        Self { key, header: WriteHeader { key: "", supersedes: header.supersedes.clone(), ..*header }, value }
    }
}

/// The writes that one leaf had seen and no longer showed, and that the restored log lacked at its report.
#[derive(Serialize, Deserialize)]
struct SupersededWrites {
    /// The leaf showed no write to another key, so `sequences` says nothing about those.
    prefixes: PrefixSet,
    /// From [`encode_positions`].
    sequences: BTreeMap<ActorId, Bytes>,
}

impl SystemValue for SupersededWrites {}

impl SupersededWrites {
    const KEY_PREFIX: &str = SystemKey::SupersededWrites.get_prefix();

    /// Returns those of `writes` that a list of the log or an overwrite after `fork` shows as superseded.
    fn find_versions(
        transaction: &mut StoreTransaction<'_>,
        writes: &[FormerWrite],
        fork: Position,
    ) -> Result<FxHashSet<Version>> {
        // A damaged leaf saves no list.
        let (mut versions, mut after) = (FxHashSet::default(), fork);
        while let Some(stored) = records::read_next_record(transaction.connection, after)? {
            after = stored.record.positions.get_last();
            versions.extend(stored.record.iter_entries().flat_map(|(_, entry)| entry.header.supersedes));
        }
        let items = transaction.list_items(Self::KEY_PREFIX, None, usize::MAX)?;
        for value in items.iter().flat_map(|item| item.iter_values()) {
            let Self { prefixes, sequences } = system::decode_value(value)?;
            let decode_entry = |(actor, bytes): (ActorId, Bytes)| Ok((actor, decode_positions(&bytes)?));
            let sequences = sequences.into_iter().map(decode_entry).collect::<Result<BTreeMap<_, _>>>()?;
            for FormerWrite { key, header: WriteHeader { version, .. }, .. } in writes {
                let is_listed = sequences.get(&version.actor).is_some_and(|listed| listed.contains(version.sequence));
                // If its successor is lost, as the cloud service's is, the write is the last value that any store has.
                if is_listed
                    && !system::is_system_key(key)
                    && prefixes.covers(key)
                    && transaction.get_item(key)?.versions.iter().any(|live| live.position > Some(fork))
                {
                    versions.insert(*version);
                }
            }
        }
        Ok(versions)
    }

    /// Saves the list of the leaf that had `former`, unless it is empty.
    fn save(transaction: &mut StoreTransaction<'_>, former: &FormerWrites) -> Result<()> {
        let mut sequences = BTreeMap::<ActorId, RoaringTreemap>::new();
        for Version { actor, sequence } in former.seen.iter() {
            let lost_range = transaction.get_highest_sequence(actor)? + 1..=sequence;
            if !lost_range.is_empty() {
                sequences.entry(actor).or_default().insert_range(lost_range);
            }
        }
        for version in &former.live_versions {
            sequences.entry(version.actor).and_modify(|listed| _ = listed.remove(version.sequence));
        }
        sequences.retain(|_, listed| !listed.is_empty());
        if sequences.is_empty() {
            return Ok(());
        }
        let (device, RestoreId { generation, rollback_count }) =
            (transaction.store.get_principal().device, get_restore_id(transaction)?);
        let key = format!("{}{device}/{}/{rollback_count}", Self::KEY_PREFIX, generation.0);
        let sequences = sequences.iter().map(|(actor, listed)| (*actor, encode_positions(listed))).collect();
        system::write_value(transaction, &key, &Self { prefixes: former.state.active.clone(), sequences })?;
        transaction.end_local_transaction()
    }
}

pub struct FormerWrites {
    rewind: Rewind,
    /// The leaf's own live writes after the fork, and then all that were pending.
    writes: Vec<FormerWrite>,
    /// The leaf's decided actions whose records followed the fork.
    decisions: Vec<(ActionId, ActionRecord)>,
    seen: VersionVector,
    live_versions: FxHashSet<Version>,
    state: LeafState,
}

impl FormerWrites {
    /// Removes the pending writes and the actor table, which belong to the log that the cloud lost after `fork`.
    pub(super) fn take(transaction: &mut StoreTransaction<'_>, state: &LeafState, fork: Position) -> Result<Self> {
        let (device, live_positions) = (transaction.store.get_principal().device, transaction.get_live_positions()?);
        let (mut writes, mut action_ids, mut after) = (Vec::new(), Vec::new(), fork);
        while let Some(stored) = records::read_next_record(transaction.connection, after)? {
            after = stored.record.positions.get_last();
            stored.visit_writes(|position, header, value| {
                if position > fork && live_positions.contains(position) {
                    writes.extend((header.device == device).then(|| FormerWrite::new(header, value)));
                    action_ids.extend(ActionId::parse_key(header.key));
                }
                Ok(())
            })?;
        }
        pending::scan_writes(
            transaction.connection,
            &transaction.state.unpositioned,
            &VersionVector::default(),
            |header, value| {
                writes.push(FormerWrite::new(&header, value));
                Ok(ControlFlow::Continue(()))
            },
        )?;
        let mut decisions = Vec::new();
        for id in action_ids {
            let record = contract::get_record(transaction, &id)?.filter(|record| !record.is_held());
            decisions.extend(record.map(|record| (id, record)));
        }
        let mut live_versions = FxHashSet::default();
        index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
            live_versions.extend(row.iter_visible(transaction.state.head.position).map(|entry| entry.version));
            ControlFlow::Continue(())
        })?;
        let mut list_versions = |after| -> Result<VersionVector> {
            let entries = transaction.get_actor_changes(after)?.into_iter();
            Ok(entries.map(|entry| Version { actor: entry.actor, sequence: entry.sequence }).collect())
        };
        let (rewind, mut seen) = (Rewind { fork, versions: list_versions(fork)? }, list_versions(0)?);
        seen.extend(transaction.state.unpositioned.iter());

        rewrite_index(transaction, |row| row.entries.clear())?;
        transaction.connection.execute_batch("DELETE FROM pending; DELETE FROM actors")?;
        let store_state = &mut transaction.state;
        (store_state.unpositioned, store_state.acknowledged, store_state.actors) = Default::default();
        store_state.out_of_band_ledgers.clear();
        // The actor's next sequence may follow one that the cloud lacks.
        transaction.last_local_version = None;
        Ok(Self { rewind, writes, decisions, seen, live_versions, state: state.clone() })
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
        SupersededWrites::save(transaction, &self)?;
        // The new log may have a commit without its outcome or its refunds.
        for (id, former) in self.decisions {
            let current = contract::get_record(transaction, &id)?;
            let merged = current.iter().fold(former, |former, current| current.clone().merge(former));
            if current.as_ref() != Some(&merged) {
                system::write_value(transaction, &id.build_key(ACTION_PREFIX), &merged)?;
                transaction.end_local_transaction()?;
            }
        }
        save_rewind(transaction, &self.rewind)
    }
}

/// Makes those of `writes` pending that the store lacks, unless another leaf has superseded them. Another device's write is
/// left to that device if the store lacks its predecessor. A write that a damaged store has skipped returns as a copy.
pub fn save_missing_writes(
    transaction: &mut StoreTransaction<'_>,
    writes: Vec<FormerWrite>,
    fork: Position,
) -> Result<()> {
    let (device, mut last_id) = (transaction.store.get_principal().device, None);
    // The log takes no write as superseded that arrives after its successor.
    let superseded = SupersededWrites::find_versions(transaction, &writes, fork)?;
    let (skipped, mut skipped_rows) = (SkippedWrites::load(transaction)?, Vec::new());
    let overwritten = FxHashSet::from_iter(writes.iter().flat_map(|write| write.header.supersedes.clone()));
    for FormerWrite { key, header, value } in writes {
        let header = WriteHeader { key: &key, read_position: header.read_position.min(fork), ..header };
        if superseded.contains(&header.version) {
            continue;
        }
        if !overwritten.contains(&header.version) && skipped.lacks_copy(transaction, &header)? {
            skipped_rows.push(PendingRow::from_write(&header, &value)?);
        }
        let Version { actor, sequence } = header.version;
        let next_sequence = transaction.get_highest_sequence(actor)? + 1;
        if sequence < next_sequence || (sequence > next_sequence && header.device != device) {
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
    last_id.map_or(Ok(()), |id| pending::end_transaction(transaction.connection, id))?;
    add_copies(transaction, &skipped_rows)
}
