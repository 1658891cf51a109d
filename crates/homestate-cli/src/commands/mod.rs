//! The subcommands. Each module has its arguments and a `run_command` that returns an [`Output`].

mod cluster;
mod household;
mod server;

use anyhow::Result;
use clap::{CommandFactory, Subcommand};

use crate::{Cli, output::Output};

#[derive(Subcommand)]
pub enum Command {
    /// Create, run and operate a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Create, inspect and delete households, as the operator
    #[command(subcommand)]
    Household(household::Command),
    /// Run one cloud node
    Server(server::Args),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

/// Runs outside any runtime, so that each command builds the one it needs.
pub fn run_command(command: Command) -> Result<Output> {
    match command {
        Command::Cluster(command) => cluster::run_command(command),
        Command::Household(command) => household::run_command(command),
        Command::Server(args) => server::run_command(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "homestate", &mut script);
            let script = String::from_utf8(script)?;
            Ok(Output::new(&serde_json::json!({ "script": script }), script))
        }
    }
}
