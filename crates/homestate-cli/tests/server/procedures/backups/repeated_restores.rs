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
    expect_refusal(RESTORE, cluster.get_path(), "needs a backup").await;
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
    assert_eq!((&restore["skipped_households"], &restore["gaps"]), (&json!([]), &json!([])));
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
    // The objects of the external ids' directory are smaller.
    for path in
        list_files(&data).iter().filter(|path| !older_paths.contains(path) && path.metadata().unwrap().len() > 4096)
    {
        fs::write(path, "damaged").unwrap();
    }
    erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {} --allow-gaps", location.option), cluster.get_path()).await;
    expect_refusal("household create --name home --external-id kept", cluster.get_path(), "has skipped").await;

    let arguments = format!("cluster restore --household {kept} --backup {}", older_backup["backup"]);
    assert_eq!(expect_success(&arguments, cluster.get_path()).await["restored_count"], 1);
    assert_eq!(create_customer(&cluster, "kept").await, kept);
    assert_eq!(cluster.list_keys(cluster.inspect_household(kept).await.leader, kept).await.unwrap(), ["rule"]);
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    assert_ne!(create_customer(&cluster, "deleted").await, deleted);
}
