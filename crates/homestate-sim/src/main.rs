//! The `homestate-sim` binary.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use homestate_sim::{fleet, simulate};

/// Thousands of devices in one process miss the TLB and the caches at almost every allocation.
/// mimalloc packs them into huge pages. It also replaces `malloc`, for SQLite.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs homestate under generated load and faults, and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Prints the result as one JSON object.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Fleet(fleet::Command),
    /// Runs seeded, deterministic simulations of a cluster and a household under faults.
    Simulate(simulate::Command),
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let result = match &arguments.command {
        Command::Fleet(command) => command.execute(arguments.json),
        Command::Simulate(command) => command.execute(arguments.json),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
