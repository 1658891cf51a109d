//! A cluster that keeps running after `restore --take-over`.

use std::io::Write;

use super::*;

/// The successor has no webhook target.
async fn take_over(successor: &Cluster, location: &Location) {
    expect_success("cluster pause-outbox", successor.get_path()).await;
    run_at(successor, "restore --take-over", location).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_stalls_after_the_start_record_sends_no_webhook_after_a_take_over() {
    let mut replaced = start_single_shard().await;
    let successor = replaced.start_successor().await;
    let (location, root) = (Location::create(), TempDir::new().unwrap());
    let (mut requests, household) = (start_receiver(&mut replaced).await, replaced.create_household().await);
    let device = join_device(&replaced.admin, household, root.path()).await;
    location.back_up(&replaced).await;
    // A node reads the secret just before it writes the request, so a FIFO stalls it there.
    let (secret_path, saved_path) = (replaced.get_path().join("webhook-secret"), root.path().join("secret"));
    let secret = fs::read(&secret_path).unwrap();
    fs::remove_file(&secret_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&secret_path).status().unwrap().success());
    let action = json!({"request_id": "stalled-node", "kind": "book", "executor": "cloud"}).to_string();
    device.submit_action(serde_json::from_str(&action).unwrap()).unwrap();
    device.start_background_sync();
    let fifo = tokio::fs::OpenOptions::new().write(true).open(&secret_path).await.unwrap();

    take_over(&successor, &location).await;
    // The FIFO stays until now, because its first reader may be a node's periodic check of its settings.
    fs::write(&saved_path, &secret).and_then(|()| fs::rename(&saved_path, &secret_path)).unwrap();
    fifo.into_std().await.write_all(&secret).unwrap();
    wait_until("the replaced cluster holds the webhook", async || {
        assert!(requests.try_recv().is_err(), "the replaced cluster sent the webhook");
        (1..=3).any(|node| read_log(&replaced, node).contains("webhooks wait"))
    })
    .await;
    assert!(requests.try_recv().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_that_was_down_during_a_restore_sends_no_webhook_that_it_had_archived() {
    let mut replaced = start_single_shard().await;
    let (successor, location, root) = (replaced.start_successor().await, Location::create(), TempDir::new().unwrap());
    let (mut requests, household) = (start_receiver(&mut replaced).await, replaced.create_household().await);
    let device = join_device(&replaced.admin, household, root.path()).await;
    expect_success("cluster pause-outbox", replaced.get_path()).await;
    let action = json!({"request_id": "pending", "kind": "book", "executor": "cloud"}).to_string();
    device.submit_action(serde_json::from_str(&action).unwrap()).unwrap();
    wait_until("the action is committed", async || {
        device.sync().await.is_ok() && format!("{:?}", device.get_action_status("pending")).contains("Committed")
    })
    .await;
    location.back_up(&replaced).await;
    (1..=3).for_each(|node| replaced.processes.kill_node(node).unwrap());
    take_over(&successor, &location).await;
    (1..=3).for_each(|node| replaced.processes.start_node(node).unwrap());
    replaced.processes.wait_until_healthy().await.unwrap();
    expect_refusal("cluster resume-outbox", replaced.get_path(), "has replaced").await;
    assert!(!replaced.admin.get_cluster_status().await.unwrap().outbox_paused);
    wait_until("the replaced cluster holds the webhook", async || {
        (1..=3).any(|node| read_log(&replaced, node).contains("webhooks wait"))
    })
    .await;
    assert!(requests.try_recv().is_err(), "the replaced cluster sent the webhook");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_cluster_confirms_nothing_for_good_and_can_still_be_backed_up() {
    let (mut replaced, [location, rescue]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (household, successor) = (replaced.create_household().await, replaced.start_successor().await);
    location.back_up(&replaced).await;
    expect_refusal(&format!("cluster restore {}", location.option), successor.get_path(), "is running").await;
    put_rule(&replaced, 1, household, "kept").await;
    take_over(&successor, &location).await;
    assert_eq!(get_rule(&successor, household).await, "kept");
    let (service, action) = (build_service_client(&replaced, 1), json!({"request_id": "lost", "kind": "book"}));
    for (operation, body) in
        [("put", json!({"key": "lost", "value": "lost"})), ("action/submit", json!({"action": action}))]
    {
        let path = format!("/v1/households/{household}/{operation}");
        wait_until("the request is refused", async || {
            let error = service.call::<Value>(Method::POST, &path, &body).await.unwrap_err();
            error.to_string().contains("a restore has replaced this cluster")
        })
        .await;
    }
    // The cluster's own record suffices from now on.
    location.unmount();
    (1..=3).for_each(|node| replaced.processes.kill_node(node).unwrap());
    (1..=3).for_each(|node| replaced.processes.start_node(node).unwrap());
    replaced.processes.wait_until_healthy().await.unwrap();
    let moving = format!("move-archive {}", rescue.option);
    for command in ["stop-archive", "stop-archive --new-lineage", &moving, &format!("{moving} --new-lineage")] {
        expect_refusal(&format!("cluster {command}"), replaced.get_path(), "has replaced").await;
    }
    location.mount();
    expect_refusal(&format!("cluster restore {} --take-over", location.option), replaced.get_path(), "has replaced")
        .await;
    assert_eq!(sum_metric(&replaced, &[1, 2, 3], "archive_fenced_shards").await, 1);
    assert_eq!(rescue.back_up(&replaced).await["archived"], false);
    put_rule(&successor, 4, household, "served").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_cluster_grants_no_share() {
    let (replaced, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let budget = json!({"name": "weekly", "limit": 1000, "currency": "EUR", "period": "week", "escrow": 500});
    let creation = CreateHousehold {
        name: "home".into(),
        budgets: vec![serde_json::from_value(budget).unwrap()],
        ..Default::default()
    };
    let household = replaced.admin.create_household(&creation).await.unwrap();
    expect_success("cluster revoke-escrow", replaced.get_path()).await;
    location.back_up(&replaced).await;
    let device = join_device(&replaced.admin, household, root.path()).await;
    device.sync().await.unwrap();
    take_over(&replaced.start_successor().await, &location).await;
    expect_refusal("cluster resume-escrow", replaced.get_path(), "has replaced").await;
    assert!(!replaced.admin.get_cluster_status().await.unwrap().escrow_revoked);
    for _ in 0..2 {
        let _ = device.sync_for(Duration::from_secs(5)).await;
        assert_eq!(device.get_budget("weekly").unwrap().local_share, 0);
    }
}
