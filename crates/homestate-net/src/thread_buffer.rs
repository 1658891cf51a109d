//! One scratch buffer per thread, through which sockets are read and written. It stays in the processor's cache, and
//! an idle connection needs none of its own.

use std::cell::Cell;

/// A log chunk takes one system call.
pub(crate) const THREAD_BUFFER_BYTES: usize = 288 << 10;

/// A nested call, from TLS over TLS, allocates its own buffer.
pub(crate) fn with_thread_buffer<T>(operation: impl FnOnce(&mut [u8]) -> T) -> T {
    thread_local!(static BUFFER: Cell<Option<Vec<u8>>> = const { Cell::new(None) });
    let mut buffer = BUFFER.take().unwrap_or_else(|| vec![0; THREAD_BUFFER_BYTES]);
    let result = operation(&mut buffer);
    BUFFER.set(Some(buffer));
    result
}
