//! The `homestate-check` command.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use homestate_check::{Report, check_directory, check_file};

/// Checks recorded histories against promises P1 to P6.
///
/// Exits 0 if there is no finding, 1 if there is one or a history cannot be read, and 2 on a usage
/// error.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// History files, or directories of `.history` files.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// Print the report as one JSON object.
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mut total = Report::default();
    for path in &arguments.paths {
        match if path.is_dir() { check_directory(path) } else { check_file(path) } {
            Ok(report) => total.merge(report),
            Err(error) => {
                eprintln!("error: {error}");
                return ExitCode::FAILURE;
            }
        }
    }
    if arguments.json {
        println!("{}", serde_json::to_string(&total).expect("a report has only string map keys"));
    } else {
        print!("{total}");
    }
    if total.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
