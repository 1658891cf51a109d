//! Who may write to a location, and which backups it has.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use homestate_core::{membership::directory::is_directory, restore::Generation};
use homestate_storage::Storage;

use crate::{
    BackupError, BackupId, BackupSummary, ClusterId, ReplayOptions, Repository, Result,
    error::{Gaps, ignore_damage},
    layout::*,
    legacy::list_legacy_summaries,
    manifest::{ManifestRoot, read_newest_header},
    repository::encode_object,
};

/// The requests of one operation that are in flight at once.
pub(crate) const REQUEST_CONCURRENCY: usize = 16;
/// The answer to a ping takes a poll that just misses it, the next poll and a deletion. One more is a margin.
const PING_REQUEST_COUNT: u32 = 4;

/// The number of the last owner record, or 0, and the owner.
type Ownership = (u64, Option<ClusterId>);

impl Repository {
    /// Fails if another cluster owns the location. An unused location becomes the property of `cluster`.
    pub async fn acquire_ownership(&self, cluster: ClusterId) -> Result<()> {
        let ownership = self.check_ownership(cluster).await?;
        // A location that is in use must keep working, and stay available to a restore.
        if ownership == (0, None) {
            self.probe_versioning(&locate_pings().build_name([rand::random()])).await?;
        }
        self.take_ownership(cluster, ownership).await
    }

    /// As [`Self::acquire_ownership`], for a location that is in use. It never initializes an empty mount point.
    /// Returns the number of the owner record of `cluster`.
    pub async fn renew_ownership(&self, cluster: ClusterId) -> Result<u64> {
        self.check_mounted().await?;
        self.write_owner_record(cluster, self.check_ownership(cluster).await?).await
    }

    /// Fails if another cluster owns the location.
    pub async fn check_ownership(&self, cluster: ClusterId) -> Result<Ownership> {
        match self.read_owner().await? {
            (_, Some(owner)) if owner != cluster => Err(BackupError::ForeignCluster(Some(owner))),
            ownership => Ok(ownership),
        }
    }

    /// Reports whether `cluster` owned the location until a restore took it.
    pub async fn is_former_owner(&self, cluster: ClusterId) -> Result<bool> {
        for [number] in self.list_numbers(&locate_owners()).await?.into_iter().rev().skip(1) {
            if self.read_owner_record(number).await? == Some(cluster) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the owner if it is the location's first, and has backed up a household that was created in the cluster of
    /// `storage`. Household ids are random, so it is then that cluster.
    pub async fn identify_cluster(&self, storage: &Storage) -> Result<Option<ClusterId>> {
        let (1, Some(owner)) = self.read_owner().await? else { return Ok(None) };
        for shard in 0..self.count_shards().await? {
            // A restore may have brought households from another cluster.
            if storage.get_shard_status(shard).highest_generation > Generation(0) {
                continue;
            }
            let Some(root) = ManifestRoot::read_newest(self, shard).await? else { continue };
            let Some(manifest) = ignore_damage(root.load_index(self).await)? else { continue };
            let mut ids = manifest.households.iter().map(|backup| backup.id).chain(manifest.header.deleted_households);
            if ids.any(|id| !is_directory(id) && (storage.get_household(id).is_some() || storage.is_deleted(id))) {
                return Ok(Some(owner));
            }
        }
        Ok(None)
    }

    /// Reports whether `cluster` calls [`Self::answer_ping`] on this location within `timeout`, plus the time of
    /// `PING_REQUEST_COUNT` requests.
    pub async fn ping_cluster(&self, cluster: ClusterId, timeout: Duration) -> Result<bool> {
        let started_at = tokio::time::Instant::now();
        let ping = self.write_object(locate_pings().build_name([cluster]), &()).await?;
        tokio::time::sleep(timeout + PING_REQUEST_COUNT * started_at.elapsed()).await;
        let is_answered = !self.has_object(&ping.name).await?;
        self.delete_objects(vec![ping.name]).await.map(|_| is_answered)
    }

    /// Tells a restore that `cluster` is running. Without a ping, it only reads.
    pub async fn answer_ping(&self, cluster: ClusterId) -> Result<()> {
        let name = locate_pings().build_name([cluster]);
        if self.has_object(&name).await? {
            self.delete_objects(vec![name]).await?;
        }
        Ok(())
    }

    /// Makes `cluster` the owner, so that the previous one can neither back up nor prune here. It replaces no
    /// owner that has followed `previous`.
    pub async fn take_ownership(&self, cluster: ClusterId, previous: Ownership) -> Result<()> {
        self.create_root().await?;
        self.write_owner_record(cluster, previous).await.map(drop)
    }

    async fn write_owner_record(&self, cluster: ClusterId, (last_number, owner): Ownership) -> Result<u64> {
        if last_number > 0 && owner == Some(cluster) && self.read_owner_record(last_number).await?.is_some() {
            return Ok(last_number);
        }
        // So an owner record shows that the store has passed the probe.
        self.probe_conditional_writes().await?;
        match self.claim_object(&locate_owners().build_name([last_number + 1]), encode_object(&cluster)).await? {
            true => Ok(last_number + 1),
            false => Err(BackupError::ForeignCluster(None)),
        }
    }

    async fn probe_conditional_writes(&self) -> Result<()> {
        let name = locate_pings().build_name([rand::random()]);
        self.create_object(&name, encode_object(&())).await?;
        let is_replaced = self.create_object(&name, encode_object(&())).await?;
        self.delete_objects(vec![name.clone()]).await?;
        let cause = "the store ignores conditional writes (If-None-Match), which restores rely on".to_owned();
        if is_replaced { Err(BackupError::InvalidLocation { location: name, cause }) } else { Ok(()) }
    }

    /// Call it before the cluster that archives here sends webhooks under a lease of `duration`.
    pub async fn announce_lease(&self, duration: Duration) -> Result<()> {
        self.write_object(locate_leases().build_name([duration.as_millis() as u64]), &()).await.map(drop)
    }

    /// Returns the longest lease that has been announced, or zero.
    pub async fn read_longest_lease(&self) -> Result<Duration> {
        Ok(Duration::from_millis(
            self.list_numbers(&locate_leases()).await?.pop().map_or(0, |[duration_ms]| duration_ms),
        ))
    }

    pub async fn read_owner(&self) -> Result<Ownership> {
        let last_number = self.list_numbers(&locate_owners()).await?.pop().map_or(0, |[number]| number);
        if last_number > 0
            && let Some(owner) = self.read_owner_record(last_number).await?
        {
            return Ok((last_number, Some(owner)));
        }
        // The record is damaged, or a lifecycle rule has deleted it. Only an owner writes manifests and summaries, and a
        // restore writes no summary.
        if let Some(manifest) = read_newest_header(self, 0).await? {
            return Ok((last_number, manifest.cluster));
        }
        match self.list_summary_ids().await?.pop() {
            Some(id) => Ok((last_number, self.read_summary(Some(id)).await?.cluster)),
            None => Ok((last_number, None)),
        }
    }

    async fn read_owner_record(&self, number: u64) -> Result<Option<ClusterId>> {
        ignore_damage(self.read_object(&locate_owners().build_name([number])).await)
    }

    /// Returns the id for a backup that starts at `now_ms`, even if the clock has moved backward.
    pub async fn allocate_backup_id(&self, now_ms: u64) -> Result<BackupId> {
        Ok(self.list_backup_ids().await?.last().map_or(now_ms, |last| now_ms.max(last + 1)))
    }

    /// Completes a backup. A shard that was not backed up is listed as missed.
    pub async fn complete_backup(
        &self,
        cluster: ClusterId,
        id: BackupId,
        shard_count: u32,
        cluster_state: Bytes,
    ) -> Result<BackupSummary> {
        self.renew_ownership(cluster).await?;
        let reads = futures::stream::iter(0..shard_count).map(|shard| async move {
            let Some(manifest_id) = self.list_numbers(&locate_manifests(shard)).await?.pop() else {
                return Ok((None, None));
            };
            let root = ignore_damage(ManifestRoot::read(self, shard, manifest_id).await)?;
            let covering = root.filter(|root| root.header.cluster == Some(cluster) && root.header.backup >= id);
            let summarize = |root: ManifestRoot| (root.summary.household_count, root.summary.placeholders);
            Ok::<_, BackupError>((Some(manifest_id), covering.map(summarize)))
        });
        let (manifests, counts): (Vec<_>, Vec<_>) = reads.buffered(REQUEST_CONCURRENCY).try_collect().await?;
        let missed_shards: Vec<_> = (0..shard_count).filter(|shard| counts[*shard as usize].is_none()).collect();
        if missed_shards.len() == counts.len() {
            return Err(BackupError::NotFound(Some(id)));
        }
        let (counts, damaged_households): (Vec<_>, Vec<_>) = counts.into_iter().flatten().unzip();
        let (cluster, household_count) = (Some(cluster), counts.iter().sum::<u64>());
        let damaged_households = damaged_households.concat();
        let summary = BackupSummary {
            id,
            cluster,
            shard_count,
            household_count,
            missed_shards,
            cluster_state,
            manifests,
            damaged_households,
        };
        self.write_object(locate_summaries().build_name([id]), &summary).await?;
        Ok(summary)
    }

    pub(crate) async fn list_summary_ids(&self) -> Result<Vec<BackupId>> {
        Ok(self.list_numbers(&locate_summaries()).await?.concat())
    }

    /// Returns the ids of the complete backups, oldest first.
    pub async fn list_backup_ids(&self) -> Result<Vec<BackupId>> {
        let mut ids = self.list_summary_ids().await?;
        ids.extend(list_legacy_summaries(self).await?.iter().map(|summary| summary.id));
        ids.sort_unstable();
        Ok(ids)
    }

    /// Returns the complete backup `id`, or the newest one.
    pub async fn read_summary(&self, id: Option<BackupId>) -> Result<BackupSummary> {
        let is_selected = |other: BackupId| id.is_none_or(|id| id == other);
        if let Some(found) = self.list_summary_ids().await?.into_iter().rfind(|other| is_selected(*other)) {
            return self.read_object(&locate_summaries().build_name([found])).await;
        }
        let mut summaries = list_legacy_summaries(self).await?.into_iter();
        summaries.rfind(|summary| is_selected(summary.id)).ok_or(BackupError::NotFound(id))
    }

    /// Stores the cluster's state, if `cluster` owns the location. A greater `version` replaces a lower one.
    pub async fn write_cluster_state(&self, cluster: ClusterId, version: u64, state: Bytes) -> Result<()> {
        let (numbers, directory) = ([self.renew_ownership(cluster).await?, version], locate_settings());
        self.write_object(directory.build_name(numbers), &state).await?;
        let earlier = self.list_objects(&directory, None).await?.into_iter().filter(|(other, _)| *other < numbers);
        self.delete_objects(earlier.map(|(_, object)| object.name).collect()).await.map(drop)
    }

    /// Returns the cluster's last stored state with its version, if there is one.
    pub async fn read_cluster_state(&self) -> Result<Option<(u64, Bytes)>> {
        let mut listed = self.list_numbers(&locate_settings()).await?.pop();
        while let Some(numbers) = listed {
            let result = self.read_object(&locate_settings().build_name(numbers)).await;
            // A running cluster deletes the object once it has written a later one.
            listed = self.list_numbers(&locate_settings()).await?.pop();
            if result.is_ok() || listed == Some(numbers) {
                return result.map(|state| Some((numbers[1], state)));
            }
        }
        Ok(None)
    }

    /// Records what a restore needs of the cluster if the first backup of archive `archive_id` is never completed.
    pub async fn write_archive_summary(
        &self,
        cluster: ClusterId,
        archive_id: u64,
        shard_count: u32,
        (version, cluster_state): (u64, Bytes),
    ) -> Result<()> {
        self.write_cluster_state(cluster, version, cluster_state.clone()).await?;
        let summary =
            BackupSummary { id: archive_id, cluster: Some(cluster), shard_count, cluster_state, ..Default::default() };
        self.write_object(locate_archive_summaries().build_name([archive_id]), &summary).await.map(drop)
    }

    /// Returns the summary from which a restore starts, with the shard count and the cluster's state at the archive's
    /// end, and descriptions of the gaps that `options` allowed.
    pub async fn read_restore_summary(&self, options: ReplayOptions) -> Result<(BackupSummary, Vec<String>)> {
        let (mut gaps, mut summary) = (Gaps::new(options.allows_gaps), None);
        let mut ids = self.list_backup_ids().await?;
        if options.backup.is_some() {
            summary = Some(self.read_summary(options.backup).await?);
        }
        while let Some(id) = ids.pop().filter(|_| summary.is_none()) {
            summary = gaps.tolerate_result(self.read_summary(Some(id)).await)?;
        }
        let archive_summary = self.read_archive_summary().await?;
        let archived_shard_count = archive_summary.as_ref().map_or(0, |summary| summary.shard_count);
        let mut summary = summary.or(archive_summary).ok_or(BackupError::NotFound(None))?;
        summary.shard_count = summary.shard_count.max(archived_shard_count).max(self.count_shards().await?);
        // The state is stored before each summary, except in format version 1.
        let state = self.read_cluster_state().await.and_then(|state| match (state, summary.cluster) {
            (None, Some(_)) => Err(BackupError::build_damaged(&locate_settings().0, "it has no settings")),
            (state, _) => Ok(state.map(|(_, state)| state)),
        });
        summary.cluster_state = gaps.tolerate_result(state)?.flatten().unwrap_or(summary.cluster_state);
        Ok((summary, gaps.descriptions))
    }

    /// Returns a number above every shard that the location has, those added since the last backup included.
    pub async fn count_shards(&self) -> Result<u32> {
        let mut names = self.list_children(&format!("{ROOT}/shards")).await?;
        names.extend(self.list_children(&format!("{ROOT}/witnesses")).await?);
        let last_shard = names.iter().filter_map(|name| name.parse::<u32>().ok()).max();
        Ok(last_shard.map_or(0, |shard| shard.saturating_add(1)))
    }

    async fn read_archive_summary(&self) -> Result<Option<BackupSummary>> {
        let Some(numbers) = self.list_numbers(&locate_archive_summaries()).await?.pop() else { return Ok(None) };
        ignore_damage(self.read_object(&locate_archive_summaries().build_name(numbers)).await)
    }
}
