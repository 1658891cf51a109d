//! The `homestate` binary. Exit codes: 0 success or committed, 1 error, 2 usage, 3 held, 4 refused.

mod commands;
mod contention;
mod daemon;
#[cfg(feature = "server")]
mod demo;
mod exec;
mod input;
mod logging;
mod mcp;
mod output;
mod progress;
mod signals;
mod target;

use std::{
    io::{self, Write},
    process::ExitCode,
};

use clap::{CommandFactory, FromArgMatches, Parser};

const FIRST_COMMAND: &str = if cfg!(feature = "server") { "demo" } else { "join" };
const AFTER_HELP: &str = "Device commands take --dir or HOMESTATE_DIR.\n\
    Exit codes: 0 success or committed, 1 error, 2 usage, 3 held, 4 refused.";

/// A replicated state store for assistants that work offline and act on current state.
#[derive(Parser)]
#[command(name = "homestate", version, after_help = format!("Start with `homestate {FIRST_COMMAND}`. {AFTER_HELP}"))]
struct Cli {
    /// Print one JSON object on stdout
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    // One runs for each effect, so it does not build the parser of the other commands.
    if std::env::args_os().nth(1).is_some_and(|name| name == exec::SUPERVISOR_COMMAND) {
        logging::init_logging(false);
        let result = exec::run_supervisor(exec::SupervisorArgs::parse_from(std::env::args_os().skip(1)));
        let result = result.map_err(|error| logging::print_line(format_args!("error: {error}")));
        logging::flush_log();
        return result.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
    }
    let matches = input::expand_path_arguments(Cli::command()).get_matches();
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    logging::init_logging(cli.command.is_server());
    let result = commands::run_command(cli.command, cli.json);
    logging::flush_log();
    let result = result.and_then(|output| match output.print(cli.json) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(output.exit_code),
    });
    ExitCode::from(result.unwrap_or_else(|error| {
        if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            return 1;
        }
        logging::print_line(format_args!("error: {error:#}"));
        logging::flush_log();
        if cli.json {
            let _ = writeln!(io::stdout(), "{}", serde_json::json!({ "error": format!("{error:#}") }));
        }
        1
    }))
}
