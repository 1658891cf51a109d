//! The `--exec` effect handler: a shell command that gets the action as JSON on standard input.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Stdio,
    time::Duration,
};

use clap::Args;
use futures::future::BoxFuture;
use homestate::{Clock, SystemClock};
use homestate_api::{DefaultHandler, LocalBackend, StreamEffects};
use homestate_core::contract::{Effect, Outcome};
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
    time::{Instant, sleep, timeout},
};

use crate::input::parse_seconds;

/// Is set in a handler's environment, so that its commands connect to the daemon's `handler_address`.
pub const HANDLER_VARIABLE: &str = "HOMESTATE_HANDLER";
/// The only exit code with which a command states that nothing happened.
const FAILED_EXIT_CODE: i32 = 10;
/// The exit codes of `sh` for a command that it cannot execute or find.
const NOT_STARTED_EXIT_CODES: [i32; 2] = [126, 127];
const MAX_RUNNING_HANDLERS: u64 = 256;
/// The input pipe, the output, the process handle, a connection to the daemon, and as many for the process itself.
const DESCRIPTORS_PER_HANDLER: u64 = 8;
/// For the store, the connections to the cloud and to peers, and the start of a handler.
const RESERVED_DESCRIPTORS: u64 = 32;
const MIN_CONNECTIONS: u64 = 4;
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Args, Clone)]
pub struct ExecArgs {
    /// The effect handler: a shell command that gets the action as JSON on stdin. Exit 0 is
    /// succeeded, 10 is failed (certainly no effect), a missing program is not_run, and anything else is unknown
    #[arg(long, value_name = "COMMAND")]
    exec: Option<String>,
    /// Kill the handler after this long; the outcome is then unknown
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    exec_timeout: Duration,
}

impl ExecArgs {
    pub fn build_command(&self) -> Option<EffectCommand> {
        self.exec.clone().map(|command| EffectCommand { command, timeout: self.exec_timeout })
    }
}

#[derive(Clone)]
pub struct EffectCommand {
    command: String,
    pub timeout: Duration,
}

impl DefaultHandler for EffectCommand {
    fn run_effect<'a>(&'a self, effect: &'a Effect, is_local: bool) -> BoxFuture<'a, Outcome> {
        Box::pin(self.run_effect(effect, is_local, None))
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
    async fn spawn_handler(&self, command: &mut Command, is_local: bool) -> io::Result<Child> {
        let started_at = Instant::now();
        loop {
            match command.spawn() {
                Err(error) if is_local && is_resource_exhausted(&error) && started_at.elapsed() < self.timeout => {
                    sleep(SPAWN_RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// The parameters are those of [`homestate_api::PendingEffect`].
    pub async fn run_effect(&self, effect: &Effect, is_local: bool, deadline_uptime_ms: Option<u64>) -> Outcome {
        if deadline_uptime_ms.is_some_and(|deadline_ms| deadline_ms <= SystemClock.get_boot_time().uptime_ms) {
            tracing::warn!("the effect of {:?} is not run, because its start deadline has passed", effect.request_id);
            return Outcome::NotRun;
        }
        self.run_with_input(&serde_json::to_vec(effect).expect("an effect has only string keys"), is_local).await
    }

    /// The command's output goes to standard error, because standard output carries the result.
    async fn run_with_input(&self, action_json: &[u8], is_local: bool) -> Outcome {
        let program = find_only_program(&self.command);
        let program = program.as_deref();
        if let Some(path) = program.filter(|program| program.contains('/') && !is_executable(Path::new(program))) {
            tracing::error!("cannot start the effect handler: {path} or its interpreter is not an executable file");
            return Outcome::NotRun;
        }
        let mut command = Command::new("/bin/sh");
        command.arg("-c").arg(&self.command).stdin(Stdio::piped()).stdout(std::io::stderr()).process_group(0);
        command.env(HANDLER_VARIABLE, "1");
        let mut child = match self.spawn_handler(&mut command, is_local).await {
            Ok(child) => child,
            Err(error) => {
                tracing::error!("cannot start the effect handler: {error}");
                return Outcome::NotRun;
            }
        };
        let mut stdin = child.stdin.take().expect("stdin is piped");
        let input = [action_json, b"\n"].concat();
        // A handler need not read its input, so a failed write is not an error.
        let writer = tokio::spawn(async move { stdin.write_all(&input).await });
        let status = timeout(self.timeout, child.wait()).await;
        writer.abort();
        if let Some(pid) = child.id() {
            tracing::warn!("the effect handler did not exit within {:?} and is killed", self.timeout);
            // SAFETY: `killpg` has no memory effects, and the group's leader has not been reaped.
            unsafe { libc::killpg(pid as libc::pid_t, libc::SIGKILL) };
            let _ = child.wait().await;
        }
        match status.ok().and_then(|status| status.ok()?.code()) {
            Some(0) => Outcome::Succeeded,
            Some(FAILED_EXIT_CODE) => Outcome::Failed,
            // A handler that did start may exit with this code too.
            Some(code) if NOT_STARTED_EXIT_CODES.contains(&code) && is_unknown_command(&self.command).await => {
                Outcome::NotRun
            }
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

/// Returns the first word of `command` with its quotes, if `sh` runs at most one program for `command`.
fn find_only_command_word(command: &str) -> Option<&str> {
    let command = command.trim_ascii_start();
    let (mut characters, mut quote, mut word_end) = (command.char_indices().peekable(), None, None);
    while let Some((index, character)) = characters.next() {
        match (quote, character) {
            // A comment or `$'` would change the meaning of the quotes.
            (_, '\n') => return None,
            (None | Some('"'), '$') if characters.peek().is_some_and(|(_, next)| matches!(next, '(' | '\'')) => {
                return None;
            }
            (Some(opening), _) if opening == character => quote = None,
            (Some('\''), _) => {}
            (_, '\\') => _ = characters.next(),
            (_, '`') | (None, ';' | '&' | '|' | '(') => return None,
            (None, '\'' | '"') => quote = Some(character),
            (None, '>') => _ = characters.next_if(|(_, next)| *next == '&'),
            (None, ' ' | '\t') => _ = word_end.get_or_insert(index),
            _ => {}
        }
    }
    Some(&command[..word_end.unwrap_or(command.len())])
}

/// Returns the first word of `command`, if `sh` expands at most a leading `~/` in it and runs nothing else.
fn find_only_program(command: &str) -> Option<String> {
    let is_literal = |word: &String| !word.contains(['$', '*', '?', '[', '{', '<', '>', '=', '!']);
    let word = shlex::Shlex::new(find_only_command_word(command)?).next().filter(is_literal)?;
    match command.trim_ascii_start().strip_prefix('~') {
        Some(remainder) if remainder.starts_with('/') => Some(std::env::var("HOME").ok()? + word.strip_prefix('~')?),
        Some(_) => None,
        None => Some(word),
    }
}

/// Reports whether `path` is an executable file, and so is the interpreter that its `#!` line names.
fn is_executable(path: &Path) -> bool {
    let has_permission =
        |path: &Path| path.metadata().is_ok_and(|file| file.is_file() && file.permissions().mode() & 0o111 != 0);
    if !has_permission(path) {
        return false;
    }
    let mut start = Vec::new();
    let _ = File::open(path).and_then(|file| file.take(256).read_to_end(&mut start));
    let start = String::from_utf8_lossy(&start);
    let interpreter =
        start.strip_prefix("#!").and_then(|line| line.trim_start_matches([' ', '\t']).split([' ', '\t', '\n']).next());
    interpreter.is_none_or(|interpreter| interpreter.is_empty() || has_permission(Path::new(interpreter)))
}

/// Reports whether the only program of `command`, as `sh` expands it, is missing or not executable.
async fn is_unknown_command(command: &str) -> bool {
    let is_program = |word: &&str| !word.contains(['<', '>', '=', '!']);
    let Some(word) = find_only_command_word(command).filter(is_program) else { return false };
    let test = r#"case $1 in "") ;; */*) [ -f "$1" ] && [ -x "$1" ];; *) command -v "$1" > /dev/null;; esac"#;
    let lookup = Command::new("/bin/sh").args(["-c", &format!("set -- {word}; {test} || echo missing")]).output().await;
    lookup.is_ok_and(|output| output.stdout == b"missing\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_exit_code_10_is_failed() {
        for (command, expected) in [
            ("grep -q flight", Outcome::Succeeded),
            ("exit 10", Outcome::Failed),
            ("exit 1", Outcome::Unknown),
            ("kill -9 $$", Outcome::Unknown),
        ] {
            let command = EffectCommand { command: command.to_owned(), timeout: Duration::from_secs(60) };
            assert_eq!(command.run_with_input(br#"{"flight": 1}"#, false).await, expected);
        }
    }

    #[tokio::test]
    async fn handler_that_cannot_start_is_not_run() {
        let directory = tempfile::tempdir().unwrap();
        let create_script = |name: &str, text: &str, mode| {
            let path = directory.path().join(name);
            std::fs::write(&path, text).unwrap();
            std::fs::set_permissions(&path, std::fs::Permissions::from_mode(mode)).unwrap();
            path.display().to_string()
        };
        for (command, expected) in [
            ("/no/such/handler --flag >> /dev/null 2>&1".to_owned(), Outcome::NotRun),
            ("no-such-handler".to_owned(), Outcome::NotRun),
            ("'/no/such handler' --flag".to_owned(), Outcome::NotRun),
            ("/no/@such/handler".to_owned(), Outcome::NotRun),
            (format!("\"{}\"", create_script("with space", "", 0o644)), Outcome::NotRun),
            ("HOME=/no/such/directory true".to_owned(), Outcome::Succeeded),
            ("/bin/s[h] -c true".to_owned(), Outcome::Succeeded),
            ("${UNSET_VARIABLE}/bin/sh -c true".to_owned(), Outcome::Succeeded),
            (create_script("unmarked", "#!/bin/sh\n", 0o644), Outcome::NotRun),
            (create_script("orphan", "#!/no/such/interpreter\n", 0o755), Outcome::NotRun),
            (format!("sh {}", create_script("started", "no-such-command\n", 0o644)), Outcome::Unknown),
            ("/no/such/handler 'seat=aisle&bags=1' \"a;b\" c\\|d".to_owned(), Outcome::NotRun),
            ("$PWD/no/such/handler".to_owned(), Outcome::NotRun),
            (format!("\"$UNSET_VARIABLE\"{}", create_script("expanded", "", 0o644)), Outcome::NotRun),
            ("$UNSET_VARIABLE sh -c 'exit 127'".to_owned(), Outcome::Unknown),
            ("${UNSET_VARIABLE}/bin/sh -c 'exit 127'".to_owned(), Outcome::Unknown),
            ("${UNSET_VARIABLE:-sh -c} 'exit 127'".to_owned(), Outcome::Unknown),
            ("/no/such/handler \"$(true)\"".to_owned(), Outcome::Unknown),
            ("/no/such/handler # it's\ntrue # it's".to_owned(), Outcome::Succeeded),
            ("true; no-such-handler".to_owned(), Outcome::Unknown),
            ("exit 127".to_owned(), Outcome::Unknown),
        ] {
            let handler = EffectCommand { command, timeout: Duration::from_secs(60) };
            assert_eq!(handler.run_with_input(b"{}", false).await, expected, "{}", handler.command);
        }
    }

    #[tokio::test]
    async fn timeout_is_unknown_even_if_the_input_is_not_read() {
        let command = EffectCommand { command: "sleep 600".to_owned(), timeout: Duration::from_millis(50) };
        assert_eq!(command.run_with_input(&vec![b'x'; 1 << 20], false).await, Outcome::Unknown);
    }
}
