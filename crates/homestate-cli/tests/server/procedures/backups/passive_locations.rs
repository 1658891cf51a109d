//! Copies, second locations and closed archives: no restore takes one for the archive, and none fences a cluster.

use super::*;

async fn expect_waiver_demand(cluster: &Cluster, location: &Location, cause: &str) {
    let files = list_files(&location.path);
    let status = expect_success("cluster show-archive", cluster.get_path()).await;
    for options in ["", " --allow-gaps --take-over"] {
        expect_refusal(&format!("cluster restore {}{options}", location.option), cluster.get_path(), cause).await;
    }
    let report = run_at(cluster, "verify-backup", location).await;
    assert!(report["new_lineage_cause"].as_str().unwrap().contains(cause), "{report}");
    assert_eq!(report["snapshot_count"], report["household_count"]);
    assert_eq!(expect_success("cluster show-archive", cluster.get_path()).await, status);
    assert_eq!(list_files(&location.path), files);
}

async fn expect_whole_restore(cluster: &Cluster, location: &Location) {
    for command in ["verify-backup", "restore"] {
        let report = run_at(cluster, command, location).await;
        assert_eq!((&report["gaps"], &report["snapshot_count"]), (&json!([]), &json!(0)), "{command}");
    }
}

/// Returns the value of `rule` after the restore.
async fn restore_with_waiver(
    cluster: &Cluster,
    location: &Location,
    archive: &Location,
    household: HouseholdId,
) -> Value {
    let report =
        run_at(cluster, &format!("restore --new-lineage --archive {}", archive.path.display()), location).await;
    assert_eq!((&report["restored_count"], &report["snapshot_count"]), (&json!(1), &json!(1)));
    get_rule(cluster, household).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_archive_is_restored_without_a_waiver() {
    let (mut cluster, [former, copy, second, current]) =
        (start_single_shard().await, [(); 4].map(|()| Location::create()));
    let household = cluster.create_household().await;
    former.back_up(&cluster).await;
    copy_location(&former, &copy).await;
    second.back_up(&cluster).await;
    // An offline copy of the cluster directory misses the move.
    let record = fs::read(cluster.get_path().join("archive.json")).unwrap();
    run_at(&cluster, "move-archive", &current).await;
    put_rule(&cluster, 1, household, "later").await;
    fs::write(cluster.get_path().join("archive.json"), record).unwrap();
    for _ in 0..2 {
        erase_cluster(&mut cluster).await;
        expect_waiver_demand(&cluster, &former, &format!("moved to {}", current.path.display())).await;
        expect_waiver_demand(&cluster, &copy, "is a copy").await;
        expect_waiver_demand(&cluster, &second, "only backups").await;
        expect_whole_restore(&cluster, &current).await;
        assert_eq!(get_rule(&cluster, household).await, "later");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_archive_does_not_make_another_location_current() {
    let (mut cluster, [archive, copy, second]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "earlier").await;
    second.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    copy_location(&archive, &copy).await;
    fs::remove_dir_all(&archive.path).unwrap();
    remove_archive_record(&cluster);
    expect_waiver_demand(&cluster, &copy, "is a copy").await;
    expect_waiver_demand(&cluster, &second, "only backups").await;
    for (location, next, expected) in [(&copy, &Location::create(), "later"), (&second, &Location::create(), "earlier")]
    {
        erase_cluster(&mut cluster).await;
        assert_eq!(restore_with_waiver(&cluster, location, next, household).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopped_archive_needs_a_waiver_until_the_next_backup() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "archived").await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    put_rule(&cluster, 1, household, "unarchived").await;
    let successor = cluster.start_successor().await;
    expect_refusal(&format!("cluster restore {} --take-over", location.option), successor.get_path(), "was stopped")
        .await;
    let next = Location::create();
    assert_eq!(restore_with_waiver(&successor, &location, &next, household).await, "archived");
    location.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    expect_whole_restore(&cluster, &location).await;
    assert_eq!(get_rule(&cluster, household).await, "unarchived");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_and_move_refuse_a_copy_of_the_archive() {
    let (cluster, [archive, copy]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    archive.back_up(&cluster).await;
    copy_location(&archive, &copy).await;
    for command in ["backup", "move-archive"] {
        expect_refusal(&format!("cluster {command} {}", copy.option), cluster.get_path(), "is a copy").await;
    }
    assert_eq!(expect_success("cluster show-archive", cluster.get_path()).await["location"], json!(archive.path));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_the_directory_of_another_cluster() {
    let (cluster, unrelated) = tokio::join!(start_single_shard(), start_single_shard());
    let (household, location) = (cluster.create_household().await, Location::create());
    location.back_up(&cluster).await;
    expect_refusal(
        &format!("cluster restore {} --take-over", location.option),
        unrelated.get_path(),
        "another lineage",
    )
    .await;
    put_rule(&cluster, 1, household, "served").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deleted_namesake_is_a_gap_in_the_location_of_a_cluster_that_was_never_restored() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let [reused, unused] = [cluster.create_household().await, cluster.create_household().await];
    location.back_up(&cluster).await;
    let build_deletion = |household| format!("household delete --household {household} --yes");
    for household in [reused, unused] {
        expect_success(&build_deletion(household), cluster.get_path()).await;
    }
    erase_cluster(&mut cluster).await;
    expect_success("cluster bootstrap --without-restore", cluster.get_path()).await;
    let (path, body) = (format!("/v1/admin/households/{reused}"), serde_json::json!({"name": "test"}));
    cluster.admin.call::<serde_json::Value>(homestate_server::admin::Method::PUT, &path, &body).await.unwrap();
    put_rule(&cluster, 1, reused, "later").await;
    expect_success(&build_deletion(reused), cluster.get_path()).await;
    let build_restore = |household| format!("cluster restore --household {household} {}", location.option);
    expect_refusal(&build_restore(reused), cluster.get_path(), "may lack the last changes").await;
    expect_success(&build_restore(unused), cluster.get_path()).await;
    expect_success(&format!("{} --allow-gaps", build_restore(reused)), cluster.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_with_its_own_archive_claims_no_other() {
    let (mut cluster, [original, unrelated]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    cluster.create_household().await;
    original.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    expect_refusal(&format!("cluster backup {}", unrelated.option), cluster.get_path(), "awaits its restore").await;
    expect_success("cluster bootstrap --without-restore", cluster.get_path()).await;
    unrelated.back_up(&cluster).await;
    expect_refusal(&format!("cluster restore {}", original.option), cluster.get_path(), "its own archive").await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    expect_whole_restore(&cluster, &original).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_register_needs_a_waiver_until_the_next_backup() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "archived").await;
    location_faults::damage_objects(&location, "register");
    let (exit_code, report) = cluster.run_command(&format!("cluster verify-backup {}", location.option)).await;
    assert!(exit_code == 1 && report["gaps"].to_string().contains("register is damaged"), "{report}");
    let successor = cluster.start_successor().await;
    expect_refusal(&format!("cluster restore {}", location.option), successor.get_path(), "register is damaged").await;
    let next = Location::create();
    assert_eq!(restore_with_waiver(&successor, &location, &next, household).await, "archived");
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    expect_whole_restore(&cluster, &location).await;
    assert_eq!(get_rule(&cluster, household).await, "later");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prune_deletes_the_archive_that_has_left_a_second_location() {
    let (cluster, [former, current]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    former.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "archived").await;
    run_at(&cluster, "move-archive", &current).await;
    for is_first_backup_kept in [true, false] {
        run_at(&cluster, "backup --keep 2", &former).await;
        assert_eq!(list_files(&former.path.join("homestate-v2/streams")).is_empty(), !is_first_backup_kept);
        assert_eq!(run_at(&cluster, "verify-backup", &former).await["snapshot_count"], 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_restore_is_a_gap_wherever_its_log_may_have_continued() {
    let (cluster, [first, copy, second, interim]) = (start_single_shard().await, [(); 4].map(|()| Location::create()));
    let household = cluster.create_household().await;
    let deletion = format!("household delete --household {household} --yes");
    let restore = format!("restore --household {household}");
    let expect_gap = async |location: &Location| {
        expect_refusal(&format!("cluster {restore} {}", location.option), cluster.get_path(), "may lack the last")
            .await;
    };
    first.back_up(&cluster).await;
    second.back_up(&cluster).await;
    copy_location(&first, &copy).await;
    put_rule(&cluster, 1, household, "first").await;
    expect_success(&deletion, cluster.get_path()).await;
    run_at(&cluster, "move-archive", &interim).await;
    expect_gap(&copy).await;
    expect_gap(&second).await;
    // That location has the deletion, and no restore has followed it.
    assert_eq!(run_at(&cluster, &restore, &first).await["gaps"], json!([]));
    assert_eq!(get_rule(&cluster, household).await, "first");

    put_rule(&cluster, 1, household, "later").await;
    expect_success(&deletion, cluster.get_path()).await;
    expect_gap(&first).await;
    run_at(&cluster, "move-archive", &first).await;
    expect_gap(&first).await;
    let report = run_at(&cluster, &format!("{restore} --allow-gaps"), &interim).await;
    assert_eq!(report["restored_count"], 1);
    assert_eq!(get_rule(&cluster, household).await, "later");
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
async fn archive_that_returns_after_a_waiver_is_refused_and_leaves_the_cluster_unchanged() {
    let (mut cluster, [archive, second, next]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "earlier").await;
    second.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "lost").await;
    erase_cluster(&mut cluster).await;
    assert_eq!(restore_with_waiver(&cluster, &second, &next, household).await, "earlier");
    let status = expect_success("cluster show-archive", cluster.get_path()).await;
    expect_refusal(&format!("cluster restore {}", archive.option), cluster.get_path(), "empty every disk").await;
    assert_eq!(expect_success("cluster show-archive", cluster.get_path()).await, status);
    put_rule(&cluster, 1, household, "served").await;

    let last = Location::create();
    let waiver = format!("restore --allow-gaps --new-lineage --archive {}", last.path.display());
    let report = run_at(&cluster, &waiver, &archive).await;
    let expected = format!("household {household} was restored earlier, without some of this location's writes");
    assert_eq!((&report["gaps"], &report["existing_count"]), (&json!([expected]), &json!(1)));
}
