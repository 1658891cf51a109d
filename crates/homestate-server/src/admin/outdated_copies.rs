//! Compares the location of a restore with the cluster's known archives, of which it may be an outdated copy. An
//! archive whose location fails or is silent shows nothing.

use homestate_backup::{ClusterId, Repository, RestoreReport};
use homestate_consensus::ShardId;
use homestate_core::HouseholdId;
use tokio::time::timeout;

use super::{
    backup::LOCATION_COMPARISON_TIMEOUT,
    backup_types::ArchiveRecord,
    restore_losses::{record_gap, tolerate_gap},
};
use crate::{
    Node, NodeResult,
    archive::{open_repository, watch_location},
};

/// The part of the cluster that a restore replaces.
#[derive(Clone, Copy)]
pub(super) enum CopyScope {
    Cluster,
    /// A cluster map that lacks the archive, and would continue it at the location of the restore.
    Metadata,
    Shard(ShardId),
    Household(HouseholdId),
}

/// It is a gap if `location` has a running archive that has continued, within `scope`, at the location of `recorded` or
/// of the cluster's own archive. Unless `scope` is a household, the archive at `location` then counts as stopped.
pub(super) async fn check_copy_current(
    node: &Node,
    location: &str,
    scope: CopyScope,
    recorded: Option<ArchiveRecord>,
    allows_gaps: bool,
) -> NodeResult<()> {
    let own = node.get_archive_setting().map(|setting| ArchiveRecord { id: setting.id, location: setting.location });
    let mut known_archives: Vec<_> =
        recorded.into_iter().chain(own).filter(|known| known.location != location).collect();
    known_archives.dedup();
    for known in known_archives {
        let (copy, cluster) = (open_repository(location).await?, node.get_cluster_id().await?);
        let Some(owner) = copy.read_owner().await?.1 else { break };
        let Some(id) = copy.find_running_archive(owner).await? else { break };
        let opening = timeout(LOCATION_COMPARISON_TIMEOUT, open_original(&copy, (owner, id), &known));
        let Ok(Ok(Some((original, original_owner)))) = opening.await else { continue };
        let is_behind = match scope {
            // The cluster has whatever it has archived itself, in a restore that failed.
            CopyScope::Cluster => {
                lacks_segments(&copy, &original, Some(known.id).filter(|_| original_owner == cluster)).await?
            }
            CopyScope::Metadata => lacks_segments(&copy, &original, None).await?,
            CopyScope::Shard(shard) => lacks_changes(node, &copy, (&original, &known), shard, None).await?,
            CopyScope::Household(id) => lacks_changes(node, &copy, (&original, &known), id.shard, Some(id)).await?,
        };
        if !is_behind {
            continue;
        }
        let gap = format!("the location is an outdated copy of {}", known.location);
        let gap = tolerate_gap(gap, "restore from there", allows_gaps)?;
        if let CopyScope::Household(household) = scope {
            let report = RestoreReport { gaps: vec![gap], ..RestoreReport::default() };
            return Ok(copy.record_losses(cluster, Some(household), &report).await?);
        }
        record_gap(&copy, cluster, &gap).await?;
        return Ok(copy.mark_archive_stopped(id).await?);
    }
    Ok(())
}

/// Returns the location of `known` and its owner, if it shares its history with `copy` and was in use since the start of
/// archive `id`, which `owner` runs in `copy`.
async fn open_original(
    copy: &Repository,
    (owner, id): (ClusterId, u64),
    known: &ArchiveRecord,
) -> NodeResult<Option<(Repository, ClusterId)>> {
    let original = open_repository(&known.location).await?;
    let Some(original_owner) = original.read_owner().await?.1 else { return Ok(None) };
    // Each restore of the cluster changes a location's owner.
    let is_related = original_owner == owner
        || original.is_former_owner(owner).await?
        || copy.is_former_owner(original_owner).await?;
    // The ids of backups and of archives are both Unix times. Another cluster directory may have started a later archive.
    let is_in_use = id <= known.id
        || match original.find_running_archive(original_owner).await? {
            Some(running_id) => id <= running_id || Some(id) < original.list_backup_ids().await?.pop(),
            None => false,
        };
    Ok((is_related && is_in_use).then_some((original, original_owner)))
}

async fn lacks_segments(copy: &Repository, original: &Repository, excluded_archive: Option<u64>) -> NodeResult<bool> {
    // The original is read first, because it may be the same location, and be growing.
    let Ok(original_end) = original.read_archive_end(excluded_archive).await else { return Ok(false) };
    Ok(!copy.read_archive_end(None).await?.includes(&original_end))
}

/// Compares only `shard`, or only `household`, because the rest of the cluster keeps archiving to `original`.
async fn lacks_changes(
    node: &Node,
    copy: &Repository,
    (original, known): (&Repository, &ArchiveRecord),
    shard: ShardId,
    household: Option<HouseholdId>,
) -> NodeResult<bool> {
    if copy.is_same_location(original, LOCATION_COMPARISON_TIMEOUT).await? {
        return Ok(false);
    }
    let spool_directory = &node.config.data_directory;
    let read = async { Ok(original.read_shard_end(shard, household, spool_directory).await?) };
    let Ok(original_end) = watch_location(Some(known.location.clone()), read).await else { return Ok(false) };
    Ok(!copy.read_shard_end(shard, household, spool_directory).await?.includes(&original_end))
}
