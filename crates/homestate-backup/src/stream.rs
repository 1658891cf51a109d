//! A node's stream of segments, and the fence that ends a shard's part in it.
//!
//! A writer creates each segment by a conditional write at the next sequence. Before it includes a shard, it registers
//! the stream under that shard and then checks that no later generation exists. A restore does the reverse: it claims
//! the generation, lists the registrations, and creates a fence at the end of each stream. So a writer either sees the
//! generation or runs into the fence, and everything that it ever reported as archived precedes the fence.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use homestate_storage::{ArchiveSession, Storage};

use crate::{
    BackupError, Flush, Repository, Result,
    catalog::REQUEST_CONCURRENCY,
    generations::check_generation,
    layout::{StreamId, locate_registrations, locate_segments, locate_stream_lengths},
    length::LengthWriter,
    repository::encode_object,
    segment::Segment,
    witness::read_stream_length,
};

type Member = (u32, ArchiveSession);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    Written,
    /// A fence had the sequence. Nothing was archived, and the shards must join again.
    Fenced,
}

/// Writes one stream. After an error from [`Self::write_segment`], the next call must be the same write.
///
/// One [`Self::record_length`] may be in flight beside [`Self::write_segment`], and beside no other call that writes.
#[derive(Debug)]
pub struct StreamWriter {
    repository: Repository,
    stream: StreamId,
    next_sequence: u64,
    /// The sessions that have tried to join since the last fence, each with whether it may write.
    members: HashMap<Member, bool>,
    /// The sequence at which each session first tried to join.
    first_sequences: HashMap<Member, u64>,
    /// The last registration that was written. A rollback of the location loses it before any other.
    last_registration: Option<String>,
    length_writer: Arc<tokio::sync::Mutex<LengthWriter>>,
}

impl StreamWriter {
    pub fn new(repository: Repository) -> Self {
        let (members, first_sequences, last_registration, length_writer) = Default::default();
        let stream = rand::random();
        Self { repository, stream, next_sequence: 0, members, first_sequences, last_registration, length_writer }
    }

    /// Reports whether [`Self::join_shards`] may write.
    pub fn has_new_member(&self, shards: &[Member]) -> bool {
        shards.iter().any(|key| !self.members.contains_key(key))
    }

    /// Returns those of `shards` that a restore is known to have replaced.
    pub fn list_fenced(&self, shards: &[Member]) -> Vec<u32> {
        shards.iter().filter(|key| self.members.get(key) == Some(&false)).map(|(shard, _)| *shard).collect()
    }

    /// Passes a fence that the next segment would meet, so that the shards join again. No write may have failed since
    /// the last one that succeeded.
    pub async fn pass_fence(&mut self) -> Result<()> {
        if self.repository.has_object(&locate_segments(self.stream).build_name([self.next_sequence])).await? {
            self.next_sequence += 1;
            self.members.retain(|_, may_write| !*may_write);
            self.record_length().await?;
        }
        Ok(())
    }

    /// Returns those of `shards` that the next segment may include. The others have no manifest yet, or a restore has
    /// replaced them.
    pub async fn join_shards(&mut self, storage: &Storage, shards: &[Member]) -> Result<Vec<Member>> {
        let mut shards = shards.to_vec();
        shards.retain(|(shard, session)| storage.get_established_session(*shard) == Some(*session));
        let candidates: Vec<_> = shards.iter().copied().filter(|key| !self.members.contains_key(key)).collect();
        if !candidates.is_empty() {
            self.register_members(storage, &candidates).await?;
        }
        let repository = &self.repository;
        let checks = futures::stream::iter(candidates).map(|(shard, session)| async move {
            match check_generation(repository, shard, session.generation).await {
                Err(error @ BackupError::Fenced { .. }) => {
                    tracing::error!(%error, "the shard is no longer archived");
                    Ok(((shard, session), false))
                }
                result => result.map(|()| ((shard, session), true)),
            }
        });
        let results: Vec<_> = checks.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
        self.members.extend(results);
        Ok(shards.iter().copied().filter(|key| self.members[key]).collect())
    }

    /// The length is written first, so a registered stream that has none has lost it.
    async fn register_members(&mut self, storage: &Storage, members: &[Member]) -> Result<()> {
        self.record_length().await?;
        let mut objects = Vec::new();
        for &(shard, session) in members {
            let sequence = *self.first_sequences.entry((shard, session)).or_insert(self.next_sequence);
            let numbers = [session.archive_id, session.generation.0, self.stream, sequence];
            let lengths = storage.get_stream_lengths(shard, session);
            objects
                .extend(locate_registrations(shard).map(|directory| (directory.build_name(numbers), lengths.clone())));
        }
        let repository = &self.repository;
        let writes = futures::stream::iter(objects)
            .map(|(name, lengths)| async move { repository.write_object(name, &lengths).await });
        let mut written: Vec<_> = writes.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
        self.last_registration = written.pop().map(|object| object.name);
        Ok(())
    }

    /// Writes the stream's current length. A segment counts as archived only after that.
    pub fn record_length(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        let (repository, name) = (self.repository.clone(), locate_stream_lengths().build_name([self.stream]));
        let (length, writer) = (self.next_sequence, self.length_writer.clone());
        async move { writer.lock().await.write_length(&repository, name, length).await }
    }

    /// Writes the segment, and adds the stream's new length to `flush.archived`.
    pub async fn write_segment(&mut self, flush: &mut Flush) -> Result<WriteOutcome> {
        self.repository.check_mounted().await?;
        let (name, length) = (locate_segments(self.stream).build_name([self.next_sequence]), self.next_sequence + 1);
        let is_written = self.repository.claim_object(&name, flush.bytes.clone()).await?;
        self.repository.check_mounted().await?;
        self.next_sequence = length;
        if !is_written {
            self.members.retain(|_, may_write| !*may_write);
            return Ok(WriteOutcome::Fenced);
        }
        flush.archived.iter_mut().for_each(|(_, _, archived)| archived.stream_lengths = [(self.stream, length)].into());
        Ok(WriteOutcome::Written)
    }

    /// Reports whether the location has the last registration, and a length that lacks at most `unrecorded_count` segments.
    pub fn check_witnesses(&self, unrecorded_count: u64) -> impl Future<Output = Result<bool>> + Send + use<> {
        let (repository, registration) = (self.repository.clone(), self.last_registration.clone());
        let (stream, length, writer) = (self.stream, self.next_sequence - unrecorded_count, self.length_writer.clone());
        async move {
            let Some(registration) = registration else { return Ok(true) };
            Ok(repository.has_object(&registration).await?
                && read_stream_length(&repository, stream).await? >= Some(length)
                && !writer.lock().await.has_found_rollback)
        }
    }

    /// Writes the length and the registrations again if the location has lost them, so that a reader misses the
    /// segments that were lost with them. Returns whether it did so. Otherwise it only reads.
    pub async fn repair_witnesses(&mut self, storage: &Storage) -> Result<bool> {
        if self.check_witnesses(0).await? {
            return Ok(false);
        }
        self.register_members(storage, &self.first_sequences.keys().copied().collect::<Vec<_>>()).await?;
        self.length_writer.lock().await.has_found_rollback = false;
        Ok(true)
    }
}

pub(crate) fn encode_fence() -> Bytes {
    encode_object(&Segment::Fence)
}
