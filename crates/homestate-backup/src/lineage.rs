//! Which clusters and archives have used a location, and where its last archive has continued.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use homestate_storage::ArchiveSession;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    BackupSummary, ClusterId, Repository, Result, catalog::REQUEST_CONCURRENCY, error::ignore_damage, layout::*,
};

/// What a restore stores at each other location of the cluster that it replaces.
#[derive(Debug, Serialize, Deserialize)]
pub struct RestoreRecord {
    pub location: String,
    /// The result of [`Repository::write_replacement`] at `location`. `None` if the restore is the owner's own.
    pub replacement_id: Option<u64>,
    /// It was written after the restore, which may not have compared the two locations.
    pub is_late: bool,
}

#[derive(Debug, Default)]
pub struct Lineage {
    /// The location has only backups of format version 1, which name no cluster. Its `owner` is 0.
    pub is_legacy: bool,
    pub owner: ClusterId,
    /// Oldest first, and never empty. Each restore of the cluster adds one.
    owners: Vec<ClusterId>,
    /// By id, which is a Unix time, the cluster that started each archive.
    archives: BTreeMap<u64, ClusterId>,
    stopped_archives: BTreeSet<u64>,
    /// The last archive that has had a backup command, or 0.
    last_summary_id: u64,
    /// Its last backup was made while the archive was at another location, or it has never had an archive.
    pub is_second_location: bool,
    /// The location of the archive that followed the last one here, after a move or a restore.
    successor: Option<String>,
    /// This restore has replaced the owner, so it was no drill.
    pub restore: Option<RestoreRecord>,
}

impl Lineage {
    /// Returns the locations at which the owner's households have continued.
    pub fn iter_successors(&self) -> impl Iterator<Item = String> {
        self.restore.iter().map(|restore| &restore.location).chain(&self.successor).cloned()
    }

    pub fn get_running_archive(&self) -> Option<u64> {
        self.get_last_archive(None).filter(|id| !self.stopped_archives.contains(id))
    }

    /// Returns the last archive of `cluster` or, without one, of any.
    pub fn get_last_archive(&self, cluster: Option<ClusterId>) -> Option<u64> {
        self.archives.iter().rfind(|(_, other)| cluster.is_none_or(|cluster| cluster == **other)).map(|(id, _)| *id)
    }

    /// Reports whether an archive runs here, and none has preceded it.
    pub fn has_only_running_archive(&self) -> bool {
        self.archives.len() == 1 && self.stopped_archives.is_empty()
    }

    pub fn has_common_owner(&self, other: &Self) -> bool {
        self.owners.iter().any(|owner| other.owners.contains(owner))
    }

    /// Reports whether the archive came here after its last use of `other`, which had archive `known_id`. A restore from a
    /// copy of `other` does not count, because it may have been a drill.
    pub fn is_successor_of(&self, other: &Self, known_id: u64) -> bool {
        self.get_last_archive(self.has_common_owner(other).then_some(other.owner))
            > other.get_last_archive(None).max(Some(known_id))
    }

    pub fn is_restored_from(&self, location: &str) -> bool {
        self.restore
            .as_ref()
            .is_some_and(|restore| restore.location.trim_end_matches('/') == location.trim_end_matches('/'))
    }

    /// Reports whether the archive here, at `location`, began with a restore that has replaced the owner of `other`.
    pub fn has_replaced(&self, other: &Self, location: &str) -> bool {
        other.is_restored_from(location)
            && other.restore.as_ref().is_some_and(|restore| !restore.is_late)
            && self.owner != other.owner
            && (self.owners.contains(&other.owner) || self.get_last_archive(None) > other.get_last_archive(None))
            && !self.is_second_location
    }

    /// As [`Self::is_successor_of`], if only `known_id` is known of the other location.
    pub fn has_archive_after(&self, known_id: u64) -> bool {
        let earlier_clusters = self.archives.range(..=known_id).map(|(_, cluster)| cluster).chain(self.owners.first());
        earlier_clusters.into_iter().any(|cluster| self.get_last_archive(Some(*cluster)) > Some(known_id))
    }

    /// Reports whether the archive seems to run here, although `other` records its stop or that of a later one.
    pub fn lacks_stop(&self, other: &Self) -> bool {
        let mut missing_ids = other.stopped_archives.difference(&self.stopped_archives);
        self.get_running_archive()
            .is_some_and(|running_id| missing_ids.any(|id| *id > running_id || self.archives.contains_key(id)))
    }
}

impl Repository {
    /// Returns `None` if the location has no owner and no backup. It writes nothing.
    pub async fn read_lineage(&self) -> Result<Option<Lineage>> {
        let stopped_directory = locate_stopped_archives();
        let ((_, owner), owners, summaries, manifest, stopped_ids, mut restore_locations) = tokio::try_join!(
            self.read_owner(),
            self.read_intact_objects::<ClusterId>(locate_owners()),
            self.read_intact_objects::<BackupSummary>(locate_archive_summaries()),
            self.read_newest_manifest(0),
            self.list_numbers(&stopped_directory),
            self.read_intact_objects::<RestoreRecord>(locate_restore_locations()),
        )?;
        let Some(owner) = owner else {
            let is_legacy = !self.list_legacy_summaries().await?.is_empty();
            return Ok(is_legacy.then(|| Lineage { is_legacy, owners: vec![0], ..Lineage::default() }));
        };
        let owners = owners.into_values().chain([owner]).collect();
        let mut archives: BTreeMap<_, _> =
            summaries.into_values().filter_map(|summary| Some((summary.id, summary.cluster?))).collect();
        let last_summary_id = archives.last_key_value().map_or(0, |(id, _)| *id);
        // The archive of a restore, or of an earlier release, has no summary until its next backup.
        archives.extend(manifest.as_ref().and_then(|last| Some((last.session?.archive_id, last.cluster?))));
        let stopped_archives = stopped_ids.into_iter().flatten().collect();
        let is_second_location = archives.is_empty();
        let mut lineage = Lineage {
            is_legacy: false,
            owner,
            owners,
            archives,
            stopped_archives,
            last_summary_id,
            is_second_location,
            successor: None,
            restore: restore_locations.remove(&owner),
        };
        if let Some(id) = lineage.get_last_archive(None).filter(|id| lineage.stopped_archives.contains(id)) {
            lineage.is_second_location = manifest.is_some_and(|manifest| manifest.session.is_none());
            lineage.successor = self.read_successor(id).await?;
        }
        Ok(Some(lineage))
    }

    /// Removes the restores since the last backup from `lineage`, if their clusters have neither archived a change nor
    /// gone on without the archive. Returns whether it did so.
    pub async fn remove_idle_restores(&self, lineage: &mut Lineage) -> Result<bool> {
        let previous_owner = lineage.archives.get(&lineage.last_summary_id).copied().unwrap_or(lineage.owners[0]);
        let first_id = lineage.last_summary_id + 1;
        if previous_owner == lineage.owner || lineage.stopped_archives.last() >= Some(&first_id) {
            return Ok(false);
        }
        let is_idle = self.read_archive_end(Some(first_id)).await?.includes(&self.read_archive_end(None).await?);
        if is_idle {
            lineage.owner = previous_owner;
            lineage.archives.retain(|id, _| *id < first_id);
            // A restore that allows gaps marks the archive of an outdated copy as stopped.
            lineage.stopped_archives.clear();
        }
        Ok(is_idle)
    }

    /// Records that the archive after `archive_id` is at `location`.
    pub async fn write_successor(&self, archive_id: u64, location: &str) -> Result<()> {
        self.write_object(locate_successors().build_name([archive_id]), &location).await.map(drop)
    }

    /// Records that `cluster` is restored from elsewhere. The archive here stays continuous, because that restore may fail.
    pub async fn write_restore_location(&self, cluster: ClusterId, record: &RestoreRecord) -> Result<()> {
        self.write_object(locate_restore_locations().build_name([cluster]), record).await.map(drop)
    }

    /// Returns the `record` of [`Self::write_restore_location`].
    pub async fn read_restore_location(&self, cluster: ClusterId) -> Result<Option<RestoreRecord>> {
        self.read_intact_object(locate_restore_locations().build_name([cluster])).await
    }

    /// Records that `cluster` is restored from here, and has itself backed up here. So that restore is no drill.
    pub async fn mark_cluster_continued(&self, cluster: ClusterId) -> Result<()> {
        self.write_object(locate_continued_clusters().build_name([cluster]), &()).await.map(drop)
    }

    pub async fn is_cluster_continued(&self, cluster: ClusterId) -> Result<bool> {
        self.has_object(&locate_continued_clusters().build_name([cluster])).await
    }

    /// Reverts [`Self::write_restore_location`] for a `cluster` that continues here.
    pub async fn delete_restore_location(&self, cluster: ClusterId) -> Result<()> {
        let name = locate_restore_locations().build_name([cluster]);
        if self.has_object(&name).await? {
            self.delete_objects(vec![name]).await?;
        }
        Ok(())
    }

    /// Returns the id of every archive that has moved from here, with its next location.
    pub async fn list_successors(&self) -> Result<BTreeMap<u64, String>> {
        self.read_intact_objects(locate_successors()).await
    }

    /// Reports whether the archive of `session`, or a later one, has moved from here to another location.
    pub(crate) async fn has_moved_since(&self, session: Option<ArchiveSession>) -> Result<bool> {
        let successors = self.list_successors().await?;
        let mut later = successors.range(session.map_or(0, |session| session.archive_id)..);
        Ok(later.any(|(_, location)| location.trim_end_matches('/') != self.location.trim_end_matches('/')))
    }

    pub(crate) async fn read_successor(&self, archive_id: u64) -> Result<Option<String>> {
        self.read_intact_object(locate_successors().build_name([archive_id])).await
    }

    async fn read_intact_object<T: DeserializeOwned>(&self, name: String) -> Result<Option<T>> {
        if self.has_object(&name).await? { ignore_damage(self.read_object(&name).await) } else { Ok(None) }
    }

    async fn read_intact_objects<T: DeserializeOwned>(&self, directory: Directory<1>) -> Result<BTreeMap<u64, T>> {
        let reads =
            futures::stream::iter(self.list_objects(&directory, None).await?).map(|([number], object)| async move {
                ignore_damage(self.read_object(&object.name).await.map(|value| (number, value)))
            });
        let values: Vec<Option<(u64, T)>> = reads.buffered(REQUEST_CONCURRENCY).try_collect().await?;
        Ok(values.into_iter().flatten().collect())
    }
}
