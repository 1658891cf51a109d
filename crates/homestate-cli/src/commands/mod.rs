//! The subcommands. Each module has its arguments and a `run_command` that returns an [`Output`].

mod action;
mod approval;
mod audit;
mod budget;
#[cfg(feature = "server")]
mod cluster;
mod device;
mod erasure;
#[cfg(feature = "server")]
mod household;
#[cfg(feature = "server")]
mod household_export;
mod item;
mod pages;
mod scope;
#[cfg(feature = "server")]
mod server;
mod store;
mod transfer;

use anyhow::Result;
use clap::{CommandFactory, Subcommand};
use tokio::signal::unix::{SignalKind, signal};

use crate::{Cli, exec, output::Output};

#[derive(Subcommand)]
pub enum Command {
    /// Run Gisela's story and a small storm on a real cluster in a temporary directory
    #[cfg(feature = "server")]
    Demo,
    #[command(flatten)]
    OnDevice(Box<device::DeviceCommand>),
    /// Create, run and operate a cluster
    #[cfg(feature = "server")]
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Create, inspect and delete households, as the operator
    #[cfg(feature = "server")]
    #[command(subcommand)]
    Household(household::Command),
    /// Run one cloud node
    #[cfg(feature = "server")]
    Server(server::Args),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    pub fn is_server(&self) -> bool {
        match self {
            #[cfg(feature = "server")]
            Self::Server(_) => true,
            _ => false,
        }
    }
}

/// Runs outside any runtime, so that each command builds the one it needs.
pub fn run_command(command: Command, is_json: bool) -> Result<Output> {
    match command {
        #[cfg(feature = "server")]
        Command::Demo => run_on_runtime(crate::demo::run_demo(is_json)),
        Command::OnDevice(command) => run_on_runtime(device::run_command(*command, is_json)),
        #[cfg(feature = "server")]
        Command::Cluster(command) => cluster::run_command(command),
        #[cfg(feature = "server")]
        Command::Household(command) => household::run_command(command),
        #[cfg(feature = "server")]
        Command::Server(args) => server::run_command(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "homestate", &mut script);
            let script = String::from_utf8(script)?;
            Ok(Output::new(&serde_json::json!({ "script": script }), script))
        }
    }
}

fn run_on_runtime(command: impl Future<Output = Result<Output>>) -> Result<Output> {
    // Requests move between threads, and each thread's arena would keep the memory of its largest page.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: the call takes no pointers.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 2);
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        // With a handler, a write past the file size limit is an error and does not kill the process.
        let _file_size_signal = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
        let result = command.await;
        exec::wait_for_supervisors().await;
        result
    });
    // A read of standard input cannot be cancelled, so the runtime's threads are not awaited.
    runtime.shutdown_background();
    result
}
