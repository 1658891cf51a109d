//! Registers each external id in the directories of several shards, so that stalled shards prevent no creation.
//!
//! A directory keeps the first household that it is given for an id, until that household is deleted. The id names the
//! household that a majority of its directories have. Any two majorities intersect, so there is at most one.

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use homestate_core::{
    HouseholdId,
    membership::{Request, Response, directory::get_directory_id},
};
use tokio::time::timeout;

use crate::{Node, NodeError, NodeResult};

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
        let mut replies = self.submit_to_directories(&directories, majority, find).await?;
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

    /// Only the initial shards hold directories, so adding shards moves no external id.
    fn list_directories(&self, external_id: &str) -> Vec<HouseholdId> {
        let shard_count = self.config.cluster.initial_shard_count;
        let copy_count = self.config.cluster.external_id_copy_count.map_or(1, NonZeroU32::get).min(shard_count);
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
        let submit = |&directory: &HouseholdId| {
            let (node, request) = (self.clone(), request.clone());
            // A request outlives the wait for it, so a slow directory gets a release too.
            tokio::spawn(async move { Ok((directory, node.submit_membership_request(directory, request).await?)) })
        };
        let mut tasks: FuturesUnordered<_> = directories.iter().map(submit).collect();
        let (mut replies, mut last_error) = (Replies::new(), None::<NodeError>);
        loop {
            let limit = if replies.len() < required_count { Duration::MAX } else { MINORITY_TIMEOUT };
            let Ok(Some(result)) = timeout(limit, tasks.next()).await else { break };
            match result.map_err(NodeError::from_unavailable)? {
                Ok((directory, Response::HouseholdId(household))) => _ = replies.insert(directory, Some(household)),
                Ok((directory, _)) => _ = replies.insert(directory, None),
                Err(error) => last_error = Some(error),
            }
        }
        last_error.filter(|_| replies.len() < required_count).map_or(Ok(replies), Err)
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
