//! The fleet runner: runs a workload against real server processes with the production device
//! library, measures it, and has the history checked. See `docs/fleet-runner.md`.

mod archive;
mod arguments;
mod coordinator;
mod host;
pub(crate) mod household;
mod light;
mod link;
mod measure;
pub mod os;
mod plan;
pub mod random;
mod report;
mod results;
mod schedule;
mod servers;
mod setup_cache;
mod timer;
mod usage;
pub mod values;
mod worker;
pub mod workload;

use std::process::ExitCode;

use anyhow::Result;
use arguments::{HostArguments, ProvisionArguments, RunArguments, WorkerArguments, WorkloadArguments};

#[derive(clap::Subcommand, Debug)]
pub enum Command {
    /// Runs a workload against real server processes on this machine.
    Run(RunArguments),
    /// Creates the cluster directory for a run on several machines.
    Provision(ProvisionArguments),
    /// Runs one server of a run on several machines, with its faults.
    Host(HostArguments),
    /// Runs and verifies a share of a workload's households.
    Worker(WorkerArguments),
    /// Merges the result files of hosts and workers into the reports.
    Report(WorkloadArguments),
}

impl Command {
    pub fn execute(&self, is_json: bool) -> Result<ExitCode> {
        homestate_server::raise_descriptor_limit()?;
        let build_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        let report = match self {
            Self::Run(arguments) => Some(build_runtime()?.block_on(coordinator::run_workload(arguments))?),
            Self::Report(arguments) => {
                Some(report::write_reports(&arguments.load_workload()?, &arguments.output_directory)?)
            }
            Self::Provision(arguments) => host::provision_cluster(arguments).map(|()| None)?,
            Self::Host(arguments) => build_runtime()?.block_on(host::run_host(arguments)).map(|()| None)?,
            Self::Worker(arguments) => worker::run_worker(arguments).map(|()| None)?,
        };
        let Some(report) = report else { return Ok(ExitCode::SUCCESS) };
        println!("{}", if is_json { serde_json::to_string(&report)? } else { report.to_string() });
        Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
