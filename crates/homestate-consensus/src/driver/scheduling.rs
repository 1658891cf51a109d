//! Lets the threads on a commit's path preempt the others on their core.
//!
//! From Linux 6.12, a thread that wakes preempts one with a longer time slice. Its share of the core does not change,
//! so this needs no privilege and starves nothing. Earlier kernels ignore the request. See `journal/gate-latency.md`.

use std::time::Duration;

/// The shortest slice that Linux accepts.
pub(super) const RAFT_TIME_SLICE: Duration = Duration::from_micros(100);

/// Sets the time slice of the calling thread, and of the threads that it starts afterwards.
#[cfg(target_os = "linux")]
pub fn set_time_slice(slice: Duration) {
    // SAFETY: all zeros is a valid `sched_attr`, and the kernel writes at most the given size to it.
    // If a call fails, the thread keeps its slice.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<libc::sched_attr>(), 0) == 0 {
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub fn set_time_slice(_slice: Duration) {}
