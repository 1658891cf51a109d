//! A timer that one thread sets and cancels without waking the thread that waits for it.

use std::{io, time::Duration};

#[cfg(target_os = "linux")]
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};

#[cfg(target_os = "linux")]
pub(crate) struct Alarm {
    timer: std::os::fd::OwnedFd,
    interval: Duration,
}

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new(interval: Duration) -> io::Result<Self> {
        Ok(Self { timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?, interval })
    }

    /// An enabled alarm expires once per interval, counted from this call.
    pub fn set_enabled(&self, is_enabled: bool) {
        let interval = if is_enabled { self.interval } else { Duration::ZERO };
        let interval = interval.try_into().expect("the interval is milliseconds long");
        let setting = Itimerspec { it_interval: interval, it_value: interval };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its setting are valid");
    }

    /// May return early.
    pub fn wait_for_expiry(&self) {
        let _ = rustix::io::read(&self.timer, &mut [0; 8]);
    }
}

/// Without `timerfd`, it is always enabled.
#[cfg(not(target_os = "linux"))]
pub(crate) struct Alarm(Duration);

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new(interval: Duration) -> io::Result<Self> {
        Ok(Self(interval))
    }

    pub fn set_enabled(&self, _is_enabled: bool) {}

    pub fn wait_for_expiry(&self) {
        std::thread::sleep(self.0);
    }
}
