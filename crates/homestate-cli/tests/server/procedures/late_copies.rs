//! A request of `backup`, `restore` or `confirm-disk` that arrives after a later command does not undo it.

use homestate_server::admin::{BackupPlan, BackupProgress, CompleteBackup, Method, StartBackup};

use super::{
    backups::Location,
    commands::*,
    proxy::{Proxy, RecordedRequest},
    *,
};

/// Kills the command while the request to a path with `suffix` that would take effect is on its way.
async fn hold_request(cluster: &Cluster, arguments: &str, suffix: &'static str) -> RecordedRequest {
    let should_hold = move |text: &str| text.contains(&format!("{suffix} HTTP/")) && !text.contains("if-match: \"0\"");
    Proxy::start(cluster, should_hold).await.run_until_held(arguments).await
}

async fn deliver_request(cluster: &Cluster, request: &RecordedRequest) -> u16 {
    send_until_available(async || connect_http(cluster, request.node).await, &request.text).await.0
}

async fn get_archive_location(cluster: &Cluster) -> Value {
    expect_success("cluster show-archive", cluster.get_path()).await["location"].take()
}

#[tokio::test]
async fn late_start_of_a_backup_starts_no_stopped_archive() {
    let (cluster, location) = (Cluster::start().await, Location::create());
    // The first stop finds no archive.
    for _ in 0..2 {
        let request = hold_request(&cluster, &format!("cluster backup {}", location.option), "/backups/start").await;
        expect_success("cluster stop-archive", cluster.get_path()).await;
        assert_ne!(deliver_request(&cluster, &request).await, 200);
        assert_eq!(get_archive_location(&cluster).await, Value::Null);
        location.back_up(&cluster).await;
    }
}

#[tokio::test]
async fn late_completion_of_a_backup_deletes_no_later_backup() {
    let (cluster, location) = (Cluster::start().await, Location::create());
    let request = StartBackup { location: location.path.display().to_string(), ..Default::default() };
    let plan: BackupPlan = cluster.admin.call(Method::POST, "/v1/admin/backups/start", &request).await.unwrap();
    let mut expected = vec![Value::from(plan.backup)];
    for _ in 0..2 {
        expected.push(location.back_up(&cluster).await["backup"].take());
    }
    let completion = CompleteBackup { plan, keep_count: Some(1) };
    let complete = async || cluster.admin.call(Method::POST, "/v1/admin/backups/complete", &completion).await;
    wait_until("the backup is complete", async || complete().await.is_ok_and(|step: BackupProgress| step.done)).await;
    let list = expect_success(&format!("cluster list-backups {}", location.option), cluster.get_path()).await;
    assert_eq!(list["backups"], Value::from(expected));
}

#[tokio::test]
async fn late_start_of_a_restore_replaces_no_later_archive() {
    let (mut cluster, old_location, new_location) = (Cluster::start().await, Location::create(), Location::create());
    old_location.back_up(&cluster).await;
    backups::erase_disks(&mut cluster, &[1, 2, 3]);
    cluster.processes.wait_until_healthy().await.unwrap();
    let arguments = format!("cluster restore --take-over {}", old_location.option);
    let request = hold_request(&cluster, &arguments, "/restores/start").await;
    expect_success("cluster bootstrap --without-restore", cluster.get_path()).await;
    new_location.back_up(&cluster).await;
    assert_ne!(deliver_request(&cluster, &request).await, 200);
    assert_eq!(get_archive_location(&cluster).await, new_location.path.to_str().unwrap());
}

#[tokio::test]
async fn late_restore_of_a_household_undoes_no_later_deletion() {
    let (cluster, location) = (Cluster::start().await, Location::create());
    let (directory, option) = (cluster.get_path(), format!("--household {}", cluster.create_household().await));
    location.back_up(&cluster).await;
    expect_success(&format!("household delete {option} --yes"), directory).await;
    let request = hold_request(&cluster, &format!("cluster restore {option}"), "/restore").await;
    expect_success(&format!("household delete {option} --yes"), directory).await;
    assert_eq!(deliver_request(&cluster, &request).await, 412);
    expect_refusal(&format!("household inspect {option}"), directory, "404").await;
}

#[tokio::test]
async fn late_confirmation_does_not_apply_to_a_later_disk() {
    let mut cluster = Cluster::start().await;
    // The command takes the nodes' addresses from the cluster, so the test sends its request through the proxy.
    let mut proxy = Proxy::start(&cluster, |_| false).await;
    let client = ClusterDirectory::open(proxy.get_path()).unwrap().build_admin_client().unwrap();
    client.call_node::<Value>(3, Method::POST, "/v1/admin/node/confirm-disk", &()).await.unwrap();
    let request = proxy.list_requests().pop().unwrap();
    cluster.processes.kill_node(2).unwrap();
    backups::erase_disks(&mut cluster, &[3]);
    wait_until("node 3 has started", async || cluster.admin.get_node_status(3).await.is_ok()).await;
    assert_eq!(deliver_request(&cluster, &request).await, 412);
}
