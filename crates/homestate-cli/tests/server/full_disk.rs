//! Nodes whose every file write fails, the log's included. A file size limit of 0 stands for the full disk.

use homestate_core::{HouseholdId, wire::CloseReason};
use homestate_server::NodeId;
use rlimit::{INFINITY, Resource};

use crate::fixture::{Cluster, wait_until};

fn set_disk_full(cluster: &Cluster, node: NodeId, is_full: bool) {
    let limits = (if is_full { 0 } else { INFINITY }, INFINITY);
    rlimit::prlimit(cluster.get_pid(node) as i32, Resource::FSIZE, Some(limits), None).unwrap();
}

async fn commit_write(cluster: &Cluster, node: NodeId, household: HouseholdId, key: &str) {
    wait_until("a write commits", async || cluster.connect(node, household, 1).await.put(key, "value").await.is_ok())
        .await;
}

async fn wait_for_keys(cluster: &Cluster, node: NodeId, household: HouseholdId, expected: &[&str]) {
    let has_keys = |keys: Vec<String>| expected.iter().all(|key| keys.iter().any(|stored| stored == key));
    wait_until("the replica has every write", async || cluster.list_keys(node, household).await.is_some_and(has_keys))
        .await;
}

#[tokio::test]
async fn leader_with_a_full_disk_is_replaced_and_recovers_without_a_restart() {
    let mut cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    commit_write(&cluster, leader, household, "before").await;
    set_disk_full(&cluster, leader, true);
    commit_write(&cluster, follower, household, "during").await;
    wait_until("another node leads", async || cluster.inspect_household(household).await.leader != leader).await;
    assert_eq!(cluster.processes.reap_exited().unwrap(), []);
    commit_write(&cluster, leader, household, "relayed").await;

    set_disk_full(&cluster, leader, false);
    cluster.processes.wait_until_healthy().await.unwrap();
    // The quorum now needs the recovered node.
    cluster.processes.kill_node(follower).unwrap();
    commit_write(&cluster, leader, household, "after").await;
    wait_for_keys(&cluster, leader, household, &["before", "during", "relayed", "after"]).await;
}

#[tokio::test]
async fn full_disks_on_every_node_confirm_no_write_and_lose_none() {
    let mut cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let mut client = cluster.connect(leader, household, 1).await;
    client.put("before", "value").await.unwrap();
    (1..=3).for_each(|node| set_disk_full(&cluster, node, true));
    // No reply is the expected result, so a slow machine cannot fail this.
    let result = tokio::time::timeout(std::time::Duration::from_secs(2), client.put("unconfirmed", "value")).await;
    assert!(
        matches!(result, Err(_) | Ok(Err(Some(CloseReason::Unavailable | CloseReason::NotEvaluated)))),
        "{result:?}"
    );
    assert_eq!(cluster.processes.reap_exited().unwrap(), []);

    (1..=3).for_each(|node| set_disk_full(&cluster, node, false));
    commit_write(&cluster, leader, household, "after").await;
    // The files must replay although writes to them have failed.
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    for node in 1..=3 {
        wait_for_keys(&cluster, node, household, &["before", "after"]).await;
    }
}
