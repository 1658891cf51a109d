//! Restarts the process after a failed sync of the household files.
//!
//! The kernel may have discarded what was written to them, so no later checkpoint is safe. A start writes it again from the
//! Raft log. The process replaces itself, and so needs no service manager.

use std::{os::unix::process::CommandExt, process::Command, time::Duration};

use homestate_storage::Storage;

use crate::server::FIRST_START_VARIABLE;

/// Set in a process that has replaced its predecessor.
const RESTART_VARIABLE: &str = "HOMESTATE_RESTARTED";
/// A disk that keeps failing restarts its node at most this often.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Call it at the node's start.
pub(crate) async fn wait_for_failed_sync(storage: &Storage) {
    if std::env::var_os(RESTART_VARIABLE).is_some() {
        tokio::time::sleep(MIN_RESTART_INTERVAL).await;
    }
    while !storage.has_failed_sync() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns only if that fails.
pub(crate) fn restart_process() -> anyhow::Error {
    let error = std::env::current_exe().map_or_else(
        |error| error,
        |program| {
            let (mut command, mut arguments) = (Command::new(program), std::env::args_os());
            command.arg0(arguments.next().unwrap_or_default()).args(arguments);
            command.env_remove(FIRST_START_VARIABLE).env(RESTART_VARIABLE, "1").exec()
        },
    );
    anyhow::Error::new(error).context("a disk sync has failed, and the node cannot restart itself; start it again")
}
