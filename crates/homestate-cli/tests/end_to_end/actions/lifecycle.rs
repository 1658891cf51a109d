//! The lifecycle of actions and effects, across processes.

use std::{fs, process::Command};

use serde_json::json;

use crate::{http::HttpClient, service_api::build_client, support::*};

#[test]
fn running_effect_blocks_no_other_command_and_no_shutdown() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    hub.submit_action(&hub.plan_booking("slow"), &["--offline"]).expect_json(3);
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let mut effects = client.open_stream("effect/stream?kind=book_flight");
    std::thread::scope(|scope| {
        // This sync may have started the effect, and then waits for it.
        scope.spawn(|| hub.run(&["sync", "--timeout=600"]));
        effects.read_event("effect");
        hub.call(&["sync"]);
        hub.call(&["budget", "set", "weekly", "--limit=90000", "--currency=EUR", "--period=week"]);
        let status = hub.submit_action(&hub.plan_booking("fast"), &["--exec=true"]).expect_json(0);
        assert_eq!(status["outcome"], "succeeded");
        hub.run(&["action", "report", "slow", "--outcome=failed"]).expect_error("pending effect");

        assert!(Command::new("sh").args(["-c", &format!("kill {}", daemon.get_pid())]).status().unwrap().success());
        let is_released = || homestate::Store::open(&hub.directory, &build_guardless_options()).is_ok();
        wait_until("the daemon has released the store", is_released);
    });
    assert_eq!(hub.call(&["action", "status", "slow"])["outcome"], "unknown");
}

fn build_guardless_options() -> homestate::Options {
    homestate::Options { guard: std::sync::Arc::new(homestate::action::UnavailableGuard), ..Default::default() }
}

#[test]
fn missing_handler_is_not_run_and_the_payload_reaches_a_handler_unchanged() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let status = laptop.submit_action(&laptop.plan_booking("typo"), &["--exec=./no-such-handler"]).expect_json(0);
    assert_eq!((&status["outcome"], &status["charged"]), (&json!("not_run"), &json!(0)));

    let payload = r#"{"z": 94.95886283158103, "id": 18446744073709551617}"#;
    let action = format!(
        r#"{{"request_id": "exact", "kind": "set_timer", "executor": "device", "payload": {payload},
            "writes": [{{"key": "alarm", "value": [7, 30]}}]}}"#
    );
    laptop.run_with_input(&["action", "submit", "-", "--exec", RECORDING_HANDLER], action).expect_json(0);
    let effect = fs::read_to_string(fixture.get_path("effects.jsonl")).unwrap();
    assert!(effect.contains(payload), "{effect}");
    assert_eq!(laptop.get_values("alarm"), ["[7, 30]"]);
}

#[test]
fn service_action_is_decided_after_its_request_has_returned() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let client = build_client(&fixture, 0, &fixture.household);
    let submit = |request_id: &str, expires_in_s: u64| {
        let action =
            json!({ "request_id": request_id, "kind": "book", "fresh_from": [phone.id], "expires_in_s": expires_in_s });
        client.post("action/submit", json!({ "action": action, "timeout_s": 0 }))
    };
    let get_status = |request_id: &str| client.post("action/status", json!({ "request_id": request_id }));
    assert_eq!(submit("kept", 600)["reason"], "fresh_from");
    submit("brief", 1);
    wait_until("the hold has expired", || get_status("brief")["reason"] == "expired");
    phone.call(&["sync"]);
    assert_eq!(get_status("kept")["state"], "committed");
}

#[test]
fn policy_binds_a_new_device_before_its_first_sync() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let mut kinds: serde_json::Map<_, _> = (0..200).map(|index| (format!("{index:0200}"), json!({}))).collect();
    kinds.insert("set_timer".into(), json!({ "consistency": "local" }));
    let policy = json!({ "kinds": kinds, "writers": { "rule/": { "roles": ["owner"] } } });
    phone.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    let tablet = fixture.join_household(&fixture.household, "tablet", "member");
    tablet.run(&["put", "rule/bedtime", "never"]).expect_error("writer");
    tablet.submit_action(&json!({ "request_id": "1", "kind": "set_timer" }), &["--offline"]).expect_json(0);

    phone.run_with_input(&["policy", "set", "-"], "{}").expect_json(0);
    tablet.call(&["sync"]);
    tablet.call(&["put", "rule/bedtime", "never"]);
}

#[test]
fn deeply_nested_result_is_listed_on_another_device() {
    let fixture = Fixture::start();
    let [laptop, hub] = fixture.join_owners(["laptop", "hub"]);
    let result = format!("{}{}", "[".repeat(125), "]".repeat(125));
    laptop.submit_action(&json!({ "request_id": "deep", "kind": "note" }), &[]).expect_json(0);
    assert_eq!(
        laptop.run(&["action", "report", "deep", "--outcome=succeeded", "--result", &result]).exit_code,
        Some(0)
    );
    hub.call(&["sync"]);
    for has_daemon in [false, true] {
        let _daemon = has_daemon.then(|| hub.start_daemon(&["--offline"]));
        let listed = hub.run(&["action", "list"]);
        assert!(listed.stdout.split_whitespace().collect::<String>().contains(&result), "{listed:?}");
    }
}

#[test]
fn a_submission_keeps_a_write_that_its_own_connection_downloads() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    // The download precedes the submission in most attempts.
    for key in (0..10).map(|index| format!("trip-{index}")) {
        phone.call(&["put", &key, "unseen"]);
        phone.call(&["sync"]);
        let writes = json!([{ "key": key, "value": "booked" }]);
        let action = json!({ "request_id": key, "kind": "book", "on_unavailable": "refuse", "writes": writes });
        let result = laptop.submit_action(&action, &["--timeout=100"]);
        laptop.call(&["sync"]);
        assert_eq!(laptop.get_values(&key), ["booked", "unseen"], "{result:?}");
    }
}
