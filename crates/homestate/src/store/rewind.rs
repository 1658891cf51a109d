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
    replica::{reapply_pending_writes, rewrite_index},
};
use crate::{
    Result,
    store::integrity::lost_log::{read_uncertain_sequences, select_lost_positions},
};

const LOST_POSITIONS_DOCUMENT: &str = "lost_positions";
/// Holds the fork of the rewinds that [`take_rewind`] has yet to return, and the writes after it.
const REWIND_DOCUMENT: &str = "action/rewind";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rewind {
    pub fork: Position,
    /// The writes that have lost their positions.
    pub versions: VersionVector,
}

/// Moves the head back to `fork` or before it, and the live writes after that to the front of the pending table.
pub(super) fn unposition_writes(transaction: &mut StoreTransaction<'_>, fork: Position) -> Result<()> {
    let head = transaction.state.head.position;
    transaction.state.acknowledged = Default::default();
    if fork >= head {
        return Ok(());
    }
    transaction.end_local_transaction()?;
    let lost_log = describe_lost_log(transaction, fork)?;
    let fork = find_rewind_position(transaction, fork)?;
    let live_positions = transaction.get_live_positions()?;
    let id_offset = pending::get_first_id(transaction.connection)? - head as i64 - 1;
    let (mut first_sequences, mut read_positions) = (FxHashMap::default(), FxHashMap::default());
    let mut unterminated_id = None;
    let mut prefix = RecordBuilder::default();
    let mut after = fork;
    while let Some(stored) = records::read_next_record(transaction.connection, after)? {
        after = stored.record.positions.get_last();
        records::delete_record(transaction.connection, after)?;
        stored.visit_writes(|position, header, value| {
            if position <= fork {
                return prefix.store_write(transaction.connection, position, header, value);
            }
            if live_positions.contains(position) {
                let id =
                    pending::insert_write(transaction.connection, Some(id_offset + position as i64), header, value)?;
                unterminated_id = (!header.ends_transaction).then_some(id);
                first_sequences.entry(header.version.actor).or_insert(header.version.sequence);
                read_positions.insert(position, header.read_position);
                transaction.state.unpositioned.insert(header.version);
            } else if let Some(id) = unterminated_id.take_if(|_| header.ends_transaction) {
                pending::end_transaction(transaction.connection, id)?;
            }
            Ok(())
        })?;
    }
    prefix.flush(transaction.connection)?;
    unterminated_id.map_or(Ok(()), |id| pending::end_transaction(transaction.connection, id))?;

    let mut lost_positions = read_lost_positions(transaction.connection)?;
    let (first_fork, mut rewound) =
        transaction.read_document(REWIND_DOCUMENT)?.unwrap_or((fork, VersionVector::default()));
    for mut entry in transaction.state.actors.read_entries(transaction.connection, fork)? {
        rewound.insert(Version { actor: entry.actor, sequence: entry.sequence });
        if let Some(first_sequence) = first_sequences.get(&entry.actor) {
            let last_version = Version { actor: entry.actor, sequence: entry.sequence };
            transaction.state.unpositioned.insert(last_version);
            lost_positions.insert(last_version);
            entry.sequence = first_sequence - 1;
        }
        entry.position = fork;
        transaction.state.actors.replace_entry(transaction.connection, &entry)?;
    }
    transaction.write_document(LOST_POSITIONS_DOCUMENT, &lost_positions)?;
    transaction.write_document(REWIND_DOCUMENT, &(first_fork.min(fork), rewound))?;
    history::delete_epochs_after(transaction.connection, fork)?;
    transaction.state.head = Cursor { epoch: history::find_epoch(transaction.connection, fork)?, position: fork };
    transaction.state.compaction_horizon = transaction.state.compaction_horizon.min(fork);

    rewrite_index(transaction, |row| {
        for entry in &mut row.entries {
            if let Some(&read_position) = entry.get_position().and_then(|position| read_positions.get(&position)) {
                entry.location = Location::Pending { read_position };
            }
        }
    })?;
    reapply_pending_writes(transaction)?;
    if let Some(lost_log) = lost_log {
        let device = transaction.get_store().get_principal().device;
        lost_log.store(transaction, device, |transaction| transaction.end_local_transaction())?;
    }
    Ok(())
}

/// Returns `None` during a repair, whose log may lack live writes.
fn describe_lost_log(transaction: &mut StoreTransaction<'_>, fork: Position) -> Result<Option<LostLog>> {
    if transaction.get_store().is_repairing() {
        return Ok(None);
    }
    let mut lost_log = LostLog::new(transaction.get_epochs()?, fork, transaction.state.head.position);
    transaction.scan_headers(
        fork,
        &transaction.state.unpositioned,
        |_| true,
        |header, position| {
            position.into_iter().for_each(|position| lost_log.add_write(position, header.version));
        },
    )?;
    Ok(Some(lost_log))
}

/// Reports whether the store was rewound, and has yet to download the restored log.
pub(crate) fn is_reuploading(transaction: &StoreTransaction<'_>) -> bool {
    transaction.state.is_reuploading
}

/// Returns each rewind once.
pub(crate) fn take_rewind(transaction: &StoreTransaction<'_>) -> Result<Option<Rewind>> {
    let rewind = transaction.read_document(REWIND_DOCUMENT)?;
    if rewind.is_some() { transaction.delete_document(REWIND_DOCUMENT).map(|()| rewind) } else { Ok(None) }
}

/// Sets what [`take_rewind`] returns next.
pub(crate) fn save_rewind(transaction: &StoreTransaction<'_>, rewind: &Rewind) -> Result<()> {
    transaction.write_document(REWIND_DOCUMENT, rewind)
}

/// Returns `fork`, or the position before a delete that a rewound put conflicts with and seems to have read.
///
/// Such a put was moved by an earlier restore, and its `read_position` belongs to an older log. If the authority
/// has purged the delete, it flags the put only if the reupload starts below the purge horizon.
fn find_rewind_position(transaction: &mut StoreTransaction<'_>, mut fork: Position) -> Result<Position> {
    transaction.flush_index()?;
    let mut conflicts = Vec::new();
    index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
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
        let stored = records::read_next_record(transaction.connection, put_position - 1)?;
        let mut entries = stored.iter().flat_map(|stored| stored.record.iter_entries());
        if entries.any(|(position, put)| position == put_position && put.header.read_position >= delete_position) {
            fork = fork.min(delete_position - 1);
        }
    }
    Ok(fork)
}

/// Returns every actor seen, with the sequences of its live writes.
pub(super) fn list_reupload_actors(transaction: &mut StoreTransaction<'_>) -> Result<Vec<ReuploadActor>> {
    transaction.flush_index()?;
    let (mut actors, mut positioned) =
        (BTreeMap::new(), select_lost_positions(transaction, read_lost_positions(transaction.connection)?)?);
    for entry in transaction.state.actors.read_entries(transaction.connection, 0)? {
        positioned.insert(Version { actor: entry.actor, sequence: entry.sequence });
        actors.insert(entry.actor, (entry.device, entry.sequence, RoaringTreemap::new()));
    }
    let mut carrier_actors = Vec::new();
    pending::scan_writes(transaction.connection, &transaction.state.unpositioned, &Default::default(), |header, _| {
        carrier_actors.extend(header.find_carried_version().map(|_| header.version.actor));
        let sequence = transaction.state.unpositioned.get_sequence(header.version.actor);
        actors.insert(header.version.actor, (header.device, sequence, RoaringTreemap::new()));
        Ok(ControlFlow::Continue(()))
    })?;
    index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
        for Version { actor, sequence } in row.iter_visible(transaction.state.head.position).map(|entry| entry.version)
        {
            actors.entry(actor).and_modify(|(_, _, live_sequences)| live_sequences.extend([sequence]));
        }
        ControlFlow::Continue(())
    })?;
    for (actor, sequences) in read_uncertain_sequences(transaction)? {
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
pub(super) fn add_rewound_actors(
    transaction: &mut StoreTransaction<'_>,
    entries: impl Iterator<Item = ActorEntry>,
) -> Result<()> {
    let mut lost_positions = read_lost_positions(transaction.connection)?;
    for entry in entries {
        let last_version = Version { actor: entry.actor, sequence: entry.sequence };
        if transaction.state.unpositioned.get_sequence(entry.actor) > 0 {
            transaction.state.unpositioned.insert(last_version);
            lost_positions.insert(last_version);
        } else if transaction.state.actors.read_sequence(transaction.connection, entry.actor)? < entry.sequence {
            transaction.state.actors.replace_entry(transaction.connection, &entry)?;
        }
    }
    transaction.write_document(LOST_POSITIONS_DOCUMENT, &lost_positions)?;
    transaction.state.journal.restart_range(transaction.connection, &transaction.state.unpositioned)?;
    reapply_pending_writes(transaction)
}

/// Returns the highest sequence that had a position, of each actor whose entry a rewind has lowered.
pub(super) fn read_lost_positions(connection: &Connection) -> Result<VersionVector> {
    Ok(documents::read_document(connection, LOST_POSITIONS_DOCUMENT)?.unwrap_or_default())
}
