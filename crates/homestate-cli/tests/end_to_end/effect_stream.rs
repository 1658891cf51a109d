//! A process takes only the effects that it runs, and finishes them.

mod capacity;

use serde_json::{Value, json};

use crate::{http::HttpClient, support::*};

#[test]
fn a_confirmed_outcome_survives_a_kill() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    for request_id in (0..20).map(|index| format!("timer-{index}")) {
        let daemon = laptop.start_daemon(&["--offline"]);
        let client = HttpClient::for_daemon(&daemon);
        let mut effects = client.open_stream("effect/stream");
        let action = json!({ "request_id": request_id, "kind": "set_timer", "executor": "device" });
        std::thread::scope(|scope| {
            // The kill may interrupt this command.
            scope.spawn(|| laptop.submit_action(&action, &[]));
            let effect_id = effects.read_event("effect").data["effect_id"].take();
            client.post("effect/finish", json!({ "effect_id": effect_id, "outcome": "failed" }));
            drop(daemon);
        });
        assert_eq!(laptop.call(&["action", "status", &request_id])["outcome"], "failed");
    }
}

fn build_action(request_id: &str) -> Value {
    json!({ "request_id": request_id, "kind": "call", "executor": "device" })
}

/// Repeats `run_attempt` with a longer timeout in seconds until it returns `true`, because it has reached its case.
fn retry_with_longer_timeouts(run_attempt: impl FnMut(u64) -> bool) {
    assert!([2, 4, 8, 16, 32, 64].into_iter().any(run_attempt), "no attempt reached the tested case");
}

#[test]
fn submit_runs_only_its_own_effect_and_sync_finishes_the_others_after_its_timeout() {
    retry_with_longer_timeouts(|timeout_s| {
        let fixture = Fixture::start();
        let [laptop] = fixture.join_owners(["laptop"]);
        laptop.submit_action(&build_action("held"), &["--offline"]).expect_json(3);
        laptop.submit_action(&build_action("own"), &["--timeout=100", "--exec", RECORDING_HANDLER]).expect_json(0);
        laptop.run(&["action", "status", "held"]).expect_json(3);
        let handler = format!("{RECORDING_HANDLER}; sleep {}; exit 10", timeout_s + 1);
        laptop.run(&["sync", &format!("--timeout={timeout_s}"), "--exec-timeout=600", "--exec", &handler]);
        // A permit that arrives after the timeout is not used.
        if fixture.read_effects() == ["own"] {
            let status = laptop.run(&["action", "status", "held"]);
            assert!(status.exit_code == Some(3) || status.expect_json(0)["outcome"] == "not_run", "{status:?}");
            return false;
        }
        assert_eq!(fixture.read_effects(), ["own", "held"]);
        assert_eq!(laptop.call(&["action", "status", "held"])["outcome"], "failed");
        true
    });
}

#[test]
fn sync_leaves_no_effect_unknown_that_it_has_not_run() {
    retry_with_longer_timeouts(|timeout_s| {
        let fixture = Fixture::start();
        let [hub] = fixture.join_owners(["hub"]);
        let _daemon = hub.start_daemon(&[]);
        hub.submit_action(&build_action("slow"), &["--offline"]).expect_json(3);
        // Only the first effect blocks, until the test removes the directory.
        let handler =
            format!("{RECORDING_HANDLER}; mkdir running || exit 0; while [ -d running ]; do sleep 0.02; done");
        let arguments = ["sync", &format!("--timeout={timeout_s}"), "--exec-timeout=600", "--exec", &handler];
        let mut sync = Process(hub.build_command(PROGRAM).args(arguments).spawn().unwrap());
        let marker_path = fixture.get_path("running");
        wait_until("the effect runs", || marker_path.exists() || sync.0.try_wait().unwrap().is_some());
        if !marker_path.exists() {
            return false;
        }
        std::thread::sleep(std::time::Duration::from_secs(2 * timeout_s));
        hub.submit_action(&build_action("late"), &["--timeout=100"]);
        std::fs::remove_dir(marker_path).unwrap();
        wait_until("sync has exited", || sync.0.try_wait().unwrap().is_some());
        // A sync that closes its stream late runs the second effect too.
        let was_closed = fixture.read_effects() == ["slow"];
        assert_eq!(hub.call(&["action", "status", "slow"])["outcome"], "succeeded");
        let (exit_code, field, expected) =
            if was_closed { (3, "reason", "no_handler") } else { (0, "outcome", "succeeded") };
        assert_eq!(hub.run(&["action", "status", "late"]).expect_json(exit_code)[field], expected);
        was_closed
    });
}

#[test]
fn the_daemons_handler_uses_the_store_after_sigterm() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.submit_action(&build_action("trip"), &["--offline"]).expect_json(3);
    // The sleep outlasts the grace period of the daemon's clients.
    let handler = format!(
        "until [ -e release ]; do sleep 0.02; done; kill -TERM $PPID; sleep 3; {PROGRAM} put trip booked; touch ended"
    );
    let _daemon = hub.start_daemon(&["--exec", &handler]);
    std::fs::write(fixture.get_path("release"), "").unwrap();
    wait_until("the daemon has stopped", || {
        fixture.get_path("ended").exists()
            && !hub.directory.join("daemon.json").exists()
            && hub.run(&["status"]).exit_code == Some(0)
    });
    assert_eq!(hub.get_values("trip"), ["booked"]);
}

#[test]
fn a_device_that_is_closed_or_has_lost_its_runtime_starts_no_effect() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    for is_closed in [true, false] {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let guard = std::sync::Arc::new(homestate::action::FileGuard::new(fixture.get_path("state/homestate/guards")));
        let device = runtime.block_on(async {
            let options = homestate::Options { guard, ..Default::default() };
            let device = homestate::Device::open(&laptop.directory, options).unwrap();
            device.set_effect_handler(std::sync::Arc::new(|_| async { homestate_api::Outcome::Succeeded.into() }));
            if is_closed {
                device.clone().close().await;
            }
            device
        });
        drop(runtime);
        let action = json!({ "request_id": is_closed.to_string(), "kind": "set_timer", "executor": "device" });
        let status = device.submit_action(serde_json::from_str(&action.to_string()).unwrap()).unwrap();
        assert_eq!(status.reason, Some(homestate_api::Reason::NoHandler), "{status:?}");
    }
}

#[test]
fn sync_exits_if_the_daemon_stops_during_an_effect_after_the_timeout() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    let daemon = hub.start_daemon(&[]);
    hub.submit_action(&build_action("slow"), &["--offline"]).expect_json(3);
    let handler = format!("sleep 4; kill -STOP {}", daemon.get_pid());
    let mut sync =
        Process(hub.build_command(PROGRAM).args(["sync", "--timeout=2", "--exec", &handler]).spawn().unwrap());
    wait_until("sync has exited", || sync.0.try_wait().unwrap().is_some());
}

#[test]
fn an_oversized_result_becomes_an_error_and_keeps_its_outcome() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let daemon = laptop.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let mut effects = client.open_stream("effect/stream");
    let status = std::thread::scope(|scope| {
        let submission = scope.spawn(|| laptop.submit_action(&laptop.plan_booking("trip"), &["--timeout=100"]));
        let (effect_id, result) = (effects.read_event("effect").data["effect_id"].take(), "x".repeat(20_000));
        let finish = json!({ "effect_id": effect_id, "outcome": "succeeded", "charged": 700, "result": result });
        client.post("effect/finish", finish);
        submission.join().unwrap().expect_json(0)
    });
    assert_eq!((&status["outcome"], &status["charged"]), (&json!("succeeded"), &json!(700)));
    assert!(status["result"]["error"].as_str().is_some_and(|error| error.contains("20002")), "{status}");
}

#[test]
fn a_command_that_resumes_after_its_permit_has_expired_starts_no_handler() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let addresses = laptop.call(&["cloud", "show"])["addresses"].take();
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    laptop.call(&["cloud", "set", &silent_listener.local_addr().unwrap().to_string()]);
    let daemon = laptop.start_daemon(&[]);
    let (client, path) = (HttpClient::for_daemon(&daemon), fixture.get_path("action.json"));
    std::fs::write(&path, build_action("trip").to_string()).unwrap();
    let arguments = ["action", "submit", path.to_str().unwrap(), "--timeout=600", "--exec", RECORDING_HANDLER];
    let command = Process(laptop.build_command(PROGRAM).args(arguments).spawn().unwrap());
    // SAFETY: `kill` has no memory effects, and the child has not been reaped.
    let send_signal = |signal| assert_eq!(unsafe { libc::kill(command.0.id() as i32, signal) }, 0);
    let get_status = || client.fetch("POST", "action/status", json!({ "request_id": "trip" })).1;
    wait_until("the action is held", || get_status()["state"] == "held");
    send_signal(libc::SIGSTOP);
    client.post("cloud/set", json!({ "addresses": addresses }));
    wait_until("the action has committed", || get_status()["state"] == "committed");
    std::thread::sleep(std::time::Duration::from_millis(homestate::action::PERMIT_LIFETIME_MS + 1000));
    send_signal(libc::SIGCONT);
    wait_until("the effect has ended", || !get_status()["outcome"].is_null());
    assert_eq!((get_status()["outcome"].take(), fixture.read_effects()), (json!("not_run"), Vec::new()));
}

#[cfg(target_os = "linux")]
#[test]
fn an_offline_daemon_stores_an_outcome_once_the_disk_has_room() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    let daemon = hub.start_daemon(&["--offline"]);
    let client = HttpClient::for_daemon(&daemon);
    let set_size_limit = |bytes| {
        let limits = Some((bytes, rlimit::INFINITY));
        rlimit::prlimit(daemon.get_pid() as i32, rlimit::Resource::FSIZE, limits, None).unwrap();
    };
    let mut effects = client.open_stream("effect/stream");
    let action = json!({ "request_id": "wake", "kind": "set_timer", "executor": "device" });
    std::thread::scope(|scope| {
        scope.spawn(|| hub.submit_action(&action, &[]));
        let finish = json!({ "effect_id": effects.read_event("effect").data["effect_id"], "outcome": "failed" });
        set_size_limit(0);
        assert_eq!(client.fetch("POST", "effect/finish", finish).0, 500);
    });
    set_size_limit(rlimit::INFINITY);
    wait_until("the outcome is stored", || {
        client.fetch("POST", "action/status", json!({ "request_id": "wake" })).1["outcome"] == "failed"
    });
}
