//! Runs small workloads through the `homestate-sim` binary against real server processes.

use std::{
    path::Path,
    process::{Command, Output},
};

use homestate_powerloss::IGNORE_SYNCS_VARIABLE;
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_homestate-sim");
const POWER_LOSS: &str = include_str!("fixtures/power-loss.toml");
const LIGHT_STORM: &str = include_str!("fixtures/light-storm.toml");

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

fn build_command(workload: &str, directory: &Path, scale: &str) -> Command {
    let path = directory.join("workload.toml");
    std::fs::write(&path, workload).unwrap();
    let mut command = Command::new(PROGRAM);
    command.arg("run").arg(path).arg("--out").arg(directory).args(["--json", "--scale", scale]);
    command
}

fn run_workload(workload: &str, directory: &Path, scale: &str) -> Output {
    build_command(workload, directory, scale).output().unwrap()
}

fn run_for_report(workload: &str, environment: &[(&str, &str)]) -> Value {
    build_server_program();
    let directory = tempfile::tempdir().unwrap();
    let output = build_command(workload, directory.path(), "1").envs(environment.iter().copied()).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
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

#[test]
fn power_loss_of_every_machine_breaks_no_promise() {
    let report = run_for_report(POWER_LOSS, &[]);
    assert_eq!(report["passed"], true, "{report:#}");
}

#[test]
fn power_loss_discards_unsynced_bytes_and_the_checker_finds_a_missing_sync() {
    for (pattern, count_name) in [
        ("/cluster/", "power_loss.server_discarded_bytes"),
        ("/homestate-devices-", "power_loss.device_discarded_bytes"),
    ] {
        // Another preloaded library must not displace the one that discards.
        let report = run_for_report(POWER_LOSS, &[(IGNORE_SYNCS_VARIABLE, pattern), ("LD_PRELOAD", "libc.so.6")]);
        assert!(report["counts"][count_name].as_u64() > Some(0), "{report:#}");
        assert!(report["pass"]["promise_violation_count"].as_u64() > Some(0), "{report:#}");
    }
}

#[test]
fn memory_limit_that_is_not_enforced_is_named_and_still_fails_a_larger_server() {
    let workload = POWER_LOSS.replace("memory_gib_each = 1", "memory_gib_each = 0.001");
    let report = run_for_report(&workload.replace("measured_duration_s = 12", "measured_duration_s = 1"), &[]);
    assert!(report["unenforced_fields"].as_array().unwrap().contains(&"memory_gib_each".into()), "{report:#}");
    assert!(report["errors"][0].as_str().unwrap().contains("above memory_gib_each"), "{report:#}");
    assert_eq!(report["passed"], false);
}

#[test]
fn light_devices_pass_their_checks_after_a_generated_and_a_cached_setup() {
    build_server_program();
    let (cache, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    for is_cached in [false, true] {
        let mut command = build_command(LIGHT_STORM, directory.path(), "1");
        let output = command.arg("--setup-cache").arg(cache.path()).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert!(output.status.success(), "{report:#}");
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains(": history took"), !is_cached);
        let counts = &report["counts"];
        assert_eq!((&counts["light.devices"], &counts["light.checked_replicas"]), (&(19 * 3).into(), &(19 * 6).into()));
        for name in
            ["actions.committed", "actions.refused.stale_read", "actions.refused.over_budget", "checked.effect_count"]
        {
            assert!(counts[name].as_u64() > Some(0), "{name} is missing from {counts}");
        }
    }
}

#[test]
fn light_devices_find_the_writes_that_servers_without_syncs_have_lost() {
    // The production household may never finish, and only the findings matter here.
    let workload = LIGHT_STORM.replace("drain_timeout_s = 120", "drain_timeout_s = 30");
    let report = run_for_report(&workload, &[(IGNORE_SYNCS_VARIABLE, "/cluster/")]);
    let mut findings = report["findings"].as_array().unwrap().iter().filter_map(Value::as_str);
    assert!(findings.any(|finding| finding.starts_with("light household")), "{report:#}");
    assert_eq!(report["passed"], false);
}
