//! `not_before` on a real cluster. Each test waits only for the webhook, because any request would activate the household.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::{
    mcp::Agent,
    restore::{erase_disks_and_restore, run_backup_command, start_with_webhooks},
    service_api::build_client,
    support::*,
};

/// Longer than a household stays active without a request.
const DELAY: SignedDuration = SignedDuration::from_secs(5);

fn build_reminder(request_id: &str, time: Timestamp) -> Value {
    json!({ "request_id": request_id, "kind": "remind", "executor": "cloud", "not_before": time.to_string() })
}

#[test]
fn webhooks_leave_at_their_times_with_no_device_online() {
    let (fixture, webhooks, _runtime) = start_with_webhooks();
    let [phone] = fixture.join_owners(["phone"]);
    let (now, distant) = (Timestamp::now(), Timestamp::MAX - SignedDuration::from_hours(1));
    let mut invalid = build_reminder("invalid", now);
    invalid["not_before"] = "2027-03-01 08:00".into();
    phone.submit_action(&invalid, &[]).expect_error("offset");
    assert_eq!(phone.submit_action(&build_reminder("distant", distant), &[]).expect_json(3)["reason"], "scheduled");
    assert_eq!(
        Agent::connect(&phone).call_tool("submit_action", build_reminder("mcp", distant))["reason"],
        "scheduled"
    );
    let (service, times) = (build_client(&fixture, 1, &fixture.household), [now + DELAY, now + DELAY * 2]);
    service.post("action/submit", json!({ "action": build_reminder("second", times[1]) }));
    phone.submit_action(&build_reminder("first", times[0]), &[]);
    wait_until("both webhooks have arrived", || webhooks.lock().len() == 2);
    for (request_id, time) in ["first", "second"].into_iter().zip(times) {
        let status = service.post("action/status", json!({ "request_id": request_id }));
        assert!(status["decided_at_ms"].as_i64() >= Some(time.as_millisecond()), "{status}");
    }
}

#[test]
fn schedule_survives_a_restart_of_every_node_and_a_restore() {
    let (mut fixture, webhooks, _runtime) = start_with_webhooks();
    run_backup_command(&fixture, "backup");
    for request_id in ["restart", "restore"] {
        let action = build_reminder(request_id, Timestamp::now() + DELAY * 2);
        build_client(&fixture, 1, &fixture.household).post("action/submit", json!({ "action": action }));
        if request_id == "restore" {
            erase_disks_and_restore(&mut fixture);
        } else {
            (1..=3).for_each(|node| fixture.cluster.kill_node(node).unwrap());
            (1..=3).for_each(|node| fixture.cluster.start_node(node).unwrap());
        }
        wait_until("the webhook has arrived", || webhooks.lock().contains(&json!(request_id)));
        let get_outcome = || {
            build_client(&fixture, 1, &fixture.household).post("action/status", json!({ "request_id": request_id }))["outcome"].take()
        };
        wait_until("the outcome is recorded", || get_outcome() == "succeeded");
    }
    assert_eq!(*webhooks.lock(), ["restart", "restore"]);
}
