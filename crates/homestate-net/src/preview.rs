//! Decides when an incomplete frame of a sync session yields a preview.
//!
//! It sets no timer: the clock is read only when a poll has left a large frame incomplete.

use std::time::Duration;

use bytes::Bytes;
use homestate_core::wire::resumption::{MIN_PREVIEWED_BYTES, PREVIEW_DELAY_MS, PREVIEW_INTERVAL_MS, build_preview};
use tokio::time::Instant;

/// The state for one frame.
#[derive(Debug, Default)]
pub(crate) struct Previewer {
    due_time: Option<Instant>,
    previewed_bytes: usize,
}

impl Previewer {
    /// Returns the encoded preview of the new bytes of `prefix`, if one is due or the stream `has_ended`.
    pub fn poll_preview(&mut self, prefix: &[u8], frame_bytes: usize, has_ended: bool) -> Option<Bytes> {
        if frame_bytes < MIN_PREVIEWED_BYTES || prefix.len() == self.previewed_bytes {
            return None;
        }
        let now = Instant::now();
        if now < *self.due_time.get_or_insert(now + Duration::from_millis(PREVIEW_DELAY_MS)) && !has_ended {
            return None;
        }
        let preview = postcard::to_stdvec(&build_preview(prefix, self.previewed_bytes)?).ok()?;
        (self.due_time, self.previewed_bytes) = (Some(now + Duration::from_millis(PREVIEW_INTERVAL_MS)), prefix.len());
        Some(preview.into())
    }
}
