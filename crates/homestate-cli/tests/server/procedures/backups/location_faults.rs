//! Locations that are damaged, silent, rolled back or shared, and settings that only the location has.

use super::*;

pub(super) fn damage_objects(location: &Location, prefix: &str) {
    list_files(&location.path.join("homestate-v2").join(prefix))
        .iter()
        .for_each(|path| fs::write(path, "damaged").unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_owner_record_blocks_no_backup_or_restore_and_admits_no_other_cluster() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    for _ in 0..2 {
        location.back_up(&cluster).await;
        damage_objects(&location, "owners");
    }
    erase_cluster(&mut cluster).await;
    expect_refusal(&format!("cluster backup {}", location.option), cluster.get_path(), "another cluster").await;
    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_or_lost_settings_are_a_gap() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    for is_lost in [false, true] {
        damage_objects(&location, "settings");
        if is_lost {
            fs::remove_dir_all(location.path.join("homestate-v2/settings")).unwrap();
        }
        for command in ["verify-backup", "restore"] {
            expect_refusal(&format!("cluster {command} {}", location.option), cluster.get_path(), "settings").await;
        }
    }
    expect_success(&format!("cluster restore {} --allow-gaps", location.option), cluster.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verification_compares_the_archive_with_the_shard_under_any_name() {
    let (cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    // The nodes keep writing to the link's first target, so none of them repairs the copy.
    let (link, copy) = (root.path().join("link"), root.path().join("copy"));
    std::os::unix::fs::symlink(&location.path, &link).unwrap();
    expect_success(&format!("cluster backup --location {}", link.display()), cluster.get_path()).await;
    let copy_location = || std::process::Command::new("cp").arg("-aT").args([&location.path, &copy]).status().unwrap();
    wait_until("the location is copied", async || copy_location().success()).await;
    join_device(&cluster.admin, cluster.create_household().await, &root.path().join("device")).await;
    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&copy, &link).unwrap();
    for name in ["link/", "copy/../link"] {
        let arguments = format!("cluster verify-backup --location {}/{name}", root.path().display());
        expect_refusal(&arguments, cluster.get_path(), "missing or damaged").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_without_its_first_backup_sends_no_webhook() {
    check_added_shard_awaits_archive(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn added_shard_awaits_the_archive_of_an_interrupted_first_backup() {
    check_added_shard_awaits_archive(true).await;
}

async fn check_added_shard_awaits_archive(is_backup_interrupted: bool) {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let mut requests = start_receiver(&mut cluster).await;
    match is_backup_interrupted {
        true => _ = super::incomplete_archives::start_partial_archive(&cluster, &location, 0).await,
        false => _ = location.back_up(&cluster).await,
    }
    let blocker = location.path.join("homestate-v2/shards/1");
    fs::write(&blocker, "").unwrap();
    expect_success("cluster add-shards --total 2", cluster.get_path()).await;
    let mut household = cluster.admin.choose_household_id(None).await.unwrap();
    while household.shard != 1 {
        household = cluster.admin.choose_household_id(None).await.unwrap();
    }
    let (admin, creation) = (
        cluster.admin.clone().with_retry_timeout(Duration::ZERO),
        CreateHousehold { name: "home".into(), ..Default::default() },
    );
    wait_until("the creation is stored and not confirmed", async || {
        admin
            .create_household_with_id(household, &creation)
            .await
            .unwrap_err()
            .to_string()
            .contains("the archive lacks")
    })
    .await;
    let (service, path) = (build_service_client(&cluster, 1), format!("/v1/households/{household}/action/submit"));
    let body = json!({"action": {"request_id": "pending", "kind": "book", "executor": "cloud"}, "timeout_s": 1});
    wait_until("the action is refused", async || {
        service.call::<Value>(Method::POST, &path, &body).await.unwrap_err().to_string().contains("was not run")
    })
    .await;
    assert!(requests.try_recv().is_err(), "the shard sent the webhook");
    fs::remove_file(blocker).unwrap();
    call_service(&cluster, household, "action/submit", &body).await;
    assert_eq!(requests.recv().await.unwrap(), "pending");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_keeps_the_archived_settings_that_the_survivor_missed() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    cluster.processes.kill_node(3).unwrap();
    for command in ["revoke-escrow", "pause-outbox", &format!("backup {}", location.option)] {
        wait_for_success(&cluster, &format!("cluster {command}")).await;
    }
    erase_disks(&mut cluster, &[1, 2]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
    expect_success("cluster restore --stalled-shards", cluster.get_path()).await;
    wait_until("both settings apply", async || {
        cluster.admin.get_cluster_status().await.is_ok_and(|status| status.escrow_revoked && status.outbox_paused)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_without_a_quorum_leaves_no_mark() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    cluster.admin.call_node::<Value>(3, Method::DELETE, "/v1/admin/archive", &()).await.unwrap_err();
    assert_eq!(list_files(&location.path.join("homestate-v2/register")).len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletion_removes_what_a_failed_household_restore_left() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let deletion = format!("household delete --household {household} --yes");
    expect_success(&deletion, cluster.get_path()).await;
    damage_objects(&location, "shards/0/data");
    expect_refusal(&format!("cluster restore --household {household}"), cluster.get_path(), "damaged").await;
    expect_success(&deletion, cluster.get_path()).await;
    let directory = cluster.processes.get_directory().get_data_directory(1).join("storage/households");
    // The checkpoint that writes a later household has also written whatever the restore left.
    let later_household = cluster.create_household().await;
    wait_until("only the later household has files", async || {
        let names: Vec<_> = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        let has_files = |id: HouseholdId| names.iter().any(|name| name.to_str().unwrap().starts_with(&id.to_string()));
        has_files(later_household) && !has_files(household)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletion_during_an_outage_ends_with_a_move_or_a_stop_of_the_archive() {
    let (cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    first.back_up(&cluster).await;
    for (location, remedy) in [(&first, format!("move-archive {}", second.option)), (&second, "stop-archive".into())] {
        let household = cluster.create_household().await;
        location.unmount();
        let (client, path) =
            (cluster.admin.clone().with_retry_timeout(Duration::ZERO), format!("/v1/admin/households/{household}"));
        wait_until("the deletion applies and its command fails", async || {
            client
                .call::<Value>(Method::DELETE, &path, &())
                .await
                .unwrap_err()
                .to_string()
                .contains("the archive lacks")
        })
        .await;
        expect_success(&format!("cluster {remedy} --new-lineage"), cluster.get_path()).await;
        wait_for_success(&cluster, &format!("household delete --household {household} --yes")).await;
        location.mount();
        let restore = format!("restore --household {household}");
        expect_refusal(&format!("cluster {restore} {}", location.option), cluster.get_path(), "may lack the last")
            .await;
        assert_eq!(run_at(&cluster, &format!("{restore} --allow-gaps"), location).await["restored_count"], 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_summary_of_a_kept_backup_fails_no_backup_and_suspends_pruning() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    cluster.create_household().await;
    location.back_up(&cluster).await;
    damage_objects(&location, "backups");
    let paths = list_files(&location.path.join("homestate-v2/shards/0/manifests"));
    for is_kept in [true, false] {
        expect_success(&format!("cluster backup {} --full --keep 2", location.option), cluster.get_path()).await;
        assert_eq!(paths.iter().any(|path| path.exists()), is_kept);
        expect_success(&format!("cluster verify-backup {}", location.option), cluster.get_path()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn erasure_that_arrives_as_an_outage_begins_gets_status_503() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "erased").await;
    location.unmount();
    let (path, body) = (format!("/v1/households/{household}/erase"), json!({"prefix": "rule"}));
    let result = build_service_client(&cluster, 1).call::<Value>(Method::POST, &path, &body).await;
    assert!(matches!(result, Err(AdminError::Refused { status: 503, .. })), "{result:?}");
    location.mount();
    call_service(&cluster, household, "erase", &body).await;
    assert_eq!(get_rule(&cluster, household).await, Value::Null);
}
