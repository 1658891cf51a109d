//! Restores that are repeated, or go into a cluster whose map differs from the location's.

use homestate_server::{admin::BackupProgress, test_controls::TestControls};

use super::*;

const RESTORE: &str = "cluster restore --stalled-shards";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_that_needed_the_location_does_not_finish_without_it() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    cluster.create_household().await;
    location.back_up(&cluster).await;
    erase_disks(&mut cluster, &[1, 2]);
    for path in list_files(&location.path.join("homestate-v2/shards")) {
        fs::write(path, "damaged").unwrap();
    }
    expect_refusal(RESTORE, cluster.get_path(), "damaged").await;
    let stop = async || cluster.admin.call_node::<Value>(3, Method::DELETE, "/v1/admin/archive", &()).await.is_ok();
    wait_until("the archive is stopped", stop).await;
    expect_refusal(&format!("{RESTORE} --no-archive"), cluster.get_path(), "needs a backup").await;
    expect_success(&format!("{RESTORE} --allow-gaps"), cluster.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_names_the_shards_that_only_the_location_has() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    fs::create_dir(location.path.join("homestate-v2/shards/1")).unwrap();
    erase_disks(&mut cluster, &[1, 2]);
    expect_refusal(RESTORE, cluster.get_path(), "has 2 shards").await;
    let restore = expect_success(&format!("{RESTORE} --allow-gaps"), cluster.get_path()).await;
    assert!(restore["gaps"].to_string().contains("has 2 shards"), "{restore}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_before_a_restore_follows_a_directive_from_a_clock_that_was_ahead() {
    let (mut cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let budget = json!({"name": "food", "limit": 100, "currency": "EUR", "period": "month", "escrow": 50});
    let budgets = vec![serde_json::from_value(budget).unwrap()];
    let creation = CreateHousehold { name: "home".into(), budgets, ..Default::default() };
    let household = cluster.admin.create_household(&creation).await.unwrap();
    let device = join_device(&cluster.admin, household, root.path()).await;
    device.start_background_sync();
    let has_share = |expected| device.get_budget("food").is_ok_and(|budget| budget.local_share == expected);
    wait_until("the device has a share", async || has_share(50)).await;
    let controls = TestControls { clock_offset_ms: 86_400_000, ..Default::default() };
    cluster.admin.set_test_controls(1, &controls).await.unwrap();
    for (is_revoked, share) in [(true, 0), (false, 50)] {
        let body = json!({"revoked": is_revoked});
        cluster.admin.call_node::<Value>(1, Method::PUT, "/v1/admin/cluster/escrow", &body).await.unwrap();
        wait_until("the directive applies", async || has_share(share)).await;
    }
    cluster.admin.set_test_controls(1, &TestControls::default()).await.unwrap();
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    expect_success("cluster revoke-escrow", cluster.get_path()).await;
    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    wait_until("the share is recalled", async || has_share(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_restore_lists_what_the_interrupted_one_skipped() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    for path in list_files(&location.path.join("homestate-v2/shards/0/data")) {
        fs::write(path, "damaged").unwrap();
    }
    erase_cluster(&mut cluster).await;
    let request = json!({"location": location.path, "allow_gaps": true});
    let plan: Value = cluster.admin.call(Method::POST, "/v1/admin/restores/start", &request).await.unwrap();
    while !cluster.admin.call::<BackupProgress>(Method::POST, "/v1/admin/shards/0/restore", &plan).await.unwrap().done {
    }

    let restore = expect_success("cluster restore --allow-gaps", cluster.get_path()).await;
    assert_eq!(restore["skipped_households"], json!([household]));
    assert!(restore["gaps"][0].as_str().unwrap().contains("damaged"), "{restore}");
    let restore = expect_success(RESTORE, cluster.get_path()).await;
    assert_eq!((&restore["skipped_households"], &restore["gaps"]), (&json!([household]), &json!([])));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creation_does_not_replace_a_skipped_household() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let [kept, deleted] = [create_customer(&cluster, "kept").await, create_customer(&cluster, "deleted").await];
    for household in [kept, deleted] {
        let value: String = (0..1024).map(|_| format!("{:016x}", rand::random::<u64>())).collect();
        let (path, body) = (format!("/v1/households/{household}/put"), json!({"key": "rule", "value": value}));
        let service = build_service_client(&cluster, 1);
        wait_until("the put is confirmed", async || service.call::<Value>(Method::POST, &path, &body).await.is_ok())
            .await;
    }
    let (older_backup, data) = (location.back_up(&cluster).await, location.path.join("homestate-v2/shards/0/data"));
    let older_paths = list_files(&data);
    expect_success(&format!("cluster backup {} --full", location.option), cluster.get_path()).await;
    // The external ids' directory is the start of the pack, and smaller than this.
    for path in list_files(&data).iter().filter(|path| !older_paths.contains(path)) {
        fs::File::options().write(true).open(path).unwrap().set_len(4096).unwrap();
    }
    // The second restore starts from a backup that lacks both households.
    for _ in 0..2 {
        erase_cluster(&mut cluster).await;
        let arguments = format!("cluster restore {} --allow-gaps", location.option);
        let restore = expect_success(&arguments, cluster.get_path()).await;
        assert!(restore["skipped_households"].as_array().unwrap().contains(&json!(kept)), "{restore}");
        expect_refusal("household create --name home --external-id kept", cluster.get_path(), "has skipped").await;
    }

    let arguments = format!("cluster restore --household {kept} --backup {}", older_backup["backup"]);
    assert_eq!(expect_success(&arguments, cluster.get_path()).await["restored_count"], 1);
    assert_eq!(create_customer(&cluster, "kept").await, kept);
    assert_eq!(cluster.list_keys(cluster.inspect_household(kept).await.leader, kept).await.unwrap(), ["rule"]);
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    assert_ne!(create_customer(&cluster, "deleted").await, deleted);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirmed_pause_is_archived_beside_the_settings_of_an_unfinished_restore() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    expect_success("cluster revoke-escrow", cluster.get_path()).await;
    erase_cluster(&mut cluster).await;
    cluster
        .admin
        .call::<Value>(Method::POST, "/v1/admin/restores/start", &json!({"location": location.path}))
        .await
        .unwrap();
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    wait_until("both settings apply", async || {
        cluster.admin.get_cluster_status().await.is_ok_and(|status| status.escrow_revoked && status.outbox_paused)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_keeps_the_later_of_a_pause_and_a_resumption() {
    for (is_pause_later, is_pause_restored) in [(false, false), (true, false), (false, true)] {
        let (mut cluster, location) = (start_single_shard().await, Location::create());
        location.back_up(&cluster).await;
        if is_pause_later {
            expect_success("cluster resume-outbox", cluster.get_path()).await;
            location.unmount();
            expect_refusal("cluster pause-outbox", cluster.get_path(), "the archive lacks").await;
        } else {
            expect_success("cluster pause-outbox", cluster.get_path()).await;
        }
        if is_pause_restored {
            erase_cluster(&mut cluster).await;
            expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
        }
        cluster.processes.kill_node(3).unwrap();
        if !is_pause_later {
            wait_for_success(&cluster, "cluster resume-outbox").await;
            wait_for_success(&cluster, &format!("cluster backup {}", location.option)).await;
        }
        erase_disks(&mut cluster, &[1, 2]);
        if is_pause_later {
            location.mount();
        }
        cluster.processes.start_node(3).unwrap();
        wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
        expect_success(RESTORE, cluster.get_path()).await;
        // It returns once every node has the cluster map.
        wait_for_success(&cluster, "cluster revoke-escrow").await;
        assert_eq!(cluster.admin.get_cluster_status().await.unwrap().outbox_paused, is_pause_later);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirmed_external_id_is_in_the_archive_of_its_directory() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    expect_success("cluster add-shards --total 2", cluster.get_path()).await;
    cluster.processes.wait_until_healthy().await.unwrap();
    location.back_up(&cluster).await;
    let (mut index, mut household) = (0, create_customer(&cluster, "0").await);
    while household.shard != 1 {
        index += 1;
        household = create_customer(&cluster, &index.to_string()).await;
    }
    erase_cluster(&mut cluster).await;
    // This omits the step that registers the external ids again, as `restore --shard` does.
    let request = json!({"location": location.path});
    let plan: Value = cluster.admin.call(Method::POST, "/v1/admin/restores/start", &request).await.unwrap();
    for path in ["/v1/admin/shards/0/restore", "/v1/admin/shards/1/restore"] {
        while !cluster.admin.call::<BackupProgress>(Method::POST, path, &plan).await.unwrap().done {}
    }
    cluster.admin.call::<Value>(Method::POST, "/v1/admin/restores/complete", &plan).await.unwrap();
    assert_eq!(create_customer(&cluster, &index.to_string()).await, household);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prune_keeps_the_last_backup_of_a_household_that_a_restore_skipped() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    put_rule(&cluster, 1, household, "kept").await;
    location.back_up(&cluster).await;
    let list_objects = || list_files(&location.path.join("homestate-v2/shards/0/data"));
    let (intact_paths, backup) = (list_objects(), format!("cluster backup {} --full", location.option));
    expect_success(&backup, cluster.get_path()).await;
    for path in list_objects().into_iter().filter(|path| !intact_paths.contains(path)) {
        fs::write(path, "damaged").unwrap();
    }
    erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {} --allow-gaps", location.option), cluster.get_path()).await;
    let list_backups = format!("cluster list-backups {}", location.option);
    let intact_backup = expect_success(&list_backups, cluster.get_path()).await["backups"][0].clone();
    let (exit_code, report) = cluster.run_command(&format!("{backup} --keep 1")).await;
    assert_eq!((exit_code, &report["skipped_households"]), (1, &json!([household])));
    expect_success(&format!("cluster restore --household {household} --backup {intact_backup}"), cluster.get_path())
        .await;
    let leader = cluster.inspect_household(household).await.leader;
    assert_eq!(cluster.list_keys(leader, household).await.unwrap(), ["rule"]);
    expect_success(&format!("{backup} --keep 1"), cluster.get_path()).await;
    assert!(intact_paths.iter().all(|path| !path.exists()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_restore_from_a_replica_lists_the_gap_of_the_interrupted_one() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    cluster.create_household().await;
    location.back_up(&cluster).await;
    erase_disks(&mut cluster, &[1, 2]);
    super::location_faults::damage_objects(&location, "shards");
    expect_refusal(RESTORE, cluster.get_path(), "damaged").await;
    wait_for_success(&cluster, "cluster stop-archive").await;
    let (path, request) =
        ("/v1/admin/shards/0/recover", json!({"run_id": 1, "allow_gaps": true, "replica_only": true}));
    while !cluster.admin.call::<BackupProgress>(Method::POST, path, &request).await.unwrap().done {}
    for is_listed in [true, false] {
        let restore = expect_success(&format!("{RESTORE} --allow-gaps"), cluster.get_path()).await;
        assert_eq!(restore["gaps"].to_string().contains("needs a backup"), is_listed, "{restore}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn metadata_restore_takes_the_cluster_id_through_the_survivor() {
    // The command sends its request to a random node.
    for _ in 0..3 {
        let (mut cluster, location) = (start_single_shard().await, Location::create());
        let household = cluster.create_household().await;
        // Without node 1, node 3 stores the put, and with it that the creation is committed.
        cluster.processes.kill_node(1).unwrap();
        for value in ["first", "second"] {
            put_rule(&cluster, 3, household, value).await;
        }
        cluster.processes.start_node(1).unwrap();
        cluster.processes.wait_until_healthy().await.unwrap();
        cluster.processes.kill_node(3).unwrap();
        wait_for_success(&cluster, &format!("cluster backup {}", location.option)).await;
        (1..=2).for_each(|node| cluster.processes.kill_node(node).unwrap());
        cluster.processes.start_node(3).unwrap();
        wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
        erase_disks(&mut cluster, &[1, 2]);
        expect_success(&format!("cluster restore --shard {} {}", u32::MAX, location.option), cluster.get_path()).await;
        assert_eq!(expect_success(RESTORE, cluster.get_path()).await["restored_count"], 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_waits_for_a_lease_that_a_slow_location_has_lengthened() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    let (leases, duration) = (location.path.join("homestate-v2/leases"), Duration::from_secs(12));
    fs::create_dir_all(&leases).unwrap();
    fs::write(leases.join(format!("{:016x}", duration.as_millis())), "").unwrap();
    let started_at = std::time::Instant::now();
    run_at(&cluster, "restore --take-over", &location).await;
    assert!(started_at.elapsed() >= duration);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn held_webhook_is_sent_after_its_deleted_household_is_restored_whole() {
    let (mut cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let (mut requests, household) = (start_receiver(&mut cluster).await, cluster.create_household().await);
    location.back_up(&cluster).await;
    let device = join_device(&cluster.admin, household, root.path()).await;
    let action =
        json!({"request_id": "held", "kind": "book", "executor": "cloud", "fresh_from": [device.get_device_id()]});
    device.close().await;
    let status = call_service(&cluster, household, "action/submit", &json!({"action": action, "timeout_s": 0})).await;
    assert_eq!(status["state"], "held");
    expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    expect_success(&format!("cluster restore --household {household}"), cluster.get_path()).await;

    let guard = std::sync::Arc::new(homestate::action::MemoryGuard::default());
    let device = homestate::Device::open(root.path(), homestate::Options { guard, ..Default::default() }).unwrap();
    let mut status = Value::Null;
    wait_until("the action has an outcome", async || {
        let _ = device.sync().await;
        cluster.run_command(&format!("household override-restore-hold --household {household}")).await;
        status = call_service(&cluster, household, "action/status", &json!({"request_id": "held"})).await;
        !status["outcome"].is_null()
    })
    .await;
    assert_eq!(requests.try_recv().ok().as_deref(), Some("held"), "{status}");
}
