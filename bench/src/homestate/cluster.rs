//! The nodes of a benchmark, as processes on loopback.

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use homestate_server::admin::AdminClient;
use homestate_server::launcher::{ClusterDirectory, ClusterOptions};
use homestate_sim::fleet::os;
use tokio::process::{Child, Command};

use super::find_program;
use crate::Environment;
use crate::gate::Servers;

pub const STATE_TIMEOUT: Duration = Duration::from_secs(60);
/// The clients that are created or verified at once.
pub const SETUP_CONCURRENCY: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Cluster {
    pub directory: ClusterDirectory,
    pub admin: AdminClient,
    processes: Vec<Child>,
}

impl Cluster {
    pub async fn start(environment: &Environment, path: &Path) -> Result<Self> {
        let options = ClusterOptions::for_loopback(environment.arguments.node_count, None)?;
        let directory = ClusterDirectory::create(path, options)?;
        let program = find_program(environment, "homestate")?;
        let mut processes = Vec::new();
        for (node, cores) in directory.get_nodes().iter().zip(&environment.cores.servers) {
            let arguments = directory.build_command(&program, node.id);
            let mut command = Command::new(&arguments[0]);
            command.args(&arguments[1..]).stdin(Stdio::null()).stdout(Stdio::null());
            if std::env::var_os("HOMESTATE_LOG").is_none() {
                command.env("HOMESTATE_LOG", "error");
            }
            os::confine_child(&mut command, cores, None)?;
            processes.push(command.spawn()?);
        }
        let admin = directory.build_admin_client()?;
        admin.wait_until_healthy(STATE_TIMEOUT).await?;
        Ok(Self { directory, admin, processes })
    }

    /// Returns the bytes that the nodes have sent to the disk, without the file system's journal.
    pub fn read_written_bytes(&self) -> Result<u64> {
        let read_bytes = |process: &Child| {
            let counters = std::fs::read_to_string(format!("/proc/{}/io", process.id().context("a node has exited")?))?;
            let count = counters.lines().find_map(|line| line.strip_prefix("write_bytes: "));
            anyhow::Ok(count.context("/proc/PID/io lacks write_bytes")?.parse::<u64>()?)
        };
        self.processes.iter().map(read_bytes).sum()
    }

    pub async fn stop(mut self) -> Result<()> {
        try_join_all(self.processes.iter_mut().map(Child::kill)).await?;
        Ok(())
    }
}

impl Servers for Cluster {
    async fn read_settled_cpu_s(&self) -> Result<f64> {
        let start = Instant::now();
        for node in self.directory.get_nodes() {
            while !self.admin.get_node_status(node.id).await?.background_idle {
                ensure!(start.elapsed() < STATE_TIMEOUT, "node {} is not idle after {STATE_TIMEOUT:?}", node.id);
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        self.processes
            .iter()
            .map(|process| process.id().and_then(os::read_cpu_time_s).context("a node has exited"))
            .sum()
    }
}
