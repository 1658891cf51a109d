//! Separates reads that the page cache can serve from waits, so that a caller on an async runtime
//! pays for a thread hand-off only when it would really wait.

use std::io;

use homestate_fs::File;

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
    let mut bytes = file.read_cached_prefix(offset, length);
    let cached_length = bytes.len();
    if cached_length < length {
        bytes.resize(length, 0);
        call_blocking(run_blocking, || file.read_exact_at(&mut bytes[cached_length..], offset + cached_length as u64))?;
    }
    Ok(bytes)
}
