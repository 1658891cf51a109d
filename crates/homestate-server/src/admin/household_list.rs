//! Lists the cluster's households in pages, in the order of their ids.

use std::sync::Arc;

use axum::{
    Json,
    body::to_bytes,
    extract::{Path, Request, State},
};
use homestate_consensus::ShardId;
use homestate_core::{
    HouseholdId,
    limits::MAX_MESSAGE_BYTES,
    membership::{self, directory::is_directory},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Node, NodeError, NodeResult, forward};

/// Served only to other nodes, at the shard's leader. The body is a suffix and a limit in `postcard`.
pub(crate) const SHARD_HOUSEHOLDS_PATH: &str = "/internal/households/{shard}";

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListHouseholds {
    /// The most households in the page: 1 to 10,000, by default 1,000.
    #[schemars(range(min = 1, max = 10_000))]
    pub limit: Option<usize>,
    /// The `next_page` of the previous page.
    pub page: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ListedHousehold {
    pub household: HouseholdId,
    pub name: String,
    pub external_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct HouseholdPage {
    pub households: Vec<ListedHousehold>,
    /// `null` on the last page.
    pub next_page: Option<String>,
}

pub async fn list_households(State(node): State<Arc<Node>>, request: Request) -> NodeResult<Json<HouseholdPage>> {
    let ListHouseholds { limit, page } =
        serde_urlencoded::from_str(request.uri().query().unwrap_or("")).map_err(NodeError::from_invalid_input)?;
    let limit = homestate_api::resolve_limit(limit).map_err(|error| NodeError::from_invalid_input(error.message))?;
    let after = page.map_or(Ok(HouseholdId { shard: 0, suffix: 0 }), |page| page.parse());
    let after = after.map_err(|_| NodeError::from_invalid_input("`page` is not a `next_page`; pass it unchanged"))?;
    let mut households = Vec::new();
    // One household more than the page shows that another page follows.
    for shard in after.shard..node.consensus.get_cluster_map().shard_count {
        let suffix = if shard == after.shard { after.suffix } else { 0 };
        households.extend(query_leader(&node, shard, (suffix, limit + 1 - households.len())).await?);
        if households.len() > limit {
            households.truncate(limit);
            return Ok(Json(HouseholdPage {
                next_page: Some(households[limit - 1].household.to_string()),
                households,
            }));
        }
    }
    Ok(Json(HouseholdPage { households, next_page: None }))
}

async fn query_leader(node: &Arc<Node>, shard: ShardId, query: (u64, usize)) -> NodeResult<Vec<ListedHousehold>> {
    let path = SHARD_HOUSEHOLDS_PATH.replace("{shard}", &shard.to_string());
    let body = postcard::to_stdvec(&query).map_err(NodeError::from_unavailable)?;
    let Some(response) = forward::post_to_leader(node, shard, &path, body.into()).await? else {
        return list_led_households(node, shard, query).await;
    };
    let body = to_bytes(response.into_body(), MAX_MESSAGE_BYTES).await.map_err(NodeError::from_unavailable)?;
    postcard::from_bytes(&body).map_err(NodeError::from_unavailable)?
}

/// The handler of [`SHARD_HOUSEHOLDS_PATH`].
pub(crate) async fn handle_shard_households(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    body: bytes::Bytes,
) -> NodeResult<Vec<u8>> {
    let query = postcard::from_bytes(&body).map_err(NodeError::from_invalid_input)?;
    postcard::to_stdvec(&list_led_households(&node, shard, query).await).map_err(NodeError::from_unavailable)
}

async fn list_led_households(
    node: &Arc<Node>,
    shard: ShardId,
    (after_suffix, limit): (u64, usize),
) -> NodeResult<Vec<ListedHousehold>> {
    let term = node.require_led_term(shard)?;
    node.consensus.read_barrier(shard, term).await?;
    node.check_serving(shard)?;
    let reading_node = node.clone();
    let listing = tokio::task::spawn_blocking(move || {
        let (node, mut households) = (reading_node, Vec::new());
        let mut ids = node.storage.list_households(shard);
        ids.retain(|id| id.suffix > after_suffix && !is_directory(*id));
        for household in ids {
            let record = match node.read_replica(household, |log| membership::get_household(log)) {
                Err(_) if node.storage.is_deleted(household) => None,
                result => result?,
            };
            households.extend(record.map(|record| ListedHousehold {
                household,
                name: record.name,
                external_id: record.external_id,
            }));
            if households.len() == limit {
                break;
            }
        }
        Ok(households)
    });
    let households = listing.await.map_err(NodeError::from_unavailable)?;
    // A replica that has moved away has no households.
    match node.get_led_term(shard) == Some(term) {
        true => households,
        false => Err(NodeError::Unavailable(format!("the leader of shard {shard} has changed"))),
    }
}
