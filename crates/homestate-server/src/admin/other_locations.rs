//! What a restore from a location without a running archive does at the cluster's other locations. They may be lost, so
//! none that fails blocks it.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use homestate_backup::{ClusterId, Lineage, Repository, RestoreRecord};
use homestate_consensus::ClusterChange;
use homestate_core::system::{self, SystemValue};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    backup::LOCATION_COMPARISON_TIMEOUT,
    backup_types::ArchiveRecord,
    outdated_copies::{are_related, open_original},
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchivePhase, ArchiveSetting, ClusterState, PING_TIMEOUT, decode_backup_locations, decode_dismissed_id,
        decode_dismissed_location, open_repository, watch_location,
    },
};

const MARK_TIMEOUT: Duration = Duration::from_secs(15);
const MARK_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Followed by a location that has no record of a restore yet.
const UNMARKED_RECORD_PREFIX: &str = "unmarked_restore/";

#[derive(Serialize, Deserialize)]
struct UnmarkedRestore {
    replaced_cluster: ClusterId,
    restore: RestoreRecord,
    /// The archive that the restore has started.
    archive_id: u64,
}

impl SystemValue for UnmarkedRestore {}

impl UnmarkedRestore {
    /// Reports whether `other` has the restored households, and no archive that began after the restore.
    async fn has_replaced_owner(&self, node: &Node, other: &Repository) -> NodeResult<bool> {
        let lineages = (open_original(&self.restore.location).await?, other.read_lineage().await?);
        let (Some((repository, lineage)), Some(other_lineage)) = lineages else { return Ok(false) };
        Ok(other_lineage.get_last_archive(None) < Some(self.archive_id)
            && are_related(node, (&repository, &lineage), (other, &other_lineage)).await?)
    }
}

/// The locations of the cluster that a whole restore replaces, without that of the restore.
#[derive(Default)]
pub(super) struct OtherLocations {
    readable: Vec<(String, Repository, Lineage)>,
    unreadable: Vec<String>,
    /// The cluster itself has backed up to the location of the restore, which has no running archive.
    pub is_second_location: bool,
}

impl OtherLocations {
    /// Opens `known`, `stored_locations` and their successors. `stored_locations` count only if they include
    /// `location`, which is otherwise a copy, as in a drill. With `is_repeated`, a running archive there is that of this
    /// restore.
    pub async fn open(
        node: &Node,
        location: &str,
        known: Option<ArchiveRecord>,
        stored_locations: Vec<String>,
        is_repeated: bool,
    ) -> NodeResult<Self> {
        let repository = &open_repository(location).await?;
        let lineage = repository.read_lineage().await?;
        let Some(lineage) =
            &lineage.filter(|lineage| !lineage.is_legacy && (is_repeated || lineage.get_running_archive().is_none()))
        else {
            return Ok(Self::default());
        };
        let comparisons = stored_locations.iter().map(|name| repository.has_name(name, LOCATION_COMPARISON_TIMEOUT));
        let mut others = Self { is_second_location: join_all(comparisons).await.contains(&true), ..Self::default() };
        let mut names =
            Vec::from_iter(known.into_iter().flat_map(ArchiveRecord::into_archives).map(|known| known.location));
        if others.is_second_location {
            names.extend(stored_locations.into_iter().chain(lineage.iter_successors()));
        }
        let open_other = |name: String| async move {
            let opening = async {
                let Some((other, other_lineage)) = open_original(&name).await? else { return Ok(None) };
                let is_relevant = !other_lineage.is_legacy
                    && !repository.has_name(&name, LOCATION_COMPARISON_TIMEOUT).await
                    && are_related(node, (repository, lineage), (&other, &other_lineage)).await?;
                Ok(Some((other, other_lineage, is_relevant)))
            };
            (watch_location(Some(name.clone()), opening).await, name)
        };
        let mut visited = BTreeSet::from([location.to_owned()]);
        while !names.is_empty() {
            names.retain(|name| visited.insert(name.clone()));
            for (result, name) in join_all(std::mem::take(&mut names).into_iter().map(open_other)).await {
                match result {
                    Ok(Some((other, lineage, true))) => {
                        names.extend(lineage.iter_successors());
                        others.readable.push((name, other, lineage));
                    }
                    Ok(Some(_)) => {}
                    Ok(None) | Err(_) => others.unreadable.push(name),
                }
            }
        }
        Ok(others)
    }

    /// Fails if a cluster other than `own_cluster` answers a ping at its archive. It may not know the location of the
    /// restore.
    pub async fn check_cluster_stopped(&self, own_cluster: ClusterId) -> NodeResult<()> {
        let archives = self
            .readable
            .iter()
            .filter(|(.., lineage)| lineage.get_running_archive().is_some() && lineage.owner != own_cluster);
        let Some((name, repository, lineage)) = archives.max_by_key(|(.., lineage)| lineage.get_running_archive())
        else {
            return Ok(());
        };
        let ping = async { Ok(repository.ping_cluster(lineage.owner, PING_TIMEOUT).await?) };
        match watch_location(Some(name.clone()), ping).await {
            Ok(true) => Err(NodeError::Conflict(format!(
                "the cluster that wrote the location is running, and archives to {name}; stop that cluster, or restore \
                 from there; for a drill, restore from a copy at another path, and delete archive.json from the \
                 drill's cluster directory"
            ))),
            _ => Ok(()),
        }
    }

    /// Makes a later restore from any of them compare it with `location`, from which `replaced_cluster` is restored. One
    /// that names `own_archive` keeps that name, because that archive names the next.
    pub async fn record_restore(
        &self,
        node: &Node,
        location: &str,
        replaced_cluster: ClusterId,
        replacement_id: u64,
        own_archive: Option<&str>,
    ) -> NodeResult<()> {
        let own_cluster = node.get_cluster_id().await?;
        let build_record = |owner| RestoreRecord {
            location: location.to_owned(),
            replacement_id: (owner != own_cluster).then_some(replacement_id),
            is_late: false,
        };
        let unmarked = self
            .readable
            .iter()
            .filter(|(.., lineage)| own_archive.is_none_or(|own_archive| !lineage.is_restored_from(own_archive)));
        let writes = unmarked.map(|(name, repository, lineage)| async move {
            let record = build_record(lineage.owner);
            let result = timeout(MARK_TIMEOUT, repository.write_restore_location(lineage.owner, &record)).await;
            (!matches!(result, Ok(Ok(())))).then_some((name, lineage.owner))
        });
        let mut failed = Vec::from_iter(join_all(writes).await.into_iter().flatten());
        failed.extend(self.unreadable.iter().map(|name| (name, replaced_cluster)));
        let archive_id = node.get_archive_setting().map_or(0, |setting| setting.id);
        for (name, replaced_cluster) in failed {
            tracing::warn!(location = name, "cannot record the restore at another location; retrying");
            let restore = RestoreRecord { is_late: true, ..build_record(replaced_cluster) };
            let record = UnmarkedRestore { replaced_cluster, restore, archive_id };
            let (key, value) = (format!("{UNMARKED_RECORD_PREFIX}{name}"), Some(system::encode_value(&record)?.into()));
            node.consensus.change_cluster(ClusterChange::SetRecord { key, value }).await?;
        }
        Ok(())
    }
}

/// Returns the locations at which [`OtherLocations::record_restore`] has failed.
pub(crate) fn list_unmarked_locations(node: &Node) -> Vec<String> {
    let map = node.consensus.get_cluster_map();
    map.records.keys().filter_map(|key| key.strip_prefix(UNMARKED_RECORD_PREFIX)).map(str::to_owned).collect()
}

/// Records the restore at `location` once that is writable, while this node leads shard 0.
pub(crate) async fn retry_restore_mark(node: Arc<Node>, location: String) {
    loop {
        sleep(MARK_RETRY_INTERVAL).await;
        if node.get_led_term(0).is_some() {
            let _ = write_restore_mark(&node, &location).await;
        }
    }
}

async fn write_restore_mark(node: &Node, location: &str) -> NodeResult<()> {
    let (key, repository) = (format!("{UNMARKED_RECORD_PREFIX}{location}"), open_repository(location).await?);
    let (_, Some(owner)) = repository.read_owner().await? else { return Ok(()) };
    if let Some(mut record) = node.get_setting::<UnmarkedRestore>(&key)
        && (record.replaced_cluster == owner || record.has_replaced_owner(node, &repository).await?)
    {
        if owner == node.get_cluster_id().await? {
            record.restore.replacement_id = None;
        }
        repository.write_restore_location(owner, &record.restore).await?;
    }
    Ok(node.consensus.change_cluster(ClusterChange::SetRecord { key, value: None }).await.map(drop)?)
}

/// Reports whether `cluster`, whose restore from `repository` is unfinished, has had its archive at another location.
pub(super) async fn has_archived_elsewhere(repository: &Repository, cluster: ClusterId) -> NodeResult<bool> {
    let lineage = repository.read_lineage().await?.unwrap_or_default();
    let has_successor = lineage.iter_successors().next().is_some();
    Ok(lineage.is_second_location || has_successor || repository.is_cluster_continued(cluster).await?)
}

/// Returns those of the owner's locations from which it was restored, unless it has dismissed that. `repository` has no
/// record of it if it was unreachable then.
pub(super) async fn find_continued_locations(repository: &Repository, owner: ClusterId) -> NodeResult<Vec<String>> {
    let Some((_, _, state)) = repository.read_attributed_cluster_state().await? else { return Ok(Vec::new()) };
    let ClusterState { records, .. } = system::decode_value(&state)?;
    let dismissed =
        BTreeSet::from_iter(records.iter().filter_map(|(key, value)| decode_dismissed_location(key, value)));
    let names = decode_backup_locations(&records)?.into_iter().filter(|name| !dismissed.contains(name));
    let reads = names.map(|name| async move {
        let read = async { NodeResult::Ok(open_repository(&name).await?.is_cluster_continued(owner).await?) };
        matches!(timeout(LOCATION_COMPARISON_TIMEOUT, read).await, Ok(Ok(true))).then_some(name)
    });
    Ok(join_all(reads).await.into_iter().flatten().collect())
}

/// Returns the marker ids of the restores after which the writer of `repository` has continued.
pub(super) async fn read_dismissed_ids(repository: &Repository) -> NodeResult<BTreeSet<u64>> {
    let Some((_, _, state)) = repository.read_attributed_cluster_state().await? else { return Ok(BTreeSet::new()) };
    let ClusterState { records, .. } = system::decode_value(&state)?;
    Ok(records.iter().filter_map(|(key, value)| decode_dismissed_id(key, value)).collect())
}

pub(super) async fn has_running_archive(repository: &Repository) -> NodeResult<bool> {
    Ok(repository.read_lineage().await?.is_some_and(|lineage| lineage.get_running_archive().is_some()))
}

/// For a shard restore from `location`: continues an archive elsewhere whose start the surviving cluster map has missed.
/// If that is `known` and unreadable, its stop is recorded there once it is back. If it was stopped, only its fleet-wide
/// settings continue.
pub(super) async fn adopt_missed_archive(node: &Node, location: &str, known: Option<&ArchiveRecord>) -> NodeResult<()> {
    let (repository, cluster) = (open_repository(location).await?, node.get_cluster_id().await?);
    let Some(lineage) = repository.read_lineage().await? else { return Ok(()) };
    if lineage.get_running_archive().is_some() || lineage.owner != cluster && !lineage.is_legacy {
        return Ok(());
    }
    let setting = node.read_archive_setting().await;
    let is_missed = |id| Some(id) > node.get_archive_setting().map(|setting| setting.id);
    let mut names = VecDeque::from_iter(known.map(|known| known.location.clone()));
    names.extend(setting.map(|setting| setting.location).into_iter().chain(lineage.iter_successors()));
    let (mut latest_version, mut latest_settings) = (0, None);
    if let Some((_, version, state)) = repository.read_attributed_cluster_state().await? {
        latest_version = version;
        names.extend(decode_backup_locations(&system::decode_value::<ClusterState>(&state)?.records)?);
    }
    let (mut visited, mut unreadable) = (BTreeSet::from([location.to_owned()]), None);
    while let Some(name) = names.pop_front() {
        if !visited.insert(name.clone()) {
            continue;
        }
        let Ok(Some((other, lineage))) = open_original(&name).await else {
            unreadable = unreadable.or(known.filter(|known| known.location == name));
            continue;
        };
        if lineage.owner != cluster {
            continue;
        }
        let Some(id) = lineage.get_running_archive() else {
            names.extend(lineage.iter_successors());
            let read = async { Ok(other.read_attributed_cluster_state().await?) };
            if let Ok(Some((writer, version, _))) = watch_location(Some(name), read).await
                && writer == cluster
                && version > latest_version
            {
                (latest_version, latest_settings) = (version, Some(other));
            }
            continue;
        };
        if is_missed(id) {
            // A shard that serves would otherwise overwrite the archive's settings with those of the surviving map.
            node.recover_settings(&other, true).await?;
            node.reconcile_archive_setting(Some(&name)).await?;
        }
        latest_settings = None;
        break;
    }
    if let Some(other) = latest_settings {
        node.recover_settings(&other, true).await?;
    }
    let Some(ArchiveRecord { id, location, .. }) = unreadable.filter(|known| is_missed(known.id)).cloned() else {
        return Ok(());
    };
    node.defer_stop_mark(&ArchiveSetting { id, location, phase: ArchivePhase::Stopped }).await
}
