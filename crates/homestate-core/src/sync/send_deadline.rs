//! The limit on how long a submission waits on its device. Until it leaves, the device can still withdraw and refuse it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;

use super::uploader::MAX_BUFFERED_BYTES;
use crate::{
    Result,
    wire::{Fragment, FragmentKind, Message, packing::pack_message},
};

/// A submission leaves behind what the link carries in this time and two round trips.
const MAX_BUFFERED_MS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Resolution {
    /// A session sends the submission once its release is durable.
    Released,
    /// A session may have sent the submission.
    Confirmed,
    Withdrawn,
}

/// Shared by the submitter and every session that queues the submission. A confirmed release and a withdrawal are final.
#[derive(Clone, Debug)]
pub struct SendDeadline {
    uptime_ms: u64,
    resolution: Arc<Mutex<Option<Resolution>>>,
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
        self.lock_resolution().is_none().then_some(self.uptime_ms)
    }

    pub fn is_released(&self) -> bool {
        matches!(*self.lock_resolution(), Some(Resolution::Released | Resolution::Confirmed))
    }

    pub fn is_final(&self) -> bool {
        matches!(*self.lock_resolution(), Some(Resolution::Confirmed | Resolution::Withdrawn))
    }

    /// Returns whether the submission may be sent after [`Self::confirm_release`].
    pub fn release_submission(&self) -> bool {
        *self.lock_resolution().get_or_insert(Resolution::Released) != Resolution::Withdrawn
    }

    /// Makes a release final.
    pub fn confirm_release(&self) {
        if let Some(resolution @ Resolution::Released) = &mut *self.lock_resolution() {
            *resolution = Resolution::Confirmed;
        }
    }

    /// Makes the deadline pending again, unless it is final.
    pub fn revert_release(&self) {
        self.lock_resolution().take_if(|resolution| *resolution == Resolution::Released);
    }

    /// Returns whether no session has sent the submission, or ever will.
    pub fn withdraw_submission(&self) -> bool {
        *self.lock_resolution().get_or_insert(Resolution::Withdrawn) == Resolution::Withdrawn
    }

    fn lock_resolution(&self) -> MutexGuard<'_, Option<Resolution>> {
        self.resolution.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Splits off the last byte of a large submission. Without it the gate decides nothing, so the submission can be
/// withdrawn until the cloud has acknowledged the first fragment.
pub(super) fn split_submission(message: Message) -> Result<[Message; 2]> {
    let mut bytes = Bytes::from(postcard::to_stdvec(&pack_message(message))?);
    let last_byte = bytes.split_off(bytes.len() - 1);
    let last_offset = bytes.len() as u32;
    Ok([(0, bytes, 1), (last_offset, last_byte, 0)].map(|(offset, bytes, remaining_bytes)| {
        Message::Fragment(Fragment {
            kind: FragmentKind::Windowed { remaining_bytes, prefix_hash: None },
            offset,
            bytes,
        })
    }))
}

/// Bounds the unconfirmed bytes behind which a session releases a submission with a [`SendDeadline`].
#[derive(Debug, Default)]
pub(super) struct ReleaseWindow {
    /// By the id of each unanswered submission: the time of its release, and the unconfirmed bytes including its own.
    releases: BTreeMap<u64, (u64, u64)>,
    measured_bytes: u64,
    /// The last request that was queued before the measurement. The link may have slowed before a later one.
    last_queued_id: u64,
}

impl ReleaseWindow {
    pub fn get_max_bytes(&self, id: u64) -> u64 {
        let measured_bytes = if id <= self.last_queued_id { self.measured_bytes } else { 0 };
        measured_bytes.max(MAX_BUFFERED_BYTES as u64)
    }

    pub fn record_release(&mut self, id: u64, now_ms: u64, unconfirmed_bytes: u64) {
        self.releases.insert(id, (now_ms, unconfirmed_bytes));
    }

    pub fn record_response(&mut self, id: u64, now_ms: u64, round_trip_ms: u64, last_queued_id: u64) {
        let Some((released_at_ms, byte_count)) = self.releases.remove(&id) else { return };
        let interval_ms = round_trip_ms.saturating_mul(2).saturating_add(MAX_BUFFERED_MS);
        let interval_bytes = byte_count.saturating_mul(interval_ms) / now_ms.saturating_sub(released_at_ms).max(1);
        // A short burst may exceed the sustained throughput.
        self.measured_bytes = interval_bytes.min(MAX_BUFFERED_BYTES as u64 + 2 * byte_count);
        self.last_queued_id = last_queued_id;
    }
}
