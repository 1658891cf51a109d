//! Runs the nodes of a cluster directory as child processes.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::ClusterDirectory;
use crate::{
    NodeId,
    admin::{AdminClient, ClusterStatus},
    files,
};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The document in `cluster.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessList {
    pub nodes: Vec<ProcessRecord>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessRecord {
    pub id: NodeId,
    pub pid: u32,
    pub address: String,
    pub http_address: String,
    pub data_dir: PathBuf,
    /// Starts the node again, even with `data_dir` deleted.
    pub command: Vec<String>,
}

impl ProcessList {
    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_private_file(path, serde_json::to_vec_pretty(self)?)
    }
}

/// Kills its processes when dropped. It never restarts one by itself.
pub struct LocalCluster {
    directory: ClusterDirectory,
    program: PathBuf,
    children: BTreeMap<NodeId, Child>,
}

impl LocalCluster {
    /// Starts every node and waits until the cluster is healthy. `program` is the `homestate` binary.
    pub async fn start(directory: ClusterDirectory, program: &Path) -> Result<Self> {
        let mut cluster = Self::spawn(directory, program)?;
        cluster.wait_until_healthy().await?;
        Ok(cluster)
    }

    /// Starts every node without waiting.
    pub fn spawn(directory: ClusterDirectory, program: &Path) -> Result<Self> {
        let mut cluster = Self { directory, program: std::path::absolute(program)?, children: BTreeMap::new() };
        // A member that another copy of the directory has added runs elsewhere.
        let mut nodes = cluster.directory.get_nodes().to_vec();
        nodes.retain(|node| cluster.directory.get_config_path(node.id).exists());
        ensure!(!nodes.is_empty(), "{} has no node's configuration", cluster.directory.get_path().display());
        for node in nodes {
            cluster.start_node(node.id)?;
        }
        Ok(cluster)
    }

    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    pub fn get_directory_mut(&mut self) -> &mut ClusterDirectory {
        &mut self.directory
    }

    pub fn build_admin_client(&self) -> Result<AdminClient> {
        self.directory.build_admin_client()
    }

    /// Fails at once, with the end of its log, if a node that this value started has exited. It does not wait for an
    /// unfinished restore, which only the operator continues.
    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        let (client, deadline) = (self.build_admin_client()?, Instant::now() + START_TIMEOUT);
        loop {
            let status = client.get_cluster_status().await;
            if let Some((node, exit_status)) = self.reap_exited()?.pop() {
                let log = files::read_text(&self.get_log_path(node))?;
                let lines: Vec<_> = log.lines().collect();
                bail!("node {node} exited ({exit_status}): {}", lines[lines.len().saturating_sub(3)..].join("\n"));
            }
            if status.as_ref().is_ok_and(ClusterStatus::is_replication_settled) {
                return Ok(());
            }
            // Every node runs here, so none that has data can be cut off.
            if status.as_ref().is_ok_and(|status| status.is_unformed() && status.nodes.iter().all(|node| node.up)) {
                // The next iteration repeats a failed request.
                let _ = self.directory.send_bootstrap(&client, false).await;
            }
            ensure!(Instant::now() < deadline, "the cluster is not healthy after {START_TIMEOUT:?}: {status:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn start_node(&mut self, node: NodeId) -> Result<()> {
        ensure!(!self.children.contains_key(&node), "node {node} is already running");
        let is_first_start = !self.get_log_path(node).exists();
        let log = fs::OpenOptions::new().create(true).append(true).open(self.get_log_path(node))?;
        let arguments = self.directory.build_command(&self.program, node);
        // In its own process group a node gets one signal, from `shut_down`, and none from the terminal.
        let mut command = Command::new(&arguments[0]);
        command.args(&arguments[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        command.envs(is_first_start.then_some((crate::server::FIRST_START_VARIABLE, "1")));
        self.children.insert(node, command.spawn().with_context(|| format!("cannot run {}", arguments[0]))?);
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_node(&mut self, node: NodeId) -> Result<()> {
        let mut child = self.children.remove(&node).with_context(|| format!("node {node} is not running"))?;
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    /// Sends a signal such as `libc::SIGSTOP`.
    pub fn signal_node(&self, node: NodeId, signal: i32) -> Result<()> {
        let child = self.children.get(&node).with_context(|| format!("node {node} is not running"))?;
        // SAFETY: `kill` has no memory effects, and the pid is that of a child that has not been reaped.
        let result = unsafe { libc::kill(child.id() as libc::pid_t, signal) };
        ensure!(result == 0, "cannot signal node {node}: {}", std::io::Error::last_os_error());
        Ok(())
    }

    /// Collects the nodes that have exited, so that none stays a zombie.
    pub fn reap_exited(&mut self) -> Result<Vec<(NodeId, std::process::ExitStatus)>> {
        let mut exited = Vec::new();
        for (node, child) in &mut self.children {
            exited.extend(child.try_wait()?.map(|status| (*node, status)));
        }
        exited.iter().for_each(|(node, _)| drop(self.children.remove(node)));
        Ok(exited)
    }

    pub fn list_processes(&self) -> ProcessList {
        let records = self.directory.get_nodes().iter().filter_map(|node| {
            Some(ProcessRecord {
                id: node.id,
                pid: self.children.get(&node.id)?.id(),
                address: node.device_address.clone(),
                http_address: node.http_address.clone(),
                data_dir: self.directory.get_data_directory(node.id),
                command: self.directory.build_command(&self.program, node.id),
            })
        });
        ProcessList { nodes: records.collect() }
    }

    /// Stops every node gracefully, and kills those that have not exited after a timeout.
    pub async fn shut_down(mut self) -> Result<()> {
        for node in self.children.keys() {
            self.signal_node(*node, libc::SIGTERM)?;
            self.signal_node(*node, libc::SIGCONT)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !self.children.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.reap_exited()?;
        }
        Ok(())
    }

    fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.directory.get_node_directory(node).join("node.log")
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
