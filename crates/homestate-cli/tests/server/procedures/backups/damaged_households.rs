//! Backups of a shard with a household that is damaged on one replica or on all.

use super::*;

fn flip_replica_bit(cluster: &Cluster, node: NodeId, household: HouseholdId) {
    let mut paths = list_files(&cluster.processes.get_directory().get_data_directory(node).join("storage"));
    paths.retain(|path| {
        path.extension().is_some_and(|extension| extension == "log")
            && path.to_str().unwrap().contains(&household.to_string())
    });
    assert!(!paths.is_empty());
    for path in paths {
        let mut content = fs::read(&path).unwrap();
        let index = content.len() / 2;
        content[index] ^= 1;
        fs::write(&path, content).unwrap();
    }
}

async fn stop_node(cluster: &mut Cluster, node: NodeId) {
    cluster.processes.signal_node(node, libc::SIGTERM).unwrap();
    wait_until("the node has stopped", async || !cluster.processes.reap_exited().unwrap().is_empty()).await;
}

/// Flips a bit in the log of `household` on every node. A second call repairs it.
async fn flip_log_bit(cluster: &mut Cluster, household: HouseholdId) {
    for node in 1..=3 {
        stop_node(cluster, node).await;
        flip_replica_bit(cluster, node, household);
    }
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    wait_for_leaders(cluster).await;
}

/// Returns a cluster that has archived a damaged and an intact household at `location`.
async fn start_with_damaged_household(location: &Location) -> (Cluster, [HouseholdId; 2]) {
    let mut cluster = start_single_shard().await;
    let households = [cluster.create_household().await, cluster.create_household().await];
    put_rule(&cluster, 1, households[0], "kept").await;
    location.back_up(&cluster).await;
    cluster.processes.wait_until_healthy().await.unwrap();
    flip_log_bit(&mut cluster, households[0]).await;
    (cluster, households)
}

async fn expect_skipped(cluster: &Cluster, arguments: &str, household: HouseholdId) {
    let (exit_code, backup) = cluster.run_command(arguments).await;
    assert_eq!(
        (exit_code, &backup["missed_shards"], &backup["household_count"]),
        (1, &json!([]), &json!(1)),
        "{backup}"
    );
    assert_eq!(backup["skipped_households"], json!([household]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_starts_beside_a_damaged_household_and_a_restore_names_that() {
    let ([first, second], root) = ([(); 2].map(|()| Location::create()), TempDir::new().unwrap());
    let (mut cluster, [damaged, intact]) = start_with_damaged_household(&first).await;
    for command in ["move-archive", "backup"] {
        expect_skipped(&cluster, &format!("cluster {command} {}", second.option), damaged).await;
    }
    // An enrollment succeeds once it is archived.
    join_device(&cluster.admin, intact, root.path()).await;
    erase_cluster(&mut cluster).await;
    for command in ["verify-backup", "restore"] {
        expect_refusal(&format!("cluster {command} {}", second.option), cluster.get_path(), &damaged.to_string()).await;
    }
    let restore = expect_success("cluster restore --allow-gaps", cluster.get_path()).await;
    assert_eq!(restore["skipped_households"], json!([damaged]));
    assert_eq!(cluster.inspect_household(intact).await.devices.len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prune_keeps_the_last_backup_of_a_damaged_household() {
    let location = Location::create();
    let (cluster, [damaged, _]) = start_with_damaged_household(&location).await;
    expect_success("cluster stop-archive", cluster.get_path()).await;
    expect_skipped(&cluster, &format!("cluster backup {} --full --keep 1", location.option), damaged).await;
    wait_for_success(&cluster, &format!("household delete --household {damaged} --yes")).await;
    let arguments = format!("cluster restore --household {damaged}");
    expect_refusal(&arguments, cluster.get_path(), "may lack the last changes").await;
    expect_success(&format!("{arguments} --allow-gaps"), cluster.get_path()).await;
    assert_eq!(cluster.list_keys(cluster.inspect_household(damaged).await.leader, damaged).await.unwrap(), ["rule"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_adds_a_household_that_is_repaired_after_its_backup() {
    let [first, second] = [(); 2].map(|()| Location::create());
    let (mut cluster, [damaged, _]) = start_with_damaged_household(&first).await;
    expect_skipped(&cluster, &format!("cluster move-archive {}", second.option), damaged).await;
    flip_log_bit(&mut cluster, damaged).await;
    wait_for_success(&cluster, &format!("cluster verify-backup {}", second.option)).await;
    erase_cluster(&mut cluster).await;
    let restore = expect_success(&format!("cluster restore {}", second.option), cluster.get_path()).await;
    assert_eq!((&restore["restored_count"], &restore["snapshot_count"]), (&json!(2), &json!(0)));
    assert_eq!(cluster.list_keys(cluster.inspect_household(damaged).await.leader, damaged).await.unwrap(), ["rule"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_awaits_the_repair_of_a_household_that_is_damaged_on_the_leader_alone() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    // The damage is in this value, which only the backup reads.
    let value: String = (0..8192).map(|_| format!("{:016x}", rand::random::<u64>())).collect();
    let (path, body) = (format!("/v1/households/{household}/put"), json!({"key": "photo", "value": value}));
    let service = build_service_client(&cluster, 1);
    wait_until("the put is confirmed", async || service.call::<Value>(Method::POST, &path, &body).await.is_ok()).await;
    for node in 1..=3 {
        stop_node(&mut cluster, node).await;
    }
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    flip_replica_bit(&cluster, cluster.inspect_household(household).await.leader, household);
    let backup = location.back_up(&cluster).await;
    assert_eq!((&backup["household_count"], &backup["skipped_households"]), (&json!(1), &json!([])));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_backup_takes_a_damaged_household_from_the_archive() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "archived").await;
    cluster.processes.wait_until_healthy().await.unwrap();
    flip_log_bit(&mut cluster, household).await;
    // The first reads a segment too, and the second only the first's objects.
    for _ in 0..2 {
        let backup =
            expect_success(&format!("cluster backup {} --full --keep 1", location.option), cluster.get_path()).await;
        assert_eq!(backup["household_count"], 1);
    }
    erase_cluster(&mut cluster).await;
    let restore = expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    assert_eq!((&restore["restored_count"], &restore["snapshot_count"]), (&json!(1), &json!(0)));
    assert_eq!(
        cluster.list_keys(cluster.inspect_household(household).await.leader, household).await.unwrap(),
        ["rule"]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_skips_a_damaged_household_with_unarchived_writes_and_keeps_its_archived_part() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let [damaged, _] = [cluster.create_household().await, cluster.create_household().await];
    location.back_up(&cluster).await;
    put_rule(&cluster, 1, damaged, "archived").await;
    location.unmount();
    let value: String = (0..1024).map(|_| format!("{:016x}", rand::random::<u64>())).collect();
    let (path, body) = (format!("/v1/households/{damaged}/put"), json!({"key": "photo", "value": value}));
    let service = build_service_client(&cluster, 1);
    wait_until("the put is stored", async || {
        service.call::<Value>(Method::POST, &path, &body).await.unwrap_err().to_string().contains("the archive lacks")
    })
    .await;
    cluster.processes.wait_until_healthy().await.unwrap();
    flip_log_bit(&mut cluster, damaged).await;
    location.mount();
    expect_skipped(&cluster, &format!("cluster backup {} --full --keep 1", location.option), damaged).await;

    erase_cluster(&mut cluster).await;
    expect_refusal(&format!("cluster restore {}", location.option), cluster.get_path(), &damaged.to_string()).await;
    let restore = expect_success("cluster restore --allow-gaps", cluster.get_path()).await;
    assert_eq!((&restore["skipped_households"], &restore["snapshot_count"]), (&json!([damaged]), &json!(0)));
    expect_success(&format!("cluster restore --household {damaged}"), cluster.get_path()).await;
    assert_eq!(cluster.list_keys(cluster.inspect_household(damaged).await.leader, damaged).await.unwrap(), ["rule"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_skips_a_household_without_an_intact_copy_only_if_gaps_are_allowed() {
    for has_archive in [false, true] {
        let (mut cluster, location) = (start_single_shard().await, Location::create());
        let [damaged, intact] = [create_customer(&cluster, "damaged").await, create_customer(&cluster, "intact").await];
        for household in [damaged, intact] {
            put_rule(&cluster, 1, household, "kept").await;
        }
        if has_archive {
            location.back_up(&cluster).await;
            super::location_faults::damage_objects(&location, "shards/0/data");
        }
        cluster.processes.wait_until_healthy().await.unwrap();
        stop_node(&mut cluster, 3).await;
        flip_replica_bit(&cluster, 3, damaged);
        flip_replica_bit(&cluster, 3, HouseholdId { shard: 0, suffix: 0 });
        [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
        cluster.processes.start_node(3).unwrap();
        erase_disks(&mut cluster, &[1, 2]);

        let expected =
            if has_archive { "missing or damaged".to_owned() } else { format!("household {damaged} is damaged") };
        let arguments = format!("cluster restore --stalled-shards{}", if has_archive { "" } else { " --no-archive" });
        expect_refusal(&arguments, cluster.get_path(), &expected).await;
        let restore = expect_success("cluster restore --stalled-shards --allow-gaps", cluster.get_path()).await;
        assert_eq!((&restore["skipped_households"], &restore["restored_count"]), (&json!([damaged]), &json!(1)));
        assert_eq!(cluster.list_keys(cluster.inspect_household(intact).await.leader, intact).await.unwrap(), ["rule"]);
        assert_eq!(create_customer(&cluster, "intact").await, intact);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_takes_a_damaged_held_household_from_the_archive() {
    let (mut cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let (household, restore) = (cluster.create_household().await, format!("cluster restore {}", location.option));
    location.back_up(&cluster).await;
    let device = join_device(&cluster.admin, household, root.path()).await;
    device.sync().await.unwrap();
    put_rule(&cluster, 1, household, "superseded").await;
    erase_cluster(&mut cluster).await;
    expect_success(&restore, cluster.get_path()).await;
    let (path, body) = (format!("/v1/households/{household}/put"), json!({"key": "rule", "value": "archived"}));
    let service = build_service_client(&cluster, 1);
    wait_until("the put is confirmed", async || service.call::<Value>(Method::POST, &path, &body).await.is_ok()).await;
    cluster.processes.wait_until_healthy().await.unwrap();
    flip_log_bit(&mut cluster, household).await;
    expect_success(&format!("cluster backup {} --full --keep 1", location.option), cluster.get_path()).await;

    erase_cluster(&mut cluster).await;
    assert_eq!(expect_success(&restore, cluster.get_path()).await["restored_count"], 1);
    wait_until("the device has synchronized", async || device.sync().await.is_ok()).await;
    let arguments = format!("household export --household {household} --at {}", jiff::Timestamp::now());
    wait_for_success(&cluster, &arguments).await;
    let export = expect_success(&arguments, cluster.get_path()).await;
    assert_eq!(export["value"], "archived");
    assert!(!export.to_string().contains("superseded"), "{export}");
}
