//! The command-line arguments of the fleet commands.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::{
    setup_cache::{SetupEntry, SetupMode},
    workload::Workload,
};

#[derive(Args, Clone, Debug)]
pub struct WorkloadArguments {
    /// The workload's TOML file.
    pub workload: PathBuf,
    /// The directory for the history, the server logs and the reports.
    #[arg(long = "out", value_name = "DIR")]
    pub output_directory: PathBuf,
    /// Multiplies the household counts.
    #[arg(long, default_value_t = 1.0, value_name = "F")]
    pub scale: f64,
    /// Uses the sizes of the workload's `multi_machine` table.
    #[arg(long)]
    pub multi_machine: bool,
    /// The name under which the report lists this machine.
    #[arg(long, default_value = "localhost", value_name = "NAME")]
    pub machine: String,
}

#[derive(Args, Clone, Debug)]
pub struct ServerArguments {
    /// The `homestate` binary [default: the one beside this program].
    #[arg(long, value_name = "FILE")]
    pub server_program: Option<PathBuf>,
    /// A memory cgroup in which to create one child for each server, to enforce `memory_gib_each`.
    #[arg(long, value_name = "DIR", env = "HOMESTATE_CGROUP_PARENT")]
    pub cgroup_parent: Option<PathBuf>,
}

#[derive(Args, Clone, Debug)]
pub struct DeviceArguments {
    /// Where to create the device stores [default: /dev/shm if it has room, otherwise DIR].
    #[arg(long, value_name = "DIR")]
    pub device_directory: Option<PathBuf>,
}

#[derive(Args, Debug)]
pub struct RunArguments {
    #[command(flatten)]
    pub common: WorkloadArguments,
    #[command(flatten)]
    pub servers: ServerArguments,
    #[command(flatten)]
    pub devices: DeviceArguments,
    /// The number of device processes [default: from the cores and the descriptor limit].
    #[arg(long, value_name = "N")]
    pub worker_count: Option<usize>,
    /// Keeps the servers' data in DIR/cluster after the run.
    #[arg(long)]
    pub keep_data: bool,
    /// Saves the workload's setup in DIR, or copies it from there if an earlier run has saved it.
    #[arg(long, value_name = "DIR", conflicts_with = "archive")]
    pub setup_cache: Option<PathBuf>,
    /// Starts the cluster's archive before setup.
    #[arg(long, value_name = "KIND")]
    pub archive: Option<super::archive::ArchiveKind>,
    /// The servers' `store_idle_timeout_s` [default: 7 days].
    #[arg(long, value_name = "SECONDS", requires = "archive")]
    pub store_idle_timeout_s: Option<std::num::NonZeroU32>,
}

#[derive(Args, Debug)]
pub struct WorkerArguments {
    #[command(flatten)]
    pub common: WorkloadArguments,
    #[command(flatten)]
    pub devices: DeviceArguments,
    /// The cluster directory, which holds the servers' addresses and the admin credential.
    #[arg(long, value_name = "DIR")]
    pub cluster: PathBuf,
    /// Selects this worker's share of the households, from 0.
    #[arg(long, value_name = "I")]
    pub worker_index: usize,
    #[arg(long, value_name = "N")]
    pub worker_count: usize,
    /// The Unix time in seconds of the measured phase's start. Without it, the worker must be a
    /// child of `run`, which releases each phase through standard input.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<f64>,
    /// The threads that run devices [default: one for each core].
    #[arg(long, value_name = "N")]
    pub thread_count: Option<usize>,
    /// Runs reconnecting devices at normal priority. Use it if other programs keep the cores busy.
    #[arg(long)]
    pub equal_priority: bool,
    /// A local address from which light devices connect. Each adds a range of ephemeral ports.
    #[arg(long = "source-address", value_name = "IP")]
    pub source_addresses: Vec<std::net::IpAddr>,
    /// Saves the households in DIR after setup, and exits.
    #[arg(long, value_name = "DIR", hide = true, conflicts_with = "restore_setup")]
    pub save_setup: Option<PathBuf>,
    /// Takes the households from a DIR of `--save-setup`.
    #[arg(long, value_name = "DIR", hide = true)]
    pub restore_setup: Option<PathBuf>,
}

impl WorkerArguments {
    pub fn get_setup_mode(&self) -> SetupMode {
        match (self.save_setup.clone(), self.restore_setup.clone()) {
            (Some(path), _) => SetupMode::Save(SetupEntry(path)),
            (_, Some(path)) => SetupMode::Restore(SetupEntry(path)),
            (None, None) => SetupMode::Generate,
        }
    }
}

#[derive(Args, Debug)]
pub struct HostArguments {
    #[command(flatten)]
    pub common: WorkloadArguments,
    #[command(flatten)]
    pub servers: ServerArguments,
    /// This machine's copy of the directory that `provision` created.
    #[arg(long, value_name = "DIR")]
    pub cluster: PathBuf,
    /// The server to run, from 0.
    #[arg(long, value_name = "I")]
    pub server_index: usize,
    /// The Unix time in seconds of the measured phase's start.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: f64,
}

#[derive(Args, Debug)]
pub struct ProvisionArguments {
    /// The cluster directory to create.
    #[arg(long, value_name = "DIR")]
    pub cluster: PathBuf,
    /// Server I uses 10 ports from this port plus 10 I.
    #[arg(long, default_value_t = 7400, value_name = "PORT")]
    pub base_port: u16,
    /// The workload's `replication_factor` [default: 3, or the number of hosts if that is lower].
    #[arg(long, value_name = "N")]
    pub replication_factor: Option<u8>,
    /// Each server's HOST or HOST=ZONE, in index order.
    #[arg(required = true)]
    pub hosts: Vec<String>,
}

impl WorkloadArguments {
    /// Loads the workload at its requested size, and creates the output directory.
    pub fn load_workload(&self) -> Result<Workload> {
        ensure!(self.scale.is_finite() && self.scale > 0.0, "--scale is {}, expected a number above 0", self.scale);
        let mut workload = Workload::load(&self.workload)?;
        if self.multi_machine {
            workload.apply_multi_machine()?;
        }
        workload.scale_households(self.scale);
        fs::create_dir_all(&self.output_directory)
            .with_context(|| format!("cannot create {}", self.output_directory.display()))?;
        Ok(workload)
    }

    pub fn format_arguments(&self) -> Vec<OsString> {
        let mut arguments = vec![
            self.workload.clone().into(),
            "--out".into(),
            self.output_directory.clone().into(),
            format!("--scale={}", self.scale).into(),
            format!("--machine={}", self.machine).into(),
        ];
        arguments.extend(self.multi_machine.then(|| "--multi-machine".into()));
        arguments
    }

    pub fn get_history_directory(&self) -> PathBuf {
        self.output_directory.join("history")
    }
}

impl ServerArguments {
    pub fn find_program(&self) -> Result<PathBuf> {
        let program = self.server_program.clone().unwrap_or(std::env::current_exe()?.with_file_name("homestate"));
        ensure!(program.is_file(), "{} does not exist; build it, or pass --server-program", program.display());
        Ok(std::path::absolute(program)?)
    }
}

impl DeviceArguments {
    /// Creates a directory for device stores, which is deleted on drop.
    pub fn create_directory(&self, workload: &Workload, output_directory: &Path) -> Result<tempfile::TempDir> {
        let shared_memory = Path::new("/dev/shm");
        let has_room = super::os::read_available_bytes(shared_memory)
            .is_ok_and(|bytes| bytes as f64 > workload.estimate_device_bytes());
        let parent =
            self.device_directory.as_deref().unwrap_or(if has_room { shared_memory } else { output_directory });
        let directory = tempfile::Builder::new().prefix("homestate-devices-").tempdir_in(parent);
        directory.with_context(|| format!("cannot create a directory in {}", parent.display()))
    }
}
