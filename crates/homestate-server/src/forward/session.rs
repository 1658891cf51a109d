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

use homestate_consensus::Leader;
use homestate_core::{
    HouseholdId,
    wire::{CloseReason, Message},
};
use homestate_net::DeviceIdentity;
use tokio::time::timeout;

use super::{LeaderSearch, RelayStream, wait_for_leader_change};
use crate::{
    Node,
    admission::Charge,
    connection::{Connection, GaugeGuard, SessionFrames},
    household::{Command, SendError},
    upload_reader::ReservedFrame,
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
                node.executor
                    .spawn(relay_session(node.clone(), identity.household, leader, connection, upstream))
                    .detach();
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
        if let Ok(Ok(())) =
            timeout(RESTART_TIMEOUT, exchange_restarts(&node, identity.household, &mut connection)).await
        {
            node.metrics.restarted_sessions.inc();
            route_session(node, identity, connection).await;
        }
    };
    executor.spawn(restart).detach();
}

/// Discards the rest of the previous session's input.
async fn exchange_restarts(node: &Node, household: HouseholdId, device: &mut Connection) -> homestate_net::Result<()> {
    device.framed.queue(&Message::Restart)?;
    poll_fn(|context| {
        if device.reader.poll_revocation(context).is_ready() {
            return Poll::Ready(Err(homestate_net::Error::Closed));
        }
        let _ = device.framed.poll_flush(context)?;
        loop {
            let (frame, _) = ready!(poll_device_frame(context, node, household, device))?;
            if matches!(homestate_net::decode_frame(&frame)?, Message::Restart) {
                return Poll::Ready(Ok(()));
            }
        }
    })
    .await
}

fn poll_device_frame(
    context: &mut Context<'_>,
    node: &Node,
    household: HouseholdId,
    device: &mut Connection,
) -> Poll<homestate_net::Result<ReservedFrame>> {
    device.reader.poll_frame(context, &mut device.framed, &node.admission, &node.admission.relayed_uploads, household)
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
    household: HouseholdId,
    leader: Leader,
    mut device: Box<Connection>,
    mut upstream: Box<Connection>,
) {
    node.metrics.proxied_sessions.inc();
    let _count = GaugeGuard::new(&node.metrics.proxied_connections);
    // `charges` are those of the large frames in the output of `upstream`.
    let (mut charges, mut is_revoked) = (Vec::new(), false);
    let relay = poll_fn(|context| {
        is_revoked = device.reader.poll_revocation(context).is_ready();
        if is_revoked {
            return Poll::Ready(false);
        }
        let poll_download =
            |context: &mut Context<'_>| upstream.framed.poll_receive_frame(context).map_ok(|frame| (frame, None));
        if let Poll::Ready(end) = poll_relay(context, poll_download, &mut device.framed, &mut Vec::new()) {
            return Poll::Ready(end == RelayEnd::SourceFailed);
        }
        let poll_upload = |context: &mut Context<'_>| poll_device_frame(context, &node, household, &mut device);
        poll_relay(context, poll_upload, &mut upstream.framed, &mut charges).map(|end| end == RelayEnd::TargetFailed)
    });
    let is_leader_lost = tokio::select! {
        biased;
        has_upstream_failed = relay => has_upstream_failed,
        () = wait_for_leader_change(&node, household.shard, leader) => true,
    };
    if is_revoked {
        node.executor.spawn(device.close(Some(node.refuse_for_overload()))).detach();
    } else if is_leader_lost {
        restart_session(node.clone(), device);
    } else {
        node.executor.spawn(device.close(None)).detach();
        Box::pin(upstream.close(None)).await;
    }
}

#[derive(PartialEq)]
enum RelayEnd {
    SourceClosed,
    SourceFailed,
    TargetFailed,
}

/// Resolves when either side has closed or failed.
fn poll_relay(
    context: &mut Context<'_>,
    mut poll_source: impl FnMut(&mut Context<'_>) -> Poll<homestate_net::Result<ReservedFrame>>,
    target: &mut SessionFrames,
    charges: &mut Vec<Charge>,
) -> Poll<RelayEnd> {
    loop {
        let mut is_drained = false;
        while !is_drained && target.queued_bytes() < MAX_RELAY_BATCH_BYTES {
            match poll_source(context) {
                Poll::Ready(Ok((frame, charge))) if target.queue_frame(&frame).is_ok() => charges.extend(charge),
                Poll::Ready(Err(homestate_net::Error::Closed)) => return Poll::Ready(RelayEnd::SourceClosed),
                Poll::Ready(_) => return Poll::Ready(RelayEnd::SourceFailed),
                Poll::Pending => is_drained = true,
            }
        }
        if ready!(target.poll_flush(context)).is_err() {
            return Poll::Ready(RelayEnd::TargetFailed);
        }
        *charges = Vec::new();
        if is_drained {
            return Poll::Pending;
        }
    }
}
