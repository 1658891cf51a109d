//! Has every replica and witness of a household clear its files, for a caller that waits for that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use axum::{
    body::to_bytes,
    extract::{Request, State},
};
use bytes::Bytes;
use homestate_core::{HouseholdId, Position};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{Node, NodeError, NodeId, NodeResult, forward::forward_to_node};

/// Served only to other nodes, in `postcard`: a household, a Raft index and a [`Role`], answered by what remains, if
/// anything.
pub(crate) const CLEAR_PATH: &str = "/internal/erasure/clear";
/// A call includes the compaction of the household.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A check ends when nobody has polled it for this long.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REPLY_BYTES: usize = 64 << 10;

/// A node is asked again in each new role, because it then gets a snapshot or log that may precede the erasure.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Role {
    /// The shard is placed on the node, which is no member.
    Target,
    Witness,
    Replica,
}

struct Check {
    poll_time: Instant,
    /// `None` once every node is clear.
    remainder: Option<String>,
}

/// The running checks of the households that this node leads, by household and horizon.
#[derive(Default)]
pub(crate) struct FileChecks(Mutex<FxHashMap<(HouseholdId, Position), Check>>);

impl Node {
    /// Says which node may still have a write that `household` has erased through `horizon`, and starts their removal. Call it
    /// at the leader, after it has applied `horizon`.
    pub(crate) fn poll_erased_files(self: &Arc<Self>, household: HouseholdId, horizon: Position) -> Option<String> {
        let mut checks = self.file_checks.0.lock();
        let check = checks.entry((household, horizon)).or_insert_with(|| {
            let index = self.storage.get_applied_index(household.shard);
            self.runtime.spawn(run_check(self.clone(), household, horizon, index));
            Check { poll_time: Instant::now(), remainder: Some("the nodes are compacting".to_owned()) }
        });
        check.poll_time = Instant::now();
        check.remainder.clone()
    }
}

async fn run_check(node: Arc<Node>, household: HouseholdId, horizon: Position, index: u64) {
    let (key, mut cleared_nodes, mut is_clear) = ((household, horizon), BTreeSet::new(), false);
    loop {
        if !is_clear {
            let result = clear_members(&node, household, index, &mut cleared_nodes).await;
            let remainder = result.unwrap_or_else(|error| Some(error.to_string()));
            is_clear = remainder.is_none();
            node.file_checks.0.lock().entry(key).and_modify(|check| check.remainder = remainder);
        }
        sleep(RETRY_INTERVAL).await;
        let mut checks = node.file_checks.0.lock();
        if checks.get(&key).is_none_or(|check| check.poll_time.elapsed() >= ABANDONMENT_TIMEOUT) {
            checks.remove(&key);
            return;
        }
    }
}

/// Returns the shard's members, and the nodes on which it is placed. A silent one is soon no member, and keeps its files.
async fn list_holders(node: &Node, household: HouseholdId) -> NodeResult<BTreeSet<(NodeId, Role)>> {
    node.require_led_term(household.shard)?;
    let (report, map) = (node.consensus.get_node_report().await?, node.consensus.get_cluster_map());
    let layout = map.get_layout();
    let mut roles = BTreeMap::from_iter(layout.get_targets(household.shard).iter().map(|node| (*node, Role::Target)));
    for replica in report.replicas.iter().filter(|replica| replica.shard == household.shard) {
        roles.extend(replica.voters.iter().chain(&replica.learners).map(|node| (*node, Role::Replica)));
        roles.extend(replica.witnesses.iter().map(|node| (*node, Role::Witness)));
    }
    Ok(roles.into_iter().collect())
}

/// Returns what remains. It asks each node that is not among `cleared_nodes`.
async fn clear_members(
    node: &Arc<Node>,
    household: HouseholdId,
    index: u64,
    cleared_nodes: &mut BTreeSet<(NodeId, Role)>,
) -> NodeResult<Option<String>> {
    let targets = &list_holders(node, household).await? - cleared_nodes;
    let results = futures::future::join_all(targets.iter().map(|target| call_node(node, *target, household, index)));
    let mut remainders = Vec::new();
    for (target, result) in targets.iter().zip(results.await) {
        match result.unwrap_or_else(|| Some("does not answer".to_owned())) {
            Some(remainder) => remainders.push(format!("node {} {remainder}", target.0)),
            None => _ = cleared_nodes.insert(*target),
        }
    }
    if remainders.is_empty() && !list_holders(node, household).await?.is_subset(cleared_nodes) {
        remainders.push("the shard has a new replica".to_owned());
    }
    Ok((!remainders.is_empty()).then(|| remainders.join("; ")))
}

/// Returns the result of [`clear_files`] on `target`, or `None` without an answer.
async fn call_node(
    node: &Arc<Node>,
    (target, role): (NodeId, Role),
    household: HouseholdId,
    index: u64,
) -> Option<Option<String>> {
    if target == node.get_id() {
        return Some(clear_files(node, household, index, role).await);
    }
    let request = Request::post(CLEAR_PATH).body(postcard::to_stdvec(&(household, index, role)).ok()?.into()).ok()?;
    let call = async {
        let response =
            forward_to_node(node, target, request).await.ok()?.filter(|reply| reply.status().is_success())?;
        postcard::from_bytes(&to_bytes(response.into_body(), MAX_REPLY_BYTES).await.ok()?).ok()
    };
    timeout(CALL_TIMEOUT, call).await.ok()?
}

/// Clears this node's files of what the entries through `index` have erased in `household`, and says what remains.
async fn clear_files(node: &Arc<Node>, household: HouseholdId, index: u64, role: Role) -> Option<String> {
    let (storage, shard) = (node.storage.clone(), household.shard);
    if (role == Role::Replica || storage.list_shards().contains(&shard)) && storage.get_applied_index(shard) < index {
        return Some("has not applied the erasure".to_owned());
    }
    if role == Role::Witness {
        let replicas = node.consensus.get_node_report().await.map(|report| report.replicas).unwrap_or_default();
        if !replicas.iter().any(|replica| replica.shard == shard && replica.last_index >= index) {
            return Some("has not received the erasure".to_owned());
        }
    }
    match tokio::task::spawn_blocking(move || storage.clear_erased_writes(household)).await {
        Ok(Ok(true)) => {}
        Ok(Ok(false)) => return Some("still uses the household's old files".to_owned()),
        result => {
            tracing::warn!(%household, ?result, "cannot remove the erased writes");
            return Some("cannot compact the household".to_owned());
        }
    }
    if !node.consensus.erase_log(shard, index).await {
        return Some("still needs its Raft log".to_owned());
    }
    node.cancel_exports(household).await;
    None
}

/// The handler of [`CLEAR_PATH`].
pub(crate) async fn handle_clear(State(node): State<Arc<Node>>, body: Bytes) -> NodeResult<Vec<u8>> {
    let (household, index, role) = postcard::from_bytes(&body).map_err(NodeError::from_invalid_input)?;
    postcard::to_stdvec(&clear_files(&node, household, index, role).await).map_err(NodeError::from_unavailable)
}
