//! Lets a process that waits for the cloud release the store to one that waits for the store.
//!
//! The second holds a shared lock on the store's directory, which needs no disk space and ends with the process.

use std::{
    fs::{File, TryLockError},
    path::Path,
    time::Duration,
};

use homestate::{ConnectionPhase, Device};
use homestate_api::{Error, ErrorCode};

/// A handshake gets this long, which is less than the other process's [`crate::target::LOCK_TIMEOUT`].
const CONNECT_DELAY: Duration = Duration::from_millis(1_250);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CONTENTION_MESSAGE: &str = "the cloud is not connected, and another process waits for the store; try again later";

/// Keep the result while the store in `directory` is locked.
pub fn announce_wait(directory: &Path) -> Option<File> {
    File::open(directory).ok().filter(|file| file.try_lock_shared().is_ok())
}

/// Returns once another process waits for the store, while `device` waits for a connection. A session that is not
/// welcomed yet counts as one, because its requests leave with its `Hello`.
pub async fn wait_for_contention(device: &Device) -> Error {
    let has_waiter = |directory: &Path| {
        File::open(directory).is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    };
    tokio::time::sleep(CONNECT_DELAY).await;
    loop {
        let state = device.get_sync_state();
        if state.phase == ConnectionPhase::Connecting
            && state.address.is_none()
            && device.get_directory().is_some_and(has_waiter)
        {
            return Error::new(ErrorCode::Unavailable, CONTENTION_MESSAGE);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Reports whether `error` is from [`wait_for_contention`].
pub fn is_contention(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.message == CONTENTION_MESSAGE)
}
