//! Uploads count against the node's limit, and one household's incomplete ones do not delay another's.

use homestate_core::limits::MAX_MESSAGE_BYTES;
use homestate_server::test_controls::TestControls;
use tokio::io::AsyncWriteExt;

use crate::fixture::{Cluster, wait_until};

#[tokio::test]
async fn upload_commits_while_stalled_frames_of_other_households_keep_their_sessions() {
    let cluster =
        Cluster::start_with(|options| (options.shard_count, options.admission.max_bulk_bytes) = (Some(1), 3 << 20))
            .await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    for node in [leader, follower] {
        let mut stalled_streams = Vec::new();
        for _ in 0..3 {
            let mut client = cluster.connect(node, cluster.create_household().await, 1).await;
            client.put("first", "value").await.unwrap();
            let (mut stream, _) = client.framed.into_parts();
            stream.write_all(&(MAX_MESSAGE_BYTES as u32).to_le_bytes()).await.unwrap();
            stream.flush().await.unwrap();
            stalled_streams.push(stream);
        }
        let value: Vec<u8> = rand::random_iter().take(500_000).collect();
        cluster.connect(node, household, 1).await.put("photo", value).await.unwrap();
        assert_eq!(cluster.read_metric(node, "overload_refusals_total").await, 0, "node {node} has ended a session");
    }
}

#[tokio::test]
async fn an_incomplete_frame_is_charged_until_its_connection_ends() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    for node in [leader, follower] {
        let mut client = cluster.connect(node, household, node).await;
        client.put("first", "value").await.unwrap();
        let (mut stream, _) = client.framed.into_parts();
        stream.write_all(&[&900_000u32.to_le_bytes()[..], &[0xff; 500_000]].concat()).await.unwrap();
        stream.flush().await.unwrap();
        wait_until("the bytes are charged", async || cluster.read_metric(node, "bulk_bytes").await >= 500_000).await;
        drop(stream);
        wait_until("the charge ends", async || cluster.read_metric(node, "bulk_bytes").await == 0).await;
    }
}

#[tokio::test]
async fn uploads_that_wait_for_a_slow_disk_stop_the_reading_of_further_ones() {
    const VALUE_BYTES: u64 = 500_000;
    let cluster = Cluster::start_with(|options| {
        (options.shard_count, options.admission.max_bulk_bytes) = (Some(1), 2 * VALUE_BYTES as usize);
    })
    .await;
    let mut clients = Vec::new();
    for _ in 0..24 {
        let household = cluster.create_household().await;
        let (leader, _) = cluster.find_leader_and_follower(household).await;
        let mut client = cluster.connect(leader, household, 1).await;
        client.put("first", "value").await.unwrap();
        client.wait_for_key("first").await;
        clients.push(client);
    }
    for node in 1..=3 {
        cluster
            .admin
            .set_test_controls(node, &TestControls { sync_delay_ms: 150, ..Default::default() })
            .await
            .unwrap();
    }
    let value: Vec<u8> = rand::random_iter().take(VALUE_BYTES as usize).collect();
    let uploads = clients.iter_mut().map(async |client| {
        // A session that a leader change has restarted is new, and may be refused.
        client.put("photo", value.clone()).await.is_ok() || client.restart_count > 0
    });
    let mut max_bytes = 0;
    let sample_bytes = async {
        loop {
            for node in 1..=3 {
                max_bytes = max_bytes.max(cluster.read_metric(node, "bulk_upload_bytes").await);
            }
        }
    };
    tokio::select! {
        results = futures::future::join_all(uploads) => assert!(!results.contains(&false)),
        () = sample_bytes => {}
    }
    // Each of the node's threads may complete one frame beyond the limit, and an upload has a copy in its entry.
    assert!((VALUE_BYTES..12 * VALUE_BYTES).contains(&max_bytes), "{max_bytes}");
}
