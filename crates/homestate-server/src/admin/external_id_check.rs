//! Finds the external ids that a restore must register again, with one request to each directory for thousands of ids.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    body::to_bytes,
    extract::{Path, State},
};
use bytes::Bytes;
use futures::future::join_all;
use homestate_consensus::ShardId;
use homestate_core::{
    Error, HouseholdId,
    limits::MAX_MESSAGE_BYTES,
    membership::directory::{find_household, get_directory_id},
};

use crate::{Node, NodeError, NodeResult, forward};

/// Served only to other nodes, at the shard's leader. The body is a list of external ids in `postcard`.
pub(crate) const FIND_EXTERNAL_IDS_PATH: &str = "/internal/external-ids/{shard}";
const MAX_IDS_PER_REQUEST: usize = 4096;

/// Returns those of `entries` that a directory lacks or contradicts, or that no majority of the directories confirms.
pub(super) async fn select_unregistered(
    node: &Arc<Node>,
    entries: &[(String, HouseholdId)],
) -> Vec<(String, HouseholdId)> {
    let (needs_all, mut unregistered) = (node.has_unreplicated_external_ids(), Vec::new());
    for entries in entries.chunks(MAX_IDS_PER_REQUEST) {
        let (mut indexes_by_shard, mut missing_counts) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (index, (external_id, _)) in entries.iter().enumerate() {
            let directories = node.list_directories(external_id);
            missing_counts.push(if needs_all { directories.len() } else { directories.len() / 2 + 1 });
            directories.iter().for_each(|directory| indexes_by_shard.entry(directory.shard).or_default().push(index));
        }
        let queries = indexes_by_shard.iter().map(|(shard, indexes)| {
            query_directory(node, *shard, indexes.iter().map(|index| entries[*index].0.clone()).collect())
        });
        for (indexes, reply) in indexes_by_shard.values().zip(join_all(queries).await) {
            // An unavailable directory is outvoted.
            for (&index, household) in indexes.iter().zip(reply.unwrap_or_default()) {
                let count = &mut missing_counts[index];
                *count = if household == Some(entries[index].1) { count.saturating_sub(1) } else { usize::MAX };
            }
        }
        unregistered
            .extend(entries.iter().zip(missing_counts).filter(|(_, count)| *count > 0).map(|(entry, _)| entry.clone()));
    }
    unregistered
}

async fn query_directory(node: &Arc<Node>, shard: ShardId, ids: Vec<String>) -> NodeResult<Vec<Option<HouseholdId>>> {
    let path = FIND_EXTERNAL_IDS_PATH.replace("{shard}", &shard.to_string());
    let body = postcard::to_stdvec(&ids).map_err(NodeError::from_unavailable)?;
    let Some(response) = forward::post_to_leader(node, shard, &path, body.into()).await? else {
        return find_households(node, shard, &ids).await;
    };
    let body = to_bytes(response.into_body(), MAX_MESSAGE_BYTES).await.map_err(NodeError::from_unavailable)?;
    postcard::from_bytes(&body).map_err(NodeError::from_unavailable)?
}

async fn find_households(node: &Arc<Node>, shard: ShardId, ids: &[String]) -> NodeResult<Vec<Option<HouseholdId>>> {
    match node
        .read_household(get_directory_id(shard), |log| ids.iter().map(|id| find_household(log, id)).collect())
        .await
    {
        Err(NodeError::Core(Error::NotFound(_))) => Ok(vec![None; ids.len()]),
        result => result,
    }
}

/// The handler of [`FIND_EXTERNAL_IDS_PATH`].
pub(crate) async fn handle_find_external_ids(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    body: Bytes,
) -> NodeResult<Vec<u8>> {
    let ids: Vec<String> = postcard::from_bytes(&body).map_err(NodeError::from_invalid_input)?;
    postcard::to_stdvec(&find_households(&node, shard, &ids).await).map_err(NodeError::from_unavailable)
}
