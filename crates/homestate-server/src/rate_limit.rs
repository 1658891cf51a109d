//! Limits the rate of each household's requests at its leader, so that one cannot take a node from the others.
//!
//! This is the generic cell rate algorithm: each admitted request moves the household's *release time* ahead by one
//! interval, and a request is refused while that time is more than [`BURST_DURATION`] ahead.

use std::time::{Duration, Instant};

use homestate_core::HouseholdId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// A household that has been idle may send this long a share of its rate at once.
const BURST_DURATION: Duration = Duration::from_secs(5);
/// The burst then covers the requests that a device has in flight for its backlog.
pub(crate) const MIN_REQUESTS_PER_SECOND: u32 = 100;
/// Households are spread over this many locks.
const STRIPE_COUNT: usize = 64;

/// Each has the whole rate, so that a faulty cloud service locks out no device, and the reverse.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum RequestSource {
    Devices,
    Service,
}

pub(crate) struct RateLimiter {
    interval: Duration,
    /// A release time in the past is equal to none, and is removed before its table grows.
    release_times: [Mutex<FxHashMap<(HouseholdId, RequestSource), Instant>>; STRIPE_COUNT],
}

impl RateLimiter {
    pub fn new(requests_per_second: u32) -> Self {
        let interval = Duration::from_secs(1) / requests_per_second;
        Self { interval, release_times: std::array::from_fn(|_| Mutex::default()) }
    }

    /// Returns `false` if the request exceeds the limit. It then counts for nothing.
    pub fn admit_request(&self, household: HouseholdId, source: RequestSource, now: Instant) -> bool {
        let mut release_times = self.release_times[household.suffix as usize % STRIPE_COUNT].lock();
        if release_times.len() == release_times.capacity() {
            release_times.retain(|_, time| *time > now);
        }
        let release_time = release_times.entry((household, source)).or_insert(now);
        let is_admitted = *release_time < now + BURST_DURATION;
        if is_admitted {
            *release_time = now.max(*release_time) + self.interval;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn household_gets_a_burst_and_then_its_rate_whatever_others_send() {
        let (limiter, start) = (RateLimiter::new(100), Instant::now());
        let count_admitted = |suffix, source, time_s| {
            let (household, now) = (HouseholdId { shard: 0, suffix }, start + Duration::from_secs(time_s));
            (0..1_000).filter(|_| limiter.admit_request(household, source, now)).count()
        };
        assert_eq!([0, 0, 1, 3].map(|time_s| count_admitted(0, RequestSource::Service, time_s)), [500, 0, 100, 200]);
        assert_eq!(count_admitted(0, RequestSource::Devices, 3), 500);
        assert!((1..10).all(|index| count_admitted(index * STRIPE_COUNT as u64, RequestSource::Service, 3) == 500));
        assert_eq!([3, 1_000].map(|time_s| count_admitted(0, RequestSource::Service, time_s)), [0, 500]);
    }

    #[test]
    fn idle_households_take_no_memory() {
        let (limiter, start) = (RateLimiter::new(100), Instant::now());
        for suffix in 0..100_000 {
            let (household, now) = (HouseholdId { shard: 0, suffix }, start + Duration::from_millis(suffix));
            assert!(limiter.admit_request(household, RequestSource::Devices, now));
        }
        assert!(limiter.release_times.iter().all(|times| times.lock().capacity() < 16));
    }
}
