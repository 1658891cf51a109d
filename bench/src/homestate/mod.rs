//! homestate itself, through its release binaries and the device library.

mod cluster;
mod gate;
mod steady;
mod thin_client;

pub use gate::run_gate;
pub use steady::run_steady_state;

use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use homestate_sim::fleet::os;
use tokio::process::Command;

use crate::Environment;
use crate::report::Measurements;

fn find_program(environment: &Environment, name: &str) -> Result<PathBuf> {
    let directory = environment.arguments.homestate_bin.as_ref().context("--homestate-bin is required")?;
    let program = std::path::absolute(directory.join(name))?;
    ensure!(program.is_file(), "{} does not exist", program.display());
    Ok(program)
}

/// Runs the workload with the fleet runner, which also checks the history.
pub async fn run_reconnects(environment: &Environment) -> Result<Measurements> {
    let directory = environment.create_data_directory()?;
    let mut command = Command::new(find_program(environment, "homestate-sim")?);
    command.arg("run").arg(&environment.arguments.workload).arg("--out").arg(directory.path());
    command.arg(format!("--scale={}", environment.arguments.scale)).stdin(Stdio::null());
    command.args(environment.arguments.archive.then_some("--archive=s3"));
    os::confine_child(&mut command, &environment.cores.all, None)?;
    let output = command.output().await?;
    let messages = [&output.stderr, &output.stdout].map(|bytes| String::from_utf8_lossy(bytes)).concat();
    ensure!(output.status.success(), "homestate-sim failed with {}:\n{messages}", output.status);

    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(directory.path().join("report.json"))?)?;
    let metric = "server_cpu_ms_per_reconnect";
    let summary =
        report["metrics"].as_array().and_then(|metrics| metrics.iter().find(|summary| summary["metric"] == metric));
    let cpu_ms =
        summary.and_then(|summary| summary["total"].as_f64()).with_context(|| format!("report.json lacks {metric}"))?;
    Ok(vec![(metric, cpu_ms)])
}
