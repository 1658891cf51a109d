//! After a restore from a second location, the former archive is outdated and the second location is not, even with an
//! old copy of the cluster directory.

use super::{
    outdated_locations::{expect_gap, expect_restorable, run_at, save_archive_record},
    *,
};

struct Deployment {
    cluster: Cluster,
    household: HouseholdId,
    archive: Location,
    second: Location,
    reset_record: Box<dyn Fn()>,
}

impl Deployment {
    async fn start() -> Self {
        let (cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
        let household = cluster.create_household().await;
        archive.back_up(&cluster).await;
        second.back_up(&cluster).await;
        Self { reset_record: Box::new(save_archive_record(&cluster)), cluster, household, archive, second }
    }

    async fn lose_cluster(&mut self) {
        erase_cluster(&mut self.cluster).await;
        (self.reset_record)();
    }

    /// Returns once the archive is back, and has the record of the restore.
    async fn restore_during_archive_outage(&self) {
        self.archive.unmount();
        run_at(&self.cluster, "restore", &self.second).await;
        self.archive.mount();
        wait_until("the archive has the record", async || self.archive.has_object_in("restore-locations")).await;
    }

    async fn assert_only_second_restorable(mut self) {
        put_rule(&self.cluster, 1, self.household, "later").await;
        self.lose_cluster().await;
        expect_gap(&self.cluster, &self.archive, &format!("outdated copy of {}", self.second.path.display())).await;
        expect_restorable(&self.cluster, &self.second, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_is_recorded_at_an_archive_with_a_later_owner() {
    let mut deployment = Deployment::start().await;
    deployment.lose_cluster().await;
    run_at(&deployment.cluster, "restore", &deployment.archive).await;
    put_rule(&deployment.cluster, 1, deployment.household, "lost").await;
    let (standby, arguments) =
        (start_single_shard().await, format!("cluster restore --allow-gaps {}", deployment.second.option));
    expect_refusal(&arguments, standby.get_path(), "is running, and archives to").await;
    deployment.lose_cluster().await;
    expect_success(&arguments, deployment.cluster.get_path()).await;
    deployment.assert_only_second_restorable().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fallback_is_recorded_at_the_archive_whose_restore_failed() {
    let mut deployment = Deployment::start().await;
    deployment.lose_cluster().await;
    let Deployment { cluster, archive, second, .. } = &deployment;
    let (data_path, saved_path) = (archive.path.join("homestate-v2/shards/0/data"), archive.path.join("saved"));
    fs::rename(&data_path, &saved_path).unwrap();
    expect_refusal(&format!("cluster restore {}", archive.option), cluster.get_path(), "missing or damaged").await;
    fs::rename(saved_path, data_path).unwrap();
    run_at(cluster, "restore", second).await;
    deployment.assert_only_second_restorable().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_is_recorded_at_both_locations_of_a_move() {
    for is_target_lost in [false, true] {
        let (mut deployment, target) = (Deployment::start().await, Location::create());
        run_at(&deployment.cluster, "move-archive", &target).await;
        deployment.lose_cluster().await;
        if is_target_lost {
            drop(target);
            run_at(&deployment.cluster, "restore", &deployment.second).await;
            deployment.assert_only_second_restorable().await;
        } else {
            run_at(&deployment.cluster, "restore", &deployment.second).await;
            let _source = std::mem::replace(&mut deployment.archive, target);
            deployment.assert_only_second_restorable().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_under_another_name_of_the_second_location_is_recorded() {
    for suffix in ["/", "/../backups"] {
        let mut deployment = Deployment::start().await;
        deployment.lose_cluster().await;
        remove_archive_record(&deployment.cluster);
        let arguments = format!("cluster restore {}{suffix}", deployment.second.option);
        expect_success(&arguments, deployment.cluster.get_path()).await;
        deployment.assert_only_second_restorable().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_of_a_third_location_keeps_the_record_of_the_second() {
    let (mut deployment, third) = (Deployment::start().await, Location::create());
    third.back_up(&deployment.cluster).await;
    deployment.lose_cluster().await;
    let Deployment { cluster, second, .. } = &deployment;
    for (command, location) in [("restore", second), ("restore", &third), ("move-archive", second)] {
        run_at(cluster, command, location).await;
    }
    deployment.assert_only_second_restorable().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_is_recorded_at_an_archive_that_returns() {
    for has_later_owner in [false, true] {
        let mut deployment = Deployment::start().await;
        deployment.lose_cluster().await;
        if has_later_owner {
            run_at(&deployment.cluster, "restore", &deployment.archive).await;
            deployment.lose_cluster().await;
        }
        deployment.restore_during_archive_outage().await;
        deployment.assert_only_second_restorable().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_without_the_record_outdates_the_second_location_only_by_its_changes() {
    for has_later_change in [false, true] {
        let mut deployment = Deployment::start().await;
        if has_later_change {
            deployment.cluster.create_household().await;
        }
        deployment.lose_cluster().await;
        deployment.archive.unmount();
        run_at(&deployment.cluster, "restore", &deployment.second).await;
        put_rule(&deployment.cluster, 1, deployment.household, "later").await;
        deployment.second.back_up(&deployment.cluster).await;
        deployment.lose_cluster().await;
        deployment.archive.mount();
        expect_gap(&deployment.cluster, &deployment.archive, "outdated copy").await;
        match has_later_change {
            true => expect_gap(&deployment.cluster, &deployment.second, "outdated copy").await,
            false => expect_restorable(&deployment.cluster, &deployment.second, 0).await,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_restore_notices_that_the_replaced_cluster_has_continued() {
    let (Deployment { mut cluster, household, archive, second, .. }, standby) =
        tokio::join!(Deployment::start(), start_single_shard());
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    let (client, request) = (standby.admin.with_adaptive_timeout(), json!({"location": second.path}));
    client.call::<Value>(Method::POST, "/v1/admin/restores/start", &request).await.unwrap();
    start_until_fenced(&mut cluster).await;
    run_at(&cluster, "move-archive", &archive).await;
    put_rule(&cluster, 1, household, "later").await;
    fs::copy(cluster.get_path().join("archive.json"), standby.get_path().join("archive.json")).unwrap();
    let arguments = format!("cluster restore {}", second.option);
    expect_refusal(&format!("{arguments} --allow-gaps"), standby.get_path(), "is running").await;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    expect_refusal(&arguments, standby.get_path(), "outdated copy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_from_a_location_that_the_cluster_does_not_list_fences_it() {
    let (Deployment { mut cluster, household, archive, second, .. }, standby) =
        tokio::join!(Deployment::start(), start_single_shard());
    let others = [(); 8].map(|()| Location::create());
    for other in &others {
        other.back_up(&cluster).await;
    }
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    run_at(&standby, "restore", &second).await;
    start_until_fenced(&mut cluster).await;
    run_at(&cluster, "move-archive", &archive).await;
    put_rule(&cluster, 1, household, "continued").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn record_at_the_archive_fences_a_cluster_that_cannot_read_the_second_location() {
    let (Deployment { mut cluster, household, archive, second, .. }, third) =
        (Deployment::start().await, Location::create());
    third.back_up(&cluster).await;
    // The first dismissal does not cover the second restore.
    for (location, suffix) in [(&second, "/../backups"), (&third, "")] {
        let standby = start_single_shard().await;
        (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
        expect_success(&format!("cluster restore --allow-gaps {}{suffix}", location.option), standby.get_path()).await;
        drop(standby);
        location.unmount();
        start_until_fenced(&mut cluster).await;
        run_at(&cluster, "move-archive", &archive).await;
        location.mount();
        put_rule(&cluster, 1, household, &format!("continued-{}", suffix.len())).await;
    }
    archive.back_up(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_record_does_not_hide_the_later_changes_of_the_archive() {
    let mut deployment = Deployment::start().await;
    deployment.cluster.create_household().await;
    deployment.lose_cluster().await;
    deployment.restore_during_archive_outage().await;
    deployment.lose_cluster().await;
    expect_gap(&deployment.cluster, &deployment.second, "outdated copy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn location_of_a_dismissed_restore_is_the_outdated_one() {
    for is_record_late in [false, true] {
        let (mut deployment, mut standby) = tokio::join!(Deployment::start(), start_single_shard());
        let (Deployment { cluster, household, archive, second, reset_record }, third) =
            (&mut deployment, Location::create());
        (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
        if is_record_late {
            archive.unmount();
        }
        run_at(&standby, "restore", second).await;
        put_rule(&standby, 1, *household, "dismissed").await;
        (1..=3).for_each(|node| standby.processes.kill_node(node).unwrap());
        if is_record_late {
            archive.mount();
        }
        start_until_fenced(cluster).await;
        let target = if is_record_late { &*archive } else { &third };
        run_at(cluster, "move-archive", target).await;
        if is_record_late {
            (1..=3).for_each(|node| standby.processes.start_node(node).unwrap());
            wait_until("the archive has the record", async || archive.has_object_in("restore-locations")).await;
            (1..=3).for_each(|node| standby.processes.kill_node(node).unwrap());
        }
        put_rule(cluster, 1, *household, "continued").await;
        erase_cluster(cluster).await;
        reset_record();
        expect_gap(cluster, second, &format!("outdated copy of {}", target.path.display())).await;
        expect_restorable(cluster, target, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_restore_needs_no_archive_and_does_not_stop_its_own() {
    for has_gap in [false, true] {
        let mut cluster = Cluster::start_with(|options| options.shard_count = Some(2)).await;
        let [archive, second] = [(); 2].map(|()| Location::create());
        while cluster.create_household().await.shard != 1 {}
        archive.back_up(&cluster).await;
        second.back_up(&cluster).await;
        cluster.create_household().await;
        erase_cluster(&mut cluster).await;
        archive.unmount();
        let (data_path, saved_path) = (second.path.join("homestate-v2/shards/1/data"), second.path.join("saved"));
        fs::rename(&data_path, &saved_path).unwrap();
        let arguments = format!("cluster restore --concurrency 1 {}", second.option);
        expect_refusal(&arguments, cluster.get_path(), "missing or damaged").await;
        fs::rename(saved_path, data_path).unwrap();
        if has_gap {
            archive.mount();
        }
        let report = run_at(&cluster, if has_gap { "restore --allow-gaps" } else { "restore" }, &second).await;
        assert_eq!(report["gaps"] != json!([]), has_gap, "{report}");
        assert!(!second.has_object_in("stopped"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn record_of_a_restore_from_a_copy_does_not_fence_the_owner_of_the_original() {
    let (Deployment { mut cluster, household, archive, second, .. }, drill) =
        tokio::join!(Deployment::start(), start_single_shard());
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    let saved_path = second.root.path().join("original");
    assert!(std::process::Command::new("cp").arg("-a").args([&second.path, &saved_path]).status().unwrap().success());
    run_at(&drill, "restore", &second).await;
    drop(drill);
    fs::rename(&second.path, second.root.path().join("copy")).unwrap();
    fs::rename(saved_path, &second.path).unwrap();
    assert!(archive.has_object_in("restore-locations"));
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    archive.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "continued").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dismissal_covers_the_record_of_an_earlier_attempt() {
    let (Deployment { mut cluster, household, archive, second, .. }, standby) =
        tokio::join!(Deployment::start(), start_single_shard());
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    let (client, request) = (standby.admin.with_adaptive_timeout(), json!({"location": second.path}));
    client.call::<Value>(Method::POST, "/v1/admin/restores/start", &request).await.unwrap();
    archive.unmount();
    client.call::<Value>(Method::POST, "/v1/admin/restores/start", &request).await.unwrap();
    start_until_fenced(&mut cluster).await;
    let third = Location::create();
    run_at(&cluster, "move-archive", &third).await;
    archive.mount();
    archive.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "continued").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreadable_archive_after_a_dismissed_restore_is_a_gap() {
    let (mut deployment, standby) = tokio::join!(Deployment::start(), start_single_shard());
    (1..=3).for_each(|node| deployment.cluster.processes.kill_node(node).unwrap());
    run_at(&standby, "restore", &deployment.second).await;
    drop(standby);
    start_until_fenced(&mut deployment.cluster).await;
    let third = Location::create();
    run_at(&deployment.cluster, "move-archive", &third).await;
    deployment.lose_cluster().await;
    third.unmount();
    let arguments = format!("cluster restore {}", deployment.second.option);
    expect_refusal(&arguments, deployment.cluster.get_path(), "--allow-gaps").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreadable_archive_is_a_gap_in_a_repeated_restore_from_a_stopped_one() {
    let start_cluster = || Cluster::start_with(|options| options.shard_count = Some(2));
    let (mut cluster, standby) = tokio::join!(start_cluster(), start_cluster());
    let [stopped, archive] = [(); 2].map(|()| Location::create());
    while cluster.create_household().await.shard != 1 {}
    stopped.back_up(&cluster).await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    let (data_path, saved_path) = (stopped.path.join("homestate-v2/shards/1/data"), stopped.path.join("saved"));
    fs::rename(&data_path, &saved_path).unwrap();
    let arguments = format!("cluster restore --concurrency 1 {}", stopped.option);
    expect_refusal(&arguments, standby.get_path(), "missing or damaged").await;
    fs::rename(saved_path, data_path).unwrap();
    start_until_fenced(&mut cluster).await;
    run_at(&cluster, "move-archive", &archive).await;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    fs::copy(cluster.get_path().join("archive.json"), standby.get_path().join("archive.json")).unwrap();
    archive.unmount();
    expect_refusal(&arguments, standby.get_path(), "--allow-gaps").await;
}
