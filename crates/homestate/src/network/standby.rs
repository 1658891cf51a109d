//! Connections that may replace a silent or proxied cloud session.
//!
//! A standby takes over once the cloud has welcomed it. Until then the old session keeps running,
//! and any answer on it cancels a hedge.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture, stream::FuturesUnordered};
use homestate_net::Priority;
use tokio::time::{Duration, Instant};

use super::{Context, backoff::apply_jitter, connect::connect_node, link::Link};
use crate::{Error, Exchange, Result};

const MAX_STANDBY_COUNT: usize = 2;
/// How long a proxied session waits before it moves to the leader, at most. A relay costs little,
/// so the moves wait until the failure that caused them is over.
const MOVE_DELAY: Duration = Duration::from_secs(20);

pub(super) struct Standbys<'a> {
    context: &'a Arc<Context>,
    pub attempts: FuturesUnordered<BoxFuture<'static, Result<Link>>>,
    /// The nodes to hedge to, in turn.
    addresses: Vec<String>,
    /// [`Link::input_count`] of the active session when the attempts started.
    input_count: u64,
    pub leader_hint: Option<String>,
    pub move_time: Option<Instant>,
    is_moving: bool,
    /// The last hedge began while nothing waited for it, so it may wait behind every other handshake.
    has_background_hedge: bool,
    /// The active session has caught up.
    pub is_synchronized: bool,
}

impl<'a> Standbys<'a> {
    pub fn new(context: &'a Arc<Context>, active_address: &str) -> Self {
        Self {
            context,
            attempts: FuturesUnordered::new(),
            addresses: list_hedge_addresses(context, active_address),
            input_count: 0,
            leader_hint: None,
            move_time: None,
            is_moving: false,
            has_background_hedge: false,
            is_synchronized: false,
        }
    }

    pub fn start_attempt(&mut self, address: String, active: &Link, is_moving: bool) {
        if self.attempts.len() >= MAX_STANDBY_COUNT {
            self.attempts.clear();
        }
        (self.input_count, self.is_moving) = (active.input_count, is_moving);
        // When a node fails, all its idle devices hedge within one heartbeat interval.
        let priority = if is_moving || self.is_synchronized && !active.has_pending_work() {
            Priority::Background
        } else if self.is_synchronized {
            Priority::Urgent
        } else {
            active.connection.liveness.priority
        };
        self.has_background_hedge = priority == Priority::Background && !is_moving && !active.has_pending_work();
        self.attempts.push(spawn_attempt(self.context, address, priority));
    }

    pub fn start_hedge(&mut self, active: &Link) {
        // The hinted leader may be the silent node behind the proxy.
        if self.addresses.len() > 2 && self.addresses.first() == self.leader_hint.as_ref() {
            self.addresses.rotate_left(1);
        }
        if let Some(address) = self.addresses.first().cloned() {
            self.addresses.rotate_left(1);
            self.start_attempt(address, active, false);
        }
    }

    pub fn schedule_move(&mut self, leader_address: String, active: &Link) {
        let delay = apply_jitter(MOVE_DELAY, &*self.context.options.random);
        let is_allowed = self.context.routing.lock().route.book.allows_hint(&leader_address);
        self.move_time = (leader_address != active.address && is_allowed).then(|| Instant::now() + delay);
        self.leader_hint = Some(leader_address);
    }

    pub fn start_move(&mut self, active: &Link) {
        let Some(address) = self.leader_hint.clone() else { return };
        self.schedule_move(address.clone(), active);
        if !active.is_awaiting_reply() && self.attempts.is_empty() {
            self.start_attempt(address, active, true);
        }
    }

    /// A hedge is needless once the active session receives a byte, and a move waits until it is idle.
    pub fn is_needless(&self, active: &Link) -> bool {
        if self.is_moving { active.is_awaiting_reply() } else { active.input_count != self.input_count }
    }

    /// Call it after each step. It also repeats a background hedge at once when work appears, because the silence has
    /// lasted so long that the next timeout may be seconds away.
    pub fn cancel_if_needless(&mut self, active: &Link) {
        if (!self.attempts.is_empty() || self.has_background_hedge) && self.is_needless(active) {
            self.attempts.clear();
            self.has_background_hedge = false;
        } else if self.has_background_hedge && active.has_pending_work() {
            self.addresses = list_hedge_addresses(self.context, &active.address);
            self.start_hedge(active);
        }
    }

    pub fn handle_failure(&mut self, error: &Error, active: &Link) {
        tracing::debug!(%error, "a standby connection failed");
        if std::mem::take(&mut self.is_moving) {
            // Behind a gateway, the nodes' own addresses may be unreachable.
            let hint = self.leader_hint.take();
            self.move_time = None;
            self.context.update_route(|route| route.book.record_session(&active.address, hint.as_deref()));
        }
    }
}

fn list_hedge_addresses(context: &Context, active_address: &str) -> Vec<String> {
    let mut addresses = context.list_addresses();
    addresses.sort_by_key(|address| address == active_address);
    addresses
}

/// The attempts are not polled while the active session waits for the step lock. An attempt that
/// was queued for that lock first would block it forever, so each runs as its own task.
fn spawn_attempt(context: &Arc<Context>, address: String, priority: Priority) -> BoxFuture<'static, Result<Link>> {
    let connect =
        connect_node(context.clone(), address, Exchange::for_standby_cloud(), priority, false, Default::default());
    let attempt = async move {
        let mut link = connect.await.map_err(|failure| failure.error)?;
        link.wait_for_welcome().await?;
        Ok(link)
    };
    context.tasks.spawn_attached(attempt).boxed()
}

#[cfg(test)]
mod tests {
    use homestate_net::{CertificateAuthority, DeviceIdentity};
    use tokio::{net::TcpListener, time::timeout};

    use super::*;
    use crate::{Device, DeviceId, HouseholdId, Options, Principal, Role, action::MemoryGuard};

    #[tokio::test]
    async fn an_attempt_makes_progress_without_being_polled() {
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let identity = DeviceIdentity { household: HouseholdId { shard: 0, suffix: 1 }, principal };
        let credentials =
            CertificateAuthority::generate().unwrap().issue_device_credentials(&identity, 1_800_000_000).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let device = Device::create(directory.path(), credentials, Vec::new(), options).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _attempt = spawn_attempt(&device.context, listener.local_addr().unwrap().to_string(), Priority::Foreground);
        assert!(timeout(Duration::from_secs(90), listener.accept()).await.is_ok());
    }
}
