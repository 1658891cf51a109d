//! Registers each external id in the directories of several shards, so that stalled shards prevent no creation.
//!
//! A directory keeps the first household that it is given for an id, until that household is deleted. The id names the
//! household that a majority of its directories have. Any two majorities intersect, so there is at most one.
//!
//! Release 0.1.0 registered an id only in its first directory. In a cluster that it created, [`replicate_external_ids`]
//! copies those ids, and until that is complete every reservation needs the first directory's reply.

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc, time::Duration};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream::FuturesUnordered};
use homestate_consensus::ShardId;
use homestate_core::{
    HouseholdId,
    membership::{Request, Response, directory::get_directory_id},
};
use tokio::time::timeout;

use crate::{Node, NodeError, NodeResult, forward::wait_for_archive};

/// Any 7 stalled shards leave a majority.
pub(crate) const EXTERNAL_ID_COPY_COUNT: u32 = 15;
pub(super) const EXTERNAL_ID_CONCURRENCY: usize = 32;
/// The record of the cluster map that says that every id of release 0.1.0 is in a majority of its directories.
const REPLICATED_RECORD: &str = "external_ids_replicated";
const REPLICATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The wait for each further reply, once a majority of the directories have replied.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(250);

/// The household that each directory has for one external id. A directory that did not reply has no entry.
type Replies = BTreeMap<HouseholdId, Option<HouseholdId>>;

impl Node {
    /// Returns the household that `external_id` names, which is `candidate` if it named none.
    pub(super) async fn reserve_external_id(
        self: &Arc<Self>,
        external_id: &str,
        candidate: HouseholdId,
    ) -> NodeResult<HouseholdId> {
        let directories = self.list_directories(external_id);
        let majority = directories.len() / 2 + 1;
        let reserve = |candidate| Request::ReserveExternalId { external_id: external_id.to_owned(), candidate };
        let find = Request::FindExternalId { external_id: external_id.to_owned() };
        // Read first: the other replies may precede the end of the replication.
        let needs_first_reply = self.has_unreplicated_external_ids();
        let mut replies = self.submit_to_directories(&directories, majority, find.clone()).await?;
        if needs_first_reply && !replies.contains_key(&directories[0]) {
            replies.extend(self.submit_to_directories(&directories[..1], 1, find).await?);
        }
        let mut vacant = directories.clone();
        vacant.retain(|directory| replies.get(directory) == Some(&None));
        if find_most_frequent(&replies).is_none() {
            // Concurrent creations adopt the first directory's reply, so that they do not split the others.
            replies.extend(self.submit_to_directories(&[vacant.remove(0)], 1, reserve(candidate)).await?);
        }
        let proposal = find_most_frequent(&replies).map_or(candidate, |(household, _)| household);
        replies.extend(self.submit_to_directories(&vacant, vacant.len(), reserve(proposal)).await?);
        select_household(&replies, directories.len()).ok_or_else(|| {
            NodeError::from_unavailable("the available shards disagree on the `external_id`; repeat the request")
        })
    }

    /// Reports whether any of a majority of the directories has a household for `external_id`.
    pub(super) async fn has_reservation(self: &Arc<Self>, external_id: &str) -> NodeResult<bool> {
        let directories = self.list_directories(external_id);
        let find = Request::FindExternalId { external_id: external_id.to_owned() };
        let replies = self.submit_to_directories(&directories, directories.len() / 2 + 1, find).await?;
        Ok(find_most_frequent(&replies).is_some() || self.has_unreplicated_external_ids())
    }

    /// Call it only after `household` was deleted. A directory that misses the release is outvoted.
    pub(super) async fn release_external_id(
        self: &Arc<Self>,
        external_id: &str,
        household: HouseholdId,
    ) -> NodeResult<()> {
        let directories = self.list_directories(external_id);
        let request = Request::ReleaseExternalId { external_id: external_id.to_owned(), household };
        self.submit_to_directories(&directories, directories.len() / 2 + 1, request).await.map(drop)
    }

    pub(super) fn has_unreplicated_external_ids(&self) -> bool {
        self.config.cluster.external_id_copy_count.is_none()
            && self.settings.get_setting(REPLICATED_RECORD) != Some(true)
    }

    /// Reserves each id after `after_id` whose first directory is that of `shard`, and advances `after_id`.
    async fn replicate_directory(self: &Arc<Self>, shard: ShardId, after_id: &mut Option<String>) -> NodeResult<()> {
        let directory = get_directory_id(shard);
        loop {
            let request = Request::ListExternalIds { after_id: after_id.clone() };
            let mut entries = match self.submit_membership_request(directory, request).await? {
                Response::ExternalIds(entries) => entries,
                other => return Err(NodeError::from_unexpected(other)),
            };
            let Some(last_id) = entries.last().map(|(external_id, _)| external_id.clone()) else { return Ok(()) };
            entries.retain(|(external_id, _)| self.list_directories(external_id)[0] == directory);
            let reserve = |(external_id, household): (String, HouseholdId)| async move {
                self.reserve_external_id(&external_id, household).await.map(drop)
            };
            futures::stream::iter(entries).map(Ok).try_for_each_concurrent(EXTERNAL_ID_CONCURRENCY, reserve).await?;
            *after_id = Some(last_id);
        }
    }

    /// Only the initial shards hold directories, so adding shards moves no external id.
    pub(super) fn list_directories(&self, external_id: &str) -> Vec<HouseholdId> {
        let shard_count = self.config.cluster.initial_shard_count;
        let copy_count = self.config.cluster.external_id_copy_count.map_or(EXTERNAL_ID_COPY_COUNT, NonZeroU32::get);
        let copy_count = copy_count.min(shard_count);
        let first_shard = crc32fast::hash(external_id.as_bytes()) % shard_count;
        (first_shard..first_shard + copy_count).map(|shard| get_directory_id(shard % shard_count)).collect()
    }

    /// Fails unless `required_count` of `directories` reply.
    async fn submit_to_directories(
        self: &Arc<Self>,
        directories: &[HouseholdId],
        required_count: usize,
        request: Request,
    ) -> NodeResult<Replies> {
        let submit = |directory| {
            let (node, request) = (self.clone(), request.clone());
            async move {
                let response = node.submit_membership_request(directory, request).await?;
                Ok(if let Response::HouseholdId(household) = response { Some(household) } else { None })
            }
        };
        call_directories(directories, required_count, submit).await
    }

    /// As [`wait_for_archive`], for a majority of the directories of `external_id`.
    pub(super) async fn wait_for_archived_directories(self: &Arc<Self>, external_id: Option<&str>) -> NodeResult<()> {
        let Some(directories) = external_id.map(|id| self.list_directories(id)) else { return Ok(()) };
        let wait = |directory| {
            let node = self.clone();
            async move { wait_for_archive(&node, directory).await }
        };
        call_directories(&directories, directories.len() / 2 + 1, wait).await.map(drop)
    }
}

/// Returns the result of each successful `call`. Fails unless there are `required_count`.
async fn call_directories<T: Send + 'static, F: Future<Output = NodeResult<T>> + Send + 'static>(
    directories: &[HouseholdId],
    required_count: usize,
    call: impl Fn(HouseholdId) -> F,
) -> NodeResult<BTreeMap<HouseholdId, T>> {
    // A request outlives the wait for it, so a slow directory gets a release too.
    let spawn = |&directory: &HouseholdId| tokio::spawn(call(directory).map_ok(move |reply| (directory, reply)));
    let mut tasks: FuturesUnordered<_> = directories.iter().map(spawn).collect();
    let (mut replies, mut last_error) = (BTreeMap::new(), None::<NodeError>);
    loop {
        let limit = if replies.len() < required_count { Duration::MAX } else { MINORITY_TIMEOUT };
        let Ok(Some(result)) = timeout(limit, tasks.next()).await else { break };
        match result.map_err(NodeError::from_unavailable)? {
            Ok((directory, reply)) => _ = replies.insert(directory, reply),
            Err(error) => last_error = Some(error),
        }
    }
    last_error.filter(|_| replies.len() < required_count).map_or(Ok(replies), Err)
}

/// Copies the ids of release 0.1.0 to their other directories, while this node leads shard 0. A new leader starts again.
pub(crate) async fn replicate_external_ids(node: Arc<Node>) {
    let shards = 0..node.config.cluster.initial_shard_count;
    let mut cursors: Vec<(ShardId, Option<String>)> = shards.map(|shard| (shard, None)).collect();
    while node.has_unreplicated_external_ids() {
        for (shard, mut after_id) in std::mem::take(&mut cursors) {
            if node.get_led_term(0).is_none() {
                cursors.push((shard, after_id));
            } else if let Err(error) = node.replicate_directory(shard, &mut after_id).await {
                tracing::warn!(shard, %error, "cannot replicate the shard's external ids; retrying");
                cursors.push((shard, after_id));
            }
        }
        if !cursors.is_empty() || node.settings.set_setting(REPLICATED_RECORD, &true).await.is_err() {
            tokio::time::sleep(REPLICATION_RETRY_INTERVAL).await;
        }
    }
    if node.config.cluster.external_id_copy_count.is_none() {
        tracing::info!("the external ids of release 0.1.0 are replicated");
    }
}

/// Returns the household that the most directories have, and their number. A tie goes to the greatest id.
fn find_most_frequent(replies: &Replies) -> Option<(HouseholdId, usize)> {
    let households = || replies.values().flatten().copied();
    let counts = households().map(|household| (household, households().filter(|other| *other == household).count()));
    counts.max_by_key(|&(household, count)| (count, household))
}

/// Without a majority, the result is known only once every directory has a household. All callers then count the same.
fn select_household(replies: &Replies, directory_count: usize) -> Option<HouseholdId> {
    let is_complete = replies.values().flatten().count() == directory_count;
    let (household, count) = find_most_frequent(replies)?;
    (count > directory_count / 2 || is_complete).then_some(household)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_of_the_directories_selects_the_same_household_or_none() {
        for directory_count in 1..=6u32 {
            for assignment in 0..3u64.pow(directory_count) {
                let select = |subset: u32| {
                    let replies = (0..directory_count).filter(|shard| subset >> shard & 1 == 1).map(|shard| {
                        let suffix = assignment / 3u64.pow(shard) % 3 + 1;
                        (get_directory_id(shard), Some(HouseholdId { shard: 0, suffix }))
                    });
                    select_household(&replies.collect(), directory_count as usize)
                };
                let expected = select(u32::MAX).unwrap();
                assert!((0..1 << directory_count).filter_map(select).all(|household| household == expected));
            }
        }
    }
}
