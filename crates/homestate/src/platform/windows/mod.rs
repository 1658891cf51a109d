//! Files, locks and clocks on Windows.

pub mod clock;
pub mod files;
pub mod lock_file;
mod user;

use std::io;

/// Takes the `BOOL` that a Windows function has just returned.
fn check_result(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
