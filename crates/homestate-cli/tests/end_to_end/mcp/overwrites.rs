//! A model supersedes only what it has seen, and only adds to the policy's required reads.

use serde_json::{Value, json};

use super::Agent;
use crate::support::*;

fn build_timer(request_id: &str, key: &str, value: Value) -> Value {
    json!({ "request_id": request_id, "kind": "set_timer", "writes": [{ "key": key, "value": value }] })
}

#[test]
fn an_unrecalled_value_is_replaced_only_with_overwrite() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    for key in ["seat", "meal", "alarm"] {
        laptop.call(&["put", key, "user"]);
    }
    let agent = Agent::connect(&laptop);
    for (tool, arguments) in [
        ("remember", json!({ "key": "seat", "value": "model" })),
        ("forget", json!({ "key": "seat" })),
        ("submit_action", build_timer("unread", "seat", "model".into())),
    ] {
        let error = agent.call_tool(tool, arguments);
        assert_eq!((&error["code"], &error["item"]["versions"][0]["value"]), (&json!("conflict"), &json!("user")));
        assert!(error["item"]["token"].is_null());
    }
    assert_eq!(laptop.get_values("seat"), ["user"]);

    agent.call_tool("remember", json!({ "key": "meal", "value": "model", "overwrite": true }));
    agent.call_tool("forget", json!({ "key": "alarm", "overwrite": true }));
    agent.call_tool("recall", json!({ "key": "seat" }));
    for value in ["first", "second"] {
        agent.call_tool("remember", json!({ "key": "seat", "value": value }));
    }
    assert_eq!(["seat", "meal", "alarm"].map(|key| laptop.get_values(key).concat()), ["second", "model", ""]);

    let action = build_timer("retried", "timer", "set".into());
    let status = Agent::connect(&laptop).call_tool("submit_action", action.clone());
    assert_eq!(status["state"], "committed");
    assert_eq!(Agent::connect(&laptop).call_tool("submit_action", action)["state"], "committed");
}

#[test]
fn a_required_read_is_replaced_or_deleted_only_with_allow_write() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    phone.call(&["put", "rule/seat", "aisle"]);
    laptop.call(&["put", "rule/seat", "window"]);
    sync_devices(&[&phone, &laptop]);
    let (agent, key) = (Agent::connect(&laptop), "rule/no-red-eye");
    for _ in 0..2 {
        assert!(agent.call_tool("remember", json!({ "key": key, "value": "true" }))["error"].is_null());
    }
    let added = agent.call_tool("submit_action", build_timer("add", "rule/meal", "vegan".into()));
    assert_eq!(added["state"], "committed");
    agent.call_tool("recall", json!({ "prefix": "rule/" }));
    for (tool, arguments) in [
        ("forget", json!({ "key": key })),
        ("forget", json!({ "key": key, "overwrite": true })),
        ("remember", json!({ "key": key, "value": "false", "overwrite": true })),
        ("resolve_conflict", json!({ "key": key, "value": "false" })),
        ("resolve_conflict", json!({ "key": "rule/seat", "delete": true })),
        ("submit_action", build_timer("replace", key, "false".into())),
        ("submit_action", build_timer("delete", key, Value::Null)),
    ] {
        let result = agent.call_tool(tool, arguments);
        assert!(result["error"].as_str().is_some_and(|error| error.contains("required_reads")), "{tool}: {result}");
    }
    assert_eq!((laptop.get_values(key).concat(), laptop.get_values("rule/seat").len()), ("true".to_owned(), 2));

    let allowed = Agent::connect_with(&laptop, &["--allow-write", key]);
    allowed.call_tool("recall", json!({ "prefix": "rule/" }));
    assert!(allowed.call_tool("forget", json!({ "key": "rule/meal" }))["error"].is_string());
    allowed.call_tool("forget", json!({ "key": key }));
    assert_eq!(laptop.get_values(key), [""; 0]);
}

#[test]
fn a_request_id_that_names_an_earlier_action_by_its_device_is_no_retry() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let agent = Agent::connect(&laptop);
    assert_eq!(agent.call_tool("submit_action", build_timer("first", "timer", "set".into()))["state"], "committed");
    for key in ["rule/no-red-eye", "seat"] {
        laptop.call(&["put", key, "user"]);
        let result = agent.call_tool("submit_action", build_timer(&format!("{}:first", laptop.id), key, Value::Null));
        assert!(result["error"].is_string(), "{result}");
        assert_eq!(laptop.get_values(key), ["user"]);
    }
}

#[test]
fn an_unread_delete_of_a_required_read_is_not_superseded() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let agent = Agent::connect(&laptop);
    let keys = ["rule/listed", "rule/recalled", "rule/written", "rule/action", "rule/renewed"];
    keys.iter().filter(|key| **key != "rule/written").for_each(|key| _ = laptop.call(&["put", key, "true"]));
    agent.call_tool("recall", json!({ "prefix": "rule/" }));
    agent.call_tool("recall", json!({ "key": "rule/recalled" }));
    agent.call_tool("remember", json!({ "key": "rule/written", "value": "true" }));
    keys.iter().for_each(|key| _ = laptop.call(&["delete", key]));
    for (key, overwrite) in [("rule/listed", false), ("rule/recalled", true), ("rule/written", false)] {
        let result = agent.call_tool("remember", json!({ "key": key, "value": "true", "overwrite": overwrite }));
        assert_eq!(result["conflict"], true, "{key}: {result}");
    }
    assert_eq!(agent.call_tool("submit_action", build_timer("add", "rule/action", "true".into()))["state"], "refused");
    agent.call_tool("recall", json!({ "key": "rule/renewed" }));
    assert_eq!(agent.call_tool("remember", json!({ "key": "rule/renewed", "value": "true" }))["conflict"], false);
}

#[test]
fn a_dependency_must_be_an_action_of_the_session() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let agent = Agent::connect(&laptop);
    agent.call_tool("recall", json!({ "prefix": "rule/" }));
    let foreign = build_timer("foreign", "rule/red-eye", "never".into());
    laptop.run_with_input(&["action", "submit", "-"], foreign.to_string()).expect_json(0);
    // A failed submission does not make the request id the session's.
    assert!(
        agent.call_tool("submit_action", json!({ "request_id": "foreign", "kind": "set_timer" }))["error"].is_string()
    );
    let mut booking = build_booking("book");
    booking["depends_on"] = json!(["foreign"]);
    let group = json!({ "group_id": "trip", "actions": [build_booking("hotel"), booking] });
    for (tool, arguments) in [("explain_action", &booking), ("submit_action", &booking), ("submit_group", &group)] {
        let result = agent.call_tool(tool, arguments.clone());
        assert!(result["error"].as_str().is_some_and(|error| error.contains("this session")), "{tool}: {result}");
    }
    assert_eq!(fixture.read_effects(), [""; 0]);

    let agent = Agent::connect(&laptop);
    let dependent = json!({ "request_id": "dependent", "kind": "set_timer", "depends_on": ["own"] });
    agent.call_tool("submit_action", json!({ "request_id": "own", "kind": "set_timer" }));
    assert_eq!(agent.call_tool("submit_action", dependent.clone())["state"], "committed");
    assert_eq!(Agent::connect(&laptop).call_tool("submit_action", dependent)["state"], "committed");
}

#[test]
fn one_submission_writes_a_required_read_only_once() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let agent = Agent::connect(&laptop);
    let actions = ["first", "second"].map(|id| build_timer(id, "rule/seat", id.into()));
    let mut action = actions[0].clone();
    action["writes_on_success"] = actions[1]["writes"].clone();
    for (tool, arguments) in
        [("submit_action", action), ("submit_group", json!({ "group_id": "g", "actions": actions }))]
    {
        let result = agent.call_tool(tool, arguments);
        assert!(result["error"].as_str().is_some_and(|error| error.contains("required_reads")), "{tool}: {result}");
    }
    assert_eq!(laptop.get_values("rule/seat"), [""; 0]);
}
