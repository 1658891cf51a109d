//! Adding, removing, replacing and restarting nodes, and adding shards.

use homestate_server::{
    admin::{AdminError, Done, Method},
    config::Config,
};

use super::{load::Load, *};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn add_node_takes_its_id_from_the_cluster_and_may_be_repeated_beside_a_dead_node() {
    let mut cluster = start_with_dead_node(3, 3).await;
    let load = Load::start(&cluster.admin).await;
    let (copy, stale_copy) = (copy_operator_files(&cluster), copy_operator_files(&cluster));
    let first = format!("cluster add-node --node zone-1={}", choose_host("127.0.0.1"));
    assert_eq!(run_interrupted(&first, cluster.get_path()).await["id"], 4);
    assert_eq!(expect_success("cluster add-node", copy.path()).await["id"], 5);
    assert_eq!(expect_success("cluster add-node", stale_copy.path()).await["id"], 6);
    assert_eq!(list_node_ids(&cluster).await, [1, 2, 3, 4, 5, 6]);

    let overlapping = format!("cluster add-node --node zone-1={}", cluster.get_node(1).peer_address);
    expect_refusal(&overlapping, copy.path(), "both have").await;
    let members = cluster.admin.get_configuration().await.unwrap().nodes;
    let live_id = homestate_server::launcher::choose_loopback_addresses(1, &members).unwrap();
    let result = cluster.admin.call::<Done>(Method::POST, "/v1/admin/cluster/nodes", &live_id).await;
    assert!(matches!(result, Err(AdminError::Refused { status: 409, .. })), "{result:?}");

    cluster.processes.start_node(4).unwrap();
    for node in [5, 6] {
        expect_success(&format!("cluster remove-node --node {node}"), cluster.get_path()).await;
    }
    cluster.processes.start_node(3).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    assert_eq!(expect_success("cluster add-node", stale_copy.path()).await["id"], 7);
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dead_node_is_replaced_and_removed_once_by_interrupted_commands() {
    let mut cluster = start_with_dead_node(3, 2).await;
    let load = Load::start(&cluster.admin).await;
    assert_eq!(run_interrupted("cluster replace-node --node 2", cluster.get_path()).await["id"], 4);
    expect_refusal("cluster remove-node --node 2 --wait 0", cluster.get_path(), "have a replica on it").await;
    cluster.processes.start_node(4).unwrap();
    run_interrupted("cluster remove-node --node 2 --wait 80", cluster.get_path()).await;
    expect_refusal("cluster remove-node --node 9", cluster.get_path(), "node 9").await;
    reload_directory(&mut cluster);
    assert_eq!(list_node_ids(&cluster).await, [1, 3, 4]);
    cluster.processes.wait_until_healthy().await.unwrap();
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_node_is_refused_even_after_a_restart_while_another_node_is_dead() {
    let mut cluster = start_with_dead_node(5, 5).await;
    let (load, removed) = (Load::start(&cluster.admin).await, cluster.get_node(1).clone());
    for node in [5, 1] {
        run_interrupted(&format!("cluster drain-node --node {node}"), cluster.get_path()).await;
    }
    run_interrupted("cluster remove-node --node 1 --wait 80", cluster.get_path()).await;
    for start_count in 1..=2 {
        let count_refusals = || read_log(&cluster, 1).matches("this node was removed").count();
        wait_until("the node learns of its removal", async || count_refusals() == start_count).await;
        wait_until("its device port closes", async || std::net::TcpStream::connect(&removed.device_address).is_err())
            .await;
        assert_eq!(cluster.send_http_get(1, "/healthz", None).await.0, 503);
        cluster.processes.kill_node(1).unwrap();
        cluster.processes.start_node(1).unwrap();
    }
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_refuse_when_a_paused_node_beside_a_dead_one_stalls_the_shards() {
    let cluster = start_with_dead_node(3, 3).await;
    let (load, directory) = (Load::start(&cluster.admin).await, cluster.get_path());
    expect_success("cluster safe-to-stop --node 3 --wait 60", directory).await;
    cluster.processes.signal_node(2, libc::SIGSTOP).unwrap();
    wait_until("node 1 is unhealthy", async || cluster.send_http_get(1, "/healthz", None).await.0 == 503).await;
    let (_, _, (exit_code, status)) = tokio::join!(
        expect_refusal("cluster safe-to-stop --node 2", directory, "quorum"),
        wait_until("the stall is logged", async || read_log(&cluster, 1).contains("shards are stalled")),
        cluster.run_command("cluster status"),
    );
    assert_eq!((exit_code, status["stalled_shards"].as_array().unwrap().len()), (1, 7), "{status}");
    cluster.processes.signal_node(2, libc::SIGCONT).unwrap();
    load.finish(&cluster.admin).await;
    let logs = read_log(&cluster, 1) + &read_log(&cluster, 2);
    for event in ["lost a peer", "elected as leader", "admin operation"] {
        assert!(logs.contains(event), "{event}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn add_shards_is_refused_until_the_dead_node_is_drained() {
    let cluster = start_with_dead_node(4, 4).await;
    let (load, directory) = (Load::start(&cluster.admin).await, cluster.get_path());
    expect_refusal("cluster add-shards --total 12", directory, "node 4 is down").await;
    assert_eq!(cluster.admin.get_cluster_status().await.unwrap().shard_count, 6);
    expect_success("cluster drain-node --node 4", directory).await;
    run_interrupted("cluster add-shards --total 12", directory).await;
    expect_success("cluster remove-node --node 4 --wait 80", directory).await;
    wait_until("a household is placed on a new shard", async || cluster.create_household().await.shard >= 6).await;
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restart_and_a_new_disk_lose_no_commit() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster.admin).await;
    for node in 1..=3 {
        run_interrupted(&format!("cluster safe-to-stop --node {node} --wait 80"), cluster.get_path()).await;
        cluster.processes.signal_node(node, libc::SIGTERM).unwrap();
        wait_until("the node exits", async || !cluster.processes.reap_exited().unwrap().is_empty()).await;
        load.wait_for_progress().await;
        if node == 2 {
            std::fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(node)).unwrap();
        }
        cluster.processes.start_node(node).unwrap();
    }
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_zone_needs_no_command_and_only_a_restart_before_its_demotion_needs_confirm_disk() {
    let nodes = ClusterOptions::for_loopback(6, None).unwrap().nodes;
    let mut cluster = Cluster::start_with(|options| options.nodes = nodes).await;
    let load = Load::start(&cluster.admin).await;
    let status = cluster.admin.get_cluster_status().await.unwrap();
    let other_zone = status.nodes.iter().filter(|node| node.zone == "zone-1");
    let restarted = other_zone.max_by_key(|node| node.replica_count).unwrap().id;
    [3, 6].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    wait_until("the demotions", async || {
        let mut replicas = Vec::new();
        for node in [1, 2, 4, 5] {
            let Ok(status) = cluster.admin.get_node_status(node).await else { return false };
            replicas.extend(status.replicas);
        }
        let mut voters = replicas.iter().flat_map(|replica| replica.voters.iter().chain(&replica.previous_voters));
        voters.all(|node| ![3, 6].contains(node))
    })
    .await;
    wait_for_leaders(&cluster).await;
    load.wait_for_progress().await;

    expect_refusal(&format!("cluster safe-to-stop --node {restarted}"), cluster.get_path(), "quorum").await;
    cluster.processes.kill_node(restarted).unwrap();
    cluster.processes.start_node(restarted).unwrap();
    wait_until("the node answers", async || cluster.admin.get_node_status(restarted).await.is_ok()).await;
    wait_for_leaders(&cluster).await;
    load.wait_for_progress().await;
    [3, 6].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();

    // `kill_node` waits for the exit, during which a demotion could commit.
    [restarted, 3, 6].into_iter().for_each(|node| cluster.processes.signal_node(node, libc::SIGSTOP).unwrap());
    [restarted, 3, 6].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    cluster.processes.start_node(restarted).unwrap();
    wait_until("the node answers", async || cluster.admin.get_node_status(restarted).await.is_ok()).await;
    assert_eq!(cluster.run_command("cluster status").await.0, 1);
    run_interrupted(&format!("cluster confirm-disk --node {restarted}"), cluster.get_path()).await;
    wait_for_leaders(&cluster).await;
    load.wait_for_progress().await;
    [3, 6].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    load.finish(&cluster.admin).await;
}

#[tokio::test]
async fn no_node_is_safe_to_stop_during_the_shutdown_delay_of_another_voter() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let household = cluster.create_household().await;
    for node in 1..=3 {
        let path = cluster.processes.get_directory().get_config_path(node);
        Config { shutdown_delay_ms: Some(3_600_000), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    }
    for is_leader in [true, false] {
        (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
        (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
        cluster.processes.wait_until_healthy().await.unwrap();
        let (leader, follower) = cluster.find_leader_and_follower(household).await;
        let stopping_node = if is_leader { leader } else { follower };
        cluster.processes.signal_node(stopping_node, libc::SIGTERM).unwrap();
        wait_until("only the stopping node is safe to stop", async || {
            let status = cluster.admin.get_cluster_status().await.unwrap();
            status.nodes.iter().all(|node| node.up && node.safe_to_stop == (node.id == stopping_node))
        })
        .await;
    }
}
