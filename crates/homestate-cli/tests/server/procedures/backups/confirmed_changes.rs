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
    let service = build_service_client(&cluster, 1).with_retry_timeout(load::TIME_LIMIT);
    let call_service = async |household: HouseholdId, operation: &str, body: &Value| {
        service.call::<Value>(Method::POST, &format!("/v1/households/{household}/{operation}"), body).await.unwrap()
    };
    for (change, query, body, expected) in changes {
        match change {
            Some((operation, body)) => _ = call_service(household, operation, &body).await,
            None => household = cluster.create_household().await,
        }
        erase_cluster(&mut cluster).await;
        expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
        let answer = call_service(household, query, &body).await;
        assert!(answer.to_string().contains(expected), "{query}: {answer}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn service_writes_are_confirmed_in_an_outage_and_wait_for_the_archive_again_after_it() {
    let (cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    location.unmount();
    for index in 0..50 {
        put_rule(&cluster, 1, household, &format!("outage-{index}")).await;
    }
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
        put_rule(&cluster, 4, household, &format!("unarchived-{round_index}")).await;
        let count_timeouts =
            |node| read_log(&cluster, node).matches("confirming changes that the archive lacks").count();
        assert!((1..=3).map(count_timeouts).sum::<usize>() > round_index, "round {round_index}");
        cluster.admin.set_test_controls(4, &TestControls::default()).await.unwrap();
        location.mount();
        wait_for_success(&cluster, "cluster stop-archive").await;
    }
}
