//! Sessions that are slow, or wait for the archive, neither exceed `admission.max_bulk_bytes` nor use it up.

use homestate_core::{
    DeviceId, HouseholdId,
    item::PreparedWrite,
    request::Request,
    wire::{CloseReason, Message},
};
use tokio::io::AsyncWriteExt;

use crate::fixture::{Client, Cluster, wait_until};

const STALLED_DEVICE_COUNT: u64 = 24;
/// The stalled devices' transfers total over 140 MiB.
const MAX_GROWTH_MIB: u64 = 100;

async fn start_cluster(max_bulk_bytes: usize) -> Cluster {
    Cluster::start_with(|options| {
        (options.shard_count, options.admission.max_bulk_bytes) = (Some(1), max_bulk_bytes);
        // A leader change would restart the stalled sessions.
        options.consensus.peer_timeout_ms = 10_000;
    })
    .await
}

pub fn build_transaction(prefix: &str, write_count: usize, value_bytes: usize) -> Request {
    let build_write = |index| {
        let value = Vec::from_iter(rand::random_iter::<u8>().take(value_bytes));
        PreparedWrite { key: format!("{prefix}/{index}"), value: Some(value.into()), basis: Default::default() }
    };
    Request::Write((0..write_count).map(build_write).collect())
}

/// Returns devices that have read only the header of a download of 8 MB.
async fn stall_downloads(cluster: &Cluster, node: u64, household: HouseholdId) -> Vec<Client> {
    let mut clients = Vec::new();
    for device in 10..10 + STALLED_DEVICE_COUNT {
        let mut client = cluster.connect(node, household, device).await;
        while std::future::poll_fn(|context| client.framed.poll_frame_length(context)).await.unwrap() < 1 << 20 {
            client.receive().await.unwrap();
        }
        clients.push(client);
    }
    clients
}

#[tokio::test]
async fn stalled_downloads_delay_no_other_device_and_complete_later() {
    // The first limit is reached before the household's, and the second after it.
    for max_bulk_bytes in [16 << 20, 256 << 20] {
        let cluster = start_cluster(max_bulk_bytes).await;
        let (household, other_household) = (cluster.create_household().await, cluster.create_household().await);
        let (leader, _) = cluster.find_leader_and_follower(household).await;
        let mut writer = cluster.connect(leader, other_household, 1).await;
        writer.send_request(build_transaction("rule", 3_000, 1)).await.unwrap();
        let mut hub = cluster.connect(leader, household, 1).await;
        hub.send_request(build_transaction("photo", 80, 100_000)).await.unwrap();
        hub.wait_for_key("photo/79").await;

        let stalled_clients = stall_downloads(&cluster, leader, household).await;
        assert!(cluster.read_metric(leader, "bulk_bytes").await < max_bulk_bytes as u64);
        cluster.connect(leader, other_household, 2).await.wait_for_key("rule/2999").await;
        hub.put("rule/lock", "closed").await.unwrap();
        hub.wait_for_key("rule/lock").await;
        for mut client in stalled_clients {
            client.wait_for_key("rule/lock").await;
            assert!(client.received_keys.iter().any(|key| key == "photo/79"));
        }
        wait_until("the spool is empty", async || cluster.read_metric(leader, "spool_bytes").await == 0).await;
    }
}

#[tokio::test]
async fn relaying_node_keeps_stalled_downloads_within_its_limit() {
    let cluster = start_cluster(16 << 20).await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let mut hub = cluster.connect(follower, household, 1).await;
    hub.send_request(build_transaction("photo", 80, 100_000)).await.unwrap();
    wait_until("the follower has the write", async || {
        cluster.list_keys(follower, household).await == cluster.list_keys(leader, household).await
    })
    .await;
    let initial_mib = cluster.read_peak_mib(follower);
    let stalled_clients = stall_downloads(&cluster, follower, household).await;
    let growth_mib = cluster.read_peak_mib(follower).saturating_sub(initial_mib);
    assert!(growth_mib < MAX_GROWTH_MIB, "{growth_mib} MiB");
    for mut client in stalled_clients {
        client.wait_for_key("photo/79").await;
    }
}

#[tokio::test]
async fn stalled_uploads_stay_within_the_limit_and_commit_later() {
    let cluster = start_cluster(16 << 20).await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let body =
        postcard::to_stdvec(&Message::Request { id: 1, request: build_transaction("photo", 80, 100_000) }).unwrap();
    let frame = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
    let (prefix, suffix) = frame.split_at(frame.len() - 100);
    for node in [follower, leader] {
        let (initial_mib, mut stalled_clients) = (cluster.read_peak_mib(node), Vec::new());
        for _ in 0..STALLED_DEVICE_COUNT {
            let mut client = cluster.connect(node, cluster.create_household().await, 1).await;
            client.put("first", "value").await.unwrap();
            client.framed.get_mut().write_all(prefix).await.unwrap();
            client.framed.get_mut().flush().await.unwrap();
            stalled_clients.push(client);
        }
        let (growth_mib, bulk_bytes) =
            (cluster.read_peak_mib(node).saturating_sub(initial_mib), cluster.read_metric(node, "bulk_bytes").await);
        assert!(
            growth_mib < MAX_GROWTH_MIB && bulk_bytes < 32 << 20,
            "{growth_mib} MiB and {bulk_bytes} bytes on node {node}"
        );
        cluster.connect(node, household, node).await.send_request(build_transaction("note", 1, 500_000)).await.unwrap();
        let client = stalled_clients.last_mut().unwrap();
        client.framed.get_mut().write_all(suffix).await.unwrap();
        client.framed.get_mut().flush().await.unwrap();
        client.wait_for_key("photo/79").await;
        // Closing a session stores its partial upload, which takes memory of the leader's storage.
        std::mem::forget(stalled_clients);
    }
}

#[tokio::test]
async fn sessions_that_await_the_archive_leave_room_for_an_active_device() {
    let (cluster, root) = (start_cluster(1 << 20).await, tempfile::tempdir().unwrap());
    let (location, moved_location) = (root.path().join("backups"), root.path().join("unmounted"));
    std::fs::create_dir(&location).unwrap();
    let (household, idle_household) = (cluster.create_household().await, cluster.create_household().await);
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    assert_eq!(cluster.run_command(&format!("cluster backup --location {}", location.display())).await.0, 0);
    cluster.connect(leader, household, 1).await.put("first", "value").await.unwrap();
    std::fs::rename(&location, &moved_location).unwrap();

    let connect_with_upload = async |household, device, value_bytes| {
        let backlog =
            vec![Message::Request { id: 1, request: build_transaction(&format!("note/{device}"), 1, value_bytes) }];
        let credentials = cluster.issue_credentials(household, DeviceId(device), 0);
        Client::connect_with_backlog(&cluster.get_node(leader).device_address, &credentials, backlog).await
    };
    let mut waiting_clients = Vec::new();
    for device in 1..=30 {
        let mut client = connect_with_upload(idle_household, device, 50_000).await;
        while client.receive().await.unwrap() != Message::AwaitingArchive {}
        waiting_clients.push(client);
    }
    connect_with_upload(household, 1, 100_000).await.wait_for_key("note/1/0").await;

    std::fs::rename(&moved_location, &location).unwrap();
    for (mut client, device) in waiting_clients.into_iter().zip(1..) {
        while !client.received_keys.contains(&format!("note/{device}/0")) {
            // Together the uploads exceed the limit.
            if let Err(reason) = client.receive().await {
                assert!(matches!(reason, Some(CloseReason::Overloaded { .. })), "{reason:?}");
                client = connect_with_upload(idle_household, device, 50_000).await;
            }
        }
    }
}

#[tokio::test]
async fn idle_node_admits_a_session_whose_own_frame_exceeds_the_limit() {
    let cluster = start_cluster(5_000).await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    // The frame arrives with `Hello`, so the node reads it before the session can catch up.
    let backlog = vec![Message::Request { id: 1, request: build_transaction("note", 1, 8_000) }];
    let (address, credentials) =
        (&cluster.get_node(leader).device_address, cluster.issue_credentials(household, DeviceId(1), 0));
    Client::connect_with_backlog(address, &credentials, backlog).await.wait_for_key("note/0").await;
}
