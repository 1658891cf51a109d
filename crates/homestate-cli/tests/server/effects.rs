//! Device effects and webhooks through the device library, on a real cluster.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use base64::{Engine, engine::general_purpose::STANDARD};
use homestate::{
    Device, HouseholdId, Options, Role,
    action::{Action, ActionState, ActionWrite, Effect, EffectResult, Executor, MemoryGuard, Outcome},
};
use homestate_net::CertificateAuthority;
use homestate_server::{
    NodeId,
    admin::AdminClient,
    config::{Config, WebhookConfig},
};
use ring::hmac;
use serde_json::{Value, json};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tokio_rustls::{TlsAcceptor, rustls};

use crate::fixture::{Cluster, wait_until};

const TIME_LIMIT: Duration = Duration::from_secs(90);
const WEBHOOK_SECRET: &[u8] = b"test-only-webhook-secret";

pub async fn join_device(admin: &AdminClient, household: HouseholdId, directory: &Path) -> Device {
    let invite = admin.create_invite(household, "gisela", Role::Owner).await.unwrap();
    let options =
        Options { guard: Arc::new(MemoryGuard::default()), request_timeout: TIME_LIMIT, ..Options::default() };
    Device::join(directory, "device", &invite, options).await.unwrap()
}

/// Makes every node post to a receiver that reports each request id, and never answers `stalled`.
pub async fn start_receiver(cluster: &mut Cluster) -> mpsc::Receiver<String> {
    let (sender, requests) = mpsc::channel(16);
    let handle_request = async move |Json(body): Json<Value>| {
        let request_id = body["data"]["request_id"].as_str().unwrap();
        sender.send(request_id.to_owned()).await.unwrap();
        if request_id == "stalled" {
            std::future::pending::<()>().await;
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(handle_request))).into_future());
    configure_webhooks(cluster, &[("*", &url, None)]).await;
    requests
}

/// Restarts every node with a target for each kind, URL and CA certificate.
async fn configure_webhooks(cluster: &mut Cluster, targets: &[(&str, &str, Option<&str>)]) {
    configure_webhooks_with_window(cluster, targets, None).await;
}

async fn configure_webhooks_with_window(
    cluster: &mut Cluster,
    targets: &[(&str, &str, Option<&str>)],
    idempotency_window_s: Option<u64>,
) {
    let write_file = |name: &str, text: &str| {
        let path = cluster.get_path().join(name);
        std::fs::write(&path, text).map(|()| path).unwrap()
    };
    let secret_file = write_file("webhook-secret", &format!("whsec_{}", STANDARD.encode(WEBHOOK_SECRET)));
    let build_target = |&(kind, url, ca_pem): &(&str, &str, Option<&str>)| {
        let (url, secret_file) = (url.to_owned(), secret_file.clone());
        let ca_file = ca_pem.map(|pem| write_file(&format!("{kind}.pem"), pem));
        (kind.to_owned(), WebhookConfig { url, secret_file, idempotency_window_s, timeout_s: 600, ca_file })
    };
    let webhooks: BTreeMap<_, _> = targets.iter().map(build_target).collect();
    for node in 1..=3 {
        let path = cluster.processes.get_directory().get_config_path(node);
        Config { webhooks: webhooks.clone(), ..Config::load(&path).unwrap() }.save(&path).unwrap();
        cluster.processes.kill_node(node).unwrap();
        cluster.processes.start_node(node).unwrap();
    }
    cluster.processes.wait_until_healthy().await.unwrap();
}

/// Returns when every node has the setting.
async fn set_outbox_paused(cluster: &Cluster, is_paused: bool) {
    assert_eq!(
        cluster.run_command(if is_paused { "cluster pause-outbox" } else { "cluster resume-outbox" }).await.0,
        0
    );
    let sample = format!("outbox_paused {}", u8::from(is_paused));
    for node in 1..=3 {
        wait_until(&sample, async || {
            cluster.send_http_get(node, "/metrics", None).await.1.lines().any(|line| line.ends_with(&sample))
        })
        .await;
    }
}

async fn count_connection_failures(cluster: &Cluster) -> u64 {
    let mut total = 0;
    for node in 1..=3 {
        let metrics = cluster.send_http_get(node, "/metrics", None).await.1;
        let sample = metrics.lines().find_map(|line| line.strip_prefix("homestate_outbox_connection_failures_total "));
        total += sample.unwrap().parse::<u64>().unwrap();
    }
    total
}

/// Yields the connections whose TLS handshake succeeds.
struct TlsListener(TcpListener, TlsAcceptor);

impl axum::serve::Listener for TlsListener {
    type Io = tokio_rustls::server::TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            let (stream, address) = self.0.accept().await.unwrap();
            if let Ok(stream) = self.1.accept(stream).await {
                return (stream, address);
            }
        }
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

/// Serves `router` on loopback with a certificate for `host_name`, and returns its URL.
async fn serve_https(authority: &CertificateAuthority, host_name: &str, router: Router) -> String {
    let credentials = authority.issue_node_credentials(1, &[host_name.to_owned()]).unwrap();
    let private_key = STANDARD.decode(json!(credentials.private_key).as_str().unwrap()).unwrap().try_into().unwrap();
    #[expect(deprecated, reason = "ring is the only provider that builds without cmake")]
    let config = rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder.with_no_client_auth().with_single_cert(vec![credentials.certificate.into()], private_key)
        });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(TlsListener(listener, Arc::new(config.unwrap()).into()), router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn https_webhook_is_signed_and_reaches_only_a_receiver_with_a_trusted_certificate() {
    let (sender, mut requests) = mpsc::unbounded_channel();
    let handle_request = async move |headers: HeaderMap, body: String| {
        sender.send((headers, body)).unwrap();
        Json(json!({ "outcome": "succeeded", "result": { "seat": 4 } }))
    };
    let router = Router::new().route("/", post(handle_request));
    let [authority, other_authority] = [(); 2].map(|()| CertificateAuthority::generate().unwrap());
    let url = serve_https(&authority, "127.0.0.1", router.clone()).await;
    let misnamed_url = serve_https(&authority, "other.invalid", router).await;
    let targets = [
        ("public_roots", &*url, None),
        ("other_authority", &url, Some(other_authority.certificate_pem())),
        ("other_name", &misnamed_url, Some(authority.certificate_pem())),
        ("trusted", &url, Some(authority.certificate_pem())),
    ];
    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    configure_webhooks(&mut cluster, &targets).await;
    let device = join_device(&cluster.admin, cluster.create_household().await, directory.path()).await;
    device.start_background_sync();
    for (kind, _, _) in targets {
        device.put("rule", kind).unwrap();
        let action = Action { reads: vec![device.get("rule").unwrap().token], ..Action::new(kind, kind) };
        let failure_count = count_connection_failures(&cluster).await;
        device.submit_action(Action { executor: Executor::Cloud, ..action }).unwrap();
        if kind != "trusted" {
            // A failed handshake sends nothing, so the effect is retried until its recheck fails.
            wait_until(kind, async || count_connection_failures(&cluster).await > failure_count).await;
            device.put("rule", "changed").unwrap();
        }
        wait_until(kind, async || device.get_action_status(kind).unwrap().outcome.is_some()).await;
        let status = device.get_action_status(kind).unwrap();
        let expected = match kind {
            "trusted" => (Outcome::Succeeded, Some(json!({ "seat": 4 }).into())),
            _ => (Outcome::NotRun, None),
        };
        assert_eq!((status.outcome.unwrap(), status.result), expected, "{kind}");
    }

    let (headers, body) = requests.recv().await.unwrap();
    assert!(requests.is_empty() && body.contains(r#""request_id":"trusted""#), "{body}");
    let [id, timestamp, signature] =
        ["webhook-id", "webhook-timestamp", "webhook-signature"].map(|name| headers[name].to_str().unwrap());
    let (key, message) = (hmac::Key::new(hmac::HMAC_SHA256, WEBHOOK_SECRET), format!("{id}.{timestamp}.{body}"));
    assert_eq!(signature, format!("v1,{}", STANDARD.encode(hmac::sign(&key, message.as_bytes()))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn webhook_is_sent_at_most_once_across_a_leader_crash_and_a_pause() {
    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let mut requests = start_receiver(&mut cluster).await;
    let household = cluster.create_household().await;
    let device = join_device(&cluster.admin, household, directory.path()).await;
    let submit_action = async |request_id| {
        let action = Action { executor: Executor::Cloud, ..Action::new(request_id, "book") };
        assert_eq!(device.run_action(action, TIME_LIMIT).await.unwrap().state, ActionState::Committed);
    };
    let wait_for_outcome = async |request_id, outcome| {
        wait_until(request_id, async || {
            device.sync().await.unwrap();
            device.get_action_status(request_id).unwrap().outcome == Some(outcome)
        })
        .await;
    };

    submit_action("stalled").await;
    assert_eq!(requests.recv().await.unwrap(), "stalled");
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    cluster.processes.kill_node(leader).unwrap();
    wait_for_outcome("stalled", Outcome::Unknown).await;
    cluster.processes.start_node(leader).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();

    set_outbox_paused(&cluster, true).await;
    submit_action("paused").await;
    assert!(requests.is_empty());
    set_outbox_paused(&cluster, false).await;
    assert_eq!(requests.recv().await.unwrap(), "paused");
    wait_for_outcome("paused", Outcome::Succeeded).await;
    assert!(requests.is_empty());
}

/// Returns the node that has an established TCP connection to `port`.
async fn find_connected_node(cluster: &Cluster, port: u16) -> NodeId {
    let mut connected_node = None;
    wait_until("a node is connected to the receiver", async || {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        // Columns 2, 3 and 9 are the remote address, the state and the inode. State 01 is `TCP_ESTABLISHED`.
        let rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        let connections = rows.filter(|row| row[2].ends_with(&format!(":{port:04X}")) && row[3] == "01");
        let sockets: Vec<_> = connections.map(|row| PathBuf::from(format!("socket:[{}]", row[9]))).collect();
        connected_node = (1..=3).find(|&node| {
            let descriptors = std::fs::read_dir(format!("/proc/{}/fd", cluster.get_pid(node))).unwrap();
            descriptors.flatten().any(|entry| entry.path().read_link().is_ok_and(|target| sockets.contains(&target)))
        });
        connected_node.is_some()
    })
    .await;
    connected_node.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn terminated_leader_records_the_outcome_of_its_running_webhook() {
    // Under load, the leadership can move between the start of the webhook and the signal.
    for _ in 0..10 {
        if check_drain_of_webhook_sender().await {
            return;
        }
    }
    panic!("the node that sent the webhook was not the leader in any of 10 clusters");
}

/// Terminates a node while its webhook runs, and asserts that it records the outcome. Returns whether it was the leader.
async fn check_drain_of_webhook_sender() -> bool {
    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let (sender, mut requests) = mpsc::unbounded_channel();
    let handle_request = async move || {
        let (responder, response) = tokio::sync::oneshot::channel::<()>();
        sender.send(responder).unwrap();
        response.await.unwrap();
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let url = format!("http://{address}/");
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(handle_request))).into_future());
    configure_webhooks(&mut cluster, &[("*", &url, None)]).await;
    let household = cluster.create_household().await;
    let device = join_device(&cluster.admin, household, directory.path()).await;
    device.start_background_sync();
    device.submit_action(Action { executor: Executor::Cloud, ..Action::new("trip", "book") }).unwrap();
    let responder = requests.recv().await.unwrap();

    let sending_node = find_connected_node(&cluster, address.port()).await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    cluster.processes.signal_node(sending_node, libc::SIGTERM).unwrap();
    let log_path = cluster.processes.get_directory().get_node_directory(sending_node).join("node.log");
    let has_logged = |text: &str| std::fs::read_to_string(&log_path).unwrap().contains(text);
    wait_until("the drain", async || has_logged("running webhooks")).await;
    device.sync().await.unwrap();
    assert!(!has_logged("handing over leadership"));
    responder.send(()).unwrap();
    wait_until("the exit", async || has_logged("the node has stopped")).await;
    wait_until("the outcome", async || device.get_action_status("trip").unwrap().outcome == Some(Outcome::Succeeded))
        .await;
    assert!(requests.is_empty());
    sending_node == leader
}

/// Returns when `node` leads every shard.
async fn move_leaders(cluster: &Cluster, node: NodeId) {
    let command = format!("cluster prefer-leaders --zone {}", cluster.get_node(node).zone);
    assert_eq!(cluster.run_command(&command).await.0, 0);
    wait_until("the leaders have moved", async || {
        let status = cluster.admin.get_cluster_status().await.unwrap();
        status.nodes.iter().map(|node| node.leader_count).eq((1..=3).map(|id| if id == node { 6 } else { 0 }))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_leader_forwards_a_retry_after_to_its_successor() {
    const RETRY_AFTER_S: u64 = 20;
    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let (sender, mut requests) = mpsc::unbounded_channel();
    let handle_request = async move || {
        let (responder, status) = tokio::sync::oneshot::channel::<StatusCode>();
        sender.send(responder).unwrap();
        (status.await.unwrap(), [("retry-after", RETRY_AFTER_S.to_string())])
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(handle_request))).into_future());
    configure_webhooks_with_window(&mut cluster, &[("*", &url, None)], Some(3600)).await;
    let device = join_device(&cluster.admin, cluster.create_household().await, directory.path()).await;
    move_leaders(&cluster, 1).await;
    device.start_background_sync();
    device.submit_action(Action { executor: Executor::Cloud, ..Action::new("trip", "book") }).unwrap();
    let responder = requests.recv().await.unwrap();

    // The pause keeps the successor from repeating the request before the response, however slow the test is.
    set_outbox_paused(&cluster, true).await;
    move_leaders(&cluster, 2).await;
    let responded_at = Instant::now();
    responder.send(StatusCode::TOO_MANY_REQUESTS).unwrap();
    // A node stops only after its attempts have ended.
    cluster.processes.signal_node(1, libc::SIGTERM).unwrap();
    let log_path = cluster.processes.get_directory().get_node_directory(1).join("node.log");
    wait_until("the exit", async || std::fs::read_to_string(&log_path).unwrap().contains("the node has stopped")).await;
    wait_until("the outbox is resumed", async || cluster.run_command("cluster resume-outbox").await.0 == 0).await;

    let responder = tokio::time::timeout(TIME_LIMIT, requests.recv()).await.unwrap().unwrap();
    // The delay is in cluster time, which differs from this clock by milliseconds.
    let delay_s = responded_at.elapsed().as_secs_f64().round() as u64;
    assert!(delay_s >= RETRY_AFTER_S, "the retry came after {delay_s} s");
    responder.send(StatusCode::OK).unwrap();
    wait_until("the outcome", async || device.get_action_status("trip").unwrap().outcome == Some(Outcome::Succeeded))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn handler_that_panics_leaves_the_outcome_unknown_and_the_device_working() {
    let (cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let device = join_device(&cluster.admin, cluster.create_household().await, directory.path()).await;
    device.set_effect_handler(Arc::new(|effect: Effect| async move {
        assert_ne!(effect.request_id, "panics");
        EffectResult::from(Outcome::Succeeded)
    }));
    let build_action = |request_id| Action { executor: Executor::Device, ..Action::new(request_id, "book") };
    assert_eq!(device.run_action(build_action("panics"), TIME_LIMIT).await.unwrap().outcome, Some(Outcome::Unknown));

    let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
    assert_eq!(device.submit_action(Action { writes, ..build_action("held") }).unwrap().state, ActionState::Held);
    device.start_background_sync();
    assert_eq!(device.wait_for_decision("held").await.unwrap().state, ActionState::Committed);
    assert!(!device.get("trip/17").unwrap().item.is_absent());
    device.run_effects().await;
    assert_eq!(device.get_action_status("held").unwrap().outcome, Some(Outcome::Succeeded));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_leader_without_a_webhook_target_ends_a_pending_effect() {
    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let household = cluster.create_household().await;
    let device = join_device(&cluster.admin, household, directory.path()).await;
    set_outbox_paused(&cluster, true).await;
    let action = Action { executor: Executor::Cloud, ..Action::new("trip", "book") };
    assert_eq!(device.run_action(action, TIME_LIMIT).await.unwrap().state, ActionState::Committed);
    set_outbox_paused(&cluster, false).await;
    cluster.processes.kill_node(cluster.find_leader_and_follower(household).await.0).unwrap();
    device.start_background_sync();
    wait_until("the outcome", async || device.get_action_status("trip").unwrap().outcome == Some(Outcome::NotRun))
        .await;
}
