//! Runs a [`World`] in steps of one millisecond over links that have a delay and a bandwidth.

use std::{collections::VecDeque, time::Duration};

use homestate_authority::Round;
use homestate_core::wire::Message;
use rand::{Rng, rngs::StdRng};

use crate::world::*;

/// How long the authority's quorum takes for a round.
const COMMIT_MS: i64 = 4;
const MAX_DURATION_MS: i64 = 120_000;

#[derive(Clone, Copy, Debug)]
pub struct LinkProfile {
    pub round_trip_ms: i64,
    /// Upload, then download.
    pub kbit_s: [i64; 2],
}

pub const HUB_LINK: LinkProfile = LinkProfile { round_trip_ms: 16, kbit_s: [30_000, 100_000] };
pub const LAPTOP_LINK: LinkProfile = LinkProfile { round_trip_ms: 26, kbit_s: [15_000, 60_000] };
pub const PHONE_LINK: LinkProfile = LinkProfile { round_trip_ms: 50, kbit_s: [6_000, 25_000] };
pub const WATCH_LINK: LinkProfile = LinkProfile { round_trip_ms: 120, kbit_s: [1_000, 3_000] };

/// One direction of a link.
#[derive(Default)]
struct Pipe {
    /// Each with its arrival time.
    messages: VecDeque<(i64, Message)>,
    busy_until_us: i64,
    byte_count: usize,
}

impl Pipe {
    fn send_message(&mut self, message: Message, now_ms: i64, round_trip_ms: i64, kbit_s: i64) {
        let byte_count = postcard::to_stdvec(&message).unwrap().len();
        self.byte_count += byte_count;
        self.busy_until_us = self.busy_until_us.max(now_ms * 1000) + byte_count as i64 * 8000 / kbit_s;
        self.messages.push_back((self.busy_until_us / 1000 + round_trip_ms / 2, message));
    }

    fn take_arrived(&mut self, now_ms: i64) -> Vec<Message> {
        let count = self.messages.partition_point(|(arrival_ms, _)| *arrival_ms <= now_ms);
        self.messages.drain(..count).map(|(_, message)| message).collect()
    }
}

struct TimedLink {
    index: usize,
    profile: LinkProfile,
    upload: Pipe,
    download: Pipe,
    is_step_due: bool,
}

pub struct TimedWorld {
    pub world: World,
    links: Vec<TimedLink>,
    round_end_ms: Option<i64>,
}

/// Returns a value that compresses about 2.4 times.
pub fn generate_text(random: &mut StdRng, byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|_| random.random_range(b'0'..=b'9')).collect()
}

impl TimedWorld {
    pub fn new(world: World) -> Self {
        Self { world, links: Vec::new(), round_end_ms: None }
    }

    /// Opens a session, as after the TLS handshake.
    pub fn connect(&mut self, index: usize, profile: LinkProfile) {
        self.world.round_trip = Duration::from_millis(profile.round_trip_ms as u64);
        self.world.open_link(index);
        let (upload, download) = Default::default();
        self.links.push(TimedLink { index, profile, upload, download, is_step_due: true });
    }

    /// Call it after a change to a store.
    pub fn wake_devices(&mut self) {
        self.links.iter_mut().for_each(|link| link.is_step_due = true);
    }

    /// Has the gate answer a request of the operator, after the round in flight.
    pub fn send_request(&mut self, request: homestate_core::contract::Request) {
        if self.round_end_ms.take().is_some() {
            self.world.authority.finish_round(&mut self.world.log).unwrap();
        }
        self.world.send_request(request).unwrap();
    }

    pub fn count_uploaded_bytes(&self) -> usize {
        self.links.iter().map(|link| link.upload.byte_count).sum()
    }

    pub fn count_unsynced_writes(&self, index: usize) -> u64 {
        self.world.get_store(index).get_status().unwrap().unsynced_writes
    }

    pub fn run_for(&mut self, duration_ms: i64) {
        (0..duration_ms).for_each(|_| _ = self.run_millisecond());
    }

    /// Returns the elapsed time. It checks `is_done` after each step of a device.
    pub fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) -> i64 {
        let elapsed_ms = (1..MAX_DURATION_MS).find(|_| self.run_millisecond() && is_done(self));
        elapsed_ms.unwrap_or_else(|| panic!("the condition does not hold after {MAX_DURATION_MS} ms"))
    }

    /// Returns whether a device ran a step.
    fn run_millisecond(&mut self) -> bool {
        let mut has_step = false;
        let World { devices, authority, log, now_ms, .. } = &mut self.world;
        let now_ms = *now_ms;
        if self.round_end_ms.take_if(|end_ms| *end_ms <= now_ms).is_some() {
            authority.finish_round(log).unwrap();
        }
        for TimedLink { index, profile, upload, download, is_step_due } in &mut self.links {
            let TestDevice { store, link: Some(link), .. } = &mut devices[*index] else { continue };
            upload.take_arrived(now_ms).into_iter().for_each(|message| authority.receive(link.session, message));
            // The log has the round in flight, which no session may get yet.
            while self.round_end_ms.is_none()
                && let Some(message) = authority.poll_message(log, link.session).unwrap()
            {
                download.send_message(message, now_ms, profile.round_trip_ms, profile.kbit_s[1]);
            }
            let incoming = download.take_arrived(now_ms);
            if std::mem::take(is_step_due) || !incoming.is_empty() {
                let step = link.exchange.run_step(store, incoming, usize::MAX);
                assert!(step.error.is_none(), "{:?}", step.error);
                for message in step.messages {
                    upload.send_message(message, now_ms, profile.round_trip_ms, profile.kbit_s[0]);
                }
                has_step = true;
            }
        }
        if self.round_end_ms.is_none()
            && let Some(round) = authority.prepare_round(log, now_ms).unwrap()
        {
            if let Round::Append(append) = round {
                assert!(log.apply(&append).unwrap());
            }
            self.round_end_ms = Some(now_ms + COMMIT_MS);
        }
        self.world.advance_time(1);
        has_step
    }
}
