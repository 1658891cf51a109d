//! Decides when a silent connection is probed, hedged and abandoned.
//!
//! Silence counts only while the other side owes an answer, and after the time that the bytes sent
//! may need on a slow link. The first alarm sends a ping, because a busy node answers it and a paused
//! one does not; only then does a second connection start. Each false alarm doubles the delays, so
//! that an overloaded cluster or a slow link does not cause a storm of handshakes.

use homestate_net::Priority;
use tokio::time::{Duration, Instant};

const BASE_DELAY: Duration = Duration::from_millis(100);
/// Longer than an election, so that devices in the background do not hedge during one.
const BACKGROUND_DELAY: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// A link is assumed to carry at least TCP's initial window in each round trip.
const BYTES_PER_ROUND_TRIP: f64 = 16_384.0;
/// A busy node admits a larger upload only in its turn, and reads nothing behind it meanwhile.
const BULK_BYTES: usize = 16 << 10;
const BULK_ADMISSION_DELAY: Duration = Duration::from_secs(2);
const MIN_ROUND_TRIP: Duration = Duration::from_millis(5);
const MAX_DELAY_FACTOR: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Alarm {
    Probe,
    Hedge,
    Abandon,
}

#[derive(Debug)]
pub(super) struct Liveness {
    round_trip: Duration,
    keepalive_interval: Duration,
    pub delay_factor: u32,
    pub priority: Priority,
    is_awaiting_reply: bool,
    /// The later of the last input and the start of the wait.
    silent_since: Instant,
    /// When the bytes sent so far should have arrived.
    upload_end: Instant,
    /// The alarms since `silent_since`.
    alarm_count: u32,
}

impl Liveness {
    pub fn new(round_trip: Duration, keepalive_interval: Duration, now: Instant) -> Self {
        let round_trip = round_trip.max(MIN_ROUND_TRIP);
        Self {
            round_trip,
            keepalive_interval,
            delay_factor: 1,
            priority: Priority::Foreground,
            is_awaiting_reply: true,
            silent_since: now,
            upload_end: now,
            alarm_count: 0,
        }
    }

    /// Awaits the first answer of a new session on the same connection.
    pub fn restart(&mut self, now: Instant) {
        *self = Self { delay_factor: self.delay_factor, ..Self::new(self.round_trip, self.keepalive_interval, now) };
    }

    pub fn record_input(&mut self, now: Instant) {
        if self.alarm_count > 0 {
            self.double_delays();
        }
        (self.silent_since, self.alarm_count) = (now, 0);
    }

    /// A full socket has accepted more bytes, so the other side is reading.
    pub fn record_output(&mut self, now: Instant) {
        self.silent_since = now;
    }

    pub fn record_upload_acknowledged(&mut self, now: Instant) {
        self.upload_end = self.upload_end.min(now);
    }

    pub fn double_delays(&mut self) {
        self.delay_factor = (self.delay_factor * 2).min(MAX_DELAY_FACTOR);
    }

    pub fn record_step(&mut self, sent_bytes: usize, is_awaiting_reply: bool, now: Instant) {
        if !is_awaiting_reply {
            (self.upload_end, self.delay_factor) = (now, 1);
        } else if !self.is_awaiting_reply {
            self.silent_since = now;
        }
        self.is_awaiting_reply = is_awaiting_reply;
        if sent_bytes > BULK_BYTES {
            self.upload_end = self.upload_end.max(now + BULK_ADMISSION_DELAY);
        }
        if sent_bytes as f64 > BYTES_PER_ROUND_TRIP / 4.0 {
            self.upload_end =
                self.upload_end.max(now) + self.round_trip.mul_f64(sent_bytes as f64 / BYTES_PER_ROUND_TRIP);
        }
    }

    /// Returns the next alarm and its time.
    pub fn get_alarm(&self) -> (Instant, Alarm) {
        if !self.is_awaiting_reply {
            return (self.silent_since + self.keepalive_interval, Alarm::Probe);
        }
        let start = self.silent_since.max(self.upload_end);
        let base_delay = if self.priority == Priority::Background { BACKGROUND_DELAY } else { BASE_DELAY };
        let interval = (base_delay + self.round_trip + self.round_trip / 4) * self.delay_factor;
        // The alarms are 1, 2, 4, 7, 11... intervals after the start.
        let delay = interval * (1 + self.alarm_count * (self.alarm_count + 1) / 2);
        let timeout = SILENCE_TIMEOUT.max(interval * 4);
        match self.alarm_count {
            _ if delay >= timeout => (start + timeout, Alarm::Abandon),
            0 => (start + delay, Alarm::Probe),
            _ => (start + delay, Alarm::Hedge),
        }
    }

    pub fn acknowledge_alarm(&mut self, now: Instant) {
        if self.is_awaiting_reply {
            self.alarm_count += 1;
        } else {
            self.silent_since = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_is_probed_then_hedged_then_abandoned() {
        let (start, keepalive_interval) = (Instant::now(), Duration::from_secs(60));
        let mut liveness = Liveness::new(Duration::from_millis(40), keepalive_interval, start);
        assert_eq!(liveness.get_alarm(), (start + Duration::from_millis(150), Alarm::Probe));
        liveness.acknowledge_alarm(start);
        assert_eq!(liveness.get_alarm(), (start + Duration::from_millis(300), Alarm::Hedge));
        (0..20).for_each(|_| liveness.acknowledge_alarm(start));
        assert_eq!(liveness.get_alarm(), (start + SILENCE_TIMEOUT, Alarm::Abandon));

        liveness.record_input(start);
        liveness.record_step(10 * 16_384, true, start);
        assert_eq!(liveness.get_alarm(), (start + Duration::from_millis(2000 + 400 + 2 * 150), Alarm::Probe));
        liveness.record_step(0, false, start);
        assert_eq!(liveness.get_alarm(), (start + keepalive_interval, Alarm::Probe));
    }
}
