//! Forwarding to a shard's leader, over mutual TLS between nodes.
//!
//! A forwarded connection starts with a [`Preamble`]. It then carries either one device's session,
//! so that the device's own flow control applies to it, or pooled HTTP requests.

mod http;
mod session;

use std::{sync::Arc, time::Duration};

use homestate_consensus::{Leader, ShardId};
use homestate_core::limits::MAX_MESSAGE_BYTES;
use homestate_net::{Connector, DeviceIdentity, Framed};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

pub(crate) use self::{
    http::{HttpForwarder, SUBMIT_PATH, forward_to_leader, handle_submit, submit_request},
    session::route_session,
};
use crate::{
    Node, NodeError, NodeResult,
    connection::Stream,
    listener::{HANDSHAKE_TIMEOUT, configure_socket},
};

/// How long a session or request waits for an election before it is refused.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// The receiver answers with a `bool`: whether it accepts the connection.
#[derive(Serialize, Deserialize)]
enum Preamble {
    Session(DeviceIdentity),
    Http,
}

/// Yields a shard's leader for each attempt to reach it, until [`LEADER_TIMEOUT`] has passed.
struct LeaderSearch<'a> {
    node: &'a Node,
    shard: ShardId,
    deadline: tokio::time::Instant,
    previous: Option<Leader>,
}

impl<'a> LeaderSearch<'a> {
    fn new(node: &'a Node, shard: ShardId) -> Self {
        Self { node, shard, deadline: tokio::time::Instant::now() + LEADER_TIMEOUT, previous: None }
    }

    /// Each call after the first means that the previous leader did not serve the attempt.
    async fn find_next(&mut self) -> NodeResult<Leader> {
        let (consensus, shard, previous) = (&self.node.consensus, self.shard, self.previous);
        let is_new = |leader: &Option<Leader>| leader.is_some() && *leader != previous;
        let mut leader = consensus.get_leader(shard).filter(|_| previous.is_none());
        if leader.is_none() {
            let mut leaders = consensus.watch_leader(shard);
            let query = async {
                sleep(if previous.is_some() { RETRY_INTERVAL } else { Duration::ZERO }).await;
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
        leader.ok_or_else(|| NodeError::Unavailable(format!("shard {shard} has no reachable leader")))
    }
}

/// Resolves when `leader` is no longer the known leader of `shard`.
async fn wait_for_leader_change(node: &Node, shard: ShardId, leader: Leader) {
    let _ = node.consensus.watch_leader(shard).wait_for(|current| *current != Some(leader)).await;
}

/// Returns `None` if the node at `address` declines.
async fn connect_to_node(
    connector: &Connector,
    address: &str,
    preamble: &Preamble,
) -> homestate_net::Result<Option<Framed<Stream>>> {
    let exchange = async {
        let stream = homestate_net::connect_tcp(address).await?;
        configure_socket(&socket2::SockRef::from(&stream))?;
        let mut framed = Framed::new(connector.connect(stream).await?.stream, MAX_MESSAGE_BYTES);
        framed.send(preamble).await?;
        Ok(framed.receive::<bool>().await?.then_some(framed))
    };
    // Boxed, so that the handshake state does not stay in the task of an idle connection.
    Box::pin(timeout(CONNECT_TIMEOUT, exchange)).await.map_err(std::io::Error::from)?
}

/// Serves a connection from another node.
pub(crate) async fn serve_node(node: Arc<Node>, stream: Stream) {
    let mut framed = Framed::new(stream, MAX_MESSAGE_BYTES);
    let Ok(Ok(preamble)) = timeout(HANDSHAKE_TIMEOUT, framed.receive()).await else { return };
    let is_accepted = match &preamble {
        Preamble::Session(identity) => node.get_led_term(identity.household.shard).is_some(),
        Preamble::Http => true,
    };
    match (framed.send(&is_accepted).await, preamble) {
        (Ok(()), Preamble::Session(identity)) if is_accepted => session::accept_session(node, identity, framed).await,
        // The sender waits for the answer, so nothing was read past the preamble.
        (Ok(()), Preamble::Http) => crate::http::serve_forwarded_connection(&node, framed.into_parts().0).await,
        _ => {}
    }
}
