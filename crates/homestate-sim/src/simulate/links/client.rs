//! The driver of one device's connection to the cloud. Every decision is that of [`homestate::connection_policy`].

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use homestate::{
    CloseReason, Error, Options, RandomSource, SeededRandom,
    connection_policy::{AddressBook, Backoff, DialPlan, Liveness, Priority, Route},
};
use homestate_core::wire::AddressList;

use super::{
    Environment,
    channel::{HANDSHAKE_BYTES, Profile},
    directory::{Behavior, Directory},
    session::{Session, SessionEnd},
};
use crate::simulate::device::SimulatedDevice;

/// The timeout of a TCP connection.
const DIAL_TIMEOUT_MS: u64 = 10_000;

struct Attempt {
    address: String,
    start_ms: u64,
    behavior: Behavior,
}

struct Dial {
    plan: DialPlan,
    attempts: Vec<Attempt>,
    /// When the plan was last asked for an attempt.
    hedge_start_ms: u64,
    purpose: Purpose,
}

enum Purpose {
    Ordinary,
    Paced,
    /// With the liveness of the connection that it replaces.
    Hedge(Box<Liveness>),
}

enum State {
    Waiting { until_ms: u64 },
    Dialing(Dial),
    Connected(Box<Session>),
}

pub struct Client {
    pub device: SimulatedDevice,
    pub profile: Profile,
    pub route: Route,
    backoff: Backoff,
    random: SeededRandom,
    state: State,
    /// The connections that have reached a node.
    pub handshake_count: u64,
    /// The sessions that have ended since the last one that made progress.
    pub empty_session_count: u32,
    /// The addresses whose attempt has lost to a later one.
    overtaken_addresses: BTreeSet<String>,
    /// Of the sessions that have ended, and of every handshake.
    closed_bytes: [u64; 2],
    /// What [`Self::reset_counts`] has excluded.
    excluded_bytes: [u64; 2],
}

impl Client {
    pub fn new(device: SimulatedDevice, profile: Profile, addresses: Vec<String>, seed: u64) -> Self {
        Self {
            device,
            profile,
            route: Route::new(AddressBook::new(addresses, None)),
            backoff: Backoff::new(Options::default().max_backoff),
            random: SeededRandom::new(seed),
            state: State::Waiting { until_ms: 0 },
            handshake_count: 0,
            empty_session_count: 0,
            overtaken_addresses: BTreeSet::new(),
            closed_bytes: [0; 2],
            excluded_bytes: [0; 2],
        }
    }

    /// Returns the bytes that the device has sent and received over its link.
    pub fn count_bytes(&self, now_ms: u64) -> [u64; 2] {
        let open_bytes = self.get_session().map_or([0; 2], |session| session.count_bytes(now_ms));
        [0, 1].map(|direction| self.closed_bytes[direction] + open_bytes[direction] - self.excluded_bytes[direction])
    }

    pub fn reset_counts(&mut self, now_ms: u64) {
        (self.handshake_count, self.excluded_bytes) = (0, [0; 2]);
        self.excluded_bytes = self.count_bytes(now_ms);
    }

    /// Returns how many unresponsive addresses the device may meet after a cut. It cannot tell a cut from the failure of
    /// its node, so it first tries the addresses that it has not yet found unresponsive.
    pub fn count_undetected_addresses(&self, directory: &Directory) -> u64 {
        let mut addresses = directory.list.addresses.clone();
        addresses.retain(|address| !self.overtaken_addresses.contains(address));
        self.profile.session_ms.map_or(0, |_| directory.count_unresponsive(&addresses))
    }

    fn get_session(&self) -> Option<&Session> {
        if let State::Connected(session) = &self.state { Some(session) } else { None }
    }

    pub fn receive_peer_addresses(&mut self, list: AddressList) {
        self.route.book.accept_from_peer(list);
        self.restart_dial();
    }

    pub fn set_addresses(&mut self, addresses: Vec<String>) {
        self.route.book.set_supplied(addresses);
        self.restart_dial();
    }

    /// A new action gets one attempt at once, and the backoff then continues.
    pub fn record_action(&mut self) {
        if let State::Waiting { until_ms } = &mut self.state {
            *until_ms = 0;
        }
    }

    fn restart_dial(&mut self) {
        self.backoff.reset();
        if self.get_session().is_none() {
            self.state = State::Waiting { until_ms: 0 };
        }
    }

    pub fn run_step(&mut self, environment: &mut Environment<'_>) -> Result<()> {
        let now_ms = environment.cloud.now_ms;
        match std::mem::replace(&mut self.state, State::Waiting { until_ms: 0 }) {
            State::Waiting { until_ms } if now_ms < until_ms => self.state = State::Waiting { until_ms },
            State::Waiting { .. } => self.start_dial(Purpose::Ordinary, environment),
            State::Dialing(dial) => self.advance_dial(dial, environment),
            State::Connected(mut session) => match session.run_step(&self.device, &mut self.route, environment)? {
                None => self.state = State::Connected(session),
                Some(end) => self.end_session(*session, end, environment),
            },
        }
        Ok(())
    }

    fn end_session(&mut self, session: Session, end: SessionEnd, environment: &mut Environment<'_>) {
        let now_ms = environment.cloud.now_ms;
        let byte_counts = session.count_bytes(now_ms);
        self.closed_bytes = [0, 1].map(|direction| self.closed_bytes[direction] + byte_counts[direction]);
        let result = session.connection.get_result(environment.get_instant());
        self.empty_session_count = if result.has_made_progress { 0 } else { self.empty_session_count + 1 };
        self.backoff.record_session(result, session.is_synchronized);
        if !matches!(end, SessionEnd::Congested) {
            self.route.record_failed_session(&session.address);
        }
        session.close();
        match end {
            SessionEnd::Congested => self.start_dial(Purpose::Paced, environment),
            SessionEnd::Hedged => self.start_dial(Purpose::Hedge(Box::new(session.connection.liveness)), environment),
            SessionEnd::Failed(error) => self.wait_after_failure(&error, now_ms),
        }
    }

    fn wait_after_failure(&mut self, error: &Error, now_ms: u64) {
        self.state =
            State::Waiting { until_ms: now_ms + self.backoff.take_delay(error, &self.random).as_millis() as u64 };
    }

    fn start_dial(&mut self, purpose: Purpose, environment: &mut Environment<'_>) {
        let plan = DialPlan::new(self.route.list_addresses(self.random.generate_u64() as usize), Priority::Foreground);
        let mut dial = Dial { plan, attempts: Vec::new(), hedge_start_ms: 0, purpose };
        self.start_attempt(&mut dial, environment);
        self.state = State::Dialing(dial);
    }

    fn start_attempt(&mut self, dial: &mut Dial, environment: &mut Environment<'_>) {
        dial.hedge_start_ms = environment.cloud.now_ms;
        let Some(address) = dial.plan.start_attempt() else { return };
        let behavior = environment.directory.get_behavior(&address);
        match behavior {
            Behavior::Working => {
                self.handshake_count += 1;
                self.closed_bytes = self.closed_bytes.map(|byte_count| byte_count + HANDSHAKE_BYTES);
            }
            Behavior::Unresponsive => environment.history.count_event("link.unresponsive_address"),
            Behavior::Refusing => environment.history.count_event("link.refusing_address"),
        }
        dial.attempts.push(Attempt { address, start_ms: dial.hedge_start_ms, behavior });
    }

    fn advance_dial(&mut self, mut dial: Dial, environment: &mut Environment<'_>) {
        let (now_ms, Profile { round_trip_ms, hides_round_trip, .. }) = (environment.cloud.now_ms, self.profile);
        // A busy machine takes over 1 ms for a local dial.
        let dial_time = Duration::from_millis(if hides_round_trip { 2 } else { round_trip_ms });
        let is_past = |attempt: &Attempt, behavior, duration_ms| {
            attempt.behavior == behavior && now_ms >= attempt.start_ms + duration_ms
        };
        if dial.attempts.iter().any(|attempt| is_past(attempt, Behavior::Working, round_trip_ms)) {
            self.route.record_dial(dial_time);
        }
        let tls_ms = self.profile.get_tls_ms();
        if let Some(attempt) =
            dial.attempts.iter().find(|attempt| is_past(attempt, Behavior::Working, round_trip_ms + tls_ms))
        {
            let round_trip = self.route.record_handshake(dial_time, Duration::from_millis(tls_ms));
            self.route.record_dial_winner(&dial.plan, &attempt.address);
            let earlier_attempts = dial.attempts.iter().take_while(|earlier| earlier.address != attempt.address);
            self.overtaken_addresses.extend(earlier_attempts.map(|earlier| earlier.address.clone()));
            let is_paced = matches!(dial.purpose, Purpose::Paced);
            let Some(mut session) =
                Session::open(&self.device, &attempt.address, self.profile, round_trip, is_paced, environment)
            else {
                return self.wait_after_failure(&CloseReason::Unavailable.into(), now_ms);
            };
            if let Purpose::Hedge(replaced) = &dial.purpose {
                session.connection.liveness.inherit_delays(replaced, environment.get_instant());
            }
            return self.state = State::Connected(Box::new(session));
        }
        let has_failed = |attempt: &mut Attempt| {
            is_past(attempt, Behavior::Refusing, round_trip_ms)
                || is_past(attempt, Behavior::Unresponsive, DIAL_TIMEOUT_MS)
        };
        let failed_count =
            dial.attempts.extract_if(.., has_failed).inspect(|_| dial.plan.record_failure(false)).count();
        let has_answered =
            dial.attempts.last().is_some_and(|attempt| is_past(attempt, Behavior::Working, 2 * round_trip_ms));
        let hedge_delay = dial.plan.get_hedge_delay(&self.route, has_answered);
        if failed_count > 0 || hedge_delay.is_some_and(|delay| now_ms >= dial.hedge_start_ms + delay.as_millis() as u64)
        {
            self.start_attempt(&mut dial, environment);
        }
        if dial.attempts.is_empty() {
            return self.wait_after_failure(&CloseReason::Unavailable.into(), now_ms);
        }
        self.state = State::Dialing(dial);
    }
}
