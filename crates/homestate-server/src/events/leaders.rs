//! The feed's requests between nodes: one reads the shards that a node leads, and one waits until that may give more.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{
    body::to_bytes,
    extract::{Request, State},
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use homestate_consensus::ShardId;
use homestate_core::limits::MAX_MESSAGE_BYTES;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::shard::{ShardCursor, ShardPage, ShardRead, read_shard};
use crate::{Node, NodeError, NodeId, NodeResult, forward::forward_to_node};

/// Served only to other nodes, in `postcard`: a [`NodeQuery`] and its [`NodeReply`].
pub(crate) const READ_PATH: &str = "/internal/events/read";
/// The same. The body is a [`NodeReply::version`].
pub(crate) const WAIT_PATH: &str = "/internal/events/wait";
/// A node that is paused or cut off delays the other nodes' events by at most this, until its shards have new leaders.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_WAIT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

type Wait = Shared<BoxFuture<'static, ()>>;

#[derive(Default)]
pub(crate) struct FeedState {
    /// Raised whenever a read of the shards that this node leads may give more.
    version: AtomicU64,
    version_change: Notify,
    /// Something waits for `version_change`. Otherwise a commit takes none of its locks.
    has_waiter: AtomicBool,
    /// The last wait at each other node, with its version. Every consumer on this node shares it.
    waits: Mutex<HashMap<NodeId, (u64, Wait)>>,
    /// The shards whose leader is being looked up.
    lookups: Mutex<HashSet<ShardId>>,
}

impl FeedState {
    pub fn raise_version(&self) {
        self.version.fetch_add(1, SeqCst);
        if self.has_waiter.load(SeqCst) && self.has_waiter.swap(false, SeqCst) {
            self.version_change.notify_waiters();
        }
    }

    /// Resolves once the version is not `version`, and at the latest after [`MAX_WAIT`].
    async fn wait_for_version(&self, version: u64) {
        let wait = async {
            loop {
                let change = self.version_change.notified();
                self.has_waiter.store(true, SeqCst);
                if self.version.load(SeqCst) != version {
                    return;
                }
                change.await;
            }
        };
        let _ = timeout(MAX_WAIT, wait).await;
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct NodeQuery {
    pub shards: Vec<(ShardId, Option<ShardCursor>)>,
    /// For all of `shards`, which are read in order.
    pub limit: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct NodeReply {
    /// The node's version before the read.
    pub version: u64,
    /// In the order of the query.
    pub pages: Vec<NodeResult<ShardPage>>,
}

/// Raises the version when the archive advances or the node's leaderships change.
pub(crate) async fn follow_progress(node: Arc<Node>) {
    let (mut progress, mut led_shards) = (node.archive.watch_progress(), node.consensus.watch_led_shards());
    while tokio::select! { change = progress.changed() => change, change = led_shards.changed() => change }.is_ok() {
        node.feed.raise_version();
    }
}

pub(super) async fn read_node(node: &Arc<Node>, leader: NodeId, query: &NodeQuery) -> NodeResult<NodeReply> {
    match leader == node.get_id() {
        true => Ok(read_led_shards(node, query).await),
        false => call_node(node, leader, READ_PATH, query).await,
    }
}

async fn read_led_shards(node: &Node, query: &NodeQuery) -> NodeReply {
    let (version, mut limit, mut pages) = (node.feed.version.load(SeqCst), query.limit, Vec::new());
    for &(shard, cursor) in &query.shards {
        let page = read_led_shard(node, shard, cursor, limit).await;
        limit -= page.as_ref().map_or(0, |page| page.events.len());
        pages.push(page);
    }
    NodeReply { version, pages }
}

async fn read_led_shard(
    node: &Node,
    shard: ShardId,
    cursor: Option<ShardCursor>,
    limit: usize,
) -> NodeResult<ShardPage> {
    let term = node.require_led_term(shard)?;
    let read =
        |is_current| read_shard(&node.storage, shard, cursor, (limit, is_current), node.build_confirmation_lookup());
    let mut result = read(false)?;
    if matches!(result, ShardRead::Behind) {
        node.consensus.read_barrier(shard, term).await?;
        result = read(true)?;
    }
    // A replica that has moved away shows an empty log, and no household.
    let is_same_term = node.get_led_term(shard) == Some(term);
    match result {
        ShardRead::Page(page) if is_same_term => Ok(page),
        ShardRead::NotServing => Err(NodeError::Unavailable(format!("shard {shard} is being restored"))),
        _ => Err(NodeError::Unavailable(format!("the leader of shard {shard} has changed"))),
    }
}

/// Resolves once the version of `leader` is not `version`, and at the latest after [`MAX_WAIT`] or a failure.
pub(super) fn wait_for_node(node: &Arc<Node>, leader: NodeId, version: u64) -> BoxFuture<'static, ()> {
    let mut waits = node.feed.waits.lock();
    if leader == node.get_id() {
        let node = node.clone();
        return async move { node.feed.wait_for_version(version).await }.boxed();
    }
    if let Some((_, wait)) = waits.get(&leader).filter(|(other, wait)| *other == version && wait.peek().is_none()) {
        return wait.clone().boxed();
    }
    // It runs to its end, because a cancelled request would close its connection.
    let node = node.clone();
    let wait = async move {
        if call_node::<()>(&node, leader, WAIT_PATH, &version).await.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
    };
    let wait = wait.boxed().shared();
    tokio::spawn(wait.clone());
    waits.insert(leader, (version, wait.clone()));
    wait.boxed()
}

/// Renews this node's hint of the leader of `shard`, in the background.
pub(super) fn start_leader_lookup(node: &Arc<Node>, shard: ShardId) {
    if node.feed.lookups.lock().insert(shard) {
        let node = node.clone();
        tokio::spawn(async move {
            let _ = node.consensus.find_leader(shard).await;
            node.feed.lookups.lock().remove(&shard);
        });
    }
}

async fn call_node<T: DeserializeOwned>(
    node: &Node,
    target: NodeId,
    path: &str,
    body: &impl Serialize,
) -> NodeResult<T> {
    let body = postcard::to_stdvec(body).map_err(NodeError::from_unavailable)?;
    let request = Request::post(path).body(body.into()).expect("the path is valid");
    let build_error = || NodeError::Unavailable(format!("node {target} does not answer"));
    let call = async {
        let response = forward_to_node(node, target, request).await?.filter(|response| response.status().is_success());
        let body = to_bytes(response.ok_or_else(build_error)?.into_body(), MAX_MESSAGE_BYTES).await;
        postcard::from_bytes(&body.map_err(NodeError::from_unavailable)?).map_err(NodeError::from_unavailable)
    };
    timeout(READ_TIMEOUT, call).await.map_err(|_| build_error())?
}

/// The handler of [`READ_PATH`].
pub(crate) async fn handle_read(State(node): State<Arc<Node>>, body: Bytes) -> NodeResult<Vec<u8>> {
    let query = postcard::from_bytes(&body).map_err(NodeError::from_invalid_input)?;
    postcard::to_stdvec(&read_led_shards(&node, &query).await).map_err(NodeError::from_unavailable)
}

/// The handler of [`WAIT_PATH`].
pub(crate) async fn handle_wait(State(node): State<Arc<Node>>, body: Bytes) -> NodeResult<()> {
    let version = postcard::from_bytes(&body).map_err(NodeError::from_invalid_input)?;
    node.feed.wait_for_version(version).await;
    Ok(())
}
