//! Compares the location of a restore with the cluster's known archives, of which it may be an outdated copy. An
//! archive whose location no longer exists shows nothing, and one whose location fails or is silent is a gap.
//! A second location exists for the loss of the archive, so it is compared only with one that opens.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use homestate_backup::{ClusterId, Lineage, Repository, RestoreReport};
use homestate_consensus::ShardId;
use homestate_core::{HouseholdId, system};
use tokio::time::{Instant, timeout};

use super::{
    backup::LOCATION_COMPARISON_TIMEOUT,
    backup_types::ArchiveRecord,
    other_locations::{find_continued_locations, read_dismissed_ids},
    restore_losses::{record_gap, tolerate_gap},
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{ArchivePhase, ClusterState, open_repository, watch_location},
    settings::BACKED_UP_RECORDS,
};

/// A compared location counts as silent if its first request takes longer. The read of its lineage has this much, plus
/// [`LINEAGE_REQUEST_COUNT`] times the duration of that request.
const LINEAGE_TIMEOUT: Duration = Duration::from_secs(5);
const LINEAGE_REQUEST_COUNT: u32 = 8;

/// The part of the cluster that a restore replaces.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CopyScope {
    Cluster,
    /// A cluster map that lacks the archive, and would continue it at the location of the restore.
    Metadata,
    /// As `Cluster`, for a restore after the loss of every disk.
    Verification,
    Shard(ShardId),
    Household(HouseholdId),
}

/// Why a location may lack a part of the archive.
pub(super) struct CopyGap {
    pub description: String,
    remedy: &'static str,
    copy: ComparedCopy,
}

impl CopyGap {
    fn from_error(copy: ComparedCopy, location: &str, error: &NodeError) -> Self {
        let description = format!("the location cannot be compared with the archive at {location} ({error})");
        Self { description, remedy: "make that readable", copy }
    }

    /// Fails unless `allows_gaps`. Unless the scope is a household, the archive at the location then counts as stopped.
    pub async fn accept_loss(self, node: &Node, allows_gaps: bool) -> NodeResult<()> {
        let gap = tolerate_gap(self.description, self.remedy, allows_gaps)?;
        let has_own_restore = self.copy.has_own_restore(node);
        let (ComparedCopy { repository, lineage, scope, .. }, cluster) = (self.copy, node.get_cluster_id().await?);
        if let CopyScope::Household(household) = scope {
            let report = RestoreReport { gaps: vec![gap], ..RestoreReport::default() };
            return Ok(repository.record_losses(cluster, Some(household), &report).await?);
        }
        record_gap(&repository, cluster, &gap).await?;
        let Some(id) = lineage.get_running_archive().filter(|_| !has_own_restore) else { return Ok(()) };
        Ok(repository.mark_archive_stopped(id).await?)
    }
}

/// Calls [`CopyGap::accept_loss`] for the result of [`find_copy_gap`].
pub(super) async fn check_copy_current(
    node: &Node,
    location: &str,
    scope: CopyScope,
    recorded: Option<ArchiveRecord>,
    allows_gaps: bool,
) -> NodeResult<()> {
    let Some(gap) = find_copy_gap(node, location, scope, recorded).await? else { return Ok(()) };
    gap.accept_loss(node, allows_gaps).await
}

/// It is a gap if the archive at `location` has continued, within `scope`, at the location of `recorded` or of the
/// cluster's own archive, or at one to which any of the three has moved.
pub(super) async fn find_copy_gap(
    node: &Node,
    location: &str,
    scope: CopyScope,
    recorded: Option<ArchiveRecord>,
) -> NodeResult<Option<CopyGap>> {
    let repository = open_repository(location).await?;
    let Some(mut lineage) = repository.read_lineage().await? else { return Ok(None) };
    // A cluster that still serves is always ahead of its second location.
    if lineage.is_second_location
        && matches!(scope, CopyScope::Verification | CopyScope::Metadata)
        && lineage.owner == node.get_cluster_id().await?
    {
        return Ok(None);
    }
    // `stop-archive` also dismisses a restore, and may have preceded the end of the replaced cluster.
    let has_continued = lineage.get_running_archive().is_some() || lineage.is_second_location;
    let dismissed_ids = if has_continued { read_dismissed_ids(&repository).await? } else { BTreeSet::new() };
    let remove_dismissed_restore = |lineage: &mut Lineage| {
        lineage.restore.take_if(|restore| restore.replacement_id.is_some_and(|id| dismissed_ids.contains(&id)));
    };
    remove_dismissed_restore(&mut lineage);
    let own = node.get_archive_setting().map(|setting| ArchiveRecord::new(setting.id, setting.location));
    let is_own_archive = own.as_ref().is_some_and(|own| own.location == location);
    // Each has whether it may be later than the copy. A move records its target before the archive there has an id.
    let build_successor = |location, may_be_later| (may_be_later, ArchiveRecord::new(0, location));
    let mut known_archives: VecDeque<_> = recorded
        .into_iter()
        .flat_map(ArchiveRecord::into_archives)
        .chain(own)
        .map(|known| (!lineage.has_archive_after(known.id), known))
        .collect();
    known_archives.extend(lineage.iter_successors().map(|location| build_successor(location, true)));
    if matches!(scope, CopyScope::Cluster | CopyScope::Verification) && !is_own_archive {
        let continued = find_continued_locations(&repository, lineage.owner).await?;
        known_archives.extend(continued.into_iter().map(|location| build_successor(location, true)));
    }
    // For a household: the id of each archive that has moved, with its next location, and the locations that fail.
    let (mut moves, mut errors) = (BTreeMap::new(), BTreeMap::new());
    if matches!(scope, CopyScope::Household(_)) {
        // The cluster's own list starts again at each restore.
        moves = repository.list_successors().await?;
        let others = node.list_backup_locations().into_iter().chain(moves.values().cloned());
        known_archives.extend(others.map(|other| build_successor(other, false)));
    }
    known_archives.make_contiguous().sort_by_key(|(may_be_later, known)| std::cmp::Reverse((*may_be_later, known.id)));
    let copy = ComparedCopy { location: location.to_owned(), repository, lineage, scope };
    let mut visited = BTreeSet::from([location.to_owned()]);
    while let Some((may_be_later, known)) = known_archives.pop_front() {
        if !visited.insert(known.location.clone()) {
            continue;
        }
        let is_behind = match open_original(&known.location).await {
            Ok(Some((original, mut lineage))) => {
                remove_dismissed_restore(&mut lineage);
                let comparison = async {
                    let known_id = if original.remove_idle_restores(&mut lineage).await? { 0 } else { known.id };
                    let may_be_later = !copy.lineage.is_successor_of(&lineage, known_id);
                    // A replaced owner may have dismissed the restore, and have continued at a successor.
                    known_archives.extend(lineage.iter_successors().map(|next| build_successor(next, may_be_later)));
                    let may_be_later = may_be_later && !copy.lineage.has_replaced(&lineage, location);
                    if matches!(scope, CopyScope::Household(_)) {
                        let others = original.list_successors().await?;
                        known_archives.extend(others.values().map(|other| build_successor(other.clone(), false)));
                        moves.extend(others);
                    }
                    let may_be_later = may_be_later || copy.has_earlier_household(node, &original).await?;
                    Ok(may_be_later && copy.is_behind(node, &original, &lineage, known.id).await?)
                };
                watch_location(Some(known.location.clone()), comparison).await
            }
            Ok(None) => continue,
            Err(_) if copy.lineage.is_second_location => continue,
            // The copy was a second location before the first attempt.
            Err(_) if copy.has_own_restore(node) && copy.lineage.has_only_running_archive() => continue,
            Err(error) if may_be_later => Err(error),
            Err(error) => {
                errors.insert(known.location, error);
                continue;
            }
        };
        let (description, remedy) = match is_behind {
            Ok(false) => continue,
            Ok(true) => {
                let is_stopped = copy.lineage.get_running_archive().is_none() && !copy.has_no_archive();
                let remedy = if is_stopped {
                    "its archive was stopped or moved, so restore from there"
                } else {
                    "restore from there"
                };
                (format!("the location is an outdated copy of {}", known.location), remedy)
            }
            Err(error) => return Ok(Some(CopyGap::from_error(copy, &known.location, &error))),
        };
        return Ok(Some(CopyGap { description, remedy, copy }));
    }
    let (CopyScope::Household(id), false) = (scope, errors.is_empty()) else { return Ok(None) };
    // Every archive after the household's last one here may have continued its log, or have brought it back.
    let source_id = copy.repository.read_shard_end(id.shard, Some(id), &node.config.data_directory).await?.source_id;
    let failure = moves.range(source_id..).find_map(|(_, location)| errors.get_key_value(location));
    Ok(failure.map(|(location, error)| CopyGap::from_error(copy, location, error)))
}

/// Describes what this node's replica of `shard` may lack of a stopped archive, or of a backup at a second location.
pub(super) async fn find_replica_gap(node: &Node, shard: ShardId) -> NodeResult<Option<String>> {
    let Some(setting) = node.get_archive_setting() else { return Ok(None) };
    let (cluster, mut locations) = (node.get_cluster_id().await?, node.list_backup_locations());
    locations.retain(|location| *location != setting.location);
    for location in [setting.location.clone()].into_iter().chain(locations) {
        let comparison = async {
            let opened = open_original(&location).await?.filter(|(_, lineage)| lineage.owner == cluster);
            let Some((repository, _)) = opened else { return Ok(true) };
            Ok(repository.read_shard_end(shard, None, &node.config.data_directory).await?.is_included_in(&node.storage))
        };
        match watch_location(Some(location.clone()), comparison).await {
            Ok(false) => return Ok(Some(format!("the replica of shard {shard} lacks changes that {location} has"))),
            Err(error) if location == setting.location => {
                return Ok(Some(format!("the replica of shard {shard} cannot be compared with {location} ({error})")));
            }
            _ => {}
        }
    }
    Ok(None)
}

/// Returns `None` if `location` is a directory that does not exist, or has no owner.
pub(super) async fn open_original(location: &str) -> NodeResult<Option<(Repository, Lineage)>> {
    let opening = async {
        let original = match open_repository(location).await {
            Err(NodeError::Core(homestate_core::Error::InvalidInput(_)))
                if location.starts_with('/') && matches!(tokio::fs::try_exists(location).await, Ok(false)) =>
            {
                return Ok(None);
            }
            result => result?,
        };
        original.check_mounted().await?;
        // Opening an S3 location sends no request.
        let started_at = Instant::now();
        original.is_archive_stopped(0).await?;
        NodeResult::Ok(Some((original, started_at.elapsed())))
    };
    let build_timeout = |limit: Duration| NodeError::from_storage(format!("it did not answer in {limit:?}"));
    let opened = timeout(LINEAGE_TIMEOUT, opening).await.map_err(|_| build_timeout(LINEAGE_TIMEOUT))?;
    let Some((original, latency)) = opened? else { return Ok(None) };
    let limit = LINEAGE_TIMEOUT + LINEAGE_REQUEST_COUNT * latency;
    let lineage = timeout(limit, original.read_lineage()).await.map_err(|_| build_timeout(limit))?;
    Ok(lineage?.map(|lineage| (original, lineage)))
}

/// Reports whether two locations may have the same households.
pub(super) async fn are_related(
    node: &Node,
    (repository, lineage): (&Repository, &Lineage),
    (other, other_lineage): (&Repository, &Lineage),
) -> NodeResult<bool> {
    // Each restore changes the owner, and a move leaves the earlier owners behind.
    Ok(lineage.has_common_owner(other_lineage)
        || !repository.has_disjoint_households(other, &node.config.data_directory).await?)
}

struct ComparedCopy {
    location: String,
    repository: Repository,
    lineage: Lineage,
    scope: CopyScope,
}

impl ComparedCopy {
    /// Reports whether the archive at the copy is that of this cluster's unfinished restore, which is repeated.
    fn has_own_restore(&self, node: &Node) -> bool {
        let setting = node.get_archive_setting().filter(|setting| setting.phase == ArchivePhase::Restoring);
        self.scope == CopyScope::Cluster
            && setting.is_some_and(|setting| self.lineage.get_running_archive() == Some(setting.id))
    }

    /// Reports whether `owner` has continued at `original` after the last restore from the copy. Their logs have then
    /// forked, so positions do not order them.
    async fn is_dismissed(&self, original: &Repository, owner: ClusterId) -> NodeResult<bool> {
        let Some(id) = self.repository.read_replacement(owner, || ()).await? else { return Ok(false) };
        Ok(read_dismissed_ids(original).await?.contains(&id))
    }

    /// Reports whether a restore from the copy, as a second location, has replaced the owner of `lineage`.
    async fn has_continued(&self, lineage: &Lineage) -> NodeResult<bool> {
        let has_late_record =
            lineage.is_restored_from(&self.location) && lineage.restore.as_ref().is_some_and(|restore| restore.is_late);
        Ok(has_late_record || self.repository.is_cluster_continued(lineage.owner).await?)
    }

    /// `lineage` is that of `original`, which has had archive `known_id`.
    async fn is_behind(
        &self,
        node: &Node,
        original: &Repository,
        lineage: &Lineage,
        known_id: u64,
    ) -> NodeResult<bool> {
        if !are_related(node, (&self.repository, &self.lineage), (original, lineage)).await? {
            return Ok(false);
        }
        let is_whole = !matches!(self.scope, CopyScope::Household(_) | CopyScope::Shard(_));
        match self.scope {
            CopyScope::Household(id) => self.lacks_changes(node, original, id.shard, Some(id)).await,
            _ if is_whole && self.lacks_settings(original).await? => Ok(true),
            _ if is_whole && self.is_dismissed(original, lineage.owner).await? => Ok(true),
            // A second location has none of the archive's segments, even once a restore has continued there.
            _ if is_whole && (self.has_no_archive() || self.has_continued(lineage).await?) => {
                self.lacks_changes_in_any_shard(node, original).await
            }
            // The cluster has whatever it has archived itself, in a restore that failed.
            CopyScope::Cluster if lineage.owner == node.get_cluster_id().await? => {
                self.lacks_segments(original, Some(known_id)).await
            }
            _ if self.lineage.lacks_stop(lineage) => Ok(true),
            CopyScope::Shard(shard) => self.lacks_changes(node, original, shard, None).await,
            _ => self.lacks_segments(original, None).await,
        }
    }

    fn has_no_archive(&self) -> bool {
        self.lineage.is_second_location || self.lineage.is_legacy
    }

    /// Reports whether the cluster that stored the copy's fleet-wide settings has changed them at `original` since.
    async fn lacks_settings(&self, original: &Repository) -> NodeResult<bool> {
        // The original is read first, because it may be the same location.
        let states =
            (original.read_attributed_cluster_state().await?, self.repository.read_attributed_cluster_state().await?);
        let (Some((cluster, version, state)), Some((own_cluster, own_version, own_state))) = states else {
            return Ok(false);
        };
        let (state, own_state): (ClusterState, ClusterState) =
            (system::decode_value(&state)?, system::decode_value(&own_state)?);
        let is_changed = |key: &str| state.records.get(key) != own_state.records.get(key);
        Ok(cluster == own_cluster && version > own_version && BACKED_UP_RECORDS.into_iter().any(is_changed))
    }

    /// Reports whether the scope is a household that `original` has from a later archive. The archive may have returned
    /// to the copy's location after that household's deletion.
    async fn has_earlier_household(&self, node: &Node, original: &Repository) -> NodeResult<bool> {
        let CopyScope::Household(id) = self.scope else { return Ok(false) };
        let spool_directory = &node.config.data_directory;
        let original_id = original.read_shard_end(id.shard, Some(id), spool_directory).await?.source_id;
        Ok(original_id > 0
            && original_id > self.repository.read_shard_end(id.shard, Some(id), spool_directory).await?.source_id)
    }

    /// For a second location, which has no segments to compare.
    async fn lacks_changes_in_any_shard(&self, node: &Node, original: &Repository) -> NodeResult<bool> {
        let (cluster, spool_directory) = (node.get_cluster_id().await?, &node.config.data_directory);
        for shard in 0..original.count_shards().await? {
            let original_end = original.read_shard_end(shard, None, spool_directory).await?;
            let is_restored = self.scope == CopyScope::Cluster && original_end.cluster == Some(cluster);
            if !is_restored
                && !self.repository.read_shard_end(shard, None, spool_directory).await?.includes(&original_end)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn lacks_segments(&self, original: &Repository, excluded_archive: Option<u64>) -> NodeResult<bool> {
        // The original is read first, because it may be the same location, and be growing.
        let original_end = original.read_archive_end(excluded_archive).await?;
        Ok(!self.repository.read_archive_end(None).await?.includes(&original_end))
    }

    /// Compares only `shard`, or only `household`, because the rest of the cluster keeps archiving to `original`.
    async fn lacks_changes(
        &self,
        node: &Node,
        original: &Repository,
        shard: ShardId,
        household: Option<HouseholdId>,
    ) -> NodeResult<bool> {
        if self.repository.is_same_location(original, LOCATION_COMPARISON_TIMEOUT).await? {
            return Ok(false);
        }
        let spool_directory = &node.config.data_directory;
        let original_end = original.read_shard_end(shard, household, spool_directory).await?;
        if self
            .repository
            .is_upload_of_restore(&original_end, node.get_cluster_id().await?, shard, &node.storage)
            .await?
        {
            return Ok(false);
        }
        Ok(!self.repository.read_shard_end(shard, household, spool_directory).await?.includes(&original_end))
    }
}
