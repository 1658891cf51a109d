//! Requests that look like a read of a key, or like a first submission, and are neither.

use std::{io::Read, process::Stdio};
use xxhash_rust::xxh3::xxh3_64;

use serde_json::{Value, json};

use super::clients::{Binding, Library, OperationClient};
use crate::{http::HttpClient, mcp::Agent, service_api::build_client, support::*};

fn build_action(request_id: &str, key: &str) -> Value {
    json!({ "request_id": request_id, "kind": "plan", "writes": [{ "key": key, "value": request_id }] })
}

fn put_and_sync(device: &Device, key: &str, value: &str) {
    device.call(&["put", key, value]);
    device.call(&["sync"]);
}

#[test]
fn a_command_keeps_a_version_that_has_arrived_since_a_command_showed_the_key() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let reads: [&[&str]; 4] = [&["get", "0/seat"], &["list", "1/"], &["search", "seat", "--prefix", "2/"], &["export"]];
    for (index, read) in reads.into_iter().enumerate() {
        let key = &format!("{index}/seat");
        put_and_sync(&phone, key, "old");
        sync_devices(&[&laptop]);
        // The daemon serves either the read or the write.
        let daemon = (index % 2 == 0).then(|| laptop.start_daemon(&[]));
        assert_eq!(laptop.run(read).exit_code, Some(0));
        drop(daemon);
        put_and_sync(&phone, key, "unseen");
        sync_devices(&[&laptop]);
        let _daemon = (index % 2 == 1).then(|| laptop.start_daemon(&[]));
        ["draft", "edited"].iter().for_each(|value| _ = laptop.call(&["put", key, value]));
        assert_eq!(laptop.get_values(key), ["edited", "unseen"], "{read:?}");
    }
}

#[test]
fn a_damaged_file_of_reads_lets_no_command_overwrite() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.call(&["get", "seat"]);
    std::fs::write(laptop.directory.join("command-reads.sqlite"), [7; 8192]).unwrap();
    put_and_sync(&phone, "seat", "unseen");
    sync_devices(&[&laptop]);
    laptop.call(&["put", "seat", "edited"]);
    assert_eq!(laptop.get_values("seat"), ["edited", "unseen"]);
    // The next read replaces the file.
    laptop.call(&["get", "meal"]);
    put_and_sync(&phone, "meal", "shown");
    sync_devices(&[&laptop]);
    laptop.call(&["get", "meal"]);
    laptop.call(&["put", "meal", "edited"]);
    assert_eq!(laptop.get_values("meal"), ["edited"]);
}

#[test]
fn the_reads_of_a_replaced_or_emptied_file_still_prevent_an_overwrite() {
    let fixture = Fixture::start();
    let [phone, laptop, tablet] = fixture.join_owners(["phone", "laptop", "tablet"]);
    for (device, key, content) in [(&laptop, "seat", &[7; 8192][..]), (&tablet, "gate", &[])] {
        device.call(&["get", key]);
        std::fs::write(device.directory.join("command-reads.sqlite"), content).unwrap();
        device.call(&["get", "meal"]);
        put_and_sync(&phone, key, "unseen");
        sync_devices(&[device]);
        device.call(&["put", key, "edited"]);
        assert_eq!(device.get_values(key), ["edited", "unseen"]);
    }
}

#[test]
fn an_erasure_removes_the_reads_of_its_keys_and_allows_no_overwrite() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    ["health/visit", "seat"].iter().for_each(|key| put_and_sync(&phone, key, "shown"));
    sync_devices(&[&laptop]);
    for arguments in [["get", "health/visit"], ["list", "health/v"], ["get", "seat"]] {
        laptop.call(&arguments);
    }
    let find_names = || {
        let content = std::fs::read(laptop.directory.join("command-reads.sqlite")).unwrap();
        let has_bytes = |bytes: &[u8]| content.windows(bytes.len()).any(|window| window == bytes);
        // SQLite stores an integer in big-endian order.
        let has_name = |name: &str| has_bytes(name.as_bytes()) || has_bytes(&xxh3_64(name.as_bytes()).to_be_bytes());
        ["health/visit", "health/v", "seat"].map(has_name)
    };
    assert_eq!(find_names(), [true; 3]);
    phone.call(&["erase", "health/"]);
    sync_devices(&[&phone, &laptop]);
    assert_eq!(find_names(), [false, false, true]);

    ["health/visit", "meal"].iter().for_each(|key| put_and_sync(&phone, key, "unseen"));
    sync_devices(&[&laptop]);
    ["health/visit", "meal"].iter().for_each(|key| _ = laptop.call(&["put", key, "edited"]));
    assert_eq!(
        [laptop.get_values("health/visit"), laptop.get_values("meal")],
        [&["edited", "unseen"][..], &["edited"]]
    );
}

#[test]
fn the_token_of_conflicts_and_the_last_page_of_a_list_are_no_read_of_other_keys() {
    let fixture = Fixture::start();
    let [hub] = fixture.join_owners(["hub"]);
    ["a", "b"].iter().for_each(|key| _ = hub.call(&["put", key, "unseen"]));
    let daemon = hub.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon);
    let mut action = build_action("plan", "a");
    action["reads"] = json!([client.post("conflicts", json!({}))["token"]]);
    assert_eq!(client.fetch("POST", "action/submit", json!({ "action": action })).0, 409);

    let planner = client.with_header("homestate-caller", "planner");
    planner.post("list", json!({ "page": client.post("list", json!({ "limit": 1 }))["next_page"] }));
    ["a", "b"].iter().for_each(|key| _ = planner.post("put", json!({ "key": key, "value": "planned" })));
    assert_eq!([hub.get_values("a"), hub.get_values("b")], [&["planned", "unseen"][..], &["planned"]]);
}

#[test]
fn a_session_read_selects_what_the_service_supersedes() {
    let fixture = Fixture::start();
    let ([phone], service) = (fixture.join_owners(["phone"]), build_client(&fixture, 0, &fixture.household));
    put_and_sync(&phone, "seat", "read");
    let token = service.post("get", json!({ "key": "seat" }))["token"].take();
    put_and_sync(&phone, "seat", "unseen");
    service.post("action/submit", json!({ "action": build_action("planned", "seat"), "session_reads": [token] }));
    sync_devices(&[&phone]);
    assert_eq!(phone.get_values("seat"), ["planned", "unseen"]);
}

#[test]
fn a_retry_of_the_service_keeps_the_basis_of_its_first_submission() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let service = build_client(&fixture, 0, &fixture.household);
    put_and_sync(&phone, "seat", "old");
    let mut action = build_action("planned", "seat");
    action["fresh_from"] = json!([laptop.id]);
    let submit = || service.post("action/submit", json!({ "action": action, "overwrite": true, "timeout_s": 0 }));
    assert_eq!(submit()["state"], "held");
    put_and_sync(&phone, "seat", "unseen");
    // The retry's content replaces the stored one, because an approver needs its payload.
    let policy = json!({ "kinds": { "plan": { "approval": {} } } });
    phone.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    assert_eq!(submit()["state"], "held");
    sync_devices(&[&laptop]);
    phone.call(&["action", "approve", "planned"]);
    wait_until("the action commits", || submit()["state"] == "committed");
    sync_devices(&[&phone]);
    assert_eq!(phone.get_values("seat"), ["planned", "unseen"]);
}

#[test]
fn a_held_action_of_a_model_is_no_read_of_its_key() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let agent = Agent::connect_with(&laptop, &["--offline"]);
    assert_eq!(agent.call_tool("submit_action", build_action("first", "seat"))["state"], "held");
    laptop.call(&["put", "seat", "unseen"]);
    let error = agent.call_tool("submit_action", build_action("second", "seat"));
    assert_eq!((&error["code"], &error["item"]["versions"][0]["value"]), (&json!("conflict"), &json!("unseen")));
}

#[test]
fn a_success_write_of_a_model_renews_its_reads() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    ["trip/flight", "trip/todo"].iter().for_each(|key| _ = laptop.call(&["put", key, "planned"]));
    let agent = Agent::connect(&laptop);
    agent.call_tool("recall", json!({ "prefix": "trip/" }));
    let writes = json!([{ "key": "trip/flight", "value": "booked" }, { "key": "trip/todo", "value": null }]);
    let flight = json!({ "request_id": "flight", "kind": "book", "writes_on_success": writes });
    assert_eq!(agent.call_tool("submit_action", flight)["outcome"], "succeeded");
    assert_eq!(
        agent.call_tool("submit_action", json!({ "request_id": "hotel", "kind": "book" }))["state"],
        "committed"
    );
    agent.call_tool("remember", json!({ "key": "trip/flight", "value": "checked in" }));
    assert_eq!(laptop.get_values("trip/flight"), ["checked in"]);
}

#[test]
fn a_write_of_a_model_does_not_conflict_with_its_own_erasure() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let agent = Agent::connect_with(&laptop, &["--allow-erase", "memory/"]);
    agent.call_tool("remember", json!({ "key": "memory/old", "value": "first" }));
    agent.call_tool("recall", json!({ "prefix": "" }));
    assert!(agent.call_tool("erase", json!({ "prefix": "memory/" }))["error"].is_null());
    let keys = ["memory/old", "memory/new"];
    keys.iter().for_each(|key| _ = agent.call_tool("remember", json!({ "key": key, "value": "second" })));
    sync_devices(&[&laptop]);
    assert_eq!(keys.map(|key| laptop.get_values(key)), [["second"]; 2]);
}

#[test]
fn a_command_whose_output_fails_is_no_read() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    for (command, has_daemon) in [("get", false), ("list", true), ("search", false)] {
        let _daemon = has_daemon.then(|| laptop.start_daemon(&[]));
        laptop.call(&["get", command]);
        put_and_sync(&phone, command, "unseen");
        sync_devices(&[&laptop]);
        let output = std::fs::File::create("/dev/full").unwrap();
        assert_eq!(
            laptop.build_command(PROGRAM).args([command, command]).stdout(output).output().unwrap().status.code(),
            Some(1)
        );
        laptop.call(&["put", command, "edited"]);
        assert_eq!(laptop.get_values(command), ["edited", "unseen"], "{command}");
    }
}

#[test]
fn an_import_command_keeps_the_unshown_versions_among_many_pages() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let import = |device: &Device, value: &str| {
        let lines = (0..1100).map(|index| json!({ "key": format!("note/{index}"), "value": value }).to_string());
        device.run_with_input(&["import", "-"], String::from_iter(lines)).expect_json(0);
    };
    import(&phone, "old");
    sync_devices(&[&phone, &laptop]);
    laptop.call(&["list", "note/"]);
    ["note/500", "note/999"].iter().for_each(|key| put_and_sync(&phone, key, "new"));
    sync_devices(&[&laptop]);
    laptop.call(&["get", "note/500"]);
    ["draft", "edited"].iter().for_each(|value| import(&laptop, value));
    assert_eq!(laptop.call(&["status"])["conflict_count"], 1);
    assert_eq!(laptop.get_values("note/999"), ["edited", "new"]);
}

#[test]
fn a_put_between_the_snapshot_and_the_end_of_a_read_is_the_commands_own() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    // The output exceeds a pipe's buffer, so the command ends only once it is read.
    laptop.run_with_input(&["put", "photo", "--file", "-"], "x".repeat(500_000)).expect_json(0);
    let _daemon = laptop.start_daemon(&["--offline"]);
    let mut list = Process(laptop.build_command(PROGRAM).arg("list").stdout(Stdio::piped()).spawn().unwrap());
    let mut output = list.0.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    laptop.call(&["put", "seat", "draft"]);
    output.read_to_end(&mut Vec::new()).unwrap();
    assert!(list.0.wait().unwrap().success());
    laptop.call(&["put", "seat", "edited"]);
    assert_eq!(laptop.get_values("seat"), ["edited"]);
}

/// Imports 900 keys under `prefix`, whose lines exceed a pipe's buffer.
fn import_long_listing(device: &Device, prefix: &str) {
    let value = format!("old {}", "x".repeat(300));
    let lines = (0..900).map(|index| json!({ "key": format!("{prefix}{index:03}"), "value": value }).to_string());
    device.run_with_input(&["import", "-"], String::from_iter(lines)).expect_json(0);
}

/// Returns the command `arguments` once it has printed one byte.
fn start_blocked_read(device: &Device, arguments: &[&str]) -> Process {
    let mut read = Process(device.build_command(PROGRAM).args(arguments).stdout(Stdio::piped()).spawn().unwrap());
    read.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    read
}

#[test]
fn a_put_during_or_after_a_partly_printed_read_keeps_a_later_version() {
    let fixture = Fixture::start();
    let [phone, laptop, tablet] = fixture.join_owners(["phone", "laptop", "tablet"]);
    let reads: [(&Device, &[&str]); 4] = [
        (&laptop, &["list", "0/"]),
        (&laptop, &["search", "old", "--prefix", "1/", "--limit", "900"]),
        (&laptop, &["export"]),
        (&tablet, &["export"]),
    ];
    let _daemon = laptop.start_daemon(&[]);
    for (index, (device, arguments)) in reads.into_iter().enumerate() {
        let key = &format!("{index}/000");
        import_long_listing(&phone, &format!("{index}/"));
        sync_devices(&[&phone, device]);
        // The tablet has no daemon, so its read is killed here.
        let _read = Some(start_blocked_read(device, arguments)).filter(|_| index < 3);
        put_and_sync(&phone, key, "unseen");
        sync_devices(&[device]);
        device.call(&["put", key, "edited"]);
        assert_eq!(device.get_values(key), ["edited", "unseen"], "{index}");
    }
}

#[test]
fn a_later_read_that_is_not_printed_whole_allows_no_overwrite() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    let _daemon = laptop.start_daemon(&[]);
    laptop.call(&["get", "seat"]);
    put_and_sync(&phone, "seat", "unseen");
    sync_devices(&[&laptop]);
    let output = std::fs::File::create("/dev/full").unwrap();
    assert_eq!(laptop.build_command(PROGRAM).arg("export").stdout(output).output().unwrap().status.code(), Some(1));
    laptop.call(&["put", "seat", "edited"]);

    ["trip/a/", "trip/b/"].iter().for_each(|prefix| import_long_listing(&laptop, prefix));
    sync_devices(&[&laptop, &phone]);
    drop(start_blocked_read(&laptop, &["list", "trip/b/"]));
    put_and_sync(&phone, "trip/b/000", "unseen");
    sync_devices(&[&laptop]);
    drop(start_blocked_read(&laptop, &["list", "trip/"]));
    laptop.call(&["put", "trip/b/000", "edited"]);
    assert_eq!(["seat", "trip/b/000"].map(|key| laptop.get_values(key)), [["edited", "unseen"]; 2]);
}

#[test]
fn a_held_action_of_the_service_supersedes_a_commit_before_any_number_of_refusals() {
    check_service_backlog(false);
}

#[test]
fn a_repeated_held_action_of_the_service_supersedes_a_commit_before_any_number_of_refusals() {
    check_service_backlog(true);
}

/// With `is_repeated`, the service polls the last action by submitting it again.
fn check_service_backlog(is_repeated: bool) {
    let fixture = Fixture::start();
    let ([phone], service) = (fixture.join_owners(["phone"]), build_client(&fixture, 0, &fixture.household));
    let token = service.post("get", json!({ "key": "rule" }))["token"].take();
    let submit_action = |index: usize| {
        let mut action = build_action(&index.to_string(), "seat");
        action["fresh_from"] = json!([phone.id]);
        action["reads"] = if index.is_multiple_of(255) { json!([]) } else { json!([token]) };
        service.fetch("POST", "action/submit", json!({ "action": action, "timeout_s": 0 }))
    };
    (0..256).for_each(|index| assert_eq!(submit_action(index).1["state"], "held"));
    // The gate is full.
    assert_eq!(submit_action(256).0, 503);
    service.post("put", json!({ "key": "rule", "value": "changed" }));
    sync_devices(&[&phone]);
    let read_state = || match is_repeated {
        true => submit_action(255).1["state"].take(),
        false => service.post("action/status", json!({ "request_id": "255" }))["state"].take(),
    };
    wait_until("the last action commits", || read_state() == "committed");
    sync_devices(&[&phone]);
    assert_eq!(phone.get_values("seat"), ["255"]);
}

#[test]
fn an_imported_line_with_replaces_conflict_supersedes_the_versions_that_no_command_has_shown() {
    let fixture = Fixture::start();
    let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
    laptop.call(&["list", "rule/"]);
    ["rule/overwritten", "rule/added", "rule/plain"].iter().for_each(|key| _ = phone.call(&["put", key, "bad"]));
    phone.call(&["delete", "rule/deleted"]);
    sync_devices(&[&phone, &laptop]);
    let lines = r#"{"key": "rule/overwritten", "value": "good", "replaces_conflict": true}
        {"key": "rule/deleted", "value": "good", "replaces_conflict": true}
        {"key": "rule/added", "deleted": true, "replaces_conflict": true}
        {"key": "rule/plain", "value": "good"}"#;
    laptop.run_with_input(&["import", "-"], lines).expect_json(0);
    sync_devices(&[&laptop, &phone]);
    let conflicts = phone.call(&["conflicts"])["items"].take();
    assert_eq!(Vec::from_iter(conflicts.as_array().unwrap().iter().map(|item| &item["key"])), ["rule/plain"]);
    let values = ["overwritten", "deleted", "added"].map(|name| phone.get_values(&format!("rule/{name}")));
    assert_eq!(values, [&["good"][..], &["good"], &[]]);
}

#[test]
fn an_import_recreates_a_conflict_whose_lines_are_not_adjacent() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "seat", "earlier"]);
    // Each import but the first meets the conflict of the previous one.
    for replaces_conflict in [false, false, true] {
        let lines = ["first", "second", "third"].into_iter().flat_map(|value| {
            let build_line =
                |key| json!({ "key": key, "value": value, "conflict": true, "replaces_conflict": replaces_conflict });
            ["meal", "seat"].map(build_line)
        });
        laptop.run_with_input(&["import", "-"], Value::from_iter(lines).to_string()).expect_json(0);
        assert_eq!(["meal", "seat"].map(|key| laptop.get_values(key)), [["first", "second", "third"]; 2]);
    }
}

#[test]
fn a_binding_overwrites_no_unread_value_of_a_command_or_a_named_caller_of_its_device() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "command", "unread"]);
    let daemon = laptop.start_daemon(&[]);
    let planner = HttpClient::for_daemon(&daemon).with_header("homestate-caller", "planner");
    planner.post("put", json!({ "key": "caller", "value": "unread" }));
    planner.post("action/submit", json!({ "action": build_action("unread", "action") }));
    planner.post("sync", json!({}));
    drop(daemon);
    let put_value = |library: &Library, key: &str, overwrite: bool| {
        Binding(library).call("put", json!({ "key": key, "value": "edited", "overwrite": overwrite })).is_some()
    };
    assert!(put_value(&Library::open(&fixture, &laptop), "own", false));
    let library = Library::open(&fixture, &laptop);
    let keys = ["command", "caller", "action", "own"];
    assert_eq!(keys.map(|key| put_value(&library, key, false)), [false, false, false, true]);
    // The handle then has evicted reads.
    for index in 0..=homestate::Options::default().max_remembered_reads {
        library.device.get(&format!("other/{index}")).unwrap();
    }
    assert_eq!(keys.map(|key| put_value(&library, key, false)), [false, false, false, true]);
    assert_eq!(keys.map(|key| put_value(&library, key, true)), [true; 4]);
    assert!(keys.iter().all(|key| !library.device.get(key).unwrap().item.is_conflict()));
}

#[test]
fn a_binding_overwrites_no_unread_value_of_an_anonymous_client_of_its_device() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let put_value = |key: &str| {
        Binding(&Library::open(&fixture, &laptop)).call("put", json!({ "key": key, "value": "edited" })).is_some()
    };
    assert!(put_value("own"));
    for key in ["first", "second"] {
        let daemon = laptop.start_daemon(&[]);
        HttpClient::for_daemon(&daemon).post("put", json!({ "key": key, "value": "unread" }));
    }
    laptop.call(&["sync"]);
    assert_eq!(["first", "second", "own"].map(put_value), [false, false, true]);
}
