//! Divides a shard's images into batches, and downloads each batch's documents with few requests.
//!
//! Packs and batches are both in the order of the households' ids, so a batch needs about one range of each pack.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use homestate_core::HouseholdId;

use crate::{BackupError, Repository, Result, image::HouseholdImage, layout::DataObject, spool::Source};

/// A larger household is a batch of its own, and is read chunk by chunk.
const BATCH_BYTES: u64 = 4 << 20;
const MAX_BATCH_HOUSEHOLD_COUNT: usize = 1024;
/// The batches of one shard that are in progress at once.
pub(crate) const BATCH_CONCURRENCY: usize = 3;
/// Reading this many unused bytes takes less time than another request.
const MAX_GAP_BYTES: u64 = 256 << 10;
const READ_CONCURRENCY: usize = 16;

pub(crate) type Batch = Vec<(HouseholdId, HouseholdImage)>;

pub(crate) fn split_into_batches(households: BTreeMap<HouseholdId, HouseholdImage>) -> Vec<Batch> {
    let (mut batches, mut batch_bytes) = (Vec::<Batch>::new(), 0);
    for (id, image) in households {
        let byte_count = image.count_bytes();
        batch_bytes += byte_count;
        match batches.last_mut() {
            Some(batch) if batch_bytes <= BATCH_BYTES && batch.len() < MAX_BATCH_HOUSEHOLD_COUNT => {
                batch.push((id, image))
            }
            _ => {
                batches.push(vec![(id, image)]);
                batch_bytes = byte_count;
            }
        }
    }
    batches
}

/// Moves the documents of `batch` from their packs to memory. One that is missing stays, so that its own read fails.
pub(crate) async fn prefetch_batch(repository: &Repository, batch: &mut Batch) -> Result<()> {
    if batch.iter().map(|(_, image)| image.count_bytes()).sum::<u64>() > BATCH_BYTES {
        return Ok(());
    }
    let mut sources = Vec::from_iter(batch.iter_mut().flat_map(|(_, image)| image.iter_sources_mut()));
    let extents = sources.iter().enumerate().filter_map(|(index, source)| match source {
        Source::Blob(object, range) => Some((object.clone(), range.clone(), index)),
        _ => None,
    });
    let mut extents = Vec::from_iter(extents);
    extents.sort_unstable_by(|left, right| (&left.0.name, left.1.start).cmp(&(&right.0.name, right.1.start)));
    let groups = extents.chunk_by(|left, right| left.0 == right.0 && right.1.start <= left.1.end + MAX_GAP_BYTES);
    let reads = Vec::from_iter(groups.map(|group| read_group(repository, group)));
    let documents: Vec<_> = futures::stream::iter(reads).buffer_unordered(READ_CONCURRENCY).try_concat().await?;
    for (index, source) in documents {
        *sources[index] = source;
    }
    Ok(())
}

/// Each element of `group` has the same pack, a range of it, and the index of its source.
async fn read_group(
    repository: &Repository,
    group: &[(Arc<DataObject>, Range<u64>, usize)],
) -> Result<Vec<(usize, Source)>> {
    let (object, span) = (&group[0].0, group[0].1.start..group[group.len() - 1].1.end);
    let bytes = match repository.read_range(object, span.clone()).await {
        Err(BackupError::Damaged { .. }) => return Ok(Vec::new()),
        result => result?,
    };
    let documents = group.iter().filter_map(|(_, range, index)| {
        let offsets = (range.start - span.start) as usize..(range.end - span.start) as usize;
        // A copy does not keep the gaps in memory.
        let document = if group.len() == 1 { bytes.clone() } else { Bytes::copy_from_slice(bytes.get(offsets)?) };
        Some((*index, Source::Document(object.clone(), document)))
    });
    Ok(documents.collect())
}
