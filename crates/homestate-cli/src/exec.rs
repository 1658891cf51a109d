//! The `--exec` effect handler: a shell command that gets the action as JSON on standard input.

use std::{process::Stdio, time::Duration};

use clap::Args;
use homestate_core::contract::{Effect, Outcome};
use tokio::{io::AsyncWriteExt, process::Command, time::timeout};

use crate::input::parse_seconds;

/// The only exit code with which a command states that nothing happened.
const FAILED_EXIT_CODE: i32 = 10;

#[derive(Args, Clone)]
pub struct ExecArgs {
    /// The effect handler: a shell command that gets the action as JSON on stdin. Exit 0 is
    /// succeeded, 10 is failed (certainly no effect), and anything else is unknown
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

impl EffectCommand {
    pub async fn run_effect(&self, effect: &Effect) -> Outcome {
        self.run_with_input(&serde_json::to_vec(effect).expect("an effect has only string keys")).await
    }

    /// The command's output goes to standard error, because standard output carries the result.
    async fn run_with_input(&self, action_json: &[u8]) -> Outcome {
        let mut command = Command::new("/bin/sh");
        command.arg("-c").arg(&self.command).stdin(Stdio::piped()).stdout(std::io::stderr()).process_group(0);
        let mut child = match command.spawn() {
            Ok(child) => child,
            Err(error) => {
                tracing::error!("cannot start the effect handler: {error}");
                return Outcome::Failed;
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
            _ => Outcome::Unknown,
        }
    }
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
            assert_eq!(command.run_with_input(br#"{"flight": 1}"#).await, expected);
        }
    }

    #[tokio::test]
    async fn timeout_is_unknown_even_if_the_input_is_not_read() {
        let command = EffectCommand { command: "sleep 600".to_owned(), timeout: Duration::from_millis(50) };
        assert_eq!(command.run_with_input(&vec![b'x'; 1 << 20]).await, Outcome::Unknown);
    }
}
