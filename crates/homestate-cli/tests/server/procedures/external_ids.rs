//! An external id names one household, whichever shards are stalled.

use homestate::HouseholdId;
use homestate_server::admin::{CreateHousehold, HouseholdCreated, Method};

use super::{backups::create_customer, *};

/// Sends the same creation to each of `nodes` at once, and returns the household that all of them name.
async fn create_concurrently(cluster: &Cluster, nodes: &[NodeId], external_id: &str) -> HouseholdId {
    let creation = CreateHousehold { name: "home".into(), external_id: Some(external_id.into()), ..Default::default() };
    let create = async |node: &NodeId| {
        let client = cluster.admin.with_nodes(vec![(*node, cluster.get_node(*node).http_address.clone())]);
        client.call::<HouseholdCreated>(Method::POST, "/v1/admin/households", &creation).await.unwrap().household
    };
    let households = futures::future::join_all(nodes.iter().map(create)).await;
    assert!(households.iter().all(|household| *household == households[0]), "{external_id}: {households:?}");
    households[0]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn external_id_names_one_household_while_shards_are_stalled_and_afterwards() {
    const SHARD_COUNT: u32 = 24;
    let nodes = ClusterOptions::for_loopback(6, None).unwrap().nodes;
    let mut cluster =
        Cluster::start_with(|options| (options.nodes, options.shard_count) = (nodes, Some(SHARD_COUNT))).await;
    let mut stalled_shards = Vec::new();
    for replica in cluster.admin.get_node_status(1).await.unwrap().replicas {
        stalled_shards.extend((replica.voters.contains(&2) && replica.shard < SHARD_COUNT).then_some(replica.shard));
    }
    assert!(!stalled_shards.is_empty());
    let mut external_ids = (0..).map(|index| format!("customer-{index}"));
    let mut customers = Vec::new();
    while customers.len() < 12 {
        let external_id = external_ids.next().unwrap();
        let household = create_customer(&cluster, &external_id).await;
        customers.extend((!stalled_shards.contains(&household.shard)).then_some((external_id, household)));
    }

    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    wait_until("only the shared shards are stalled", async || {
        let mut shards = cluster.admin.get_cluster_status().await.unwrap().stalled_shards;
        shards.retain(|shard| *shard < SHARD_COUNT);
        shards == stalled_shards
    })
    .await;
    for (external_id, household) in &customers {
        assert_eq!(create_customer(&cluster, external_id).await, *household);
    }
    // The stalled directories keep the deleted household.
    let (reused_id, deleted) = customers.pop().unwrap();
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    for external_id in external_ids.take(12).chain([reused_id]) {
        let household = create_concurrently(&cluster, &[3, 4, 5, 6], &external_id).await;
        assert!(household != deleted && !stalled_shards.contains(&household.shard));
        customers.push((external_id, household));
    }

    [1, 2].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    for (external_id, household) in customers {
        assert_eq!(create_concurrently(&cluster, &[1, 2, 3], &external_id).await, household);
    }
}
