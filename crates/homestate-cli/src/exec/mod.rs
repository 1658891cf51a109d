//! The `--exec` effect handler: a shell command that gets the action as JSON on standard input.

mod program;
mod supervisor;

use std::{
    io,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
    time::Duration,
};

use clap::Args;
use futures::future::BoxFuture;
use homestate::{Clock, SystemClock, action::HandlerLock};
use homestate_api::{DefaultHandler, LocalBackend, StreamEffects};
use homestate_core::contract::{Effect, Outcome};
use tokio::{
    process::Child,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

pub use self::supervisor::{SUPERVISOR_COMMAND, SupervisorArgs, run_supervisor, wait_for_supervisors};
use self::{
    program::find_missing_program,
    supervisor::{Supervisor, kill_handler, spawn_supervised},
};
use crate::input::parse_seconds;

/// Is set in a handler's environment, so that its commands connect to the daemon's `handler_address`.
pub const HANDLER_VARIABLE: &str = "HOMESTATE_HANDLER";
/// The only exit code with which a command states that nothing happened.
const FAILED_EXIT_CODE: i32 = 10;
const MAX_RUNNING_HANDLERS: u64 = 256;
/// The input pipe, the output, the process handle, a connection to the daemon, and as many for the process itself.
const DESCRIPTORS_PER_HANDLER: u64 = 8;
/// For the store, the connections to the cloud and to peers, and the start of a handler.
const RESERVED_DESCRIPTORS: u64 = 32;
const MIN_CONNECTIONS: u64 = 4;
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A spawn has about 12 descriptors open, so the concurrent ones take a tenth of the limit.
const DESCRIPTOR_LIMIT_PER_SPAWN: u64 = 128;

/// Without it, the handlers of simultaneous local commits would leave the store no descriptor while they start.
static LOCAL_SPAWNS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new((get_descriptor_limit() / DESCRIPTOR_LIMIT_PER_SPAWN).clamp(1, MAX_RUNNING_HANDLERS) as usize)
});

#[derive(Args, Clone)]
pub struct ExecArgs {
    /// The effect handler: a shell command that gets the action as JSON on stdin. Exit 0 is
    /// succeeded, 10 is failed (certainly no effect), a missing program is not_run, and anything else is unknown
    #[arg(long, value_name = "COMMAND", value_parser = parse_command)]
    exec: Option<String>,
    /// Kill the handler after this long; the outcome is then unknown
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    exec_timeout: Duration,
}

/// `sh` exits 0 for a blank command, as from an unset variable, so every effect would count as succeeded.
fn parse_command(command: &str) -> anyhow::Result<String> {
    anyhow::ensure!(!command.trim().is_empty(), "the command is empty");
    Ok(command.to_owned())
}

impl ExecArgs {
    pub fn build_command(&self, store_directory: &Path) -> Option<EffectCommand> {
        self.exec.clone().map(|command| EffectCommand {
            command,
            timeout: self.exec_timeout,
            store_directory: store_directory.to_owned(),
        })
    }
}

#[derive(Clone)]
pub struct EffectCommand {
    command: String,
    timeout: Duration,
    /// Holds the [`HandlerLock`] of each running handler.
    store_directory: PathBuf,
}

impl DefaultHandler for EffectCommand {
    fn run_effect<'a>(&'a self, effect: &'a Effect, is_local: bool) -> BoxFuture<'a, Outcome> {
        Box::pin(self.run_effect(effect, is_local, None, false))
    }
}

impl EffectCommand {
    /// Makes this the handler of the effects of `backend` that match `filter`.
    pub fn register(self, backend: &LocalBackend, filter: StreamEffects) {
        let filter = self.limit_filter(filter);
        backend.set_default_handler(std::sync::Arc::new(self), filter);
    }

    /// Sets `max_running`, unless `filter` has it, to what the descriptor limit of this process allows. The daemon also
    /// waits one timeout for the handler's start, and one for its exit.
    pub fn limit_filter(&self, filter: StreamEffects) -> StreamEffects {
        let max_running = (get_descriptor_limit() / DESCRIPTORS_PER_HANDLER).clamp(1, MAX_RUNNING_HANDLERS) as usize;
        let extra_timeout_s = Some(self.timeout.as_secs().saturating_mul(2).try_into().unwrap_or(u32::MAX));
        StreamEffects { max_running: filter.max_running.or(Some(max_running)), extra_timeout_s, ..filter }
    }

    /// Retries for up to the handler's timeout while descriptors or processes are exhausted, unless a permit would
    /// expire meanwhile.
    async fn spawn_handler(
        &self,
        effect: &Effect,
        is_local: bool,
        mut has_lock_path: bool,
    ) -> io::Result<(Child, Supervisor)> {
        let (started_at, mut input_line) = (Instant::now(), serde_json::to_vec(effect)?);
        input_line.push(b'\n');
        loop {
            let spawn = async {
                // `max_running` limits the gated effects, whose permits would expire in this queue.
                let _permit = if is_local { LOCAL_SPAWNS.acquire().await.ok() } else { None };
                let mut command = Command::new("/bin/sh");
                command.arg("-c").arg(&self.command).env(HANDLER_VARIABLE, "1");
                let acquire_lock = if has_lock_path { HandlerLock::acquire_existing } else { HandlerLock::acquire };
                let lock = acquire_lock(&self.store_directory, &effect.request_id)?;
                // A failed spawn removes the file.
                has_lock_path = false;
                spawn_supervised(command, &input_line, self.timeout, lock).await
            };
            match spawn.await {
                Err(error) if is_local && is_resource_exhausted(&error) && started_at.elapsed() < self.timeout => {
                    sleep(SPAWN_RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// The parameters are those of [`homestate_api::PendingEffect`].
    pub async fn run_effect(
        &self,
        effect: &Effect,
        is_local: bool,
        deadline_uptime_ms: Option<u64>,
        has_lock_path: bool,
    ) -> Outcome {
        // Only a lookup before the start proves that nothing has run: a handler may exit with any code, and remove itself.
        if let Some(program) = find_missing_program(&self.command).await {
            tracing::error!("cannot start the effect handler: {program} or its interpreter is not an executable file");
            return Outcome::NotRun;
        }
        if deadline_uptime_ms.is_some_and(|deadline_ms| deadline_ms <= SystemClock.get_boot_time().uptime_ms) {
            tracing::warn!("the effect of {:?} is not run, because its start deadline has passed", effect.request_id);
            return Outcome::NotRun;
        }
        let (mut child, mut supervisor) = match self.spawn_handler(effect, is_local, has_lock_path).await {
            Ok(processes) => processes,
            Err(error) => {
                tracing::error!("cannot start the effect handler: {error}");
                return Outcome::NotRun;
            }
        };
        let pid = child.id().expect("the child is not reaped") as libc::pid_t;
        let status = timeout(self.timeout, child.wait()).await;
        let exit_code = status.ok().and_then(|status| status.ok()?.code());
        if child.id().is_some() {
            tracing::warn!("the effect handler did not exit within {:?} and is killed", self.timeout);
            kill_handler(pid);
            let _ = child.wait().await;
        } else if !matches!(exit_code, Some(0 | FAILED_EXIT_CODE)) {
            supervisor.keep_lock_for_group(pid);
        }
        drop(supervisor);
        match exit_code {
            Some(0) => Outcome::Succeeded,
            Some(FAILED_EXIT_CODE) => Outcome::Failed,
            _ => Outcome::Unknown,
        }
    }
}

/// Returns how many connections a daemon accepts at its `http_address`. With `has_command`, each may wait for a handler,
/// which then has a descriptor too: `max_running` does not limit the handlers of local commits.
pub fn get_max_connections(has_command: bool) -> usize {
    let descriptor_limit = get_descriptor_limit();
    let available_count =
        descriptor_limit.saturating_sub(RESERVED_DESCRIPTORS + descriptor_limit / DESCRIPTORS_PER_HANDLER);
    (available_count / if has_command { 2 } else { 1 }).max(MIN_CONNECTIONS).try_into().unwrap_or(usize::MAX)
}

fn get_descriptor_limit() -> u64 {
    rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX)
}

fn is_resource_exhausted(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::EAGAIN))
}

#[cfg(test)]
mod tests {
    use clap::FromArgMatches;

    use super::*;

    #[test]
    fn the_effect_stream_waits_for_the_start_and_the_exit_of_a_handler() {
        let parser = ExecArgs::augment_args(clap::Command::new("sync"));
        let matches = parser.get_matches_from(["sync", "--exec=true", "--exec-timeout=3600"]);
        let command = ExecArgs::from_arg_matches(&matches).unwrap().build_command(Path::new("store")).unwrap();
        assert_eq!(command.limit_filter(StreamEffects::default()).extra_timeout_s, Some(7200));
    }
}
