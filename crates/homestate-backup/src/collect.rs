//! Builds a node's next segment from the logs of the shards that it leads.
//!
//! Nothing is queued for the archive: the logs are read from the archived positions on. So an object store that is
//! slow or down costs one segment of memory and no disk, and a new leader continues from the replicated positions.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use homestate_core::{HouseholdId, Position};
use homestate_storage::{ArchiveSession, ArchivedSet, HouseholdHandle, Storage, StorageError};

use crate::{
    Result, UNKNOWN_TIME_MS,
    repository::{decode_object, encode_object},
    segment::{IncrementEnd, IncrementReader, Piece, Section, Segment, count_bytes},
};

/// A segment takes no further piece once it holds this much.
const SEGMENT_BYTES: usize = 8 << 20;
/// What a piece costs beyond its records.
const PIECE_OVERHEAD_BYTES: usize = 64;

/// A segment, and what is archived once it is written.
#[derive(Debug, Default)]
pub struct Flush {
    /// Empty if there was nothing to archive.
    pub bytes: Bytes,
    pub archived: Vec<(u32, ArchiveSession, ArchivedSet)>,
    /// Some logs did not fit.
    pub is_full: bool,
    /// Some logs could not be read.
    pub has_read_failure: bool,
}

impl Flush {
    /// Marks every time in the sections of `shards` as unknown. The clock of a node that another leader may have replaced
    /// shows neither when a write was committed nor that a household had no later one.
    pub fn remove_times(&mut self, shards: &[u32]) -> Result<()> {
        let Segment::Sections(mut sections) = decode_object("the new segment", &self.bytes)? else { return Ok(()) };
        for section in sections.iter_mut().filter(|section| shards.contains(&section.shard)) {
            section.read_at_ms = UNKNOWN_TIME_MS;
            for piece in &mut section.pieces {
                if let Some(IncrementEnd::Consecutive { commit_times, .. }) = &mut piece.end {
                    commit_times.clear();
                }
            }
        }
        self.bytes = encode_object(&Segment::Sections(sections));
        Ok(())
    }
}

/// Continues the increments of the last [`Flush`]. Drop it if that is not written.
#[derive(Debug, Default)]
pub struct Collector {
    open_increments: HashMap<HouseholdId, (ArchiveSession, IncrementReader)>,
    /// They may not count as archived yet, and are not read again.
    complete_increments: HashMap<HouseholdId, (ArchiveSession, IncrementReader)>,
    /// The open increments of deleted logs. A household that is restored continues none of them.
    deleted_increments: HashMap<HouseholdId, (ArchiveSession, IncrementReader)>,
}

impl Collector {
    /// It may read from disk. `take_commit_times` returns a household's recent heads with their Unix times.
    pub fn collect_flush(
        &mut self,
        storage: &Storage,
        shards: &[(u32, ArchiveSession)],
        get_time_ms: impl Fn() -> u64,
        mut take_commit_times: impl FnMut(HouseholdId, Position) -> Vec<(Position, u64)>,
    ) -> Flush {
        let (mut sections, mut readers, mut unfinished_deletions) = (Vec::new(), Vec::new(), HashSet::new());
        let Self { open_increments: mut previous, complete_increments: mut completed, deleted_increments: mut deleted } =
            std::mem::take(self);
        let mut read_positions = HashMap::new();
        for &(shard, session) in shards {
            let unarchived = storage.list_unarchived(shard);
            for (household, _) in &unarchived.deletions {
                _ = (previous.remove(household), completed.remove(household));
            }
            let take_reader = |increments: &mut HashMap<_, (ArchiveSession, IncrementReader)>, id, start| {
                let (other, reader) = increments.remove(&id)?;
                (other == session && reader.start == start).then_some(reader)
            };
            let build_section = |applied_index, deletions| Section {
                shard,
                session,
                applied_index,
                read_at_ms: 0,
                deletions,
                pieces: Vec::new(),
            };
            let deletion_indexes: HashMap<_, _> = unarchived.deletions.iter().copied().collect();
            // Each deleted log has a section of its own, with the last index at which the household existed.
            for (household, position) in unarchived.deleted_logs {
                let id = household.get_id();
                let reader = take_reader(&mut deleted, id, position).unwrap_or(IncrementReader::new(position, false));
                readers.push((sections.len(), household, reader));
                sections.push(build_section(deletion_indexes[&id] - 1, Vec::new()));
                unfinished_deletions.insert(id);
            }
            for (household, archived_position) in unarchived.households {
                let id = household.get_id();
                let position =
                    take_reader(&mut completed, id, archived_position).map_or(archived_position, |last| last.position);
                let reader = take_reader(&mut previous, id, position).unwrap_or(IncrementReader::new(position, false));
                read_positions.insert(id, position);
                if position < household.get_head().position {
                    readers.push((sections.len(), household, reader));
                }
            }
            sections.push(build_section(0, unarchived.deletions));
        }
        let deleted_ids = unfinished_deletions.clone();
        // Small increments go first, so that a large upload delays nobody who waits for the archive.
        readers.sort_by_cached_key(|(_, household, reader)| household.get_head().position - reader.position);

        let (mut flush, mut byte_count) = (Flush::default(), 0);
        for (section_index, household, mut reader) in readers {
            let (section, id) = (&mut sections[section_index], household.get_id());
            match read_pieces(&household, &mut reader, &mut byte_count) {
                Ok(mut pieces) => {
                    let end = pieces.last_mut().and_then(|piece| piece.end.as_mut());
                    let increment = (section.session, reader);
                    match (unfinished_deletions.contains(&id), end.is_some()) {
                        (true, true) => _ = unfinished_deletions.remove(&id),
                        (true, false) => _ = self.deleted_increments.insert(id, increment),
                        (false, true) => _ = self.complete_increments.insert(id, increment),
                        (false, false) => _ = self.open_increments.insert(id, increment),
                    }
                    match end {
                        Some(IncrementEnd::Consecutive { commit_times, .. }) => {
                            *commit_times = take_commit_times(id, reader.position);
                        }
                        Some(IncrementEnd::Compacted(_)) => {
                            let (after, commit_times) = (reader.start, take_commit_times(id, reader.position));
                            let end = Some(IncrementEnd::Consecutive { epochs: Vec::new(), commit_times });
                            pieces.push(Piece { household: id, after, through: after, records: Vec::new(), end });
                        }
                        None => flush.is_full = true,
                    }
                    section.pieces.extend(pieces);
                }
                Err(crate::BackupError::Storage(StorageError::HouseholdRemoved(_))) => {}
                Err(error) => {
                    tracing::error!(household = %id, %error, "cannot read a log for the archive");
                    flush.has_read_failure = true;
                }
            }
        }
        for section in &mut sections {
            if section.applied_index == 0 {
                section.applied_index = storage.get_applied_index(section.shard);
                // A piece with an index after a deletion would mean that the household exists again.
                section.pieces.retain(|piece| !storage.is_deleted(piece.household));
            }
            section.read_at_ms = get_time_ms();
        }
        sections.retain(|section| !section.pieces.is_empty() || !section.deletions.is_empty());
        if !sections.is_empty() {
            if byte_count < SEGMENT_BYTES {
                let mut included =
                    sections.iter().flat_map(|section| &section.pieces).map(|piece| piece.household).collect();
                for section in &mut sections {
                    mark_unread_households(storage, section, &read_positions, &mut included);
                }
            }
            let summaries =
                sections.iter().map(|section| summarize_section(section, &deleted_ids, &unfinished_deletions));
            flush.archived = summaries.collect();
            flush.bytes = encode_object(&Segment::Sections(sections));
        }
        flush
    }
}

/// Adds an empty piece for each household that is not `included` although it has writes after `read_positions`, or else
/// after its archived position. It changed during the collection or could not be read, and must not pass for idle.
fn mark_unread_households(
    storage: &Storage,
    section: &mut Section,
    read_positions: &HashMap<HouseholdId, Position>,
    included: &mut HashSet<HouseholdId>,
) {
    let unarchived = storage.list_unarchived(section.shard);
    for (handle, archived_position) in unarchived.households.into_iter().chain(unarchived.deleted_logs) {
        let household = handle.get_id();
        let position = read_positions.get(&household).copied().unwrap_or(archived_position);
        if position < handle.get_head().position && included.insert(household) {
            // No piece continues this position, so it also ends an open increment: `included` must cover every section.
            let (after, through) = (Position::MAX, Position::MAX);
            section.pieces.push(Piece { household, after, through, records: Vec::new(), end: None });
        }
    }
}

/// Reports whether the segment of `sections` has no piece of `household`, although it had space for one.
pub(crate) fn is_household_idle(sections: &[Section], household: HouseholdId) -> bool {
    let mut pieces = sections.iter().flat_map(|section| &section.pieces);
    let byte_count: usize = pieces.clone().map(|piece| count_bytes(&piece.records) + PIECE_OVERHEAD_BYTES).sum();
    byte_count < SEGMENT_BYTES && pieces.all(|piece| piece.household != household)
}

/// Reads until the head, or until `byte_count` fills the segment.
fn read_pieces(handle: &HouseholdHandle, reader: &mut IncrementReader, byte_count: &mut usize) -> Result<Vec<Piece>> {
    let mut pieces: Vec<Piece> = Vec::new();
    while *byte_count < SEGMENT_BYTES && pieces.last().is_none_or(|piece| piece.end.is_none()) {
        let after = reader.position;
        let (records, end) = reader.read_records(&mut handle.lock()?)?;
        *byte_count += count_bytes(&records) + PIECE_OVERHEAD_BYTES;
        pieces.push(Piece { household: handle.get_id(), after, through: reader.position, records, end });
    }
    Ok(pieces)
}

/// The logs of `unfinished_deletions` do not end in this segment. Those of `deleted_ids` get no position, which a
/// restored household would take for its own.
fn summarize_section(
    section: &Section,
    deleted_ids: &HashSet<HouseholdId>,
    unfinished_deletions: &HashSet<HouseholdId>,
) -> (u32, ArchiveSession, ArchivedSet) {
    let ends = section.pieces.iter().filter(|piece| piece.end.is_some() && !deleted_ids.contains(&piece.household));
    let positions =
        ends.filter(|piece| piece.after < piece.through).map(|piece| (piece.household, piece.through)).collect();
    let unfinished = section.deletions.iter().filter(|(id, _)| unfinished_deletions.contains(id));
    let end_index = unfinished.map(|(_, index)| *index).min().unwrap_or(u64::MAX);
    let indexes = section.deletions.iter().map(|(_, index)| *index);
    let deletion_index = indexes.filter(|index| *index < end_index).max().unwrap_or(0);
    (section.shard, section.session, ArchivedSet { positions, deletion_index, ..ArchivedSet::default() })
}
