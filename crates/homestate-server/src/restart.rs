//! Restarts the process after a failed sync of the household files.
//!
//! The kernel may have discarded what was written to them, so no later checkpoint is safe. A start writes it again from the
//! Raft log. The process replaces itself, and so needs no service manager.

use std::{
    fs::File,
    os::{fd::AsRawFd, unix::process::CommandExt},
    path::Path,
    process::Command,
    sync::OnceLock,
    time::Duration,
};

use homestate_storage::Storage;

use crate::{files, server::FIRST_START_VARIABLE};

/// Set in a process that has replaced its predecessor.
const RESTART_VARIABLE: &str = "HOMESTATE_RESTARTED";
/// The path of the predecessor's [`SECRET_COPY`].
const SECRET_VARIABLE: &str = "HOMESTATE_INHERITED_JOIN_SECRET";
/// A disk that keeps failing restarts its node at most this often.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

static SECRET_COPY: OnceLock<File> = OnceLock::new();

/// Call it at the node's start.
pub(crate) async fn wait_for_failed_sync(storage: &Storage) {
    if std::env::var_os(RESTART_VARIABLE).is_some() {
        tokio::time::sleep(MIN_RESTART_INTERVAL).await;
    }
    while !storage.has_failed_sync() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Reads the join secret. One from a pipe cannot be read again, so a restart inherits a copy in memory.
pub(crate) fn read_join_secret(path: &Path) -> anyhow::Result<String> {
    if let Some(inherited_path) = std::env::var_os(SECRET_VARIABLE) {
        return files::read_text(Path::new(&inherited_path));
    }
    let secret = files::read_text(path)?;
    #[cfg(target_os = "linux")]
    if !path.is_file() {
        use std::{io::Write, os::fd::FromRawFd};
        // SAFETY: the name is a C string. Without `MFD_CLOEXEC` the descriptor outlives a restart.
        let descriptor = unsafe { libc::memfd_create(c"join-secret".as_ptr(), 0) };
        // SAFETY: the descriptor is new, and nothing else owns it.
        if let Some(mut file) = (descriptor >= 0).then(|| unsafe { File::from_raw_fd(descriptor) })
            && file.write_all(secret.as_bytes()).is_ok()
        {
            let _ = SECRET_COPY.set(file);
        }
    }
    Ok(secret)
}

/// Returns only if that fails.
pub(crate) fn restart_process() -> anyhow::Error {
    // A program that was replaced or deleted has no path any more. The link would rename the process to `exe`.
    let program = std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    let (mut command, mut arguments) = (Command::new(program), std::env::args_os());
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command.envs(SECRET_COPY.get().map(|file| (SECRET_VARIABLE, format!("/proc/self/fd/{}", file.as_raw_fd()))));
    let error = command.env_remove(FIRST_START_VARIABLE).env(RESTART_VARIABLE, "1").exec();
    anyhow::Error::new(error).context("a disk sync has failed, and the node cannot restart itself; start it again")
}
