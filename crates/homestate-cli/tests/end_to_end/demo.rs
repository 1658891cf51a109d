//! `homestate demo`.

use std::process::Command;

use serde_json::json;

use crate::support::{PROGRAM, run_process};

#[test]
fn demo_books_once_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["demo", "--json"]).env("TMPDIR", directory.path()).env("XDG_STATE_HOME", directory.path());
    let report = run_process(command, b"").expect_json(0);
    assert_eq!(report["story"]["refused"]["changed_keys"], json!(["rule/travel/no-red-eye"]));
    assert_eq!(report["story"]["bookings"], json!(["XY456"]));
    assert!(report["storm"]["committed_actions"].as_u64() > Some(0));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
