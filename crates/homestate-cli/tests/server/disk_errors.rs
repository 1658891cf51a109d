//! A node whose disk returns `EIO` gives no status 500, and recovers without an operator when that ends.

use std::{fs, path::PathBuf, process::Stdio};

use homestate_core::HouseholdId;
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
};

use crate::fixture::{Cluster, PROGRAM, wait_until};

/// A node that runs with `disk_errors.c`. Each error lasts while its file exists.
struct FaultyNode {
    process: Child,
    sync_error_path: PathBuf,
    io_error_path: PathBuf,
    log_path: PathBuf,
}

impl FaultyNode {
    /// Restarts `node` with errors for `subdirectory` of its data directory.
    async fn restart(cluster: &mut Cluster, node: u64, subdirectory: &str) -> Self {
        Self::restart_with(cluster, node, subdirectory, false).await
    }

    /// If `is_transient`, the node reads its join secret from a pipe, and its program is deleted once it runs.
    async fn restart_with(cluster: &mut Cluster, node: u64, subdirectory: &str, is_transient: bool) -> Self {
        let [library, sync_error_path, io_error_path, log_path] =
            ["disk_errors.so", "sync-error", "io-error", "faulty.log"].map(|name| cluster.get_path().join(name));
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/server/disk_errors.c");
        let status = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().await;
        assert!(status.unwrap().success());
        // A clean stop writes the households' files.
        cluster.processes.signal_node(node, libc::SIGTERM).unwrap();
        wait_until("the node has stopped", async || !cluster.processes.reap_exited().unwrap().is_empty()).await;
        let directory = cluster.processes.get_directory();
        let link_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let link = link_directory.path().join("homestate");
        let mut command = Command::new(if is_transient { link.as_os_str() } else { PROGRAM.as_ref() });
        if is_transient {
            fs::hard_link(PROGRAM, &link).unwrap();
            command.args(["server", "--join-secret-file", "/dev/stdin", "--data-dir"]).stdin(Stdio::piped());
            command.arg(directory.get_data_directory(node));
        } else {
            command.args(["server", "--config"]).arg(directory.get_config_path(node));
        }
        command
            .env("LD_PRELOAD", library)
            .env("DISK_ERRORS_SYNC", &sync_error_path)
            .env("DISK_ERRORS_ALL", &io_error_path);
        command
            .env("DISK_ERRORS_PREFIX", directory.get_data_directory(node).canonicalize().unwrap().join(subdirectory));
        let mut process = command.stderr(fs::File::create(&log_path).unwrap()).kill_on_drop(true).spawn().unwrap();
        if let Some(mut stdin) = process.stdin.take() {
            let mut command = Command::new(PROGRAM);
            command.args(["cluster", "show-join-secret", "--node", &node.to_string(), "--cluster"]);
            stdin.write_all(&command.arg(cluster.get_path()).output().await.unwrap().stdout).await.unwrap();
        }
        wait_until_healthy(cluster).await;
        Self { process, sync_error_path, io_error_path, log_path }
    }
}

async fn wait_until_healthy(cluster: &Cluster) {
    wait_until("the cluster is healthy", async || {
        cluster.admin.get_cluster_status().await.is_ok_and(|status| status.healthy && status.leaders_settled)
    })
    .await;
}

async fn put_key(cluster: &Cluster, node: u64, household: HouseholdId, key: &str) {
    wait_until("a write commits", async || cluster.connect(node, household, 1).await.put(key, "value").await.is_ok())
        .await;
}

#[tokio::test]
async fn node_stores_writes_again_after_a_failed_sync() {
    check_restart_after_failed_sync(false).await;
}

#[tokio::test]
async fn node_restarts_after_a_failed_sync_without_its_program_file_and_with_a_secret_from_a_pipe() {
    check_restart_after_failed_sync(true).await;
}

async fn check_restart_after_failed_sync(is_transient: bool) {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let household = cluster.create_household().await;
    let mut node = FaultyNode::restart_with(&mut cluster, 3, "storage/households", is_transient).await;
    fs::write(&node.sync_error_path, "").unwrap();
    put_key(&cluster, 1, household, "before").await;
    wait_until("a sync has failed", async || {
        fs::read_to_string(&node.log_path).unwrap().contains("a disk sync failed")
    })
    .await;
    fs::remove_file(&node.sync_error_path).unwrap();

    put_key(&cluster, 1, household, "after").await;
    wait_until("a checkpoint has stored both writes", async || {
        let digest = cluster.admin.get_replica_digest(3, household).await.ok().flatten();
        digest.is_some_and(|digest| {
            ["before", "after"].iter().all(|key| digest.items.iter().any(|item| item.key == *key))
        }) && cluster.admin.get_node_status(3).await.is_ok_and(|status| status.background_idle)
    })
    .await;
    wait_until_healthy(&cluster).await;
    assert!(node.process.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn leader_whose_disk_fails_answers_no_request_with_status_500() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let token = cluster.processes.get_directory().read_service_token().unwrap();
    let household = cluster.create_household().await;
    put_key(&cluster, 1, household, "a").await;
    let leader = cluster.find_leader_and_follower(household).await.0;
    wait_until("the leader has the write", async || cluster.list_keys(leader, household).await.is_some()).await;
    let node = FaultyNode::restart(&mut cluster, leader, "storage").await;
    fs::write(&node.io_error_path, "").unwrap();
    let path = format!("/v1/households/{household}/get?key=a");
    wait_until("another node answers", async || {
        let (status, body) = cluster.send_http_get(leader, &path, Some(&token)).await;
        assert!(status == 503 || status == 200 && body.contains("value"), "{status}: {body}");
        status == 200
    })
    .await;
    fs::remove_file(&node.io_error_path).unwrap();
    wait_until_healthy(&cluster).await;
}
