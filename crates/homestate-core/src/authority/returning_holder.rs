//! Keeps a delayed [`contract::Request::Settle`] of a lost holder from undoing its write-off.
//!
//! It waits for the answer to a ping, which proves that the holder runs after the write-off. So do the session's later
//! requests, which may need that money.

use super::{overlay::Overlay, session::Session};
use crate::{Result, contract, request::Request, wire::Message};

pub(super) const PING_ID: u64 = u64::MAX;
/// Beyond either bound the requests are evaluated without the answer, because one round takes them all.
const MAX_POSTPONED_COUNT: usize = 32;
const MAX_POSTPONED_BYTES: usize = 256 << 10;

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

    /// Returns whether the postponed requests are within their bounds.
    pub fn postpone_request(&mut self, id: u64, request: Request, now_ms: i64) -> Result<bool> {
        if self.postponed_requests.is_empty() {
            self.push_reply(Message::Ping { id: PING_ID });
        }
        self.postponed_requests.push((id, request, now_ms));
        let size = postcard::ser_flavors::Size::default();
        Ok(self.postponed_requests.len() <= MAX_POSTPONED_COUNT
            && postcard::serialize_with_flavor(&self.postponed_requests, size)? <= MAX_POSTPONED_BYTES)
    }

    /// Returns the oldest postponed request with its id. The wait counts toward the age of a submission.
    pub fn take_postponed_request(&mut self, now_ms: i64) -> Option<(u64, Request)> {
        let (id, mut request, postponed_at_ms) =
            (!self.postponed_requests.is_empty()).then(|| self.postponed_requests.remove(0))?;
        // `Self::record_request` dates those that `Hello` has announced.
        if let (0, Request::Contract(contract::Request::Submit { attempt, .. })) =
            (self.awaited_request_count, &mut request)
        {
            attempt.age_ms = attempt.age_ms.saturating_add(now_ms.saturating_sub(postponed_at_ms).max(0));
        }
        Some((id, request))
    }
}
