//! The file format and the command.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use homestate_check::history::*;

fn write_history(directory: &Path, household: &str, events: &[Event]) {
    let writer = HistoryWriter::create(directory, household).unwrap();
    for event in events {
        writer.record(event.start_ns, event.end_ns, event.operation.clone());
    }
    writer.flush().unwrap();
}

fn run_checker(directory: &Path) -> Output {
    Command::new(std::env::var_os("CARGO_BIN_EXE_homestate-check").unwrap())
        .arg(directory)
        .arg("--json")
        .output()
        .unwrap()
}

#[test]
fn file_preserves_the_events_of_several_writers() {
    let directory = tempfile::tempdir().unwrap();
    let events = crate::model_store::generate_history(1, 3_000, None);
    let (first, second) = events.split_at(events.len() / 2);
    write_history(directory.path(), "a", first);
    write_history(directory.path(), "a", second);
    assert!(read_history(&directory.path().join("a.history")).unwrap() == events);
}

#[test]
fn exit_code_reports_findings_and_unreadable_input() {
    let directory = tempfile::tempdir().unwrap();
    assert!(String::from_utf8_lossy(&run_checker(directory.path()).stderr).contains("no .history file"));

    write_history(directory.path(), "correct", &crate::model_store::generate_history(1, 200, None));
    assert_eq!(run_checker(directory.path()).status.code(), Some(0));

    let operation = Operation::FailedRead { device: 0, error: "offline".into() };
    write_history(directory.path(), "incorrect", &[Event { start_ns: 0, end_ns: 1, operation }]);
    let output = run_checker(directory.path());
    let report: homestate_check::Report = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), report.unjustified_refusal_count), (Some(1), 1));
    assert_eq!((report.coverage.household_count, report.findings[0].household.as_str()), (2, "incorrect"));
}

#[test]
fn corrupt_truncated_and_newer_files_are_errors() {
    let directory = tempfile::tempdir().unwrap();
    write_history(directory.path(), "a", &crate::model_store::generate_history(1, 50, None));
    let path = directory.path().join("a.history");
    let original = fs::read(&path).unwrap();
    let read_edited = |edit: fn(&mut Vec<u8>)| {
        let mut bytes = original.clone();
        edit(&mut bytes);
        fs::write(&path, bytes).unwrap();
        read_history(&path).unwrap_err()
    };
    assert!(matches!(read_edited(|bytes| bytes[4] += 1), HistoryError::UnsupportedVersion { .. }));
    assert!(matches!(read_edited(|bytes| bytes[100] ^= 1), HistoryError::InvalidBlock { .. }));
    assert!(matches!(read_edited(|bytes| bytes.truncate(100)), HistoryError::InvalidBlock { .. }));
}

#[test]
fn version_1_fixture_is_still_readable() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1.history");
    let report = homestate_check::check_file(&fixture).unwrap();
    assert!(report.is_clean() && report.coverage.commit_count > 0, "{report}");
}
