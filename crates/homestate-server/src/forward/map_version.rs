//! Confirms that this node's map has every confirmed change of a credential.
//!
//! The leader of any shard can tell, so this needs no metadata group.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    body::to_bytes,
    extract::{Path, Request, State},
};
use bytes::Bytes;
use futures::{FutureExt, future::select_ok};
use homestate_consensus::ShardId;
use homestate_core::membership::directory::get_directory_id;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::{LEADER_TIMEOUT, LeaderSearch, http::send_request};
use crate::{Node, NodeError, NodeResult};

/// Served only to other nodes. The response is the version in decimal.
pub(crate) const MAP_VERSION_PATH: &str = "/internal/map-version/{shard}";
const MAX_RESPONSE_BYTES: usize = 20;
const MAX_KNOWN_LEADER_COUNT: usize = 3;
/// The time after which the next group is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(150);

/// Returns when this node's map is at least that of a leader whose quorum has answered after this call.
pub(crate) async fn confirm_map(node: &Arc<Node>) -> NodeResult<()> {
    let groups = choose_shards(node).into_iter().map(Some).chain([None]);
    let queries = groups.zip(0..).map(|(shard, index)| {
        async move {
            if index > 0 {
                sleep(HEDGE_DELAY * index).await;
            }
            match shard {
                Some(shard) => query_map_version(node, shard).await,
                None => node.settings.read_cluster_map().await.map(|map| map.version),
            }
        }
        .boxed()
    });
    let first_reply = select_ok(queries);
    let confirmation = async {
        let version = first_reply.await?.0;
        let mut maps = node.consensus.watch_cluster_map();
        maps.wait_for(|map| map.version >= version).await.map(drop).map_err(NodeError::from_unavailable)
    };
    let result = timeout(LEADER_TIMEOUT, confirmation).await;
    result.map_err(|_| NodeError::from_unavailable("this node reaches no leader that confirms its cluster map"))?
}

/// Returns shards of distinct known leaders, this node first, and then a random one.
fn choose_shards(node: &Node) -> Vec<ShardId> {
    let shard_count = node.consensus.get_cluster_map().shard_count;
    let find_leader = |shard| Some((node.consensus.get_leader(shard)?.node, shard));
    let mut leaders = Vec::from_iter((0..shard_count).filter_map(find_leader).collect::<BTreeMap<_, _>>());
    leaders.shuffle(&mut rand::rng());
    leaders.sort_by_key(|(leader, _)| *leader != node.get_id());
    let shards = leaders.into_iter().map(|(_, shard)| shard).take(MAX_KNOWN_LEADER_COUNT);
    shards.chain([rand::random_range(0..shard_count)]).collect()
}

async fn query_map_version(node: &Node, shard: ShardId) -> NodeResult<u64> {
    let path = MAP_VERSION_PATH.replace("{shard}", &shard.to_string());
    let (parts, ()) = Request::get(path).body(()).expect("the path is valid").into_parts();
    let mut search = LeaderSearch::new(node, shard);
    loop {
        let leader = search.find_next().await?;
        if leader.node == node.get_id() {
            return read_led_map_version(node, shard).await;
        }
        match send_request(node, get_directory_id(shard), leader, &parts, Bytes::new()).await {
            Ok(Some(response)) if response.status().is_success() => {
                let body = to_bytes(response.into_body(), MAX_RESPONSE_BYTES).await;
                let body = body.map_err(NodeError::from_unavailable)?;
                return serde_json::from_slice(&body).map_err(NodeError::from_unavailable);
            }
            _ => {}
        }
    }
}

async fn read_led_map_version(node: &Node, shard: ShardId) -> NodeResult<u64> {
    node.consensus.read_barrier(shard, node.require_led_term(shard)?).await?;
    Ok(node.consensus.get_cluster_map().version)
}

/// The handler of [`MAP_VERSION_PATH`].
pub(crate) async fn handle_map_version(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
) -> NodeResult<String> {
    Ok(read_led_map_version(&node, shard).await?.to_string())
}
