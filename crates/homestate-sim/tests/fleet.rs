//! Runs small workloads through the `homestate-sim` binary against real server processes.

use std::{
    path::Path,
    process::{Command, Output},
};

use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_homestate-sim");

/// Cargo builds the server binary for a test of the whole workspace, but not for one of this package.
fn build_server_program() {
    let server = Path::new(PROGRAM).with_file_name("homestate");
    if !server.exists() {
        let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
        assert!(
            Command::new(env!("CARGO"))
                .args(["build", "-p", "homestate-cli", "--profile", profile])
                .status()
                .unwrap()
                .success()
        );
    }
}

fn run_workload(workload: &str, directory: &Path, scale: &str) -> Output {
    let path = directory.join("workload.toml");
    std::fs::write(&path, workload).unwrap();
    Command::new(PROGRAM)
        .arg("run")
        .arg(path)
        .arg("--out")
        .arg(directory)
        .args(["--json", "--scale", scale])
        .output()
        .unwrap()
}

#[test]
fn every_event_and_fault_keeps_the_promises() {
    build_server_program();
    let directory = tempfile::tempdir().unwrap();
    let output = run_workload(include_str!("../../../workloads/every-feature.toml"), directory.path(), "0.25");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert!(output.status.success(), "{report:#}");
    assert_eq!(report["faults"].as_array().unwrap().len(), 10);
    for name in [
        "actions.committed",
        "checked.effect_count",
        "events.add_device",
        "peer_syncs",
        "power_loss.server_intercepted_calls",
    ] {
        assert!(report["counts"][name].as_u64() > Some(0), "{name} is missing from {}", report["counts"]);
    }
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("gate_excess_ms by start time") && page.contains("power_loss_server [0, 1, 2]"));
}

#[test]
fn an_unknown_field_is_named_and_starts_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_workload(
        &include_str!("../../../workloads/storm.toml").replace("cold_start", "cold_boot"),
        directory.path(),
        "1",
    );
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("cold_boot"));
    assert!(!directory.path().join("cluster").exists());
}
