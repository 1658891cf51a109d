//! `erase`, `scope delete` and `member remove` on a real cluster. The tests search the decompressed files of nodes and devices.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use homestate_server::{NodeId, config::Config, launcher::ClusterOptions, test_controls::TestControls};
use memchr::memmem;
use serde_json::{Value, json};

use crate::{
    http::HttpClient,
    mcp::Agent,
    restore::{erase_disks_and_restore, run_backup_command, save_archive_for_rollback},
    scopes::{GIFTS, join_family},
    service_api::build_client,
    support::*,
};

const PREFIX: &str = "marked-prefix/";
const MARKERS: [&str; 3] = ["marked-prefix", "marked-key", "marked-value"];
const CONTROL: &str = "control-value";
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// Returns the files under `path` that have `marker`, as it is or in a zstd frame.
fn find_files(path: &Path, marker: &str) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flat_map(|entry| find_files(&entry.unwrap().path(), marker)).collect();
    }
    let bytes = if path.is_file() { fs::read(path).unwrap_or_default() } else { Vec::new() };
    let mut expanded = bytes.clone();
    for frame in memmem::find_iter(&bytes, &ZSTD_MAGIC).map(|offset| &bytes[offset..]) {
        _ = zstd::Decoder::with_buffer(frame)
            .and_then(|decoder| std::io::copy(&mut decoder.single_frame(), &mut expanded));
    }
    Vec::from_iter(memmem::find(&expanded, marker.as_bytes()).map(|_| path.to_owned()))
}

fn list_node_directories(fixture: &Fixture) -> Vec<PathBuf> {
    let directory = fixture.cluster.get_directory();
    Vec::from_iter((1..=directory.get_nodes().len()).map(|node| directory.get_node_directory(node as _)))
}

#[track_caller]
fn assert_found(directories: &[PathBuf], markers: &[&str]) {
    for (directory, marker) in directories.iter().flat_map(|path| markers.iter().map(move |marker| (path, marker))) {
        wait_until(&format!("{directory:?} has {marker}"), || !find_files(directory, marker).is_empty());
    }
}

#[track_caller]
fn assert_cleared(directories: &[PathBuf], markers: &[&str]) {
    for (directory, marker) in directories.iter().flat_map(|path| markers.iter().map(move |marker| (path, marker))) {
        assert_eq!(find_files(directory, marker), [] as [PathBuf; 0], "{marker}");
    }
}

/// Saves `count` marked items, each beside one that no test erases.
fn import_items(device: &Device, count: usize, options: &[&str]) {
    let build_lines = |index: usize| {
        let padding = " padding".repeat(index % 40);
        let marked = json!({ "key": format!("{PREFIX}{index}-marked-key"), "value": format!("marked-value{padding}") });
        format!("{marked}\n{}\n", json!({ "key": format!("marked/{index}"), "value": CONTROL }))
    };
    device
        .run_with_input(&[&["import", "-"], options].concat(), String::from_iter((0..count).map(build_lines)))
        .expect_json(0);
}

/// Returns the key and the value of each line.
fn export_items(device: &Device, options: &[&str]) -> Vec<(Value, Value)> {
    let export = device.run(&[&["export"], options].concat());
    assert_eq!(export.exit_code, Some(0), "{export:?}");
    let lines = export.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.map(|mut line| (line["key"].take(), line["value"].take())).collect()
}

fn count_items(device: &Device, options: &[&str]) -> usize {
    export_items(device, options).len()
}

fn read_clock_ms() -> u128 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis()
}

#[test]
fn erased_keys_and_values_leave_the_files_of_every_node_and_device() {
    let fixture = Fixture::start();
    let [laptop, phone, tablet] = fixture.join_owners(["laptop", "phone", "tablet"]);
    let leaf = fixture.get_device("leaf");
    leaf.call(&["join", "--name=leaf", "--prefixes=marked", &fixture.create_invite(&fixture.household, "owner")]);
    let policy = json!({ "kinds": { "any": { "consistency": "gated" }, "set_timer": { "consistency": "local" } } });
    laptop.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
    import_items(&laptop, 3000, &[]);
    let (key, daemon) = (format!("{PREFIX}0-marked-key"), phone.start_daemon(&[]));
    laptop.call(&["delete", &format!("{PREFIX}1-marked-key")]);
    let stale_token = laptop.read_token("get", &key);
    laptop.call(&["put", &key, "marked-value again"]);
    for (request_id, kind, token, exit_code) in [
        ("local", "set_timer", laptop.read_token("get", &key), 0),
        ("gated", "any", laptop.read_token("list", &format!("{PREFIX}2")), 0),
        ("refused", "any", stale_token, 4),
    ] {
        let writes = json!([{ "key": format!("{PREFIX}{request_id}-marked-key"), "value": "marked-value" }]);
        let action = json!({ "request_id": request_id, "kind": kind, "reads": [token], "writes": writes });
        laptop.submit_action(&action, &[]).expect_json(exit_code);
    }
    let named_caller = HttpClient::for_daemon(&daemon).with_header("homestate-caller", "assistant");
    named_caller.post("put", json!({ "key": format!("{PREFIX}named-marked-key"), "value": "marked-value" }));
    sync_devices(&[&laptop, &phone, &tablet, &leaf, &laptop]);
    tablet.call(&["search", "padding"]);
    let guards = fixture.get_path("state");
    let (nodes, stores) =
        (list_node_directories(&fixture), [&laptop, &phone, &tablet, &leaf].map(|device| device.directory.clone()));
    assert_found(&[&nodes[..], &stores].concat(), &MARKERS);
    assert_found(std::slice::from_ref(&guards), &["marked-key"]);

    assert_eq!(laptop.call(&["erase", PREFIX, "--wait"]), json!({ "cloud_files_cleared": true }));
    assert_cleared(&[&nodes[..], &stores[..1], &[guards]].concat(), &MARKERS);
    sync_devices(&[&phone, &leaf]);
    let peer = laptop.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    tablet.call(&["sync", "--peer", peer.get_field("listen_address")]);
    assert_cleared(&stores, &MARKERS);
    assert_found(&[&nodes[..], &stores].concat(), &[CONTROL]);
    for device in [&laptop, &phone, &tablet, &leaf] {
        assert_eq!(count_items(device, &[]), 3000);
        device.call(&["verify"]);
    }
    assert_eq!(laptop.call(&["action", "status", "local"])["contested_cause"], "unverifiable");
}

#[test]
fn erasure_keeps_other_prefixes_other_scopes_and_concurrent_puts() {
    let fixture = Fixture::start();
    let [laptop, phone, member] = join_family(&fixture);
    for key in ["note", "note/a", "note/b", "notes/a", "rule/a"] {
        laptop.call(&["put", key, "old"]);
        laptop.call(&["put", key, "private", GIFTS]);
    }
    laptop
        .run_with_input(
            &["policy", "set", "-"],
            r#"{"kinds": {"any": {"consistency": "gated"}}, "writers": {"rule/": {"roles": ["owner"]}}}"#,
        )
        .expect_json(0);
    sync_devices(&[&laptop, &phone, &member]);
    let token = phone.read_token("list", "note/");
    phone.call(&["put", "note/a", "concurrent"]);
    phone
        .submit_action(&json!({ "request_id": "held", "kind": "any", "reads": [token] }), &["--offline"])
        .expect_json(3);

    member.run(&["erase", "ru"]).expect_error("rule/");
    member.run(&["erase", "note/", GIFTS]).expect_error("audience");
    laptop.run(&["erase", ""]).expect_error("--all");
    laptop.run(&["erase", "\u{1}"]).expect_error("control character");
    laptop.run(&["erase", "note", GIFTS]).expect_error("end in");
    member.call(&["erase", "note/"]);
    member.call(&["put", "note/b", "later"]);
    sync_devices(&[&member, &phone, &laptop]);
    for device in [&laptop, &phone] {
        assert_eq!(device.get_values("note/a"), ["(deleted)", "concurrent"]);
        assert_eq!(device.get_values("note/b"), ["later"]);
        assert_eq!((count_items(device, &[]), count_items(device, &[GIFTS])), (6, 5));
    }
    assert_eq!(phone.run(&["action", "status", "held"]).expect_json(4)["reason"], "stale_read");

    laptop.call(&["erase", "note/", GIFTS]);
    laptop.call(&["erase", "--all"]);
    assert_eq!((count_items(&laptop, &[]), count_items(&laptop, &[GIFTS])), (0, 3));
    assert_eq!(laptop.call(&["device", "list"])["devices"].as_array().unwrap().len(), 3);
    assert!(laptop.call(&["policy", "show"])["writers"]["rule/"].is_object());
}

#[test]
fn wait_fails_while_a_replica_is_down_and_succeeds_after_its_return() {
    let mut fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    import_items(&laptop, 10, &[]);
    laptop.call(&["sync"]);
    let nodes = list_node_directories(&fixture);
    assert_found(&nodes, &MARKERS);
    fixture.cluster.kill_node(3).unwrap();
    laptop.run(&["erase", PREFIX, "--wait", "--timeout=3"]).expect_error("node 3");
    assert_eq!(count_items(&laptop, &[]), 10);

    fixture.cluster.start_node(3).unwrap();
    fixture.wait_until_healthy();
    let service = build_client(&fixture, 2, &fixture.household);
    service.post("erase", json!({ "prefix": PREFIX, "wait": true }));
    assert_cleared(&nodes, &MARKERS);
}

#[test]
fn restore_and_export_apply_an_erasure() {
    let mut fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    import_items(&laptop, 10, &[]);
    run_backup_command(&fixture, "backup");
    sync_devices(&[&laptop, &phone]);
    let time_ms = read_clock_ms() + 1_000;
    wait_until("the export's time has passed", || read_clock_ms() > time_ms + 1_000);
    let (operator, household, time) =
        (fixture.get_device("operator"), fixture.household.clone(), format!("--at={time_ms}"));
    let count_exported = || {
        let export = operator.run(&["household", "export", "--cluster=cluster", "--household", &household, &time]);
        assert_eq!(export.exit_code, Some(0), "{export:?}");
        export.stdout.lines().count()
    };
    assert_eq!(count_exported(), 20);
    save_archive_for_rollback(&fixture);
    laptop.call(&["erase", PREFIX]);
    assert_eq!(count_exported(), 10);
    laptop.call(&["put", &format!("{PREFIX}later"), "later"]);
    laptop.call(&["sync"]);

    // The restored cloud lacks the erasure, and so does the phone, which reports first.
    erase_disks_and_restore(&mut fixture);
    phone.call(&["sync"]);
    phone.run(&["erase", "marked/"]).expect_error("restore");
    sync_devices(&[&laptop, &phone, &laptop]);
    for device in [&laptop, &phone] {
        assert_eq!(
            (count_items(device, &[]), device.get_values(&format!("{PREFIX}later"))),
            (11, vec!["later".into()])
        );
    }
    phone.call(&["erase", "unused/", "--wait"]);
    let directories = [list_node_directories(&fixture), vec![laptop.directory.clone(), phone.directory.clone()]];
    assert_cleared(&directories.concat(), &MARKERS[1..]);

    fixture.run_admin_command(&["household", "delete", "--yes", "--household", &household]);
    let export = operator.run(&["household", "export", "--cluster=cluster", "--household", &household, &time]);
    assert!(!export.stdout.contains("marked-value"), "{export:?}");
}

#[test]
fn erased_bytes_leave_the_backups_with_the_last_one_that_precedes_the_erasure() {
    let options = ClusterOptions { shard_count: Some(1), ..ClusterOptions::for_loopback(3, None).unwrap() };
    let mut fixture = Fixture::start_with(options, |_| {});
    // The unchanged household keeps the shared pack in use.
    fixture.create_household();
    fixture.household = fixture.create_household();
    let [laptop] = fixture.join_owners(["laptop"]);
    import_items(&laptop, 10, &[]);
    laptop.call(&["sync"]);
    run_backup_command(&fixture, "backup");
    let location = [fixture.get_path("archive")];
    assert_found(&location, &MARKERS);

    laptop.call(&["erase", PREFIX]);
    fixture.run_admin_command(&["cluster", "backup", "--keep=1", "--location", location[0].to_str().unwrap()]);
    assert_cleared(&location, &MARKERS);
    erase_disks_and_restore(&mut fixture);
    let page = build_client(&fixture, 0, &fixture.household).post("list", json!({ "prefix": "" }));
    assert_eq!(page["items"].as_array().unwrap().len(), 10);
}

#[test]
fn a_wait_includes_the_replica_that_is_receiving_a_snapshot() {
    let options = ClusterOptions { shard_count: Some(1), ..ClusterOptions::for_loopback(3, None).unwrap() };
    let mut fixture = Fixture::start_with(options, |directory| {
        for path in (1..=3).map(|node| directory.get_config_path(node)) {
            let mut config = Config::load(&path).unwrap();
            config.consensus.snapshot_bytes_per_second = 200_000;
            config.save(&path).unwrap();
        }
    });
    fixture.household = fixture.create_household();
    let [laptop] = fixture.join_owners(["laptop"]);
    import_items(&laptop, 10, &[]);
    for index in 0..4 {
        let value = String::from_iter((0..32_000).map(|_| format!("{:016x}", rand::random::<u64>())));
        laptop
            .run_with_input(&["import", "-"], json!({ "key": format!("filler/{index}"), "value": value }).to_string())
            .expect_json(0);
    }
    laptop.call(&["sync"]);
    let directories = list_node_directories(&fixture);
    fixture.cluster.kill_node(3).unwrap();
    fs::remove_dir_all(fixture.cluster.get_directory().get_data_directory(3)).unwrap();
    fixture.cluster.start_node(3).unwrap();
    wait_until("a node sends the snapshot", || {
        directories.iter().any(|path| !find_files(path, r#"sending a snapshot","shard":0"#).is_empty())
    });

    laptop.call(&["put", &format!("{PREFIX}later-marked-key"), "marked-value"]);
    assert_eq!(laptop.call(&["erase", PREFIX, "--wait"]), json!({ "cloud_files_cleared": true }));
    assert_cleared(&directories, &MARKERS);
    fixture.wait_until_healthy();
    assert_cleared(&directories, &MARKERS);
}

#[test]
fn unsent_actions_keep_no_erased_key_and_return_none_to_the_log() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    laptop.call(&["scope", "create", "diary"]);
    import_items(&laptop, 1, &[]);
    sync_devices(&[&laptop, &phone]);
    let [erased, absent, kept] =
        [&format!("{PREFIX}0-marked-key"), "marked-absent", "marked/0"].map(|key| phone.read_token("get", key));
    for action in [
        json!({ "request_id": "offline", "kind": "any", "reads": [erased, kept] }),
        json!({ "request_id": "effect", "kind": "any", "executor": "device", "reads": [erased] }),
        json!({ "request_id": "scoped", "kind": "any", "executor": "device", "scope": "diary", "payload": "marked-value" }),
        json!({ "request_id": "unaffected", "kind": "any", "executor": "device", "reads": [absent, kept] }),
    ] {
        phone.submit_action(&action, &["--offline"]).expect_json(3);
    }
    laptop.call(&["erase", "marked-"]);
    laptop.call(&["scope", "delete", "diary", "--wait"]);

    sync_devices(&[&phone, &laptop]);
    let stores = vec![laptop.directory.clone(), phone.directory.clone()];
    assert_cleared(&[list_node_directories(&fixture), stores].concat(), &MARKERS);
    for request_id in ["offline", "effect"] {
        let status = phone.run(&["action", "status", request_id]).expect_json(4);
        assert_eq!((&status["reason"], &status["changed_keys"]), (&json!("stale_read"), &json!([])));
    }
    assert_eq!(phone.call(&["action", "audit", "offline"])["reads"][0]["key"], "marked/0");
    phone.call(&["sync", "--exec=true"]);
    assert_eq!(phone.call(&["action", "status", "unaffected"])["outcome"], "succeeded");
}

#[test]
fn deleted_scope_leaves_the_files_and_a_device_keeps_its_unsent_writes() {
    let fixture = Fixture::start();
    let [laptop, phone, outsider] = join_family(&fixture);
    let scope = "--scope=marked-scope";
    laptop.call(&["scope", "create", "marked-scope", "--member=cloud"]);
    import_items(&laptop, 100, &[scope]);
    laptop.call(&["put", "idea", "sent", GIFTS]);
    let action = json!({ "request_id": "order", "kind": "any", "scope": "marked-scope", "payload": "marked-payload", "executor": "cloud" });
    laptop.submit_action(&action, &[]);
    sync_devices(&[&laptop, &phone, &outsider]);
    phone.call(&["put", "late", "unsent", GIFTS]);
    let (nodes, markers) =
        (list_node_directories(&fixture), [&MARKERS[..], &["marked-scope", "marked-payload"]].concat());
    assert_found(&nodes, &markers[..4]);

    outsider.run(&["scope", "delete", "gifts"]).expect_error("audience");
    laptop.call(&["scope", "delete", "gifts"]);
    build_client(&fixture, 0, &fixture.household).post("scope/delete", json!({ "name": "marked-scope", "wait": true }));
    sync_devices(&[&laptop, &phone, &outsider, &phone]);
    let stores = [&laptop, &phone, &outsider].map(|device| device.directory.clone());
    assert_cleared(&[&nodes[..], &stores].concat(), &markers);
    assert_eq!(phone.call(&["scope", "list"])["scopes"], json!([]));
    laptop.run(&["get", "idea", GIFTS]).expect_error("gifts");
    assert_eq!(laptop.call(&["status"])["kept_writes"], Value::Null);
    assert_eq!(phone.call(&["status"])["kept_writes"], json!([{ "scope": "gifts", "write_count": 1 }]));
    let expected = [("late".into(), "unsent".into())];
    assert_eq!(export_items(&phone, &[GIFTS]), expected);

    phone.call(&["scope", "create", "gifts", "--member=gisela"]);
    let name = phone.call(&["status"])["kept_writes"][0]["scope"].as_str().unwrap().to_owned();
    assert_eq!(count_items(&phone, &[GIFTS]), 0);
    assert_eq!(export_items(&phone, &["--scope", &name]), expected);
    phone.call(&["scope", "discard", &name]);
    assert_cleared(&stores, &["\"unsent\""]);
}

#[test]
fn removed_member_erases_what_it_received_and_keeps_its_unconfirmed_writes() {
    let fixture = Fixture::start();
    let [laptop, _, member] = join_family(&fixture);
    member.call(&["scope", "create", "diary", "--member=jonas"]);
    laptop.call(&["scope", "create", "both", "--member=jonas", "--member=gisela"]);
    import_items(&laptop, 100, &[]);
    laptop.call(&["put", "shared", "received", "--scope=both"]);
    sync_devices(&[&laptop, &member]);
    member.run(&["member", "remove", "gisela"]).expect_error("owner");
    member.call(&["search", "padding"]);
    member.call(&["put", "own", "unsent"]);
    member.call(&["put", "own", "unsent", "--scope=diary"]);
    let store = [member.directory.clone()];
    assert_found(&store, &MARKERS);

    laptop.run(&["member", "remove", "gisela"]).expect_error("last owner");
    laptop.run(&["member", "remove", "jonass"]).expect_error("jonass");
    laptop.call(&["member", "remove", "jonas", "--wait"]);
    let scopes = laptop.call(&["scope", "list"])["scopes"].take();
    assert_eq!(
        (&scopes[0]["members"], &scopes[1]["name"], &scopes[2]),
        (&json!(["gisela"]), &json!("gifts"), &Value::Null)
    );

    for _ in 0..2 {
        member.run(&["sync"]).expect_error("removed");
        assert_cleared(&store, &[&MARKERS[..], &[CONTROL, "laptop"]].concat());
        for options in [&[][..], &["--scope=diary"]] {
            assert_eq!(export_items(&member, options), [("own".into(), "unsent".into())]);
        }
        member.run(&["get", "marked/1"]).expect_error("erased");
        member.run(&["put", "a", "b"]).expect_error("erased");
        member.run(&["action", "audit", "any"]).expect_error("removed");
        assert_eq!(member.call(&["status"])["erased"], true);
        member.call(&["verify"]);
    }
    assert_eq!(count_items(&laptop, &[]), 200);
}

#[test]
fn device_that_may_hold_an_only_copy_is_not_erased() {
    let mut fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    run_backup_command(&fixture, "backup");
    save_archive_for_rollback(&fixture);
    phone.call(&["put", "note", "only copy"]);
    phone.call(&["sync"]);
    erase_disks_and_restore(&mut fixture);
    fixture.run_admin_command(&["household", "remove-device", "--household", &fixture.household, &phone.id]);
    laptop.call(&["sync"]);
    for _ in 0..2 {
        phone.run(&["sync"]).expect_error("removed");
        assert_eq!(phone.get_values("note"), ["only copy"]);
        // Even a final removal does not erase a log that the cloud lacks.
        laptop.call(&["device", "remove", &phone.id]);
    }
}

#[test]
fn model_erases_only_under_the_allowed_prefixes() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    for key in ["chat/a", "rule/a"] {
        laptop.call(&["put", key, "value"]);
    }
    assert!(!Agent::connect(&laptop).list_tool_names().contains(&"erase".to_owned()));
    laptop.run(&["mcp", "--allow-erase="]).stderr.find("never erases a grant").unwrap();
    let agent = Agent::connect_with(&laptop, &["--allow-erase=chat/"]);
    for prefix in ["", "chat", "rule/"] {
        assert!(agent.call_tool("erase", json!({ "prefix": prefix }))["error"].is_string());
    }
    assert_eq!(agent.call_tool("erase", json!({ "prefix": "chat/" })), json!({ "cloud_files_cleared": false }));
    assert_eq!((laptop.get_values("chat/a").len(), laptop.get_values("rule/a").len()), (0, 1));
}

#[test]
fn eraser_writes_a_key_that_it_had_read_without_a_conflict() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let daemon = laptop.start_daemon(&[]);
    let client = HttpClient::for_daemon(&daemon).with_header("homestate-caller", "assistant");
    client.post("put", json!({ "key": "note/a", "value": "old" }));
    client.post("get", json!({ "key": "note/a" }));
    client.post("erase", json!({ "prefix": "note/" }));
    client.post("put", json!({ "key": "note/a", "value": "new" }));
    laptop.call(&["sync"]);
    assert_eq!(laptop.get_values("note/a"), ["new"]);
}

/// Returns five nodes that clear their event feeds and Raft logs twice a second.
fn start_cluster_with_frequent_passes() -> Fixture {
    let options = ClusterOptions {
        enable_test_controls: true,
        shard_count: Some(1),
        replication_factor: Some(3),
        ..ClusterOptions::for_loopback(5, None).unwrap()
    };
    let controls = TestControls { erasure_pass_interval_ms: Some(500), ..TestControls::default() };
    let mut fixture = Fixture::start_with(options, |directory| {
        (1..=5).for_each(|node| directory.write_test_controls(node, &controls).unwrap())
    });
    fixture.household = fixture.create_household();
    fixture
}

#[test]
fn replicas_and_witnesses_clear_an_erasure_and_a_deleted_household_by_themselves() {
    let mut fixture = start_cluster_with_frequent_passes();
    let [laptop] = fixture.join_owners(["laptop"]);
    let action = json!({ "request_id": "marked-request", "kind": "any" });
    laptop.submit_action(&action, &[]).expect_json(0);
    let mut nodes = list_node_directories(&fixture);
    let count_nodes =
        |nodes: &[PathBuf], marker| nodes.iter().filter(|node| !find_files(node, marker).is_empty()).count();
    wait_until("each replica has the action", || count_nodes(&nodes, "marked-request") == 3);
    let replica_index =
        nodes.iter().position(|node| count_nodes(std::slice::from_ref(node), "marked-request") == 1).unwrap();
    fixture.cluster.kill_node(replica_index as NodeId + 1).unwrap();
    nodes.remove(replica_index);
    wait_until("a witness has a value", || {
        import_items(&laptop, 1, &[]);
        laptop.call(&["sync"]);
        count_nodes(&nodes, "marked-value") > 2
    });

    laptop.call(&["erase", PREFIX]);
    wait_until("no node has an erased byte", || MARKERS.iter().all(|marker| count_nodes(&nodes, marker) == 0));
    assert_eq!(count_nodes(&nodes, "marked-request"), 2);
    fixture.run_admin_command(&["household", "delete", "--yes", "--household", &fixture.household]);
    wait_until("no node has the household's event", || count_nodes(&nodes, "marked-request") == 0);
}

#[test]
fn only_an_owner_or_the_service_removes_all_of_a_shared_scope() {
    let fixture = Fixture::start();
    let [laptop, _, child] = join_family(&fixture);
    laptop.call(&["scope", "create", "documents", "--member=cloud"]);
    for options in [&["--scope=documents"][..], &[]] {
        laptop.call(&[&["put", "passport", "C01X00T47"], options].concat());
    }
    sync_devices(&[&laptop, &child]);
    for arguments in
        [&["scope", "delete", "documents"][..], &["erase", "--all", "--scope=documents"], &["erase", "--all"]]
    {
        child.run(arguments).expect_error("only an owner");
    }
    laptop.call(&["sync"]);
    assert_eq!([count_items(&laptop, &["--scope=documents"]), count_items(&laptop, &[])], [1, 1]);
    child.call(&["erase", "pass", "--scope=documents"]);
    child.call(&["scope", "create", "diary", "--member=jonas"]);
    child.call(&["erase", "--all", "--scope=diary"]);
    child.call(&["scope", "delete", "diary"]);
    build_client(&fixture, 0, &fixture.household).post("scope/delete", json!({ "name": "documents" }));
    laptop.call(&["erase", "--all"]);
}

#[test]
fn stale_device_does_not_report_the_deletion_of_a_recreated_scope() {
    let fixture = Fixture::start();
    let [laptop, phone, _] = join_family(&fixture);
    laptop.call(&["scope", "delete", "gifts"]);
    laptop.call(&["scope", "create", "gifts"]);
    phone.run(&["scope", "delete", "gifts", "--wait"]).expect_error("created again");
    sync_devices(&[&laptop, &phone]);
    laptop.call(&["list", "", GIFTS]);
    phone.call(&["scope", "delete", "gifts"]);
}

#[test]
fn leader_change_during_a_wait_repeats_no_erasure_and_ends_no_wait() {
    let mut fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.call(&["scope", "create", "gifts", "--member=cloud"]);
    phone.call(&["put", "health/old", "forget"]);
    phone.call(&["sync"]);
    let household = fixture.household.clone();
    let read_leader = |fixture: &Fixture| {
        fixture.run_admin_command(&["household", "inspect", "--household", &household])["leader"].as_u64().unwrap()
    };
    let (leader, shard) = (read_leader(&fixture), household.split('-').next().unwrap());
    let (successor, absent) = (leader % 3 + 1, (leader + 1) % 3 + 1);
    fixture.cluster.kill_node(absent as NodeId).unwrap();
    // One request arrives at the leader, and the other is forwarded.
    let requests =
        [(leader, "scope/delete", json!({ "name": "gifts" })), (successor, "erase", json!({ "prefix": "health/" }))];
    let waits = requests.map(|(node, operation, mut body)| {
        (body["wait"], body["timeout_s"]) = (json!(true), json!(300));
        let client = build_client(&fixture, node as usize - 1, &household);
        std::thread::spawn(move || client.post(operation, body))
    });
    wait_until("the phone has both erasures", || {
        phone.call(&["sync"]);
        count_items(&phone, &[]) == 0 && phone.call(&["scope", "list"])["scopes"] == json!([])
    });
    phone.call(&["scope", "create", "gifts", "--member=cloud"]);
    phone.call(&["put", "health/allergy", "penicillin"]);
    phone.call(&["sync"]);
    let nodes = format!("--nodes={successor},{leader},{absent}");
    fixture.run_admin_command(&["cluster", "move-shard", "--shard", shard, &nodes]);
    wait_until("the leader has changed", || read_leader(&fixture) == successor);
    fixture.cluster.start_node(absent as NodeId).unwrap();
    waits.into_iter().for_each(|wait| assert_eq!(wait.join().unwrap(), json!({ "cloud_files_cleared": true })));
    phone.call(&["sync"]);
    assert_eq!(phone.get_values("health/allergy"), ["penicillin"]);
    phone.call(&["list", "", GIFTS]);
}

#[test]
fn only_the_feeds_of_an_erased_prefix_or_a_recreated_scope_are_reset() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.call(&["scope", "create", "gifts", "--member=cloud"]);
    phone.call(&["put", "health/pulse", "70"]);
    let daemon = phone.start_daemon(&[]);
    phone.call(&["sync"]);
    let clients = [HttpClient::for_daemon(&daemon), build_client(&fixture, 0, &fixture.household)];
    let feeds = [json!({ "prefix": "rule/" }), json!({ "prefix": "health/" }), json!({}), json!({ "scope": "gifts" })];
    let requests = clients.each_ref().map(|client| {
        feeds.clone().map(|mut feed| {
            feed["after"] = client.post("changes", feed.clone())["cursor"].take();
            feed
        })
    });
    phone.call(&["erase", "health/"]);
    phone.call(&["scope", "delete", "gifts"]);
    phone.call(&["scope", "create", "gifts", "--member=cloud"]);
    for (client, feeds) in clients.iter().zip(requests) {
        assert_eq!(feeds.map(|feed| client.post("changes", feed)["reset"].take()), [false, true, true, true]);
    }
}

#[test]
fn action_list_of_an_unreadable_scope_is_an_error() {
    let fixture = Fixture::start();
    let [laptop, _, outsider] = join_family(&fixture);
    laptop.call(&["action", "list", GIFTS]);
    laptop.run(&["action", "list", "--scope=misspelled"]).expect_error("misspelled");
    outsider.run(&["action", "list", GIFTS]).expect_error("audience");
    let service = build_client(&fixture, 0, &fixture.household);
    assert_eq!(service.fetch("POST", "action/list", json!({ "scope": "gifts" })).0, 403);
}
