//! The procedures of `docs/operations.md` and `docs/backup.md`: under load, with a node already dead, and interrupted and repeated.

mod addresses;
mod backups;
mod bootstrap;
mod clocks;
mod commands;
mod dead_nodes;
mod external_ids;
mod forwarded_connections;
mod incidents;
mod late_copies;
mod load;
mod lost_quorums;
mod nodes;
mod preconditions;
mod proxy;
mod restores;
mod revoked_credentials;
mod secrets;
mod webhooks;

use std::{path::Path, process::Stdio, time::Duration};

use homestate_server::{
    NodeId,
    launcher::{ClusterDirectory, ClusterOptions},
};
use serde_json::Value;

use crate::fixture::{Cluster, PROGRAM, run_command, wait_until};

/// Starts a cluster in which `dead_node` has been killed and every shard has a leader again.
async fn start_with_dead_node(node_count: usize, dead_node: NodeId) -> Cluster {
    let nodes = ClusterOptions::for_loopback(node_count, None).unwrap().nodes;
    let mut cluster = Cluster::start_with(|options| options.nodes = nodes).await;
    cluster.processes.kill_node(dead_node).unwrap();
    wait_for_leaders(&cluster).await;
    cluster
}

async fn wait_for_leaders(cluster: &Cluster) {
    wait_until("no shard is stalled", async || cluster.run_command("cluster status").await.0 == 0).await;
}

/// Kills the command after ever longer delays until it ends by itself, and then runs it again. Returns the result
/// of that run, which must succeed.
async fn run_interrupted(arguments: &str, directory: &Path) -> Value {
    let mut delay = Duration::from_millis(2);
    loop {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(arguments.split(' ')).arg("--cluster").arg(directory);
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        if tokio::time::timeout(delay, child.wait()).await.is_ok() {
            break;
        }
        child.kill().await.unwrap();
        delay = delay.mul_f64(1.5);
    }
    expect_success(arguments, directory).await
}

async fn expect_success(arguments: &str, directory: &Path) -> Value {
    let (exit_code, document) = run_command(arguments, directory).await;
    assert_eq!(exit_code, 0, "{arguments}: {document}");
    document
}

async fn expect_refusal(arguments: &str, directory: &Path, cause: &str) {
    let (exit_code, document) = run_command(arguments, directory).await;
    assert!(exit_code == 1 && document["error"].as_str().unwrap().contains(cause), "{arguments}: {document}");
}

/// Returns `HOST:PORT` with free ports.
fn choose_host(host: &str) -> String {
    ClusterOptions::for_loopback(1, None).unwrap().nodes[0].device_address.replace("127.0.0.1", host)
}

fn reload_directory(cluster: &mut Cluster) {
    *cluster.processes.get_directory_mut() = ClusterDirectory::open(cluster.get_path()).unwrap();
    cluster.admin = cluster.processes.build_admin_client().unwrap();
}

/// Copies the cluster directory without `nodes/`, as an operator's own copy is.
fn copy_operator_files(cluster: &Cluster) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for name in ["cluster.toml", "ca.pem", "admin.token", "service.token", "authority.json"] {
        std::fs::copy(cluster.get_path().join(name), copy.path().join(name)).unwrap();
    }
    copy
}

fn read_log(cluster: &Cluster, node: NodeId) -> String {
    std::fs::read_to_string(cluster.get_path().join(format!("nodes/{node}/node.log"))).unwrap()
}

async fn list_node_ids(cluster: &Cluster) -> Vec<NodeId> {
    cluster.admin.get_configuration().await.unwrap().nodes.iter().map(|node| node.id).collect()
}
