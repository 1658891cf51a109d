//! Takes the positions from the writes that a restored cloud has lost, so that they upload again.

use std::{collections::BTreeMap, ops::ControlFlow};

use homestate_core::{
    Cursor, Position, Version,
    encoding::{decode_positions, encode_positions},
    knowledge::VersionVector,
    log::{ActorEntry, LogSource},
    token::LostLog,
    wire::ReuploadActor,
};
use roaring::RoaringTreemap;
use rusqlite::Connection;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    StoreTransaction, documents, history,
    index::{self, IndexEntry, KeyRange, Location, RowFilter},
    pending,
    records::{self, RecordBuilder},
};
use crate::Result;

const LOST_POSITIONS_DOCUMENT: &str = "lost_positions";
/// Holds the fork of the rewinds that [`StoreTransaction::take_rewind`] has yet to return, and the writes after it.
const REWIND_DOCUMENT: &str = "action/rewind";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rewind {
    pub fork: Position,
    /// The writes that have lost their positions.
    pub versions: VersionVector,
}

impl StoreTransaction<'_> {
    /// Moves the head back to `fork` or before it, and the live writes after that to the front of the pending table.
    pub(super) fn unposition_writes(&mut self, fork: Position) -> Result<()> {
        let head = self.state.head.position;
        self.state.acknowledged = Default::default();
        if fork >= head {
            return Ok(());
        }
        self.end_local_transaction()?;
        let lost_log = self.describe_lost_log(fork)?;
        let fork = self.find_rewind_position(fork)?;
        let live_positions = self.get_live_positions()?;
        let id_offset = pending::get_first_id(self.connection)? - head as i64 - 1;
        let (mut first_sequences, mut read_positions) = (FxHashMap::default(), FxHashMap::default());
        let mut unterminated_id = None;
        let mut prefix = RecordBuilder::default();
        let mut after = fork;
        while let Some(stored) = records::read_next_record(self.connection, after)? {
            after = stored.record.positions.get_last();
            records::delete_record(self.connection, after)?;
            stored.visit_writes(|position, header, value| {
                if position <= fork {
                    return prefix.store_write(self.connection, position, header, value);
                }
                if live_positions.contains(position) {
                    let id = pending::insert_write(self.connection, Some(id_offset + position as i64), header, value)?;
                    unterminated_id = (!header.ends_transaction).then_some(id);
                    first_sequences.entry(header.version.actor).or_insert(header.version.sequence);
                    read_positions.insert(position, header.read_position);
                    self.state.unpositioned.insert(header.version);
                } else if let Some(id) = unterminated_id.take_if(|_| header.ends_transaction) {
                    pending::end_transaction(self.connection, id)?;
                }
                Ok(())
            })?;
        }
        prefix.flush(self.connection)?;
        unterminated_id.map_or(Ok(()), |id| pending::end_transaction(self.connection, id))?;

        let mut lost_positions = read_lost_positions(self.connection)?;
        let (first_fork, mut rewound) =
            self.read_document(REWIND_DOCUMENT)?.unwrap_or((fork, VersionVector::default()));
        for mut entry in self.state.actors.read_entries(self.connection, fork)? {
            rewound.insert(Version { actor: entry.actor, sequence: entry.sequence });
            if let Some(first_sequence) = first_sequences.get(&entry.actor) {
                let last_version = Version { actor: entry.actor, sequence: entry.sequence };
                self.state.unpositioned.insert(last_version);
                lost_positions.insert(last_version);
                entry.sequence = first_sequence - 1;
            }
            entry.position = fork;
            self.state.actors.replace_entry(self.connection, &entry)?;
        }
        self.write_document(LOST_POSITIONS_DOCUMENT, &lost_positions)?;
        self.write_document(REWIND_DOCUMENT, &(first_fork.min(fork), rewound))?;
        history::delete_epochs_after(self.connection, fork)?;
        self.state.head = Cursor { epoch: history::find_epoch(self.connection, fork)?, position: fork };
        self.state.compaction_horizon = self.state.compaction_horizon.min(fork);

        self.rewrite_index(|row| {
            for entry in &mut row.entries {
                if let Some(&read_position) = entry.get_position().and_then(|position| read_positions.get(&position)) {
                    entry.location = Location::Pending { read_position };
                }
            }
        })?;
        self.reapply_pending_writes()?;
        if let Some(lost_log) = lost_log {
            let device = self.get_store().get_principal().device;
            lost_log.store(self, device, |transaction| transaction.end_local_transaction())?;
        }
        Ok(())
    }

    /// Returns `None` during a repair, whose log may lack live writes.
    fn describe_lost_log(&mut self, fork: Position) -> Result<Option<LostLog>> {
        if self.get_store().is_repairing() {
            return Ok(None);
        }
        let mut lost_log = LostLog::new(self.get_epochs()?, fork, self.state.head.position);
        self.scan_headers(
            fork,
            &self.state.unpositioned,
            |_| true,
            |header, position| {
                position.into_iter().for_each(|position| lost_log.add_write(position, header.version));
            },
        )?;
        Ok(Some(lost_log))
    }

    /// Reports whether the store was rewound, and has yet to download the restored log.
    pub(crate) fn is_reuploading(&self) -> bool {
        self.state.is_reuploading
    }

    /// Returns each rewind once.
    pub(crate) fn take_rewind(&self) -> Result<Option<Rewind>> {
        let rewind = self.read_document(REWIND_DOCUMENT)?;
        if rewind.is_some() { self.delete_document(REWIND_DOCUMENT).map(|()| rewind) } else { Ok(None) }
    }

    /// Sets what [`Self::take_rewind`] returns next.
    pub(super) fn save_rewind(&self, rewind: &Rewind) -> Result<()> {
        self.write_document(REWIND_DOCUMENT, rewind)
    }

    /// Returns `fork`, or the position before a delete that a rewound put conflicts with and seems to have read.
    ///
    /// Such a put was moved by an earlier restore, and its `read_position` belongs to an older log. If the authority
    /// has purged the delete, it flags the put only if the reupload starts below the purge horizon.
    fn find_rewind_position(&mut self, mut fork: Position) -> Result<Position> {
        self.flush_index()?;
        let mut conflicts = Vec::new();
        index::scan_rows(self.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
            let deletes = row.iter_visible(fork).filter(|entry| entry.value_bytes.is_none());
            for delete_position in deletes.filter_map(IndexEntry::get_position) {
                let puts = row.entries.iter().filter(|entry| entry.value_bytes.is_some());
                conflicts.extend(puts.filter_map(|put| Some((put.get_position()?, delete_position))));
            }
            ControlFlow::Continue(())
        })?;
        // A lower `fork` rewinds further puts.
        conflicts.sort_unstable();
        while let Some((put_position, delete_position)) = conflicts.pop_if(|(position, _)| *position > fork) {
            let stored = records::read_next_record(self.connection, put_position - 1)?;
            let mut entries = stored.iter().flat_map(|stored| stored.record.iter_entries());
            if entries.any(|(position, put)| position == put_position && put.header.read_position >= delete_position) {
                fork = fork.min(delete_position - 1);
            }
        }
        Ok(fork)
    }

    /// Returns every actor seen, with the sequences of its live writes.
    pub(super) fn list_reupload_actors(&mut self) -> Result<Vec<ReuploadActor>> {
        self.flush_index()?;
        let (mut actors, mut positioned) =
            (BTreeMap::new(), self.select_lost_positions(read_lost_positions(self.connection)?)?);
        for entry in self.state.actors.read_entries(self.connection, 0)? {
            positioned.insert(Version { actor: entry.actor, sequence: entry.sequence });
            actors.insert(entry.actor, (entry.device, entry.sequence, RoaringTreemap::new()));
        }
        let mut carrier_actors = Vec::new();
        pending::scan_writes(self.connection, &self.state.unpositioned, &Default::default(), |header, _| {
            carrier_actors.extend(header.find_carried_version().map(|_| header.version.actor));
            let sequence = self.state.unpositioned.get_sequence(header.version.actor);
            actors.insert(header.version.actor, (header.device, sequence, RoaringTreemap::new()));
            Ok(ControlFlow::Continue(()))
        })?;
        index::scan_rows(self.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
            for Version { actor, sequence } in row.iter_visible(self.state.head.position).map(|entry| entry.version) {
                actors.entry(actor).and_modify(|(_, _, live_sequences)| live_sequences.extend([sequence]));
            }
            ControlFlow::Continue(())
        })?;
        for (actor, sequences) in self.read_uncertain_sequences()? {
            let sequences = decode_positions(&sequences)?;
            actors.entry(actor).and_modify(|(_, _, live_sequences)| *live_sequences |= sequences);
        }
        // An authority of an earlier release retires a value carrier only for this reason.
        for actor in carrier_actors {
            actors.entry(actor).and_modify(|(_, _, live_sequences)| live_sequences.clear());
        }
        let build_actor = |(actor, (device, sequence, live_sequences))| ReuploadActor {
            actor,
            device,
            sequence,
            positioned_sequence: positioned.get_sequence(actor),
            live_sequences: encode_positions(&live_sequences),
        };
        Ok(actors.into_iter().map(build_actor).collect())
    }

    /// Records in a rewound store that the writes through `entries` had positions. Those that are not pending are superseded.
    pub(super) fn add_rewound_actors(&mut self, entries: impl Iterator<Item = ActorEntry>) -> Result<()> {
        let mut lost_positions = read_lost_positions(self.connection)?;
        for entry in entries {
            let last_version = Version { actor: entry.actor, sequence: entry.sequence };
            if self.state.unpositioned.get_sequence(entry.actor) > 0 {
                self.state.unpositioned.insert(last_version);
                lost_positions.insert(last_version);
            } else if self.state.actors.read_sequence(self.connection, entry.actor)? < entry.sequence {
                self.state.actors.replace_entry(self.connection, &entry)?;
            }
        }
        self.write_document(LOST_POSITIONS_DOCUMENT, &lost_positions)?;
        self.state.journal.restart_range(self.connection, &self.state.unpositioned)?;
        self.reapply_pending_writes()
    }
}

/// Returns the highest sequence that had a position, of each actor whose entry a rewind has lowered.
pub(super) fn read_lost_positions(connection: &Connection) -> Result<VersionVector> {
    Ok(documents::read_document(connection, LOST_POSITIONS_DOCUMENT)?.unwrap_or_default())
}
