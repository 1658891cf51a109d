//! Compares how far a location and a copy of it have got.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use futures::{StreamExt, TryStreamExt};
use homestate_core::{
    Cursor, HouseholdId, knowledge::EpochHistory, membership::directory::is_directory, restore::Generation,
};
use homestate_storage::{ShardPhase, Storage, StreamLengths};

use crate::{
    BackupError, BackupId, ClusterId, ReplayOptions, Repository, Result,
    catalog::REQUEST_CONCURRENCY,
    error::ignore_damage,
    layout::{locate_archive_summaries, locate_registrations, locate_stream_lengths},
    replay::{ReplayScope, ReplayedHousehold},
};

#[derive(Debug)]
pub struct ArchiveEnd {
    last_backup: Option<BackupId>,
    archive_ids: BTreeSet<u64>,
    stream_lengths: StreamLengths,
}

impl ArchiveEnd {
    /// Reports whether `other` has no later backup and no further archive or segment.
    pub fn includes(&self, other: &Self) -> bool {
        let get_length = |stream| self.stream_lengths.get(stream).copied().unwrap_or(0);
        self.last_backup >= other.last_backup
            && other.archive_ids.is_subset(&self.archive_ids)
            && other.stream_lengths.iter().all(|(stream, length)| get_length(stream) >= *length)
    }
}

/// What a restore of one shard, or of one household, would bring back.
#[derive(Debug, Default)]
pub struct ShardEnd {
    generation: Option<Generation>,
    /// The id of the last archive or, at a second location, of the last backup. Both are Unix times.
    /// For a single household, that of the last archive which has it, or 0.
    pub source_id: u64,
    /// The writer of the shard's last manifest.
    pub cluster: Option<ClusterId>,
    /// That manifest was written while an archive ran at another location, which may have gone on since.
    is_copy: bool,
    heads: BTreeMap<HouseholdId, Cursor>,
    /// Those of a single household. Its log can fork without a change of the shard's generation or of the owner.
    epochs: Option<EpochHistory>,
    deleted_households: BTreeSet<HouseholdId>,
}

impl ShardEnd {
    /// Reports whether `other` has no later generation, and no further write or deletion.
    pub fn includes(&self, other: &Self) -> bool {
        // If `other` is older, a household may have been deleted or brought back since.
        let is_later = |id| self.source_id > other.source_id && self.has_household(id);
        let includes_head = |(id, head): (_, &Cursor)| match self.heads.get(id) {
            Some(own) => {
                own.position >= head.position
                    && self.epochs.as_ref().is_none_or(|epochs| epochs.get_cursor(head.position) == *head)
            }
            None => is_later(id),
        };
        self.generation >= other.generation
            && other.heads.iter().all(includes_head)
            && other.deleted_households.difference(&self.deleted_households).all(|id| !self.is_copy && is_later(id))
    }

    /// Reports whether the replica in `storage` has every write and deletion, or has deleted or brought back the household.
    pub fn is_included_in(&self, storage: &Storage) -> bool {
        let has_head = |(id, head): (&HouseholdId, &Cursor)| {
            is_directory(*id)
                || storage.is_deleted(*id)
                || storage.get_household(*id).is_some_and(|own| own.get_head().position >= head.position)
        };
        self.heads.iter().all(has_head) && self.deleted_households.iter().all(|id| storage.has_tombstone(*id))
    }

    fn has_household(&self, id: &HouseholdId) -> bool {
        self.heads.contains_key(id) || self.deleted_households.contains(id)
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
            let ReplayedHousehold { image, session, .. } =
                match self.replay_household(household, options, None, spool_directory).await {
                    Err(BackupError::UnknownHousehold(_) | BackupError::DamagedHousehold(_)) => {
                        return Ok(ShardEnd::default());
                    }
                    result => result?,
                };
            let mut epochs = match image.state {
                Some((_, source)) => ignore_damage(source.load_state(self).await)?.map(|state| state.epochs),
                None => Some(EpochHistory::default()),
            };
            if let Some(epochs) = &mut epochs {
                image.epochs.into_iter().for_each(|epoch| epochs.push(epoch));
            }
            let source_id = session.map_or(0, |session| session.archive_id);
            return Ok(ShardEnd { source_id, heads: [(household, image.head)].into(), epochs, ..ShardEnd::default() });
        }
        let base = self.read_base(shard, options, None).await?;
        let source_id = base.manifest.session.map_or(base.manifest.backup, |session| session.archive_id);
        let (cluster, is_copy) = (base.manifest.cluster, base.is_copy());
        let image = self.replay_shard(shard, base, ReplayScope::default(), None, spool_directory).await?;
        let heads = image.households.iter().map(|(household, image)| (*household, image.head)).collect();
        Ok(ShardEnd {
            generation: Some(image.generation),
            source_id,
            cluster,
            is_copy,
            heads,
            epochs: None,
            deleted_households: image.deleted_households,
        })
    }

    /// Reports whether `end` is only what an unfinished restore of `shard` from this location has uploaded elsewhere.
    pub async fn is_upload_of_restore(
        &self,
        end: &ShardEnd,
        cluster: ClusterId,
        shard: u32,
        storage: &Storage,
    ) -> Result<bool> {
        let status = storage.get_shard_status(shard);
        Ok(matches!(status.phase, ShardPhase::Restoring { .. })
            && (end.cluster, end.generation) == (Some(cluster), Some(status.generation))
            && end.is_included_in(storage)
            && self.has_own_claim(cluster, shard, status.generation).await?)
    }

    /// Reports whether the location has households, and the last backup of `other` has none of them. Household ids are
    /// random, so the two then belong to different clusters.
    pub async fn has_disjoint_households(&self, other: &Self, spool_directory: &Path) -> Result<bool> {
        let mut has_household = false;
        let legacy_count = self.list_legacy_summaries().await?.pop().map_or(0, |summary| summary.shard_count);
        for shard in 0..self.count_shards().await?.max(legacy_count) {
            let mut ids = self.read_household_ids(shard).await?;
            if ids.is_empty() && !has_household {
                let heads = self.read_shard_end(shard, None, spool_directory).await?.heads;
                ids.extend(heads.into_keys().filter(|id| !is_directory(*id)));
            }
            if !ids.is_empty() && !ids.is_disjoint(&other.read_household_ids(shard).await?) {
                return Ok(false);
            }
            has_household |= !ids.is_empty();
        }
        Ok(has_household)
    }

    /// Returns the users' households in the newest manifest of `shard`, the deleted ones included.
    async fn read_household_ids(&self, shard: u32) -> Result<BTreeSet<HouseholdId>> {
        let mut manifest = self.read_newest_manifest(shard).await?;
        if manifest.is_none()
            && let Some(summary) = self.list_legacy_summaries().await?.pop()
        {
            manifest = ignore_damage(self.read_legacy_manifest(&summary, shard).await)?;
        }
        let manifest = manifest.unwrap_or_default();
        let ids = manifest.households.iter().map(|backup| backup.id).chain(manifest.deleted_households);
        Ok(ids.filter(|id| !is_directory(*id)).collect())
    }

    /// The result omits the streams of the archives from id `excluded_archive` on.
    pub async fn read_archive_end(&self, excluded_archive: Option<u64>) -> Result<ArchiveEnd> {
        let mut streams = self.list_numbers(&locate_stream_lengths()).await?;
        if let Some(excluded_id) = excluded_archive {
            for directory in (0..self.count_shards().await?).flat_map(locate_registrations) {
                for [archive_id, _, stream, _] in self.list_numbers(&directory).await? {
                    streams.retain(|[other]| archive_id < excluded_id || stream != *other);
                }
            }
        }
        let reads = futures::stream::iter(streams).map(|[stream]| async move {
            Ok::<_, BackupError>((stream, self.read_stream_length(stream).await?.unwrap_or(0)))
        });
        let stream_lengths = reads.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
        let archive_ids = self.list_numbers(&locate_archive_summaries()).await?.into_iter().flatten().collect();
        Ok(ArchiveEnd { last_backup: self.list_summary_ids().await?.pop(), archive_ids, stream_lengths })
    }
}
