//! The injected clocks: a household's virtual time, and each device's skewed view of it.

use std::{sync::Arc, time::Instant};

use homestate::{BootTime, Clock};
use parking_lot::Mutex;
use rand::Rng as _;
use serde::{Deserialize, Serialize};

use crate::fleet::{
    random::{Rng, draw_normal, draw_uniform},
    schedule::get_virtual_origin_s,
    workload::Workload,
};

/// Seconds from the start of the measured phase. It runs in real time and jumps only forward.
#[derive(Debug)]
pub struct VirtualClock(Mutex<(f64, Instant)>);

impl VirtualClock {
    pub fn new(time_s: f64) -> Self {
        Self(Mutex::new((time_s, Instant::now())))
    }

    pub fn get_time_s(&self) -> f64 {
        let (time_s, set_at) = *self.0.lock();
        time_s + set_at.elapsed().as_secs_f64()
    }

    pub fn advance_to(&self, time_s: f64) {
        if time_s > self.get_time_s() {
            *self.0.lock() = (time_s, Instant::now());
        }
    }
}

#[derive(Debug)]
pub struct DeviceClock {
    household: Arc<VirtualClock>,
    /// Device seconds per virtual second.
    rate: f64,
    state: Mutex<ClockState>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ClockState {
    /// The wall clock at virtual time 0.
    wall_origin_s: f64,
    boot_id: u128,
    booted_at_s: f64,
}

/// A clock's rate and state.
#[derive(Serialize, Deserialize)]
pub struct SavedClock(f64, ClockState);

impl DeviceClock {
    pub fn save(&self) -> SavedClock {
        SavedClock(self.rate, *self.state.lock())
    }

    pub fn restore(household: Arc<VirtualClock>, SavedClock(rate, state): SavedClock) -> Self {
        Self { household, rate, state: Mutex::new(state) }
    }

    pub fn new(workload: &Workload, household: Arc<VirtualClock>, rng: &mut Rng) -> Self {
        let clocks = &workload.clocks;
        let offset_s = match rng.random_bool(clocks.outlier_share) {
            true => draw_uniform(rng, clocks.outlier_offset_s),
            false => draw_normal(rng, clocks.device_offset_sigma_s),
        };
        let state = ClockState {
            wall_origin_s: get_virtual_origin_s(workload) + offset_s,
            boot_id: rng.random::<u64>().into(),
            booted_at_s: household.get_time_s(),
        };
        let rate = 1.0 + draw_uniform(rng, [-clocks.device_drift_ppm, clocks.device_drift_ppm]) / 1e6;
        Self { household, rate, state: Mutex::new(state) }
    }

    pub fn step_wall_clock(&self, offset_s: f64) {
        self.state.lock().wall_origin_s += offset_s;
    }

    pub fn reboot(&self) {
        let mut state = self.state.lock();
        state.boot_id += 1;
        state.booted_at_s = self.household.get_time_s();
    }
}

impl Clock for DeviceClock {
    fn get_wall_time_ms(&self) -> i64 {
        ((self.state.lock().wall_origin_s + self.household.get_time_s() * self.rate) * 1e3) as i64
    }

    fn get_boot_time(&self) -> BootTime {
        let state = self.state.lock();
        BootTime {
            boot_id: state.boot_id,
            uptime_ms: ((self.household.get_time_s() - state.booted_at_s) * self.rate * 1e3) as u64,
        }
    }
}
