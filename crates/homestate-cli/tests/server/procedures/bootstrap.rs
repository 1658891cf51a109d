//! Empty nodes form a cluster only on the operator's word.

use super::{
    commands::{connect_http, format_request, read_token, send_request},
    *,
};

pub fn restart_with_empty_disks(cluster: &mut Cluster) {
    for node in 1..=3 {
        cluster.processes.kill_node(node).unwrap();
        std::fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(node)).unwrap();
    }
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
}

#[tokio::test]
async fn emptied_nodes_deny_no_household_and_form_a_cluster_after_bootstrap() {
    let mut cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    assert_eq!(expect_success("cluster bootstrap", cluster.get_path()).await["created"], false);
    restart_with_empty_disks(&mut cluster);
    wait_until("every node is up", async || {
        cluster.admin.get_cluster_status().await.unwrap().nodes.iter().all(|node| node.up)
    })
    .await;
    let token = read_token(cluster.get_path(), "service");
    let request = format_request(&format!("POST /v1/households/{household}/get"), &token, r#"{"key": "rule"}"#);
    // Each attempt waits 3 s for a leader, so together they outlast the wait for added nodes.
    for node in 1..=3 {
        assert_eq!(send_request(connect_http(&cluster, node).await, &request).await.0, 503);
    }
    assert!(cluster.admin.get_cluster_status().await.unwrap().is_unformed());

    assert_eq!(expect_success("cluster bootstrap", cluster.get_path()).await["created"], true);
    cluster.inspect_household(cluster.create_household().await).await;
}
