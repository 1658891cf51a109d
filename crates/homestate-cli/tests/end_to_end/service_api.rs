//! The cloud service's HTTP API, through leaders and followers.

use serde_json::{Value, json};

use crate::{
    http::{self, HttpClient},
    support::*,
};

pub fn build_client(fixture: &Fixture, node_index: usize, household: &str) -> HttpClient {
    let directory = fixture.cluster.get_directory();
    let base_url = format!("http://{}/v1/households/{household}", directory.get_nodes()[node_index].http_address);
    HttpClient::new(base_url, &directory.read_service_token().unwrap())
}

#[test]
fn every_node_serves_the_same_api_as_the_daemon() {
    let fixture = Fixture::start();
    for node_index in 0..3 {
        let client = build_client(&fixture, node_index, &fixture.create_household());
        http::check_paged_list(&client);
        http::check_change_stream(&client);
        http::check_errors(&client);
        assert_eq!(client.fetch("POST", "policy/set", json!({ "policy": {} })).0, 404);
        let unknown = build_client(&fixture, node_index, "0-0000000000000001");
        assert_eq!(unknown.fetch("GET", "get?key=a", Value::Null).0, 404);
        assert_eq!(unknown.fetch("POST", "put", json!({ "key": "a", "value": "b" })).0, 404);
    }
}

#[test]
fn retried_write_is_stored_once_by_any_node_and_by_the_daemon() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let daemon = phone.start_daemon(&["--offline"]);
    let base_url = format!("http://{}/v1", daemon.get_field("http_address"));
    let build_daemon_client =
        |_| HttpClient::new(base_url.clone(), daemon.get_field("token")).with_header("homestate-session", "app");
    let build_node_client = |index| build_client(&fixture, index, &fixture.household);
    for clients in [[0, 1].map(build_node_client), [0, 1].map(build_daemon_client)] {
        let get_seat = || clients[0].post("get", json!({ "key": "seat" }));
        let mut put = json!({ "key": "seat", "value": "aisle", "replaces": get_seat()["token"], "request_id": "w1" });
        let written = clients[0].post("put", put.clone());
        let later = clients[0].post("put", json!({ "key": "seat", "value": "window" }));
        assert_eq!(clients[1].post("put", put.clone()), written);
        put["value"] = "middle".into();
        assert_eq!(clients[1].fetch("POST", "put", put).0, 400);
        let seat = get_seat();
        assert_eq!((&seat["conflict"], &seat["versions"][0]["version"]), (&json!(false), &later["version"]));
    }
}

#[test]
fn service_shares_state_and_the_gate_with_devices() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    let client = build_client(&fixture, 0, &fixture.household);
    let plan_booking = |request_id| {
        let mut action = build_booking(request_id);
        action["executor"] = "none".into();
        action["reads"] = json!([client.post("list", json!({ "prefix": "rule/" }))["token"]]);
        json!({ "action": action })
    };
    let stale = plan_booking("stale");
    client.post("put", json!({ "key": "seat", "value": "aisle" }));
    phone.call(&["put", "seat", "window"]);
    phone.call(&["put", "rule/no-red-eye", "true"]);
    phone.call(&["sync"]);
    for operation in ["action/explain", "action/submit"] {
        assert_eq!(client.post(operation, stale.clone())["changed_keys"], json!(["rule/no-red-eye"]));
    }
    let current = plan_booking("current");
    assert_ne!(client.post("action/explain", current.clone())["state"], "refused");
    for _ in 0..2 {
        assert_eq!(client.post("action/submit", current.clone())["state"], "committed");
    }
    client.post("action/refund", json!({ "request_id": "current", "refund_id": "r1", "amount": 4_000 }));
    assert_eq!(client.post("budget/show", json!({ "name": "weekly" }))["spent"], 6_000);
    assert_eq!(client.fetch("POST", "put", json!({ "key": "grant/travel", "value": "yes" })).0, 403);

    let seat = client.post("get", json!({ "key": "seat" }));
    assert_eq!(seat["conflict"], true);
    client.post("put", json!({ "key": "seat", "value": "middle", "replaces": seat["token"] }));
    phone.call(&["sync"]);
    assert_eq!([phone.get_values("seat"), phone.get_values("trip/current")], [["middle"], ["booked"]]);
}

#[test]
fn daemon_stream_and_cloud_feed_show_an_action_that_is_decided_finished_and_contested() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    phone.set_up_contracts();
    let mut service = build_client(&fixture, 0, &fixture.household);
    service.base_url = service.base_url.split("/households").next().unwrap().to_owned();
    let mut cursor = service.post("events", Value::Null)["cursor"].clone();
    laptop.call(&["put", "rule/no-red-eye", "true"]);

    let daemon = phone.start_daemon(&["--exec", "true"]);
    let client = HttpClient::for_daemon(&daemon);
    let mut stream = client.open_stream("changes/stream");
    let checkpoint = stream.read_event("checkpoint").id;
    phone.submit_action(&phone.plan_booking("trip"), &[]).expect_json(0);
    assert_eq!(stream.read_event("action.decided").data["request_id"], "trip");
    assert_eq!(stream.read_event("action.finished").data["outcome"], "succeeded");
    laptop.call(&["sync"]);
    let expected = json!({ "request_id": "trip", "device": phone.id, "state": "committed", "reason": null,
        "outcome": "succeeded", "contested": true });
    assert_eq!(stream.read_event("action.contested").data, expected);
    let mut resumed = client.with_header("last-event-id", &checkpoint).open_stream("changes/stream");
    for name in ["action.decided", "action.finished", "action.contested"] {
        assert_eq!(resumed.read_event(name).data, expected);
    }

    let mut types = Vec::new();
    wait_until("the feed shows that the action is contested", || {
        let page = service.post("events", json!({ "after": cursor, "wait_s": 1 }));
        let events = page["events"].as_array().unwrap().iter().filter(|event| event["request_id"] == "trip");
        types.extend(events.map(|event| event["type"].clone()));
        cursor = page["cursor"].clone();
        types.len() >= 3
    });
    assert_eq!(types, ["action.decided", "action.finished", "action.contested"]);
}

#[test]
fn prefixed_daemon_stream_and_cloud_feed_finish_the_pending_effect_of_a_removed_device() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let mut service = build_client(&fixture, 0, &fixture.household);
    service.base_url = service.base_url.split("/households").next().unwrap().to_owned();
    let mut cursor = service.post("events", Value::Null)["cursor"].clone();
    // It is sent once the phone has a handler. A submission that commits would wait for the outcome.
    let action = json!({ "request_id": "call", "kind": "call", "executor": "device" });
    phone.submit_action(&action, &["--offline"]).expect_json(3);
    let daemons = [&phone, &laptop].map(|device| device.start_daemon(&[]));
    let [phone_client, laptop_client] = daemons.each_ref().map(HttpClient::for_daemon);
    let mut stream = laptop_client.open_stream("changes/stream?prefix=rule/");
    let mut effects = phone_client.open_stream("effect/stream");
    effects.read_event("effect");
    assert_eq!(stream.read_event("action.decided").data["outcome"], Value::Null);

    laptop_client.post("device/remove", json!({ "device": phone.id }));
    let mut outcomes = Vec::new();
    wait_until("the feed shows the outcome", || {
        let page = service.post("events", json!({ "after": cursor, "wait_s": 1 }));
        let events = page["events"].as_array().unwrap().iter().filter(|event| event["type"] == "action.finished");
        outcomes.extend(events.map(|event| event["outcome"].clone()));
        cursor = page["cursor"].clone();
        !outcomes.is_empty()
    });
    assert_eq!(outcomes, ["unknown"]);
    assert_eq!(stream.read_event("action.finished").data["outcome"], "unknown");
}

#[test]
fn concurrent_large_writes_and_lists_stay_within_the_memory_budget() {
    let fixture = Fixture::start();
    let client = build_client(&fixture, 0, &fixture.create_household());
    let value = "x".repeat(1_000_000);
    let send_all = |path: &str, build_body: &(dyn Fn(usize) -> String + Sync)| {
        let send_request = |index| {
            let response = client.send_request("POST", path, build_body(index));
            let status = response.status().as_u16();
            assert!(status == 200 || status == 503 && response.headers().contains_key("retry-after"), "{status}");
            std::io::copy(&mut response.into_body().into_reader(), &mut std::io::sink()).unwrap();
            status
        };
        let statuses: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..150).map(|index| scope.spawn(move || send_request(index))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        assert!(statuses.contains(&200));
    };
    let build_write = |index| {
        let writes = (0..4).map(|offset| format!(r#"{{"key": "{index}/{offset}", "value": "{value}"}}"#));
        format!(r#"{{"writes": [{}]}}"#, writes.collect::<Vec<_>>().join(","))
    };
    send_all("write", &build_write);
    send_all("list", &|_| "{}".to_owned());
    for node in fixture.cluster.list_processes().nodes {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_kib: u64 = peak.trim_end_matches("kB").trim().parse().unwrap();
        assert!(peak_kib < 1 << 20, "node {} used {peak_kib} KiB", node.id);
    }
}
