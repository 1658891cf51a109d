//! A cluster that keeps running after `restore --take-over`.

use std::io::Write;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_stalls_after_the_start_record_sends_no_webhook_after_a_take_over() {
    let (mut replaced, successor) = tokio::join!(start_single_shard(), start_single_shard());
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

    expect_success(&format!("cluster restore {} --take-over", location.option), successor.get_path()).await;
    // The FIFO stays until now, because its first reader may be a node's periodic check of its settings.
    fs::write(&saved_path, &secret).and_then(|()| fs::rename(&saved_path, &secret_path)).unwrap();
    fifo.into_std().await.write_all(&secret).unwrap();
    wait_until("the replaced cluster holds the webhook", async || {
        assert!(requests.try_recv().is_err(), "the replaced cluster sent the webhook");
        (1..=3).any(|node| read_log(&replaced, node).contains("webhooks wait"))
    })
    .await;
    assert!(requests.try_recv().is_err());
    expect_success("cluster stop-archive", replaced.get_path()).await;
    assert_eq!(requests.recv().await.unwrap(), "stalled-node");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_replaced_cluster_confirms_no_service_write_until_its_archive_is_stopped() {
    let (replaced, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let (location, household) = (Location::create(), replaced.create_household().await);
    location.back_up(&replaced).await;
    expect_success(&format!("cluster restore {} --take-over", location.option), successor.get_path()).await;
    let has_noticed = async || sum_metric(&replaced, &[1, 2, 3], "archive_fenced_shards").await == 1;
    wait_until("the replaced cluster notices the restore", has_noticed).await;
    let (service, action) = (build_service_client(&replaced, 1), json!({"request_id": "lost", "kind": "book"}));
    for (operation, body) in
        [("put", json!({"key": "rule", "value": "lost"})), ("action/submit", json!({"action": action}))]
    {
        let path = format!("/v1/households/{household}/{operation}");
        wait_until("the request is refused", async || {
            let error = service.call::<Value>(Method::POST, &path, &body).await.unwrap_err();
            error.to_string().contains("a restore has replaced")
        })
        .await;
    }
    expect_success("cluster stop-archive", replaced.get_path()).await;
    put_rule(&replaced, 1, household, "kept").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn take_over_is_refused_at_a_second_location_until_its_cluster_has_stopped() {
    let (mut replaced, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let [archive, second] = [(); 2].map(|()| Location::create());
    archive.back_up(&replaced).await;
    second.back_up(&replaced).await;
    let arguments = format!("cluster restore {} --take-over", second.option);
    expect_refusal(&arguments, successor.get_path(), "has no archive there").await;
    (1..=3).for_each(|node| replaced.processes.kill_node(node).unwrap());
    expect_success(&arguments, successor.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn take_over_fences_the_cluster_after_a_failed_restore_from_a_copy() {
    let (replaced, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let (_, [archive, copy]) = (replaced.create_household().await, [(); 2].map(|()| Location::create()));
    archive.back_up(&replaced).await;
    super::missed_archives::copy_location(&archive, &copy).await;
    super::location_faults::damage_objects(&copy, "shards/0/data");
    expect_refusal(&format!("cluster restore {}", copy.option), successor.get_path(), "damaged").await;
    expect_success(&format!("cluster restore {} --take-over", archive.option), successor.get_path()).await;
    let has_noticed = async || sum_metric(&replaced, &[1, 2, 3], "archive_fenced_shards").await == 1;
    wait_until("the replaced cluster notices the restore", has_noticed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_that_was_down_during_a_restore_from_a_location_without_its_archive_is_fenced() {
    for is_archive_stopped in [false, true] {
        let (mut replaced, successor) = tokio::join!(start_single_shard(), start_single_shard());
        let ([archive, second], root) = ([(); 2].map(|()| Location::create()), TempDir::new().unwrap());
        let (mut requests, household) = (start_receiver(&mut replaced).await, replaced.create_household().await);
        archive.back_up(&replaced).await;
        let device = join_device(&replaced.admin, household, root.path()).await;
        device.sync().await.unwrap();
        let (source, preparation, remedy) = match is_archive_stopped {
            true => (&archive, "stop-archive".to_owned(), "stop-archive".to_owned()),
            false => (&second, format!("backup {}", second.option), format!("move-archive {}", archive.option)),
        };
        expect_success(&format!("cluster {preparation}"), replaced.get_path()).await;
        (1..=3).for_each(|node| replaced.processes.kill_node(node).unwrap());
        expect_success(&format!("cluster restore {} --allow-gaps", source.option), successor.get_path()).await;
        let action = json!({"request_id": "once", "kind": "book", "executor": "cloud"}).to_string();
        device.submit_action(serde_json::from_str(&action).unwrap()).unwrap();
        device.start_background_sync();

        // The second start finds only the cluster's own record of the restore.
        for is_first_start in [true, false] {
            (1..=3).for_each(|node| replaced.processes.start_node(node).unwrap());
            let (service, path) = (build_service_client(&replaced, 1), format!("/v1/households/{household}/put"));
            wait_until("the put is refused", async || {
                let result = service.call::<Value>(Method::POST, &path, &json!({"key": "rule", "value": "lost"})).await;
                result.unwrap_err().to_string().contains("a restore has replaced")
            })
            .await;
            expect_refusal(&format!("cluster backup {}", archive.option), replaced.get_path(), "has replaced").await;
            let is_counted = async || sum_metric(&replaced, &[1, 2, 3], "archive_fenced_shards").await == 1;
            wait_until("the shard counts as fenced", is_counted).await;
            if is_first_start {
                let is_recorded = |node| read_log(&replaced, node).contains("recorded that a restore has replaced");
                wait_until("the cluster map has the restore", async || (1..=3).any(is_recorded)).await;
                (1..=3).for_each(|node| replaced.processes.kill_node(node).unwrap());
                source.unmount();
            }
        }
        assert!(requests.try_recv().is_err(), "the replaced cluster sent the webhook");
        source.mount();
        expect_success(&format!("cluster {remedy}"), replaced.get_path()).await;
        assert_eq!(requests.recv().await.unwrap(), "once");
        put_rule(&replaced, 1, household, "kept").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn take_over_that_failed_after_its_stop_mark_can_be_repeated() {
    let (replaced, successor) = tokio::join!(start_single_shard(), start_single_shard());
    let [archive, unmounted] = [(); 2].map(|()| Location::create());
    archive.back_up(&replaced).await;
    let record = json!({"id": u64::MAX, "location": unmounted.path});
    fs::write(successor.get_path().join("archive.json"), record.to_string()).unwrap();
    let blocked_path = archive.path.join("homestate-v2/replacements");
    fs::write(&blocked_path, "").unwrap();
    let arguments = format!("cluster restore {} --take-over --allow-gaps", archive.option);
    expect_refusal(&arguments, successor.get_path(), "cannot write").await;
    fs::remove_file(blocked_path).unwrap();
    let report = expect_success(&arguments, successor.get_path()).await;
    assert!(report["gaps"].to_string().contains("cannot be compared"), "{report}");
    let has_noticed = async || sum_metric(&replaced, &[1, 2, 3], "archive_fenced_shards").await == 1;
    wait_until("the replaced cluster notices the restore", has_noticed).await;
}
