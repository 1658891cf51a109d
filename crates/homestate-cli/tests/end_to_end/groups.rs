//! Groups, `depends_on` and `writes_on_success` through each interface.

use serde_json::{Value, json};

use crate::{approvals::join_family, http::HttpClient, mcp::Agent, service_api::build_client, support::*};

/// Records each effect, and declines that of `late-hotel`.
const HANDLER: &str = "--exec=if tee -a effects.jsonl | grep -q late-hotel; then exit 10; fi";

fn build_trip(group_id: &str, executor: &str) -> Value {
    let actions = ["flight", "hotel", "taxi"].map(|part| {
        json!({
            "request_id": format!("{group_id}-{part}"), "kind": "book", "spend": { "budget": "weekly", "amount": 1000 },
            "executor": executor, "writes_on_success": [{ "key": format!("{group_id}/{part}"), "value": "booked" }],
        })
    });
    json!({ "group_id": group_id, "actions": actions })
}

fn submit_group(device: &Device, group: &Value, options: &[&str]) -> CommandResult {
    device.run_with_input(&[&["action", "submit-group", "-"], options].concat(), group.to_string())
}

fn list_field(status: &Value, field: &str) -> Value {
    status["actions"].as_array().unwrap().iter().map(|action| action[field].clone()).collect()
}

#[test]
fn command_runs_a_groups_effects_in_order_with_and_without_a_daemon() {
    for has_daemon in [false, true] {
        let fixture = Fixture::start();
        let [laptop, _] = join_family(&fixture);
        let _daemon = has_daemon.then(|| laptop.start_daemon(&[]));
        assert_eq!(
            list_field(&submit_group(&laptop, &build_trip("trip", "device"), &[]).expect_json(3), "reason")[0],
            "no_handler"
        );
        let status = submit_group(&laptop, &build_trip("trip", "device"), &[HANDLER]).expect_json(0);
        assert_eq!(list_field(&status, "outcome"), json!(["succeeded", "succeeded", "succeeded"]));
        let status = submit_group(&laptop, &build_trip("late", "device"), &[HANDLER]).expect_json(0);
        assert_eq!(list_field(&status, "outcome"), json!(["succeeded", "failed", "not_run"]));
        assert_eq!(fixture.read_effects(), ["trip-flight", "trip-hotel", "trip-taxi", "late-flight", "late-hotel"]);
        assert_eq!(["late/flight", "late/hotel"].map(|key| laptop.get_values(key).len()), [1, 0]);
        assert_eq!(laptop.call(&["budget", "show", "weekly"])["spent"], 4000);

        let mut costly = build_trip("costly", "device");
        costly["actions"][1]["spend"]["amount"] = 95_500.into();
        let status = submit_group(&laptop, &costly, &[HANDLER]).expect_json(4);
        assert_eq!(list_field(&status, "reason"), json!(["group_failed", "over_budget", "group_failed"]));
    }
}

#[test]
fn one_sync_runs_a_group_and_a_sequence_that_were_queued_offline() {
    for has_daemon in [false, true] {
        let fixture = Fixture::start();
        let [laptop, _] = join_family(&fixture);
        submit_group(&laptop, &build_trip("trip", "device"), &["--offline"]).expect_json(3);
        let mut previous_id = "trip-taxi".to_owned();
        for mut action in build_trip("next", "device")["actions"].as_array().unwrap().clone() {
            action["depends_on"] = json!([previous_id]);
            previous_id = action["request_id"].as_str().unwrap().to_owned();
            assert_eq!(laptop.submit_action(&action, &["--offline", HANDLER]).expect_json(3)["reason"], "dependency");
        }
        let orphan = json!({ "request_id": "orphan", "kind": "book", "depends_on": ["absent"] });
        laptop.submit_action(&orphan, &[]).expect_error("depends_on");
        let _daemon = has_daemon.then(|| laptop.start_daemon(&[]));
        laptop.call(&["sync", HANDLER]);
        let expected = ["trip-flight", "trip-hotel", "trip-taxi", "next-flight", "next-hotel", "next-taxi"];
        assert_eq!(fixture.read_effects(), expected);
        assert_eq!(laptop.get_values("next/taxi"), ["booked"]);
    }
}

#[test]
fn both_http_apis_and_mcp_submit_a_group() {
    let fixture = Fixture::start();
    let [laptop, _] = join_family(&fixture);
    let status = Agent::connect(&laptop).call_tool("submit_group", build_trip("mcp", "device"));
    assert_eq!(list_field(&status, "outcome"), json!(["succeeded", "succeeded", "succeeded"]));
    assert_eq!(laptop.get_values("mcp/taxi"), ["booked"]);

    let daemon = laptop.start_daemon(&[]);
    for (client, group_id) in
        [(HttpClient::for_daemon(&daemon), "daemon"), (build_client(&fixture, 2, &fixture.household), "service")]
    {
        let mut request = json!({ "group": build_trip(group_id, "none") });
        let status = client.post("action/submit-group", request.clone());
        assert_eq!(
            (&status["state"], &status),
            (&json!("committed"), &client.post("action/submit-group", request.clone()))
        );
        let key = format!("{group_id}/hotel");
        assert_eq!(client.post("get", json!({ "key": key }))["versions"], json!([]));
        client.post(
            "action/report",
            json!({ "request_id": format!("{group_id}-hotel"), "report": { "outcome": "succeeded" } }),
        );
        assert_eq!(client.post("get", json!({ "key": key }))["versions"][0]["value"], "booked");
        request["group"]["actions"][2]["kind"] = "other".into();
        assert_eq!(client.fetch("POST", "action/submit-group", request).0, 400);
    }
}
