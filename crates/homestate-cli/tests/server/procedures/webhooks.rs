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
    for node in [4, 5] {
        expect_success("cluster add-node --weight 8", cluster.get_path()).await;
        assert_eq!(load_config(cluster.get_path(), node).webhooks, load_config(cluster.get_path(), 1).webhooks);
    }
    let without_targets = Config { webhooks: Default::default(), ..load_config(cluster.get_path(), 5) };
    without_targets.save(&cluster.processes.get_directory().get_config_path(5)).unwrap();
    [4, 5].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    wait_until("node 4 leads and node 5 only follows", async || {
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
