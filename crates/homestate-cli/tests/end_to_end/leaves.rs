//! A leaf through each interface, on a cluster with an archive.

use serde_json::json;

use crate::{http::HttpClient, mcp::Agent, support::*};

pub fn start_archive(fixture: &Fixture) {
    let location = fixture.get_path("archive");
    std::fs::create_dir_all(&location).unwrap();
    fixture.run_admin_command(&["cluster", "backup", "--location", location.to_str().unwrap()]);
}

pub fn join_leaf(fixture: &Fixture, name: &str, options: &[&str]) -> Device {
    let (mut device, invite) = (fixture.get_device(name), fixture.create_invite(&fixture.household, "owner"));
    let joined = device.call(&[&["join", "--name", name, &invite], options].concat());
    device.id = joined["device"].as_str().unwrap().to_owned();
    device
}

#[test]
fn watch_reads_its_rules_spends_its_share_commits_at_the_gate_and_syncs_through_a_phone() {
    let fixture = Fixture::start();
    start_archive(&fixture);
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    phone.call(&["put", "rule/seat", "aisle"]);
    phone.call(&["put", "memory/diary", "long"]);
    let watch = join_leaf(&fixture, "watch", &["--prefixes=rule/,trip/"]);
    phone.call(&["budget", "split", "weekly", &format!("{}=500", watch.id)]);
    sync_devices(&[&phone, &watch]);
    assert_eq!(watch.get_values("rule/seat"), ["aisle"]);
    for arguments in [&["get", "memory/diary"][..], &["list", ""], &["put", "memory/new", "1"]] {
        watch.run(arguments).expect_error("not wholly within");
    }
    let purchase =
        json!({ "request_id": "milk", "kind": "buy_groceries", "spend": { "budget": "weekly", "amount": 300 } });
    watch.submit_action(&purchase, &["--offline"]).expect_json(0);
    let exec = format!("--exec={RECORDING_HANDLER}");
    watch.submit_action(&watch.plan_booking("flight"), &[&exec]).expect_json(0);
    assert_eq!(fixture.read_effects(), ["flight"]);
    watch.call(&["sync"]);
    assert_eq!(watch.get_values("trip/flight"), ["booked"]);

    phone.call(&["put", "rule/meal", "vegan"]);
    phone.call(&["sync"]);
    phone.call(&["put", "rule/seat", "window"]);
    watch.call(&["put", "rule/alarm", "7:00"]);
    let daemon = phone.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    watch.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    assert_eq!([watch.get_values("rule/meal"), watch.get_values("rule/seat")], [["vegan"], ["window"]]);
    assert_eq!(phone.get_values("rule/alarm"), ["7:00"]);
    assert_eq!(phone.call(&["budget", "show", "weekly"])["spent"], 10_300);
    phone.run(&["scope", "subscribe", "--prefix=rule/"]).expect_error("only a leaf");
}

#[test]
fn subscription_changes_through_each_interface() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.call(&["put", "rule/seat", "aisle"]);
    phone.call(&["scope", "create", "gifts", "--member=gisela"]);
    phone.call(&["scope", "create", "shopping"]);
    for scope in ["gifts", "shopping"] {
        phone.call(&["put", "--scope", scope, "first", scope]);
    }
    phone.call(&["sync"]);
    let watch = join_leaf(&fixture, "watch", &["--scopes=gifts"]);
    watch.call(&["sync"]);
    let read_first = |scope| watch.run(&["get", "--scope", scope, "first"]);
    let list_subscribed = || {
        let scopes = watch.call(&["scope", "list"])["scopes"].take();
        Vec::from_iter(scopes.as_array().unwrap().iter().map(|scope| scope["subscribed"].as_bool().unwrap()))
    };
    assert_eq!(read_first("gifts").expect_json(0)["versions"][0]["value"], "gifts");
    assert_eq!((watch.get_values("rule/seat"), list_subscribed()), (vec!["aisle".to_owned()], vec![true, false]));
    read_first("shopping").expect_error("scope \"shopping\" is not");
    watch.call(&["scope", "subscribe", "shopping"]);
    read_first("shopping").expect_error("after its next sync");
    watch.call(&["put", "--scope=gifts", "unsent", "watch"]);
    watch.call(&["scope", "unsubscribe", "gifts"]);
    sync_devices(&[&watch, &phone]);
    assert_eq!(read_first("shopping").expect_json(0)["versions"][0]["value"], "shopping");
    assert_eq!(phone.call(&["get", "--scope=gifts", "unsent"])["versions"][0]["value"], "watch");
    assert_eq!(list_subscribed(), [false, true]);

    let daemon = watch.start_daemon(&[]);
    let (client, agent) = (HttpClient::for_daemon(&daemon), Agent::connect(&watch));
    let expected = json!({ "leaf": true, "scopes": ["shopping"], "prefixes": [] });
    assert_eq!(client.post("scope/unsubscribe", json!({ "prefix": "" })), expected);
    assert_eq!(client.fetch("POST", "get", json!({ "key": "rule/seat" })).0, 400);
    assert_eq!(client.fetch("POST", "scope/subscribe", json!({})).0, 400);
    assert_eq!(agent.call_tool("subscribe", json!({ "prefix": "rule/" }))["prefixes"], json!(["rule/"]));
    wait_until("the daemon has reloaded", || client.fetch("POST", "get", json!({ "key": "rule/seat" })).0 == 200);
    assert_eq!(agent.call_tool("recall", json!({ "key": "rule/seat" }))["versions"][0]["value"], "aisle");
    assert_eq!(agent.call_tool("unsubscribe", json!({ "name": "shopping" }))["scopes"], json!([]));
}

#[test]
fn leaf_approves_a_private_action_that_it_does_not_hold() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let policy = fixture.get_path("policy.json");
    std::fs::write(&policy, json!({ "kinds": { "order": { "approval": {} } } }).to_string()).unwrap();
    phone.call(&["policy", "set", policy.to_str().unwrap()]);
    for scope in ["gifts", "health"] {
        phone.call(&["scope", "create", scope, "--member=gisela"]);
    }
    let watch = join_leaf(&fixture, "watch", &["--scopes=gifts", "--prefixes=rule/"]);
    watch.call(&["sync"]);
    watch.run(&["list", ""]).expect_error("prefixes of the default scope are [\"rule/\"]");
    phone.submit_action(&json!({ "request_id": "scarf", "kind": "order", "scope": "gifts" }), &[]).expect_json(3);
    assert_eq!(watch.call(&["action", "approve", "scarf", "--device", &phone.id])["state"], "committed");
    watch.run(&["action", "status", "scarf", "--device", &phone.id]).expect_error("no action has");

    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["sync"]);
    assert_eq!(laptop.call(&["action", "status", "scarf", "--device", &phone.id])["state"], "committed");
}

#[test]
fn first_peer_sync_of_a_leaf_brings_its_scopes() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.call(&["scope", "create", "shopping"]);
    phone.call(&["put", "--scope=shopping", "milk", "1"]);
    let watch = join_leaf(&fixture, "watch", &["--scopes=shopping"]);
    phone.call(&["sync"]);
    let daemon = phone.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    watch.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    assert_eq!(crate::scopes::get_value(&watch, "--scope=shopping", "milk"), "1");
}

#[test]
fn leaf_submits_no_action_in_an_unsubscribed_scope_and_exports_all_unsent_writes_after_its_removal() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    ["gifts", "photos"].into_iter().for_each(|name| _ = laptop.call(&["scope", "create", name]));
    let watch = join_leaf(&fixture, "watch", &["--prefixes=rule/", "--scopes=gifts"]);
    sync_devices(&[&watch, &phone]);
    watch
        .submit_action(&json!({ "request_id": "print", "kind": "print", "scope": "photos" }), &[])
        .expect_error("photos");
    phone.call(&["put", "note/train", "relayed"]);
    let daemon = phone.start_daemon(&["--offline", "--listen=127.0.0.1:0"]);
    watch.call(&["sync", "--peer", daemon.get_field("listen_address")]);
    watch.call(&["put", "--scope=gifts", "idea", "own"]);
    laptop.call(&["sync"]);
    laptop.call(&["device", "remove", &watch.id]);
    watch.run(&["sync"]).expect_error("removed");
    for (arguments, value) in [(&["export"][..], "relayed"), (&["export", "--scope=gifts"], "own")] {
        let export = watch.run(arguments);
        assert!(export.exit_code == Some(0) && export.stdout.contains(value), "{export:?}");
    }
}
