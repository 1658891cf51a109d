//! Forwarding to a shard's leader, over mutual TLS between nodes.
//!
//! A forwarded connection starts with a [`Preamble`]. It then carries either the sessions of many
//! devices, or many HTTP requests.

mod archive_wait;
mod arrival;
mod body;
mod http;
mod map_version;
mod multiplex;
mod port_probe;
mod repair_wait;
mod requests;
mod restart_pacer;
mod session;
mod traffic_class;

use std::{sync::Arc, time::Duration};

use homestate_consensus::{Leader, ShardId};
use homestate_net::{Connector, enable_keepalive};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

pub(crate) use self::{
    archive_wait::{ARCHIVE_WAIT_PATH, handle_archive_wait, wait_for_archive},
    arrival::{ARRIVAL, Arrival},
    http::{SUBMIT_PATH, forward_to_leader, forward_to_node, handle_submit, post_to_leader, submit_request},
    map_version::{MAP_VERSION_PATH, confirm_map, handle_map_version},
    multiplex::{RelayStream, SessionForwarder},
    requests::{HttpForwarder, serve_requests},
    session::{restart_session, route_session},
};
use crate::{
    Node, NodeError, NodeId, NodeResult,
    connection::Stream,
    listener::{HANDSHAKE_TIMEOUT, configure_socket},
};

/// How long a session or request waits for an election before it is refused.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// How much later than the former leader this node may learn of a leader change.
const LEADER_CHANGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Bounds the repetitions of one request.
const MAX_LEADER_CHANGES: u32 = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const INITIAL_RETRY_INTERVAL: Duration = Duration::from_millis(25);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(400);

/// One byte.
enum Preamble {
    Sessions,
    Http,
}

/// Yields a shard's leader for each attempt to reach it, until [`LEADER_TIMEOUT`] has passed.
struct LeaderSearch<'a> {
    node: &'a Node,
    shard: ShardId,
    deadline: tokio::time::Instant,
    previous: Option<Leader>,
    /// A new leader ends this wait early.
    retry_interval: Duration,
    change_count: u32,
}

impl<'a> LeaderSearch<'a> {
    fn new(node: &'a Node, shard: ShardId) -> Self {
        let deadline = tokio::time::Instant::now() + LEADER_TIMEOUT;
        Self { node, shard, deadline, previous: None, retry_interval: Duration::ZERO, change_count: 0 }
    }

    /// Each call after the first means that the previous leader did not serve the attempt.
    async fn find_next(&mut self) -> NodeResult<Leader> {
        let (consensus, shard, previous) = (&self.node.consensus, self.shard, self.previous);
        let is_new = |leader: &Option<Leader>| leader.is_some() && *leader != previous;
        let mut leader = consensus.get_leader(shard).filter(|_| previous.is_none());
        if leader.is_none() {
            let mut leaders = consensus.watch_leader(shard);
            let query = async {
                sleep(self.retry_interval).await;
                consensus.find_leader(shard).await.ok()
            };
            leader = tokio::select! {
                biased;
                () = tokio::time::sleep_until(self.deadline) => None,
                Some(leader) = async { leaders.wait_for(is_new).await.ok().map(|leader| *leader) } => leader,
                leader = query => leader,
            };
        }
        self.previous = leader;
        self.retry_interval = (2 * self.retry_interval).clamp(INITIAL_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        leader.ok_or_else(|| NodeError::Unavailable(format!("shard {shard} has no reachable leader")))
    }

    /// Call it when the last leader has answered that it is unavailable. Returns whether it has lost
    /// the shard, and is not overloaded, and then gives the search for its successor the full timeout.
    async fn confirm_leader_change(&mut self) -> bool {
        let Some(leader) = self.previous.filter(|_| self.change_count < MAX_LEADER_CHANGES) else { return false };
        let change = wait_for_leader_change(self.node, self.shard, leader);
        let has_changed = timeout(LEADER_CHANGE_TIMEOUT, change).await.is_ok();
        (self.deadline, self.change_count) = (tokio::time::Instant::now() + LEADER_TIMEOUT, self.change_count + 1);
        has_changed
    }
}

/// Resolves when `leader` is no longer the known leader of `shard`.
async fn wait_for_leader_change(node: &Node, shard: ShardId, leader: Leader) {
    let _ = node.consensus.watch_leader(shard).wait_for(|current| *current != Some(leader)).await;
}

async fn connect_to_node(connector: &Connector, address: &str, preamble: Preamble) -> homestate_net::Result<Stream> {
    let exchange = async {
        let stream = homestate_net::connect_tcp(address).await?;
        configure_socket(&socket2::SockRef::from(&stream))?;
        enable_keepalive(&stream)?;
        let mut stream = connector.connect(stream).await?.stream;
        stream.write_u8(preamble as u8).await?;
        stream.flush().await?;
        // The echo shows that the other node has accepted this one's certificate.
        stream.read_u8().await?;
        Ok(stream)
    };
    timeout(CONNECT_TIMEOUT, exchange).await.map_err(std::io::Error::from)?
}

/// Serves a connection from another node.
pub(crate) async fn serve_node(node: Arc<Node>, peer: NodeId, mut stream: Stream) {
    let exchange = async {
        // A stream that waits for its window sends nothing, so only a probe detects that the peer has lost the connection.
        enable_keepalive(stream.get_ref())?;
        let preamble = stream.read_u8().await?;
        stream.write_u8(preamble).await?;
        stream.flush().await.map(|()| preamble)
    };
    let Ok(Ok(preamble)) = timeout(HANDSHAKE_TIMEOUT, exchange).await else { return };
    if preamble == Preamble::Http as u8 {
        let serving_node = node.clone();
        node.run_on_runtime(Box::pin(
            async move { crate::http::serve_forwarded_connection(&serving_node, stream).await },
        ))
        .await;
    } else if let Err(error) = Box::pin(multiplex::serve_streams(&node, peer, stream)).await {
        tracing::debug!(%error, peer, "a connection with relayed sessions failed");
    }
}
