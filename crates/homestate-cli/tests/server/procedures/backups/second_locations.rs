//! What a restore from a second location does to the cluster's other locations, and how the cluster remembers them.

use super::*;

/// Leaves node 3, which is down, as the only node with data.
async fn start_survivor(cluster: &mut Cluster) {
    erase_disks(cluster, &[1, 2]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
}

/// Restores `successor` from `second` while `cluster` is down, and returns once `cluster` has noticed that.
async fn replace_cluster(cluster: &mut Cluster, successor: &Cluster, second: &Location) {
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    expect_success(&format!("cluster restore {} --allow-gaps", second.option), successor.get_path()).await;
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    let is_recorded = |node| read_log(cluster, node).contains("recorded that a restore has replaced");
    wait_until("the cluster map has the restore", async || (1..=3).any(is_recorded)).await;
    cluster.processes.wait_until_healthy().await.unwrap();
}

/// Returns a cluster after [`replace_cluster`], and its household.
async fn start_replaced_cluster(archive: &Location, second: &Location) -> (Cluster, HouseholdId) {
    let (mut cluster, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    replace_cluster(&mut cluster, &successor, second).await;
    (cluster, household)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_locations_do_not_evict_a_recently_used_one() {
    let (cluster, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let [archive, second, others @ ..] = &[(); 10].map(|()| Location::create());
    archive.back_up(&cluster).await;
    for other in others {
        second.back_up(&cluster).await;
        other.back_up(&cluster).await;
    }
    expect_refusal(&format!("cluster restore {}", second.option), successor.get_path(), "has no archive there").await;
    // The cluster answers for the evicted location at its archive.
    expect_refusal(&format!("cluster restore {}", others[0].option), successor.get_path(), "and archives to").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_answers_at_a_second_location_whose_backup_it_missed() {
    let (mut cluster, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let [archive, second] = [(); 2].map(|()| Location::create());
    archive.back_up(&cluster).await;
    cluster.processes.kill_node(3).unwrap();
    wait_for_success(&cluster, &format!("cluster backup {}", second.option)).await;
    start_survivor(&mut cluster).await;
    expect_success("cluster restore --stalled-shards", cluster.get_path()).await;
    cluster.processes.wait_until_healthy().await.unwrap();
    let arguments = format!("cluster restore {} --allow-gaps", second.option);
    expect_refusal(&arguments, successor.get_path(), "has no archive there").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_from_a_second_location_continues_or_stops_the_archive_that_the_survivor_missed() {
    for (has_record, is_mounted) in [(true, true), (false, true), (true, false)] {
        let (mut cluster, [first, archive, second]) =
            (start_single_shard().await, [(); 3].map(|()| Location::create()));
        cluster.create_household().await;
        first.back_up(&cluster).await;
        cluster.processes.kill_node(3).unwrap();
        for command in
            [&format!("move-archive {}", archive.option), &format!("backup {}", second.option), "pause-outbox"]
        {
            wait_for_success(&cluster, &format!("cluster {command}")).await;
        }
        start_survivor(&mut cluster).await;
        if !has_record {
            remove_archive_record(&cluster);
        }
        if !is_mounted {
            archive.unmount();
        }
        expect_success(&format!("cluster restore --stalled-shards {}", second.option), cluster.get_path()).await;
        if is_mounted {
            assert_eq!(
                expect_success("cluster show-archive", cluster.get_path()).await["location"],
                json!(archive.path)
            );
            assert!(cluster.admin.get_cluster_status().await.unwrap().outbox_paused);
        } else {
            archive.mount();
            wait_until("the archive has a stop mark", async || archive.path.join("homestate-v2/stopped").exists())
                .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_locations_name_the_second_location_of_a_restore() {
    let (mut cluster, [archive, second, third]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let household = cluster.create_household().await;
    for location in [&archive, &third, &second] {
        location.back_up(&cluster).await;
    }
    let record_path = cluster.get_path().join("archive.json");
    let offline_record = fs::read(&record_path).unwrap();
    erase_cluster(&mut cluster).await;
    remove_archive_record(&cluster);
    expect_success(&format!("cluster restore {}", second.option), cluster.get_path()).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    remove_archive_record(&cluster);
    let expected = format!("outdated copy of {}", second.path.display());
    for location in [&archive, &third] {
        expect_refusal(&format!("cluster restore {}", location.option), cluster.get_path(), &expected).await;
    }
    fs::write(record_path, offline_record).unwrap();
    expect_success(&format!("cluster restore {}", second.option), cluster.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_that_missed_a_dismissal_is_not_fenced_again() {
    let [archive, second] = [(); 2].map(|()| Location::create());
    let (mut cluster, household) = start_replaced_cluster(&archive, &second).await;
    cluster.processes.kill_node(3).unwrap();
    wait_for_success(&cluster, &format!("cluster move-archive {}", archive.option)).await;
    start_survivor(&mut cluster).await;
    expect_success("cluster restore --stalled-shards", cluster.get_path()).await;
    put_rule(&cluster, 3, household, "kept").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_write_after_a_dismissal_is_archived_before_its_answer() {
    let [archive, second] = [(); 2].map(|()| Location::create());
    let (mut cluster, household) = start_replaced_cluster(&archive, &second).await;
    // Its segment fails for longer than an answer waits in an outage.
    cluster.create_household().await;
    let read_lag_ms = async || sum_metric(&cluster, &[1, 2, 3], "archive_lag_milliseconds").await;
    let initial_lag_ms = read_lag_ms().await;
    wait_until("the archive lags", async || read_lag_ms().await > initial_lag_ms + 8_000).await;
    // The first step of `move-archive` dismisses the replacement.
    let request = json!({"location": archive.path, "move_archive": true});
    cluster.admin.call::<Value>(Method::POST, "/v1/admin/backups/start", &request).await.unwrap();
    put_rule(&cluster, 1, household, "kept").await;
    erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {}", archive.option), cluster.get_path()).await;
    let leader = cluster.inspect_household(household).await.leader;
    assert_eq!(cluster.list_keys(leader, household).await.unwrap(), ["rule"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_that_failed_after_its_upload_to_the_archive_can_be_repeated() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    erase_disks(&mut cluster, &[1, 2]);
    // A dangling link fails the write that follows the manifest.
    let blocked_path = archive.path.join("homestate-v2/witnesses/0/generations");
    fs::remove_dir_all(&blocked_path).unwrap();
    std::os::unix::fs::symlink("missing", &blocked_path).unwrap();
    let arguments = format!("cluster restore --stalled-shards {}", second.option);
    expect_refusal(&arguments, cluster.get_path(), "cannot write").await;
    fs::remove_file(blocked_path).unwrap();
    assert_eq!(expect_success(&arguments, cluster.get_path()).await["gaps"], json!([]));
    put_rule(&cluster, 3, household, "served").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_cluster_grants_no_share_until_the_dismissal() {
    let (mut cluster, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let ([archive, second], root) = ([(); 2].map(|()| Location::create()), TempDir::new().unwrap());
    let (name, currency, period) = ("weekly".to_owned(), "EUR".to_owned(), "week".to_owned());
    let creation = CreateHousehold {
        name: "home".to_owned(),
        policy: Some(json!({"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}}).into()),
        budgets: vec![InitialBudget { name, limit: 1000, currency, period, escrow: 500 }],
        ..Default::default()
    };
    let household = cluster.admin.create_household(&creation).await.unwrap();
    expect_success("cluster revoke-escrow", cluster.get_path()).await;
    archive.back_up(&cluster).await;
    let device = join_device(&cluster.admin, household, root.path()).await;
    device.sync().await.unwrap();
    second.back_up(&cluster).await;
    replace_cluster(&mut cluster, &successor, &second).await;
    expect_success("cluster resume-escrow", cluster.get_path()).await;
    let sync_share = async || {
        let _ = device.sync_for(Duration::from_secs(5)).await;
        device.get_budget("weekly").unwrap().local_share
    };
    for _ in 0..2 {
        assert_eq!(sync_share().await, 0);
    }
    expect_success(&format!("cluster move-archive {}", archive.option), cluster.get_path()).await;
    wait_until("the device has a share", async || sync_share().await > 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_that_failed_runs_again_after_a_fallback_to_another_location() {
    for has_later_write in [false, true] {
        let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
        let household = cluster.create_household().await;
        archive.back_up(&cluster).await;
        second.back_up(&cluster).await;
        erase_cluster(&mut cluster).await;
        let (data_path, saved_path) = (second.path.join("homestate-v2/shards/0/data"), second.path.join("saved"));
        let arguments = format!("cluster restore {}", second.option);
        fs::rename(&data_path, &saved_path).unwrap();
        expect_refusal(&arguments, cluster.get_path(), "missing or damaged").await;
        expect_success(&format!("cluster restore {}", archive.option), cluster.get_path()).await;
        fs::rename(saved_path, data_path).unwrap();
        if has_later_write {
            put_rule(&cluster, 1, household, "kept").await;
        }
        assert_eq!(expect_success(&arguments, cluster.get_path()).await["existing_count"], 1);
        second.back_up(&cluster).await;
        erase_cluster(&mut cluster).await;
        assert_eq!(expect_success(&arguments, cluster.get_path()).await["snapshot_count"], 0);
        let leader = cluster.inspect_household(household).await.leader;
        assert_eq!(cluster.list_keys(leader, household).await.unwrap().len(), usize::from(has_later_write));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dismissal_does_not_cover_a_later_restore_of_the_same_standby() {
    for is_same_location in [false, true] {
        let (mut cluster, standby) = tokio::join!(start_single_shard(), start_single_shard());
        let [archive, second, third] = [(); 3].map(|()| Location::create());
        let household = cluster.create_household().await;
        for location in [&archive, &second, &third] {
            location.back_up(&cluster).await;
        }
        (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
        let (data_path, saved_path) = (second.path.join("homestate-v2/shards/0/data"), second.path.join("saved"));
        fs::rename(&data_path, &saved_path).unwrap();
        expect_refusal(&format!("cluster restore {}", second.option), standby.get_path(), "missing or damaged").await;
        fs::rename(saved_path, data_path).unwrap();
        start_until_fenced(&mut cluster).await;
        expect_success(&format!("cluster move-archive {}", archive.option), cluster.get_path()).await;
        put_rule(&cluster, 1, household, "continued").await;
        (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
        let location = if is_same_location { &second } else { &third };
        expect_success(&format!("cluster restore {} --allow-gaps", location.option), standby.get_path()).await;
        start_until_fenced(&mut cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn silent_second_location_does_not_confirm_an_unarchived_household() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    let (_, refusal) = start_single_shard().await.run_command(&format!("cluster backup {}", second.option)).await;
    let owner = u64::from_str_radix(refusal["error"].as_str().unwrap().split(['(', ')']).nth(1).unwrap(), 16).unwrap();
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    // The poll of this marker blocks.
    let marker_path = second.path.join(format!("homestate-v2/replacements/{owner:016x}"));
    fs::create_dir(marker_path.parent().unwrap()).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&marker_path).status().unwrap().success());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    let household = cluster.create_household().await;
    erase_cluster(&mut cluster).await;
    let restore = expect_success(&format!("cluster restore {}", archive.option), cluster.get_path()).await;
    assert_eq!(restore["restored_count"], 1);
    put_rule(&cluster, 1, household, "served").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_from_a_second_location_takes_the_latest_pause_of_a_stopped_archive() {
    for is_resumed in [false, true] {
        let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
        archive.back_up(&cluster).await;
        second.back_up(&cluster).await;
        cluster.processes.kill_node(3).unwrap();
        let commands = ["pause-outbox", "stop-archive", "resume-outbox", &format!("backup {}", second.option)];
        for command in &commands[..if is_resumed { 4 } else { 2 }] {
            wait_for_success(&cluster, &format!("cluster {command}")).await;
        }
        start_survivor(&mut cluster).await;
        expect_success(&format!("cluster restore --stalled-shards {}", second.option), cluster.get_path()).await;
        // It returns once every node has the cluster map.
        wait_for_success(&cluster, "cluster revoke-escrow").await;
        assert_eq!(cluster.admin.get_cluster_status().await.unwrap().outbox_paused, !is_resumed);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_from_an_older_location_does_not_evict_a_later_one() {
    let (mut cluster, standby) = tokio::join!(start_single_shard(), start_single_shard());
    let locations @ [.., older, later] = &[(); 9].map(|()| Location::create());
    for location in locations {
        location.back_up(&cluster).await;
    }
    expect_success("cluster stop-archive", cluster.get_path()).await;
    erase_disks(&mut cluster, &[1, 2]);
    expect_success(&format!("cluster restore --stalled-shards {}", older.option), cluster.get_path()).await;
    cluster.processes.wait_until_healthy().await.unwrap();
    let arguments = format!("cluster restore {} --allow-gaps", later.option);
    expect_refusal(&arguments, standby.get_path(), "has no archive there").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn missed_archive_that_was_unreadable_in_a_shard_restore_names_the_next_one() {
    let (mut cluster, [archive, second, next]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let household = cluster.create_household().await;
    cluster.processes.wait_until_healthy().await.unwrap();
    wait_until("node 3 has the household", async || cluster.list_keys(3, household).await.is_some()).await;
    cluster.processes.kill_node(3).unwrap();
    for location in [&archive, &second] {
        wait_for_success(&cluster, &format!("cluster backup {}", location.option)).await;
    }
    let reset_record = outdated_locations::save_archive_record(&cluster);
    start_survivor(&mut cluster).await;
    archive.unmount();
    expect_success(&format!("cluster restore --stalled-shards {}", second.option), cluster.get_path()).await;
    archive.mount();
    wait_until("the archive has a stop mark", async || archive.has_object_in("stopped")).await;
    wait_for_success(&cluster, &format!("cluster backup {}", next.option)).await;
    put_rule(&cluster, 3, household, "later").await;
    wait_until("the archive names its successor", async || archive.has_object_in("successors")).await;
    erase_cluster(&mut cluster).await;
    reset_record();
    let expected = format!("outdated copy of {}", next.path.display());
    expect_refusal(&format!("cluster restore {}", archive.option), cluster.get_path(), &expected).await;
}
