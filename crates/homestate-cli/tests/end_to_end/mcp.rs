//! `homestate mcp`, through the client of the official Rust SDK.

mod delegation;
mod overwrites;
mod own_writes;
mod raw;
mod renewal;

use rmcp::{
    RoleClient, ServiceExt, model::CallToolRequestParams, service::RunningService, transport::TokioChildProcess,
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

pub use self::raw::RawAgent;
use crate::support::*;

pub struct Agent {
    client: Option<RunningService<RoleClient, ()>>,
    runtime: Runtime,
}

impl Agent {
    pub fn connect(device: &Device) -> Self {
        Self::connect_with(device, &[])
    }

    pub fn connect_with(device: &Device, options: &[&str]) -> Self {
        let runtime = Runtime::new().unwrap();
        let mut command = tokio::process::Command::from(device.build_command(PROGRAM));
        command.args(["mcp", "--exec", RECORDING_HANDLER]).args(options);
        let client = runtime.block_on(async { ().serve(TokioChildProcess::new(command).unwrap()).await }).unwrap();
        Self { client: Some(client), runtime }
    }

    pub fn list_tool_names(&self) -> Vec<String> {
        let tools = self.runtime.block_on(self.client.as_ref().unwrap().list_all_tools()).unwrap();
        tools.into_iter().map(|tool| tool.name.into_owned()).collect()
    }

    pub fn call_tool(&self, name: &'static str, arguments: Value) -> Value {
        let request = CallToolRequestParams::new(name).with_arguments(arguments.as_object().unwrap().clone());
        let result = self.runtime.block_on(self.client.as_ref().unwrap().call_tool(request)).unwrap();
        let document = result.structured_content.unwrap();
        assert_eq!(result.is_error == Some(true), document["error"].is_string());
        document
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        let _ = self.runtime.block_on(self.client.take().unwrap().cancel());
    }
}

#[test]
fn recalls_are_attached_and_a_refusal_says_what_to_read_again() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    let agent = Agent::connect(&laptop);
    let missing = agent.call_tool("explain_action", build_booking("unread"));
    assert_eq!((&missing["reason"], &missing["recall"]), (&json!("missing_read"), &json!([{ "prefix": "rule/" }])));
    agent.call_tool("recall", json!({ "prefix": "rule/" }));
    agent.call_tool("recall", json!({ "key": "calendar/friday" }));
    let mut weakened = build_booking("weakened");
    weakened["consistency"] = "local".into();
    assert_eq!(agent.call_tool("submit_action", weakened)["reason"], "policy");

    phone.call(&["put", "rule/no-red-eye", "true"]);
    phone.call(&["put", "calendar/friday", "dentist"]);
    sync_devices(&[&phone, &laptop]);
    // The model's own write must not hide the phone's.
    agent.call_tool("remember", json!({ "key": "rule/seat", "value": "aisle" }));
    let refused = agent.call_tool("submit_action", build_booking("stale"));
    assert_eq!(refused["recall"], json!([{ "key": "calendar/friday" }, { "prefix": "rule/" }]));
    for arguments in refused["recall"].as_array().unwrap() {
        agent.call_tool("recall", arguments.clone());
    }
    agent.call_tool("recall", json!({ "prefix": "trip/" }));
    agent.call_tool("remember", json!({ "key": "rule/meal", "value": "vegetarian" }));
    for request_id in ["outbound", "outbound", "return"] {
        assert_eq!(agent.call_tool("submit_action", build_booking(request_id))["outcome"], "succeeded");
    }
    assert_eq!(fixture.read_effects(), ["outbound", "return"]);
    assert_eq!(agent.call_tool("check_budget", json!({ "name": "weekly" }))["spent"], 20_000);
}

#[test]
fn conflict_blocks_actions_until_the_model_resolves_it() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    phone.call(&["put", "rule/seat", "aisle"]);
    laptop.call(&["put", "rule/seat", "window"]);
    sync_devices(&[&phone, &laptop]);
    let _daemon = laptop.start_daemon(&[]);
    let agent = Agent::connect_with(&laptop, &["--allow-write=rule/"]);
    let resolution = json!({ "key": "rule/seat", "value": "aisle" });
    assert!(agent.call_tool("resolve_conflict", resolution.clone())["error"].is_string());
    assert_eq!(agent.call_tool("recall", json!({ "prefix": "rule/" }))["items"][0]["conflict"], true);
    assert_eq!(agent.call_tool("submit_action", build_booking("flagged"))["reason"], "conflict");
    let mut accepting = build_booking("accepting");
    accepting["accept_conflicts"] = true.into();
    assert!(agent.call_tool("submit_action", accepting)["error"].is_string());

    assert_eq!(agent.call_tool("resolve_conflict", resolution)["conflict"], false);
    assert_eq!(agent.call_tool("submit_action", build_booking("resolved"))["outcome"], "succeeded");
    assert_eq!(laptop.get_values("rule/seat"), ["aisle"]);
}

#[test]
fn write_under_a_recalled_prefix_does_not_overwrite_an_unseen_insert() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    let agent = Agent::connect_with(&laptop, &["--allow-write=rule/"]);
    agent.call_tool("recall", json!({ "prefix": "rule/" }));
    phone.call(&["put", "rule/red-eye", "never"]);
    sync_devices(&[&phone, &laptop]);
    assert_eq!(agent.call_tool("remember", json!({ "key": "rule/red-eye", "value": "allowed" }))["conflict"], true);
    assert_eq!(agent.call_tool("submit_action", build_booking("trip"))["reason"], "stale_read");
}

#[test]
fn writes_have_a_members_rights_and_never_create_a_grant() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let policy = json!({
        "kinds": { "note": {}, "pay": { "grant": "approval/pay" } },
        "writers": { "rule/": { "roles": ["owner"] }, "list/": { "members": ["gisela"] } },
    });
    laptop.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    assert_eq!(laptop.run(&["mcp", "--allow-write", "grant/"]).exit_code, Some(2));
    for (prefix, key, is_allowed) in [
        ("rule/seat/", "rule/limit", false),
        ("rule/seat/", "rule/seat/side", true),
        ("rule/seat/", "list/milk", true),
        ("", "grant/travel", false),
        ("", "approval/pay", false),
    ] {
        let agent = Agent::connect_with(&laptop, &["--allow-write", prefix]);
        agent.call_tool("recall", json!({ "key": key }));
        let write = json!({ "key": key, "value": "yes" });
        let action = json!({ "request_id": key, "kind": "note", "writes": [write] });
        for (tool, arguments) in [("remember", write.clone()), ("resolve_conflict", write), ("submit_action", action)] {
            assert_eq!(agent.call_tool(tool, arguments)["error"].is_null(), is_allowed, "{tool} {key}");
        }
        assert_eq!(laptop.get_values(key).len(), usize::from(is_allowed));
    }
    laptop.call(&["put", "grant/travel", "yes"]);
    let agent = Agent::connect(&laptop);
    assert!(agent.call_tool("forget", json!({ "key": "rule/seat/side", "overwrite": true }))["error"].is_string());
    assert!(agent.call_tool("forget", json!({ "key": "grant/travel", "overwrite": true }))["error"].is_null());
}

#[test]
fn omitted_executor_is_the_policys_or_else_the_handler() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let policy = json!({ "kinds": { "call": {}, "note": { "executor": "none" } } });
    laptop.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    let agent = Agent::connect(&laptop);
    for kind in ["call", "call", "note"] {
        assert_eq!(agent.call_tool("submit_action", json!({ "request_id": kind, "kind": kind }))["state"], "committed");
    }
    let restarted = Agent::connect(&laptop);
    restarted.call_tool("recall", json!({ "prefix": "rule/" }));
    let retried = restarted.call_tool("submit_action", json!({ "request_id": "call", "kind": "call" }));
    assert!(retried["error"].as_str().unwrap().contains(r#""outcome":"succeeded""#), "{retried}");
    assert_eq!(fixture.read_effects(), ["call"]);
}

#[test]
fn pages_fit_a_context_and_only_the_last_satisfies_a_required_read() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let build_value = |index| if index == 7 { "é\u{1}".repeat(30_000) } else { "v".repeat(100) };
    let build_line =
        |key: String, value: String| json!({ "key": key, "value": value, "conflict": true }).to_string() + "\n";
    let mut lines: String =
        (0..1_100).map(|index| build_line(format!("rule/{index:04}"), build_value(index))).collect();
    lines.extend((0..2_200).map(|index| build_line(format!("split/{}", index / 2), index.to_string())));
    laptop.run_with_input(&["import", "-"], lines).expect_json(0);
    let agent = Agent::connect(&laptop);
    let read_pages = |tool, mut arguments: Value, check_unfinished: &dyn Fn()| {
        let mut values = std::collections::BTreeMap::<String, String>::new();
        loop {
            let page = agent.call_tool(tool, arguments.clone());
            assert!(page.to_string().len() < 50_000);
            for item in page["items"].as_array().unwrap() {
                *values.entry(item["key"].as_str().unwrap().into()).or_default() +=
                    item["versions"][0]["value"].as_str().unwrap();
            }
            if page["next_page"].is_null() {
                assert!(agent.call_tool(tool, arguments)["error"].is_string());
                return values;
            }
            check_unfinished();
            arguments["page"] = page["next_page"].clone();
        }
    };
    let get_reason = || agent.call_tool("explain_action", build_booking("trip"))["reason"].clone();
    let rules = read_pages("recall", json!({ "prefix": "rule/" }), &|| assert_eq!(get_reason(), "missing_read"));
    assert!(rules.into_values().eq((0..1_100).map(build_value)));
    assert_eq!(
        read_pages("recall", json!({ "key": "rule/0007" }), &|| drop(get_reason()))["rule/0007"],
        build_value(7)
    );
    assert_eq!(read_pages("list_conflicts", json!({}), &|| {}).len(), 1_100);
    assert_eq!(agent.call_tool("submit_action", build_booking("trip"))["outcome"], "succeeded");
}

#[test]
fn each_session_supersedes_only_what_it_recalled() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for (key, has_daemon) in [("direct", false), ("daemon", true)] {
        let _daemon = has_daemon.then(|| laptop.start_daemon(&["--offline"]));
        let [planner, editor] = [(); 2].map(|()| Agent::connect(&laptop));
        laptop.call(&["put", key, "old"]);
        planner.call_tool("recall", json!({ "key": key }));
        editor.call_tool("remember", json!({ "key": key, "value": "unseen", "overwrite": true }));
        editor.call_tool("recall", json!({ "key": key }));
        for value in ["draft", "planned"] {
            assert_eq!(planner.call_tool("remember", json!({ "key": key, "value": value }))["conflict"], true);
        }
        assert_eq!(laptop.get_values(key), ["planned", "unseen"]);
    }
}

#[test]
fn a_session_supersedes_the_write_of_its_action_that_was_held() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "seat", "old"]);
    let agent = Agent::connect_with(&laptop, &["--offline"]);
    agent.call_tool("recall", json!({ "key": "seat" }));
    let writes = json!([{ "key": "seat", "value": "booked" }]);
    let action = json!({ "request_id": "trip", "kind": "book", "executor": "none", "writes": writes });
    assert_eq!(agent.call_tool("submit_action", action)["state"], "held");
    laptop.call(&["sync"]);
    assert_eq!(laptop.get_values("seat"), ["booked"]);
    assert_eq!(agent.call_tool("remember", json!({ "key": "seat", "value": "changed" }))["conflict"], false);
}

#[test]
fn a_retry_after_an_error_has_the_reads_of_the_saved_action() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    laptop.call(&["cloud", "set", &silent_listener.local_addr().unwrap().to_string()]);
    let (daemon, agent) = (laptop.start_daemon(&[]), Agent::connect(&laptop));
    let action = json!({ "request_id": "trip", "kind": "book" });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the action is held", || laptop.run(&["action", "status", "trip"]).exit_code == Some(3));
            drop(daemon);
        });
        assert!(agent.call_tool("submit_action", action.clone())["error"].is_string());
    });
    let _daemon = laptop.start_daemon(&["--offline"]);
    agent.call_tool("recall", json!({ "key": "trip" }));
    assert_eq!(agent.call_tool("submit_action", action)["state"], "held");
}

#[test]
fn a_held_action_supersedes_only_the_held_writes_of_its_own_session() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for (key, has_daemon) in [("direct", false), ("served", true)] {
        let daemon = has_daemon.then(|| laptop.start_daemon(&["--offline"]));
        let agents = [(); 2].map(|()| Agent::connect_with(&laptop, &["--offline"]));
        for (index, value) in [(0, "reserved"), (1, "bought"), (0, "booked")] {
            let writes = json!([{ "key": key, "value": value }]);
            let action =
                json!({ "request_id": format!("{key}/{value}"), "kind": "book", "executor": "none", "writes": writes });
            assert_eq!(agents[index].call_tool("submit_action", action)["state"], "held");
        }
        drop((agents, daemon));
        laptop.call(&["sync"]);
        assert_eq!(laptop.get_values(key), ["booked", "bought"]);
    }
}

#[test]
fn a_call_that_waits_for_a_connection_releases_the_store_to_a_command() {
    let mut fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    (1..=3).for_each(|node| fixture.cluster.kill_node(node).unwrap());
    let agent = Agent::connect(&laptop);
    // This lock is what a waiting command holds, without its timeout.
    let directory = std::fs::File::open(&laptop.directory).unwrap();
    directory.lock_shared().unwrap();
    assert_eq!(agent.call_tool("submit_action", json!({ "request_id": "trip", "kind": "book" }))["state"], "held");
    let error = agent.call_tool("sync", json!({}))["error"].to_string();
    assert!(error.contains("another process waits for the store"), "{error}");
    assert_eq!(laptop.run(&["action", "status", "trip"]).exit_code, Some(3));
}
