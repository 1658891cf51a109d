//! Takes a device's session to its household's driver, on this node or through a relay.
//!
//! A device's connection outlives its leader: the node restarts the session on it and routes the
//! new one. So a leader change causes no TLS handshake.

use std::{
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use homestate_consensus::{Leader, ShardId};
use homestate_core::wire::{CloseReason, Message};
use homestate_net::{DeviceIdentity, decode_frame};
use tokio::time::{Instant, timeout};

use super::{LeaderSearch, RelayStream, wait_for_leader_change};
use crate::{
    Node,
    budgeted_frames::Frame,
    connection::{Connection, GaugeGuard},
    household::{Command, SendError},
};

/// Small frames are combined into one write up to this size.
const MAX_RELAY_BATCH_BYTES: usize = 64 << 10;
/// A device that has nothing to send delays its answer to a restart, by its backoff.
const RESTART_TIMEOUT: Duration = Duration::from_secs(20);

/// Waits out an election rather than closing, because a new connection costs the device three round trips.
pub(crate) async fn route_session(node: Arc<Node>, identity: DeviceIdentity, mut connection: Box<Connection>) {
    let shard = identity.household.shard;
    let _ = connection.framed.queue(&Message::Addresses(node.public_addresses.get_address_list(identity.household)));
    let mut search = LeaderSearch::new(&node, shard);
    while let Ok(leader) = search.find_next().await {
        let trust = node.trust.get_device_trust();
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
                if let Some(address) = node.public_addresses.get_public_address(leader.node) {
                    let _ = connection.framed.queue(&Message::LeaderHint { address });
                }
                let upstream = Connection::from_node(&node, upstream, connection.issuer_number);
                // A task of its own holds only the relay's state for the life of the connection.
                node.executor.spawn(relay_session(node.clone(), shard, leader, connection, upstream)).detach();
                return;
            }
            node.http_forwarder.port_probes.start_probe(&node, leader.node);
        }
    }
    connection.close(Some(CloseReason::NotEvaluated)).await;
}

/// Serves a session that another node relays. It is never forwarded again.
pub(super) fn accept_session(node: &Arc<Node>, identity: DeviceIdentity, issuer_number: u32, stream: RelayStream) {
    if let Some(connection) = open_session(node, identity, Connection::from_node(node, stream, issuer_number)) {
        restart_session(node.clone(), connection);
    }
}

/// Ends a session that has lost its leader, and routes the device's next one.
pub(crate) fn restart_session(node: Arc<Node>, mut connection: Box<Connection>) {
    let executor = node.executor.clone();
    let restart = async move {
        // Dropping a relayed stream resets it, and the relaying node then restarts the session.
        let Some(identity) = connection.get_direct_identity().cloned() else { return };
        let delay = if connection.has_heartbeats() {
            Duration::ZERO
        } else {
            node.session_forwarder.restart_pacer.reserve_restart(Instant::now())
        };
        match timeout(delay + RESTART_TIMEOUT, connection.exchange_restarts(delay)).await {
            Ok(Ok(true)) => {
                node.metrics.restarted_sessions.inc();
                route_session(node, identity, connection).await;
            }
            Ok(Ok(false)) => connection.close(Some(node.admission.draw_eviction_reason())).await,
            Ok(Err(_)) | Err(_) => {}
        }
    };
    executor.spawn(restart).detach();
}

/// Returns the connection if this node does not lead the household's shard.
fn open_session(node: &Arc<Node>, identity: DeviceIdentity, connection: Box<Connection>) -> Option<Box<Connection>> {
    let household = identity.household;
    let refusal = match node.check_serving(household.shard) {
        Ok(()) if node.is_drill() => Some(CloseReason::Unavailable),
        Ok(()) => node.storage.is_deleted(household).then_some(CloseReason::HouseholdDeleted),
        Err(_) if node.awaits_restore() => Some(CloseReason::UnknownHousehold),
        Err(_) => Some(CloseReason::NotEvaluated),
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
    let relay = poll_fn(|context| {
        if device.poll_eviction(context).is_ready() {
            return Poll::Ready(RelayEnd::Evicted);
        }
        match poll_relay(context, &mut upstream, &mut device) {
            Poll::Ready(CopyEnd::SourceAborted) => Poll::Ready(RelayEnd::Aborted),
            Poll::Ready(CopyEnd::SourceFailed) => Poll::Ready(RelayEnd::LeaderLost),
            Poll::Ready(CopyEnd::SourceClosed | CopyEnd::TargetFailed) => Poll::Ready(RelayEnd::Closed),
            Poll::Pending => poll_relay(context, &mut device, &mut upstream)
                .map(|end| if end == CopyEnd::TargetFailed { RelayEnd::LeaderLost } else { RelayEnd::Closed }),
        }
    });
    let end = tokio::select! {
        biased;
        end = relay => end,
        () = wait_for_leader_change(&node, shard, leader) => RelayEnd::LeaderLost,
    };
    let reason = match end {
        RelayEnd::LeaderLost => return restart_session(node.clone(), device),
        RelayEnd::Aborted => return,
        RelayEnd::Evicted => Some(node.admission.draw_eviction_reason()),
        RelayEnd::Closed => None,
    };
    node.executor.spawn(device.close(reason)).detach();
    node.executor.spawn(upstream.close(None)).detach();
}

enum RelayEnd {
    Closed,
    /// The leader has found that the device does not answer.
    Aborted,
    Evicted,
    LeaderLost,
}

#[derive(PartialEq)]
enum CopyEnd {
    SourceClosed,
    SourceAborted,
    SourceFailed,
    TargetFailed,
}

/// Resolves when either side has closed or failed.
fn poll_relay(context: &mut Context<'_>, source: &mut Connection, target: &mut Connection) -> Poll<CopyEnd> {
    loop {
        let mut is_drained = false;
        while !is_drained && target.framed.get_queued_bytes() < MAX_RELAY_BATCH_BYTES {
            match source.poll_receive_frame(context) {
                Poll::Ready(Ok(frame)) => {
                    // A heartbeat is only its variant's index.
                    let is_heartbeat = matches!(&frame, Frame::Resident(body) if body.len() == 1 && matches!(decode_frame(body), Ok(Message::Heartbeat)));
                    if target.framed.queue_frame(frame).is_err() {
                        return Poll::Ready(CopyEnd::SourceFailed);
                    }
                    if !is_heartbeat {
                        target.record_activity();
                    }
                }
                Poll::Ready(Err(homestate_net::Error::Closed)) => return Poll::Ready(CopyEnd::SourceClosed),
                Poll::Ready(Err(homestate_net::Error::Io(error)))
                    if error.kind() == io::ErrorKind::ConnectionAborted =>
                {
                    return Poll::Ready(CopyEnd::SourceAborted);
                }
                Poll::Ready(_) => return Poll::Ready(CopyEnd::SourceFailed),
                Poll::Pending => is_drained = true,
            }
        }
        if ready!(target.framed.poll_flush(context)).is_err() {
            return Poll::Ready(CopyEnd::TargetFailed);
        }
        if is_drained {
            return Poll::Pending;
        }
    }
}
