//! The bounds on replica digests, on a restore's memory, and on the small frames of a backlog.

use homestate_core::{
    item::PreparedWrite,
    request::Request,
    wire::{CloseReason, Message},
};

use crate::{
    fixture::{Client, Closed, Cluster, wait_until},
    slow_links::build_transaction,
};

fn build_write(key: String, value: Vec<u8>) -> PreparedWrite {
    PreparedWrite { key, value: Some(value.into()), basis: Default::default() }
}

#[tokio::test]
async fn concurrent_digests_of_several_pages_are_complete_and_share_few_threads() {
    const DIGEST_COUNT: usize = 32;
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let expected_keys: Vec<_> = (0..30_000).map(|index| format!("item/{index:05}")).collect();
    let mut client = cluster.connect(leader, household, 1).await;
    for keys in expected_keys.chunks(5_000) {
        let writes = keys.iter().map(|key| build_write(key.clone(), vec![1]));
        client.send_request(Request::Write(writes.collect())).await.unwrap();
    }
    let count_threads = || std::fs::read_dir(format!("/proc/{}/task", cluster.get_pid(leader))).unwrap().count();
    let initial_count = count_threads();
    let digests = futures::future::join_all((0..DIGEST_COUNT).map(|_| cluster.list_keys(leader, household))).await;
    assert!(digests.iter().all(|keys| keys.as_ref() == Some(&expected_keys)));
    // A digest in progress occupies a thread, which the runtime then keeps for 10 s.
    let thread_count = count_threads();
    assert!(thread_count < initial_count + DIGEST_COUNT / 2, "{initial_count} threads became {thread_count}");
}

#[tokio::test]
async fn restore_of_a_long_tail_holds_no_table_of_every_key() {
    let (mut cluster, location) =
        (Cluster::start_with(|options| options.nodes.truncate(1)).await, tempfile::tempdir().unwrap());
    let household = cluster.create_household().await;
    let write_items = async |prefix: &str, transaction_count, write_count, value_bytes| {
        let mut client = cluster.connect(1, household, 1).await;
        for index in 0..transaction_count {
            client
                .send_request(build_transaction(&format!("{prefix}/{index}"), write_count, value_bytes))
                .await
                .unwrap();
        }
    };
    write_items("note", 150, 10_000, 1).await;
    assert_eq!(cluster.run_command(&format!("cluster backup --location {}", location.path().display())).await.0, 0);
    write_items("photo", 18, 1, 1_000_000).await;
    assert_eq!(cluster.run_command(&format!("household delete --household {household} --yes")).await.0, 0);
    cluster.processes.signal_node(1, libc::SIGTERM).unwrap();
    crate::fixture::wait_until("the node has stopped", async || !cluster.processes.reap_exited().unwrap().is_empty())
        .await;
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();

    let initial_mib = cluster.read_peak_mib(1);
    let (exit_code, report) = cluster.run_command(&format!("cluster restore --household {household}")).await;
    // The table took 470 bytes for each key, or 670 MiB.
    let growth_mib = cluster.read_peak_mib(1).saturating_sub(initial_mib);
    assert!(exit_code == 0 && growth_mib < 450, "{growth_mib} MiB: {report}");
}

/// Returns frames of 1 kB, each of which is too small to need a permit by itself.
fn build_small_frames(frame_count: u64) -> Vec<Message> {
    let build_request = |id| Request::Write(vec![build_write(format!("small/{id}"), vec![7; 1_000])]);
    (0..frame_count).map(|id| Message::Request { id, request: build_request(id) }).collect()
}

async fn wait_for_response(client: &mut Client, expected_id: u64) -> Result<(), Closed> {
    while !matches!(client.receive().await?, Message::Response { id, result: Ok(_) } if id == expected_id) {}
    Ok(())
}

#[tokio::test]
async fn overload_refuses_a_backlog_of_many_small_frames_and_serves_one_of_few() {
    let cluster = Cluster::start_with(|options| {
        (options.shard_count, options.admission.max_bulk_bytes) = (Some(1), 100_000);
        // Unread output then has to stay in memory, as on a full disk.
        options.admission.max_spool_bytes = 0;
    })
    .await;
    let (household, busy_household) = (cluster.create_household().await, cluster.create_household().await);
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    // The whole backlog is in one TLS record, so the node reads it before the session can catch up.
    let upload_backlog = async |frame_count| {
        let credentials = cluster.issue_credentials(household, homestate_core::DeviceId(1), 0);
        let address = &cluster.get_node(leader).device_address;
        let mut client = Client::connect_with_backlog(address, &credentials, build_small_frames(frame_count)).await;
        wait_for_response(&mut client, frame_count - 1).await
    };
    assert_eq!(upload_backlog(10).await, Ok(()));

    let mut writer = cluster.connect(leader, busy_household, 1).await;
    writer.put("first", "value").await.unwrap();
    let mut stalled = cluster.connect(leader, busy_household, 2).await;
    stalled.wait_for_key("first").await;
    // The stalled session's output exceeds the socket buffers and `max_bulk_bytes`.
    for index in 0..48 {
        writer.put(&format!("bulk/{index}"), Vec::from_iter(rand::random_iter().take(500_000))).await.unwrap();
    }
    assert_eq!(upload_backlog(2).await, Ok(()));
    let result = upload_backlog(10).await;
    assert!(matches!(result, Err(Some(CloseReason::Overloaded { .. }))), "{result:?}");
}

#[tokio::test]
async fn default_spool_keeps_a_stalled_session_below_the_bulk_limit() {
    const MAX_BULK_BYTES: u64 = 100_000;
    let cluster = Cluster::start_with(|options| {
        (options.shard_count, options.admission.max_bulk_bytes) = (Some(1), MAX_BULK_BYTES as usize);
        // A leader change would restart the stalled session.
        options.consensus.peer_timeout_ms = 10_000;
    })
    .await;
    let (household, busy_household) = (cluster.create_household().await, cluster.create_household().await);
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let mut writer = cluster.connect(leader, busy_household, 1).await;
    writer.put("first", "value").await.unwrap();
    let mut stalled = cluster.connect(leader, busy_household, 2).await;
    stalled.wait_for_key("first").await;
    // The stalled session's output exceeds the socket buffers and `max_bulk_bytes`.
    for index in 0..48 {
        writer.put(&format!("bulk/{index}"), Vec::from_iter(rand::random_iter().take(500_000))).await.unwrap();
    }
    writer.wait_for_key("bulk/47").await;
    wait_until("the stalled output is in the spool", async || {
        cluster.read_metric(leader, "spool_bytes").await > 0
            && cluster.read_metric(leader, "bulk_bytes").await < MAX_BULK_BYTES * 3 / 4
    })
    .await;
    let credentials = cluster.issue_credentials(household, homestate_core::DeviceId(1), 0);
    let address = &cluster.get_node(leader).device_address;
    let mut client = Client::connect_with_backlog(address, &credentials, build_small_frames(10)).await;
    assert_eq!(wait_for_response(&mut client, 9).await, Ok(()));
    cluster.connect(leader, busy_household, 3).await.put("admitted", vec![7; 100_000]).await.unwrap();
    stalled.wait_for_key("admitted").await;
}
