//! The cloud checks a model's writes with the model's rights, because its device's policy may be outdated.

use homestate_core::delegation::Delegation;
use serde_json::{Value, json};

use super::Agent;
use crate::{http::HttpClient, support::*};

/// Returns a phone, and a laptop whose policy lacks the phone's `writers` and grants.
fn set_up_outdated_policy(fixture: &Fixture) -> [Device; 2] {
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let set_policy = |policy: &Value| phone.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    let mut policy = json!({ "kinds": { "gated": {}, "local": { "consistency": "local" } } });
    set_policy(&policy);
    for key in ["rule/put", "rule/delete", "rule/action", "rule/owner", "rule/allowed/seat"] {
        phone.call(&["put", key, "old"]);
    }
    sync_devices(&[&phone, &laptop]);
    policy["kinds"]["pay"] = json!({ "grant": "consent" });
    policy["kinds"]["call"] = json!({ "grant": "rule/allowed/consent" });
    policy["writers"] = json!({ "rule/": { "roles": ["owner"] } });
    set_policy(&policy);
    [phone, laptop]
}

fn submit_write(agent: &Agent, kind: &str, key: &str) -> Value {
    let writes = json!([{ "key": key, "value": "new" }]);
    if key.starts_with("rule/") {
        agent.call_tool("recall", json!({ "key": key }));
    }
    agent.call_tool("submit_action", json!({ "request_id": key, "kind": kind, "writes": writes, "executor": "none" }))
}

#[test]
fn the_gate_refuses_a_write_that_only_its_policy_forbids_the_model() {
    let fixture = Fixture::start();
    let [_, laptop] = set_up_outdated_policy(&fixture);
    let connect = || Agent::connect_with(&laptop, &["--offline", "--allow-write", "rule/allowed/"]);
    let cases =
        [("rule/action", 4), ("consent", 4), ("rule/allowed/consent", 4), ("rule/allowed/seat", 0), ("note", 0)];
    cases.iter().for_each(|(key, _)| assert_eq!(submit_write(&connect(), "gated", key)["state"], "held"));
    sync_devices(&[&laptop]);
    for (key, exit_code) in cases {
        let status = laptop.run(&["action", "status", key]).expect_json(exit_code);
        assert_eq!(status["reason"] == "policy", exit_code == 4, "{status}");
    }
    let restarted = Agent::connect_with(&laptop, &["--allow-write", "rule/allowed/"]);
    assert_eq!(submit_write(&restarted, "gated", "note")["state"], "committed");
}

#[test]
fn the_cloud_flags_a_saved_write_that_only_its_policy_forbids_the_model() {
    let fixture = Fixture::start();
    let [phone, laptop] = set_up_outdated_policy(&fixture);
    let agent = Agent::connect_with(&laptop, &["--offline", "--allow-write", "rule/allowed/"]);
    for key in ["rule/put", "consent", "rule/allowed/consent", "rule/allowed/seat", "note"] {
        assert_eq!(
            agent.call_tool("remember", json!({ "key": key, "value": "new", "overwrite": true }))["conflict"],
            false
        );
    }
    agent.call_tool("forget", json!({ "key": "rule/delete", "overwrite": true }));
    assert_eq!(submit_write(&agent, "local", "rule/action")["state"], "committed");
    laptop.call(&["put", "rule/owner", "new"]);
    laptop.call(&["compact"]);
    sync_devices(&[&laptop, &phone]);
    let conflicts = phone.call(&["conflicts"]);
    let keys: Vec<_> = conflicts["items"].as_array().unwrap().iter().map(|item| &item["key"]).collect();
    assert_eq!(keys, ["consent", "rule/action", "rule/allowed/consent", "rule/delete", "rule/put"]);
    assert_eq!(phone.get_values("rule/put"), ["new", "old"]);
}

#[test]
fn the_cloud_keeps_a_rule_that_only_its_policy_requires_actions_to_read() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let set_policy = |policy: &Value| phone.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    let mut policy = json!({ "kinds": { "gated": {}, "local": { "consistency": "local" } } });
    set_policy(&policy);
    for key in ["rule/put", "rule/delete", "rule/local", "rule/gated", "rule/same", "rule/allowed/seat", "rule/gone"] {
        phone.call(&["put", key, "old"]);
    }
    phone.call(&["put", "note", "old"]);
    phone.call(&["delete", "rule/gone"]);
    sync_devices(&[&phone, &laptop]);
    // The action's own kind requires the reads, which the gate takes out of the policy for its other checks.
    policy["kinds"]["gated"] = json!({ "required_reads": ["rule/"] });
    set_policy(&policy);

    let connect = || Agent::connect_with(&laptop, &["--offline", "--allow-write", "rule/allowed/"]);
    let agent = connect();
    let remember = |key, value| agent.call_tool("remember", json!({ "key": key, "value": value, "overwrite": true }));
    laptop.call(&["put", "rule/unsent", "old"]);
    for key in ["rule/put", "rule/unsent", "rule/allowed/seat", "rule/gone", "rule/added"] {
        remember(key, "new");
    }
    remember("rule/same", "old");
    agent.call_tool("forget", json!({ "key": "rule/delete", "overwrite": true }));
    let submit = |kind: &str, keys: &[&str]| {
        let agent = connect();
        agent.call_tool("recall", json!({ "prefix": "" }));
        let writes = Vec::from_iter(keys.iter().map(|key| json!({ "key": key, "value": "new" })));
        let action = json!({ "request_id": kind, "kind": kind, "writes": writes, "executor": "none" });
        agent.call_tool("submit_action", action)["state"].clone()
    };
    assert_eq!(submit("local", &["note", "rule/local", "rule/added-by-action"]), "committed");
    assert_eq!(submit("gated", &["rule/gated"]), "held");
    sync_devices(&[&laptop, &phone]);

    let conflicts = phone.call(&["conflicts"]);
    let keys: Vec<_> = conflicts["items"].as_array().unwrap().iter().map(|item| &item["key"]).collect();
    assert_eq!(keys, ["rule/delete", "rule/local", "rule/put", "rule/unsent"]);
    assert_eq!(phone.get_values("rule/unsent"), ["new", "old"]);
    assert_eq!(phone.get_values("rule/gated"), ["old"]);
    assert_eq!(laptop.run(&["action", "status", "gated"]).expect_json(4)["reason"], "policy");
}

#[test]
fn an_owners_delete_between_two_forbidden_writes_stays_in_the_conflict() {
    let fixture = Fixture::start();
    let [phone, laptop] = set_up_outdated_policy(&fixture);
    let remember = |value| {
        Agent::connect_with(&laptop, &["--offline"])
            .call_tool("remember", json!({ "key": "rule/put", "value": value, "overwrite": true }))
    };
    remember("first");
    laptop.call(&["delete", "rule/put"]);
    ["second", "third"].into_iter().for_each(|value| _ = remember(value));
    sync_devices(&[&laptop, &phone]);
    let item = phone.call(&["get", "rule/put"]);
    let deletes = item["versions"].as_array().unwrap().iter().filter(|version| version["deleted"] == true);
    assert_eq!(deletes.count(), 1, "{item}");
}

/// A relay, and an upload that elides values, both merge the laptop's transactions into one.
#[test]
fn merged_transactions_keep_each_writes_rights_and_the_value_that_the_model_replaced() {
    for (is_relayed, model_value) in [(true, Some("model")), (true, None), (false, None)] {
        let fixture = Fixture::start();
        // It enrolls first, so that only its own log decides whether the laptop takes it for new.
        let watch = fixture.join_household(&fixture.household, "watch", "owner");
        let [_, laptop] = set_up_outdated_policy(&fixture);
        // A peer merges transactions only for a new device, which it refuses after such a delete.
        if model_value.is_none() {
            watch.call(&["sync"]);
        }
        let daemon = laptop.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
        let agent = Agent::connect(&laptop);
        for text in ["a", "b", "c"] {
            laptop.call(&["put", "note", &text.repeat(20_000)]);
        }
        laptop.call(&["put", "rule/unsent", "owner"]);
        match model_value {
            Some(value) => {
                agent.call_tool("remember", json!({ "key": "rule/unsent", "value": value, "overwrite": true }))
            }
            None => agent.call_tool("forget", json!({ "key": "rule/unsent", "overwrite": true })),
        };
        for key in ["rule/owner", "grant/travel", "note"] {
            laptop.call(&["put", key, "new"]);
        }
        if is_relayed {
            watch.call(&["sync", "--peer", daemon.get_field("listen_address")]);
        }
        drop(daemon);
        sync_devices(&[&watch, &laptop]);
        assert_eq!(
            ["rule/unsent", "rule/owner", "grant/travel"].map(|key| laptop.get_values(key)),
            [&[model_value.unwrap_or("(deleted)"), "owner"][..], &["new"], &["new"]],
            "is_relayed: {is_relayed}, model_value: {model_value:?}"
        );
    }
}

#[test]
fn too_many_allowed_prefixes_are_refused_before_the_save() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let daemon = laptop.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let household = serde_json::from_value(laptop.call(&["status"])["household"].take()).unwrap();
    for (prefix_count, expected_status) in [(257, 400), (256, 200)] {
        let allowed_prefixes: Vec<_> = (0..prefix_count).map(|index| format!("{index:0900}")).collect();
        let build_write = |key: &str| json!({ "key": format!("{key}/{prefix_count}"), "value": "1" });
        let write = json!({ "write": build_write("put"), "allowed_prefixes": allowed_prefixes });
        let reads = Delegation::new(allowed_prefixes).build_reads(household);
        let action = json!({ "request_id": "id", "kind": "any", "reads": reads, "writes": [build_write("action")] });
        for (path, body) in [("write/delegated", write), ("action/submit", json!({ "action": action }))] {
            let (status, response) = client.fetch("POST", path, body);
            assert_eq!(status, expected_status, "{path}: {response}");
            assert_eq!(response.to_string().contains("the limit is 256"), status == 400, "{path}: {response}");
        }
    }
    sync_devices(&[&laptop, &phone]);
    let page = phone.call(&["list"]);
    let keys: Vec<_> = page["items"].as_array().unwrap().iter().map(|item| &item["key"]).collect();
    assert_eq!(keys, ["action/256", "put/256"]);
}

#[test]
fn a_model_erases_only_what_the_clouds_policy_lets_it_forget() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let keys = ["memory/allergy/kim", "memory/diet", "memory/owner/seat", "memory/chat/1"];
    keys.iter().for_each(|key| _ = phone.call(&["put", key, "old"]));
    sync_devices(&[&phone, &laptop]);
    let policy = json!({
        "kinds": { "order": { "required_reads": ["memory/allergy/", "memory/diet"] } },
        "writers": { "memory/owner/": { "roles": ["owner"] } },
    });
    phone.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    let count_values = || {
        sync_devices(&[&phone]);
        keys.map(|key| phone.get_values(key).len())
    };

    let agent = Agent::connect_with(&laptop, &["--allow-erase=memory/"]);
    for prefix in ["memory/", "memory/a", "memory/allergy/", "memory/allergy/kim", "memory/diet", "memory/o"] {
        let result = agent.call_tool("erase", json!({ "prefix": prefix }));
        assert!(result["error"].as_str().is_some_and(|error| error.contains("the policy's")), "{prefix}: {result}");
    }
    assert!(agent.call_tool("erase", json!({ "prefix": "memory/chat/" }))["error"].is_null());
    assert_eq!(count_values(), [1, 1, 1, 0]);

    let agent = Agent::connect_with(&laptop, &["--allow-erase=memory/", "--allow-write=memory/allergy/"]);
    assert!(agent.call_tool("erase", json!({ "prefix": "memory/" }))["error"].is_string());
    assert!(agent.call_tool("erase", json!({ "prefix": "memory/a" }))["error"].is_null());
    assert_eq!(count_values(), [0, 1, 1, 0]);
}
