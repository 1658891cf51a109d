//! The terms of an action that involve another device or the passage of time, on a real cluster.

use std::time::Duration;

use serde_json::{Value, json};

use crate::{service_api::build_client, support::*};

/// Builds a booking with no effect, on a current read of `rule/`, with the fields of `terms`.
fn plan_action(device: &Device, request_id: &str, terms: Value) -> Value {
    let mut action = device.plan_booking(request_id);
    action["executor"] = "none".into();
    action.as_object_mut().unwrap().extend(terms.as_object().unwrap().clone());
    action
}

#[track_caller]
fn get_refusal_reason(device: &Device, request_id: &str) -> Value {
    device.run(&["action", "status", request_id]).expect_json(4)["reason"].take()
}

#[test]
fn fresh_from_waits_for_the_device_until_a_cancellation_or_the_expiry() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    let submit_waiting = |request_id| {
        let action = plan_action(&laptop, request_id, json!({ "fresh_from": [phone.id] }));
        assert_eq!(laptop.submit_action(&action, &[]).expect_json(3)["reason"], "fresh_from");
    };
    phone.call(&["put", "rule/no-red-eye", "true"]);
    submit_waiting("red-eye");
    sync_devices(&[&phone, &laptop]);
    assert_eq!(get_refusal_reason(&laptop, "red-eye"), "stale_read");

    ["day", "cancelled"].into_iter().for_each(submit_waiting);
    let cancelled = laptop.run(&["action", "cancel", "cancelled"]).expect_json(4);
    assert!(cancelled["reason"] == "cancelled" && cancelled["decided_at_ms"].is_i64(), "{cancelled}");
    let terms = json!({ "expires_in_s": 1 });
    laptop.submit_action(&plan_action(&laptop, "expired", terms), &["--offline"]).expect_json(3);
    std::thread::sleep(Duration::from_millis(1100));
    sync_devices(&[&phone, &laptop]);
    assert_eq!(get_refusal_reason(&laptop, "expired"), "expired");
    assert_eq!(laptop.call(&["action", "status", "day"])["state"], "committed");
    assert_eq!(laptop.call(&["budget", "show", "weekly"])["spent"], 10_000);
}

#[test]
fn idempotency_key_commits_one_action_of_the_household_until_that_fails() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    let submit_trip = |device: &Device, request_id| {
        device.submit_action(&plan_action(device, request_id, json!({ "idempotency_key": "trip-17" })), &[])
    };
    submit_trip(&laptop, "first").expect_json(0);
    assert_eq!(submit_trip(&phone, "second").expect_json(4)["reason"], "duplicate");
    laptop.call(&["action", "report", "first", "--outcome=failed"]);
    submit_trip(&phone, "third").expect_json(0);
    assert_eq!(phone.call(&["budget", "show", "weekly"])["spent"], 10_000);
}

#[test]
fn action_without_a_spend_or_without_the_gate_is_refused() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let undeclared = plan_action(&laptop, "undeclared", json!({ "spend": null }));
    assert_eq!(laptop.submit_action(&undeclared, &[]).expect_json(4)["reason"], "missing_spend");
    let client = build_client(&fixture, 0, &fixture.household);
    assert_eq!(client.post("action/submit", json!({ "action": undeclared }))["reason"], "missing_spend");
    let urgent = plan_action(&laptop, "urgent", json!({ "on_unavailable": "refuse" }));
    assert_eq!(laptop.submit_action(&urgent, &["--offline"]).expect_json(4)["reason"], "unavailable");
}

#[test]
fn offline_rule_contests_the_commits_of_a_device_and_of_the_cloud_service() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    phone.call(&["put", "rule/no-red-eye", "true"]);
    let client = build_client(&fixture, 0, &fixture.household);
    let by_service = client.post("action/submit", json!({ "action": plan_action(&laptop, "service", json!({})) }));
    let by_device = laptop.submit_action(&plan_action(&laptop, "device", json!({})), &[]).expect_json(0);
    assert_eq!([&by_service["contested"], &by_device["contested"]], [false; 2]);

    sync_devices(&[&phone, &laptop]);
    for request_id in ["service", "device"] {
        assert_eq!(client.post("action/status", json!({ "request_id": request_id }))["contested"], true);
        assert_eq!(laptop.call(&["action", "status", request_id])["contested"], true);
    }
}
