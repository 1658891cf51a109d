//! Locations that are behind the cluster's archive after a drill, a move or a stop, or that cannot be compared with it.

use super::{location_faults::damage_objects, missed_archives::copy_location, *};

pub(super) async fn run_at(cluster: &Cluster, command: &str, location: &Location) -> Value {
    expect_success(&format!("cluster {command} {}", location.option), cluster.get_path()).await
}

/// Asserts that `verify-backup` fails with a gap that contains `expected`.
async fn expect_verification_gap(cluster: &Cluster, location: &Location, expected: &str) {
    let (exit_code, report) = cluster.run_command(&format!("cluster verify-backup {}", location.option)).await;
    assert!(exit_code == 1 && report["gaps"].to_string().contains(expected), "exit code {exit_code}: {report}");
}

pub(super) async fn expect_gap(cluster: &Cluster, location: &Location, expected: &str) {
    expect_refusal(&format!("cluster restore {}", location.option), cluster.get_path(), expected).await;
    expect_verification_gap(cluster, location, expected).await;
}

pub(super) async fn expect_restorable(cluster: &Cluster, location: &Location, snapshot_count: u64) {
    for command in ["verify-backup", "restore"] {
        let report = run_at(cluster, command, location).await;
        assert_eq!((&report["gaps"], &report["snapshot_count"]), (&json!([]), &json!(snapshot_count)), "{command}");
    }
}

/// Returns a function that resets the cluster directory's archive record to its present content.
pub(super) fn save_archive_record(cluster: &Cluster) -> impl Fn() + use<> {
    let path = cluster.get_path().join("archive.json");
    let record = fs::read(&path).unwrap();
    move || fs::write(&path, &record).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_an_outdated_copy_that_a_drill_has_used() {
    let (mut cluster, mut drill) = tokio::join!(start_single_shard(), start_single_shard());
    let (household, [original, copy]) = (cluster.create_household().await, [(); 2].map(|()| Location::create()));
    original.back_up(&cluster).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    run_at(&drill, "restore", &copy).await;
    run_at(&drill, "backup --keep 1", &copy).await;
    tokio::join!(erase_cluster(&mut cluster), erase_cluster(&mut drill));
    expect_gap(&cluster, &copy, "outdated copy").await;
    expect_restorable(&cluster, &original, 0).await;

    // Neither location's owner has ever owned the other.
    erase_cluster(&mut cluster).await;
    expect_gap(&cluster, &copy, "outdated copy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_restore_refuses_the_longer_log_of_a_drill() {
    let (cluster, drill) = tokio::join!(start_single_shard(), start_single_shard());
    let (household, [original, copy]) = (cluster.create_household().await, [(); 2].map(|()| Location::create()));
    original.back_up(&cluster).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    run_at(&drill, "restore", &copy).await;
    for index in 0..4 {
        put_rule(&drill, 1, household, &format!("drill-{index}")).await;
    }
    original.back_up(&cluster).await;
    expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    let arguments = format!("cluster restore --household {household} {}", copy.option);
    expect_refusal(&arguments, cluster.get_path(), "outdated copy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_refuse_the_location_before_a_move() {
    let (mut cluster, [former, copy, current]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let households @ [_, deleted] = [cluster.create_household().await, cluster.create_household().await];
    former.back_up(&cluster).await;
    copy_location(&former, &copy).await;
    let reset_record = save_archive_record(&cluster);
    run_at(&cluster, "move-archive", &current).await;
    for household in households {
        put_rule(&cluster, 1, household, "later").await;
    }
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    let arguments = format!("cluster restore {}", former.option);
    expect_refusal(&format!("{arguments} --household {deleted}"), cluster.get_path(), "outdated copy").await;
    erase_disks(&mut cluster, &[1, 2]);
    expect_refusal(&format!("{arguments} --stalled-shards"), cluster.get_path(), "outdated copy").await;
    erase_cluster(&mut cluster).await;
    expect_gap(&cluster, &former, "outdated copy").await;

    // An offline copy of the cluster directory has missed the move.
    reset_record();
    for location in [&former, &copy] {
        expect_gap(&cluster, location, "outdated copy").await;
    }
    for _ in 0..2 {
        expect_restorable(&cluster, &current, 0).await;
        erase_cluster(&mut cluster).await;
        reset_record();
    }
    fs::remove_dir_all(&current.path).unwrap();
    expect_restorable(&cluster, &former, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_copy_from_before_a_restore_and_a_move() {
    let (mut cluster, [former, copy, current]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    former.back_up(&cluster).await;
    let household = cluster.create_household().await;
    put_rule(&cluster, 1, household, "old").await;
    erase_cluster(&mut cluster).await;
    copy_location(&former, &copy).await;
    run_at(&cluster, "restore", &former).await;
    run_at(&cluster, "move-archive", &current).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    expect_gap(&cluster, &copy, "outdated copy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_stopped_archive_that_has_a_successor_and_accepts_a_second_location() {
    let (mut cluster, [former, second, current]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let household = cluster.create_household().await;
    former.back_up(&cluster).await;
    second.back_up(&cluster).await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    put_rule(&cluster, 1, household, "later").await;
    current.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    let reset_record = save_archive_record(&cluster);
    remove_archive_record(&cluster);
    expect_gap(&cluster, &former, "outdated copy").await;
    reset_record();
    expect_gap(&cluster, &second, "outdated copy").await;
    current.unmount();
    expect_restorable(&cluster, &second, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_ignores_the_archive_of_a_cluster_that_formed_from_empty_disks() {
    let (mut cluster, [original, unrelated]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    for location in [&original, &unrelated] {
        cluster.create_household().await;
        location.back_up(&cluster).await;
        erase_cluster(&mut cluster).await;
    }
    expect_restorable(&cluster, &original, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verification_refuses_a_copy_that_is_behind_the_running_archive() {
    let (cluster, [original, copy]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    original.back_up(&cluster).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    let paths = list_files(&copy.path);
    expect_verification_gap(&cluster, &copy, "outdated copy").await;
    assert_eq!(list_files(&copy.path), paths);
    expect_success(&format!("cluster verify-backup {}/../backups", original.option), cluster.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn original_that_is_silent_or_unmounted_is_a_gap() {
    let (mut cluster, [original, copy]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    original.back_up(&cluster).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    // A read of a FIFO without a writer blocks.
    let owner_path = list_files(&original.path.join("homestate-v2/owners")).remove(0);
    fs::remove_file(&owner_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&owner_path).status().unwrap().success());
    expect_gap(&cluster, &copy, "did not answer").await;
    original.unmount();
    expect_gap(&cluster, &copy, "must mount").await;
    original.mount();
    let restore = run_at(&cluster, "restore --allow-gaps", &copy).await;
    assert!(restore["gaps"].to_string().contains("did not answer"), "{restore}");
    assert_eq!(restore["snapshot_count"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_restore_from_a_second_location_neither_outdates_nor_hides_the_archive() {
    for erases_disks in [false, true] {
        let (mut cluster, [archive, copy, second]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
        let household = cluster.create_household().await;
        archive.back_up(&cluster).await;
        second.back_up(&cluster).await;
        copy_location(&archive, &copy).await;
        put_rule(&cluster, 1, household, "later").await;
        erase_cluster(&mut cluster).await;
        damage_objects(&second, "shards/0/data");
        archive.unmount();
        expect_refusal(&format!("cluster restore {}", second.option), cluster.get_path(), "damaged").await;
        archive.mount();
        if erases_disks {
            erase_cluster(&mut cluster).await;
        }
        expect_gap(&cluster, &copy, &format!("outdated copy of {}", archive.path.display())).await;
        expect_restorable(&cluster, &archive, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_that_an_earlier_restore_left_behind_the_archive_is_a_gap() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (household, _) = (cluster.create_household().await, cluster.create_household().await);
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    archive.unmount();
    run_at(&cluster, "restore", &second).await;
    archive.mount();
    expect_refusal(&format!("cluster restore {}", archive.option), cluster.get_path(), "empty every disk").await;
    let restore = run_at(&cluster, "restore --allow-gaps", &archive).await;
    let expected = format!("household {household} was restored earlier, without some of this location's writes");
    assert_eq!((&restore["gaps"], &restore["existing_count"]), (&json!([expected]), &json!(2)));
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
async fn restores_refuse_a_second_location_that_is_behind_a_readable_archive() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "later").await;
    assert_eq!(run_at(&cluster, "verify-backup", &second).await["gaps"], json!([]));
    expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    let arguments = format!("cluster restore {}", second.option);
    expect_refusal(&format!("{arguments} --household {household}"), cluster.get_path(), "outdated copy").await;
    erase_disks(&mut cluster, &[1, 2]);
    expect_refusal(&format!("{arguments} --stalled-shards"), cluster.get_path(), "outdated copy").await;
    erase_cluster(&mut cluster).await;
    expect_gap(&cluster, &second, "outdated copy").await;
    let restore = run_at(&cluster, "restore --allow-gaps", &second).await;
    assert!(restore["gaps"].to_string().contains("outdated copy"), "{restore}");
    assert_eq!(restore["snapshot_count"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_location_is_outdated_by_a_deletion_and_not_by_an_idle_archive() {
    for deletes_household in [true, false] {
        let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
        let household = cluster.create_household().await;
        archive.back_up(&cluster).await;
        put_rule(&cluster, 1, household, "kept").await;
        second.back_up(&cluster).await;
        if deletes_household {
            expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
        }
        archive.back_up(&cluster).await;
        erase_cluster(&mut cluster).await;
        match deletes_household {
            true => expect_gap(&cluster, &second, "outdated copy").await,
            false => expect_restorable(&cluster, &second, 1).await,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn household_restore_refuses_a_log_that_continued_while_the_archive_was_elsewhere() {
    let (cluster, [current, interim]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    let deletion = format!("household delete --household {household} --yes");
    let restore = format!("cluster restore --household {household}");
    current.back_up(&cluster).await;
    expect_success(&deletion, cluster.get_path()).await;
    run_at(&cluster, "move-archive", &interim).await;
    expect_success(&format!("{restore} {}", current.option), cluster.get_path()).await;
    put_rule(&cluster, 1, household, "later").await;
    expect_success(&deletion, cluster.get_path()).await;
    run_at(&cluster, "move-archive", &current).await;
    expect_refusal(&restore, cluster.get_path(), &format!("outdated copy of {}", interim.path.display())).await;
    for option in [interim.option.as_str(), current.option.as_str()] {
        expect_success(&format!("{restore} {option}"), cluster.get_path()).await;
        let leader = cluster.inspect_household(household).await.leader;
        assert_eq!(cluster.list_keys(leader, household).await.unwrap(), ["rule"]);
        expect_success(&deletion, cluster.get_path()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_cluster_compares_a_household_with_every_interim_location() {
    let (mut cluster, [current, first, second]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let [household, unchanged] = [cluster.create_household().await, cluster.create_household().await];
    current.back_up(&cluster).await;
    expect_success(&format!("household delete --household {unchanged} --yes"), cluster.get_path()).await;
    for location in [&first, &second] {
        run_at(&cluster, "move-archive", location).await;
    }
    put_rule(&cluster, 1, household, "later").await;
    expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    for location in [&first, &current] {
        run_at(&cluster, "move-archive", location).await;
    }
    erase_cluster(&mut cluster).await;
    run_at(&cluster, "restore", &current).await;
    let restore = format!("cluster restore --household {household}");
    expect_refusal(&restore, cluster.get_path(), &format!("outdated copy of {}", second.path.display())).await;
    expect_success(&format!("{restore} {}", second.option), cluster.get_path()).await;
    let leader = cluster.inspect_household(household).await.leader;
    assert_eq!(cluster.list_keys(leader, household).await.unwrap(), ["rule"]);
    expect_success(&format!("cluster restore --household {unchanged}"), cluster.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interim_location_that_is_unmounted_or_gone_is_a_gap_of_the_households_that_it_may_have() {
    let (mut cluster, [current, interim]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let [before, during, after] = [(); 3].map(|()| cluster.create_household());
    let (before, during, after) = tokio::join!(before, during, after);
    for (household, location) in [(before, &current), (during, &interim), (after, &current)] {
        run_at(&cluster, "move-archive", location).await;
        expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await;
    }
    erase_cluster(&mut cluster).await;
    run_at(&cluster, "restore", &current).await;
    let format_restore = |household| format!("cluster restore --household {household}");
    interim.unmount();
    for household in [before, during] {
        expect_refusal(&format_restore(household), cluster.get_path(), "cannot be compared").await;
    }
    expect_success(&format_restore(after), cluster.get_path()).await;
    fs::remove_dir(&interim.path).unwrap();
    expect_refusal(&format_restore(during), cluster.get_path(), "ends before its deletion").await;
    let report = expect_success(&format!("{} --allow-gaps", format_restore(during)), cluster.get_path()).await;
    assert!(report["gaps"].to_string().contains("ends before its deletion"), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn location_names_the_one_to_which_a_restore_has_moved_the_archive() {
    let (mut cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    first.back_up(&cluster).await;
    second.back_up(&cluster).await;
    erase_cluster(&mut cluster).await;
    run_at(&cluster, "restore", &first).await;
    let reset_record = save_archive_record(&cluster);
    run_at(&cluster, "restore", &second).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    reset_record();
    expect_gap(&cluster, &first, &format!("outdated copy of {}", second.path.display())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_that_is_refused_for_a_gap_leaves_a_serving_cluster_unchanged() {
    let (mut cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    for location in [&first, &second, &first] {
        location.back_up(&cluster).await;
    }
    put_rule(&cluster, 1, household, "lost").await;
    erase_cluster(&mut cluster).await;
    first.unmount();
    run_at(&cluster, "restore", &second).await;
    first.mount();
    let archive = expect_success("cluster show-archive", cluster.get_path()).await;
    expect_refusal(&format!("cluster restore {}", first.option), cluster.get_path(), "empty every disk").await;
    assert_eq!(expect_success("cluster show-archive", cluster.get_path()).await, archive);
    put_rule(&cluster, 1, household, "served").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_and_second_location_are_outdated_by_a_fleet_wide_setting() {
    for command in ["cluster pause-outbox", "cluster revoke-escrow"] {
        let (mut cluster, [archive, copy, second]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
        cluster.create_household().await;
        archive.back_up(&cluster).await;
        second.back_up(&cluster).await;
        copy_location(&archive, &copy).await;
        expect_success(command, cluster.get_path()).await;
        erase_cluster(&mut cluster).await;
        for location in [&copy, &second] {
            expect_gap(&cluster, location, "outdated copy").await;
        }
        expect_restorable(&cluster, &archive, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn device_whose_enrollment_a_restore_has_lost_can_be_removed() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (household, roots) = (cluster.create_household().await, [(); 2].map(|()| TempDir::new().unwrap()));
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    let returned = join_device(&cluster.admin, household, roots[0].path()).await;
    let absent = join_device(&cluster.admin, household, roots[1].path()).await;
    let format_removal = |device| format!("household remove-device {device} --household {household}");
    expect_refusal(&format_removal(homestate::DeviceId(7)), cluster.get_path(), "not in this household").await;
    erase_cluster(&mut cluster).await;
    archive.unmount();
    run_at(&cluster, "restore", &second).await;
    wait_until("the device has synchronized", async || returned.sync().await.is_ok()).await;
    for device in [returned, absent] {
        expect_success(&format_removal(device.get_device_id()), cluster.get_path()).await;
        assert!(matches!(device.sync().await, Err(Error::Closed(CloseReason::DeviceRemoved))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_of_a_cluster_that_formed_from_empty_disks_keep_the_record_of_the_archive() {
    let (mut cluster, [original, copy, unrelated]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let household = cluster.create_household().await;
    original.back_up(&cluster).await;
    copy_location(&original, &copy).await;
    put_rule(&cluster, 1, household, "later").await;
    erase_cluster(&mut cluster).await;
    for _ in 0..2 {
        unrelated.back_up(&cluster).await;
    }
    assert_eq!(run_at(&cluster, "verify-backup", &unrelated).await["gaps"], json!([]));
    expect_gap(&cluster, &copy, "outdated copy").await;
    expect_restorable(&cluster, &original, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn device_whose_enrollment_a_restore_has_lost_is_listed_after_its_sync() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (household, roots) = (cluster.create_household().await, [(); 2].map(|()| TempDir::new().unwrap()));
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    let unlisted = join_device(&cluster.admin, household, roots[0].path()).await;
    let reporter = join_device(&cluster.admin, household, roots[1].path()).await;
    reporter.sync().await.unwrap();
    let enrolled = reporter.list_devices().unwrap();
    erase_cluster(&mut cluster).await;
    archive.unmount();
    run_at(&cluster, "restore", &second).await;
    wait_until("the device has synchronized", async || unlisted.sync().await.is_ok()).await;
    let expected = enrolled.iter().find(|record| record.device == unlisted.get_device_id()).unwrap().get_principal();
    assert!(unlisted.list_devices().unwrap().iter().any(|record| record.get_principal() == expected));
    for device in [&reporter, &unlisted] {
        wait_until("the device has synchronized", async || device.sync().await.is_ok()).await;
    }
    assert_eq!(unlisted.list_devices().unwrap(), enrolled);
}
