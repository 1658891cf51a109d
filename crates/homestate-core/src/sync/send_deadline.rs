//! The limit on how long a submission waits on its device. Until it leaves, the device can still withdraw and refuse it.

use std::sync::{Arc, OnceLock};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Resolution {
    /// A session may have sent the submission.
    Released,
    Withdrawn,
}

/// Shared by the submitter and every session that queues the submission. The first release or withdrawal is final.
#[derive(Clone, Debug)]
pub struct SendDeadline {
    uptime_ms: u64,
    resolution: Arc<OnceLock<Resolution>>,
}

impl SendDeadline {
    pub fn new(uptime_ms: u64) -> Self {
        Self { uptime_ms, resolution: Arc::default() }
    }

    /// Makes this copy of the deadline due.
    pub fn expire_now(&mut self) {
        self.uptime_ms = 0;
    }

    /// Returns the deadline, unless the submission was released or withdrawn.
    pub fn get_pending_uptime_ms(&self) -> Option<u64> {
        self.resolution.get().is_none().then_some(self.uptime_ms)
    }

    /// Returns whether the submission may be sent.
    pub fn release_submission(&self) -> bool {
        *self.resolution.get_or_init(|| Resolution::Released) == Resolution::Released
    }

    /// Returns whether no session has sent the submission, or ever will.
    pub fn withdraw_submission(&self) -> bool {
        *self.resolution.get_or_init(|| Resolution::Withdrawn) == Resolution::Withdrawn
    }
}
