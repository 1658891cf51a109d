//! Device sessions: proxying, failover, limits, enrollment and renewal.

use homestate_core::{DeviceId, Error, HouseholdId, Role, contract::ActionState, wire::CloseReason};
use homestate_net::{
    Connector, Credentials, DeviceKey, Invite, Protocol, connect_tcp,
    enrollment::{self, Refusal},
};
use homestate_server::test_controls::TestControls;
use serde_json::json;

use crate::fixture::{Client, Cluster, wait_until};

#[tokio::test]
async fn every_node_serves_a_session_and_only_a_proxy_hints() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let mut clients = Vec::new();
    for node in 1..=3 {
        let mut client = cluster.connect(node, household, node).await;
        client.put(&format!("from/{node}"), "value").await.unwrap();
        let expected_hints = Vec::from_iter((node != leader).then(|| cluster.get_node(leader).device_address.clone()));
        assert_eq!(client.hints, expected_hints);
        clients.push(client);
    }
    for client in &mut clients {
        for node in 1..=3 {
            client.wait_for_key(&format!("from/{node}")).await;
        }
    }
    drop(clients);
    wait_until("the household and its connections are freed", async || {
        let status = cluster.admin.get_node_status(leader).await.unwrap();
        (status.active_household_count, status.connection_count) == (0, 0)
    })
    .await;
}

#[tokio::test]
async fn relayed_sessions_share_one_handshake_and_restart_on_their_connections_when_the_leader_pauses() {
    const CLIENT_COUNT: u64 = 40;
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let initial_count = cluster.read_metric(leader, "handshakes_total").await;
    let mut clients = Vec::new();
    for device in 1..=CLIENT_COUNT {
        clients.push(cluster.connect(follower, household, device).await);
        clients.last_mut().unwrap().put(&format!("before/{device}"), "value").await.unwrap();
    }
    // A connection that is silent for a second is replaced, so a loaded machine may need several.
    assert!(cluster.read_metric(leader, "handshakes_total").await - initial_count < CLIENT_COUNT / 4);

    cluster.processes.signal_node(leader, libc::SIGSTOP).unwrap();
    for client in &mut clients {
        while client.restart_count == 0 {
            client.receive().await.unwrap();
        }
    }
    clients[0].put("after", "value").await.unwrap();
    for client in &mut clients {
        client.wait_for_key("after").await;
    }
}

#[tokio::test]
async fn isolated_leader_confirms_nothing_and_closes_its_sessions() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let (mut writer, mut idle) =
        (cluster.connect(leader, household, 1).await, cluster.connect(leader, household, 2).await);
    writer.put("before", "value").await.unwrap();
    idle.wait_for_key("before").await;
    let controls =
        TestControls { blocked_peers: (1..=3).filter(|node| *node != leader).collect(), ..Default::default() };
    cluster.admin.set_test_controls(leader, &controls).await.unwrap();
    assert_eq!(writer.put("during", "value").await, Err(Some(CloseReason::NotEvaluated)));
    assert_eq!(idle.wait_for_close().await, Some(CloseReason::NotEvaluated));
    wait_until("the health check fails", async || cluster.send_http_get(leader, "/healthz", None).await.0 == 503).await;
}

#[tokio::test]
async fn action_whose_reply_was_dropped_commits_once() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let action = json!({ "request_id": "trip-1", "kind": "book", "writes": [{ "key": "trip/1", "value": "booked" }] });
    cluster
        .admin
        .set_test_controls(leader, &TestControls { drop_reply_share: 1.0, ..Default::default() })
        .await
        .unwrap();
    assert_eq!(cluster.connect(leader, household, 1).await.submit_action(action.clone()).await, Err(None));
    let head = cluster.inspect_household(household).await.head;

    cluster.admin.set_test_controls(leader, &TestControls::default()).await.unwrap();
    let status = cluster.connect(follower, household, 1).await.submit_action(action).await.unwrap();
    assert_eq!(status.state, ActionState::Committed);
    assert_eq!(cluster.inspect_household(household).await.head, head);
    assert_eq!(cluster.list_keys(leader, household).await.unwrap(), ["trip/1"]);
}

#[tokio::test]
async fn action_whose_reply_was_dropped_behind_a_relay_commits_once() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let action = json!({ "request_id": "trip-1", "kind": "book", "writes": [{ "key": "trip/1", "value": "booked" }] });
    let controls = TestControls { drop_reply_share: 1.0, ..Default::default() };
    cluster.admin.set_test_controls(leader, &controls).await.unwrap();
    let mut client = cluster.connect(follower, household, 1).await;
    // Each dropped reply restarts the session, and the client then repeats the request.
    let resume_replies = async {
        wait_until("two restarts", async || cluster.read_metric(follower, "restarted_sessions_total").await >= 2).await;
        let head = cluster.inspect_household(household).await.head;
        cluster.admin.set_test_controls(leader, &TestControls::default()).await.unwrap();
        head
    };
    let (status, head) = tokio::join!(client.submit_action(action), resume_replies);
    assert_eq!(status.unwrap().state, ActionState::Committed);
    assert_eq!(cluster.inspect_household(household).await.head, head);
    assert_eq!(cluster.list_keys(leader, household).await.unwrap(), ["trip/1"]);
}

#[tokio::test]
async fn invalid_input_closes_only_its_own_session() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let mut bystander = cluster.connect(leader, household, 1).await;
    for node in [leader, follower] {
        let mut client = cluster.connect(node, household, 2).await;
        client.framed.queue_frame(&vec![0xff; 40].into()).unwrap();
        client.framed.flush().await.unwrap();
        assert!(matches!(client.wait_for_close().await, Some(CloseReason::Failed(Error::Malformed(_)))));
        assert_eq!(client.receive().await, Err(None));
    }
    let unknown = HouseholdId { suffix: household.suffix ^ 1, ..household };
    assert_eq!(cluster.connect(follower, unknown, 1).await.wait_for_close().await, Some(CloseReason::UnknownHousehold));
    bystander.put("key", "value").await.unwrap();
}

#[tokio::test]
async fn device_that_stops_reading_delays_no_other_and_overload_refuses_only_new_bulk() {
    const VALUE_COUNT: usize = 48;
    // Without a spool, as on a full disk, unread output stays in memory.
    let cluster = Cluster::start_with(|options| {
        (options.admission.max_bulk_bytes, options.admission.max_spool_bytes) = (100_000, 0)
    })
    .await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let mut writer = cluster.connect(leader, household, 1).await;
    writer.put("first", "value").await.unwrap();
    let mut stalled = cluster.connect(leader, household, 2).await;
    stalled.wait_for_key("first").await;
    // Incompressible, and more than the socket buffers hold.
    for index in 0..VALUE_COUNT {
        writer.put(&format!("bulk/{index}"), Vec::from_iter(rand::random_iter().take(500_000))).await.unwrap();
    }
    let mut newcomer = cluster.connect(leader, household, 3).await;
    let closed = newcomer.put("refused", vec![7; 100_000]).await.unwrap_err();
    assert!(matches!(closed, Some(CloseReason::Overloaded { .. })), "{closed:?}");
    let status = writer.submit_action(json!({ "request_id": "1", "kind": "book" })).await.unwrap();
    assert_eq!(status.state, ActionState::Committed);
    stalled.wait_for_key(&format!("bulk/{}", VALUE_COUNT - 1)).await;
}

#[tokio::test]
async fn session_that_waits_for_admission_gets_keepalives() {
    // Without a spool, as on a full disk, unread output stays in memory.
    let cluster = Cluster::start_with(|options| {
        (options.admission.max_bulk_bytes, options.admission.max_spool_bytes) = (100_000, 0)
    })
    .await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let mut clients = Vec::new();
    for device in 1..=3 {
        clients.push(cluster.connect(leader, household, device).await);
        clients.last_mut().unwrap().put(&format!("first/{device}"), "value").await.unwrap();
    }
    let [writer, _stalled, waiting] = &mut clients[..] else { unreachable!() };
    // The stalled session's output exceeds the byte limit, so no download gets a permit.
    for index in 0..48 {
        writer.put(&format!("bulk/{index}"), Vec::from_iter(rand::random_iter().take(500_000))).await.unwrap();
    }
    for index in 0..100 {
        writer.put(&format!("small/{index}"), "value").await.unwrap();
    }
    while !waiting.receive().await.unwrap().is_keepalive() {}
}

async fn send_enrollment(address: &str, connector: Connector, request: enrollment::Request) -> enrollment::Response {
    enrollment::send_request(&connector, connect_tcp(address).await.unwrap(), &request).await.unwrap()
}

pub async fn enroll(address: &str, invite: &Invite, key: &DeviceKey) -> enrollment::Response {
    let request = enrollment::Request::Enroll {
        is_leaf: false,
        household: invite.household,
        secret: invite.secret,
        device_name: "phone".to_owned(),
        signing_request: key.build_signing_request().unwrap(),
    };
    send_enrollment(address, Connector::for_enrollment(&invite.trust_root).unwrap(), request).await
}

async fn renew(address: &str, credentials: &Credentials) -> enrollment::Response {
    let connector = Connector::for_node(credentials, Protocol::Enroll).unwrap();
    send_enrollment(address, connector, enrollment::Request::Renew).await
}

#[tokio::test]
async fn invite_enrolls_no_device_in_another_household() {
    let cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let (household, other) = (cluster.create_household().await, cluster.create_household().await);
    let mut invite: Invite =
        cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap().parse().unwrap();
    let (address, key) = (&cluster.get_node(1).device_address, DeviceKey::generate().unwrap());
    invite.household = other;
    assert!(matches!(enroll(address, &invite, &key).await, Err(Refusal::Rejected(_))));
    assert!(cluster.inspect_household(other).await.devices.is_empty());
    invite.household = household;
    enroll(address, &invite, &key).await.unwrap();
}

#[tokio::test]
async fn invite_works_once_and_an_expired_certificate_renews_until_the_device_is_removed() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (_, follower) = cluster.find_leader_and_follower(household).await;
    let address = &cluster.get_node(follower).device_address;
    let invite: Invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap().parse().unwrap();
    let key = DeviceKey::generate().unwrap();
    enroll(address, &invite, &key).await.unwrap();
    enroll(address, &invite, &key).await.unwrap();
    let refusal = enroll(address, &invite, &DeviceKey::generate().unwrap()).await.unwrap_err();
    assert!(matches!(&refusal, Refusal::Rejected(cause) if cause.contains("already been used")), "{refusal}");
    let devices = cluster.inspect_household(household).await.devices;
    let [device]: [DeviceId; 1] = Vec::from_iter(devices.iter().map(|summary| summary.device)).try_into().unwrap();

    let expired = cluster.issue_credentials(household, device, 400);
    assert_eq!(Client::connect(address, &expired).await.put("key", "value").await, Err(None));
    let renewed = Credentials { certificate: renew(address, &expired).await.unwrap().certificate, ..expired };
    let mut client = Client::connect(address, &renewed).await;
    client.put("key", "value").await.unwrap();

    let removal = cluster.run_command(&format!("household remove-device {device} --household {household}")).await;
    assert_eq!(removal.0, 0, "{removal:?}");
    assert_eq!(client.wait_for_close().await, Some(CloseReason::DeviceRemoved));
    assert!(matches!(renew(address, &renewed).await, Err(Refusal::Rejected(_))));
}

#[tokio::test]
async fn leadership_leaves_a_node_whose_device_port_is_unreachable() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    // The node announces an address on which it does not listen.
    let address = cluster.get_node(leader).device_address.clone();
    let path = cluster.processes.get_directory().get_config_path(leader);
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, config.replace(&address, &address.replace("127.0.0.1", "127.0.0.2"))).unwrap();
    cluster.processes.kill_node(leader).unwrap();
    cluster.processes.start_node(leader).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    let token = std::fs::read_to_string(cluster.get_path().join("admin.token")).unwrap();
    let path = format!("/v1/admin/households/{household}");
    let is_served = async || cluster.send_http_get(follower, &path, Some(token.trim())).await.0 == 200;
    wait_until("the follower serves the household", is_served).await;
    assert_ne!(cluster.inspect_household(household).await.leader, leader);
}
