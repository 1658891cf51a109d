//! Exponential backoff with jitter.
//!
//! Opening a connection, or even completing an empty exchange, does not reset it: see [`Backoff::record_session`].

use std::time::Duration;

use crate::{CloseReason, Error, RandomSource};

/// Short, and growing slowly, because the usual cause is an election that ends within half a second.
const INITIAL_DELAY: Duration = Duration::from_millis(25);
const GROWTH_FACTOR: f64 = 1.5;
/// A device in the background spreads its attempt over this many times the delay: 1 s at first.
const BACKGROUND_FACTOR: u32 = 40;
/// The least delay after nodes have shed the device's handshakes.
const OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// A session that lasts this long resets the backoff, even if it had nothing to exchange.
const STABLE_SESSION_DURATION: Duration = Duration::from_secs(10);

/// What a session has achieved.
#[derive(Clone, Copy, Debug, Default)]
pub struct SessionResult {
    /// One of the two sides durably has something that it lacked.
    pub has_made_progress: bool,
    /// Since the other side accepted the session.
    pub duration: Duration,
    /// The session ended while a caller waited for a reply.
    pub has_awaited_request: bool,
}

#[derive(Debug)]
pub struct Backoff {
    max_delay: Duration,
    next_delay: Duration,
    /// Where the delays start after a session. It grows with each unproductive session in a row.
    initial_delay: Duration,
    /// An unanswered request has shortened a delay since the last productive session.
    has_retried_request: bool,
}

impl Backoff {
    pub fn new(max_delay: Duration) -> Self {
        Self { max_delay, next_delay: INITIAL_DELAY, initial_delay: INITIAL_DELAY, has_retried_request: false }
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.max_delay);
    }

    /// Records the end of a session. One that only `has_synchronized` ends the delays of the outage
    /// before it, but not those of other unproductive sessions. A request that it left unanswered gets one prompt attempt.
    pub fn record_session(&mut self, result: SessionResult, has_synchronized: bool) {
        if result.has_made_progress || result.duration >= STABLE_SESSION_DURATION {
            self.reset();
        } else if has_synchronized {
            let is_retry_due = result.has_awaited_request && !std::mem::replace(&mut self.has_retried_request, true);
            self.next_delay = if is_retry_due { INITIAL_DELAY } else { self.initial_delay };
            self.initial_delay = self.initial_delay.mul_f64(GROWTH_FACTOR).min(self.max_delay);
        }
    }

    /// Reports whether no failure has been counted since the last productive session.
    pub fn is_initial(&self) -> bool {
        self.next_delay == INITIAL_DELAY
    }

    pub fn record_overload(&mut self) {
        self.next_delay = self.next_delay.max(OVERLOAD_DELAY);
    }

    /// Returns what a device in the background waits in addition to [`Self::take_delay`].
    pub fn draw_background_delay(&self, random: &dyn RandomSource) -> Duration {
        let limit = (self.next_delay * BACKGROUND_FACTOR).min(self.max_delay / 2);
        (2 * apply_jitter(limit, random)).saturating_sub(limit)
    }

    /// Returns how long to wait after `error`.
    pub fn take_delay(&mut self, error: &Error, random: &dyn RandomSource) -> Duration {
        let delay = if error.is_transient() { self.next_delay.min(self.max_delay) } else { self.max_delay };
        self.next_delay = delay.mul_f64(GROWTH_FACTOR);
        get_retry_after(error) + apply_jitter(delay, random)
    }
}

/// Returns the delay that the server asked for.
pub(super) fn get_retry_after(error: &Error) -> Duration {
    match error {
        Error::Closed(CloseReason::Overloaded { retry_after_ms }) => Duration::from_millis(*retry_after_ms),
        _ => Duration::ZERO,
    }
}

/// Returns a uniform duration between half of `duration` and all of it.
pub(super) fn apply_jitter(duration: Duration, random: &dyn RandomSource) -> Duration {
    duration.mul_f64(0.5 + (random.generate_u64() % 1024) as f64 / 2048.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SeededRandom;

    #[test]
    fn delays_grow_to_the_limit_with_jitter_and_respect_retry_after() {
        let (max_delay, random) = (Duration::from_secs(15), SeededRandom::new(1));
        let mut backoff = Backoff::new(max_delay);
        let delays: Vec<_> = (0..40).map(|_| backoff.take_delay(&CloseReason::Unavailable.into(), &random)).collect();
        assert!(delays[0] <= INITIAL_DELAY);
        assert!(delays[20..].iter().all(|delay| (max_delay / 2..=max_delay).contains(delay)));
        assert!(delays[20..].windows(2).any(|pair| pair[0] != pair[1]));
        backoff.reset();
        let delay = backoff.take_delay(&CloseReason::Overloaded { retry_after_ms: 700 }.into(), &random);
        assert!((700..=725).contains(&delay.as_millis()));
    }

    #[test]
    fn an_unanswered_request_shortens_one_delay_after_empty_sessions() {
        let (max_delay, random) = (Duration::from_secs(15), SeededRandom::new(1));
        let mut backoff = Backoff::new(max_delay);
        (0..30).for_each(|_| backoff.record_session(SessionResult::default(), true));
        for expected in [Duration::ZERO..=INITIAL_DELAY, max_delay / 2..=max_delay] {
            backoff.record_session(SessionResult { has_awaited_request: true, ..SessionResult::default() }, true);
            assert!(expected.contains(&backoff.take_delay(&CloseReason::Unavailable.into(), &random)));
        }
    }
}
