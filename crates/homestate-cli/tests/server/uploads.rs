//! Uploads stay within `admission.max_bulk_bytes`, and a stalled one stops no other.

use std::time::Duration;

use futures::future::join_all;
use homestate_core::{
    limits::MAX_MESSAGE_BYTES,
    wire::{CloseReason, Message},
};
use homestate_net::Framed;
use homestate_server::test_controls::TestControls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{Cluster, wait_until};

const MAX_BULK_BYTES: usize = 3 << 20;
const VALUE_BYTES: usize = 500_000;

async fn start_cluster() -> Cluster {
    Cluster::start_with(|options| (options.shard_count, options.admission.max_bulk_bytes) = (Some(1), MAX_BULK_BYTES))
        .await
}

fn generate_value() -> Vec<u8> {
    rand::random_iter().take(VALUE_BYTES).collect()
}

#[tokio::test]
async fn uploads_of_online_devices_to_a_slow_disk_stay_within_the_bulk_limit() {
    let cluster = start_cluster().await;
    let (leader, follower) = cluster.find_leader_and_follower(cluster.create_household().await).await;
    let mut uploads = Vec::new();
    for node in [leader, follower].repeat(10) {
        let mut client = cluster.connect(node, cluster.create_household().await, 1).await;
        client.put("first", "value").await.unwrap();
        client.wait_for_key("first").await;
        uploads.push((client, generate_value()));
    }
    for node in 1..=3 {
        let controls = TestControls { sync_delay_ms: 100, ..TestControls::default() };
        cluster.admin.set_test_controls(node, &controls).await.unwrap();
    }
    let mut peak_bytes = 0;
    let sample_bytes = async {
        loop {
            for node in [leader, follower] {
                peak_bytes = peak_bytes.max(cluster.read_metric(node, "bulk_bytes").await as usize);
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = join_all(uploads.into_iter().map(async |(mut client, value)| client.put("photo", value).await.unwrap())) => {}
        () = sample_bytes => {}
    }
    assert!((VALUE_BYTES..=MAX_BULK_BYTES).contains(&peak_bytes), "peak_bytes is {peak_bytes}");
}

#[tokio::test]
async fn stalled_frame_is_counted_and_gives_way_to_another_household() {
    let cluster = start_cluster().await;
    let (stalled_household, household) = (cluster.create_household().await, cluster.create_household().await);
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    for node in [leader, follower] {
        let mut stalled = cluster.connect(node, stalled_household, 1).await;
        stalled.put("first", "value").await.unwrap();
        let (mut stream, unread) = stalled.framed.into_parts();
        stream.write_all(&(MAX_MESSAGE_BYTES as u32).to_le_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        wait_until("the frame is counted", async || cluster.read_metric(node, "bulk_bytes").await >= 1 << 20).await;

        cluster.connect(node, household, 1).await.put("photo", generate_value()).await.unwrap();
        let mut replies = Framed::new(AsyncReadExt::chain(&unread[..], stream), MAX_MESSAGE_BYTES);
        while !matches!(replies.receive().await.unwrap(), Message::Close(CloseReason::Overloaded { .. })) {}
    }
}
