//! Benchmarks of the server's storage engine alone. `docs/storage.md` has the results.

mod aged;
mod checkpoint;
mod engines;
mod gate;
mod interference;
mod measure;
mod paging;
mod reconnect;
mod workload;
mod year;

use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    variant: engines::Variant,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Storage's share of a heavy reconnect, cold, on this engine or another.
    Reconnect(reconnect::Arguments),
    /// The weekly erase and cold reads of households that have aged for months.
    Aged(aged::Arguments),
    /// Checkpoints of 20,000 households, of which few change.
    Checkpoint,
    /// The lookups and the append of one gate commit.
    Gate,
    /// The latency of small synced appends during a large checkpoint.
    Interference,
    /// Paging through a household whose keys were written in random order.
    Paging,
    /// One year of a 50 MB household, as CSV.
    Year(year::Arguments),
}

fn main() -> anyhow::Result<()> {
    let Arguments { command, variant } = Arguments::parse();
    engines::VARIANT.get_or_init(|| variant);
    match command {
        Command::Reconnect(arguments) => reconnect::run_benchmark(&arguments),
        Command::Aged(arguments) => aged::run_benchmark(&arguments),
        Command::Checkpoint => checkpoint::run_benchmark(),
        Command::Gate => gate::run_benchmark(),
        Command::Interference => interference::run_benchmark(),
        Command::Paging => paging::run_benchmark(),
        Command::Year(arguments) => year::run_benchmark(&arguments),
    }
}
