//! A process requests a permit only for an effect that it can start at once.

use std::{io::Write, net::TcpStream};

use serde_json::json;

use super::build_action;
use crate::{http::HttpClient, mcp::Agent, support::*};

#[test]
fn an_action_behind_an_unfinished_effect_is_checked_when_the_client_has_capacity() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.call(&["put", "rule/calls", "allowed"]);
    hub.call(&["sync"]);
    for request_id in ["first", "second"] {
        let mut action = build_action(request_id);
        action["reads"] = json!([hub.read_token("list", "rule/")]);
        hub.submit_action(&action, &["--offline"]).expect_json(3);
    }
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let mut effects = client.open_stream("effect/stream");
    let effect_id = effects.read_event("effect").data["effect_id"].take();
    hub.call(&["put", "rule/calls", "forbidden"]);
    hub.call(&["sync"]);
    hub.run(&["action", "status", "second"]).expect_json(3);
    client.post("effect/finish", json!({ "effect_id": effect_id, "outcome": "succeeded" }));
    let get_status = || client.post("action/status", json!({ "request_id": "second" }));
    wait_until("the gate has decided", || get_status()["state"] != "held");
    assert_eq!(get_status()["reason"], "stale_read");
}

#[test]
fn concurrent_submissions_wait_for_the_capacity_of_a_client() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let mut effects = client.open_stream("effect/stream?max_running=2");
    std::thread::scope(|scope| {
        for index in 0..6 {
            let (hub, action) = (&hub, build_action(&format!("call-{index}")));
            scope.spawn(move || {
                assert_eq!(hub.submit_action(&action, &["--timeout=100"]).expect_json(0)["outcome"], "succeeded")
            });
        }
        for _ in 0..3 {
            for effect_id in [(); 2].map(|()| effects.read_event("effect").data["effect_id"].take()) {
                client.post("effect/finish", json!({ "effect_id": effect_id, "outcome": "succeeded" }));
            }
        }
    });
}

#[test]
fn sync_runs_a_backlog_that_exceeds_its_descriptor_limit() {
    const ACTION_COUNT: usize = 100;
    for uses_daemon in [false, true] {
        let fixture = Fixture::start();
        let [hub] = fixture.join_owners(["hub"]);
        let daemon = hub.start_daemon(&[]);
        let client = HttpClient::for_daemon(&daemon);
        for index in 0..ACTION_COUNT {
            client.post("action/submit", json!({ "action": build_action(&format!("call-{index}")) }));
        }
        let _daemon = uses_daemon.then_some(daemon);
        let script = format!("ulimit -n 64; exec {PROGRAM} sync --timeout=300 --exec 'sleep 0.2; {RECORDING_HANDLER}'");
        let output = hub.build_command("sh").args(["-c", &script]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_eq!(fixture.read_effects().len(), ACTION_COUNT, "uses_daemon {uses_daemon}: {output:?}");
    }
}

#[test]
fn an_offline_submission_through_a_connected_daemon_claims_no_permit() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let daemon = hub.start_daemon(&[]);
    hub.call(&["sync"]);
    hub.submit_action(&build_action("mail"), &["--offline", "--exec", RECORDING_HANDLER]).expect_json(3);
    hub.call(&["sync"]);
    hub.run(&["action", "status", "mail"]).expect_json(3);
    drop(daemon);
    hub.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(fixture.read_effects(), ["mail"]);
}

#[test]
fn an_mcp_explanation_counts_the_handler_and_runs_nothing() {
    for uses_daemon in [false, true] {
        let fixture = Fixture::start();
        let [hub] = fixture.join_owners(["hub"]);
        hub.set_up_contracts();
        hub.call(&["sync"]);
        let _daemon = uses_daemon.then(|| hub.start_daemon(&[]));
        let agent = Agent::connect(&hub);
        let local = agent.call_tool("explain_action", json!({ "request_id": "timer", "kind": "set_timer" }));
        assert_eq!(local["state"], "committed");
        agent.call_tool("recall", json!({ "prefix": "rule/" }));
        let gated = agent.call_tool("explain_action", build_booking("trip"));
        assert_eq!(gated["reason"], "needs_gate");
        assert!(gated["next_step"].as_str().unwrap().contains("Call submit_action"));
        assert!(fixture.read_effects().is_empty());
    }
}

#[test]
fn an_action_without_capacity_is_refused_if_it_must_not_be_held_and_is_otherwise_unsent() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.submit_action(&build_action("first"), &["--offline"]).expect_json(3);
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let mut effects = client.open_stream("effect/stream");
    let effect_id = effects.read_event("effect").data["effect_id"].take();
    let submit_action = |request_id, on_unavailable: &str, timeout_s: u64| {
        let mut action = build_action(request_id);
        action["on_unavailable"] = on_unavailable.into();
        client.post("action/submit", json!({ "action": action, "timeout_s": timeout_s }))
    };
    let started_at = std::time::Instant::now();
    let status = submit_action("unlock", "refuse", 1);
    assert!(started_at.elapsed().as_secs() >= 1, "the refusal preceded timeout_s: {status}");
    assert_eq!([&status["state"], &status["reason"]], ["refused", "unavailable"]);

    assert_eq!(submit_action("mail", "hold", 1)["state"], "held");
    let device = client.post("status", json!({}))["device"].take();
    let name = format!("{}:mail", device.as_str().unwrap());
    assert_eq!(client.post("action/status", json!({ "request_id": name }))["state"], "held");
    let status = client.post("action/cancel", json!({ "request_id": name }));
    assert_eq!([&status["state"], &status["reason"]], ["refused", "cancelled"]);
    assert!(status["decided_at_ms"].is_null(), "the gate was asked: {status}");

    client.post("effect/finish", json!({ "effect_id": effect_id, "outcome": "succeeded" }));
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(submit_action("unlock-2", "refuse", 100)["outcome"], "succeeded"));
        let effect_id = effects.read_event("effect").data["effect_id"].take();
        client.post("effect/finish", json!({ "effect_id": effect_id, "outcome": "succeeded" }));
    });
}

#[test]
fn a_cancellation_by_the_qualified_name_applies_to_a_commit() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.submit_action(&build_action("call"), &["--timeout=100", "--exec", RECORDING_HANDLER]).expect_json(0);
    let name = format!("{}:call", hub.call(&["status"])["device"].as_str().unwrap());
    hub.run(&["action", "cancel", &name]);
    assert_eq!(hub.call(&["action", "status", "call"])["reason"], "not_cancelled");
}

#[test]
fn a_stream_for_local_commits_gets_those_and_delays_no_gated_action() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    let daemon = hub.start_daemon(&["--exec", RECORDING_HANDLER]);
    let client = HttpClient::for_daemon(&daemon);
    let mut effects = client.open_stream("effect/stream?max_running=0");
    assert_eq!(hub.submit_action(&hub.plan_booking("trip"), &["--timeout=30"]).expect_json(0)["outcome"], "succeeded");
    let timer = json!({ "request_id": "timer", "kind": "set_timer", "executor": "device" });
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(hub.submit_action(&timer, &[]).expect_json(0)["outcome"], "failed"));
        let effect = effects.read_event("effect").data;
        client.post("effect/finish", json!({ "effect_id": effect["effect_id"], "outcome": "failed" }));
        assert_eq!(effect["is_local"], true);
    });
    assert_eq!(fixture.read_effects(), ["trip"]);
}

#[test]
fn a_sync_does_not_wait_for_a_stream_for_local_commits() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let _streams = ["", "&request_id=mail"].map(|id| client.open_stream(&format!("effect/stream?max_running=0{id}")));
    hub.call(&["sync"]);
    // The client's own timeout ends a submission that waits.
    let status = client.post("action/submit", json!({ "action": build_action("mail"), "timeout_s": 600 }));
    assert_eq!(status["state"], "held");
    assert_eq!(hub.call(&["sync", "--timeout=30"])["remaining"]["held_actions"], 1);
    hub.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(fixture.read_effects(), ["mail"]);
}

#[test]
fn simultaneous_local_commits_do_not_exhaust_the_descriptors_of_a_daemon() {
    const ACTION_COUNT: usize = 100;
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    let script = format!("ulimit -n 96; exec {PROGRAM} serve --exec 'sleep 0.5; {RECORDING_HANDLER}'");
    let daemon = hub.spawn_daemon(hub.build_command("sh").args(["-c", &script]));
    let client = HttpClient::for_daemon(&daemon).with_header("connection", "close");
    std::thread::scope(|scope| {
        for index in 0..ACTION_COUNT {
            let action = json!({ "request_id": format!("timer-{index}"), "kind": "set_timer", "executor": "device" });
            let (client, request) = (&client, json!({ "action": action }));
            scope.spawn(move || assert_eq!(client.post("action/submit", request)["outcome"], "succeeded"));
        }
    });
    assert_eq!(fixture.read_effects().len(), ACTION_COUNT);
}

#[test]
fn an_mcp_sync_runs_a_backlog_that_exceeds_the_capacity() {
    const ACTION_COUNT: usize = 300;
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    for index in 0..ACTION_COUNT {
        client.post("action/submit", json!({ "action": build_action(&format!("call-{index}")) }));
    }
    let agent = Agent::connect(&hub);
    // Only a sync that reports its timeout may leave actions held.
    wait_until("a sync is complete", || agent.call_tool("sync", json!({}))["complete"] == true);
    assert_eq!(fixture.read_effects().len(), ACTION_COUNT);
}

#[test]
fn a_handler_reaches_a_daemon_whose_other_connections_are_exhausted() {
    const DESCRIPTOR_LIMIT: usize = 96;
    for is_daemon_handler in [true, false] {
        let fixture = Fixture::start();
        let [hub] = fixture.join_owners(["hub"]);
        let signals = tempfile::tempdir().unwrap();
        let [start_file, resume_file] = ["start", "resume"].map(|name| signals.path().join(name));
        let handler = format!(
            "touch {start_file:?}; until [ -e {resume_file:?} ]; do sleep 0.05; done; {PROGRAM} put note stored"
        );
        let daemon_option = if is_daemon_handler { format!("--exec '{handler}'") } else { String::new() };
        let script = format!("ulimit -n {DESCRIPTOR_LIMIT}; exec {PROGRAM} serve {daemon_option}");
        let daemon = hub.spawn_daemon(hub.build_command("sh").args(["-c", &script]));
        let mut options = vec!["--timeout=100"];
        options.extend(["--exec", &handler].iter().filter(|_| !is_daemon_handler));
        std::thread::scope(|scope| {
            let submission = scope.spawn(|| hub.submit_action(&build_action("mail"), &options));
            wait_until("the handler has started", || start_file.exists());
            let (address, token) = (daemon.get_field("http_address"), daemon.get_field("token"));
            let request =
                format!("GET /v1/changes/stream HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n");
            let _streams = [(); DESCRIPTOR_LIMIT].map(|()| {
                let mut stream = TcpStream::connect(address).unwrap();
                stream.write_all(request.as_bytes()).unwrap();
                stream
            });
            std::fs::write(&resume_file, "").unwrap();
            assert_eq!(submission.join().unwrap().expect_json(0)["outcome"], "succeeded");
        });
        assert_eq!(hub.get_values("note"), ["stored"]);
    }
}
