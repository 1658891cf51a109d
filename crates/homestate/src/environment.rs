//! The clock and the randomness of a device, which tests and simulators replace.

use std::{fmt::Debug, sync::OnceLock};

use serde::{Deserialize, Serialize};

use crate::platform;

/// A reading of a monotonic clock that counts suspend. It is comparable only within one boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BootTime {
    /// Readings are comparable only within one boot.
    pub boot_id: u128,
    /// The time since the boot, including suspend.
    pub uptime_ms: u64,
}

impl BootTime {
    /// Returns the time since `earlier`, or `None` if a reboot lies between them.
    pub fn get_elapsed_ms(self, earlier: Self) -> Option<u64> {
        self.uptime_ms.checked_sub(earlier.uptime_ms).filter(|_| self.boot_id == earlier.boot_id)
    }

    /// Returns a lower bound of the time since `earlier`. It does not trust a different `boot_id` to
    /// prove a reboot, because a platform without one gives each process its own.
    pub fn get_minimum_elapsed_ms(self, earlier: Self) -> u64 {
        self.uptime_ms.checked_sub(earlier.uptime_ms).unwrap_or(self.uptime_ms)
    }
}

/// The store's source of time, which a simulation replaces.
pub trait Clock: Debug + Send + Sync {
    /// Returns the wall clock in milliseconds since 1970. No safety property depends on it.
    fn get_wall_time_ms(&self) -> i64;

    /// Returns a reading of the monotonic clock.
    fn get_boot_time(&self) -> BootTime;
}

/// The store's source of ids and nonces, which a simulation replaces.
pub trait RandomSource: Debug + Send + Sync {
    /// Actor ids come from here, so two stores must never draw the same values.
    fn generate_u64(&self) -> u64;
}

/// The operating system's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn get_wall_time_ms(&self) -> i64 {
        platform::read_wall_time_ms()
    }

    fn get_boot_time(&self) -> BootTime {
        BootTime { boot_id: get_boot_id(), uptime_ms: platform::read_uptime_ms() }
    }
}

/// Without a kernel boot id each process has its own, so a copy's age is unknown until that process synchronizes.
fn get_boot_id() -> u128 {
    static BOOT_ID: OnceLock<u128> = OnceLock::new();
    let parse_uuid = |text: String| u128::from_str_radix(&text.trim().replace('-', ""), 16).ok();
    *BOOT_ID.get_or_init(|| platform::read_boot_uuid().and_then(parse_uuid).unwrap_or_else(rand::random))
}

/// The default [`RandomSource`], seeded by the operating system.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemRandom;

impl RandomSource for SystemRandom {
    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}

/// A reproducible sequence, for simulations.
#[derive(Debug)]
pub struct SeededRandom(parking_lot::Mutex<rand::rngs::StdRng>);

impl SeededRandom {
    /// Equal seeds give equal sequences.
    pub fn new(seed: u64) -> Self {
        Self(parking_lot::Mutex::new(rand::SeedableRng::seed_from_u64(seed)))
    }
}

impl RandomSource for SeededRandom {
    fn generate_u64(&self) -> u64 {
        rand::RngCore::next_u64(&mut *self.0.lock())
    }
}
