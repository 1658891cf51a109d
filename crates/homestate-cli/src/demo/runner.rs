//! Runs this binary's own commands as child processes, and prints the narration.

use std::{path::PathBuf, process::Stdio};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::process::Command;

pub struct Runner {
    pub program: PathBuf,
    /// The working directory of every command. It holds all files of the demo.
    pub directory: PathBuf,
    pub is_quiet: bool,
}

impl Runner {
    /// Runs a command on the store of `device`. A held or refused action is a result.
    pub async fn run_command<T: DeserializeOwned>(&self, device: &str, arguments: &[&str]) -> Result<T> {
        let output = Command::new(&self.program)
            .args(arguments)
            .arg("--json")
            .current_dir(&self.directory)
            .env("HOMESTATE_DIR", self.directory.join(device))
            .env("XDG_STATE_HOME", self.directory.join("state"))
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .output()
            .await?;
        let description = format!("`homestate {}` on the {device}", arguments.join(" "));
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(matches!(output.status.code(), Some(0 | 3 | 4)), "{description}: {}", stderr.trim());
        serde_json::from_slice(&output.stdout).with_context(|| format!("{description} printed an unexpected result"))
    }

    /// Runs a command whose result is not needed.
    pub async fn apply_command(&self, device: &str, arguments: &[&str]) -> Result<()> {
        self.run_command::<Value>(device, arguments).await.map(drop)
    }

    pub fn write_json(&self, file_name: &str, document: &Value) -> Result<()> {
        Ok(std::fs::write(self.directory.join(file_name), document.to_string())?)
    }

    pub fn print_heading(&self, text: &str) {
        if !self.is_quiet {
            println!("\n== {text}");
        }
    }

    pub fn print_step(&self, subject: &str, text: &str) {
        if !self.is_quiet {
            println!("  {subject:<8} {text}");
        }
    }
}
