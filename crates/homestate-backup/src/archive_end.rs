//! Compares how far a location and a copy of it have got.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use futures::{StreamExt, TryStreamExt};
use homestate_core::{HouseholdId, Position, restore::Generation};
use homestate_storage::StreamLengths;

use crate::{
    BackupError, BackupId, ReplayOptions, Repository, Result,
    catalog::REQUEST_CONCURRENCY,
    layout::{locate_registrations, locate_stream_lengths},
    replay::ReplayScope,
};

#[derive(Debug)]
pub struct ArchiveEnd {
    last_backup: Option<BackupId>,
    stream_lengths: StreamLengths,
}

impl ArchiveEnd {
    /// Reports whether `other` has no later backup and no further segment.
    pub fn includes(&self, other: &Self) -> bool {
        let get_length = |stream| self.stream_lengths.get(stream).copied().unwrap_or(0);
        self.last_backup >= other.last_backup
            && other.stream_lengths.iter().all(|(stream, length)| get_length(stream) >= *length)
    }
}

/// What a restore of one shard, or of one household, would bring back.
#[derive(Debug, Default)]
pub struct ShardEnd {
    generation: Option<Generation>,
    heads: BTreeMap<HouseholdId, Position>,
    deleted_households: BTreeSet<HouseholdId>,
}

impl ShardEnd {
    /// Reports whether `other` has no later generation, and no further write or deletion.
    pub fn includes(&self, other: &Self) -> bool {
        self.generation >= other.generation
            && other.heads.iter().all(|(household, head)| self.heads.get(household) >= Some(head))
            && other.deleted_households.is_subset(&self.deleted_households)
    }
}

impl Repository {
    /// Replays `shard`, or only `household` as it was before any deletion. It passes over gaps, and writes nothing.
    pub async fn read_shard_end(
        &self,
        shard: u32,
        household: Option<HouseholdId>,
        spool_directory: &Path,
    ) -> Result<ShardEnd> {
        let options = ReplayOptions { backup: None, allows_gaps: true };
        if let Some(household) = household {
            let head = self.replay_household(household, options, None, spool_directory).await?.image.head;
            return Ok(ShardEnd { heads: [(household, head.position)].into(), ..ShardEnd::default() });
        }
        let base = self.read_base(shard, options, None).await?;
        let image = self.replay_shard(shard, base, ReplayScope::default(), None, spool_directory).await?;
        let heads = image.households.iter().map(|(household, image)| (*household, image.head.position)).collect();
        Ok(ShardEnd { generation: Some(image.generation), heads, deleted_households: image.deleted_households })
    }

    /// The result omits the streams of the archive with id `excluded_archive`.
    pub async fn read_archive_end(&self, excluded_archive: Option<u64>) -> Result<ArchiveEnd> {
        let mut streams = self.list_numbers(&locate_stream_lengths()).await?;
        if let Some(excluded_id) = excluded_archive {
            for directory in (0..self.count_shards().await?).flat_map(locate_registrations) {
                for [archive_id, _, stream, _] in self.list_numbers(&directory).await? {
                    streams.retain(|[other]| (archive_id, stream) != (excluded_id, *other));
                }
            }
        }
        let reads = futures::stream::iter(streams).map(|[stream]| async move {
            Ok::<_, BackupError>((stream, self.read_stream_length(stream).await?.unwrap_or(0)))
        });
        let stream_lengths = reads.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
        Ok(ArchiveEnd { last_backup: self.list_summary_ids().await?.pop(), stream_lengths })
    }
}
