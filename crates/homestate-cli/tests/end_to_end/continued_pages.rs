//! A paged read that continues on a replica which lacks what an earlier page showed.

use std::fs;

use serde_json::{Value, json};

use crate::{http::HttpClient, mcp::Agent, service_api::build_client, support::*};

/// Returns a function that replaces the store of `device` with its present state.
fn back_up_store(fixture: &Fixture, device: &Device) -> impl FnOnce() + use<> {
    let (backup, directory) = (fixture.get_path("backup"), device.directory.clone());
    copy_directory(&directory, &backup);
    move || {
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(backup, directory).unwrap();
    }
}

fn put_keys(device: &Device, keys: &[&str], value: &str) {
    keys.iter().for_each(|key| _ = device.call(&["put", key, value]));
}

#[test]
fn token_of_a_list_that_continued_on_a_lagging_replica_is_stale() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    put_keys(&laptop, &["rule/a", "rule/b"], "1");
    laptop.call(&["sync"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let (cloud, local) = (build_client(&fixture, 0, &fixture.household), HttpClient::for_daemon(&daemon));
    let submit = |request_id: &str| {
        let page = cloud.post("list", json!({ "prefix": "rule/", "limit": 1 }))["next_page"].take();
        let token = local.post("list", json!({ "prefix": "rule/", "page": page }))["token"].take();
        cloud.post("action/submit", json!({ "action": { "request_id": request_id, "kind": "book", "reads": [token] } }))
    };
    assert_eq!(submit("current")["state"], "committed");
    cloud.post("put", json!({ "key": "rule/c", "value": "no red-eye flights" }));
    assert_eq!(submit("lagging")["reason"], "stale_read");
}

#[test]
fn store_restore_between_two_pages_resets_a_mirror() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let call = |operation: &str, request: Value| {
        let daemon = laptop.start_daemon(&["--offline"]);
        HttpClient::for_daemon(&daemon).post(operation, request)
    };
    let cursor = call("changes", json!({}))["cursor"].take();
    put_keys(&laptop, &["a", "b", "c"], "old");
    laptop.call(&["sync"]);
    let restore_store = back_up_store(&fixture, &laptop);
    let first_page = call("list", json!({ "limit": 1 }));
    put_keys(&laptop, &["a", "b"], "unsynced");
    let second_page = call("list", json!({ "limit": 1, "page": first_page["next_page"] }));
    let changes = call("changes", json!({ "after": cursor, "limit": 1 }));
    assert_eq!(
        (&changes["items"][0]["versions"][0]["value"], &changes["has_more"]),
        (&json!("unsynced"), &json!(true))
    );
    assert_eq!(call("changes", json!({ "after": changes["cursor"] }))["reset"], false);

    restore_store();
    let token = call("list", json!({ "page": second_page["next_page"] }))["token"].take();
    let resets = [&changes["cursor"], &token].map(|after| call("changes", json!({ "after": after }))["reset"].take());
    assert_eq!(resets, [true, true]);
}

#[test]
fn store_restore_after_the_last_page_resets_a_mirror() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let call = |operation: &str, request: Value| {
        let daemon = laptop.start_daemon(&["--offline"]);
        HttpClient::for_daemon(&daemon).post(operation, request)
    };
    put_keys(&laptop, &["a", "b"], "old");
    laptop.call(&["sync"]);
    let restore_store = back_up_store(&fixture, &laptop);
    let first_page = call("list", json!({ "limit": 1 }));
    put_keys(&laptop, &["b"], "unsynced");
    let last_page = call("list", json!({ "limit": 1, "page": first_page["next_page"] }));
    assert_eq!(last_page["items"][0]["versions"][0]["value"], "unsynced");
    let changes = call("changes", json!({ "after": last_page["token"] }));
    assert_eq!((&changes["reset"], &changes["items"][0]["key"]), (&json!(false), &json!("b")));
    call("put", json!({ "key": "a", "value": "new", "replaces": last_page["token"] }));
    assert_eq!(laptop.get_values("a"), ["new"]);

    restore_store();
    assert_eq!(call("changes", json!({ "after": last_page["token"] }))["reset"], true);
}

#[test]
fn model_keeps_writing_after_a_store_restore_has_lost_its_held_action() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let restore_store = back_up_store(&fixture, &laptop);
    let agent = Agent::connect_with(&laptop, &["--offline"]);
    let action = json!({ "request_id": "trip", "kind": "book", "writes": [{ "key": "trip/17", "value": "booked" }] });
    assert_eq!(agent.call_tool("submit_action", action.clone())["state"], "held");
    // This waits until the MCP server has closed the store.
    laptop.call(&["status"]);
    restore_store();
    agent.call_tool("remember", json!({ "key": "note/seat", "value": "aisle" }));
    assert_eq!(laptop.get_values("note/seat"), ["aisle"]);
    assert_eq!(agent.call_tool("submit_action", action)["state"], "held");
}

#[test]
fn token_of_a_list_is_stale_on_a_replica_that_lacks_a_write_between_its_pages() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    put_keys(&laptop, &["a", "b"], "old");
    laptop.call(&["sync"]);
    let daemon = laptop.start_daemon(&["--offline"]);
    let (cloud, local) = (build_client(&fixture, 0, &fixture.household), HttpClient::for_daemon(&daemon));
    let page = local.post("list", json!({ "limit": 1 }))["next_page"].take();
    put_keys(&laptop, &["b"], "unsynced");
    let token = local.post("list", json!({ "page": page }))["token"].take();
    let action = json!({ "request_id": "trip", "kind": "book", "reads": [token] });
    assert_eq!(cloud.post("action/submit", json!({ "action": action }))["reason"], "stale_read");
    assert_eq!(cloud.fetch("POST", "put", json!({ "key": "a", "value": "new", "replaces": token })).0, 400);
}
