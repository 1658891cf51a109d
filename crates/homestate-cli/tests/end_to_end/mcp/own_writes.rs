//! A model's own writes and retries get in the way of none of its later calls.

use std::{io::Write, net::TcpStream};

use serde_json::json;

use super::Agent;
use crate::{http::HttpClient, support::*};

#[test]
fn a_saved_write_succeeds_although_the_daemon_has_no_memory_for_its_read() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let (client, agent) = (HttpClient::for_daemon(&daemon), Agent::connect_with(&laptop, &["--offline"]));
    // The write's request is below 64 KiB, and the response to a read of it is above.
    let value = "x".repeat(65_310);
    client.post("put", json!({ "key": "probe", "value": value.repeat(2) }));
    agent.call_tool("remember", json!({ "key": "note", "value": "draft" }));

    let is_budget_free = || client.fetch("POST", "get", json!({ "key": "probe" })).0 == 200;
    let mut upload = TcpStream::connect(daemon.get_field("http_address")).unwrap();
    let headers = format!("Host: localhost\r\nAuthorization: Bearer {}", daemon.get_field("token"));
    let chunk = format!("20000\r\n{}\r\n", " ".repeat(0x20000));
    write!(upload, "POST /v1/put HTTP/1.1\r\n{headers}\r\nTransfer-Encoding: chunked\r\n\r\n{chunk}").unwrap();
    wait_until("the upload has the memory budget", || !is_budget_free());
    let result = agent.call_tool("remember", json!({ "key": "note", "value": value }));
    assert!(result["version"].is_string(), "{result}");
    for operation in ["device/list", "budget/list"] {
        assert_eq!(client.fetch("POST", operation, json!({})).0, 200);
    }
    drop(upload);
    wait_until("the memory budget is free", is_budget_free);

    agent.call_tool("remember", json!({ "key": "note", "value": "final" }));
    assert_eq!(laptop.get_values("note"), ["final"]);
}

#[test]
fn a_held_action_is_not_stale_because_an_earlier_one_writes_a_remembered_key() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for (key, has_unseen_write, expected) in [("trip", false, &["hotel"][..]), ("visit", true, &["hotel", "unseen"])] {
        let agent = Agent::connect_with(&laptop, &["--offline"]);
        let submit_action = |value| {
            let writes = json!([{ "key": key, "value": value }]);
            let action =
                json!({ "request_id": format!("{key}-{value}"), "kind": "book", "executor": "none", "writes": writes });
            assert_eq!(agent.call_tool("submit_action", action)["state"], "held");
        };
        agent.call_tool("remember", json!({ "key": key, "value": "planned" }));
        submit_action("flight");
        if has_unseen_write {
            laptop.call(&["put", key, "unseen"]);
        }
        submit_action("hotel");
        laptop.call(&["sync"]);
        let mut values = laptop.get_values(key);
        values.sort();
        assert_eq!(values, expected);
    }
}

#[test]
fn a_rejected_retry_leaves_its_action_held() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let _daemon = laptop.start_daemon(&[]);
    let agent = Agent::connect(&laptop);
    for index in 0..10 {
        let request_id = format!("trip-{index}");
        let mut action = json!({ "request_id": request_id, "kind": "book", "executor": "device" });
        laptop.submit_action(&action, &["--offline"]).expect_json(3);
        action["payload"] = "other".into();
        if index % 2 == 0 {
            assert!(agent.call_tool("submit_action", action)["error"].is_string());
        } else {
            laptop.submit_action(&action, &["--exec", RECORDING_HANDLER]).expect_error("other content");
        }
        laptop.call(&["sync"]);
        laptop.run(&["action", "status", &request_id]).expect_json(3);
    }
}
