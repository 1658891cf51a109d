//! Takes a device's session to its household's driver, on this node or through a relay.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, ready},
};

use homestate_consensus::{Leader, ShardId};
use homestate_core::wire::{CloseReason, Message};
use homestate_net::{DeviceIdentity, Framed};

use super::{LeaderSearch, Preamble, connect_to_node, wait_for_leader_change};
use crate::{
    Node,
    connection::{Connection, GaugeGuard, Stream},
    household::{Command, SendError},
};

/// Small frames are combined into one write up to this size.
const MAX_RELAY_BATCH_BYTES: usize = 64 << 10;

/// Waits out an election rather than closing, because a new connection costs the device three round trips.
pub(crate) async fn route_session(node: Arc<Node>, identity: DeviceIdentity, mut connection: Box<Connection>) {
    let shard = identity.household.shard;
    let mut search = LeaderSearch::new(&node, shard);
    while let Ok(leader) = search.find_next().await {
        if leader.node == node.get_id() {
            let Some(returned) = open_session(&node, identity.clone(), connection) else { return };
            connection = returned;
        } else if let Some(address) = node.get_forward_address(leader.node) {
            let preamble = Preamble::Session(identity.clone());
            let upstream = tokio::select! {
                result = connect_to_node(&node.proxy_connector, &address, &preamble) => result.ok().flatten(),
                () = wait_for_leader_change(&node, shard, leader) => None,
            };
            if let Some(upstream) = upstream {
                let _ = connection.framed.queue(&Message::LeaderHint { address });
                let upstream = Connection::from_node(&node, upstream);
                // A task of its own holds only the relay's state for the life of the connection.
                tokio::spawn(relay_session(node.clone(), shard, leader, connection, upstream));
                return;
            }
        }
    }
    connection.close(Some(CloseReason::Unavailable)).await;
}

/// Serves a session that another node relays. It is never forwarded again.
pub(super) async fn accept_session(node: Arc<Node>, identity: DeviceIdentity, framed: Framed<Stream>) {
    if let Some(connection) = open_session(&node, identity, Connection::from_node(&node, framed)) {
        connection.close(Some(CloseReason::Unavailable)).await;
    }
}

/// Returns the connection if this node does not lead the household's shard.
fn open_session(node: &Arc<Node>, identity: DeviceIdentity, connection: Box<Connection>) -> Option<Box<Connection>> {
    let command = Box::new(Command::OpenSession { principal: identity.principal, connection });
    let (is_overloaded, command) = match node.households.send_command(node, identity.household, command).err()? {
        SendError::NotLeader(command) => (false, command),
        SendError::Overloaded(command) => (true, command),
    };
    let Command::OpenSession { connection, .. } = *command else { unreachable!("the command is returned unchanged") };
    if is_overloaded {
        tokio::spawn(connection.close(Some(node.refuse_for_overload())));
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
        let download = poll_relay(context, &mut upstream.framed, &mut device.framed);
        if download.is_ready() { download } else { poll_relay(context, &mut device.framed, &mut upstream.framed) }
    });
    tokio::select! {
        biased;
        () = relay => {}
        () = wait_for_leader_change(&node, shard, leader) => {
            return drop(tokio::spawn(device.close_with_hint(node.clone(), shard, leader.term + 1)));
        }
    }
    tokio::spawn(device.close(None));
    tokio::spawn(upstream.close(None));
}

/// Resolves when either side has closed or failed.
fn poll_relay(context: &mut Context<'_>, source: &mut Framed<Stream>, target: &mut Framed<Stream>) -> Poll<()> {
    loop {
        let mut is_drained = false;
        while !is_drained && target.queued_bytes() < MAX_RELAY_BATCH_BYTES {
            match source.poll_receive_frame(context) {
                Poll::Ready(Ok(frame)) if target.queue_frame(&frame).is_ok() => {}
                Poll::Ready(_) => return Poll::Ready(()),
                Poll::Pending => is_drained = true,
            }
        }
        if ready!(target.poll_flush(context)).is_err() {
            return Poll::Ready(());
        }
        if is_drained {
            return Poll::Pending;
        }
    }
}
