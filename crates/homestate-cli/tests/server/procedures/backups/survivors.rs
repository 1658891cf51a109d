//! Shard restores from a survivor that has missed a part of the archive's history.

use super::*;

const RESTORE: &str = "cluster restore --stalled-shards";

/// Returns a cluster and its household, which node 3 has. That node is down, and misses what follows.
pub(super) async fn start_without_node_3(archive: Option<&Location>) -> (Cluster, HouseholdId) {
    let mut cluster = start_single_shard().await;
    // Without node 1, every commit needs node 3.
    let household = cluster.create_household().await;
    cluster.processes.kill_node(1).unwrap();
    for value in ["older", "old"] {
        put_rule(&cluster, 3, household, value).await;
    }
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    if let Some(archive) = archive {
        archive.back_up(&cluster).await;
        // It returns once every node has the cluster map, and so the archive's setting.
        expect_success("cluster resume-outbox", cluster.get_path()).await;
    }
    cluster.processes.kill_node(3).unwrap();
    (cluster, household)
}

/// Leaves node 3, which is down, as the only node with data.
pub(super) async fn start_survivor(cluster: &mut Cluster) {
    erase_disks(cluster, &[1, 2]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
}

async fn expect_archive_restore(cluster: &Cluster, options: &str, household: HouseholdId, archive: &Location) {
    let report = expect_success(&format!("{RESTORE}{options}"), cluster.get_path()).await;
    assert_eq!((&report["gaps"], &report["snapshot_count"]), (&json!([]), &json!(0)));
    assert_eq!(get_rule(cluster, household).await, "later");
    assert_eq!(expect_success("cluster show-archive", cluster.get_path()).await["location"], json!(archive.path));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_that_missed_the_first_backup_continues_only_that_archive() {
    let ((mut cluster, household), foreign_cluster) = tokio::join!(start_without_node_3(None), start_single_shard());
    let [archive, copy, second, foreign] = [(); 4].map(|()| Location::create());
    foreign_cluster.create_household().await;
    foreign.back_up(&foreign_cluster).await;
    for location in [&archive, &second] {
        wait_for_success(&cluster, &format!("cluster backup {}", location.option)).await;
    }
    copy_location(&archive, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    start_survivor(&mut cluster).await;
    for options in ["", " --no-archive", " --allow-gaps"] {
        expect_refusal(&format!("{RESTORE}{options}"), cluster.get_path(), "do not know of the archive").await;
    }
    remove_archive_record(&cluster);
    expect_refusal(RESTORE, cluster.get_path(), "--no-archive").await;
    assert!(cluster.admin.get_cluster_status().await.unwrap().stalled_shards.contains(&0));
    for (location, cause) in
        [(&foreign, "another cluster"), (&copy, "is a copy"), (&second, "do not know of the archive")]
    {
        expect_refusal(&format!("{RESTORE} {}", location.option), cluster.get_path(), cause).await;
    }
    expect_archive_restore(&cluster, &format!(" {}", archive.option), household, &archive).await;
    assert_eq!(archive.back_up(&cluster).await["archived"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_follows_the_moves_that_it_missed_and_takes_their_settings() {
    let [first, interim, current] = [(); 3].map(|()| Location::create());
    let (mut cluster, household) = start_without_node_3(Some(&first)).await;
    for command in
        [&format!("move-archive {}", interim.option), &format!("move-archive {}", current.option), "pause-outbox"]
    {
        wait_for_success(&cluster, &format!("cluster {command}")).await;
    }
    put_rule(&cluster, 1, household, "later").await;
    start_survivor(&mut cluster).await;
    remove_archive_record(&cluster);
    expect_refusal(&format!("{RESTORE} {}", first.option), cluster.get_path(), "may lack changes").await;
    expect_archive_restore(&cluster, "", household, &current).await;
    assert!(cluster.admin.get_cluster_status().await.unwrap().outbox_paused);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_that_missed_a_waiver_does_not_continue_the_abandoned_archive() {
    let [abandoned, current] = [(); 2].map(|()| Location::create());
    let (mut cluster, household) = start_without_node_3(Some(&abandoned)).await;
    wait_for_success(&cluster, &format!("cluster move-archive {} --new-lineage", current.option)).await;
    put_rule(&cluster, 1, household, "later").await;
    start_survivor(&mut cluster).await;
    expect_refusal(RESTORE, cluster.get_path(), "missed a --new-lineage").await;
    expect_archive_restore(&cluster, &format!(" {}", current.option), household, &current).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_that_missed_a_stop_needs_a_location_or_no_archive() {
    for uses_location in [true, false] {
        let location = Location::create();
        let (mut cluster, household) = start_without_node_3(Some(&location)).await;
        put_rule(&cluster, 1, household, "later").await;
        wait_for_success(&cluster, "cluster stop-archive").await;
        start_survivor(&mut cluster).await;
        expect_refusal(RESTORE, cluster.get_path(), "--no-archive").await;
        let (option, expected) = if uses_location { (&*location.option, "later") } else { ("--no-archive", "old") };
        assert_eq!(expect_success(&format!("{RESTORE} {option}"), cluster.get_path()).await["snapshot_count"], 1);
        assert_eq!(get_rule(&cluster, household).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_without_its_archive_needs_a_new_lineage() {
    let [archive, second] = [(); 2].map(|()| Location::create());
    let (mut cluster, household) = start_without_node_3(Some(&archive)).await;
    put_rule(&cluster, 1, household, "later").await;
    for command in ["pause-outbox", "revoke-escrow", &format!("backup {}", second.option)] {
        wait_for_success(&cluster, &format!("cluster {command}")).await;
    }
    start_survivor(&mut cluster).await;
    let (arguments, files) = (format!("{RESTORE} {}", second.option), list_files(&second.path));
    expect_refusal(&format!("{RESTORE} --no-archive"), cluster.get_path(), "archives to").await;
    expect_refusal(&format!("{arguments} --allow-gaps"), cluster.get_path(), "may lack changes").await;
    archive.unmount();
    expect_refusal(&arguments, cluster.get_path(), "is unreachable").await;
    assert_eq!(expect_success(&format!("{arguments} --new-lineage"), cluster.get_path()).await["snapshot_count"], 1);
    assert_eq!(get_rule(&cluster, household).await, "later");
    assert_eq!(list_files(&second.path), files);
    wait_until("the setting applies", async || cluster.admin.get_cluster_status().await.unwrap().escrow_revoked).await;
    archive.mount();
    erase_cluster(&mut cluster).await;
    expect_refusal(&format!("cluster restore {}", archive.option), cluster.get_path(), "another lineage").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_refuses_a_backup_that_is_older_than_the_running_archive() {
    let (mut cluster, [former, current]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    former.back_up(&cluster).await;
    current.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "later").await;
    // A dangling link fails every write, so the move misses the shard.
    let (manifests, saved) = (current.path.join("homestate-v2/shards/0/manifests"), current.path.join("saved"));
    fs::rename(&manifests, &saved).unwrap();
    std::os::unix::fs::symlink("missing", &manifests).unwrap();
    let request = json!({"location": current.path, "move_archive": true});
    cluster.admin.call::<Value>(Method::POST, "/v1/admin/backups/start", &request).await.unwrap();
    // No answer leaves during the move, so the former location has all that was confirmed.
    let put = json!({"key": "rule", "value": "unconfirmed"});
    let result = build_service_client(&cluster, 1)
        .call::<Value>(Method::POST, &format!("/v1/households/{household}/put"), &put)
        .await;
    assert!(result.as_ref().is_err_and(AdminError::is_transient), "{result:?}");
    erase_disks(&mut cluster, &[1, 2]);
    fs::remove_file(&manifests).unwrap();
    fs::rename(&saved, &manifests).unwrap();

    expect_refusal(RESTORE, cluster.get_path(), "older than its running archive").await;
    wait_for_success(&cluster, "cluster stop-archive").await;
    assert_eq!(expect_success(&format!("{RESTORE} {}", former.option), cluster.get_path()).await["restored_count"], 1);
    assert_eq!(get_rule(&cluster, household).await, "later");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_that_failed_after_its_upload_to_the_archive_can_be_repeated() {
    let (mut cluster, archive) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    erase_disks(&mut cluster, &[1, 2]);
    // A dangling link fails the write that follows the manifest.
    let blocked_path = archive.path.join("homestate-v2/witnesses/0/generations");
    fs::remove_dir_all(&blocked_path).unwrap();
    std::os::unix::fs::symlink("missing", &blocked_path).unwrap();
    expect_refusal(RESTORE, cluster.get_path(), "cannot write").await;
    fs::remove_file(blocked_path).unwrap();
    assert_eq!(expect_success(RESTORE, cluster.get_path()).await["gaps"], json!([]));
    put_rule(&cluster, 3, household, "served").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_of_the_metadata_group_alone_keeps_the_archived_settings() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    // It returns once every node has the cluster map, and so the archive's setting.
    expect_success("cluster resume-outbox", cluster.get_path()).await;
    cluster.processes.kill_node(3).unwrap();
    for command in ["revoke-escrow", &format!("backup {}", location.option)] {
        wait_for_success(&cluster, &format!("cluster {command}")).await;
    }
    erase_disks(&mut cluster, &[1, 2]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
    let arguments = format!("cluster restore --shard {}", homestate_server::admin::METADATA_SHARD);
    expect_success(&arguments, cluster.get_path()).await;
    wait_until("the setting applies", async || {
        cluster.admin.get_cluster_status().await.is_ok_and(|status| status.escrow_revoked)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_fails_on_a_cluster_that_formed_from_empty_disks() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    let arguments = "cluster restore --stalled-shards";
    expect_refusal(&format!("{arguments} {}", location.option), cluster.get_path(), "run `cluster restore`").await;
    expect_refusal(arguments, cluster.get_path(), "do not know of the archive").await;
}
