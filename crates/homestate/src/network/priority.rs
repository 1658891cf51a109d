//! Whether anything waits for the cloud connection.
//!
//! When a node fails, most of its devices are caught up and have nothing to send. They reconnect in
//! the background: later, with fewer attempts, and behind other handshakes. That leaves the nodes'
//! capacity to the few devices that have an action or a write. For a short time those also precede the devices
//! that return from an outage with a backlog.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use homestate_net::Priority;
use tokio::time::{Duration, Instant};

use super::Context;

/// For this long after it was last caught up, a device that has something to send is [`Priority::Urgent`].
pub const URGENT_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct PriorityTracker {
    /// Present while the device is in the background. Resolves when the store has something to send, with whether it had
    /// nothing before.
    pending_work: Option<BoxFuture<'static, bool>>,
    caught_up_time: Option<Instant>,
}

impl PriorityTracker {
    pub fn get_priority(&self) -> Priority {
        if self.pending_work.is_some() {
            Priority::Background
        } else if self.caught_up_time.is_some_and(|time| time.elapsed() < URGENT_DURATION) {
            Priority::Urgent
        } else {
            Priority::Foreground
        }
    }

    /// Call it when a session that had caught up ends.
    pub fn record_caught_up(&mut self) {
        self.caught_up_time = Some(Instant::now());
    }

    pub fn enter_foreground(&mut self) {
        self.pending_work = None;
    }

    pub fn enter_background(&mut self, context: &Arc<Context>) {
        self.pending_work = Some(wait_for_pending_work(context.clone()).boxed());
    }

    /// Resolves when pending work moves the device to the foreground. It is cancel safe.
    pub async fn wait_for_promotion(&mut self) {
        let Some(pending_work) = &mut self.pending_work else { return std::future::pending().await };
        if pending_work.await {
            self.record_caught_up();
        }
        self.enter_foreground();
    }
}

async fn wait_for_pending_work(context: Arc<Context>) -> bool {
    let mut was_idle = false;
    let (mut commits, mut action_changes) = (context.store.watch_commits(), context.store.watch_actions());
    // The next session reports a store that cannot be read.
    while !context.spawn_blocking(|context| context.store.has_pending_work().unwrap_or(true)).await {
        was_idle = true;
        tokio::select! {
            _ = commits.changed() => {}
            _ = action_changes.changed() => {}
        }
    }
    was_idle
}
