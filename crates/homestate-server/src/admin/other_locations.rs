//! What a restore from a location without a running archive does at the cluster's other locations. They may be lost, so
//! none that fails blocks it.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use futures::future::join_all;
use homestate_backup::{ClusterId, Lineage, Repository};
use homestate_core::system;
use tokio::time::timeout;

use super::{backup_types::ArchiveRecord, outdated_copies::open_original};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchivePhase, ArchiveSetting, ClusterState, PING_TIMEOUT, decode_backup_locations, open_repository,
        watch_location,
    },
};

const MARK_TIMEOUT: Duration = Duration::from_secs(15);

/// The readable locations of the cluster that a whole restore replaces, without that of the restore.
#[derive(Default)]
pub(super) struct OtherLocations(Vec<(String, Repository, Lineage)>);

impl OtherLocations {
    /// Opens those of `known` and `stored_locations` that belong to `owner`. The latter count only if they include
    /// `location`, which is otherwise a copy, as in a drill.
    pub async fn open(
        location: &str,
        owner: Option<ClusterId>,
        known: Option<ArchiveRecord>,
        stored_locations: Vec<String>,
    ) -> NodeResult<Self> {
        let mut names = BTreeSet::from_iter(stored_locations);
        if !names.contains(location) {
            names.clear();
        }
        names.extend(known.into_iter().flat_map(ArchiveRecord::into_archives).map(|known| known.location));
        names.remove(location);
        if names.is_empty() || has_running_archive(&open_repository(location).await?).await? {
            return Ok(Self::default());
        }
        let openings = names.into_iter().map(|name| async move {
            let (repository, lineage) = open_original(&name).await.ok()??;
            (Some(lineage.owner) == owner).then_some((name, repository, lineage))
        });
        Ok(Self(join_all(openings).await.into_iter().flatten().collect()))
    }

    /// Fails if the cluster answers a ping at its archive. It may not know the location of the restore.
    pub async fn check_cluster_stopped(&self) -> NodeResult<()> {
        let archives = self.0.iter().filter(|(.., lineage)| lineage.get_running_archive().is_some());
        let Some((name, repository, lineage)) = archives.max_by_key(|(.., lineage)| lineage.get_running_archive())
        else {
            return Ok(());
        };
        let ping = async { Ok(repository.ping_cluster(lineage.owner, PING_TIMEOUT).await?) };
        match watch_location(Some(name.clone()), ping).await {
            Ok(true) => Err(NodeError::Conflict(format!(
                "the cluster that wrote the location is running, and archives to {name}; stop that cluster, or restore \
                 from there; for a drill, restore from a copy, and delete archive.json from the drill's cluster directory"
            ))),
            _ => Ok(()),
        }
    }

    /// Makes a later restore from any of them compare it with `location`.
    pub async fn record_restore(&self, location: &str) {
        let writes = self.0.iter().map(|(name, repository, lineage)| async move {
            let result = timeout(MARK_TIMEOUT, repository.write_restore_location(lineage.owner, location)).await;
            if !matches!(result, Ok(Ok(()))) {
                tracing::warn!(location = name, ?result, "cannot record the restore at another location");
            }
        });
        join_all(writes).await;
    }
}

pub(super) async fn has_running_archive(repository: &Repository) -> NodeResult<bool> {
    Ok(repository.read_lineage().await?.is_some_and(|lineage| lineage.get_running_archive().is_some()))
}

/// For a shard restore from `location`: continues an archive elsewhere whose start the surviving cluster map has missed.
/// If that is `known` and unreadable, its stop is recorded there once it is back.
pub(super) async fn adopt_missed_archive(node: &Node, location: &str, known: Option<&ArchiveRecord>) -> NodeResult<()> {
    let (repository, cluster) = (open_repository(location).await?, node.get_cluster_id().await?);
    let Some(lineage) = repository.read_lineage().await? else { return Ok(()) };
    if lineage.get_running_archive().is_some() || lineage.owner != cluster && !lineage.is_legacy {
        return Ok(());
    }
    let setting = node.read_archive_setting().await;
    let is_missed = |id| Some(id) > node.get_archive_setting().map(|setting| setting.id);
    let mut names = VecDeque::from_iter(known.map(|known| known.location.clone()));
    names.extend(setting.map(|setting| setting.location).into_iter().chain(lineage.successor));
    if let Some((_, _, state)) = repository.read_attributed_cluster_state().await? {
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
            names.extend(lineage.successor);
            continue;
        };
        if is_missed(id) {
            // A shard that serves would otherwise overwrite the archive's settings with those of the surviving map.
            node.recover_settings(&other, true).await?;
            node.reconcile_archive_setting(Some(&name)).await?;
        }
        break;
    }
    let Some(ArchiveRecord { id, location, .. }) = unreadable.filter(|known| is_missed(known.id)).cloned() else {
        return Ok(());
    };
    node.defer_stop_mark(&ArchiveSetting { id, location, phase: ArchivePhase::Stopped }).await
}
