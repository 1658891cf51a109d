//! Households that share a shard share neither data nor capacity.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use homestate_core::contract::ActionState;
use serde_json::json;

use crate::fixture::{Cluster, wait_until};

async fn start_one_shard() -> Cluster {
    Cluster::start_with(|options| (options.shard_count, options.worker_thread_count) = (Some(1), Some(1))).await
}

#[tokio::test]
async fn device_with_the_same_id_in_another_household_receives_none_of_its_data() {
    let cluster = start_one_shard().await;
    let (first, second) = (cluster.create_household().await, cluster.create_household().await);
    cluster.connect(1, first, 1).await.put("secret", "value").await.unwrap();
    for node in 1..=3 {
        let (mut client, key) = (cluster.connect(node, second, 1).await, format!("own/{node}"));
        client.put(&key, "value").await.unwrap();
        client.wait_for_key(&key).await;
        assert!(!client.received_keys.contains(&"secret".to_owned()), "{:?}", client.received_keys);
    }
    cluster.connect(2, first, 1).await.wait_for_key("secret").await;
}

#[tokio::test]
async fn actions_and_uploads_finish_while_another_household_floods() {
    let cluster = start_one_shard().await;
    let (flooding, other) = (cluster.create_household().await, cluster.create_household().await);
    let (leader, _) = cluster.find_leader_and_follower(flooding).await;
    let generate_value = || Vec::from_iter(rand::random_iter::<u8>().take(256 << 10));
    let flood_count = AtomicUsize::new(0);
    let flood = futures::future::join_all((1..=8).map(async |device| {
        let mut client = cluster.connect(leader, flooding, device).await;
        while client.put(&format!("flood/{}", flood_count.fetch_add(1, Relaxed)), generate_value()).await.is_ok() {}
    }));
    let work = async {
        wait_until("the flood is running", async || flood_count.load(Relaxed) > 16).await;
        let mut client = cluster.connect(leader, other, 1).await;
        for index in 0..10 {
            let status = client.submit_action(json!({ "request_id": index.to_string(), "kind": "book" })).await;
            assert_eq!(status.unwrap().state, ActionState::Committed);
            client.put(&format!("upload/{index}"), generate_value()).await.unwrap();
        }
    };
    tokio::select! {
        _ = flood => panic!("every flooding session was closed, so nothing competed"),
        () = work => {}
    }
}
