//! Restores by a location or a survivor that missed a part of the cluster's archive.

use super::*;

/// Leaves a copy, or else a stopped archive, at `outdated`. The archive then runs at `current`.
async fn create_outdated_backup(cluster: &Cluster, outdated: &Location, current: &Location, is_copy: bool) {
    if is_copy {
        current.back_up(cluster).await;
    }
    outdated.back_up(cluster).await;
    expect_success(&format!("cluster move-archive {}", current.option), cluster.get_path()).await;
}

pub(super) async fn copy_location(original: &Location, copy: &Location) {
    let run_copy = || std::process::Command::new("cp").arg("-aT").args([&original.path, &copy.path]).status().unwrap();
    wait_until("the location is copied", async || run_copy().success()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_restore_refuses_a_backup_that_ends_before_the_deletion() {
    for is_copy in [true, false] {
        let (cluster, [outdated, current]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
        let households = [cluster.create_household().await, cluster.create_household().await];
        create_outdated_backup(&cluster, &outdated, &current, is_copy).await;
        for household in households {
            expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
        }
        expect_success(&format!("cluster move-archive {}", outdated.option), cluster.get_path()).await;
        let [first, second] = households.map(|household| format!("cluster restore --household {household}"));
        expect_refusal(&first, cluster.get_path(), "ends before its deletion").await;
        let restore = expect_success(&format!("{first} --allow-gaps"), cluster.get_path()).await;
        assert!(restore["gaps"][0].as_str().unwrap().contains("ends before its deletion"), "{restore}");
        let restore = expect_success(&format!("{second} {}", current.option), cluster.get_path()).await;
        assert_eq!(restore["restored_count"], 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_refuses_a_backup_that_is_older_than_the_running_archive() {
    for is_copy in [true, false] {
        let (mut cluster, [outdated, current]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
        cluster.create_household().await;
        create_outdated_backup(&cluster, &outdated, &current, is_copy).await;
        // A dangling link fails every write, so the move misses the shard.
        let (manifests, saved) = (outdated.path.join("homestate-v2/shards/0/manifests"), outdated.path.join("saved"));
        fs::rename(&manifests, &saved).unwrap();
        std::os::unix::fs::symlink("missing", &manifests).unwrap();
        let request = json!({"location": outdated.path, "full": false, "move_archive": true});
        cluster.admin.call::<Value>(Method::POST, "/v1/admin/backups/start", &request).await.unwrap();
        // It returns once every node has the cluster map, and so the archive's setting.
        expect_success("cluster resume-outbox", cluster.get_path()).await;
        erase_disks(&mut cluster, &[1, 2]);
        fs::remove_file(&manifests).unwrap();
        fs::rename(&saved, &manifests).unwrap();

        expect_refusal("cluster restore --stalled-shards", cluster.get_path(), "older than its running archive").await;
        let arguments = format!("cluster restore --stalled-shards {}", current.option);
        assert_eq!(expect_success(&arguments, cluster.get_path()).await["restored_count"], 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_that_missed_the_first_backup_restores_only_from_its_own_cluster() {
    let (mut cluster, foreign_cluster) = tokio::join!(start_single_shard(), start_single_shard());
    let [own, foreign] = [(); 2].map(|()| Location::create());
    foreign_cluster.create_household().await;
    foreign.back_up(&foreign_cluster).await;
    // Without node 1, every commit needs node 3.
    let household = cluster.create_household().await;
    cluster.processes.kill_node(1).unwrap();
    put_rule(&cluster, 3, household, "old").await;
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    cluster.processes.kill_node(3).unwrap();
    wait_for_success(&cluster, &format!("cluster backup {}", own.option)).await;
    cluster.create_household().await;
    own.back_up(&cluster).await;
    erase_disks(&mut cluster, &[1, 2]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;

    expect_refusal("cluster restore --stalled-shards", cluster.get_path(), "do not know of the archive").await;
    let format_restore = |location: &Location| format!("cluster restore --stalled-shards {}", location.option);
    expect_refusal(&format_restore(&foreign), cluster.get_path(), "another cluster").await;
    let restore = expect_success(&format_restore(&own), cluster.get_path()).await;
    assert_eq!((&restore["restored_count"], &restore["snapshot_count"]), (&json!(2), &json!(0)));
    assert_eq!(own.back_up(&cluster).await["archived"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_copy_that_is_behind_the_location() {
    let (mut cluster, [original, outdated, current]) =
        (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let household = cluster.create_household().await;
    original.back_up(&cluster).await;
    copy_location(&original, &outdated).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    copy_location(&original, &current).await;
    let record_path = cluster.get_path().join("archive.json");
    let arguments = format!("cluster restore {}", outdated.option);
    expect_refusal(&arguments, cluster.get_path(), "outdated copy").await;

    let record = fs::read(&record_path).unwrap();
    let restore = expect_success(&format!("{arguments} --allow-gaps"), cluster.get_path()).await;
    assert!(restore["gaps"][0].as_str().unwrap().contains("outdated copy"), "{restore}");
    assert_eq!(restore["snapshot_count"], 1);

    erase_cluster(&mut cluster).await;
    fs::write(&record_path, record).unwrap();
    let restore = expect_success(&format!("cluster restore {}", current.option), cluster.get_path()).await;
    assert_eq!((&restore["gaps"], &restore["snapshot_count"]), (&json!([]), &json!(0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_copy_from_before_an_earlier_restore() {
    let (mut cluster, [original, copy]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    original.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    copy_location(&original, &copy).await;
    expect_success(&format!("cluster restore {}", original.option), cluster.get_path()).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    expect_refusal(&format!("cluster restore {}", copy.option), cluster.get_path(), "outdated copy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_restore_continues_from_a_current_copy_and_not_from_an_outdated_one() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(2)).await;
    let [original, outdated, current] = [(); 3].map(|()| Location::create());
    let household = cluster.create_household().await;
    original.back_up(&cluster).await;
    copy_location(&original, &outdated).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    copy_location(&original, &current).await;
    for path in list_files(&original.path.join(format!("homestate-v2/shards/{}/manifests", 1 - household.shard))) {
        fs::write(path, "damaged").unwrap();
    }
    let format_restore = |location: &Location| format!("cluster restore {}", location.option);
    expect_refusal(&format_restore(&original), cluster.get_path(), "damaged").await;
    // The restored shard adds a stream to `original`.
    put_rule(&cluster, 1, household, "restored").await;
    expect_refusal(&format_restore(&outdated), cluster.get_path(), "outdated copy").await;
    let restore = expect_success(&format_restore(&current), cluster.get_path()).await;
    assert_eq!((&restore["gaps"], &restore["snapshot_count"]), (&json!([]), &json!(0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_refuses_a_copy_that_is_behind_the_location() {
    // The archive is known to the survivor, to the cluster directory, or to both.
    for (has_survivor_setting, has_record) in [(true, false), (false, true), (true, true)] {
        let (mut cluster, [original, outdated, current]) =
            (start_single_shard().await, [(); 3].map(|()| Location::create()));
        // Without node 1, every commit needs node 3.
        let household = cluster.create_household().await;
        cluster.processes.kill_node(1).unwrap();
        put_rule(&cluster, 3, household, "old").await;
        cluster.processes.start_node(1).unwrap();
        cluster.processes.wait_until_healthy().await.unwrap();
        if has_survivor_setting {
            original.back_up(&cluster).await;
            // It returns once every node has the cluster map, and so the archive's setting.
            expect_success("cluster resume-outbox", cluster.get_path()).await;
        }
        cluster.processes.kill_node(3).unwrap();
        wait_for_success(&cluster, &format!("cluster backup {}", original.option)).await;
        copy_location(&original, &outdated).await;
        put_rule(&cluster, 1, household, "later").await;
        original.back_up(&cluster).await;
        erase_disks(&mut cluster, &[1, 2]);
        copy_location(&original, &current).await;
        cluster.processes.start_node(3).unwrap();
        wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
        if !has_record {
            remove_archive_record(&cluster);
        }

        let format_restore = |location: &Location| format!("cluster restore --stalled-shards {}", location.option);
        expect_refusal(&format_restore(&outdated), cluster.get_path(), "outdated copy").await;
        let allows_gaps = has_survivor_setting && has_record;
        let arguments =
            if allows_gaps { format_restore(&outdated) + " --allow-gaps" } else { format_restore(&current) };
        let restore = expect_success(&arguments, cluster.get_path()).await;
        assert_eq!(restore["gaps"].to_string().contains("outdated copy"), allows_gaps, "{restore}");
        assert_eq!(restore["snapshot_count"], u64::from(allows_gaps));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_that_missed_the_archive_does_not_continue_an_outdated_copy() {
    let (mut cluster, [original, copy]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    // Without node 1, every commit needs node 3.
    let household = cluster.create_household().await;
    cluster.processes.kill_node(1).unwrap();
    put_rule(&cluster, 3, household, "old").await;
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    cluster.processes.kill_node(3).unwrap();
    wait_for_success(&cluster, &format!("cluster backup {}", original.option)).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    original.back_up(&cluster).await;
    erase_disks(&mut cluster, &[1, 2]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
    let arguments = format!("cluster restore --shard {} {}", homestate_server::admin::METADATA_SHARD, copy.option);
    expect_refusal(&arguments, cluster.get_path(), "outdated copy").await;

    // A request without the record makes the copy the cluster's archive. Only node 3 has a household that identifies it.
    let request = json!({"run_id": 1, "location": copy.path});
    wait_until("the copy is the archive", async || {
        let step = cluster.admin.call_node::<Value>(3, Method::POST, "/v1/admin/restores/metadata", &request);
        step.await.is_ok_and(|progress| progress["done"] == true)
    })
    .await;
    expect_refusal("cluster restore --stalled-shards", cluster.get_path(), "outdated copy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_restore_refuses_a_copy_that_lacks_its_later_writes() {
    let (cluster, [original, copy]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let households @ [changed, unchanged] = [cluster.create_household().await, cluster.create_household().await];
    original.back_up(&cluster).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, changed, "later").await;
    for household in households {
        expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    }
    let format_restore = |household| format!("cluster restore --household {household} {}", copy.option);
    expect_refusal(&format_restore(changed), cluster.get_path(), "outdated copy").await;
    let restore = expect_success(&format!("{} --allow-gaps", format_restore(changed)), cluster.get_path()).await;
    assert!(restore["gaps"][0].as_str().unwrap().contains("outdated copy"), "{restore}");
    assert_eq!(expect_success(&format_restore(unchanged), cluster.get_path()).await["gaps"], json!([]));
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_moves_to_another_name_of_its_directory() {
    let (cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let (household, link) = (cluster.create_household().await, root.path().join("link"));
    std::os::unix::fs::symlink(&location.path, &link).unwrap();
    expect_success(&format!("cluster backup --location {}", link.display()), cluster.get_path()).await;
    expect_success(&format!("cluster move-archive {}", location.option), cluster.get_path()).await;
    assert_eq!(expect_success("cluster show-archive", cluster.get_path()).await["location"], json!(location.path));
    fs::remove_file(link).unwrap();
    // An enrollment succeeds once it is archived.
    join_device(&cluster.admin, household, &root.path().join("device")).await;
    let verification = expect_success(&format!("cluster verify-backup {}", location.option), cluster.get_path()).await;
    assert_eq!((&verification["household_count"], &verification["snapshot_count"]), (&json!(1), &json!(0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_demands_a_stopped_archive_only_if_the_survivor_is_behind_it() {
    for is_behind in [true, false] {
        let (mut cluster, location) = (start_single_shard().await, Location::create());
        let household = cluster.create_household().await;
        location.back_up(&cluster).await;
        // It returns once every node has the cluster map, and so the archive's setting.
        expect_success("cluster resume-outbox", cluster.get_path()).await;
        // Without node 1, every commit needs node 3.
        cluster.processes.kill_node(if is_behind { 3 } else { 1 }).unwrap();
        put_rule(&cluster, 2, household, "later").await;
        wait_for_success(&cluster, &format!("cluster backup {}", location.option)).await;
        erase_disks(&mut cluster, &[1, 2]);
        if is_behind {
            cluster.processes.start_node(3).unwrap();
            wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
        }
        let arguments = format!("cluster restore --shard {}", homestate_server::admin::METADATA_SHARD);
        expect_success(&arguments, cluster.get_path()).await;
        wait_for_success(&cluster, "cluster stop-archive").await;

        let mut arguments = "cluster restore --stalled-shards".to_owned();
        if is_behind {
            expect_refusal(&arguments, cluster.get_path(), "lacks changes").await;
            arguments = format!("{arguments} {}", location.option);
        }
        assert_eq!(expect_success(&arguments, cluster.get_path()).await["gaps"], json!([]));
        wait_until("the household has the write", async || {
            let leader = cluster.inspect_household(household).await.leader;
            cluster.list_keys(leader, household).await.into_iter().flatten().eq(["rule"])
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_that_missed_the_archive_does_not_continue_a_copy_that_another_shard_has_outdated() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(2)).await;
    let (household, [original, copy]) = (cluster.create_household().await, [(); 2].map(|()| Location::create()));
    while cluster.create_household().await.shard == household.shard {}
    cluster.processes.wait_until_healthy().await.unwrap();
    wait_until("node 3 has the households", async || {
        let indexes = async |node| {
            Vec::from_iter(
                cluster.admin.get_node_status(node).await.unwrap().replicas.iter().map(|replica| replica.applied_index),
            )
        };
        indexes(1).await == indexes(3).await && indexes(2).await == indexes(3).await
    })
    .await;
    cluster.processes.kill_node(3).unwrap();
    wait_for_success(&cluster, &format!("cluster backup {}", original.option)).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_disks(&mut cluster, &[1, 2]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
    let arguments = format!("cluster restore --shard {} {}", 1 - household.shard, copy.option);
    expect_refusal(&arguments, cluster.get_path(), "outdated copy").await;
}
