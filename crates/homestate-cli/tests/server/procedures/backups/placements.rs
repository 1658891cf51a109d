//! A household stays in the regions of its placement, through a drain and both kinds of restore.

use super::*;

const ZONES: [&str; 6] = ["us/a", "us/b", "eu/a", "eu/b", "uk/a", "uk/b"];
const OUTSIDE_NODES: [NodeId; 2] = [1, 2];

async fn start_with_placement() -> (Cluster, HouseholdId) {
    let mut nodes = ClusterOptions::for_loopback(ZONES.len(), None).unwrap().nodes;
    nodes.iter_mut().zip(ZONES).for_each(|(node, zone)| node.zone = zone.to_owned());
    let cluster = Cluster::start_with(|options| (options.nodes, options.shard_count) = (nodes, Some(2))).await;
    run_interrupted(
        "cluster add-shards --total 4 --placement europe --regions eu,uk --leader-region uk",
        cluster.get_path(),
    )
    .await;
    let created = expect_success("household create --name home --placement europe", cluster.get_path()).await;
    (cluster, serde_json::from_value(created["household"].clone()).unwrap())
}

async fn assert_resident(cluster: &Cluster, household: HouseholdId) {
    wait_until("the leader region leads", async || cluster.inspect_household(household).await.leader >= 5).await;
    assert_eq!(cluster.inspect_household(household).await.placement.as_deref(), Some("europe"));
    assert_eq!(get_rule(cluster, household).await, "value");
    for node in OUTSIDE_NODES {
        let replicas = cluster.admin.get_node_status(node).await.unwrap().replicas;
        assert!(replicas.iter().all(|replica| replica.shard != household.shard), "{replicas:?}");
        assert_eq!(cluster.list_keys(node, household).await, None);
    }
}

#[tokio::test]
async fn commands_keep_a_household_in_its_placement() {
    let (cluster, household) = start_with_placement().await;
    let directory = cluster.get_path();
    put_rule(&cluster, 1, household, "value").await;
    assert_resident(&cluster, household).await;
    let invite = cluster.admin.create_invite(household, "gisela", homestate::Role::Owner).await.unwrap();
    let addresses = invite.parse::<homestate_net::Invite>().unwrap().addresses;
    assert!(OUTSIDE_NODES.iter().all(|node| !addresses.contains(&cluster.get_node(*node).device_address)));
    for index in 0..10 {
        assert!(create_customer(&cluster, &index.to_string()).await.shard < 2);
    }

    expect_success("cluster add-shards --total 5 --placement europe", directory).await;
    expect_success("cluster drain-node --node 3", directory).await;
    for (arguments, cause) in [
        ("household create --name home --placement asia", "no placement \"asia\""),
        ("household create --name home --placement europe --external-id 0", "has no placement"),
        ("cluster add-shards --total 6 --placement asia", "needs --regions"),
        ("cluster add-shards --total 6 --placement asia --regions eu,uk,ap", "no node is in region \"ap\""),
        ("cluster add-shards --total 6 --placement europe --regions eu,us", "cannot change"),
        ("cluster move-shard --shard 2 --nodes 5,4,1", "outside the regions"),
        ("cluster drain-node --node 4", "fewer active nodes"),
    ] {
        expect_refusal(arguments, directory, cause).await;
    }
    expect_success("cluster remove-node --node 3", directory).await;
    assert_resident(&cluster, household).await;
}

#[tokio::test]
async fn restores_keep_a_household_in_its_placement() {
    let ((mut cluster, household), location) = (start_with_placement().await, Location::create());
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "value").await;
    erase_disks(&mut cluster, &[3, 4, 5, 6]);
    expect_success(&format!("cluster restore --stalled-shards {}", location.option), cluster.get_path()).await;
    assert_resident(&cluster, household).await;

    let without_regions = cluster.start_successor().await;
    let arguments = format!("cluster restore --drill {}", location.option);
    expect_refusal(&arguments, without_regions.get_path(), "have 0 active nodes").await;
    assert!(without_regions.admin.get_cluster_status().await.unwrap().healthy);

    erase_cluster(&mut cluster).await;
    run_at(&cluster, "verify-backup", &location).await;
    run_at(&cluster, "restore", &location).await;
    assert_resident(&cluster, household).await;
}
