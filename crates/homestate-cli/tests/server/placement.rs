//! An operator's view of the shards, and moves of them.

use homestate_server::admin::{ShardList, ShardSummary};

use crate::fixture::{Cluster, wait_until};

async fn get_shard(cluster: &Cluster, shard: u32) -> ShardSummary {
    let (exit_code, list) = cluster.run_command("cluster list-shards").await;
    assert_eq!(exit_code, 0, "{list}");
    serde_json::from_value::<ShardList>(list).unwrap().shards.remove(shard as usize)
}

#[tokio::test]
async fn operator_moves_a_shard_to_three_other_nodes_and_back() {
    let cluster = Cluster::start_with(|options| {
        options.nodes = homestate_server::launcher::ClusterOptions::for_loopback(6, None).unwrap().nodes;
    })
    .await;
    let household = cluster.create_household().await;
    cluster.connect(1, household, 1).await.put("key", "value").await.unwrap();
    let (shard, initial) = (household.shard, get_shard(&cluster, household.shard).await);
    let nodes = Vec::from_iter(initial.targets.iter().map(|node| (node + 2) % 6 + 1));
    let move_shard =
        async |arguments: &str| cluster.run_command(&format!("cluster move-shard --shard {arguments}")).await;
    for (arguments, cause) in [
        (format!("{shard} --nodes 1,2"), "3 different nodes"),
        (format!("{shard} --nodes 1,2,4"), "one zone"),
        (format!("{shard} --nodes 1,2,9"), "node 9"),
        ("99 --nodes 1,2,3".to_owned(), "has 6 shards"),
    ] {
        let (exit_code, refusal) = move_shard(&arguments).await;
        assert!(exit_code == 1 && refusal["error"].as_str().unwrap().contains(cause), "{refusal}");
    }
    assert_eq!(get_shard(&cluster, shard).await.targets, initial.targets);

    let pin_arguments = format!("--nodes {},{},{}", nodes[0], nodes[1], nodes[2]);
    for (arguments, targets, is_pinned) in [(&*pin_arguments, &nodes, true), ("--unpin", &initial.targets, false)] {
        assert_eq!(move_shard(&format!("{shard} {arguments}")).await.0, 0);
        wait_until("the shard has moved", async || {
            let summary = get_shard(&cluster, shard).await;
            assert_eq!((&summary.targets, summary.pinned), (targets, is_pinned));
            let has_nodes = summary.nodes.is_some_and(|nodes| nodes.iter().all(|node| targets.contains(node)));
            has_nodes && summary.leader == Some(targets[0]) && summary.stored_bytes > Some(0)
        })
        .await;
        assert_eq!(cluster.list_keys(targets[0], household).await.unwrap(), ["key"]);
    }
}

#[tokio::test]
async fn leader_reports_the_load_and_the_size_of_each_shard() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    wait_until("the leader reports 20 commits and their bytes", async || {
        let (leader, _) = cluster.find_leader_and_follower(household).await;
        let mut client = cluster.connect(leader, household, 1).await;
        for index in 0..20 {
            client.put(&format!("key/{index}"), Vec::from_iter(rand::random_iter().take(100))).await.unwrap();
        }
        let (_, text) = cluster.send_http_get(leader, "/metrics", None).await;
        [("requests_total", 20), ("entries_total", 20), ("stored_bytes", 2_000)].iter().all(|(name, minimum)| {
            let prefix = format!("homestate_shard_{name}{{shard=\"{}\"}} ", household.shard);
            text.lines()
                .filter_map(|line| line.strip_prefix(&prefix))
                .any(|value| value.parse::<u64>().unwrap() >= *minimum)
        })
    })
    .await;
}

#[tokio::test]
async fn add_shards_defaults_to_eight_per_node() {
    let cluster = Cluster::start().await;
    assert_eq!(cluster.run_command("cluster add-shards").await.0, 0);
    assert_eq!(cluster.admin.get_cluster_status().await.unwrap().shard_count, 24);
}
