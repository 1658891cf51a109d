//! Decides when a silent connection is probed, hedged and abandoned.
//!
//! An idle connection is probed when a heartbeat is late, and after the keepalive interval. Otherwise silence counts only
//! while the other side owes an answer, and after the time that the bytes sent
//! may need on a slow link. The first timeout sends a ping, because a busy node answers it and a paused
//! one does not; only then does a second connection start. Each false timeout doubles the delays, so
//! that an overloaded cluster or a slow link does not cause a storm of handshakes.

use homestate_core::wire::{Fragment, FragmentKind, HEARTBEAT_INTERVAL_MS, KEEPALIVE_INTERVAL_MS, Message};
use homestate_net::Priority;
use tokio::time::{Duration, Instant};

const BASE_DELAY: Duration = Duration::from_millis(100);
/// Longer than an election, so that devices in the background do not hedge during one.
const BACKGROUND_DELAY: Duration = Duration::from_secs(1);
/// How late a heartbeat may be, in addition to half a round trip. It covers one retransmission.
const HEARTBEAT_TOLERANCE: Duration = Duration::from_millis(250);
/// Added to the wait for the answer to a ping in the background, because the radio may be asleep.
const RADIO_WAKE_DELAY: Duration = Duration::from_secs(3);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// A link is assumed to carry at least TCP's initial window in each round trip.
const BYTES_PER_ROUND_TRIP: f64 = 16_384.0;
/// A larger upload may queue behind others for replication, and a ping waits behind it.
const BULK_BYTES: usize = 16 << 10;
const BULK_DELAY: Duration = Duration::from_secs(2);
/// The least interval between timeouts during a slow transfer, whose progress reports may be over a second apart.
const SLOW_TRANSFER_DELAY: Duration = Duration::from_secs(3);
const MIN_ROUND_TRIP: Duration = Duration::from_millis(5);
const MAX_DELAY_FACTOR: u32 = 64;
/// The delays halve after this long, and not at once, because a node that was slow for one request is for the next.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeoutAction {
    Probe,
    Hedge,
    Abandon,
}

/// How a connection is monitored while the other side owes no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdleMode {
    /// It is probed after the keepalive interval.
    Pings,
    /// It is also probed when a heartbeat is late.
    Heartbeats,
    /// It is probed after this interval.
    Background(Duration),
}

#[derive(Debug)]
pub struct Liveness {
    pub idle_mode: IdleMode,
    heartbeat_time: Instant,
    /// The handshake's, or the shortest exchange since. A waking radio or a full queue may have delayed the handshake.
    round_trip: Duration,
    /// While the other side owes an answer: when that began, and the last input since.
    exchange_times: (Instant, Option<Instant>),
    keepalive_interval: Duration,
    delay_factor: u32,
    /// When `delay_factor` last changed.
    factor_change_time: Instant,
    pub priority: Priority,
    is_awaiting_reply: bool,
    /// A frame has been slow in either direction since the other side last owed nothing.
    pub is_transfer_slow: bool,
    /// The later of the last input and the start of the wait.
    silent_since: Instant,
    /// When the bytes sent so far should have arrived.
    upload_end: Instant,
    /// The node has said that it is busy, and sends its next keepalive well before this.
    busy_until: Instant,
    /// The timeouts since `silent_since`.
    timeout_count: u32,
}

impl Liveness {
    pub fn new(round_trip: Duration, keepalive_interval: Duration, now: Instant) -> Self {
        let round_trip = round_trip.max(MIN_ROUND_TRIP);
        Self {
            idle_mode: IdleMode::Pings,
            heartbeat_time: now,
            round_trip,
            exchange_times: (now, None),
            keepalive_interval,
            delay_factor: 1,
            factor_change_time: now,
            priority: Priority::Foreground,
            is_awaiting_reply: true,
            is_transfer_slow: false,
            silent_since: now,
            upload_end: now,
            busy_until: now,
            timeout_count: 0,
        }
    }

    /// Awaits the first answer of a new session on the same connection.
    pub fn restart(&mut self, now: Instant) {
        (self.is_awaiting_reply, self.silent_since, self.upload_end, self.timeout_count) = (true, now, now, 0);
        self.exchange_times = (now, None);
    }

    /// Reports whether the silence has caused a [`TimeoutAction::Hedge`].
    pub fn has_hedged(&self) -> bool {
        self.timeout_count > 1
    }

    pub fn record_heartbeat(&mut self, now: Instant) {
        self.heartbeat_time = now;
    }

    pub fn get_keepalive_interval(&self) -> Duration {
        if let IdleMode::Background(interval) = self.idle_mode { interval } else { self.keepalive_interval }
    }

    /// Any byte but those of a heartbeat counts, even one of an incomplete TLS record.
    pub fn record_input(&mut self, now: Instant) {
        if self.timeout_count > 0 {
            self.double_delays(self.delay_factor, now);
        }
        (self.silent_since, self.timeout_count, self.exchange_times.1) = (now, 0, Some(now));
    }

    pub fn record_message(&mut self, message: &Message, now: Instant) {
        match message {
            // From now on the transfer's progress reports show that it is alive, and no estimate is needed.
            Message::FrameProgress | Message::Fragment(Fragment { kind: FragmentKind::Preview, .. }) => {
                (self.is_transfer_slow, self.upload_end) = (true, now);
            }
            _ if message.is_keepalive() => self.busy_until = now + Duration::from_millis(KEEPALIVE_INTERVAL_MS * 3 / 2),
            _ => {}
        }
    }

    /// A full socket has accepted more bytes, so the other side is reading.
    pub fn record_output(&mut self, now: Instant) {
        self.silent_since = now;
    }

    pub fn record_upload_acknowledged(&mut self, now: Instant) {
        self.upload_end = self.upload_end.min(now);
    }

    /// A replacement waits twice as long as the connection that it replaced, whose node may only be slow. That ends
    /// at [`SLOW_TRANSFER_DELAY`], because a link that keeps failing silently needs a replacement each time.
    pub fn inherit_delays(&mut self, replaced: &Self, now: Instant) {
        let max_factor =
            SLOW_TRANSFER_DELAY.div_duration_f64(BASE_DELAY + self.round_trip + self.round_trip / 4) as u32;
        self.double_delays(replaced.delay_factor, now);
        self.delay_factor = self.delay_factor.min(max_factor.max(2));
    }

    fn double_delays(&mut self, delay_factor: u32, now: Instant) {
        (self.delay_factor, self.factor_change_time) = ((delay_factor * 2).min(MAX_DELAY_FACTOR), now);
    }

    pub fn record_step(&mut self, sent_bytes: usize, is_awaiting_reply: bool, now: Instant) {
        if !is_awaiting_reply {
            (self.upload_end, self.is_transfer_slow) = (now, false);
            if let (true, (start, Some(end))) = (self.is_awaiting_reply, self.exchange_times) {
                self.round_trip = self.round_trip.min(end - start).max(MIN_ROUND_TRIP);
            }
        } else if !self.is_awaiting_reply {
            (self.silent_since, self.exchange_times) = (now, (now, None));
            let halving_count = (now - self.factor_change_time).as_secs() / DELAY_HALF_LIFE.as_secs();
            if halving_count > 0 {
                self.delay_factor = (self.delay_factor >> halving_count.min(8)).max(1);
                self.factor_change_time = now;
            }
        }
        self.is_awaiting_reply = is_awaiting_reply;
        if self.is_transfer_slow {
            return;
        }
        if sent_bytes > BULK_BYTES {
            self.upload_end = self.upload_end.max(now + BULK_DELAY);
        }
        if sent_bytes as f64 > BYTES_PER_ROUND_TRIP / 4.0 {
            self.upload_end =
                self.upload_end.max(now) + self.round_trip.mul_f64(sent_bytes as f64 / BYTES_PER_ROUND_TRIP);
        }
    }

    fn get_start_time(&self) -> Instant {
        self.silent_since.max(self.upload_end).max(self.busy_until)
    }

    /// Returns the next timeout and its time.
    pub fn get_timeout(&self) -> (Instant, TimeoutAction) {
        if !self.is_awaiting_reply {
            let keepalive_time = self.silent_since + self.get_keepalive_interval();
            let heartbeat_timeout =
                Duration::from_millis(HEARTBEAT_INTERVAL_MS) + HEARTBEAT_TOLERANCE + self.round_trip / 2;
            let heartbeat_deadline = self.silent_since.max(self.heartbeat_time) + heartbeat_timeout;
            let has_heartbeats = self.idle_mode == IdleMode::Heartbeats;
            return (
                if has_heartbeats { keepalive_time.min(heartbeat_deadline) } else { keepalive_time },
                TimeoutAction::Probe,
            );
        }
        let start = self.get_start_time();
        let base_delay = if self.priority == Priority::Background { BACKGROUND_DELAY } else { BASE_DELAY };
        let interval = (base_delay + self.round_trip + self.round_trip / 4) * self.delay_factor;
        let interval = if self.is_transfer_slow { interval.max(SLOW_TRANSFER_DELAY) } else { interval };
        // The timeouts are 1, 1 2/3, 3, 5, 7 2/3... intervals after the start.
        let delay = interval + interval * (self.timeout_count * (self.timeout_count + 1)) / 3;
        let timeout = SILENCE_TIMEOUT.max(interval * 4);
        match self.timeout_count {
            _ if delay >= timeout => (start + timeout, TimeoutAction::Abandon),
            0 => (start + delay, TimeoutAction::Probe),
            _ => (start + delay, TimeoutAction::Hedge),
        }
    }

    pub fn acknowledge_timeout(&mut self, now: Instant) {
        if self.is_awaiting_reply {
            // A move to the foreground makes several hedges overdue, and each would replace the one before it.
            if let (deadline, TimeoutAction::Hedge) = self.get_timeout() {
                self.silent_since = self.get_start_time() + now.saturating_duration_since(deadline);
            }
            self.timeout_count += 1;
        } else {
            self.silent_since = now;
            if matches!(self.idle_mode, IdleMode::Background(_)) {
                self.busy_until = now + RADIO_WAKE_DELAY;
            }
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
        assert_eq!(liveness.get_timeout(), (start + Duration::from_millis(150), TimeoutAction::Probe));
        liveness.acknowledge_timeout(start);
        assert_eq!(liveness.get_timeout(), (start + Duration::from_millis(250), TimeoutAction::Hedge));
        (0..20).for_each(|_| liveness.acknowledge_timeout(start));
        assert_eq!(liveness.get_timeout(), (start + SILENCE_TIMEOUT, TimeoutAction::Abandon));

        liveness.record_input(start);
        liveness.record_step(10 * 16_384, true, start);
        assert_eq!(liveness.get_timeout(), (start + Duration::from_millis(2000 + 400 + 2 * 150), TimeoutAction::Probe));
        liveness.record_step(0, false, start);
        assert_eq!(liveness.get_timeout(), (start + keepalive_interval, TimeoutAction::Probe));
    }

    #[test]
    fn a_fast_exchange_corrects_the_round_trip_of_a_delayed_handshake() {
        let start = Instant::now();
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        let mut liveness = Liveness::new(Duration::from_millis(400), Duration::from_secs(60), start);
        // The input at 1,001 ms is a push, and that at 2,000 ms is outside any exchange.
        for (start_ms, input_times_ms) in [(0, &[450][..]), (1_000, &[1_001, 1_040]), (3_000, &[3_120])] {
            liveness.record_step(100, true, get_time(start_ms));
            input_times_ms.iter().for_each(|time_ms| liveness.record_input(get_time(*time_ms)));
            liveness.record_step(0, false, get_time(start_ms + 500));
            liveness.record_input(get_time(start_ms + 1_000));
            liveness.record_step(0, false, get_time(start_ms + 1_000));
        }
        liveness.record_step(100, true, get_time(5_000));
        assert_eq!(liveness.get_timeout(), (get_time(5_150), TimeoutAction::Probe));
    }

    #[test]
    fn a_move_to_the_foreground_starts_one_hedge_at_once() {
        let (start, now) = (Instant::now(), Instant::now() + Duration::from_millis(900));
        let mut liveness = Liveness::new(Duration::from_millis(40), Duration::from_secs(60), start);
        liveness.priority = Priority::Background;
        assert!(liveness.get_timeout().0 > now);
        liveness.priority = Priority::Foreground;
        let mut actions = Vec::new();
        while let (time, action) = liveness.get_timeout()
            && time <= now
        {
            actions.push(action);
            liveness.acknowledge_timeout(now);
        }
        assert_eq!(actions, [TimeoutAction::Probe, TimeoutAction::Hedge]);
        assert_eq!(liveness.get_timeout(), (now + Duration::from_millis(200), TimeoutAction::Hedge));
    }

    #[test]
    fn heartbeats_postpone_only_the_probe_of_an_idle_connection() {
        let start = Instant::now();
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        let mut liveness = Liveness::new(Duration::from_millis(40), Duration::from_secs(60), start);
        liveness.idle_mode = IdleMode::Heartbeats;
        liveness.record_step(0, false, start);
        for (heartbeat_ms, expected_ms) in [(0, 2_270), (2_000, 4_270), (58_000, 60_000)] {
            liveness.record_heartbeat(get_time(heartbeat_ms));
            assert_eq!(liveness.get_timeout(), (get_time(expected_ms), TimeoutAction::Probe));
        }
        liveness.record_step(100, true, get_time(59_900));
        liveness.record_heartbeat(get_time(60_000));
        assert_eq!(liveness.get_timeout(), (get_time(60_050), TimeoutAction::Probe));
    }

    #[test]
    fn a_slow_node_is_not_hedged_at_every_request() {
        let (mut now, reply_time) = (Instant::now(), Duration::from_millis(500));
        let mut liveness = Liveness::new(MIN_ROUND_TRIP, Duration::from_secs(60), now);
        let mut hedge_count = 0;
        for _ in 0..100 {
            liveness.record_step(100, true, now);
            now += reply_time;
            while let (time, action) = liveness.get_timeout()
                && time < now
            {
                hedge_count += u32::from(action == TimeoutAction::Hedge);
                liveness.acknowledge_timeout(time);
            }
            liveness.record_input(now);
            liveness.record_step(0, false, now);
        }
        assert!((1..=3).contains(&hedge_count), "{hedge_count}");
    }
}
