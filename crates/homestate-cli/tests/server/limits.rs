//! The bounds on replica digests, and on the small frames of a backlog.

use homestate_core::{
    item::PreparedWrite,
    request::Request,
    wire::{CloseReason, Message},
};

use crate::fixture::{Client, Closed, Cluster};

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
