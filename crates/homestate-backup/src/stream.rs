//! A node's stream of segments, and the fence that ends a shard's part in it.
//!
//! A writer creates each segment by a conditional write at the next sequence. Before it includes a shard, it registers
//! the stream under that shard and then checks that no later generation exists. A restore does the reverse: it claims
//! the generation, lists the registrations, and creates a fence at the end of each stream. So a writer either sees the
//! generation or runs into the fence, and everything that it ever reported as archived precedes the fence.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use homestate_storage::ArchiveSession;

use crate::{
    BackupError, Repository, Result,
    catalog::REQUEST_CONCURRENCY,
    error::ignore_damage,
    layout::{Manifest, StreamId, locate_registrations, locate_segments, locate_stream_lengths},
    repository::encode_object,
    segment::Segment,
};

/// A stream that is never idle records its length after this many segments.
const MAX_UNRECORDED_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    Written,
    /// A fence had the sequence. Nothing was archived, and the shards must join again.
    Fenced,
}

/// Writes one stream. After an error from [`Self::write_segment`], the next call must be the same write.
#[derive(Debug)]
pub struct StreamWriter {
    repository: Repository,
    stream: StreamId,
    next_sequence: u64,
    recorded_length: u64,
    /// The sessions that have tried to join since the last fence, each with whether it may write.
    members: HashMap<(u32, ArchiveSession), bool>,
}

impl StreamWriter {
    pub fn new(repository: Repository) -> Self {
        Self { repository, stream: rand::random(), next_sequence: 0, recorded_length: 0, members: HashMap::new() }
    }

    /// Returns those of `shards` that the next segment may include. A restore has replaced the others.
    pub async fn join_shards(&mut self, shards: &[(u32, ArchiveSession)]) -> Result<Vec<(u32, ArchiveSession)>> {
        let candidates: Vec<_> = shards.iter().copied().filter(|key| !self.members.contains_key(key)).collect();
        if !candidates.is_empty() {
            self.repository.check_mounted().await?;
        }
        let joins = futures::stream::iter(candidates).map(|(shard, session)| self.join_shard(shard, session));
        let results: Vec<_> = joins.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
        self.members.extend(results);
        Ok(shards.iter().copied().filter(|key| self.members[key]).collect())
    }

    async fn join_shard(&self, shard: u32, session: ArchiveSession) -> Result<((u32, ArchiveSession), bool)> {
        let numbers = [session.archive_id, session.generation.0, self.stream, self.next_sequence];
        self.repository.write_object(locate_registrations(shard).build_name(numbers), &()).await?;
        match self.repository.check_generation(shard, session.generation).await {
            Err(error @ BackupError::Fenced { .. }) => {
                tracing::error!(%error, "the shard is no longer archived");
                Ok(((shard, session), false))
            }
            result => result.map(|()| ((shard, session), true)),
        }
    }

    pub async fn write_segment(&mut self, bytes: Bytes) -> Result<WriteOutcome> {
        self.repository.check_mounted().await?;
        let name = locate_segments(self.stream).build_name([self.next_sequence]);
        let is_written = self.repository.claim_object(&name, bytes).await?;
        self.next_sequence += 1;
        if !is_written {
            self.members.retain(|_, may_write| !*may_write);
        }
        Ok(if is_written { WriteOutcome::Written } else { WriteOutcome::Fenced })
    }

    /// Stores the stream's length if it is due. A reader then knows of segments that are no longer listed.
    pub async fn record_length(&mut self, is_idle: bool) -> Result<()> {
        if self.next_sequence - self.recorded_length >= if is_idle { 1 } else { MAX_UNRECORDED_COUNT } {
            self.repository.check_mounted().await?;
            let name = locate_stream_lengths().build_name([self.stream]);
            self.repository.write_object(name, &self.next_sequence).await?;
            self.recorded_length = self.next_sequence;
        }
        Ok(())
    }
}

pub(crate) fn encode_fence() -> Bytes {
    encode_object(&Segment::Fence)
}

impl Repository {
    /// Returns, for each stream of the session, the first segment that `manifest` may not include.
    pub(crate) async fn find_stream_starts(&self, shard: u32, manifest: &Manifest) -> Result<BTreeMap<StreamId, u64>> {
        let mut starts = manifest.stream_offsets.clone();
        let Some(session) = manifest.session else { return Ok(starts) };
        for [archive_id, generation, stream, sequence] in self.list_numbers(&locate_registrations(shard)).await? {
            if (archive_id, generation) == (session.archive_id, session.generation.0) {
                starts.entry(stream).or_insert(sequence);
            }
        }
        Ok(starts)
    }

    /// Returns 0 if the stream has no intact record of its length.
    async fn read_stream_length(&self, stream: StreamId) -> Result<u64> {
        let name = locate_stream_lengths().build_name([stream]);
        if !self.has_object(&name).await? {
            return Ok(0);
        }
        Ok(ignore_damage(self.read_object(&name).await)?.unwrap_or(0))
    }

    /// Returns the segments that follow `manifest`. With `adds_fences`, the session can add no more afterwards.
    pub(crate) async fn find_stream_ranges(
        &self,
        shard: u32,
        manifest: &Manifest,
        adds_fences: bool,
    ) -> Result<BTreeMap<StreamId, Range<u64>>> {
        let starts = futures::stream::iter(self.find_stream_starts(shard, manifest).await?);
        let ranges = starts.map(|(stream, start)| async move {
            let directory = locate_segments(stream);
            let length = self.read_stream_length(stream).await?;
            let segments = self.list_objects(&directory, start.checked_sub(1).map(|previous| [previous])).await?;
            let mut end = segments.last_key_value().map_or(start, |([last], _)| last + 1).max(length);
            while adds_fences && !self.create_object(&directory.build_name([end]), encode_fence()).await? {
                end += 1;
            }
            Ok((stream, start..end))
        });
        ranges.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await
    }
}
