//! The gate, effects and budgets, through the commands and their exit codes.

mod lifecycle;

use serde_json::{Value, json};

use crate::support::*;

pub fn build_purchase(request_id: &str, amount: u64) -> Value {
    json!({ "request_id": request_id, "kind": "buy_groceries", "spend": { "budget": "weekly", "amount": amount } })
}

#[test]
fn held_action_is_refused_for_a_new_rule_and_the_next_plan_runs_once() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.set_up_contracts();
    let red_eye = laptop.plan_booking("red-eye");
    laptop.submit_action(&red_eye, &["--offline", "--exec", RECORDING_HANDLER]).expect_json(3);
    assert_eq!(laptop.call(&["status"])["held_actions"], 1);
    phone.call(&["put", "rule/no-red-eye", "true"]);
    phone.call(&["sync"]);
    laptop.call(&["sync", "--exec", RECORDING_HANDLER]);
    let refused = laptop.run(&["action", "status", "red-eye"]).expect_json(4);
    assert_eq!((&refused["reason"], &refused["changed_keys"]), (&json!("stale_read"), &json!(["rule/no-red-eye"])));

    let mut day_flight = laptop.plan_booking("day");
    for _ in 0..2 {
        assert_eq!(
            laptop.submit_action(&day_flight, &["--exec", RECORDING_HANDLER]).expect_json(0)["outcome"],
            "succeeded"
        );
    }
    assert_eq!(fixture.read_effects(), ["day"]);
    assert_eq!(laptop.get_values("trip/day"), ["booked"]);
    day_flight["spend"]["amount"] = 1.into();
    laptop.submit_action(&day_flight, &[]).expect_error("day");
    sync_devices(&[&laptop, &phone]);
    assert_eq!(phone.call(&["budget", "show", "weekly"])["spent"], 10_000);
    assert_eq!(phone.call(&["action", "list"])["actions"].as_array().unwrap().len(), 2);
}

#[test]
fn held_action_waits_for_a_handler_and_can_be_cancelled() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let explained = laptop.run_with_input(&["action", "explain", "-"], laptop.plan_booking("kept").to_string());
    explained.expect_json(3);
    assert_eq!(laptop.call(&["status"])["held_actions"], 0);
    for request_id in ["kept", "cancelled"] {
        laptop.submit_action(&laptop.plan_booking(request_id), &["--offline"]).expect_json(3);
    }
    laptop.call(&["sync"]);
    assert_eq!(laptop.run(&["action", "status", "kept"]).expect_json(3)["reason"], "no_handler");
    assert_eq!(laptop.run(&["action", "cancel", "cancelled"]).expect_json(4)["reason"], "cancelled");
    laptop.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(laptop.call(&["action", "status", "kept"])["outcome"], "succeeded");
    assert_eq!(fixture.read_effects(), ["kept"]);
}

#[test]
fn handler_of_an_action_that_names_no_executor_is_an_error() {
    for has_daemon in [false, true] {
        let fixture = Fixture::start();
        let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
        let _daemon = has_daemon.then(|| laptop.start_daemon(&[]));
        let submit = |action: &Value| laptop.submit_action(action, &["--exec", RECORDING_HANDLER]);
        for (request_id, executor) in [("silent", "none"), ("corrected", "device")] {
            let mut action = json!({ "request_id": request_id, "kind": "note" });
            submit(&action).expect_error("names an executor");
            laptop
                .submit_action(&action, &["--offline", "--exec", RECORDING_HANDLER])
                .expect_error("names an executor");
            laptop.run(&["action", "status", request_id]).expect_error(request_id);
            action["executor"] = executor.into();
            submit(&action).expect_json(0);
        }
        let retried = json!({ "request_id": "retried", "kind": "note" });
        laptop.submit_action(&retried, &[]).expect_json(0);
        submit(&retried).expect_json(0);

        let policy_path = fixture.get_path("executor-policy.json");
        std::fs::write(&policy_path, r#"{"kinds": {"note": {"executor": "device"}}}"#).unwrap();
        phone.call(&["policy", "set", policy_path.to_str().unwrap()]);
        submit(&json!({ "request_id": "by-policy", "kind": "note" })).expect_json(0);
        assert_eq!(fixture.read_effects(), ["corrected", "by-policy"]);
    }
}

#[test]
fn outcomes_reports_and_refunds_settle_the_budget() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let get_spent = || {
        laptop.call(&["sync"]);
        laptop.call(&["budget", "show", "weekly"])["spent"].take()
    };
    for (request_id, handler, spent) in [("failed", "exit 10", 0), ("unknown", "echo noise; exit 1", 10_000)] {
        let status = laptop.submit_action(&laptop.plan_booking(request_id), &["--exec", handler]).expect_json(0);
        assert_eq!((&status["outcome"], get_spent()), (&json!(request_id), json!(spent)));
    }
    laptop.call(&["action", "report", "unknown", "--outcome=succeeded", "--charged=9000", "--result={\"seat\": 4}"]);
    assert_eq!(get_spent(), 9_000);
    for _ in 0..2 {
        laptop.call(&["action", "refund", "unknown", "--refund-id=r1", "--amount=2000"]);
        assert_eq!(get_spent(), 7_000);
    }
}

#[test]
fn resubmission_with_a_handler_sends_an_action_that_a_sync_found_without_one() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let action = laptop.plan_booking("trip");
    laptop.submit_action(&action, &["--offline"]).expect_json(3);
    laptop.call(&["sync"]);
    assert_eq!(laptop.submit_action(&action, &["--exec", RECORDING_HANDLER]).expect_json(0)["outcome"], "succeeded");
    assert_eq!(fixture.read_effects(), ["trip"]);
}

#[test]
fn refund_of_an_unsent_action_does_not_reach_the_action_of_another_device() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.set_up_contracts();
    phone.call(&["sync"]);
    phone.submit_action(&phone.plan_booking("trip"), &["--exec", RECORDING_HANDLER]).expect_json(0);
    assert_eq!(laptop.submit_action(&laptop.plan_booking("trip"), &[]).expect_json(3)["reason"], "no_handler");
    laptop.run(&["action", "refund", "trip", "--refund-id=r1", "--amount=2000"]).expect_error("still held");
    phone.call(&["sync"]);
    assert_eq!(phone.call(&["budget", "show", "weekly"])["spent"], 10_000);
}

#[test]
fn crash_during_an_effect_is_unknown_and_never_runs_again() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let action = laptop.plan_booking("trip");
    let crashed = laptop.submit_action(&action, &["--exec", &format!("{RECORDING_HANDLER}; kill -9 $PPID")]);
    assert_eq!(crashed.exit_code, None);
    laptop.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(laptop.submit_action(&action, &["--exec", RECORDING_HANDLER]).expect_json(0)["outcome"], "unknown");
    assert_eq!(fixture.read_effects(), ["trip"]);
}

#[test]
fn offline_spending_stops_at_the_share() {
    let fixture = Fixture::start();
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    phone.set_up_contracts();
    phone.call(&["budget", "split", "weekly", "watch=3000"]);
    watch.call(&["sync"]);
    watch.submit_action(&build_purchase("first", 2_000), &["--offline"]).expect_json(0);
    assert_eq!(watch.call(&["budget", "show", "weekly"])["local_share"], 1_000);
    watch.submit_action(&build_purchase("second", 2_000), &["--offline"]).expect_json(3);
    watch.call(&["sync"]);
    watch.call(&["action", "status", "second"]);
    assert_eq!(watch.submit_action(&build_purchase("third", 99_000), &[]).expect_json(4)["reason"], "over_budget");

    phone.call(&["budget", "revoke", "weekly", &watch.id]);
    sync_devices(&[&watch, &phone]);
    let budget = phone.call(&["budget", "show", "weekly"]);
    assert_eq!([&budget["spent"], &budget["escrowed"], &budget["available"]], [4_000, 0, 96_000]);
}

#[test]
fn policy_and_roles_are_enforced() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    let tablet = fixture.join_household(&fixture.household, "tablet", "member");
    tablet.call(&["sync"]);
    assert_eq!(
        tablet.submit_action(&build_booking("unread"), &["--exec=true"]).expect_json(4)["reason"],
        "missing_read"
    );
    let mut weakened = tablet.plan_booking("weakened");
    weakened["consistency"] = "local".into();
    assert_eq!(tablet.submit_action(&weakened, &["--exec=true"]).expect_json(4)["reason"], "policy");
    tablet.run_with_input(&["policy", "set", "-"], "{}").expect_error("owner");
    tablet.run(&["put", "grant/travel", "yes"]).expect_error("owner");
    tablet.run(&["device", "remove", &phone.id]).expect_error("owner");

    tablet.call(&["put", "note", "unsent"]);
    phone.call(&["device", "remove", &tablet.id]);
    tablet.run(&["sync"]).expect_error("removed");
    assert!(tablet.run(&["export"]).stdout.contains("unsent"));
}
