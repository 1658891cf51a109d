//! Decides whether a replay that ends at a time has every write that was committed by then.

use std::{collections::BTreeMap, ops::Range};

use homestate_core::Position;
use homestate_storage::ArchiveSession;

use crate::{
    Repository, Result, UNKNOWN_TIME_MS,
    error::ignore_damage,
    layout::{StreamId, locate_coverage},
    manifest::ManifestHeader,
    witness::list_registrations,
};

/// A list of commit times that starts with a known one has at most this many. Its last then stands for all later ones,
/// and its first also for the writes of an earlier leader.
const UNMARKED_TIME_LIMIT: usize = 64;

/// An increment that was read after the replay's time.
pub(crate) struct LateIncrement {
    pub stream: StreamId,
    pub applied_index: u64,
    pub after: Position,
    pub through: Position,
    pub commit_times: Vec<(Position, u64)>,
    /// An epoch starts after its first write.
    pub has_leader_change: bool,
}

impl LateIncrement {
    /// Returns the commit time of the write that follows `head`, if it is known. `previous_stream` has the shard's
    /// preceding section.
    fn get_next_time_ms(&self, head: Position, previous_stream: Option<StreamId>) -> Option<u64> {
        let times = &self.commit_times;
        let index = times.iter().position(|(position, _)| *position > head).filter(|_| self.after <= head)?;
        let may_span_leaders = index == 0 && (self.has_leader_change || previous_stream != Some(self.stream));
        let is_unreliable = times[0].1 != UNKNOWN_TIME_MS && (may_span_leaders || index + 1 == UNMARKED_TIME_LIMIT);
        Some(times[index].1).filter(|time_ms| *time_ms != UNKNOWN_TIME_MS && !is_unreliable)
    }
}

/// What a session's segments show of one household after the replay's time.
#[derive(Default)]
pub(crate) struct Coverage {
    pub increments: Vec<LateIncrement>,
    /// The lowest Raft index at which the household had nothing to archive.
    pub idle_index: Option<u64>,
    /// Its log ends with `increments`, but may have been restored outside the session.
    pub is_deleted: bool,
    /// The session has that restore, after the replay's time.
    pub has_later_restore: bool,
    /// By Raft index, the stream of each section of the shard.
    pub streams: BTreeMap<u64, StreamId>,
}

impl Coverage {
    /// Reports whether every write after `head` is known to be later than `time_ms`. `None`: the session has no such
    /// write, and may have ended before that time.
    pub fn is_head_exact(&self, head: Position, time_ms: u64) -> Option<bool> {
        let later = self.increments.iter().filter(|increment| increment.through > head);
        let Some(next_index) = later.map(|increment| increment.applied_index).min() else {
            return (self.has_later_restore || self.idle_index.is_some()).then_some(true);
        };
        let is_next_later = self.increments.iter().any(|increment| {
            let previous_stream = self.streams.range(..increment.applied_index).next_back().map(|(_, stream)| *stream);
            increment.get_next_time_ms(head, previous_stream) > Some(time_ms)
        });
        Some(is_next_later || self.idle_index.is_some_and(|index| index < next_index))
    }
}

/// Returns the stream of the shard's leader at the time of `manifest`, if that is known, and the Unix times at which
/// it was the session's only one. In a copy of the location, no segment was read at those.
pub(crate) async fn find_first_stream(
    repository: &Repository,
    shard: u32,
    manifest: &ManifestHeader,
) -> Result<Option<(StreamId, Range<u64>)>> {
    let registrations = list_registrations(repository, shard, manifest).await?;
    let streams = match manifest.stream_offsets.is_empty() {
        true => Vec::from_iter(registrations.keys().map(|(stream, _)| *stream)),
        false => Vec::from_iter(manifest.stream_offsets.keys().copied()),
    };
    if let [stream] = streams[..] {
        return Ok(Some((stream, 0..UNKNOWN_TIME_MS)));
    }
    let mut starts = Vec::new();
    for ((stream, _), name) in registrations.into_iter().filter(|_| manifest.stream_offsets.is_empty()) {
        let Some(metadata) = repository.read_metadata(&name).await? else { return Ok(None) };
        starts.push((metadata.last_modified.timestamp_millis() as u64, stream));
    }
    starts.sort_unstable();
    Ok(starts.first_chunk().map(|&[(start_ms, stream), (end_ms, _)]| (stream, start_ms..end_ms)))
}

/// Records that archive `archive_id`, which has been stopped, has `shards` through Unix time `until_ms`.
pub async fn write_coverage(repository: &Repository, archive_id: u64, shards: Vec<u32>, until_ms: u64) -> Result<()> {
    repository
        .write_object(locate_coverage().build_name([archive_id, until_ms, rand::random()]), &shards)
        .await
        .map(drop)
}

pub(crate) async fn has_coverage(
    repository: &Repository,
    shard: u32,
    session: Option<ArchiveSession>,
    time_ms: u64,
) -> Result<bool> {
    for ([archive_id, until_ms, _], object) in repository.list_objects(&locate_coverage(), None).await? {
        if session.is_some_and(|session| session.archive_id == archive_id)
            && until_ms >= time_ms
            && let Some(shards) = ignore_damage(repository.read_object::<Vec<u32>>(&object.name).await)?
            && shards.contains(&shard)
        {
            return Ok(true);
        }
    }
    Ok(false)
}
