//! Restarts, moves, new issuers and new shards while a node is dead.

use homestate_server::{
    admin::{Done, Method, ShardCount},
    test_controls::TestControls,
};

use super::{load::Load, *};
use crate::effects::join_device;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_are_restarted_and_moved_once_the_dead_node_is_drained() {
    let mut cluster = start_with_dead_node(4, 4).await;
    let (load, directory) = (Load::start(&cluster.admin).await, cluster.get_path().to_owned());
    expect_refusal("cluster safe-to-stop --node 2", &directory, "quorum").await;
    expect_success("cluster drain-node --node 4", &directory).await;
    wait_until("no shard depends on the dead node", async || {
        let status = cluster.admin.get_cluster_status().await.unwrap();
        status.nodes.iter().any(|node| node.id == 4 && node.dependent_group_count == 0)
    })
    .await;
    for node in 1..=3 {
        run_interrupted(&format!("cluster safe-to-stop --node {node} --wait 80"), &directory).await;
        cluster.processes.signal_node(node, libc::SIGTERM).unwrap();
        wait_until("the node exits", async || !cluster.processes.reap_exited().unwrap().is_empty()).await;
        if node == 2 {
            let host = choose_host("localhost");
            run_interrupted(&format!("cluster reissue-node --node 2 --host {host}"), &directory).await;
        }
        cluster.processes.start_node(node).unwrap();
        load.wait_for_progress().await;
    }
    assert!(cluster.admin.get_configuration().await.unwrap().nodes[1].device_address.starts_with("localhost"));
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_was_dead_during_an_issuer_replacement_serves_renewed_devices() {
    let (mut cluster, root) = (start_with_dead_node(3, 3).await, tempfile::tempdir().unwrap());
    let (load, household) = (Load::start(&cluster.admin).await, cluster.create_household().await);
    let device = join_device(&cluster.admin, household, root.path()).await;
    let replaced = cluster.issue_credentials(household, homestate::DeviceId(7), 0);
    // This copy has no `nodes/`, so the dead node keeps its file of the old issuer.
    run_interrupted("cluster replace-device-issuer", copy_operator_files(&cluster).path()).await;
    device.sync().await.unwrap();
    cluster.processes.start_node(3).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    let address = &cluster.get_node(3).device_address;
    assert!(crate::fixture::Client::connect(address, &replaced).await.put("forged", "value").await.is_err());
    device.set_cloud_addresses(vec![address.clone()]).unwrap();
    device.put("renewed", "value").unwrap();
    device.sync().await.unwrap();
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_shards_start_although_an_initial_voter_died() {
    let mut cluster = Cluster::start().await;
    let (load, directory) = (Load::start(&cluster.admin).await, cluster.get_path().to_owned());
    // Node 1 sees every node, and node 3 gets no answer from node 2.
    cluster.admin.set_test_controls(3, &TestControls { blocked_peers: vec![2], ..Default::default() }).await.unwrap();
    let client = cluster.admin.with_nodes(vec![(1, cluster.get_node(1).http_address.clone())]);
    client
        .call::<Done>(Method::PUT, "/v1/admin/cluster/shards", &ShardCount { shard_count: 9, placement: None })
        .await
        .unwrap();
    cluster.processes.kill_node(3).unwrap();
    wait_until("the new shards have leaders", async || {
        let status = client.get_cluster_status().await.unwrap();
        status.shard_count == 9 && !status.nodes[2].up && status.stalled_shards.is_empty()
    })
    .await;

    expect_success("cluster replace-node --node 3", &directory).await;
    cluster.processes.start_node(4).unwrap();
    expect_success("cluster remove-node --node 3 --wait 80", &directory).await;
    reload_directory(&mut cluster);
    cluster.processes.wait_until_healthy().await.unwrap();
    wait_until("a household is placed on a new shard", async || cluster.create_household().await.shard >= 6).await;
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn preferred_zone_whose_node_is_dead_gets_the_leaders_when_it_returns() {
    let mut cluster = start_with_dead_node(3, 3).await;
    let (load, directory) = (Load::start(&cluster.admin).await, cluster.get_path().to_owned());
    run_interrupted("cluster prefer-leaders --zone zone-3", &directory).await;
    load.wait_for_progress().await;
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 leads every shard", async || {
        let status = cluster.admin.get_cluster_status().await.unwrap();
        status.nodes.iter().map(|node| node.leader_count).eq([0, 0, 6])
    })
    .await;
    load.finish(&cluster.admin).await;
}
