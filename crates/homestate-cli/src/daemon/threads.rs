//! Bounds the threads of the requests that wait for the store's locks, so that reads always get one.
//!
//! The runtime has 512 threads, and a request that waits for a lock occupies one of them.

use std::sync::Arc;

use homestate_api::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

const MAX_WRITE_COUNT: usize = 128;
const MAX_SEARCH_COUNT: usize = 16;
/// Of the other requests, during a long operation. They may also wait for the cloud, so at other times they have no limit.
const MAX_BLOCKED_COUNT: usize = 64;

#[derive(Clone)]
pub(super) struct ThreadLimits {
    writes: Arc<Semaphore>,
    searches: Arc<Semaphore>,
    blocked_requests: Arc<Semaphore>,
    /// For an import, a compaction or a verification, which may hold the locks for minutes.
    long_operations: Arc<Semaphore>,
    is_long_operation_running: watch::Sender<bool>,
}

impl Default for ThreadLimits {
    fn default() -> Self {
        let [writes, searches, blocked_requests, long_operations] =
            [MAX_WRITE_COUNT, MAX_SEARCH_COUNT, MAX_BLOCKED_COUNT, 1].map(Semaphore::new).map(Arc::new);
        Self {
            writes,
            searches,
            blocked_requests,
            long_operations,
            is_long_operation_running: watch::Sender::new(false),
        }
    }
}

/// The right to wait for the store's locks, until it is dropped.
#[derive(Default)]
pub(super) struct ThreadPermit {
    is_long_operation_running: Option<watch::Sender<bool>>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Drop for ThreadPermit {
    fn drop(&mut self) {
        self.is_long_operation_running.iter().for_each(|sender| _ = sender.send_replace(false));
    }
}

async fn acquire_from(semaphore: &Arc<Semaphore>) -> ThreadPermit {
    ThreadPermit { is_long_operation_running: None, _permit: semaphore.clone().acquire_owned().await.ok() }
}

impl ThreadLimits {
    pub async fn acquire_long_permit(&self) -> ThreadPermit {
        let mut permit = acquire_from(&self.long_operations).await;
        permit.is_long_operation_running.insert(self.is_long_operation_running.clone()).send_replace(true);
        permit
    }

    pub async fn acquire_permit(&self, request: &Request) -> ThreadPermit {
        use Request::*;
        match request {
            // None of these waits for a writer.
            Get(_) | List(_) | ListConflicts(_) | Changes(_) | FinishEffect(_) => ThreadPermit::default(),
            Put(_) | Delete(_) | Write(_) | DelegatedWrite(_) => acquire_from(&self.writes).await,
            Search(_) => acquire_from(&self.searches).await,
            Compact(_) | Verify(_) => self.acquire_long_permit().await,
            _ => {
                let mut receiver = self.is_long_operation_running.subscribe();
                tokio::select! {
                    biased;
                    _ = receiver.wait_for(|is_running| !is_running) => ThreadPermit::default(),
                    permit = acquire_from(&self.blocked_requests) => permit,
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use homestate_api::{Availability, find_operation};

    use super::*;

    /// Returns the permits that 1,000 requests get without waiting.
    fn acquire_permits(limits: &ThreadLimits, name: &str, body: &str) -> Vec<ThreadPermit> {
        let request = (find_operation(Availability::Device, name).unwrap().parse_body)(body.as_bytes()).unwrap();
        (0..1_000).filter_map(|_| limits.acquire_permit(&request).now_or_never()).collect()
    }

    #[test]
    fn requests_behind_an_import_leave_threads_for_reads() {
        let (limits, action) = (ThreadLimits::default(), r#"{"action": {"request_id": "trip", "kind": "book"}}"#);
        let import = limits.acquire_long_permit().now_or_never().unwrap();
        let permits =
            [("put", r#"{"key": "k"}"#), ("action/submit", action), ("compact", "{}"), ("get", r#"{"key": "k"}"#)]
                .map(|(name, body)| acquire_permits(&limits, name, body));
        assert_eq!(permits.each_ref().map(Vec::len), [MAX_WRITE_COUNT, MAX_BLOCKED_COUNT, 0, 1_000]);
        drop(import);
        assert_eq!(acquire_permits(&limits, "action/submit", action).len(), 1_000);
    }
}
