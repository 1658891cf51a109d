//! What a command confirms holds on every shard, and no late or concurrent request undoes it.

use homestate_server::{
    admin::{COMMAND_HEADER, METADATA_SHARD, Method},
    credentials::TokenHash,
    test_controls::TestControls,
};
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use super::{proxy::Proxy, *};

pub async fn start_nodes(node_count: usize, shard_count: u32) -> Cluster {
    let nodes = ClusterOptions::for_loopback(node_count, None).unwrap().nodes;
    Cluster::start_with(|options| (options.nodes, options.shard_count) = (nodes, Some(shard_count))).await
}

/// Disconnects `nodes` from all others.
pub async fn partition_nodes(cluster: &Cluster, nodes: &[NodeId]) {
    let members = cluster.processes.get_directory().get_nodes().iter().map(|node| node.id);
    let controls =
        TestControls { blocked_peers: members.filter(|id| !nodes.contains(id)).collect(), ..Default::default() };
    for node in nodes {
        cluster.admin.set_test_controls(*node, &controls).await.unwrap();
    }
}

pub fn read_token(directory: &Path, api: &str) -> String {
    std::fs::read_to_string(directory.join(format!("{api}.token"))).unwrap()
}

/// `target` is the method and the path.
pub fn format_request(target: &str, token: &str, body: &str) -> String {
    let length = body.len();
    format!(
        "{target} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n{body}"
    )
}

/// Returns the status code, and the rest of the response.
pub async fn send_request<S: AsyncRead + AsyncWrite + Unpin>(stream: S, request: &str) -> (u16, BufReader<S>) {
    let (mut stream, mut status_line) = (BufReader::new(stream), String::new());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    stream.read_line(&mut status_line).await.unwrap();
    (status_line[9..12].parse().unwrap(), stream)
}

/// Reads the `ETag` from the rest of a response.
pub async fn read_tag(response: BufReader<TcpStream>) -> Option<String> {
    let mut lines = response.lines();
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
        if let Some(tag) = line.strip_prefix("etag: ") {
            return Some(tag.to_owned());
        }
    }
    None
}

/// Returns `request` with the tag that `node` issues for it.
pub async fn add_tag(cluster: &Cluster, node: NodeId, request: &str) -> String {
    let (status, response) = send_until_available(async || connect_http(cluster, node).await, request).await;
    assert_eq!(status, 428, "{request}");
    request.replacen("Host:", &format!("If-Match: {}\r\nHost:", read_tag(response).await.unwrap()), 1)
}

pub async fn connect_http(cluster: &Cluster, node: NodeId) -> TcpStream {
    TcpStream::connect(&cluster.get_node(node).http_address).await.unwrap()
}

/// Repeats `request` on new connections until its status is not 503.
pub async fn send_until_available<S: AsyncRead + AsyncWrite + Unpin>(
    connect: impl AsyncFn() -> S,
    request: &str,
) -> (u16, BufReader<S>) {
    let mut response = None;
    wait_until("the status is not 503", async || {
        response.insert(send_request(connect().await, request).await).0 != 503
    })
    .await;
    response.unwrap()
}

/// Runs a command, and returns the last PUT or DELETE request that it sent.
async fn record_last_request(cluster: &Cluster, arguments: &str) -> String {
    let mut proxy = Proxy::start(cluster, |_| false).await;
    expect_success(arguments, proxy.get_path()).await;
    let is_change = |request: &String| request.starts_with("PUT /") || request.starts_with("DELETE /");
    proxy.list_requests().into_iter().map(|request| request.text).rfind(is_change).unwrap()
}

#[tokio::test]
async fn late_copy_of_a_command_undoes_no_later_command() {
    let cluster = Cluster::start().await;
    let zone = &cluster.get_node(1).zone;
    for (first, second, field, expected) in [
        ("resume-outbox", "pause-outbox", "outbox_paused", json!(true)),
        ("resume-escrow", "revoke-escrow", "escrow_revoked", json!(true)),
        ("prefer-leaders", &format!("prefer-leaders --zone {zone}"), "leader_zones", json!([zone])),
    ] {
        let request = record_last_request(&cluster, &format!("cluster {first}")).await;
        let send_copy = async || send_until_available(async || connect_http(&cluster, 1).await, &request).await.0;
        assert_eq!(send_copy().await, 200);
        expect_success(&format!("cluster {second}"), cluster.get_path()).await;
        assert_eq!(send_copy().await, 409);
        assert_eq!(cluster.run_command("cluster status").await.1[field], expected);
    }
}

#[tokio::test]
async fn command_that_changes_no_value_still_voids_earlier_commands() {
    let cluster = Cluster::start().await;
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    let version = cluster.admin.get_configuration().await.unwrap().map_version.unwrap_or(0);
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    let token = read_token(cluster.get_path(), "admin");
    let request = format_request("PUT /v1/admin/cluster/outbox", &token, r#"{"paused": false}"#);
    for (value, expected) in [(format!("{version}/1"), 409), (format!("{}/1", u64::MAX), 400), ("1".to_owned(), 400)] {
        let request = request.replace("Host:", &format!("{COMMAND_HEADER}: {value}\r\nHost:"));
        assert_eq!(send_until_available(async || connect_http(&cluster, 1).await, &request).await.0, expected);
    }
    assert_eq!(cluster.run_command("cluster status").await.1["outbox_paused"], true);
}

/// Returns two nodes that are a quorum of a shard, and not of the metadata group.
async fn find_shard_quorum(cluster: &Cluster) -> [NodeId; 2] {
    let mut replicas = Vec::new();
    for node in 1..=6 {
        replicas.extend(cluster.admin.get_node_status(node).await.unwrap().replicas);
    }
    let metadata_voters = &replicas.iter().find(|replica| replica.shard == METADATA_SHARD).unwrap().voters;
    let mut pairs = replicas.iter().map(|replica| [replica.voters[0], replica.voters[1]]);
    pairs.find(|pair| !pair.iter().all(|node| metadata_voters.contains(node))).unwrap()
}

#[tokio::test]
async fn commands_take_effect_and_fail_while_a_shard_is_partitioned() {
    let cluster = start_nodes(6, 12).await;
    let (nodes, old_token) = (find_shard_quorum(&cluster).await, read_token(cluster.get_path(), "service"));
    partition_nodes(&cluster, &nodes).await;
    let client = cluster.admin.exclude_node(nodes[0]).exclude_node(nodes[1]);
    let commands = ["cluster pause-outbox", "cluster revoke-escrow", "cluster rotate-token service"];
    wait_until("the commands have taken effect", async || {
        for (exit_code, document) in
            futures::future::join_all(commands.map(|command| cluster.run_command(command))).await
        {
            assert_eq!(exit_code, 1, "{document}");
        }
        let status = client.get_cluster_status().await.unwrap();
        status.outbox_paused && status.escrow_revoked && read_token(cluster.get_path(), "service") != old_token
    })
    .await;
    for node in nodes {
        cluster.admin.set_test_controls(node, &TestControls::default()).await.unwrap();
    }
    wait_for_leaders(&cluster).await;
    for command in commands {
        expect_success(command, cluster.get_path()).await;
    }
}

#[tokio::test]
async fn concurrent_revocations_leave_every_shard_its_quorum() {
    let cluster = start_nodes(6, 12).await;
    let nodes = find_shard_quorum(&cluster).await;
    let client = cluster.admin.exclude_node(nodes[0]).exclude_node(nodes[1]);
    let revoke_node = async |node: NodeId| {
        client.call::<Value>(Method::POST, &format!("/v1/admin/cluster/nodes/{node}/revoke"), &json!({})).await.is_ok()
    };
    wait_until("a node is revoked", async || futures::future::join_all(nodes.map(&revoke_node)).await.contains(&true))
        .await;
    // Both may succeed, if the first node's replicas have moved before the second check.
    let revoked_nodes = client.get_configuration().await.unwrap().revoked_nodes;
    println!("revoked nodes: {revoked_nodes:?}");
    wait_until("every shard has a quorum of other nodes", async || {
        let status = client.get_cluster_status().await.unwrap();
        let down_count = status.nodes.iter().filter(|node| node.revoked && !node.up).count();
        down_count == revoked_nodes.len() && status.stalled_shards.is_empty()
    })
    .await;
}

#[tokio::test]
async fn concurrent_rotations_write_only_accepted_tokens() {
    let cluster = Cluster::start().await;
    // A slow commit makes both commands read the tokens before either has changed them.
    for node in 1..=3 {
        cluster
            .admin
            .set_test_controls(node, &TestControls { sync_delay_ms: 200, ..Default::default() })
            .await
            .unwrap();
    }
    let directories = [copy_operator_files(&cluster), copy_operator_files(&cluster)];
    let commands = directories.iter().map(|directory| run_command("cluster rotate-token service", directory.path()));
    let results = futures::future::join_all(commands).await;
    let success_count = results.iter().filter(|(exit_code, _)| *exit_code == 0).count();
    let accepted = cluster.admin.get_configuration().await.unwrap().service_tokens;
    assert!(success_count > 0 && accepted.len() == 1 + success_count, "{results:?}, {accepted:?}");
    for directory in directories {
        assert!(accepted.contains(&TokenHash::compute(read_token(directory.path(), "service").as_bytes())));
    }
}

#[tokio::test]
async fn node_that_missed_added_shards_does_not_deny_their_households() {
    let mut cluster = start_nodes(4, 3).await;
    expect_success("cluster drain-node --node 4", cluster.get_path()).await;
    cluster.processes.wait_until_healthy().await.unwrap();
    partition_nodes(&cluster, &[4]).await;
    let client = cluster.admin.exclude_node(4);
    client.call::<Value>(Method::PUT, "/v1/admin/cluster/shards", &json!({ "shard_count": 4 })).await.unwrap();
    let path = "/v1/admin/households/3-00000000000000aa";
    client.call::<Value>(Method::PUT, path, &json!({ "name": "test" })).await.unwrap();
    let token = read_token(cluster.get_path(), "admin");
    assert_eq!(cluster.send_http_get(4, path, Some(&token)).await.0, 503);
    let request = format_request("GET /v1/admin/households/4-00000000000000aa", &token, "");
    assert_eq!(send_until_available(async || connect_http(&cluster, 1).await, &request).await.0, 404);
}

#[tokio::test]
async fn late_copy_of_a_household_command_undoes_no_later_command() {
    let (cluster, location) = (Cluster::start().await, backups::Location::create());
    let (directory, option) = (cluster.get_path(), format!("--household {}", cluster.create_household().await));
    let quota_request = record_last_request(&cluster, &format!("household quota {option} --set 2000000")).await;
    expect_success(&format!("household quota {option} --set 3000000"), directory).await;
    location.back_up(&cluster).await;
    let delete_request = record_last_request(&cluster, &format!("household delete {option} --yes")).await;
    expect_success(&format!("cluster restore {option}"), directory).await;
    for request in [quota_request, delete_request] {
        assert_eq!(send_until_available(async || connect_http(&cluster, 1).await, &request).await.0, 412);
    }
    assert_eq!(expect_success(&format!("household quota {option}"), directory).await["quota_bytes"], 3_000_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creation_beside_a_deletion_does_not_bring_the_household_back() {
    let cluster =
        Cluster::start_with(|options| (options.shard_count, options.worker_thread_count) = (Some(1), Some(4))).await;
    let creation = homestate_server::admin::CreateHousehold { name: "test".to_owned(), ..Default::default() };
    for _ in 0..200 {
        let household = cluster.create_household().await;
        let path = format!("/v1/admin/households/{household}");
        let repeat_creation =
            async |_| while cluster.admin.create_household_with_id(household, &creation).await.is_ok() {};
        let creations = futures::future::join_all((0..12).map(&repeat_creation));
        tokio::select! {
            result = cluster.admin.call::<Value>(Method::DELETE, &path, &()) => drop(result.unwrap()),
            _ = futures::future::join(creations, std::future::pending::<()>()) => {}
        }
        let result = cluster.admin.call::<Value>(Method::GET, &path, &()).await;
        assert!(matches!(result, Err(homestate_server::admin::AdminError::Refused { status: 404, .. })), "{result:?}");
    }
}

#[tokio::test]
async fn late_copy_of_stop_archive_stops_no_later_archive() {
    let (cluster, location) = (Cluster::start().await, backups::Location::create());
    location.back_up(&cluster).await;
    let request = record_last_request(&cluster, "cluster stop-archive").await;
    location.back_up(&cluster).await;
    assert_eq!(send_until_available(async || connect_http(&cluster, 1).await, &request).await.0, 409);
    assert!(expect_success("cluster show-archive", cluster.get_path()).await["location"].is_string());
}

#[tokio::test]
async fn command_succeeds_beside_a_node_whose_disk_hangs() {
    let cluster = Cluster::start().await;
    let controls = TestControls { sync_delay_ms: 3_600_000, ..Default::default() };
    cluster.admin.set_test_controls(3, &controls).await.unwrap();
    wait_until("the command succeeds", async || cluster.run_command("cluster pause-outbox").await.0 == 0).await;
}

#[tokio::test]
async fn directory_drops_a_node_whose_revocation_is_unconfirmed() {
    let mut cluster = start_nodes(6, 12).await;
    for node in find_shard_quorum(&cluster).await {
        cluster.processes.kill_node(node).unwrap();
    }
    expect_success("cluster add-node", cluster.get_path()).await;
    expect_success("cluster revoke-node --node 7 --force", copy_operator_files(&cluster).path()).await;
    wait_until("the directory lacks the node", async || {
        assert_eq!(cluster.run_command("cluster revoke-node --node 7").await.0, 1);
        ClusterDirectory::open(cluster.get_path()).unwrap().get_nodes().iter().all(|node| node.id != 7)
    })
    .await;
}

#[tokio::test]
async fn forced_revocation_names_the_nodes_that_it_has_not_reached() {
    let cluster = start_nodes(6, 12).await;
    let partitioned_nodes = Vec::from_iter(find_shard_quorum(&cluster).await);
    expect_success("cluster add-node", cluster.get_path()).await;
    partition_nodes(&cluster, &partitioned_nodes).await;
    wait_until("the revocation succeeds", async || {
        let (exit_code, document) = cluster.run_command("cluster revoke-node --node 7 --force").await;
        let is_named = |node: &NodeId| document["unreached_nodes"].as_array().unwrap().contains(&(*node).into());
        assert!(exit_code != 0 || partitioned_nodes.iter().all(is_named), "{document}");
        exit_code == 0
    })
    .await;
}

#[tokio::test]
async fn forced_revocation_on_the_smaller_side_of_a_partition_names_the_larger_side() {
    let cluster = start_nodes(6, 12).await;
    expect_success("cluster add-node", cluster.get_path()).await;
    let mut voters = Vec::new();
    for node in 1..=6 {
        let replicas = cluster.admin.get_node_status(node).await.unwrap().replicas;
        voters.extend(
            replicas.into_iter().filter(|replica| replica.shard == METADATA_SHARD).map(|replica| replica.voters),
        );
    }
    let partitioned_nodes = &voters[0][..2];
    partition_nodes(&cluster, partitioned_nodes).await;
    let expected_nodes = json!(Vec::from_iter((1..=6).filter(|node| !partitioned_nodes.contains(node))));
    wait_until("the revocation names only the larger side", async || {
        let (exit_code, document) = cluster.run_command("cluster revoke-node --node 7 --force").await;
        exit_code == 0 && document["unreached_nodes"] == expected_nodes
    })
    .await;
}

#[tokio::test]
async fn rotation_drops_the_nodes_that_another_copy_of_the_directory_has_revoked() {
    let cluster = Cluster::start().await;
    let commands = ["cluster rotate-token admin", "cluster replace-device-issuer"];
    let copies = commands.map(|_| copy_operator_files(&cluster));
    expect_success("cluster revoke-node --node 3", cluster.get_path()).await;
    for (command, copy) in commands.into_iter().zip(copies) {
        expect_success(command, copy.path()).await;
        let directory = ClusterDirectory::open(copy.path()).unwrap();
        assert_eq!(Vec::from_iter(directory.get_nodes().iter().map(|node| node.id)), [1, 2], "{command}");
    }
}
