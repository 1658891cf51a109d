//! The time since the boot, and the boot's id.

use windows_sys::Win32::System::SystemInformation::GetTickCount64;

/// It includes the time of a suspend.
pub fn read_uptime_ms() -> u64 {
    // SAFETY: it has no preconditions.
    unsafe { GetTickCount64() }
}

/// Windows documents no id of a boot.
pub fn read_boot_uuid() -> Option<String> {
    None
}
