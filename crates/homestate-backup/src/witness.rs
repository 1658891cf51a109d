//! Finds the segments that follow a manifest, and the objects that the store has lost.
//!
//! A listing cannot show that its newest objects are missing. So nothing counts as archived until a second object,
//! under another prefix, names it: a length for a segment, and a copy for a registration or a generation's first
//! manifest. The shard's replicated record has the lengths too, and each registration repeats those, which covers a
//! rollback of the whole location while the cluster was running.

use std::{collections::BTreeMap, ops::Range};

use futures::{StreamExt, TryStreamExt};
use homestate_storage::{Storage, StreamLengths};

use crate::{
    BackupError, Repository, Result, catalog::REQUEST_CONCURRENCY, error::ignore_damage, layout::*,
    manifest::ManifestHeader, stream::encode_fence,
};

/// The part of a session's streams that follows a manifest.
#[derive(Default)]
pub(crate) struct StreamRanges {
    /// They include the segments that were written and are no longer listed.
    pub ranges: BTreeMap<StreamId, Range<u64>>,
    /// The streams whose end is unknown, because their length is missing or damaged.
    pub unbounded_streams: Vec<StreamId>,
    /// The streams whose start is unknown, because both registrations are missing.
    pub unregistered_streams: Vec<StreamId>,
}

impl ManifestHeader {
    /// Returns what this node's replica of `shard` knows of the session's streams.
    pub(crate) fn get_known_lengths(&self, shard: u32, storage: &Storage) -> StreamLengths {
        self.session.map(|session| storage.get_stream_lengths(shard, session)).unwrap_or_default()
    }
}

impl StreamRanges {
    /// Fails if the ranges may lack a segment that `manifest` does not include.
    pub fn check_complete(&self, shard: u32, manifest: &ManifestHeader) -> Result<()> {
        if let Some(stream) = self.unregistered_streams.first() {
            let cause = format!("the shard was archived in stream {stream:016x}, which has no registration");
            return Err(BackupError::build_damaged(&locate_registrations(shard)[0].0, cause));
        }
        match self.unbounded_streams.iter().find(|stream| !manifest.unbounded_streams.contains(stream)) {
            Some(&stream) => Err(BackupError::build_damaged(
                &locate_stream_lengths().build_name([stream]),
                "the stream's newest segments may be missing too",
            )),
            None => Ok(()),
        }
    }
}

/// Returns the registrations of the session of `manifest`, each with its stream and first sequence.
pub(crate) async fn list_registrations(
    repository: &Repository,
    shard: u32,
    manifest: &ManifestHeader,
) -> Result<BTreeMap<(StreamId, u64), String>> {
    let mut registrations = BTreeMap::new();
    let Some(session) = manifest.session else { return Ok(registrations) };
    for directory in locate_registrations(shard) {
        for ([archive_id, generation, stream, sequence], object) in repository.list_objects(&directory, None).await? {
            if (archive_id, generation) == (session.archive_id, session.generation.0) {
                registrations.entry((stream, sequence)).or_insert(object.name);
            }
        }
    }
    Ok(registrations)
}

/// Returns, for each stream of the session, the first segment that `manifest` may not include.
pub(crate) async fn find_stream_starts(
    repository: &Repository,
    shard: u32,
    manifest: &ManifestHeader,
) -> Result<BTreeMap<StreamId, u64>> {
    let mut starts = manifest.stream_offsets.clone();
    for (stream, sequence) in list_registrations(repository, shard, manifest).await?.into_keys() {
        starts.entry(stream).or_insert(sequence);
    }
    Ok(starts)
}

/// Returns `None` if the stream has no intact record of its length.
pub(crate) async fn read_stream_length(repository: &Repository, stream: StreamId) -> Result<Option<u64>> {
    ignore_damage(repository.read_object(&locate_stream_lengths().build_name([stream])).await)
}

/// Returns the segments that follow `manifest`. `known_lengths` are those of the shard's record, as read before the
/// call. With `adds_fences`, the session can add no more afterwards.
pub(crate) async fn find_stream_ranges(
    repository: &Repository,
    shard: u32,
    manifest: &ManifestHeader,
    mut known_lengths: StreamLengths,
    adds_fences: bool,
) -> Result<StreamRanges> {
    let names: Vec<_> = list_registrations(repository, shard, manifest).await?.into_values().collect();
    let reads = futures::stream::iter(names)
        .map(|name| async move { ignore_damage(repository.read_object::<StreamLengths>(&name).await) });
    let copies: Vec<_> = reads.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
    for (stream, length) in copies.into_iter().flatten().flatten() {
        known_lengths.entry(stream).and_modify(|known| *known = length.max(*known)).or_insert(length);
    }
    // This listing follows the reads, so it has every stream that they name.
    let (mut starts, mut found) = (find_stream_starts(repository, shard, manifest).await?, StreamRanges::default());
    for (&stream, &length) in &known_lengths {
        starts.entry(stream).or_insert_with(|| {
            found.unregistered_streams.push(stream);
            length
        });
    }
    let known_lengths = &known_lengths;
    let searches = futures::stream::iter(starts).map(|(stream, start)| async move {
        let (directory, length) = (locate_segments(stream), read_stream_length(repository, stream).await?);
        let segments = repository.list_objects(&directory, start.checked_sub(1).map(|previous| [previous])).await?;
        let listed_end = segments.last_key_value().map(|([last], _)| last + 1);
        let mut end =
            [listed_end, length, known_lengths.get(&stream).copied()].into_iter().flatten().fold(start, u64::max);
        while adds_fences && !repository.create_object(&directory.build_name([end]), encode_fence()).await? {
            end += 1;
        }
        Ok::<_, BackupError>((stream, start..end, length.is_some()))
    });
    let results: Vec<_> = searches.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
    for (stream, range, has_length) in results {
        found.ranges.insert(stream, range);
        found.unbounded_streams.extend((!has_length).then_some(stream));
    }
    Ok(found)
}
