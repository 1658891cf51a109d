//! Separates reads that the page cache can serve from waits, so that a caller on an async runtime
//! pays for a thread hand-off only when it would really wait.

use std::{fs::File, io, os::unix::fs::FileExt};

/// Runs a closure that may wait for the disk or for a lock, exactly once and on the same thread.
pub type RunBlocking = fn(&mut dyn FnMut());

pub fn run_directly(operation: &mut dyn FnMut()) {
    operation();
}

pub fn call_blocking<T>(run_blocking: RunBlocking, operation: impl FnOnce() -> T) -> T {
    let (mut operation, mut result) = (Some(operation), None);
    run_blocking(&mut || result = operation.take().map(|operation| operation()));
    result.expect("run_blocking calls its closure exactly once")
}

pub fn read_exact(file: &File, offset: u64, length: usize, run_blocking: RunBlocking) -> io::Result<Vec<u8>> {
    let mut bytes = read_cached_prefix(file, offset, length);
    let cached_length = bytes.len();
    if cached_length < length {
        bytes.resize(length, 0);
        call_blocking(run_blocking, || file.read_exact_at(&mut bytes[cached_length..], offset + cached_length as u64))?;
    }
    Ok(bytes)
}

/// Returns as much of the range as the page cache holds from its start.
#[cfg(target_os = "linux")]
fn read_cached_prefix(file: &File, offset: u64, length: usize) -> Vec<u8> {
    use std::os::fd::AsRawFd;
    let mut bytes = Vec::<u8>::with_capacity(length);
    let buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
    // SAFETY: `buffer` is `length` bytes of the vector's capacity, and the kernel initializes as
    // many of them as it returns. On an error the blocking read reports the cause.
    unsafe {
        let read_length = libc::preadv2(file.as_raw_fd(), &buffer, 1, offset as libc::off_t, libc::RWF_NOWAIT);
        bytes.set_len(read_length.max(0) as usize);
    }
    bytes
}

#[cfg(not(target_os = "linux"))]
fn read_cached_prefix(_file: &File, _offset: u64, _length: usize) -> Vec<u8> {
    Vec::new()
}
