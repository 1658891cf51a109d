//! A revoked token, issuer or node gets no access through an old map, an open stream or an interrupted command.

use base64::{Engine, prelude::BASE64_STANDARD};
use homestate::{Device, DeviceId, Options, Role, action::MemoryGuard};
use homestate_net::{Connector, Identity, Invite, Protocol, TlsStream, connect_tcp};
use homestate_server::{
    admin::{AdminError, Method},
    credentials::{ClusterSecrets, TokenHash},
};
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{commands::*, load::TIME_LIMIT, *};

pub(super) const SESSIONS_PREAMBLE: u8 = 0;
pub(super) const HTTP_PREAMBLE: u8 = 1;

async fn rotate_token(directory: &Path, api: &str) {
    expect_success(&format!("cluster rotate-token {api}"), directory).await;
    expect_success(&format!("cluster rotate-token {api} --finish"), directory).await;
}

/// Connects to `node` as another member does to forward.
pub(super) async fn connect_as_node(cluster: &Cluster, node: NodeId, preamble: u8) -> TlsStream<TcpStream> {
    let authority = ClusterSecrets::load(cluster.get_path()).unwrap().authority;
    let credentials = authority.issue_node_credentials(node % 3 + 1, &[]).unwrap();
    let socket = connect_tcp(&cluster.get_node(node).device_address).await.unwrap();
    let mut stream = Connector::for_node(&credentials, Protocol::Proxy).unwrap().connect(socket).await.unwrap().stream;
    stream.write_u8(preamble).await.unwrap();
    stream.flush().await.unwrap();
    stream.read_u8().await.unwrap();
    stream
}

#[tokio::test]
async fn leader_refuses_a_revoked_token_that_another_node_has_accepted() {
    let cluster = Cluster::start().await;
    let (household, old_token) = (cluster.create_household().await, read_token(cluster.get_path(), "service"));
    rotate_token(cluster.get_path(), "service").await;
    let connect =
        async || connect_as_node(&cluster, cluster.inspect_household(household).await.leader, HTTP_PREAMBLE).await;
    for (token, expected) in [(old_token, 401), (read_token(cluster.get_path(), "service"), 200)] {
        let mut status = 0;
        wait_until("the leader answers", async || {
            let (sender, connection) = h2::client::handshake(connect().await).await.unwrap();
            tokio::spawn(connection);
            let request = axum::http::Request::post(format!("http://node/v1/households/{household}/put"));
            let request = request.header("authorization", format!("Bearer {token}")).body(()).unwrap();
            let (response, mut body) = sender.ready().await.unwrap().send_request(request, false).unwrap();
            // A refusal may have ended the stream.
            let _ = body.send_data(r#"{"key":"a","value":"1"}"#.into(), true);
            status = response.await.unwrap().status().as_u16();
            status != 421 && status != 503
        })
        .await;
        assert_eq!(status, expected);
    }
}

#[tokio::test]
async fn request_whose_body_follows_the_rotation_does_not_reinstate_its_token() {
    let cluster = Cluster::start().await;
    let old_token = read_token(cluster.get_path(), "admin");
    let body = json!({ "hashes": [TokenHash::compute(old_token.as_bytes())] }).to_string();
    let request = format_request("PUT /v1/admin/cluster/tokens/admin", &old_token, &body);
    expect_success("cluster rotate-token admin", cluster.get_path()).await;
    let mut stream = connect_http(&cluster, 1).await;
    stream.write_all(request.strip_suffix(&body).unwrap().as_bytes()).await.unwrap();
    expect_success("cluster rotate-token admin --finish", cluster.get_path()).await;
    assert_ne!(send_request(stream, &body).await.0, 200);
    assert_eq!(send_until_available(async || connect_http(&cluster, 1).await, &request).await.0, 401);
}

#[tokio::test]
async fn change_streams_end_when_their_token_is_revoked() {
    let cluster = Cluster::start().await;
    let (household, old_token) = (cluster.create_household().await, read_token(cluster.get_path(), "service"));
    let request = format_request(&format!("GET /v1/households/{household}/changes/stream"), &old_token, "");
    let mut streams = Vec::new();
    for node in 1..=3 {
        let (status, stream) = send_until_available(async || connect_http(&cluster, node).await, &request).await;
        assert_eq!(status, 200);
        streams.push(stream.lines());
    }
    rotate_token(cluster.get_path(), "service").await;
    wait_until("the put commits", async || cluster.connect(1, household, 1).await.put("door-code", "1").await.is_ok())
        .await;
    for mut lines in streams {
        // "0" is the length of the last chunk.
        while let Some(line) = tokio::time::timeout(TIME_LIMIT, lines.next_line()).await.unwrap().unwrap()
            && line != "0"
        {
            assert!(!line.contains("door-code"), "{line}");
        }
    }
}

#[tokio::test]
async fn leader_refuses_a_session_from_a_node_with_another_issuer() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    expect_success("cluster replace-device-issuer", cluster.get_path()).await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let identity = cluster.issue_credentials(household, DeviceId(1), 0).parse_identity().unwrap();
    let Identity::Device(identity) = identity else { panic!("{identity} is no device") };
    let stream = connect_as_node(&cluster, leader, SESSIONS_PREAMBLE).await;
    let (sender, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    let request = axum::http::Request::post("https://node/")
        .header("homestate-device", BASE64_STANDARD.encode(postcard::to_stdvec(&identity).unwrap()))
        .header("homestate-issuer", BASE64_STANDARD.encode([0; 32]));
    let (response, _output) = sender.ready().await.unwrap().send_request(request.body(()).unwrap(), false).unwrap();
    assert_eq!(response.await.unwrap().status(), 421);
    wait_until("a session is relayed", async || {
        cluster.connect(follower, household, 1).await.put("a", "1").await.is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_invite_and_its_device_refuse_a_revoked_node() {
    let (cluster, root) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let household = cluster.create_household().await;
    expect_success("cluster revoke-node --node 3 --force", cluster.get_path()).await;
    let text = cluster.admin.exclude_node(3).create_invite(household, "gisela", Role::Owner).await.unwrap();
    let invite: Invite = text.parse().unwrap();
    assert!(!invite.addresses.contains(&cluster.get_node(3).device_address));
    assert_eq!(invite.trust_root.revoked_nodes, [3].into());

    // Node 1 stands for a revoked node that still answers.
    let mut credentials = cluster.issue_credentials(household, DeviceId(1), 0);
    credentials.trust_root.revoked_nodes.insert(1);
    let options = Options { guard: std::sync::Arc::new(MemoryGuard::default()), ..Options::default() };
    let addresses = vec![cluster.get_node(1).device_address.clone()];
    let device = Device::create(root.path(), credentials, addresses, options).unwrap();
    wait_until("the device refuses the node", async || {
        let result = device.sync_with_timeout(Duration::from_secs(2)).await;
        result.unwrap_err().to_string().contains("was removed from the cluster")
    })
    .await;
}

#[tokio::test]
async fn secret_of_an_interrupted_rotation_is_not_used_twice() {
    let cluster = Cluster::start().await;
    let directory = cluster.get_path();
    for (command, pending_file, secret_file) in [
        ("cluster rotate-token service", "service.token.pending", "service.token"),
        ("cluster replace-device-issuer", "replace-device-issuer.pending", "authority.json"),
    ] {
        // The link keeps the file as a command leaves it if it dies before its last step.
        let (pending_path, link_path) = (directory.join(pending_file), directory.join(format!("{pending_file}.link")));
        std::fs::write(&pending_path, "").unwrap();
        std::fs::hard_link(&pending_path, &link_path).unwrap();
        let mut secrets = std::collections::BTreeSet::new();
        for _ in 0..3 {
            expect_success(command, directory).await;
            expect_success("cluster rotate-token service --finish", directory).await;
            assert!(secrets.insert(std::fs::read(directory.join(secret_file)).unwrap()), "{command} reused a secret");
            std::fs::copy(&link_path, &pending_path).unwrap();
        }
    }
}

#[tokio::test]
async fn shard_restore_from_a_node_that_missed_rotations_keeps_no_revoked_credential() {
    let mut cluster = Cluster::start().await;
    let (directory, household) = (cluster.get_path().to_owned(), cluster.create_household().await);
    let replace_credentials = async || {
        rotate_token(&directory, "service").await;
        rotate_token(&directory, "admin").await;
        expect_success("cluster replace-device-issuer", &directory).await;
    };
    replace_credentials().await;
    reload_directory(&mut cluster);
    cluster.admin.exclude_node(1).exclude_node(2).get_configuration().await.unwrap();
    wait_until("node 3 has the household", async || cluster.list_keys(3, household).await.is_some()).await;
    let old_token = read_token(&directory, "service");
    partition_nodes(&cluster, &[3]).await;
    replace_credentials().await;
    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());

    let path = format!("/v1/households/{household}/get?key=a");
    expect_refusal("cluster restore --stalled-shards --no-archive", &directory, "--reset-credentials").await;
    assert_eq!(cluster.send_http_get(3, &path, Some(&old_token)).await.0, 503);
    expect_success("cluster restore --stalled-shards --no-archive --reset-credentials", &directory).await;
    reload_directory(&mut cluster);
    let (configuration, secrets) =
        (cluster.admin.get_configuration().await.unwrap(), ClusterSecrets::load(&directory).unwrap());
    assert_eq!(configuration.admin_tokens, [TokenHash::compute(secrets.admin_token.as_bytes())]);
    assert_eq!(configuration.trust_root, *secrets.authority.trust_root());
    for (token, expected) in [(old_token, 401), (secrets.service_token, 200)] {
        let request = format_request(&format!("GET {path}"), &token, "");
        assert_eq!(send_until_available(async || connect_http(&cluster, 3).await, &request).await.0, expected);
    }
}

#[tokio::test]
async fn repeated_shard_restore_refuses_a_node_that_missed_only_the_end_of_a_rotation() {
    let mut cluster = Cluster::start().await;
    let directory = cluster.get_path().to_owned();
    expect_success("cluster rotate-token service", &directory).await;
    wait_until("node 3 accepts both tokens", async || {
        let configuration = cluster.admin.exclude_node(1).exclude_node(2).get_configuration().await;
        configuration.is_ok_and(|configuration| configuration.service_tokens.len() == 2)
    })
    .await;
    partition_nodes(&cluster, &[3]).await;
    expect_success("cluster rotate-token service --finish", &directory).await;
    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    let copy = copy_operator_files(&cluster);
    for directory in [&directory, &directory, copy.path()] {
        expect_refusal("cluster restore --stalled-shards --no-archive", directory, "--reset-credentials").await;
    }
    expect_success("cluster restore --stalled-shards --no-archive --reset-credentials", &directory).await;
    let expected = [TokenHash::compute(read_token(&directory, "service").as_bytes())];
    assert_eq!(cluster.admin.get_configuration().await.unwrap().service_tokens, expected);
}

#[tokio::test]
async fn forced_rotation_revokes_both_tokens_of_a_lost_directory() {
    let mut cluster = Cluster::start().await;
    let (lost_directory, old_token) = (copy_operator_files(&cluster), read_token(cluster.get_path(), "admin"));
    expect_success("cluster rotate-token admin", lost_directory.path()).await;
    expect_success("cluster rotate-token admin --force", cluster.get_path()).await;
    assert_eq!(get_token_status(&cluster, &read_token(lost_directory.path(), "admin")).await, 401);
    expect_success("cluster rotate-token admin --finish", cluster.get_path()).await;
    reload_directory(&mut cluster);
    let [lost_token, new_token] = [lost_directory.path(), cluster.get_path()].map(|path| read_token(path, "admin"));
    for (token, expected) in [(old_token, 401), (lost_token, 401), (new_token, 200)] {
        assert_eq!(get_token_status(&cluster, &token).await, expected);
    }
}

async fn get_token_status(cluster: &Cluster, admin_token: &str) -> u16 {
    let request = format_request("GET /v1/admin/cluster/configuration", admin_token, "");
    send_until_available(async || connect_http(cluster, 1).await, &request).await.0
}

#[tokio::test]
async fn tokens_of_all_started_rotations_work_until_the_newest_is_finished() {
    let cluster = Cluster::start().await;
    let copies = [(); 9].map(|()| copy_operator_files(&cluster));
    let (started, refused) = (&copies[..7], &copies[7]);
    for copy in started {
        expect_success("cluster rotate-token admin", copy.path()).await;
    }
    expect_refusal("cluster rotate-token admin", refused.path(), "--force").await;
    expect_refusal("cluster rotate-token admin --finish", copies[0].path(), "newest token").await;
    for copy in &copies {
        assert_eq!(get_token_status(&cluster, &read_token(copy.path(), "admin")).await, 200);
    }
    rotate_token(copies[6].path(), "admin").await;
    for (index, copy) in copies.iter().enumerate() {
        let expected = if index == 6 { 200 } else { 401 };
        assert_eq!(get_token_status(&cluster, &read_token(copy.path(), "admin")).await, expected);
    }
}

#[tokio::test]
async fn node_that_missed_a_rotation_serves_no_request_with_the_old_admin_token() {
    let (cluster, location) = (Cluster::start().await, backups::Location::create());
    let (old_copy, old_token) = (copy_operator_files(&cluster), read_token(cluster.get_path(), "admin"));
    let foreign_authority = serde_json::to_vec(&ClusterSecrets::generate().unwrap().authority).unwrap();
    std::fs::write(old_copy.path().join("authority.json"), foreign_authority).unwrap();
    partition_nodes(&cluster, &[3]).await;
    wait_for_leaders(&cluster).await;
    rotate_token(cluster.get_path(), "admin").await;

    let old_client = ClusterDirectory::open(old_copy.path()).unwrap().build_admin_client().unwrap();
    let requests = [
        (Method::GET, "/cluster", Value::Null),
        (Method::GET, "/archive", Value::Null),
        (Method::GET, "/node", Value::Null),
        (Method::POST, "/node/confirm-disk", Value::Null),
        (Method::POST, "/node/confirm-clock", json!({ "time_ms": 1 })),
        (Method::POST, "/node/recreate-group", json!({ "shard": 0 })),
        (Method::POST, "/node/replicas/0-00000000000000aa", json!({})),
        (Method::POST, "/backups/list", json!({ "location": location.path })),
        (Method::POST, "/backups/verify", json!({})),
    ];
    let check_refusal = async |(method, path, body): (Method, &str, Value)| {
        let path = format!("/v1/admin{path}");
        let request = format_request(&format!("{method} {path}"), &old_token, &body.to_string());
        assert_eq!(send_request(connect_http(&cluster, 3).await, &request).await.0, 503, "{path}");
        let result = old_client.call_node::<Value>(3, method, &path, &body).await;
        assert!(matches!(result, Err(AdminError::Refused { status: 503, .. })), "{path}: {result:?}");
    };
    futures::future::join_all(requests.map(check_refusal)).await;
}

#[tokio::test]
async fn node_without_a_quorum_reports_its_status_only_to_a_directory_with_the_authority() {
    let mut cluster = Cluster::start().await;
    let copy = copy_operator_files(&cluster);
    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    let is_node_3_up = async || run_command("cluster status", copy.path()).await.1["nodes"][2]["up"] == true;
    wait_until("node 3 reports its status", is_node_3_up).await;
    std::fs::remove_file(copy.path().join("authority.json")).unwrap();
    expect_refusal("cluster confirm-disk --node 3", copy.path(), "authority.json").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_submission_gets_503_when_the_next_leader_refuses_its_token() {
    let (mut cluster, root) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let (household, old_token) = (cluster.create_household().await, read_token(cluster.get_path(), "service"));
    let device = crate::effects::join_device(&cluster.admin, household, root.path()).await;
    let action = json!({ "request_id": "held", "kind": "send_mail", "fresh_from": [device.get_device_id()] });
    device.close().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let body = json!({ "action": action, "timeout_s": 3600 }).to_string();
    let request = format_request(&format!("POST /v1/households/{household}/action/submit"), &old_token, &body);
    let mut stream = connect_http(&cluster, follower).await;
    stream.write_all(request.as_bytes()).await.unwrap();
    let path = format!("/v1/households/{household}/action/status?request_id=held");
    wait_until("the action is held", async || cluster.send_http_get(follower, &path, Some(&old_token)).await.0 == 200)
        .await;
    rotate_token(cluster.get_path(), "service").await;
    cluster.processes.kill_node(leader).unwrap();
    assert_eq!(tokio::time::timeout(TIME_LIMIT, send_request(stream, "")).await.unwrap().0, 503);
}
