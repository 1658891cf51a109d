//! The cloud service's reads: their consistency, and the threads and the memory that they take.

mod limits;

use std::{fs, path::PathBuf, time::Duration};

use futures::future::join_all;
use homestate_core::{
    ActorId, HouseholdId, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    wire::{Message, Writes},
};
use homestate_server::{NodeId, launcher::ClusterOptions};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    effects::join_device,
    fixture::{Cluster, wait_until},
};

/// Only ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(90);

/// One household's API on one node.
#[derive(Clone, Copy)]
struct Service<'a> {
    cluster: &'a Cluster,
    node: NodeId,
    household: HouseholdId,
}

impl<'a> Service<'a> {
    /// Creates a household, and uses its leader.
    async fn create(cluster: &'a Cluster) -> Self {
        let household = cluster.create_household().await;
        Self { cluster, node: cluster.inspect_household(household).await.leader, household }
    }

    async fn send_request(&self, method: &str, operation: &str, body: &str) -> TcpStream {
        let token = self.cluster.processes.get_directory().read_service_token().unwrap();
        let mut stream = TcpStream::connect(&self.cluster.get_node(self.node).http_address).await.unwrap();
        let request = format!(
            "{method} /v1/households/{}/{operation} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\
             Authorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{body}",
            self.household,
            body.len()
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    /// Repeats the request while its status is 503.
    async fn call(&self, operation: &str, body: Value) -> Value {
        let mut response = (0, String::new());
        wait_until("the node is available", async || {
            response = read_response(self.send_request("POST", operation, &body.to_string()).await).await;
            response.0 != 503
        })
        .await;
        assert_eq!(response.0, 200, "{}", response.1);
        serde_json::from_str(&response.1).unwrap()
    }

    /// Creates a household in the same shard, whose next read blocks until a writer opens the FIFO.
    async fn create_blocked_household(self) -> (Self, BlockedLog) {
        let household = self.cluster.create_household().await;
        self.cluster.connect(self.node, household, 1).await.put("key", "stored value").await.unwrap();
        let data_directory = self.cluster.processes.get_directory().get_data_directory(self.node);
        let list_paths = |directory| fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let find_log = || {
            list_paths(data_directory.join("storage/households"))
                .flat_map(list_paths)
                .find(|path| fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains("stored value")))
        };
        let is_committed = || {
            let catalog = fs::read(data_directory.join("storage/catalog")).unwrap();
            catalog.windows(8).any(|window| window == household.suffix.to_le_bytes())
        };
        wait_until("the value is in a file", async || find_log().is_some() && is_committed()).await;
        let (path, fifo_path) = (find_log().unwrap(), data_directory.join("fifo"));
        assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
        fs::hard_link(&fifo_path, fifo_path.with_extension("link")).unwrap();
        let original_path = data_directory.join("original");
        fs::hard_link(&path, &original_path).unwrap();
        fs::rename(fifo_path.with_extension("link"), &path).unwrap();
        (Self { household, ..self }, BlockedLog { path, fifo_path, original_path })
    }

    fn read_peak_mib(&self) -> u64 {
        self.cluster.read_peak_mib(self.node)
    }

    /// Returns whether a thread that serves requests is blocked in the `open` of a file.
    fn has_blocked_read(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.cluster.get_pid(self.node))).unwrap();
        threads.flatten().any(|thread| {
            let read_entry = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            read_entry("comm") == "worker\n" && read_entry("syscall").starts_with(&format!("{} ", libc::SYS_openat))
        })
    }
}

/// A household's log at `path`, which a link to `fifo_path` has replaced.
struct BlockedLog {
    path: PathBuf,
    fifo_path: PathBuf,
    original_path: PathBuf,
}

/// Returns the status code and the body.
async fn read_response(mut stream: TcpStream) -> (u16, String) {
    let mut response = String::new();
    timeout(TIMEOUT, stream.read_to_string(&mut response)).await.expect("the response ends").unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    let is_chunked = head.contains("transfer-encoding: chunked");
    assert!(!is_chunked || body.ends_with("\r\n0\r\n\r\n"), "the body is incomplete");
    (head[9..12].parse().unwrap(), if is_chunked { join_chunks(body) } else { body.to_owned() })
}

/// Neither JSON nor an event has a carriage return.
fn join_chunks(body: &str) -> String {
    body.split("\r\n").skip(1).step_by(2).collect()
}

/// Leaves the body unread.
async fn read_status(stream: &mut TcpStream) -> u16 {
    let mut start = [0; 12];
    timeout(TIMEOUT, stream.read_exact(&mut start)).await.expect("the response begins").unwrap();
    String::from_utf8_lossy(&start[9..]).parse().unwrap()
}

#[tokio::test]
async fn page_of_a_list_shows_whole_transactions() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    let write_all = async |round: u32| {
        let writes = (0..200).map(|index| json!({ "key": format!("rule/{index:03}"), "value": round.to_string() }));
        service.call("write", json!({ "writes": Vec::from_iter(writes), "request_id": round.to_string() })).await;
    };
    write_all(0).await;
    let check_pages = join_all((0..4).map(async |_| {
        loop {
            let page = service.call("list", json!({})).await;
            let values: Vec<_> = (0..200).map(|index| &page["items"][index]["versions"][0]["value"]).collect();
            assert!(values.iter().all(|value| value.is_string() && *value == values[0]), "{values:?}");
        }
    }));
    tokio::select! {
        _ = check_pages => {}
        () = async { for round in 1..60 { write_all(round).await } } => {}
    }
}

#[tokio::test]
async fn page_of_a_list_ends_after_4_mib_of_values() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    let writes = (0..64).map(|index| json!({ "key": format!("{index:02}"), "value": "x".repeat(120_000) }));
    service.call("write", json!({ "writes": Vec::from_iter(writes), "request_id": "1" })).await;
    let first = service.call("list", json!({})).await;
    let second = service.call("list", json!({ "page": first["next_page"] })).await;
    assert_eq!([first, second].map(|page| page["items"].as_array().unwrap().len()), [35, 29]);
}

#[tokio::test]
async fn forwarded_stream_ends_when_its_paused_leader_is_replaced() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    let mut stream = Service { node: service.node % 3 + 1, ..service }.send_request("GET", "changes/stream", "").await;
    assert_eq!(read_status(&mut stream).await, 200);
    cluster.processes.signal_node(cluster.inspect_household(service.household).await.leader, libc::SIGSTOP).unwrap();
    let has_ended = timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(has_ended);
}

#[tokio::test]
async fn reads_that_wait_for_one_household_leave_threads_for_another() {
    let cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let other = Service::create(&cluster).await;
    let (blocked, _) = other.create_blocked_household().await;
    // Tokio has 512 threads for blocking work.
    for _ in 0..16 {
        let _streams = join_all((0..40).map(|_| blocked.send_request("GET", "get?key=key", ""))).await;
        sleep(Duration::from_millis(300)).await;
    }
    assert_eq!(other.call("list", json!({})).await["items"], json!([]));
}

#[tokio::test]
async fn reads_are_repeated_at_the_next_leader_when_their_replica_moves() {
    let cluster = Cluster::start_with(|options| {
        *options = ClusterOptions::for_loopback(4, None).unwrap();
        (options.shard_count, options.worker_thread_count) = (Some(1), Some(2));
    })
    .await;
    let other = Service::create(&cluster).await;
    let (blocked, log) = other.create_blocked_household().await;
    let move_replica = async {
        // Only the reads may block: the replica's removal waits for a snapshot that reads the same file.
        wait_until("a read is blocked", async || blocked.has_blocked_read()).await;
        fs::rename(log.original_path, log.path).unwrap();
        let (code, output) = cluster.run_command(&format!("cluster drain-node --node {}", blocked.node)).await;
        assert_eq!(code, 0, "{output}");
        // A digest that overlaps the replica's removal gets 503.
        let has_moved =
            async || matches!(cluster.admin.get_replica_digest(other.node, other.household).await, Ok(None));
        wait_until("the replica has moved", has_moved).await;
        fs::File::options().read(true).write(true).open(log.fifo_path).unwrap()
    };
    let (pages, _fifo) = tokio::join!(join_all((0..4).map(|_| blocked.call("list", json!({})))), move_replica);
    assert!(pages.iter().all(|page| page["items"][0]["key"] == "key"), "{pages:?}");
}

#[tokio::test]
async fn item_with_many_versions_is_read_whole_and_within_the_memory_budget() {
    let cluster = Cluster::start_with(|options| options.worker_thread_count = Some(16)).await;
    let service = Service::create(&cluster).await;
    let cursor = service.call("changes", json!({})).await["cursor"].clone();
    let token = service.call("get", json!({ "key": "key" })).await["token"].clone();
    for index in 0..48 {
        let (value, id) = (format!("{index:04}").repeat(250_000), index.to_string());
        service.call("put", json!({ "key": "key", "value": value, "replaces": token, "request_id": id })).await;
    }
    let read_peak_mib = || service.read_peak_mib();
    // What the puts leave in the allocator's arenas depends on the threads that ran them.
    let initial_mib = read_peak_mib();
    let mut streams = join_all((0..24).map(|_| service.send_request("GET", "get?key=key", ""))).await;
    let statuses = join_all(streams.iter_mut().map(read_status)).await;
    let peak_mib = read_peak_mib();
    assert!(statuses.contains(&200), "{statuses:?}");
    assert!(peak_mib < initial_mib + 256, "the reads raised the peak from {initial_mib} to {peak_mib} MiB");
    drop(streams);

    let count_versions = |item: &Value| item["versions"].as_array().unwrap().len();
    assert_eq!(count_versions(&service.call("get", json!({ "key": "key" })).await), 48);
    assert_eq!(count_versions(&service.call("list", json!({})).await["items"][0]), 48);
    assert_eq!(count_versions(&service.call("changes", json!({ "after": cursor })).await["items"][0]), 48);
}

#[tokio::test]
async fn item_larger_than_the_memory_budget_is_read_and_resolved_within_it() {
    const VERSION_COUNT: usize = 300;
    let cluster = Cluster::start().await;
    let leader = Service::create(&cluster).await;
    let follower = Service { node: leader.node % 3 + 1, ..leader };
    let cursor = leader.call("changes", json!({})).await["cursor"].clone();
    let token = leader.call("get", json!({ "key": "key" })).await["token"].clone();
    let build_value = |index: usize| format!("{index:04}").repeat(250_000) + "\"\n";
    let mut indexes = std::collections::HashMap::new();
    for index in 0..VERSION_COUNT {
        let put =
            json!({ "key": "key", "value": build_value(index), "replaces": token, "request_id": index.to_string() });
        indexes.insert(leader.call("put", put).await["version"].clone(), index);
    }
    leader
        .call("put", json!({ "key": "key", "value_base64": "/w==", "replaces": token, "request_id": "binary" }))
        .await;
    leader.call("delete", json!({ "key": "key", "replaces": token, "request_id": "delete" })).await;
    leader.call("put", json!({ "key": "later", "value": "small", "request_id": "later" })).await;
    let check_item = |item: &Value| {
        let versions = item["versions"].as_array().unwrap();
        let is_expected = |version: &&Value| match indexes.get(&version["version"]) {
            Some(index) => version["value"] == build_value(*index),
            None => version["value"].is_null() && (version["value_base64"] == "/w==" || version["deleted"] == true),
        };
        assert_eq!([versions.len(), versions.iter().filter(is_expected).count()], [VERSION_COUNT + 2; 2]);
    };

    let initial_mib = [leader, follower].map(|service| service.read_peak_mib());
    let item = follower.call("get", json!({ "key": "key" })).await;
    check_item(&item);
    let page = leader.call("list", json!({})).await;
    check_item(&page["items"][0]);
    assert_eq!(leader.call("list", json!({ "page": page["next_page"] })).await["items"][0]["key"], "later");
    drop(page);
    check_item(&leader.call("changes", json!({ "after": cursor })).await["items"][0]);
    let mut stream =
        leader.send_request("GET", &format!("changes/stream?after={}", cursor.as_str().unwrap()), "").await;
    let mut text = Vec::new();
    while !String::from_utf8_lossy(&text[text.len().saturating_sub(500)..]).contains(r#"{"has_more":false}"#) {
        assert!(timeout(TIMEOUT, stream.read_buf(&mut text)).await.unwrap().unwrap() > 0);
    }
    let events = join_chunks(String::from_utf8(text).unwrap().split_once("\r\n\r\n").unwrap().1);
    let data = events.strip_prefix("event: item\ndata: ").unwrap().split_once("\n\nevent: checkpoint\n").unwrap().0;
    check_item(&serde_json::from_str(data).unwrap());

    let writes = json!([{ "key": "key", "value": "resolved" }]);
    let action = json!({ "request_id": "1", "kind": "book", "reads": [item["token"]], "writes": writes });
    assert_eq!(leader.call("action/submit", json!({ "action": action })).await["state"], "refused");
    leader
        .call("put", json!({ "key": "key", "value": "resolved", "replaces": item["token"], "request_id": "last" }))
        .await;
    assert_eq!(leader.call("get", json!({ "key": "key" })).await["conflict"], false);
    for (service, initial_mib) in [leader, follower].into_iter().zip(initial_mib) {
        let peak_mib = service.read_peak_mib();
        assert!(peak_mib < initial_mib + 256, "the requests raised the peak from {initial_mib} to {peak_mib} MiB");
    }
}

#[tokio::test]
async fn unread_responses_with_deferred_values_leave_memory_for_a_list() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    let cursor = service.call("changes", json!({})).await["cursor"].as_str().unwrap().to_owned();
    let token = service.call("get", json!({ "key": "key" })).await["token"].clone();
    // The socket buffers cannot take a whole response.
    for index in 0..24 {
        let (value, id) = (format!("{index:04}").repeat(250_000), index.to_string());
        service.call("put", json!({ "key": "key", "value": value, "replaces": token, "request_id": id })).await;
    }
    let mut unread_streams = Vec::new();
    for path in ["get?key=key", "list", &format!("changes?after={cursor}"), &format!("changes/stream?after={cursor}")] {
        for _ in 0..3 {
            let mut stream = service.send_request("GET", path, "").await;
            assert_eq!(read_status(&mut stream).await, 200, "{path}");
            unread_streams.push(stream);
        }
        let (status, body) = read_response(service.send_request("GET", "list?prefix=rule/", "").await).await;
        assert_eq!(status, 200, "a list beside {path}: {body}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_actions_wait_for_their_decisions_without_memory() {
    let (cluster, root) =
        (Cluster::start_with(|options| options.shard_count = Some(1)).await, tempfile::tempdir().unwrap());
    let other = Service::create(&cluster).await;
    let (nodes, mut submissions) = ([other.node, other.node % 3 + 1], Vec::new());
    for (index, node) in nodes.repeat(2).into_iter().enumerate() {
        let service = Service { node, ..Service::create(&cluster).await };
        let invite = cluster.admin.create_invite(service.household, "gisela", homestate::Role::Owner).await.unwrap();
        let guard = std::sync::Arc::new(homestate::action::MemoryGuard::default());
        let options = homestate::Options { guard, request_timeout: TIMEOUT, ..Default::default() };
        let path = root.path().join(index.to_string());
        let phone = homestate::Device::join(path, "phone", &invite, options).await.unwrap().get_device_id();
        let action = json!({ "request_id": "1", "kind": "send_mail", "fresh_from": [phone] });
        // This body reserves half of the budget.
        let body = json!({ "action": action, "timeout_s": 3600 }).to_string() + &" ".repeat(32 << 20);
        submissions.push((service, service.send_request("POST", "action/submit", &body).await));
        wait_until("the action is held", async || {
            read_response(service.send_request("GET", "action/status?request_id=1", "").await).await.0 == 200
        })
        .await;
    }
    for node in nodes {
        Service { node, ..other }.call("list", json!({})).await;
    }
    for (service, stream) in submissions {
        let expected = service.call("action/cancel", json!({ "request_id": "1" })).await;
        let actual: Value = serde_json::from_str(&read_response(stream).await.1).unwrap();
        assert_eq!((&actual["state"], &actual["reason"]), (&expected["state"], &json!("cancelled")));
    }
}

#[tokio::test]
async fn a_large_scheduled_action_does_not_wait_for_its_timeout() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    let not_before =
        homestate_core::contract::Timestamp(homestate::Clock::get_wall_time_ms(&homestate::SystemClock) + 86_400_000);
    let action = json!({ "request_id": "1", "kind": "send_mail", "not_before": not_before });
    let body = json!({ "action": action, "timeout_s": 3600 }).to_string() + &" ".repeat(1 << 20);
    let response = read_response(service.send_request("POST", "action/submit", &body).await);
    let (_, text) = tokio::time::timeout(TIMEOUT, response).await.unwrap();
    assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["reason"], "scheduled");
}

/// Gives `key` the value `first`, and 200 concurrent values of 1 MB. Returns the result of a `get` between them.
async fn create_large_conflict(service: Service<'_>) -> Value {
    let token = service.call("get", json!({ "key": "key" })).await["token"].clone();
    service.cluster.connect(service.node, service.household, 1).await.put("key", "first").await.unwrap();
    let item = service.call("get", json!({ "key": "key" })).await;
    for index in 0..200 {
        let (value, id) = (format!("{index:04}").repeat(250_000), index.to_string());
        service.call("put", json!({ "key": "key", "value": value, "replaces": token, "request_id": id })).await;
    }
    item
}

#[tokio::test]
async fn write_at_the_quota_does_not_load_a_large_conflict() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    create_large_conflict(service).await;
    let command = format!("household quota --household {} --set 2000000", service.household);
    assert_eq!(cluster.run_command(&command).await.0, 0);
    let initial_mib = service.read_peak_mib();
    // It replaces the service's own versions.
    service.call("put", json!({ "key": "key", "value": "x".repeat(100_000), "request_id": "last" })).await;
    let added_mib = service.read_peak_mib().saturating_sub(initial_mib);
    assert!(added_mib < 100, "the write raised the peak by {added_mib} MiB");
}

#[tokio::test]
async fn marker_copies_one_value_of_a_large_conflict_without_loading_the_others() {
    let (cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let service = Service::create(&cluster).await;
    let device = join_device(&cluster.admin, service.household, directory.path()).await.get_device_id();
    let item = create_large_conflict(service).await;
    let command = format!("household remove-device {device} --household {}", service.household);
    assert_eq!(cluster.run_command(&command).await.0, 0);
    let header = WriteHeader {
        version: Version { actor: ActorId(7), sequence: 1 },
        device,
        operation: Operation::Delete,
        key: "key",
        supersedes: vec![serde_json::from_value(item["versions"][0]["version"].clone()).unwrap()].into(),
        read_position: 0,
        timestamp_ms: 0,
        ends_transaction: true,
    };
    let mut builder = BatchBuilder::default();
    builder.push(&header, &[]);
    let initial_mib = service.read_peak_mib();
    let mut relay = cluster.connect(service.node, service.household, 1).await;
    relay.framed.queue(&Message::Writes(Writes { cursor: Default::default(), batch: builder.finish() })).unwrap();
    relay.put("later", "value").await.unwrap();
    let added_mib = service.read_peak_mib().saturating_sub(initial_mib);
    assert!(added_mib < 100, "the upload raised the peak by {added_mib} MiB");

    service.call("delete", json!({ "key": "key", "request_id": "last" })).await;
    let versions = service.call("get", json!({ "key": "key" })).await["versions"].take();
    let puts = Vec::from_iter(versions.as_array().unwrap().iter().filter(|live| live["deleted"] != true));
    let is_copy = |live: &Value| live["value"] == "first" && live["version"] != item["versions"][0]["version"];
    assert!(matches!(puts[..], [live] if is_copy(live)), "{versions}");
}
