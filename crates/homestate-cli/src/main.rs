//! The `homestate` binary. Exit codes: 0 success or committed, 1 error, 2 usage, 3 held, 4 refused.

mod commands;
mod daemon;
mod demo;
mod exec;
mod input;
mod mcp;
mod output;
mod progress;
mod target;

use std::{
    io::{self, IsTerminal, Write},
    process::ExitCode,
};

use clap::Parser;
use tracing_subscriber::EnvFilter;

const AFTER_HELP: &str = "Start with `homestate demo`. Device commands take --dir or HOMESTATE_DIR.\n\
    Exit codes: 0 success or committed, 1 error, 2 usage, 3 held, 4 refused.";

/// A replicated state store for assistants that work offline and act on current state.
#[derive(Parser)]
#[command(name = "homestate", version, after_help = AFTER_HELP)]
struct Cli {
    /// Print one JSON object on stdout
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    init_logging(matches!(cli.command, commands::Command::Server(_)));
    let result = commands::run_command(cli.command, cli.json).and_then(|output| match output.print(cli.json) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(output.exit_code),
    });
    ExitCode::from(result.unwrap_or_else(|error| {
        if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            return 1;
        }
        // Either output may be the one that has failed.
        let _ = writeln!(io::stderr(), "error: {error:#}");
        if cli.json {
            let _ = writeln!(io::stdout(), "{}", serde_json::json!({ "error": format!("{error:#}") }));
        }
        1
    }))
}

/// A node logs more than the other commands, and as JSON lines unless stderr is a terminal.
fn init_logging(is_server: bool) {
    let default_filter = if is_server { "warn,homestate=info" } else { "warn" };
    let filter = EnvFilter::try_from_env("HOMESTATE_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    // By default a failed write is reported with `eprintln!`, which panics if stderr is a file on a full disk.
    let builder = tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(io::stderr);
    let is_terminal = io::stderr().is_terminal();
    if is_server && !is_terminal {
        builder.json().flatten_event(true).init();
    } else {
        builder.with_ansi(is_terminal).init();
    }
}
