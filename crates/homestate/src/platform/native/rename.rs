//! Renames a file that another program may have open.

use std::{fs, io, path::Path, time::Duration};

/// `ERROR_ACCESS_DENIED`, `ERROR_SHARING_VIOLATION` and `ERROR_LOCK_VIOLATION`: a virus scanner or an indexer has the source or the
/// target open. Other systems rename an open file.
const TRANSIENT_ERROR_CODES: &[i32] = if cfg!(windows) { &[5, 32, 33] } else { &[] };
/// The delays double from 1 ms, to about 4 s in total.
const MAX_RETRY_COUNT: u32 = 12;

/// As [`fs::rename`], but it retries while another program prevents that.
pub fn rename_file(source: impl AsRef<Path>, target: impl AsRef<Path>) -> io::Result<()> {
    retry_operation(TRANSIENT_ERROR_CODES, std::thread::sleep, || fs::rename(&source, &target))
}

fn retry_operation(
    error_codes: &[i32],
    mut sleep: impl FnMut(Duration),
    mut operation: impl FnMut() -> io::Result<()>,
) -> io::Result<()> {
    for retry_index in 0..MAX_RETRY_COUNT {
        match operation() {
            Err(error) if error.raw_os_error().is_some_and(|code| error_codes.contains(&code)) => {
                sleep(Duration::from_millis(1 << retry_index))
            }
            result => return result,
        }
    }
    operation()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_transient_error_is_retried_and_only_up_to_the_limit() {
        for (code, failure_count, expected) in [(32, 3, (true, 7)), (32, 100, (false, 4095)), (2, 1, (false, 0))] {
            let (mut total, mut errors) =
                (Duration::ZERO, (0..failure_count).map(|_| io::Error::from_raw_os_error(code)));
            let result = retry_operation(&[32], |delay| total += delay, || errors.next().map_or(Ok(()), Err));
            assert_eq!((result.is_ok(), total.as_millis()), expected);
        }
    }
}
