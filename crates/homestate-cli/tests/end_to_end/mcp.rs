//! `homestate mcp`, through the client of the official Rust SDK.

use rmcp::{
    RoleClient, ServiceExt, model::CallToolRequestParams, service::RunningService, transport::TokioChildProcess,
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::support::*;

pub struct Agent {
    client: Option<RunningService<RoleClient, ()>>,
    runtime: Runtime,
}

impl Agent {
    pub fn connect(device: &Device) -> Self {
        let runtime = Runtime::new().unwrap();
        let mut command = tokio::process::Command::from(device.build_command(PROGRAM));
        command.args(["mcp", "--exec", RECORDING_HANDLER]);
        let client = runtime.block_on(async { ().serve(TokioChildProcess::new(command).unwrap()).await }).unwrap();
        Self { client: Some(client), runtime }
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
    let agent = Agent::connect(&laptop);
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
    let agent = Agent::connect(&laptop);
    agent.call_tool("recall", json!({ "prefix": "rule/" }));
    phone.call(&["put", "rule/red-eye", "never"]);
    sync_devices(&[&phone, &laptop]);
    assert_eq!(agent.call_tool("remember", json!({ "key": "rule/red-eye", "value": "allowed" }))["conflict"], true);
    assert_eq!(agent.call_tool("submit_action", build_booking("trip"))["reason"], "stale_read");
}
