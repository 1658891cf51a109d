//! Restores beside a cluster that is still running, unfinished ones, and those of one household.

use homestate_server::{
    admin::{Method, RecreateGroup, StartRestore},
    launcher::LocalCluster,
};
use serde_json::json;

use super::{
    backups::{Location, erase_cluster},
    load::Load,
    *,
};
use crate::effects::join_device;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_takes_a_location_from_a_running_cluster_only_on_request() {
    let mut production = Cluster::start().await;
    let drill = production.start_successor().await;
    let (location, root) = (Location::create(), tempfile::tempdir().unwrap());
    let household = production.create_household().await;
    location.back_up(&production).await;
    let restore = format!("cluster restore {}", location.option);
    expect_refusal(&restore, drill.get_path(), "--take-over").await;
    assert_eq!(expect_success("cluster show-archive", drill.get_path()).await["location"], json!(null));
    // An enrollment succeeds once it is archived.
    join_device(&production.admin, household, root.path()).await;
    location.back_up(&production).await;

    assert_eq!(expect_success(&format!("{restore} --take-over"), drill.get_path()).await["restored_count"], 1);
    expect_refusal(&format!("{restore} --take-over"), production.get_path(), "has replaced this cluster").await;
    [1, 2].into_iter().for_each(|node| production.processes.kill_node(node).unwrap());
    expect_refusal("cluster restore --stalled-shards", production.get_path(), "has replaced this cluster").await;
    assert_eq!(location.back_up(&drill).await["household_count"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_reports_an_unfinished_restore_of_the_cluster_or_of_a_shard() {
    let (mut cluster, location) = (Cluster::start().await, Location::create());
    let directory = cluster.get_path().to_owned();
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    let request = StartRestore { location: location.path.display().to_string(), ..Default::default() };
    cluster.admin.call::<Value>(Method::POST, "/v1/admin/restores/start", &request).await.unwrap();
    let (exit_code, status) = cluster.run_command("cluster status").await;
    assert_eq!((exit_code, &status["healthy"], &status["restoring"]), (1, &json!(false), &json!(true)), "{status}");
    // `cluster up` resumes such a cluster, so that the restore can be continued.
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    cluster.processes = LocalCluster::start(cluster.processes.get_directory().clone(), PROGRAM.as_ref()).await.unwrap();
    expect_success("cluster restore", &directory).await;
    wait_until("the cluster is healthy", async || cluster.admin.get_cluster_status().await.unwrap().healthy).await;

    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    let request = RecreateGroup { shard: 4 };
    cluster.admin.call_node::<Value>(3, Method::POST, "/v1/admin/node/recreate-group", &request).await.unwrap();
    [1, 2].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    let (exit_code, status) = cluster.run_command("cluster status").await;
    assert_eq!((exit_code, &status["healthy"], &status["restoring_shards"]), (1, &json!(false), &json!([4])));
    for _ in 0..12 {
        assert_ne!(cluster.create_household().await.shard, 4);
    }
    expect_success("cluster restore --stalled-shards", &directory).await;
    wait_until("the cluster is healthy", async || cluster.admin.get_cluster_status().await.unwrap().healthy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_is_exported_deleted_and_restored_by_interrupted_commands_under_load_beside_a_dead_node() {
    let (cluster, location, root) =
        (start_with_dead_node(3, 2).await, Location::create(), tempfile::tempdir().unwrap());
    let (load, household) = (Load::start(&cluster.admin).await, cluster.create_household().await);
    let device = join_device(&cluster.admin, household, &root.path().join("writer")).await;
    location.back_up(&cluster).await;
    device.put("note", "value").unwrap();
    device.sync().await.unwrap();
    // The export of one item is one JSON document.
    let export = format!("household export --household {household} --at 2200-01-01T00:00:00Z");
    assert_eq!(run_interrupted(&export, cluster.get_path()).await["value"], "value");
    run_interrupted(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    run_interrupted(&format!("cluster restore --household {household}"), cluster.get_path()).await;
    let reader = join_device(&cluster.admin, household, &root.path().join("reader")).await;
    reader.sync().await.unwrap();
    assert_eq!(reader.get("note").unwrap().item.versions.len(), 1);
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dormant_household_deactivates_its_store_under_a_new_leader_and_is_restored_without_a_hold() {
    let mut cluster = Cluster::start_with(|options| options.store_idle_timeout_s = 3.try_into().ok()).await;
    let (location, root) = (Location::create(), tempfile::tempdir().unwrap());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let device = join_device(&cluster.admin, household, root.path()).await;
    device.sync().await.unwrap();
    drop(device);
    let leader = cluster.inspect_household(household).await.leader;
    cluster.processes.kill_node(leader).unwrap();
    // An inspection runs no round.
    wait_until("the store is deactivated", async || {
        cluster.inspect_household(household).await.active_devices.is_empty()
    })
    .await;
    wait_for_leaders(&cluster).await;
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    assert_eq!(cluster.inspect_household(household).await.restore_hold, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn segment_counts_only_with_its_length_and_a_node_notices_a_lost_one() {
    let (mut cluster, location, root) = (Cluster::start().await, Location::create(), tempfile::tempdir().unwrap());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let device = join_device(&cluster.admin, household, &root.path().join("writer")).await;
    device.sync().await.unwrap();
    let leader = cluster.inspect_household(household).await.leader;
    let has_logged = |message: &str| (1..=3).any(|node| read_log(&cluster, node).contains(message));

    // A file in place of the directory makes only the lengths fail.
    let (lengths, moved_lengths) = (location.path.join("homestate-v2/stream-lengths"), root.path().join("lengths"));
    std::fs::rename(&lengths, &moved_lengths).unwrap();
    std::fs::write(&lengths, "").unwrap();
    let mut put_count = 0;
    wait_until("the archive is behind", async || {
        device.put(&format!("note/{put_count}"), "value").unwrap();
        device.sync().await.unwrap();
        put_count += 1;
        has_logged("cannot write the archive") && cluster.read_metric(leader, "archive_lag_milliseconds").await > 3_000
    })
    .await;
    std::fs::remove_file(&lengths).unwrap();
    std::fs::rename(&moved_lengths, &lengths).unwrap();
    // An enrollment succeeds once it is archived, and so is everything before it.
    join_device(&cluster.admin, household, &root.path().join("witness")).await;

    std::fs::rename(location.path.join("homestate-v2/witnesses"), root.path().join("witnesses")).unwrap();
    std::fs::rename(&lengths, &moved_lengths).unwrap();
    wait_until("a node notices the loss", async || has_logged("the archive has lost objects")).await;
    let verification = format!("cluster verify-backup {}", location.option);
    wait_until("the lengths are written again", async || cluster.run_command(&verification).await.0 == 0).await;
    erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    let reader = join_device(&cluster.admin, household, &root.path().join("reader")).await;
    reader.sync().await.unwrap();
    assert!((0..put_count).all(|index| !reader.get(&format!("note/{index}")).unwrap().item.is_absent()));
}
