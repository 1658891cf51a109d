//! Empty nodes form a cluster only on the operator's word.

use homestate::{HouseholdId, Role};
use homestate_net::{DeviceKey, enrollment::Refusal};
use homestate_server::admin::Method;

use super::{
    backups::{Location, erase_cluster, get_rule, put_rule},
    commands::{connect_http, format_request, read_token, send_request},
    *,
};

pub fn restart_with_empty_disks(cluster: &mut Cluster) {
    for node in 1..=3 {
        cluster.processes.kill_node(node).unwrap();
        std::fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(node)).unwrap();
    }
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
}

#[tokio::test]
async fn emptied_nodes_deny_no_household_and_form_a_cluster_after_bootstrap() {
    let mut cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    assert_eq!(expect_success("cluster bootstrap", cluster.get_path()).await["created"], false);
    restart_with_empty_disks(&mut cluster);
    wait_until("every node is up", async || {
        cluster.admin.get_cluster_status().await.unwrap().nodes.iter().all(|node| node.up)
    })
    .await;
    let token = read_token(cluster.get_path(), "service");
    let request = format_request(&format!("POST /v1/households/{household}/get"), &token, r#"{"key": "rule"}"#);
    // Each attempt waits 3 s for a leader, so together they outlast the wait for added nodes.
    for node in 1..=3 {
        assert_eq!(send_request(connect_http(&cluster, node).await, &request).await.0, 503);
    }
    assert!(cluster.admin.get_cluster_status().await.unwrap().is_unformed());

    assert_eq!(expect_success("cluster bootstrap", cluster.get_path()).await["created"], true);
    cluster.inspect_household(cluster.create_household().await).await;
}

#[tokio::test]
async fn cluster_that_a_restore_forms_denies_no_household_until_that_is_complete() {
    let (mut cluster, location) = (Cluster::start().await, Location::create());
    let household = cluster.create_household().await;
    let invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap().parse().unwrap();
    location.back_up(&cluster).await;
    restart_with_empty_disks(&mut cluster);
    let token = read_token(cluster.get_path(), "service");
    let get_status = async |household: HouseholdId, token: &str| {
        let request = format_request(&format!("POST /v1/households/{household}/get"), token, r#"{"key": "rule"}"#);
        send_request(connect_http(&cluster, 1).await, &request).await.0
    };

    // The command forms the cluster before it finds that this location is empty.
    let mistaken_restore = format!("cluster restore {}", Location::create().option);
    wait_until("the failed restore has formed a cluster", async || {
        assert_ne!(cluster.run_command(&mistaken_restore).await.0, 0);
        cluster.admin.get_cluster_status().await.unwrap().healthy
    })
    .await;
    assert_eq!(get_status(household, &token).await, 503);
    assert_eq!(get_status(household, "e30.e30.signature").await, 503);
    let (address, key) = (&cluster.get_node(1).device_address, DeviceKey::generate().unwrap());
    assert!(matches!(crate::sessions::enroll(address, &invite, &key).await, Err(Refusal::Unavailable(_))));

    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    let unknown = HouseholdId { suffix: household.suffix ^ 1, ..household };
    wait_until("the restored cluster answers", async || {
        (get_status(household, &token).await, get_status(unknown, &token).await) == (200, 404)
    })
    .await;
}

/// Returns the status of each request of a client that creates, lists and reads `household`.
async fn send_client_requests(cluster: &Cluster, household: HouseholdId) -> Vec<u16> {
    let node = cluster.processes.get_directory().get_nodes()[0].id;
    let mut statuses = Vec::new();
    for (api, request, body) in [
        ("admin", format!("PUT /v1/admin/households/{household}"), r#"{"name": "test"}"#),
        ("admin", "POST /v1/admin/households".to_owned(), r#"{"name": "test", "external_id": "customer"}"#),
        ("admin", "GET /v1/admin/households".to_owned(), ""),
        ("provisioning", "POST /v1/admin/household-ids".to_owned(), ""),
        ("service", format!("POST /v1/households/{household}/get"), r#"{"key": "rule"}"#),
        ("service", format!("POST {}", homestate_api::EVENTS_PATH), "{}"),
    ] {
        let request = format_request(&request, &read_token(cluster.get_path(), api), body);
        statuses.push(send_request(connect_http(cluster, node).await, &request).await.0);
    }
    statuses
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrapped_cluster_and_successor_serve_no_client_before_their_restore() {
    let (mut cluster, location) = (Cluster::start().await, Location::create());
    let household = cluster.create_household().await;
    expect_success("cluster rotate-token provisioning", cluster.get_path()).await;
    location.back_up(&cluster).await;
    restart_with_empty_disks(&mut cluster);
    wait_until("the nodes form a cluster", async || cluster.run_command("cluster bootstrap").await.0 == 0).await;
    let successor = cluster.start_successor().await;
    for empty_cluster in [&cluster, &successor] {
        assert_eq!(send_client_requests(empty_cluster, household).await, [503; 6]);
        assert!(empty_cluster.admin.get_cluster_status().await.unwrap().awaits_restore);
        let unused_location = Location::create();
        let backup = format!("cluster backup {}", unused_location.option);
        expect_refusal(&backup, empty_cluster.get_path(), "awaits its restore").await;
        expect_refusal("cluster stop-archive --new-lineage", empty_cluster.get_path(), "awaits its restore").await;
        expect_success("cluster pause-outbox", empty_cluster.get_path()).await;
    }
    assert!(successor.read_metric(4, "restoring_shards").await > 0);

    let report = expect_success(&format!("cluster restore {}", location.option), successor.get_path()).await;
    assert_eq!(report["restored_count"], 1);
    wait_until("the successor serves", async || send_client_requests(&successor, household).await == [200; 6]).await;
    expect_success("cluster bootstrap --without-restore", cluster.get_path()).await;
    cluster.inspect_household(cluster.create_household().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_replaces_an_empty_namesake_and_fails_at_one_with_writes() {
    let (mut cluster, location) = (Cluster::start().await, Location::create());
    let household = cluster.create_household().await;
    put_rule(&cluster, 1, household, "archived").await;
    location.back_up(&cluster).await;
    let restore = format!("cluster restore {}", location.option);
    for has_write in [true, false] {
        erase_cluster(&mut cluster).await;
        expect_success("cluster bootstrap --without-restore", cluster.get_path()).await;
        expect_success("cluster revoke-escrow", cluster.get_path()).await;
        let body = serde_json::json!({"name": "test", "budgets": [{"name": "travel", "limit": 100, "currency": "EUR", "period": "day"}]});
        cluster.admin.call::<Value>(Method::PUT, &format!("/v1/admin/households/{household}"), &body).await.unwrap();
        if has_write {
            put_rule(&cluster, 1, household, "namesake").await;
            expect_refusal(&restore, cluster.get_path(), "was created again").await;
        } else {
            assert_eq!(expect_success(&restore, cluster.get_path()).await["restored_count"], 1);
        }
        assert_eq!(get_rule(&cluster, household).await, if has_write { "namesake" } else { "archived" });
    }
}

#[tokio::test]
async fn restore_after_the_removal_of_an_initial_node_needs_a_successor() {
    let nodes = ClusterOptions::for_loopback(4, None).unwrap().nodes;
    let mut cluster = Cluster::start_with(|options| (options.nodes, options.shard_count) = (nodes, Some(1))).await;
    let (household, location) = (cluster.create_household().await, Location::create());
    put_rule(&cluster, 1, household, "value").await;
    location.back_up(&cluster).await;
    expect_success("cluster drain-node --node 4", cluster.get_path()).await;
    expect_success("cluster remove-node --node 4 --wait 80", cluster.get_path()).await;
    cluster.processes.kill_node(4).unwrap();
    reload_directory(&mut cluster);
    restart_with_empty_disks(&mut cluster);
    let restore = format!("cluster restore {}", location.option);
    for command in [&restore, "cluster bootstrap"] {
        expect_refusal(command, cluster.get_path(), "initial node 4 was removed").await;
    }
    assert!(cluster.admin.get_cluster_status().await.unwrap().is_unformed());

    let successor = cluster.start_successor().await;
    expect_success(&restore, successor.get_path()).await;
    assert_eq!(get_rule(&successor, household).await, "value");
}
