//! Makes the resident memory follow the budgets, which count only live buffers.

/// glibc raises its thresholds to the largest block that was freed. Each thread's arena then keeps the memory of its
/// largest frames, which is several times `admission.max_bulk_bytes` on a node with many threads.
pub(crate) fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        /// Above a chunk of the log with the largest value, so that ordinary transfers cause no page faults.
        const MIN_MAPPED_BYTES: libc::c_int = 2 << 20;
        // SAFETY: the calls take no pointers.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MIN_MAPPED_BYTES);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * MIN_MAPPED_BYTES);
        }
    }
}
