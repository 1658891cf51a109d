//! Takes a device's session to its household's driver, on this node or through a relay.
//!
//! A device's connection outlives its leader: the node restarts the session on it and routes the
//! new one. So a leader change causes no TLS handshake.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use homestate_consensus::{Leader, ShardId};
use homestate_core::wire::{CloseReason, Message};
use homestate_net::DeviceIdentity;
use tokio::time::timeout;

use super::{LeaderSearch, RelayStream, wait_for_leader_change};
use crate::{
    Node,
    connection::{Connection, GaugeGuard, SessionFrames},
    household::{Command, SendError},
};

/// Small frames are combined into one write up to this size.
const MAX_RELAY_BATCH_BYTES: usize = 64 << 10;
/// A device that has nothing to send delays its answer to a restart, by its backoff.
const RESTART_TIMEOUT: Duration = Duration::from_secs(20);

/// Waits out an election rather than closing, because a new connection costs the device three round trips.
pub(crate) async fn route_session(node: Arc<Node>, identity: DeviceIdentity, mut connection: Box<Connection>) {
    let shard = identity.household.shard;
    let _ = connection.framed.queue(&Message::Addresses(node.get_address_list(identity.household)));
    let mut search = LeaderSearch::new(&node, shard);
    while let Ok(leader) = search.find_next().await {
        let trust = node.get_device_trust();
        if connection.issuer_number != trust.issuer_number {
            break;
        }
        if leader.node == node.get_id() {
            let Some(returned) = open_session(&node, identity.clone(), connection) else { return };
            connection = returned;
        } else if let Some(address) = node.get_forward_address(leader.node) {
            let fingerprint = trust.compute_fingerprint();
            let upstream = tokio::select! {
                stream = node.session_forwarder.open_stream(&address, &identity, &fingerprint) => stream,
                () = wait_for_leader_change(&node, shard, leader) => None,
            };
            if let Some(upstream) = upstream {
                if let Some(address) = node.get_public_address(leader.node) {
                    let _ = connection.framed.queue(&Message::LeaderHint { address });
                }
                let upstream = Connection::from_node(&node, upstream);
                // A task of its own holds only the relay's state for the life of the connection.
                node.executor.spawn(relay_session(node.clone(), shard, leader, connection, upstream)).detach();
                return;
            }
            node.http_forwarder.port_probes.start_probe(&node, leader.node);
        }
    }
    connection.close(Some(CloseReason::Unavailable)).await;
}

/// Serves a session that another node relays. It is never forwarded again.
pub(super) fn accept_session(node: &Arc<Node>, identity: DeviceIdentity, issuer_number: u32, stream: RelayStream) {
    let mut connection = Connection::from_node(node, stream);
    connection.issuer_number = issuer_number;
    if let Some(connection) = open_session(node, identity, connection) {
        restart_session(node.clone(), connection);
    }
}

/// Ends a session that has lost its leader, and routes the device's next one.
pub(crate) fn restart_session(node: Arc<Node>, mut connection: Box<Connection>) {
    let executor = node.executor.clone();
    let restart = async move {
        // Dropping a relayed stream resets it, and the relaying node then restarts the session.
        let Some(identity) = connection.direct_identity.clone() else { return };
        if let Ok(Ok(())) = timeout(RESTART_TIMEOUT, exchange_restarts(&mut connection.framed)).await {
            node.metrics.restarted_sessions.inc();
            route_session(node, identity, connection).await;
        }
    };
    executor.spawn(restart).detach();
}

/// Discards the rest of the previous session's input.
async fn exchange_restarts(framed: &mut SessionFrames) -> homestate_net::Result<()> {
    framed.queue(&Message::Restart)?;
    while !matches!(framed.receive_or_flush().await?, Some(Message::Restart)) {}
    Ok(())
}

/// Returns the connection if this node does not lead the household's shard.
fn open_session(node: &Arc<Node>, identity: DeviceIdentity, connection: Box<Connection>) -> Option<Box<Connection>> {
    let household = identity.household;
    let refusal = match node.check_serving(household.shard) {
        Ok(()) => node.storage.is_deleted(household).then_some(CloseReason::HouseholdDeleted),
        Err(_) => Some(CloseReason::Unavailable),
    };
    if refusal.is_some() && node.get_led_term(household.shard).is_some() {
        node.executor.spawn(connection.close(refusal)).detach();
        return None;
    }
    let command = Box::new(Command::OpenSession { principal: identity.principal, connection });
    let (is_overloaded, command) = match node.households.send_command(node, identity.household, command).err()? {
        SendError::NotLeader(command) => (false, command),
        SendError::Overloaded(command) => (true, command),
    };
    let Command::OpenSession { connection, .. } = *command else { unreachable!("the command is returned unchanged") };
    if is_overloaded {
        node.executor.spawn(connection.close(Some(node.refuse_for_overload()))).detach();
        return None;
    }
    Some(connection)
}

/// Copies whole frames in both directions until either side closes or the leader changes.
async fn relay_session(
    node: Arc<Node>,
    shard: ShardId,
    leader: Leader,
    mut device: Box<Connection>,
    mut upstream: Box<Connection>,
) {
    node.metrics.proxied_sessions.inc();
    let _count = GaugeGuard::new(&node.metrics.proxied_connections);
    let relay = poll_fn(|context| match poll_relay(context, &mut upstream.framed, &mut device.framed) {
        Poll::Ready(end) => Poll::Ready(end == RelayEnd::SourceFailed),
        Poll::Pending => {
            poll_relay(context, &mut device.framed, &mut upstream.framed).map(|end| end == RelayEnd::TargetFailed)
        }
    });
    let is_leader_lost = tokio::select! {
        biased;
        has_upstream_failed = relay => has_upstream_failed,
        () = wait_for_leader_change(&node, shard, leader) => true,
    };
    if is_leader_lost {
        restart_session(node.clone(), device);
    } else {
        node.executor.spawn(device.close(None)).detach();
        node.executor.spawn(upstream.close(None)).detach();
    }
}

#[derive(PartialEq)]
enum RelayEnd {
    SourceClosed,
    SourceFailed,
    TargetFailed,
}

/// Resolves when either side has closed or failed.
fn poll_relay(context: &mut Context<'_>, source: &mut SessionFrames, target: &mut SessionFrames) -> Poll<RelayEnd> {
    loop {
        let mut is_drained = false;
        while !is_drained && target.queued_bytes() < MAX_RELAY_BATCH_BYTES {
            match source.poll_receive_frame(context) {
                Poll::Ready(Ok(frame)) if target.queue_frame(&frame).is_ok() => {}
                Poll::Ready(Err(homestate_net::Error::Closed)) => return Poll::Ready(RelayEnd::SourceClosed),
                Poll::Ready(_) => return Poll::Ready(RelayEnd::SourceFailed),
                Poll::Pending => is_drained = true,
            }
        }
        if ready!(target.poll_flush(context)).is_err() {
            return Poll::Ready(RelayEnd::TargetFailed);
        }
        if is_drained {
            return Poll::Pending;
        }
    }
}
