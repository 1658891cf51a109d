//! Makes the resident memory follow the budgets, which count only live buffers, while slow links have used them up.
//!
//! glibc raises its thresholds to the largest block that was freed, up to 32 MiB. Each thread's arena then keeps the
//! memory of its largest frames, and the spool's I/O adds threads. Low thresholds cost page faults instead: a third more CPU
//! time for a write of 8 MB. See `journal/slow-clients.md`.

use parking_lot::Mutex;

/// While `is_eager`, a freed block above a log chunk's size returns to the system at once.
pub(crate) fn set_eager_release(is_eager: bool) {
    static IS_EAGER: Mutex<bool> = Mutex::new(false);
    let mut was_eager = IS_EAGER.lock();
    if std::mem::replace(&mut *was_eager, is_eager) != is_eager {
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        // SAFETY: the calls take no pointers.
        unsafe {
            let min_mapped_bytes = if is_eager { 2 << 20 } else { 32 << 20 };
            libc::mallopt(libc::M_MMAP_THRESHOLD, min_mapped_bytes);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * min_mapped_bytes);
        }
    }
}
