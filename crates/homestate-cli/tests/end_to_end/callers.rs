//! A named caller of the daemon supersedes only what it last read.

use std::{io::Write, net::TcpStream};

use serde_json::{Value, json};

use crate::{http::HttpClient, support::*};

#[test]
fn one_callers_read_never_changes_anothers_write() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let anonymous = HttpClient::for_daemon(&daemon);
    let [planner, editor] = ["planner", "editor"].map(|name| anonymous.with_header("homestate-caller", name));
    let put = |client: &HttpClient, key: &str, value: &str| client.post("put", json!({ "key": key, "value": value }));
    for (key, operation, read) in [("a", "get", json!({ "key": "a" })), ("b", "list", json!({ "prefix": "b" }))] {
        put(&anonymous, key, "old");
        planner.post(operation, read.clone());
        anonymous.post(operation, read.clone());
        put(&editor, key, "edited");
        anonymous.post("put", json!({ "key": key, "value": "unseen", "overwrite": true }));
        editor.post(operation, read.clone());
        for value in ["draft", "planned"] {
            put(&planner, key, value);
        }
        assert_eq!(laptop.get_values(key), ["planned", "unseen"]);
        planner.post(operation, read);
        put(&planner, key, "resolved");
        assert_eq!(laptop.get_values(key), ["resolved"]);
    }
    let unnamed = anonymous.with_header("homestate-caller", "");
    assert_eq!(unnamed.fetch("POST", "get", json!({ "key": "a" })).0, 400);
}

#[test]
fn the_writes_of_a_callers_action_and_report_keep_what_it_has_not_read() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&[]);
    let planner = HttpClient::for_daemon(&daemon).with_header("homestate-caller", "planner");
    for key in ["seat", "receipt"] {
        planner.post("get", json!({ "key": key }));
        laptop.call(&["put", key, "unseen"]);
    }
    for request_id in ["draft", "planned"] {
        let writes = json!([{ "key": "seat", "value": request_id }]);
        let action = json!({ "request_id": request_id, "kind": "book", "writes": writes });
        assert_eq!(planner.post("action/submit", json!({ "action": action }))["state"], "committed");
    }
    let report = json!({ "outcome": "succeeded", "writes": [{ "key": "receipt", "value": "planned" }] });
    planner.post("action/report", json!({ "request_id": "planned", "report": report }));
    for key in ["seat", "receipt"] {
        assert_eq!(laptop.get_values(key), ["planned", "unseen"]);
    }
}

#[test]
fn a_put_supersedes_every_kind_of_earlier_write_of_its_caller() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&[]);
    let planner = HttpClient::for_daemon(&daemon).with_header("homestate-caller", "planner");
    let submit = |request_id: &str, writes: Value, is_offline: bool| {
        let action = json!({ "request_id": request_id, "kind": "book", "writes": writes });
        planner.post("action/submit", json!({ "action": action, "offline": is_offline }));
    };
    for key in ["report", "action", "held", "import"] {
        planner.post("get", json!({ "key": key }));
        laptop.call(&["put", key, "unseen"]);
        let line = json!({ "key": key, "value": "draft" });
        match key {
            "report" => {
                submit(key, json!([]), false);
                let report = json!({ "outcome": "succeeded", "writes": [line] });
                planner.post("action/report", json!({ "request_id": key, "report": report }));
            }
            "import" => _ = planner.post("import", line),
            _ => submit(key, json!([line]), key == "held"),
        }
        laptop.call(&["sync"]);
        assert_eq!(laptop.get_values(key), ["draft", "unseen"], "{key}");
        planner.post("put", json!({ "key": key, "value": "planned" }));
        assert_eq!(laptop.get_values(key), ["planned", "unseen"], "{key}");
    }
}

#[test]
fn an_export_is_a_read_of_its_caller() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let planner = HttpClient::for_daemon(&daemon).with_header("homestate-caller", "planner");
    laptop.call(&["put", "seat", "old"]);
    assert_eq!(planner.fetch("GET", "export", Value::Null).1["value"], "old");
    laptop.call(&["put", "seat", "unseen"]);
    planner.post("import", json!({ "key": "seat", "value": "edited" }));
    assert_eq!(laptop.get_values("seat"), ["edited", "unseen"]);
}

fn connect_caller(daemon: &Daemon, name: &str) -> HttpClient {
    HttpClient::for_daemon(daemon).with_header("homestate-caller", name)
}

#[test]
fn an_event_of_the_change_stream_is_no_read() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let planner = connect_caller(&daemon, "planner");
    let mut stream = planner.open_stream("changes/stream");
    planner.post("get", json!({ "key": "seat" }));
    laptop.call(&["put", "seat", "unseen"]);
    // The daemon has sent the event, and cannot tell whether the put follows from it.
    stream.read_event("item");
    planner.post("put", json!({ "key": "seat", "value": "planned" }));
    assert_eq!(laptop.get_values("seat"), ["planned", "unseen"]);
}

#[test]
fn a_caller_that_the_daemon_has_forgotten_supersedes_only_its_own_writes() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    for is_restart in [true, false] {
        let [read_key, written_key, booked_key, reported_key] =
            ["read", "written", "booked", "reported"].map(|name| format!("{name}/{is_restart}"));
        let mut daemon = laptop.start_daemon(&["--offline"]);
        let planner = connect_caller(&daemon, "planner");
        planner.post("get", json!({ "key": read_key }));
        planner.post("put", json!({ "key": written_key, "value": "draft" }));
        let action = json!({ "request_id": booked_key, "kind": "set_timer", "writes": [{ "key": booked_key, "value": "draft" }] });
        assert_eq!(planner.post("action/submit", json!({ "action": action }))["state"], "committed");
        let report = json!({ "outcome": "succeeded", "writes": [{ "key": reported_key, "value": "draft" }] });
        planner.post("action/report", json!({ "request_id": booked_key, "report": report }));
        connect_caller(&daemon, "editor").post("put", json!({ "key": read_key, "value": "unseen" }));
        if is_restart {
            drop(daemon);
            daemon = laptop.start_daemon(&["--offline"]);
        } else {
            (0..64).for_each(|index| _ = connect_caller(&daemon, &index.to_string()).post("status", json!({})));
        }
        for key in [&read_key, &written_key, &booked_key, &reported_key] {
            connect_caller(&daemon, "planner").post("put", json!({ "key": key, "value": "planned" }));
        }
        assert_eq!(laptop.get_values(&read_key), ["planned", "unseen"]);
        for key in [written_key, booked_key, reported_key] {
            assert_eq!(laptop.get_values(&key), ["planned"], "{key}");
        }
    }
}

#[test]
fn a_put_supersedes_the_version_that_a_middle_page_returned() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let planner = connect_caller(&daemon, "planner");
    ["a", "b", "c"].iter().for_each(|key| _ = laptop.call(&["put", key, "old"]));
    let mut page = planner.post("list", json!({ "limit": 1 }));
    laptop.call(&["put", "b", "new"]);
    while !page["next_page"].is_null() {
        page = planner.post("list", json!({ "limit": 1, "page": page["next_page"] }));
    }
    planner.post("put", json!({ "key": "b", "value": "edited" }));
    assert_eq!(laptop.get_values("b"), ["edited"]);
}

#[test]
fn a_read_that_the_memory_budget_refuses_is_no_read() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let (planner, read) = (connect_caller(&daemon, "planner"), json!({ "key": "seat" }));
    planner.post("get", read.clone());
    laptop.run_with_input(&["put", "seat", "--file", "-"], "unseen".repeat(20_000)).expect_json(0);
    let [address, token] = ["http_address", "token"].map(|name| daemon.get_field(name));
    let mut upload = TcpStream::connect(address).unwrap();
    let headers = format!("Host: {address}\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", 16 << 20);
    write!(upload, "POST /v1/write HTTP/1.1\r\n{headers}\r\n\r\n{}", " ".repeat(8 << 20)).unwrap();
    wait_until("the upload has the budget", || {
        HttpClient::for_daemon(&daemon).fetch("POST", "get", read.clone()).0 == 503
    });
    assert_eq!(planner.fetch("POST", "get", read).0, 503);
    drop(upload);
    planner.post("put", json!({ "key": "seat", "value": "planned" }));
    assert_eq!(laptop.call(&["status"])["conflict_count"], 1);
}

#[test]
fn a_held_action_without_a_caller_keeps_the_writes_of_earlier_held_actions() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "seat", "old"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let (planner, anonymous) = (connect_caller(&daemon, "planner"), HttpClient::for_daemon(&daemon));
    for (client, value) in [(&planner, "a"), (&anonymous, "b"), (&anonymous, "c")] {
        let action = json!({ "request_id": value, "kind": "book", "writes": [{ "key": "seat", "value": value }] });
        assert_eq!(client.post("action/submit", json!({ "action": action, "overwrite": true }))["state"], "held");
    }
    drop(daemon);
    laptop.call(&["sync"]);
    assert_eq!(laptop.get_values("seat"), ["a", "b", "c"]);
}
