//! `serve`: live synchronization, commands that go through it, peers, and its HTTP API.

use std::os::unix::process::CommandExt;

use homestate_server::launcher::ClusterOptions;
use serde_json::{Value, json};

use crate::{
    http::{self, HttpClient},
    support::*,
};

#[test]
fn commands_go_through_the_daemon_and_work_after_its_crash() {
    let fixture = Fixture::start();
    let [phone, hub] = fixture.join_owners(["phone", "hub"]);
    let daemon = hub.start_daemon(&[]);
    phone.call(&["put", "pushed", "live"]);
    phone.call(&["sync"]);
    wait_until("the write is pushed", || hub.get_values("pushed") == ["live"]);
    hub.run_with_input(&["import", "-"], r#"{"key": "imported", "value": "1"}"#).expect_json(0);
    assert_eq!(hub.run(&["export"]).stdout.lines().count(), 2);
    hub.run(&["put", "", "value"]).expect_error("key is empty");
    hub.call(&["sync"]);
    assert_eq!(hub.call(&["status"])["unsynced_writes"], 0);

    hub.call(&["put", "saved", "before the crash"]);
    drop(daemon);
    assert_eq!(hub.get_values("saved"), ["before the crash"]);
    let _daemon = hub.start_daemon(&[]);
    assert_eq!(hub.get_values("imported"), ["1"]);
}

#[test]
fn commands_fail_while_the_daemon_is_stopped() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    // A process group with a stopped member gets SIGHUP when it is orphaned, as when the test runner's shell exits.
    let daemon = hub.spawn_daemon(hub.build_command(PROGRAM).arg("serve").process_group(0));
    // The threads stop after `kill` returns.
    let stop_command =
        format!("kill -STOP {0}; while grep -qv ') T ' /proc/{0}/task/*/stat; do sleep 0.02; done", daemon.get_pid());
    let interrupted = hub.submit_action(&hub.plan_booking("interrupted"), &["--exec", &stop_command]);
    interrupted.expect_error("did not respond");
    hub.run(&["put", "seat", "aisle"]).expect_error("the request was not sent");
    assert!(
        hub.build_command("sh").args(["-c", &format!("kill -CONT {}", daemon.get_pid())]).status().unwrap().success()
    );
    assert!(hub.get_values("seat").is_empty());
}

#[test]
fn effect_goes_to_the_submitters_handler_before_the_daemons() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    hub.submit_action(&hub.plan_booking("held"), &["--offline"]).expect_json(3);
    let _daemon = hub.start_daemon(&["--exec", RECORDING_HANDLER]);
    wait_until("the held action has run", || hub.run(&["action", "status", "held"]).stdout.contains("succeeded"));
    assert_eq!(hub.submit_action(&hub.plan_booking("own"), &["--exec", "exit 10"]).expect_json(0)["outcome"], "failed");
    assert_eq!(hub.submit_action(&hub.plan_booking("default"), &[]).expect_json(0)["outcome"], "succeeded");
    assert_eq!(fixture.read_effects(), ["held", "default"]);
}

#[test]
fn http_client_handles_effects_and_a_disconnect_is_unknown() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.set_up_contracts();
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let get_status = |request_id| client.post("action/status", json!({ "request_id": request_id }));
    assert_eq!(client.post("action/submit", json!({ "action": hub.plan_booking("first") }))["reason"], "no_handler");
    let mut effects = client.open_stream("effect/stream?kind=book_flight");
    let effect = effects.read_event("effect").data;
    assert_eq!(effect["action"]["request_id"], "first");
    client.post("effect/finish", json!({ "effect_id": effect["effect_id"], "outcome": "succeeded", "charged": 900 }));
    wait_until("the outcome is recorded", || get_status("first")["charged"] == 900);

    // A submission waits for its effect, so the handler's side runs beside it.
    std::thread::scope(|scope| {
        scope.spawn(|| client.post("action/submit", json!({ "action": hub.plan_booking("second") })));
        effects.read_event("effect");
        drop(effects);
    });
    wait_until("the outcome is unknown", || get_status("second")["outcome"] == "unknown");
}

#[test]
fn offline_hub_relays_between_peers() {
    let fixture = Fixture::start();
    let [phone, laptop, hub] = fixture.join_owners(["phone", "laptop", "hub"]);
    let daemon = hub.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    phone.call(&["put", "note", "relayed"]);
    assert_eq!(phone.call(&["sync", "--peer", daemon.get_field("listen_address")])["sent_writes"], 1);
    assert_eq!(laptop.call(&["sync"])["received_writes"], 0);
    laptop.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    assert_eq!(laptop.get_values("note"), ["relayed"]);
    hub.run(&["sync"]).expect_error("--offline");
    hub.submit_action(&json!({ "request_id": "1", "kind": "gated" }), &[]).expect_json(3);
}

#[test]
fn daemon_follows_a_peer_in_both_directions_and_after_its_restart() {
    let fixture = Fixture::start();
    let [laptop, hub] = fixture.join_owners(["laptop", "hub"]);
    // The port stays reserved while the hub is stopped.
    let address = ClusterOptions::for_loopback(1, None).unwrap().nodes.remove(0).device_address;
    let start_hub = || hub.start_daemon(&["--offline", "--listen", &address]);
    laptop.call(&["put", "backlog", "laptop"]);
    let _laptop_daemon = laptop.start_daemon(&["--offline", "--peer", &address]);
    let hub_daemon = start_hub();
    wait_until("the hub has the backlog", || hub.get_values("backlog") == ["laptop"]);
    hub.call(&["put", "live", "hub"]);
    wait_until("the laptop has the hub's write", || laptop.get_values("live") == ["hub"]);

    drop(hub_daemon);
    laptop.call(&["put", "outage", "laptop"]);
    let _hub_daemon = start_hub();
    wait_until("the laptop has reconnected", || hub.get_values("outage") == ["laptop"]);
    assert_eq!(laptop.call(&["get", "live"])["versions"][0]["synced"], false);
}

#[test]
fn daemon_serves_the_http_api_only_to_its_own_origin() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    hub.run(&["serve", "--http=0.0.0.0:0"]).expect_error("loopback");
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    http::check_paged_list(&client);
    http::check_change_stream(&client);
    http::check_errors(&client);
    let origin = format!("http://{}", daemon.get_field("http_address"));
    for (name, value, status) in
        [("host", "page.example", 403), ("origin", "http://page.example", 403), ("origin", &origin, 200)]
    {
        assert_eq!(client.with_header(name, value).fetch("GET", "status", Value::Null).0, status);
    }
    let (_, document) = HttpClient::new(origin, "").fetch("GET", "openapi.json", Value::Null);
    assert!(document["paths"]["/v1/action/submit"]["post"]["requestBody"].is_object());
}

#[test]
fn export_fails_if_the_daemon_stops_during_its_response() {
    use std::{io::Read, process::Stdio};
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    // More than the buffers of a loopback connection hold.
    let lines =
        (0..64).map(|index| json!({ "key": index.to_string(), "value": "x".repeat(1 << 20) }).to_string() + "\n");
    hub.run_with_input(&["import", "-"], lines.collect::<String>()).expect_json(0);
    let daemon = hub.start_daemon(&["--offline"]);
    let mut export = Process(hub.build_command(PROGRAM).arg("export").stdout(Stdio::piped()).spawn().unwrap());
    let mut output = export.0.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    assert_eq!(unsafe { libc::kill(daemon.get_pid() as i32, libc::SIGSTOP) }, 0);
    std::thread::spawn(move || std::io::copy(&mut output, &mut std::io::sink()));
    wait_until("export has exited", || export.0.try_wait().unwrap().is_some());
    assert_eq!(export.0.wait().unwrap().code(), Some(1));
}

#[cfg(target_os = "linux")]
#[test]
fn output_on_a_full_disk_is_an_error() {
    let open_full_device = || std::fs::File::options().write(true).open("/dev/full").unwrap();
    let mut command = std::process::Command::new(PROGRAM);
    command.args(["completions", "bash", "--json"]).stdout(open_full_device()).stderr(open_full_device());
    assert_eq!(command.status().unwrap().code(), Some(1));
}

#[test]
fn an_import_repeats_no_version_of_a_conflict_and_replaces_it_only_on_request() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    for key in ["exported", "plain", "replaced"] {
        phone.call(&["put", key, "window"]);
        laptop.call(&["put", key, "aisle"]);
    }
    sync_devices(&[&phone, &laptop]);
    let export = laptop.run(&["export"]).stdout;
    let mut lines: Vec<&str> = export.lines().filter(|line| line.contains("exported")).collect();
    lines.push(r#"{"key": "plain", "value": "middle"}"#);
    lines.push(r#"{"key": "replaced", "value": "middle", "replaces_conflict": true}"#);
    laptop.run_with_input(&["import", "-"], lines.join("\n")).expect_json(0);
    assert_eq!(laptop.get_values("exported"), ["aisle", "window"]);
    assert_eq!(laptop.get_values("plain"), ["middle", "window"]);
    assert_eq!(laptop.get_values("replaced"), ["middle"]);
}

#[test]
fn a_put_that_is_retried_on_a_restored_store_is_stored_once() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.call(&["put", "replaced", "old"]);
    copy_directory(&phone.directory, &fixture.get_path("backup"));
    let put_items = || {
        let daemon = phone.start_daemon(&["--offline"]);
        for key in ["created", "replaced", "superseded"] {
            HttpClient::for_daemon(&daemon)
                .post("put", json!({ "key": key, "value": "retried", "request_id": key, "overwrite": true }));
        }
    };
    put_items();
    phone.call(&["put", "superseded", "later"]);
    sync_devices(&[&phone]);
    std::fs::remove_dir_all(&phone.directory).unwrap();
    std::fs::rename(fixture.get_path("backup"), &phone.directory).unwrap();
    put_items();
    sync_devices(&[&phone]);
    assert_eq!(
        ["created", "replaced", "superseded"].map(|key| phone.get_values(key)),
        [["retried"], ["retried"], ["later"]]
    );
}

#[test]
fn large_actions_that_wait_leave_memory_for_other_requests() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.set_up_contracts();
    let daemon = laptop.start_daemon(&["--offline"]);
    let client = HttpClient::for_daemon(&daemon);
    let (mut effects, payload) = (client.open_stream("effect/stream"), "x".repeat(1_000_000));
    std::thread::scope(|scope| {
        let mut effect_ids = Vec::new();
        for request_id in (0..13).map(|index| format!("timer-{index}")) {
            let action =
                json!({ "request_id": request_id, "kind": "set_timer", "executor": "device", "payload": payload });
            let client = &client;
            scope.spawn(move || client.post("action/submit", json!({ "action": action })));
            effect_ids.push(effects.read_event("effect").data["effect_id"].take());
        }
        let (status, page) = client.fetch("POST", "list", json!({}));
        for effect_id in effect_ids {
            client.post("effect/finish", json!({ "effect_id": effect_id, "outcome": "succeeded" }));
        }
        assert_eq!(status, 200, "{page}");
    });
}

#[test]
fn a_low_power_daemon_gets_pushed_writes_and_its_state_can_be_changed() {
    let fixture = Fixture::start();
    let [phone, hub] = fixture.join_owners(["phone", "hub"]);
    let daemon = hub.start_daemon(&["--low-power"]);
    let client = HttpClient::for_daemon(&daemon);
    hub.call(&["sync"]);
    for (key, next_state) in [("first", "foreground"), ("second", "background")] {
        phone.call(&["put", key, "live"]);
        phone.call(&["sync"]);
        wait_until("the write is pushed", || hub.get_values(key) == ["live"]);
        assert_eq!(client.post("application-state/set", json!({ "state": next_state })), json!({}));
    }
}
