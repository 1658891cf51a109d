//! Webhook targets must be the same on every node.

use std::sync::Arc;

use homestate_server::config::Config;
use parking_lot::Mutex;

use super::{load::Load, *};

/// Configures a receiver on every node, and returns the number of requests that it has got.
pub async fn count_webhooks(cluster: &mut Cluster) -> Arc<Mutex<usize>> {
    let (mut requests, request_count) = (crate::effects::start_receiver(cluster).await, Arc::<Mutex<usize>>::default());
    let counter = request_count.clone();
    tokio::spawn(async move {
        while requests.recv().await.is_some() {
            *counter.lock() += 1;
        }
    });
    request_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_node_gets_the_targets_and_one_without_them_leads_nothing() {
    let mut cluster = Cluster::start().await;
    let request_count = count_webhooks(&mut cluster).await;
    let load = Load::start_with_executor(&cluster.admin, "cloud").await;
    let load_config =
        |directory: &Path, node: u64| Config::load(&directory.join(format!("nodes/{node}/node.toml"))).unwrap();
    for (node, zone) in [(4, "zone-1"), (5, "zone-2")] {
        // Ports that `add-node` chooses are reserved only until it exits, so a concurrent test could take them.
        let arguments = format!("cluster add-node --weight 8 --node {zone}={}", choose_host("127.0.0.1"));
        expect_success(&arguments, cluster.get_path()).await;
        assert_eq!(load_config(cluster.get_path(), node).webhooks, load_config(cluster.get_path(), 1).webhooks);
    }
    let without_targets = Config { webhooks: Default::default(), ..load_config(cluster.get_path(), 5) };
    without_targets.save(&cluster.processes.get_directory().get_config_path(5)).unwrap();
    [4, 5].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    wait_until("node 4 leads and node 5 only follows", async || {
        assert_eq!(cluster.processes.reap_exited().unwrap(), [], "a node has exited");
        let status = cluster.admin.get_cluster_status().await.unwrap();
        let [.., agreeing, different] = &status.nodes[..] else { return false };
        status.healthy
            && status.leaders_settled
            && agreeing.leader_count > 0
            && (different.different_settings, different.leader_count) == (true, 0)
            && different.replica_count > 0
    })
    .await;
    let commit_count = load.finish(&cluster.admin).await;
    wait_until("every booking is delivered", async || *request_count.lock() >= commit_count).await;
    assert_eq!(*request_count.lock(), commit_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_restarts_after_a_secret_rotation_has_the_clusters_settings() {
    let mut cluster = Cluster::start().await;
    count_webhooks(&mut cluster).await;
    let wait_for_agreement = async |cluster: &Cluster| {
        for node in 1..=3 {
            wait_until("the settings agree", async || cluster.read_metric(node, "different_settings").await == 0).await;
        }
    };
    wait_for_agreement(&cluster).await;
    std::fs::write(cluster.get_path().join("webhook-secret"), format!("whsec_{}", "test".repeat(8))).unwrap();
    cluster.processes.kill_node(1).unwrap();
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    wait_for_agreement(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reissued_node_gets_the_targets_that_its_local_configuration_lacks() {
    let mut cluster = Cluster::start().await;
    count_webhooks(&mut cluster).await;
    let path = cluster.processes.get_directory().get_config_path(1);
    let expected = Config { shutdown_delay_ms: Some(7), ..Config::load(&path).unwrap() };
    Config { webhooks: Default::default(), ..expected.clone() }.save(&path).unwrap();
    expect_success("cluster reissue-node --node 1", cluster.get_path()).await;
    assert_eq!(Config::load(&path).unwrap(), expected);
}

#[test]
fn check_refuses_values_with_which_a_node_cannot_start() {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::create(root.path(), ClusterOptions::for_loopback(1, None).unwrap()).unwrap();
    let path = directory.get_config_path(1);
    std::fs::write(path.with_file_name("webhook.secret"), format!("whsec_{}", "test".repeat(8))).unwrap();
    let valid = std::fs::read_to_string(&path).unwrap()
        + "[webhooks.book]\nurl = 'http://127.0.0.1:9/'\nsecret_file = 'webhook.secret'\nidempotency_window_s = 60\n";
    for (old, new) in [
        ("", ""),
        ("http://", "htps://"),
        ("webhook.secret", "missing.secret"),
        ("idempotency_window_s = 60", "idempotency_window_s = 10"),
        ("peer_timeout_ms = 350", "peer_timeout_ms = 200"),
        ("replication_factor = 1", "replication_factor = 8"),
    ] {
        std::fs::write(&path, valid.replace(old, new)).unwrap();
        let output =
            std::process::Command::new(PROGRAM).args(["server", "--check", "--config"]).arg(&path).output().unwrap();
        assert_eq!(output.status.success(), old == new, "{new}: {output:?}");
    }
}
