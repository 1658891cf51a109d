//! Tells a handler or a backup step whether its client may still be waiting for it.
//!
//! A node that resumes from a pause continues its steps, and as an only voter it confirms them itself. Meanwhile the
//! operator may have repeated the command on other nodes. That takes longer than the lease, because a shard restore first
//! waits [`ATTEMPT_TIMEOUT`] for the status of every node.

use std::sync::Arc;

use parking_lot::Mutex;

use super::client::ATTEMPT_TIMEOUT;
use crate::archive::LeaseExpiry;

tokio::task_local! {
    static CURRENT_LEASE: ClientLease;
}

/// It expires [`ATTEMPT_TIMEOUT`] after the arrival of the client's last request. Clones share the expiry.
#[derive(Clone)]
pub(crate) struct ClientLease(Arc<Mutex<LeaseExpiry>>);

impl ClientLease {
    pub fn start() -> Self {
        Self(Arc::new(Mutex::new(LeaseExpiry::compute_from_now(ATTEMPT_TIMEOUT))))
    }

    /// Returns the lease of the enclosing [`Self::run_future`], or else a new one.
    pub fn get_current() -> Self {
        CURRENT_LEASE.try_with(Self::clone).unwrap_or_else(|_| Self::start())
    }

    pub fn run_future<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        CURRENT_LEASE.scope(self, future)
    }

    /// Takes the expiry of `later`, which belongs to another request of the same client.
    pub fn renew_from(&self, later: &Self) {
        let expiry = *later.0.lock();
        *self.0.lock() = expiry;
    }

    pub fn has_expired(&self) -> bool {
        self.0.lock().has_passed()
    }
}
