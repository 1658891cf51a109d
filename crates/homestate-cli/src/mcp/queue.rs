//! The order in which concurrent tool calls run.
//!
//! The model wrote a call without the result of any read that was unanswered when the call arrived. So such a read
//! runs after that call. Otherwise calls run in order of arrival.

use std::collections::BTreeSet;

use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    is_read: bool,
    sequence: u64,
}

/// The calls that have arrived and not ended.
#[derive(Clone, Default)]
pub struct CallQueue(watch::Sender<BTreeSet<Position>>);

/// Leaves the queue when it is dropped.
pub struct QueuedCall {
    queue: CallQueue,
    position: Position,
}

/// The error of a read that has recorded nothing and must be repeated, because another call has arrived.
#[derive(Debug)]
pub struct Preempted;

impl std::fmt::Display for Preempted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("another call precedes the read")
    }
}

impl CallQueue {
    pub fn add_call(&self, tool_name: &str, sequence: u64) -> QueuedCall {
        let position = Position { is_read: matches!(tool_name, "recall" | "search" | "list_conflicts"), sequence };
        self.0.send_modify(|positions| _ = positions.insert(position));
        QueuedCall { queue: self.clone(), position }
    }

    pub fn has_only_reads(&self) -> bool {
        self.0.borrow().first().is_none_or(|first| first.is_read)
    }
}

impl QueuedCall {
    pub async fn wait_until_first(&self) {
        let mut positions = self.queue.0.subscribe();
        let _ = positions.wait_for(|positions| positions.first() == Some(&self.position)).await;
    }
}

impl Drop for QueuedCall {
    fn drop(&mut self) {
        self.queue.0.send_modify(|positions| _ = positions.remove(&self.position));
    }
}
