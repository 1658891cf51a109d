//! One household as a backup and the archive give it, and the restore steps that rebuild it.

use std::{collections::BTreeMap, sync::Arc};

use futures::{Stream, StreamExt, TryStreamExt};
use homestate_core::{Cursor, HouseholdId, Position, encoding::decode_positions, knowledge::Epoch, record::Record};
use homestate_storage::RestoreStep;

use crate::{
    BackupError, Repository, Result,
    layout::HouseholdState,
    manifest::{Blob, HouseholdBackup, Manifest},
    repository::run_blocking,
    segment::count_bytes,
    spool::Source,
};

/// An entry takes no further record once it holds this much.
pub(crate) const ENTRY_BYTES: usize = 256 << 10;
/// Filtering this much takes less time than handing it to another thread.
const MAX_INLINE_FILTER_BYTES: usize = 16 << 10;
/// The chunks that are downloaded ahead of the one in use.
const PREFETCH_COUNT: usize = 4;

/// A list of records, of which the writes in `(after, through]` count.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub after: Position,
    pub through: Position,
    pub records: Source,
    /// The size of `records` if they are from a segment, and otherwise 0.
    pub archived_bytes: usize,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct HouseholdImage {
    pub head: Cursor,
    /// In position order, without overlap.
    pub parts: Vec<Part>,
    /// A [`HouseholdState`] and its position. Only live writes count up to it, and after it none is missing.
    pub state: Option<(Position, Source)>,
    /// Includes the epochs that start after the state.
    pub epochs: Vec<Epoch>,
    /// As [`HouseholdBackup::is_placeholder`].
    pub is_placeholder: bool,
}

impl Manifest {
    /// Returns the images of the households that `is_selected` accepts.
    pub(crate) fn build_images(
        &self,
        is_selected: impl Fn(HouseholdId) -> bool,
    ) -> BTreeMap<HouseholdId, HouseholdImage> {
        let objects = Vec::from_iter(self.packs.iter().map(|pack| Arc::new(pack.object.clone())));
        let locate = |blob: Blob| Source::Blob(objects[blob.pack].clone(), blob.offset..blob.offset + blob.byte_count);
        let build_image = |HouseholdBackup { head, chunks, state, .. }: &HouseholdBackup| {
            let ends = chunks.iter().skip(1).map(|chunk| chunk.after).chain([head.position]);
            let parts = chunks.iter().zip(ends).map(|(chunk, through)| Part {
                after: chunk.after,
                through,
                records: locate(chunk.records),
                archived_bytes: 0,
            });
            let (is_placeholder, state) = (state.is_none(), state.map(|blob| (head.position, locate(blob))));
            HouseholdImage { head: *head, parts: parts.collect(), state, epochs: Vec::new(), is_placeholder }
        };
        self.households
            .iter()
            .filter(|backup| is_selected(backup.id))
            .map(|backup| (backup.id, build_image(backup)))
            .collect()
    }

    pub(crate) fn build_image(&self, household: HouseholdId) -> Option<HouseholdImage> {
        self.build_images(|id| id == household).remove(&household)
    }
}

impl HouseholdImage {
    pub fn iter_sources_mut(&mut self) -> impl Iterator<Item = &mut Source> {
        self.parts.iter_mut().map(|part| &mut part.records).chain(self.state.as_mut().map(|(_, source)| source))
    }

    /// Returns the size of what it has in packs and segments.
    pub fn count_bytes(&self) -> u64 {
        let sources = self.parts.iter().map(|part| &part.records).chain(self.state.as_ref().map(|(_, source)| source));
        let blob_sizes =
            sources.map(|source| if let Source::Blob(_, range) = source { range.end - range.start } else { 0 });
        blob_sizes.chain(self.parts.iter().map(|part| part.archived_bytes as u64)).sum()
    }

    /// Fails if [`Self::emit_steps`] would.
    pub async fn verify_objects(&self, repository: &Repository, household: HouseholdId) -> Result<()> {
        self.emit_steps(repository, household, |_| std::future::ready(Ok(()))).await
    }

    /// Passes each step between `Begin` and `Publish` to `sink`. Fails if the image lacks a write.
    pub async fn emit_steps<F: Future<Output = Result<()>>>(
        &self,
        repository: &Repository,
        household: HouseholdId,
        mut sink: impl FnMut(RestoreStep) -> F,
    ) -> Result<()> {
        if self.is_placeholder {
            return Err(BackupError::DamagedHousehold(household));
        }
        let check_count = |write_count: u64, expected_count: u64| match write_count == expected_count {
            true => Ok(()),
            false => {
                Err(BackupError::Gap { household, cause: format!("it has {write_count} of {expected_count} writes") })
            }
        };
        let state_position = self.state.as_ref().map_or(0, |(position, _)| *position);
        let (compacted, tail) = self.parts.split_at(self.parts.partition_point(|part| part.after < state_position));
        if let Some((_, source)) = &self.state {
            let HouseholdState { epochs, actors, live_positions } = source.clone().load_state(repository).await?;
            let live_positions = Arc::new(decode_positions(&live_positions)?);
            let (mut after, mut write_count, expected_count) = (0, 0, live_positions.len());
            let is_live = move |position| live_positions.contains(position);
            let mut entries = std::pin::pin!(load_entries(repository, compacted.to_vec(), is_live));
            while let Some((records, last_position, record_write_count)) = entries.try_next().await? {
                sink(RestoreStep::Records { after, records }).await?;
                (after, write_count) = (last_position, write_count + record_write_count);
            }
            check_count(write_count, expected_count)?;
            sink(RestoreStep::End { after, head: state_position, epochs, actors }).await?;
        }
        let mut after = state_position;
        let mut entries = std::pin::pin!(load_entries(repository, tail.to_vec(), |_| true));
        while let Some((records, last_position, write_count)) = entries.try_next().await? {
            check_count(write_count, last_position - after)?;
            let starts_here = |epoch: &&Epoch| (after + 1..=last_position).contains(&epoch.first_position);
            let epochs = self.epochs.iter().filter(starts_here).copied().collect();
            sink(RestoreStep::Tail { after, records, epochs }).await?;
            after = last_position;
        }
        check_count(after, self.head.position)
    }
}

/// Yields the selected writes of `parts` as the records of Raft entries, each with its last position and write count.
fn load_entries(
    repository: &Repository,
    parts: Vec<Part>,
    is_selected: impl Fn(Position) -> bool + Clone + Send + 'static,
) -> impl Stream<Item = Result<(Vec<Record>, Position, u64)>> {
    let loads = futures::stream::iter(parts).map(move |Part { after, through, records, .. }| {
        let is_selected = is_selected.clone();
        async move {
            let records = records.load_records(repository).await?;
            let is_small = count_bytes(&records) <= MAX_INLINE_FILTER_BYTES;
            let filter =
                move || filter_records(records, after, |position| position <= through && is_selected(position));
            if is_small { filter() } else { run_blocking(filter).await }
        }
    });
    let records = loads.buffered(PREFETCH_COUNT).map_ok(|records| futures::stream::iter(records).map(Ok)).try_flatten();
    futures::stream::try_unfold(Box::pin(records.fuse()), |mut records| async move {
        let (mut entry, mut byte_count, mut write_count) = (Vec::<Record>::new(), 0, 0);
        while byte_count < ENTRY_BYTES {
            let Some(record) = records.try_next().await.map_err(|error: BackupError| error)? else { break };
            byte_count += record.batch.get_encoded_bytes();
            write_count += record.batch.get_write_count() as u64;
            entry.push(record);
        }
        let last_position = entry.last().map(|record| record.positions.get_last());
        Ok(last_position.map(|last_position| ((entry, last_position, write_count), records)))
    })
}

pub(crate) fn filter_records(
    records: Vec<Record>,
    mut after: Position,
    is_selected: impl Fn(Position) -> bool,
) -> Result<Vec<Record>> {
    let mut selected = Vec::new();
    for record in records {
        // A compaction between two reads can make a record overlap the previous one.
        let is_retained = |position| position > after && is_selected(position);
        let (last_position, is_whole) = (record.positions.get_last(), record.positions.iter().all(is_retained));
        selected.extend(if is_whole { Some(record) } else { record.filter(|position, _| is_retained(position))? });
        after = after.max(last_position);
    }
    Ok(selected)
}
