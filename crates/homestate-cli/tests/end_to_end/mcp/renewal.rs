//! A read is renewed only when the model has all of it.

use serde_json::{Value, json};

use super::Agent;
use crate::support::*;

const KEY: &str = "note/large";

/// Saves a value of several pages.
fn put_large_value(device: &Device, text: &str) {
    device.run_with_input(&["put", KEY, "--file", "-"], text.repeat(50_000)).expect_json(0);
}

fn read_remaining_pages(agent: &Agent, mut page: Value) {
    while !page["next_page"].is_null() {
        page = agent.call_tool("recall", json!({ "page": page["next_page"] }));
    }
    assert!(page["error"].is_null(), "{page}");
}

#[test]
fn the_first_page_of_a_repeated_recall_renews_nothing() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for (selector, name) in [("prefix", "note/"), ("key", KEY)] {
        let agent = Agent::connect(&laptop);
        let start_recall = || agent.call_tool("recall", json!({ selector: name }));
        let submit = |step| {
            agent.call_tool("submit_action", json!({ "request_id": format!("{selector}-{step}"), "kind": "book" }))
        };
        put_large_value(&laptop, "old");
        read_remaining_pages(&agent, start_recall());
        put_large_value(&laptop, "new");
        let first_page = start_recall();
        assert_eq!(submit("partial")["reason"], "stale_read");
        read_remaining_pages(&agent, first_page);
        assert_eq!(submit("complete")["state"], "committed");
    }
}

#[test]
fn a_repeated_recall_ends_the_pages_of_the_earlier_one() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let agent = Agent::connect(&laptop);
    put_large_value(&laptop, "old");
    let old_page = agent.call_tool("recall", json!({ "prefix": "note/" }));
    put_large_value(&laptop, "new");
    read_remaining_pages(&agent, agent.call_tool("recall", json!({ "prefix": "note/" })));
    assert!(agent.call_tool("recall", json!({ "page": old_page["next_page"] }))["error"].is_string());
}

#[test]
fn a_key_whose_recall_is_unfinished_is_not_overwritten() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let agent = Agent::connect(&laptop);
    put_large_value(&laptop, "old");
    agent.call_tool("recall", json!({ "key": KEY }));
    laptop.call(&["put", KEY, "unseen"]);
    assert!(agent.call_tool("remember", json!({ "key": KEY, "value": "edited" }))["error"].is_string());
    assert_eq!(laptop.get_values(KEY), ["unseen"]);
}

#[test]
fn an_action_does_not_overwrite_a_key_that_changed_after_the_model_wrote_it() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let agent = Agent::connect(&laptop);
    let submit = |request_id| {
        let writes = json!([{ "key": "seat", "value": request_id }]);
        agent.call_tool("submit_action", json!({ "request_id": request_id, "kind": "book", "writes": writes }))
    };
    agent.call_tool("remember", json!({ "key": "seat", "value": "draft" }));
    for request_id in ["first", "second"] {
        assert_eq!(submit(request_id)["state"], "committed");
    }
    laptop.call(&["put", "seat", "unseen"]);
    let refused = submit("stale");
    assert_eq!(laptop.get_values("seat"), ["unseen"]);
    agent.call_tool("recall", refused["recall"][0].clone());
    submit("planned");
    assert_eq!(laptop.get_values("seat"), ["planned"]);
}

#[test]
fn a_prefix_recall_replaces_the_reads_under_it() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for (selector, name) in [("prefix", "list/"), ("prefix", "list/shop/"), ("key", "list/shop/milk")] {
        let agent = Agent::connect(&laptop);
        laptop.call(&["put", "list/shop/milk", "old"]);
        agent.call_tool("recall", json!({ selector: name }));
        laptop.call(&["delete", "list/shop/milk"]);
        agent.call_tool("recall", json!({ "prefix": "list/" }));
        assert_eq!(
            agent.call_tool("submit_action", json!({ "request_id": name, "kind": "book" }))["state"],
            "committed"
        );
        agent.call_tool("remember", json!({ "key": "list/shop/milk", "value": "new" }));
        assert_eq!(laptop.get_values("list/shop/milk"), ["new"]);
    }
}

#[test]
fn an_unfinished_recall_does_not_replace_the_models_last_sight_of_a_key() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let agent = Agent::connect(&laptop);
    put_large_value(&laptop, "old");
    agent.call_tool("remember", json!({ "key": "note/seat", "value": "draft" }));
    laptop.call(&["put", "note/seat", "unseen"]);
    agent.call_tool("recall", json!({ "prefix": "note/" }));
    let action = json!({ "request_id": "1", "kind": "book", "writes": [{ "key": "note/seat", "value": "planned" }] });
    assert_eq!(agent.call_tool("submit_action", action)["reason"], "stale_read");
}

#[test]
fn remember_is_no_read_of_the_versions_that_it_keeps() {
    let fixture = Fixture::start();
    let [laptop, phone, tablet] = fixture.join_owners(["laptop", "phone", "tablet"]);
    phone.call(&["put", "cart", "already ordered"]);
    tablet.call(&["put", "cart", "do not order"]);
    [&phone, &tablet, &laptop].iter().for_each(|device| _ = device.call(&["sync"]));
    let agent = Agent::connect(&laptop);
    for value in ["milk", "bread"] {
        assert_eq!(
            agent.call_tool("remember", json!({ "key": "cart", "value": value, "overwrite": true }))["conflict"],
            true
        );
        assert_eq!(laptop.get_values("cart").len(), 3);
        let action = json!({ "request_id": value, "kind": "book", "writes": [{ "key": "cart", "value": "done" }] });
        assert_eq!(agent.call_tool("submit_action", action)["reason"], "stale_read");
    }
}

#[test]
fn the_deletion_of_a_recalled_scope_stops_one_action() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let agent = Agent::connect(&laptop);
    for (request_id, is_recreated) in [("first", false), ("second", true)] {
        laptop.call(&["scope", "create", "trip"]);
        agent.call_tool("recall", json!({ "scope": "trip", "prefix": "" }));
        agent.call_tool("remember", json!({ "scope": "trip", "key": "plan", "value": "Rome" }));
        laptop.call(&["scope", "delete", "trip"]);
        if is_recreated {
            laptop.call(&["scope", "create", "trip"]);
            let written = agent.call_tool("remember", json!({ "scope": "trip", "key": "plan", "value": "Oslo" }));
            assert_eq!(written["conflict"], false, "{written}");
        }
        let submit = || agent.call_tool("submit_action", json!({ "request_id": request_id, "kind": "note" }));
        let (refusal, status) = (submit(), submit());
        assert!(refusal["error"].as_str().is_some_and(|error| error.contains("were deleted")), "{refusal}");
        assert_eq!(status["state"], "committed", "{status}");
    }
}

#[test]
fn an_offline_server_does_not_connect_for_a_cancellation() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    let action = json!({ "request_id": "later", "kind": "note", "fresh_from": [phone.id] });
    laptop.submit_action(&action, &["--timeout=1"]).expect_json(3);
    laptop.call(&["sync"]);
    let agent = Agent::connect_with(&laptop, &["--offline"]);
    agent.call_tool("remember", json!({ "key": "seat", "value": "aisle" }));
    assert_eq!(agent.call_tool("cancel_action", json!({ "request_id": "later" }))["state"], "held");
    phone.call(&["sync"]);
    assert!(phone.get_values("seat").is_empty());
}
