//! No HTTP client takes all of a node's connections, descriptors or memory.

use base64::{Engine, prelude::BASE64_STANDARD};
use homestate_server::admin::{ExportHousehold, HouseholdExport, Method};

use super::*;

const MAX_CONNECTION_COUNT: usize = 16;

async fn start_cluster() -> Cluster {
    Cluster::start_with(|options| {
        (options.shard_count, options.admission.max_http_connection_count) = (Some(1), MAX_CONNECTION_COUNT);
    })
    .await
}

async fn assert_short_requests_succeed(service: Service<'_>) {
    let (status, _) = timeout(TIMEOUT, service.cluster.send_http_get(service.node, "/livez", None)).await.unwrap();
    let action = json!({ "action": { "request_id": "trip", "kind": "book" } });
    assert_eq!((status, &service.call("action/submit", action).await["state"]), (200, &json!("committed")));
}

/// Returns the streams that the node has opened before its first refusal.
async fn open_streams(service: Service<'_>) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    loop {
        let mut stream = service.send_request("GET", "changes/stream", "").await;
        match read_status(&mut stream).await {
            200 => streams.push(stream),
            503 => return streams,
            status => panic!("unexpected status {status}"),
        }
    }
}

#[tokio::test]
async fn streams_get_a_share_by_household_and_leave_a_reserve() {
    let (cluster, mut streams) = (start_cluster().await, Vec::new());
    for expected_count in [6, 3, 2, 1, 0] {
        let service = Service { node: 1, ..Service::create(&cluster).await };
        streams.push(open_streams(service).await);
        assert_eq!(streams.last().unwrap().len(), expected_count);
        assert_short_requests_succeed(service).await;
    }
    let service = Service { node: 1, ..Service::create(&cluster).await };
    drop(streams);
    wait_until("the closed streams are released", async || open_streams(service).await.len() == 6).await;
}

#[tokio::test]
async fn idle_connections_and_long_requests_keep_no_short_request_out() {
    let cluster = start_cluster().await;
    let (waiting_service, service) = (Service::create(&cluster).await, Service::create(&cluster).await);
    let mut connections = Vec::new();
    for _ in 0..2 * MAX_CONNECTION_COUNT {
        connections.push(TcpStream::connect(&cluster.get_node(service.node).http_address).await.unwrap());
    }
    assert_short_requests_succeed(service).await;
    for index in 0..2 * MAX_CONNECTION_COUNT {
        let action = json!({ "request_id": index.to_string(), "kind": "book", "depends_on": ["missing"] });
        let body = json!({ "action": action, "timeout_s": 600 }).to_string();
        connections.push(waiting_service.send_request("POST", "action/submit", &body).await);
    }
    assert_short_requests_succeed(service).await;
}

#[tokio::test]
async fn forwarded_requests_take_no_descriptor_each() {
    const STREAM_COUNT: usize = 200;
    let cluster = Cluster::start().await;
    let leader = Service::create(&cluster).await;
    let count_descriptors = || fs::read_dir(format!("/proc/{}/fd", cluster.get_pid(leader.node))).unwrap().count();
    let (follower, initial_count) = (Service { node: leader.node % 3 + 1, ..leader }, count_descriptors());
    let mut streams = Vec::new();
    wait_until("every stream is open", async || {
        for _ in streams.len()..STREAM_COUNT {
            let mut stream = follower.send_request("GET", "changes/stream", "").await;
            streams.extend((read_status(&mut stream).await == 200).then_some(stream));
        }
        streams.len() == STREAM_COUNT
    })
    .await;
    let count = count_descriptors();
    assert!(count < initial_count + STREAM_COUNT / 4, "{initial_count} descriptors became {count}");
}

#[tokio::test]
async fn pages_of_actions_end_at_their_size_and_omit_none() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    // The order of the stored records differs from that of the pages.
    let request_ids = Vec::from_iter((0..600).map(|index| (index * 7 % 600).to_string()));
    for (index, ids) in request_ids.chunks(100).enumerate() {
        let actions = Vec::from_iter(ids.iter().map(|id| json!({ "request_id": id, "kind": "search" })));
        service
            .call("action/submit-group", json!({ "group": { "group_id": index.to_string(), "actions": actions } }))
            .await;
        let report_outcome = |(index, id)| {
            let report =
                json!({ "outcome": "succeeded", "result": "x".repeat(if index % 10 == 0 { 1 } else { 16_000 }) });
            service.call("action/report", json!({ "request_id": id, "report": report }))
        };
        join_all(ids.iter().enumerate().map(report_outcome)).await;
    }
    let (mut listed_ids, mut next_page) = (Vec::new(), Value::Null);
    while listed_ids.is_empty() || !next_page.is_null() {
        let page = service.call("action/list", json!({ "limit": 10_000, "page": next_page })).await;
        assert!(page.to_string().len() < 5 << 20);
        listed_ids.extend(page["actions"].as_array().unwrap().iter().map(|action| action["request_id"].clone()));
        next_page = page["next_page"].clone();
    }
    assert_eq!(listed_ids.len(), request_ids.len());
    assert!(request_ids.iter().all(|id| listed_ids.contains(&json!(id))));
}

#[tokio::test]
async fn oversized_list_is_refused_before_it_is_parsed_whole() {
    let cluster = Cluster::start().await;
    let service = Service::create(&cluster).await;
    let repeat_entry = |entry: &str| vec![entry; (30 << 20) / (entry.len() + 1)].join(",");
    let initial_mib = service.read_peak_mib();
    for (operation, body) in [
        ("write", format!(r#"{{"writes":[{}]}}"#, repeat_entry(r#"{"key":"k"}"#))),
        (
            "action/submit-group",
            format!(
                r#"{{"group":{{"group_id":"g","actions":[{}]}}}}"#,
                repeat_entry(r#"{"request_id":"r","kind":"k"}"#)
            ),
        ),
        (
            "action/submit",
            format!(r#"{{"action":{{"request_id":"r","kind":"k","depends_on":[{}]}}}}"#, repeat_entry(r#""r""#)),
        ),
    ] {
        let (status, text) = read_response(service.send_request("POST", operation, &body).await).await;
        let growth_mib = service.read_peak_mib().saturating_sub(initial_mib);
        assert!(
            status == 400 && text.contains("exceeds its limit") && growth_mib < 384,
            "{text} after {growth_mib} MiB"
        );
    }
}

#[tokio::test]
async fn export_loads_a_conflict_one_value_at_a_time() {
    const VERSION_COUNT: usize = 400;
    let mut cluster = Cluster::start_with(|options| options.nodes.truncate(1)).await;
    let (service, location) = (Service::create(&cluster).await, tempfile::tempdir().unwrap());
    let (household, token) = (service.household, service.call("get", json!({ "key": "photo" })).await["token"].clone());
    let value = BASE64_STANDARD.encode(Vec::from_iter(rand::random_iter::<u8>().take(1_000_000)));
    for _ in 0..VERSION_COUNT {
        service.call("put", json!({ "key": "photo", "value_base64": value, "replaces": token })).await;
    }
    service.call("put", json!({ "key": "rule", "value": "closed" })).await;
    assert_eq!(cluster.run_command(&format!("cluster backup --location {}", location.path().display())).await.0, 0);
    cluster.processes.kill_node(1).unwrap();
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();

    let path = format!("/v1/admin/households/{household}/export");
    let request = ExportHousehold { time_ms: jiff::Timestamp::now().as_millisecond() as u64, ..Default::default() };
    let mut export = HouseholdExport::default();
    std::fs::write(format!("/proc/{}/clear_refs", cluster.get_pid(1)), "5").unwrap();
    let initial_mib = cluster.read_peak_mib(1);
    wait_until("the export is done", async || {
        export = cluster.admin.call(Method::POST, &path, &request).await.unwrap_or_default();
        export.done
    })
    .await;
    let growth_mib = cluster.read_peak_mib(1).saturating_sub(initial_mib);
    // Less than one copy of the values. The buffers of the replay take 100 to 250 MiB at any size.
    assert!(growth_mib < 380, "{growth_mib} MiB");
    assert_eq!(Vec::from_iter(export.items.iter().map(|item| item.versions.len())), [VERSION_COUNT, 1]);
    assert!(export.items[0].versions.iter().all(|version| version.value_base64.as_ref() == Some(&value)));

    let digest = cluster.admin.get_replica_digest(1, household).await.unwrap().unwrap();
    let versions = &digest.items.iter().find(|item| item.key == "photo").unwrap().versions;
    assert_eq!(versions.len(), VERSION_COUNT);
    assert!(versions.iter().all(|version| version.value.as_ref().is_some_and(|value| value.byte_count == 1_000_000)));
}
