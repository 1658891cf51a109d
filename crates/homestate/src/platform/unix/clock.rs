//! The time since the boot, and the boot's id.

/// It includes the time of a suspend.
pub fn read_uptime_ms() -> u64 {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let clock_id = rustix::time::ClockId::Boottime;
    // On Apple platforms CLOCK_MONOTONIC counts suspend.
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let clock_id = rustix::time::ClockId::Monotonic;
    let uptime = rustix::time::clock_gettime(clock_id);
    uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000
}

#[cfg(any(target_os = "macos", target_os = "ios"))]
pub fn read_boot_uuid() -> Option<String> {
    use sysctl::{Ctl, CtlType, Sysctl};
    // With the type given, the crate does not ask the kernel for it, which a sandbox may refuse.
    Ctl::new_with_type("kern.bootsessionuuid", CtlType::String, "A").and_then(|control| control.value_string()).ok()
}

#[cfg(not(any(target_os = "macos", target_os = "ios")))]
pub fn read_boot_uuid() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}
