//! Tells a range that the disk has lost from a disk that fails for a while. Only the first is damage.

#[cfg(test)]
pub(super) mod tests;

use std::{cell::RefCell, collections::BTreeMap, fs::File, io, time::Duration};

use super::page::PAGE_BYTES;
pub(in crate::store) use crate::platform::is_block_error as is_read_error;
use crate::platform::{FileExt, build_block_error, sleep_blocking};

const READ_ATTEMPT_COUNT: usize = 3;
/// A rebuild discards a range only if it still fails after this time.
pub(super) const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);

/// Repeats a read that fails with `EIO`. Bytes past the end of the file read as zeros.
pub(super) fn read_bytes_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    for _ in 0..READ_ATTEMPT_COUNT {
        bytes.fill(0);
        #[cfg(test)]
        if tests::consume_fault(file, offset, bytes.len()) {
            continue;
        }
        match file.read_exact_at(bytes, offset) {
            Err(error) if is_read_error(&error) => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Ok(()),
        }
    }
    Err(build_block_error())
}

pub(super) fn build_unreadable_error(file_name: &str) -> io::Error {
    let advice = "if the disk has lost it, remove it and sync";
    io::Error::other(format!("no part of {file_name} can be read, and it was not changed; {advice}"))
}

/// The offsets and lengths of the failed reads of one file.
#[derive(Default)]
pub(super) struct FailedReads(RefCell<BTreeMap<u64, usize>>);

impl FailedReads {
    /// As [`read_bytes_at`], but a range that fails is recorded, and reads as zeros.
    pub fn read_bytes_at(&self, file: Option<&File>, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match file.map_or(Ok(()), |file| read_bytes_at(file, bytes, offset)) {
            Err(error) if is_read_error(&error) => {
                self.0.borrow_mut().insert(offset, bytes.len());
                Ok(())
            }
            result => result,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn has_offset_below(&self, end_offset: u64) -> bool {
        self.0.borrow().range(..end_offset).next().is_some()
    }

    /// Fails unless each recorded range of `file` still fails while another part of it can be read.
    pub fn confirm_damage(&self, file: Option<&File>, name: &str) -> io::Result<()> {
        let Some(file) = file.filter(|_| !self.is_empty()) else { return Ok(()) };
        sleep_blocking(CONFIRMATION_DELAY);
        let is_readable = |offset, length| read_bytes_at(file, &mut vec![0; length], offset).is_ok();
        if !(0..file.metadata()?.len()).step_by(PAGE_BYTES).any(|offset| is_readable(offset, 1)) {
            return Err(build_unreadable_error(name));
        }
        match self.0.borrow().iter().any(|(offset, length)| is_readable(*offset, *length)) {
            true => Err(io::Error::other(format!("a read of {name} failed temporarily; try again"))),
            false => Ok(()),
        }
    }
}
