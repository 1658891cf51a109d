//! Maps the pages of a large buffer in one system call.
//!
//! The heap grows throughout a burst of uploads, and the copy into a new buffer would take a fault for each page.

/// For fewer bytes the call costs more on a reused buffer than it saves on a new one.
const MIN_PREFAULTED_BYTES: usize = 32 << 10;

/// Call it before all of `spare` is written.
pub fn prefault_pages(spare: &mut [std::mem::MaybeUninit<u8>]) {
    if spare.len() >= MIN_PREFAULTED_BYTES {
        #[cfg(target_os = "linux")]
        {
            const PAGE_BYTES: usize = 4 << 10;
            let offset = spare.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
            let pages = &mut spare[offset..];
            // SAFETY: each page overlaps `spare`, and the advice changes no contents. A failure costs only speed.
            unsafe { libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_POPULATE_WRITE) };
        }
    }
}
