//! Search through each interface.

use serde_json::{Value, json};

use crate::{
    leaves::join_leaf,
    mcp::Agent,
    scopes::{GIFTS, join_family},
    support::*,
};

fn list_keys(hits: &Value) -> Vec<&str> {
    hits["items"].as_array().unwrap().iter().map(|item| item["key"].as_str().unwrap()).collect()
}

#[test]
fn a_search_finds_only_its_scope_with_and_without_a_daemon() {
    let fixture = Fixture::start();
    let [laptop, phone, outsider] = join_family(&fixture);
    phone.call(&["put", "idea/birthday", "a red scarf", GIFTS]);
    phone.call(&["put", "laundry/1", "wash the scarf"]);
    phone.call(&["put", "note/1", "scarf"]);
    sync_devices(&[&phone, &laptop, &outsider]);
    for has_daemon in [false, true] {
        let _daemon = has_daemon.then(|| laptop.start_daemon(&["--offline"]));
        assert_eq!(list_keys(&laptop.call(&["search", "Scarf"])), ["note/1", "laundry/1"]);
        assert_eq!(list_keys(&laptop.call(&["search", "-scarf", "--prefix=laundry/"])), ["laundry/1"]);
        assert_eq!(laptop.call(&["search", "scarf", "--limit=1"])["has_more"], true);
        let private = laptop.call(&["search", "birthday scarf", "--prefix=idea/", GIFTS]);
        assert_eq!(private["items"], json!([laptop.call(&["get", "idea/birthday", GIFTS])]));
        laptop.run(&["search", "scarf", "--limit=0"]).expect_error("limit is 0");
    }
    assert!(list_keys(&outsider.call(&["search", "red"])).is_empty());
    outsider.run(&["search", "red", GIFTS]).expect_error("not in the audience");
    let refused = Agent::connect_with(&laptop, &["--scopes=other"])
        .call_tool("search", json!({ "query": "red", "scope": "gifts" }));
    assert!(refused["error"].as_str().unwrap().contains("--scopes"));

    let watch = join_leaf(&fixture, "watch", &["--prefixes=note/"]);
    watch.call(&["sync"]);
    assert_eq!(list_keys(&watch.call(&["search", "scarf", "--prefix=note/"])), ["note/1"]);
    watch.run(&["search", "scarf"]).expect_error("not wholly within");
}

#[test]
fn only_the_hits_of_a_model_are_attached_to_its_actions() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    laptop.call(&["put", "rule/seat", "aisle"]);
    laptop.call(&["put", "memory/1", "allergic to peanuts"]);
    sync_devices(&[&laptop, &phone]);
    let agent = Agent::connect(&laptop);
    assert_eq!(list_keys(&agent.call_tool("search", json!({ "query": "aisle" }))), ["rule/seat"]);
    assert_eq!(agent.call_tool("explain_action", build_booking("unread"))["reason"], "missing_read");
    agent.call_tool("recall", json!({ "prefix": "rule/" }));
    assert_eq!(list_keys(&agent.call_tool("search", json!({ "query": "peanut" }))), ["memory/1"]);

    phone.call(&["put", "memory/2", "likes peanut butter"]);
    phone.call(&["sync"]);
    assert_eq!(agent.call_tool("submit_action", build_booking("first"))["outcome"], "succeeded");
    phone.call(&["put", "memory/1", "allergic to peanuts and fish"]);
    sync_devices(&[&phone, &laptop]);
    assert_eq!(agent.call_tool("submit_action", build_booking("stale"))["recall"], json!([{ "key": "memory/1" }]));
    agent.call_tool("search", json!({ "query": "fish" }));
    assert_eq!(agent.call_tool("submit_action", build_booking("second"))["outcome"], "succeeded");
    assert_eq!(agent.call_tool("remember", json!({ "key": "memory/1", "value": "none" }))["conflict"], false);
}
