//! The subcommands. Each module has its arguments and a `run_command` that returns an [`Output`].

use anyhow::Result;
use clap::{CommandFactory, Subcommand};

use crate::{Cli, output::Output};

#[derive(Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

/// Runs outside any runtime, so that each command builds the one it needs.
pub fn run_command(command: Command) -> Result<Output> {
    match command {
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "homestate", &mut script);
            let script = String::from_utf8(script)?;
            Ok(Output::new(&serde_json::json!({ "script": script }), script))
        }
    }
}
