//! Whether anything waits for the cloud connection.
//!
//! When a node fails, most of its devices are caught up and have nothing to send. They reconnect in
//! the background: later, with fewer attempts, and behind other handshakes. That leaves the nodes'
//! capacity to the few devices that have an action or a write.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use homestate_net::Priority;

use super::Context;

#[derive(Default)]
pub(super) struct PriorityTracker {
    /// Present while the device is in the background. Resolves when the store has something to send.
    pending_work: Option<BoxFuture<'static, ()>>,
}

impl PriorityTracker {
    pub fn get_priority(&self) -> Priority {
        if self.pending_work.is_some() { Priority::Background } else { Priority::Foreground }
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
        pending_work.await;
        self.enter_foreground();
    }
}

async fn wait_for_pending_work(context: Arc<Context>) {
    let (mut commits, mut action_changes) = (context.store.watch_commits(), context.store.watch_actions());
    // The next session reports a store that cannot be read.
    while !context.spawn_blocking(|context| context.store.has_pending_work().unwrap_or(true)).await {
        tokio::select! {
            _ = commits.changed() => {}
            _ = action_changes.changed() => {}
        }
    }
}
