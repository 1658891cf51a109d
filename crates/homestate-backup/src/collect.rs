//! Builds a node's next segment from the logs of the shards that it leads.
//!
//! Nothing is queued for the archive: the logs are read from the archived positions on. So an object store that is
//! slow or down costs one segment of memory and no disk, and a new leader continues from the replicated positions.

use std::collections::HashMap;

use bytes::Bytes;
use homestate_core::{HouseholdId, Position};
use homestate_storage::{ArchiveSession, ArchivedSet, HouseholdHandle, Storage, StorageError};

use crate::{
    Result,
    repository::encode_object,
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

/// Continues the increments of the last [`Flush`]. Drop it if that is not written.
#[derive(Debug, Default)]
pub struct Collector {
    open_increments: HashMap<HouseholdId, (ArchiveSession, IncrementReader)>,
    /// They may not count as archived yet, and are not read again.
    complete_increments: HashMap<HouseholdId, (ArchiveSession, IncrementReader)>,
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
        let (mut sections, mut readers) = (Vec::new(), Vec::new());
        let Self { open_increments: mut previous, complete_increments: mut completed } = std::mem::take(self);
        for &(shard, session) in shards {
            let unarchived = storage.list_unarchived(shard);
            for (household, _) in &unarchived.deletions {
                _ = (previous.remove(household), completed.remove(household));
            }
            for (household, archived_position) in unarchived.households {
                let take_reader = |increments: &mut HashMap<_, (ArchiveSession, IncrementReader)>, start| {
                    let (other, reader) = increments.remove(&household.get_id())?;
                    (other == session && reader.start == start).then_some(reader)
                };
                let position =
                    take_reader(&mut completed, archived_position).map_or(archived_position, |last| last.position);
                let reader = take_reader(&mut previous, position).unwrap_or(IncrementReader::new(position, false));
                if position < household.get_head().position {
                    readers.push((sections.len(), household, reader));
                }
            }
            let deletions = unarchived.deletions;
            sections.push(Section { shard, session, applied_index: 0, read_at_ms: 0, deletions, pieces: Vec::new() });
        }
        // Small increments go first, so that a large upload delays nobody who waits for the archive.
        readers.sort_by_cached_key(|(_, household, reader)| household.get_head().position - reader.position);

        let (mut flush, mut byte_count) = (Flush::default(), 0);
        for (section_index, household, mut reader) in readers {
            let (section, id) = (&mut sections[section_index], household.get_id());
            match read_pieces(&household, &mut reader, &mut byte_count) {
                Ok(mut pieces) => {
                    let end = pieces.last_mut().and_then(|piece| piece.end.as_mut());
                    self.complete_increments.extend(end.is_some().then_some((id, (section.session, reader))));
                    match end {
                        Some(IncrementEnd::Consecutive { commit_times, .. }) => {
                            *commit_times = take_commit_times(id, reader.position);
                        }
                        Some(IncrementEnd::Compacted(_)) => drop(take_commit_times(id, reader.position)),
                        None => {
                            self.open_increments.insert(id, (section.session, reader));
                            flush.is_full = true;
                        }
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
            (section.applied_index, section.read_at_ms) = (storage.get_applied_index(section.shard), get_time_ms());
            // A piece with an index after a deletion would mean that the household exists again.
            section.pieces.retain(|piece| !storage.is_deleted(piece.household));
        }
        sections.retain(|section| !section.pieces.is_empty() || !section.deletions.is_empty());
        if !sections.is_empty() {
            flush.archived = sections.iter().map(summarize_section).collect();
            flush.bytes = encode_object(&Segment::Sections(sections));
        }
        flush
    }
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

fn summarize_section(section: &Section) -> (u32, ArchiveSession, ArchivedSet) {
    let ends = section.pieces.iter().filter(|piece| piece.end.is_some());
    let positions = ends.map(|piece| (piece.household, piece.through)).collect();
    let deletion_index = section.deletions.iter().map(|(_, index)| *index).max().unwrap_or(0);
    (section.shard, section.session, ArchivedSet { positions, deletion_index, ..ArchivedSet::default() })
}
