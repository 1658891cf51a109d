//! The answers to the cloud service and the operator, whose changes no device has.

use homestate_server::test_controls::TestControls;

use super::*;

fn count_segments(location: &Location) -> usize {
    let directory = location.path.join("homestate-v2/streams");
    if directory.exists() { list_files(&directory).len() } else { 0 }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_has_each_change_that_was_confirmed_just_before_every_disk_was_lost() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let mut household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let action = json!({"action": {"request_id": "trip", "kind": "book", "executor": "none"}});
    let changes = [
        (None, "action/list", json!({}), "actions"),
        (Some(("put", json!({"key": "rule", "value": "confirmed"}))), "get", json!({"key": "rule"}), "confirmed"),
        (Some(("action/submit", action)), "action/status", json!({"request_id": "trip"}), "committed"),
    ];
    for (change, query, body, expected) in changes {
        match change {
            Some((operation, body)) => _ = call_service(&cluster, household, operation, &body).await,
            None => household = cluster.create_household().await,
        }
        erase_cluster(&mut cluster).await;
        expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
        let answer = call_service(&cluster, household, query, &body).await;
        assert!(answer.to_string().contains(expected), "{query}: {answer}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_change_is_confirmed_in_an_outage_and_a_known_outage_stores_none() {
    let (cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    location.unmount();
    let (service, path) = (build_service_client(&cluster, 1), format!("/v1/households/{household}/put"));
    let put = async |key: &str| {
        let body = json!({"key": key, "value": "value", "request_id": key});
        service.call::<Value>(Method::POST, &path, &body).await.unwrap_err()
    };
    // The second request finds the receipt of the first.
    for _ in 0..2 {
        assert!(put("stored").await.is_transient());
    }
    wait_until("the outage is known", async || put("stored").await.to_string().contains("was not run")).await;
    assert!(put("refused").await.to_string().contains("was not run"));
    let leader = cluster.inspect_household(household).await.leader;
    assert_eq!(cluster.list_keys(leader, household).await.unwrap(), ["stored"]);
    call_service(&cluster, household, "get", &json!({"key": "stored"})).await;
    let admin = cluster.admin.clone().with_retry_timeout(Duration::ZERO);
    let error =
        admin.call::<Value>(Method::PUT, "/v1/admin/cluster/outbox", &json!({"paused": true})).await.unwrap_err();
    assert!(error.is_transient(), "{error}");
    location.mount();
    // An enrollment succeeds once it is archived.
    join_device(&cluster.admin, household, root.path()).await;
    for index in 0..5 {
        let segment_count = count_segments(&location);
        put_rule(&cluster, 1, household, &format!("archived-{index}")).await;
        assert!(count_segments(&location) > segment_count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_that_waits_for_the_archive_is_confirmed_by_the_next_leader() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let service = build_service_client(&cluster, follower);
    let (path, body) = (format!("/v1/households/{household}/put"), json!({"key": "rule", "value": "once"}));
    location.unmount();
    let (result, ()) = tokio::join!(service.call::<Value>(Method::POST, &path, &body), async {
        wait_until("the archive fails", async || read_log(&cluster, leader).contains("cannot write the archive")).await;
        wait_until("the put is stored", async || cluster.list_keys(follower, household).await.unwrap() == ["rule"])
            .await;
        cluster.processes.signal_node(leader, libc::SIGTERM).unwrap();
        location.mount();
    });
    result.unwrap();
    cluster.processes.kill_node(leader).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_waits_for_an_archive_that_the_map_of_its_node_lacks() {
    let mut cluster = commands::start_nodes(4, 1).await;
    expect_success("cluster drain-node --node 4", cluster.get_path()).await;
    let household = cluster.create_household().await;
    // The returning node may get the map before it finds the leader, so one round does not suffice.
    for round_index in 0..4 {
        cluster.processes.wait_until_healthy().await.unwrap();
        commands::partition_nodes(&cluster, &[4]).await;
        let location = Location::create();
        location.back_up(&cluster).await;
        location.unmount();
        // The delay applies to the node's request for the map, and not to the forwarded put.
        let controls = TestControls { peer_delay_us: 200_000, ..Default::default() };
        cluster.admin.set_test_controls(4, &controls).await.unwrap();
        let (service, key) = (build_service_client(&cluster, 4), format!("unarchived-{round_index}"));
        let (path, body) = (format!("/v1/households/{household}/put"), json!({"key": key, "value": "value"}));
        wait_until("the put fails for lack of the archive", async || {
            service.call::<Value>(Method::POST, &path, &body).await.unwrap_err().to_string().contains("the archive")
        })
        .await;
        cluster.admin.set_test_controls(4, &TestControls::default()).await.unwrap();
        location.mount();
        wait_for_success(&cluster, "cluster stop-archive").await;
    }
}
