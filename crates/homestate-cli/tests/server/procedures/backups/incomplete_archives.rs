//! Archives that have not started in every shard, have lost their mount, or belong to another cluster.

use homestate_server::admin::{BackupPlan, BackupProgress, StartBackup};

use super::*;

/// Runs `move-archive` as far as the upload of `shard`.
pub(super) async fn start_partial_archive(cluster: &Cluster, location: &Location, shard: u32) -> BackupPlan {
    let request =
        StartBackup { location: location.path.display().to_string(), move_archive: true, ..StartBackup::default() };
    let plan: BackupPlan = cluster.admin.call(Method::POST, "/v1/admin/backups/start", &request).await.unwrap();
    let path = format!("/v1/admin/shards/{shard}/backup");
    while !cluster.admin.call::<BackupProgress>(Method::POST, &path, &plan).await.unwrap().done {}
    plan
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_refuses_the_empty_mount_point_of_its_archive_under_any_name() {
    let (cluster, location) = (Cluster::start().await, Location::create());
    location.back_up(&cluster).await;
    location.unmount();
    for (command, suffix) in [("backup", ""), ("backup", "/../backups"), ("move-archive", "/")] {
        let arguments = format!("cluster {command} {}{suffix}", location.option);
        expect_refusal(&arguments, cluster.get_path(), "must mount").await;
    }
    location.assert_mount_point_empty();
    expect_success("cluster stop-archive --new-lineage", cluster.get_path()).await;
    assert_eq!(location.back_up(&cluster).await["archived"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_shard_repeats_its_first_backup_until_the_manifest_is_written() {
    let (cluster, location) = (Cluster::start().await, Location::create());
    location.back_up(&cluster).await;
    // A dangling link is listed as an empty directory, and fails every write.
    let manifests = location.path.join("homestate-v2/shards/6/manifests");
    fs::create_dir_all(manifests.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink("missing", &manifests).unwrap();
    expect_success("cluster add-shards --total 7", cluster.get_path()).await;
    let has_failed = async || (1..=3).any(|node| read_log(&cluster, node).contains("cannot start the shard's archive"));
    wait_until("the shard's first backup fails", has_failed).await;
    let verification = format!("cluster verify-backup {}", location.option);
    expect_refusal(&verification, cluster.get_path(), "no backup of shard 6").await;
    fs::remove_file(&manifests).unwrap();
    wait_until("the shard is backed up", async || cluster.run_command(&verification).await.0 == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_use_the_archive_of_an_interrupted_first_backup() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let (location, _) = (Location::create(), cluster.create_household().await);
    start_partial_archive(&cluster, &location, 0).await;
    let verification = format!("cluster verify-backup {}", location.option);
    wait_for_success(&cluster, &verification).await;
    // It returns once every node has the cluster map, and so the archive's setting.
    expect_success("cluster resume-outbox", cluster.get_path()).await;
    erase_disks(&mut cluster, &[1, 2]);
    let restore = expect_success("cluster restore --stalled-shards", cluster.get_path()).await;
    assert_eq!((&restore["restored_count"], &restore["snapshot_count"]), (&json!(1), &json!(0)));

    erase_cluster(&mut cluster).await;
    assert_eq!(expect_success(&verification, cluster.get_path()).await["household_count"], 1);
    let restore = expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    assert_eq!((&restore["restored_count"], &restore["snapshot_count"]), (&json!(1), &json!(0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_names_a_shard_without_a_backup_and_allow_gaps_lists_it() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(2)).await;
    let (location, household) = (Location::create(), cluster.create_household().await);
    location.back_up(&cluster).await;
    // This is what the interrupted upload of an added shard leaves.
    fs::create_dir_all(location.path.join("homestate-v2/shards/2/data")).unwrap();
    erase_cluster(&mut cluster).await;
    let arguments = format!("cluster restore {}", location.option);
    expect_refusal(&arguments, cluster.get_path(), "no backup of shard 2").await;
    let restore = expect_success(&format!("{arguments} --allow-gaps"), cluster.get_path()).await;
    assert!(restore["gaps"][0].as_str().unwrap().contains("no backup of shard 2"), "{restore}");
    cluster.inspect_household(household).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_refuses_a_directory_that_only_some_nodes_have_mounted() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let [mounted, unmounted] = [(); 2].map(|()| Location::create());
    mounted.back_up(&cluster).await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    // Each node resolves the location to its own working directory.
    let mut nodes = Vec::new();
    for (node, location) in [(1, &mounted), (2, &mounted), (3, &unmounted)] {
        cluster.processes.kill_node(node).unwrap();
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(["server", "--config"]).arg(cluster.processes.get_directory().get_config_path(node));
        nodes.push(command.current_dir(&location.path).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap());
    }
    wait_until("every node is up", async || {
        cluster.admin.get_cluster_status().await.is_ok_and(|status| status.healthy)
    })
    .await;
    for command in ["backup", "move-archive"] {
        let arguments = format!("cluster {command} --location /proc/self/cwd");
        expect_refusal(&arguments, cluster.get_path(), "and none on node 3").await;
    }
    unmounted.assert_mount_point_empty();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_restore_lets_the_first_upload_of_its_shard_run() {
    let (cluster, [former, current]) =
        (Cluster::start_with(|options| options.shard_count = Some(2)).await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    former.back_up(&cluster).await;
    expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    // A dangling link is listed as an empty directory, and fails every write.
    let manifests = current.path.join(format!("homestate-v2/shards/{}/manifests", household.shard));
    fs::create_dir_all(manifests.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink("missing", &manifests).unwrap();
    expect_success("cluster stop-archive", cluster.get_path()).await;
    let plan = start_partial_archive(&cluster, &current, 1 - household.shard).await;
    let completion = json!({"plan": plan});
    while !cluster
        .admin
        .call::<BackupProgress>(Method::POST, "/v1/admin/backups/complete", &completion)
        .await
        .unwrap()
        .done
    {}

    let arguments = format!("cluster restore --household {household} {}", former.option);
    tokio::join!(expect_success(&arguments, cluster.get_path()), async {
        wait_for_success(&cluster, &format!("household inspect --household {household}")).await;
        fs::remove_file(&manifests).unwrap();
        wait_for_success(&cluster, &format!("cluster verify-backup {}", current.option)).await;
    });
}
