//! Tells the devices that wait for admission that the node is busy, not silent.
//!
//! Without it they open further connections and upload again, just when the node is overloaded.

use std::{pin::Pin, task::Context, time::Duration};

use futures::FutureExt;
use homestate_core::wire::{KEEPALIVE_INTERVAL_MS, Message};
use tokio::time::{Instant, Sleep, sleep_until};

use super::session::Session;
use crate::Node;

/// Shorter than a device's first probe. Most permits arrive sooner, and then nothing is sent.
const FIRST_DELAY: Duration = Duration::from_millis(40);
const INTERVAL: Duration = Duration::from_millis(KEEPALIVE_INTERVAL_MS);

/// Lasts as long as one request for a permit.
pub(super) struct Keepalives {
    start_time: Instant,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Keepalives {
    pub fn new() -> Self {
        Self { start_time: Instant::now() + FIRST_DELAY, timer: None }
    }

    /// Sends the keepalives that are due, and arranges a wake-up for the next.
    pub fn poll_sessions(&mut self, context: &mut Context<'_>, node: &Node, sessions: &mut [Session]) {
        // The permit is already granted, and arming a timer would wake another worker.
        if node.admission.get_waiter_count() == 0 {
            return;
        }
        let (now, mut next_time) = (Instant::now(), None);
        for session in sessions.iter_mut().filter(|session| session.may_wait_for_permit()) {
            let mut due_time =
                session.keepalive_time.map_or(self.start_time, |time| self.start_time.max(time + INTERVAL));
            if due_time <= now {
                session.queue_message(node, Message::build_keepalive());
                session.flush_output(context, node);
                (session.keepalive_time, due_time) = (Some(now), now + INTERVAL);
            }
            next_time = Some(next_time.map_or(due_time, |time| due_time.min(time)));
        }
        let Some(next_time) = next_time else { return };
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(next_time)));
        timer.as_mut().reset(next_time);
        if timer.poll_unpin(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
