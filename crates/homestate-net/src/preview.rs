//! Decides when an incomplete frame of a sync session yields a preview.
//!
//! It sets no timer: the clock is read only when a poll has left a large frame incomplete.

use std::time::Duration;

use bytes::Bytes;
use homestate_core::wire::{
    Message,
    resumption::{MIN_PREVIEWED_BYTES, PREVIEW_DELAY_MS, PREVIEW_INTERVAL_MS, build_preview},
};
use tokio::time::Instant;

/// The state for one frame.
#[derive(Debug, Default)]
pub struct Previewer {
    due_time: Option<Instant>,
    previewed_bytes: usize,
}

impl Previewer {
    /// Returns the encoded preview of the new bytes of `prefix`, if one is due or the stream `has_ended`.
    pub(crate) fn poll_preview(&mut self, prefix: &[u8], frame_bytes: usize, has_ended: bool) -> Option<Bytes> {
        if frame_bytes < MIN_PREVIEWED_BYTES {
            return None;
        }
        self.poll_with(prefix.len(), has_ended, |start| Some((build_preview(prefix, start)?, prefix.len())))
    }

    /// Returns the encoded preview if one is due. `build` gets the offset at which it starts, and also returns its end.
    pub fn poll_with(
        &mut self,
        received_bytes: usize,
        has_ended: bool,
        build: impl FnOnce(usize) -> Option<(Message, usize)>,
    ) -> Option<Bytes> {
        if received_bytes == self.previewed_bytes {
            return None;
        }
        let now = Instant::now();
        if now < *self.due_time.get_or_insert(now + Duration::from_millis(PREVIEW_DELAY_MS)) && !has_ended {
            return None;
        }
        let (preview, end) = build(self.previewed_bytes)?;
        let preview = postcard::to_stdvec(&preview).ok()?;
        (self.due_time, self.previewed_bytes) = (Some(now + Duration::from_millis(PREVIEW_INTERVAL_MS)), end);
        Some(preview.into())
    }
}
