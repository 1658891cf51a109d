//! Records what homestate's clients sent and got back, and checks it against the promises.
//!
//! This crate shares no code with the store. A history does not say when a write reached a
//! replica, so the checker bounds it from both sides:
//!
//! - what a replica *must* hold follows from its own writes, its earlier reads, its completed
//!   synchronizations and the causal past of all of these (`knowledge`);
//! - what it *may* hold follows from invocation times and recorded links (`connectivity`).
//!
//! A finding is reported only if no execution between the two bounds explains the history.

pub mod history;

mod actions;
mod budgets;
mod clock;
mod connectivity;
mod contested;
mod erasures;
mod household;
mod knowledge;
mod leaves;
mod linearizability;
mod reads;
mod registers;
mod relations;
mod removals;
mod report;

pub use report::{Category, Coverage, Finding, Report};

use std::path::Path;

use rayon::prelude::*;

use history::{Event, HistoryError};

/// Checks one household's complete history. `name` labels the findings.
pub fn check_events(name: &str, events: &[Event]) -> Report {
    let mut report = Report::default();
    let household = household::Household::build(events, &mut report);
    let knowledge = knowledge::Knowledge::derive(&household);
    let registers = registers::Registers::build(&household, &knowledge);
    removals::check_removals(&household, &mut report);
    reads::check_reads(&registers, &mut report);
    reads::check_final_states(&registers, &mut report);
    leaves::check_leaves(registers.household, &mut report);
    erasures::check_erasures(events, &mut report);
    actions::check_actions(&registers, &mut report);
    relations::check_relations(&household, &mut report);
    contested::check_contested(&registers, &mut report);
    budgets::check_budgets(&household, &mut report);
    linearizability::check_gate_commits(&registers, &mut report);
    report.coverage.household_count = 1;
    for finding in &mut report.findings {
        finding.household = name.to_owned();
    }
    report
}

/// Checks one history file.
pub fn check_file(path: &Path) -> Result<Report, HistoryError> {
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    Ok(check_events(&name, &history::read_history(path)?))
}

/// Checks every history file of `directory`, in parallel.
pub fn check_directory(directory: &Path) -> Result<Report, HistoryError> {
    let paths = history::list_history_files(directory)?;
    paths.par_iter().map(|path| check_file(path)).try_reduce(Report::default, |mut total, report| {
        total.merge(report);
        Ok(total)
    })
}
