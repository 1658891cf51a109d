//! Keeps a delayed [`contract::Request::Settle`] of a lost holder from undoing its write-off.
//!
//! It waits for the answer to a ping, which proves that the holder runs after the write-off. So do the session's later
//! requests, which may need that money.

use homestate_core::{
    Result, contract,
    request::Request,
    wire::{CloseReason, Message},
};

use super::{overlay::Overlay, session::Session};

pub(super) const PING_ID: u64 = u64::MAX;
/// A session that exceeds either bound is closed. A running device's pong precedes all but its buffered requests.
const MAX_POSTPONED_COUNT: usize = 4096;
const MAX_POSTPONED_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct PostponedRequest {
    id: u64,
    request: Request,
    postponed_at_ms: i64,
    /// The encoded size of this request and the earlier ones.
    total_bytes: usize,
}

impl Session {
    /// Reports whether `request` must be passed to [`Self::postpone_request`].
    pub fn must_postpone(&self, overlay: &mut Overlay<'_>, request: &Request) -> Result<bool> {
        match request {
            _ if !self.postponed_requests.is_empty() => Ok(true),
            Request::Contract(contract::Request::Settle { holder, .. }) => {
                contract::has_revertible_write_off(overlay, *holder)
            }
            _ => Ok(false),
        }
    }

    pub fn postpone_request(&mut self, id: u64, request: Request, now_ms: i64) -> Result<()> {
        if self.postponed_requests.is_empty() {
            self.push_reply(Message::Ping { id: PING_ID });
        }
        let byte_count = postcard::serialize_with_flavor(&request, postcard::ser_flavors::Size::default())?;
        let earlier_bytes = self.postponed_requests.back().map_or(0, |last| last.total_bytes);
        if self.postponed_requests.len() >= MAX_POSTPONED_COUNT || earlier_bytes >= MAX_POSTPONED_BYTES {
            self.postponed_requests.clear();
            self.close(CloseReason::Unavailable);
        } else {
            let total_bytes = earlier_bytes + byte_count;
            self.postponed_requests.push_back(PostponedRequest { id, request, postponed_at_ms: now_ms, total_bytes });
        }
        Ok(())
    }

    /// Returns the oldest postponed request with its id. The wait counts toward the age of a submission.
    pub fn take_postponed_request(&mut self, now_ms: i64) -> Option<(u64, Request)> {
        let PostponedRequest { id, mut request, postponed_at_ms, .. } = self.postponed_requests.pop_front()?;
        // `Self::record_request` dates those that `Hello` has announced.
        if let (0, Request::Contract(contract::Request::Submit { attempt, .. })) =
            (self.awaited_request_count, &mut request)
        {
            attempt.age_ms = attempt.age_ms.saturating_add(now_ms.saturating_sub(postponed_at_ms).max(0));
        }
        Some((id, request))
    }
}
