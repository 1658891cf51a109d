//! Approvals through each interface. The assistant's credentials never approve.

use serde_json::{Value, json};

use crate::{http::HttpClient, mcp::Agent, service_api::build_client, support::*};

/// Returns an owner's device and a member's. An order above 5,000 needs an owner's approval.
pub fn join_family(fixture: &Fixture) -> [Device; 2] {
    let [parent] = fixture.join_owners(["parent"]);
    let policy = json!({ "kinds": { "*": {}, "order": {
        "consistency": "escrow", "budget": "weekly", "approval": { "above": 5000, "roles": ["owner"] },
    }}});
    parent.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    parent.call(&["budget", "set", "weekly", "--limit=100000", "--currency=EUR", "--period=week", "--escrow=20000"]);
    let teenager = fixture.join_household(&fixture.household, "teenager", "member");
    sync_devices(&[&teenager, &parent]);
    [parent, teenager]
}

pub fn build_order(request_id: &str) -> Value {
    json!({
        "request_id": request_id, "kind": "order", "spend": { "budget": "weekly", "amount": 9000 },
        "executor": "device", "payload": { "item": "headphones" },
    })
}

#[test]
fn parent_approves_or_denies_and_the_next_sync_runs_the_effect() {
    let fixture = Fixture::start();
    let [parent, teenager] = join_family(&fixture);
    let exec = format!("--exec={RECORDING_HANDLER}");
    for request_id in ["first", "second"] {
        assert_eq!(
            teenager.submit_action(&build_order(request_id), &[&exec]).expect_json(3)["reason"],
            "needs_approval"
        );
    }
    teenager.run(&["action", "approve", "first"]).expect_error("not an approver");
    parent.submit_action(&build_order("first"), &[]).expect_json(3);
    assert_eq!(parent.call(&["action", "approvals"])["approvals"].as_array().unwrap().len(), 3);
    parent.run(&["action", "approve", "first"]).expect_error("several devices");

    let approved = parent.run(&["action", "approve", "first", "--device=teenager"]).expect_json(0);
    assert_eq!(
        (&approved["state"], &approved["approval"]["payload"]["item"]),
        (&json!("committed"), &json!("headphones"))
    );
    assert_eq!(parent.run(&["action", "deny", "second"]).expect_json(4)["reason"], "denied");
    parent.run(&["action", "approve", "second"]).expect_error("already refused");
    assert!(fixture.read_effects().is_empty());
    teenager.call(&["sync", &exec]);
    assert_eq!(fixture.read_effects(), ["first"]);
    parent.call(&["sync"]);
    assert_eq!(parent.call(&["action", "status", "first", "--device=teenager"])["outcome"], "succeeded");
    assert_eq!(parent.call(&["budget", "show", "weekly"])["spent"], 9000);
}

#[test]
fn only_the_approval_token_approves_or_drops_the_rule() {
    let fixture = Fixture::start();
    let [parent, teenager] = join_family(&fixture);
    let teenager_id = teenager.call(&["status"])["device"].clone();
    let daemon = parent.start_daemon(&[&format!("--exec={RECORDING_HANDLER}")]);
    let (assistant, service) = (HttpClient::for_daemon(&daemon), build_client(&fixture, 1, &fixture.household));
    assert_eq!(assistant.post("action/submit", json!({ "action": build_order("http") }))["reason"], "needs_approval");
    let agent = Agent::connect(&parent);
    let held = agent.call_tool("submit_action", build_order("mcp"));
    assert!(held["next_step"].as_str().unwrap().contains("Only a person"), "{held}");
    assert!(agent.list_tool_names().iter().all(|name| !name.contains("approve") && !name.contains("deny")));
    let mut order = build_order("service");
    order["executor"] = "none".into();
    assert_eq!(service.post("action/submit", json!({ "action": order, "timeout_s": 0 }))["reason"], "needs_approval");

    for (client, expected) in [(&assistant, 403), (&service, 404)] {
        for operation in ["action/approve", "action/deny"] {
            assert_eq!(client.fetch("POST", operation, json!({ "request_id": "http" })).0, expected);
        }
        assert_eq!(client.fetch("POST", "policy/set", json!({ "policy": { "kinds": { "*": {} } } })).0, expected);
        assert_eq!(client.post("action/approvals", json!({}))["approvals"].as_array().unwrap().len(), 3);
    }
    let link = parent.call(&["console"]);
    let token = link["url"].as_str().unwrap().split_once("#token=").unwrap().1;
    assert!(!std::fs::read_to_string(parent.directory.join("daemon.json")).unwrap().contains(token));
    let approver = HttpClient::new(assistant.base_url.clone(), token);
    assert_eq!(approver.post("action/approve", json!({ "request_id": "http" }))["state"], "committed");
    wait_until("the daemon has run the effect", || fixture.read_effects() == ["http"]);
    let get_outcome = || assistant.post("action/status", json!({ "request_id": "http" }))["outcome"].take();
    wait_until("the effect has succeeded", || get_outcome() == "succeeded");
    let budget = json!({ "name": "weekly", "limit": 200_000, "currency": "EUR", "period": "week" });
    for (operation, body) in [
        ("budget/set", budget),
        ("action/report", json!({ "request_id": "http", "report": { "outcome": "succeeded", "charged": 8999 } })),
        ("budget/split", json!({ "name": "weekly", "shares": {} })),
        ("budget/revoke", json!({ "name": "weekly", "device": teenager_id })),
        ("action/refund", json!({ "request_id": "http", "refund_id": "a", "amount": 1 })),
    ] {
        assert_eq!(assistant.fetch("POST", operation, body.clone()).0, 403, "{operation}");
        approver.post(operation, body);
    }
    parent.call(&["budget", "set", "weekly", "--limit=100000", "--currency=EUR", "--period=week"]);
    assert_eq!(parent.call(&["action", "refund", "http", "--refund-id=b", "--amount=1"])["charged"], 8997);
    parent.run(&["action", "deny", "mcp"]).expect_json(4);
    parent.run(&["action", "approve", "service", "--device=cloud"]).expect_json(0);
    assert_eq!(service.post("action/status", json!({ "request_id": "service" }))["state"], "committed");
    parent.run_with_input(&["policy", "set", "-"], "{}").expect_json(0);
    assistant.post("policy/set", json!({ "policy": {} }));
}

#[test]
fn http_token_removes_no_owner_and_nobody_under_an_approval_rule() {
    let fixture = Fixture::start();
    let [parent, teenager] = join_family(&fixture);
    let invite = ["household", "invite", "--household", &fixture.household, "--member=kim", "--role=owner"];
    let partner = fixture.get_device("partner");
    partner.call(&["join", "--name=partner", fixture.run_admin_command(&invite)["invite"].as_str().unwrap()]);
    let daemon = parent.start_daemon(&[]);
    parent.call(&["sync"]);
    let assistant = HttpClient::for_daemon(&daemon);
    let remove_member = |member| assistant.fetch("POST", "member/remove", json!({ "member": member })).0;
    let remove_device = |device: &Device| assistant.fetch("POST", "device/remove", json!({ "device": device.id })).0;
    assert_eq!([remove_member("jonas"), remove_device(&teenager)], [403; 2]);
    parent.run_with_input(&["policy", "set", "-"], "{}").expect_json(0);
    assert_eq!(remove_member("kim"), 403);
    fixture.run_admin_command(&[
        "household",
        "invite",
        "--household",
        &fixture.household,
        "--member=ida",
        "--role=owner",
    ]);
    parent.call(&["sync"]);
    assert_eq!(remove_member("ida"), 403, "an invited owner has no device yet");
    sync_devices(&[&partner, &teenager]);

    assert_eq!([remove_device(&teenager), remove_member("jonas")], [200; 2]);
    parent.call(&["member", "remove", "kim"]);
    partner.run(&["sync"]).expect_error("removed");
}

#[test]
fn allowance_is_spent_offline_by_its_member_and_counts_against_its_parent() {
    let fixture = Fixture::start();
    let [parent, teenager] = join_family(&fixture);
    let arguments = ["budget", "set", "pocket", "--limit=3000", "--currency=EUR", "--period=week", "--escrow=2000"];
    parent.run(&[&arguments[..], &["--parent=absent"]].concat()).expect_error("no budget is named");
    parent.call(&[&arguments[..], &["--parent=weekly", "--member=jonas"]].concat());
    assert_eq!(parent.call(&arguments)["member"], "jonas");
    sync_devices(&[&teenager, &parent, &teenager]);
    let order = json!({ "request_id": "gum", "kind": "order", "spend": { "budget": "pocket", "amount": 500 } });
    assert_eq!(teenager.submit_action(&order, &["--offline"]).expect_json(0)["consistency"], "escrow");
    assert_eq!(parent.submit_action(&order, &[]).expect_json(4)["reason"], "policy");
    sync_devices(&[&teenager, &parent]);
    assert_eq!(["weekly", "pocket"].map(|name| parent.call(&["budget", "show", name])["spent"].clone()), [500, 500]);
}

#[test]
fn every_interface_audits_and_lists_an_approved_action_and_names_the_author_of_a_refusal() {
    let fixture = Fixture::start();
    let [parent, teenager] = join_family(&fixture);
    let version = parent.call(&["put", "rule/toys", "under 100"])["version"].clone();
    sync_devices(&[&parent, &teenager]);
    let reads = json!([teenager.call(&["get", "rule/toys"])["token"]]);
    let mut order = build_order("order");
    order["reads"] = reads.clone();
    teenager.submit_action(&order, &[]).expect_json(3);
    parent.run(&["action", "approve", "order"]).expect_json(0);
    parent.call(&["put", "rule/toys", "none"]);
    parent.call(&["sync"]);
    let refused = teenager.submit_action(&json!({ "request_id": "late", "kind": "book", "reads": reads }), &[]);
    let (change, device) = (&refused.expect_json(4)["changes"][0], &parent.call(&["status"])["device"]);
    assert_eq!((&change["key"], &change["device"], change["time_ms"].is_i64()), (&json!("rule/toys"), device, true));
    parent.call(&["sync"]);

    let audit = parent.call(&["action", "audit", "order"]);
    assert_eq!((&audit["reads"][0]["versions"], &audit["approved_by"]["device"]), (&json!([version]), device));
    assert_eq!((&audit["payload"], &audit["policy"]["approval"]["above"]), (&order["payload"], &json!(5000)));
    let list_ids = |list: Value| {
        Vec::from_iter(list["actions"].as_array().unwrap().iter().map(|status| status["request_id"].clone()))
    };
    assert_eq!(list_ids(parent.call(&["action", "list", "--device=teenager"])), ["late", "order"]);
    assert_eq!(list_ids(parent.call(&["action", "list", "--limit=1", "--since=2020-01-01T00:00:00Z"])), ["late"]);
    let daemon = parent.start_daemon(&[]);
    assert_eq!(parent.call(&["action", "audit", "order"]), audit);
    let (name, filter) = (json!({ "request_id": "order" }), json!({ "state": "committed" }));
    for client in [HttpClient::for_daemon(&daemon), build_client(&fixture, 1, &fixture.household)] {
        assert_eq!(client.post("action/audit", name.clone()), audit);
        assert_eq!(list_ids(client.post("action/list", filter.clone())), ["order"]);
    }
    let agent = Agent::connect(&parent);
    assert_eq!(agent.call_tool("audit_action", name), audit);
    assert_eq!(list_ids(agent.call_tool("list_actions", filter)), ["order"]);
}
