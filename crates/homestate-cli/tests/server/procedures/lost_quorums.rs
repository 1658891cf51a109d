//! Shards that have lost their quorum are restored alone, as `docs/backup.md` describes.

use homestate::HouseholdId;
use homestate_server::admin::{METADATA_SHARD, Method};
use serde_json::json;

use super::{
    backups::{Location, create_customer, erase_disks},
    load::Load,
    *,
};

async fn start_six_nodes() -> Cluster {
    let nodes = ClusterOptions::for_loopback(6, None).unwrap().nodes;
    Cluster::start_with(|options| (options.nodes, options.shard_count) = (nodes, Some(12))).await
}

async fn list_voters(cluster: &Cluster, household: HouseholdId) -> Vec<NodeId> {
    let status = cluster.admin.get_node_status(cluster.inspect_household(household).await.leader).await.unwrap();
    status.replicas.into_iter().find(|replica| replica.shard == household.shard).unwrap().voters
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_that_lost_two_or_three_disks_are_restored_while_the_others_serve() {
    for lost_count in [2, 3] {
        let (mut cluster, location) = (start_six_nodes().await, Location::create());
        let (load, directory) = (Load::start(&cluster.admin).await, cluster.get_path().to_owned());
        let customer = create_customer(&cluster, "customer").await;
        location.back_up(&cluster).await;
        let household = load.get_first_household();
        let voters = list_voters(&cluster, household).await;
        erase_disks(&mut cluster, &voters[..lost_count]);

        let (exit_code, backup) = cluster.run_command(&format!("cluster backup {} --keep 1", location.option)).await;
        let missed_shards = backup["missed_shards"].as_array().unwrap_or_else(|| panic!("{backup}"));
        assert!(
            exit_code == 1 && missed_shards.contains(&json!(household.shard)) && missed_shards.len() < 12,
            "{backup}"
        );
        for _ in 0..10 {
            cluster.create_household().await;
        }
        // Each attempt takes seconds before it changes anything, so the interruption comes after one group is recreated.
        let survivor = *voters.last().unwrap();
        let request = homestate_server::admin::RecreateGroup { shard: household.shard };
        let path = "/v1/admin/node/recreate-group";
        cluster
            .admin
            .call_node::<Value>(survivor, homestate_server::admin::Method::POST, path, &request)
            .await
            .unwrap();
        let restore = expect_success("cluster restore --stalled-shards", &directory).await;
        assert!(restore["restored_count"].as_u64() > Some(0) && restore["snapshot_count"] == 0, "{restore}");
        cluster.processes.wait_until_healthy().await.unwrap();
        assert_eq!(run_interrupted("cluster restore --stalled-shards", &directory).await["restored_count"], 0);
        assert_eq!(create_customer(&cluster, "customer").await, customer);
        assert_eq!(location.back_up(&cluster).await["household_count"], 15);
        load.finish(&cluster.admin).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_node_of_a_cluster_without_backups_continues_and_takes_the_others_back() {
    let mut cluster = Cluster::start().await;
    let (load, directory) = (Load::start(&cluster.admin).await, cluster.get_path().to_owned());
    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    let restore = expect_success("cluster restore --stalled-shards --no-archive", &directory).await;
    assert_eq!(restore["shards"], json!([0, 1, 2, 3, 4, 5, METADATA_SHARD]));
    assert_eq!((&restore["restored_count"], &restore["snapshot_count"]), (&json!(4), &json!(4)));
    load.wait_for_progress().await;
    [1, 2].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_uses_a_survivor_whose_address_the_directory_lacks() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let (household, copy) = (cluster.create_household().await, copy_operator_files(&cluster));
    wait_until("node 3 has the household", async || cluster.list_keys(3, household).await.is_some()).await;
    let (path, silent_listener) =
        (copy.path().join("cluster.toml"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, text) = (silent_listener.local_addr().unwrap().to_string(), std::fs::read_to_string(&path).unwrap());
    std::fs::write(path, text.replace(&cluster.get_node(3).http_address, &address)).unwrap();
    erase_disks(&mut cluster, &[1, 2]);
    wait_until("every node is up", async || {
        let status = run_command("cluster status", copy.path()).await.1;
        status["nodes"].as_array().is_some_and(|nodes| nodes.iter().filter(|node| node["up"] == true).count() == 3)
    })
    .await;
    assert_eq!(expect_success("cluster restore --stalled-shards --no-archive", copy.path()).await["restored_count"], 1);
}

/// Waits until no shard counts `dead_node` as a voter, and returns the witnesses of the household's shard.
async fn wait_for_witnesses(cluster: &Cluster, household: HouseholdId, dead_node: NodeId) -> Vec<NodeId> {
    wait_until("the demotions", async || {
        let mut leaders = Vec::new();
        for node in (1..=6).filter(|node| *node != dead_node) {
            leaders.extend(cluster.admin.get_node_status(node).await.into_iter().flat_map(|status| status.replicas));
        }
        leaders.retain(|replica| replica.ready_voters.len() >= 3 && replica.previous_voters.is_empty());
        leaders.iter().filter(|leader| !leader.voters.contains(&dead_node)).count() == 13
    })
    .await;
    let status = cluster.admin.get_node_status(cluster.inspect_household(household).await.leader).await.unwrap();
    status.replicas.into_iter().find(|replica| replica.shard == household.shard).unwrap().witnesses
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn witness_is_reported_and_keeps_a_shard_open_but_is_no_copy() {
    let mut cluster = start_six_nodes().await;
    let (household, directory) = (cluster.create_household().await, cluster.get_path().to_owned());
    let [dead, first, second] = list_voters(&cluster, household).await.try_into().unwrap();
    cluster.processes.kill_node(dead).unwrap();
    let witnesses = wait_for_witnesses(&cluster, household, dead).await;
    let (_, status) = cluster.run_command("cluster status").await;
    let get_node = |node: NodeId| &status["nodes"][node as usize - 1];
    assert!(status["healthy"] == false && get_node(witnesses[0])["witness_count"].as_u64() > Some(0), "{status}");
    assert_eq!(get_node(first)["safe_to_stop"], false);
    let (_, metrics) = cluster.send_http_get(witnesses[0], "/metrics", None).await;
    assert!(metrics.contains("\nhomestate_witnesses ") && !metrics.contains("\nhomestate_witnesses 0\n"), "{metrics}");

    cluster.processes.kill_node(first).unwrap();
    wait_until("a leader beside two dead replicas", async || {
        let Ok(status) = cluster.admin.get_node_status(second).await else { return false };
        status.replicas.iter().any(|replica| replica.shard == household.shard && !replica.ready_voters.is_empty())
    })
    .await;
    cluster.processes.kill_node(second).unwrap();
    let arguments = format!("cluster restore --no-archive --shard {}", household.shard);
    expect_refusal(&arguments, &directory, "have no replica").await;
    [dead, first, second].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    cluster.inspect_household(household).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_that_is_recreated_on_its_witness_needs_a_backup() {
    let mut cluster = start_six_nodes().await;
    let (household, directory) = (cluster.create_household().await, cluster.get_path().to_owned());
    let [dead, first, second] = list_voters(&cluster, household).await.try_into().unwrap();
    cluster.processes.kill_node(dead).unwrap();
    let witness = wait_for_witnesses(&cluster, household, dead).await[0];
    [first, second].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    let request = json!({"shard": household.shard});
    let restore = |shard| format!("cluster restore --no-archive --shard {shard}");
    // The recreation is recorded only if the metadata group has a quorum.
    wait_until("the metadata group commits", async || {
        run_command(&restore(METADATA_SHARD), &directory).await;
        let pause = json!({"paused": true});
        let result = cluster.admin.call_node::<Value>(witness, Method::PUT, "/v1/admin/cluster/outbox", &pause).await;
        result.err().is_none_or(|error| error.to_string().contains("the change is committed"))
    })
    .await;
    wait_until("the witness recreates the group", async || {
        cluster.admin.call_node::<Value>(witness, Method::POST, "/v1/admin/node/recreate-group", &request).await.is_ok()
    })
    .await;
    expect_refusal(&restore(household.shard), &directory, "needs a backup").await;
    let report = expect_success(&format!("{} --allow-gaps", restore(household.shard)), &directory).await;
    assert!(report["gaps"].to_string().contains("needs a backup"), "{report}");
}
