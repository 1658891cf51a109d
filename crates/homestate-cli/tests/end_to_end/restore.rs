//! A real cluster loses every disk, and is restored from its archive.

use std::{fs, sync::Arc};

use axum::{Json, Router, routing::post};
use homestate_server::{
    config::{Config, WebhookConfig},
    launcher::ClusterOptions,
};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::{service_api::build_client, support::*};

const HELD: i32 = 3;
const REFUSED: i32 = 4;

/// Runs `cluster backup` or `cluster restore`.
pub fn run_backup_command(fixture: &Fixture, command: &str) {
    let location = fixture.get_path("archive");
    fs::create_dir_all(&location).unwrap();
    fixture.run_admin_command(&["cluster", command, "--location", location.to_str().unwrap()]);
}

/// Makes every write to the archive fail until the restore.
fn interrupt_archive(fixture: &Fixture) {
    fs::rename(fixture.get_path("archive"), fixture.get_path("unreachable")).unwrap();
    // A node that is writing may create the directory again.
    wait_until("a file has the archive's path", || {
        let _ = fs::remove_dir_all(fixture.get_path("archive"));
        fs::write(fixture.get_path("archive"), "").is_ok()
    });
}

/// Makes the restore lose whatever follows. The service's writes are still confirmed, unlike in an outage.
pub fn save_archive_for_rollback(fixture: &Fixture) {
    let (archive, copy) = (fixture.get_path("archive"), fixture.get_path("unreachable"));
    wait_until("the copy is consistent", || {
        let _ = fs::remove_dir_all(&copy);
        let verification = ["cluster", "verify-backup", "--cluster", "cluster", "--location", "unreachable"];
        std::process::Command::new("cp").arg("-aT").args([&archive, &copy]).status().unwrap().success()
            && fixture.get_device("operator").run(&verification).exit_code == Some(0)
    });
}

pub fn erase_disks_and_restore(fixture: &mut Fixture) {
    (1..=3).for_each(|node| fixture.cluster.kill_node(node).unwrap());
    if fixture.get_path("unreachable").exists() {
        fs::remove_file(fixture.get_path("archive"))
            .or_else(|_| fs::remove_dir_all(fixture.get_path("archive")))
            .unwrap();
        fs::rename(fixture.get_path("unreachable"), fixture.get_path("archive")).unwrap();
    }
    for node in 1..=3 {
        fs::remove_dir_all(fixture.cluster.get_directory().get_data_directory(node)).unwrap();
        fixture.cluster.start_node(node).unwrap();
    }
    fixture.wait_until_healthy();
    run_backup_command(fixture, "restore");
}

fn get_awaited_devices(fixture: &Fixture) -> Value {
    fixture.run_admin_command(&["household", "inspect", "--household", &fixture.household])["restore_hold"].take()
}

fn set_budget(owner: &Device, limit: u64) {
    owner.call(&[
        "budget",
        "set",
        "weekly",
        &format!("--limit={limit}"),
        "--currency=EUR",
        "--period=week",
        "--escrow=0",
    ]);
}

fn build_payment(request_id: &str, executor: &str, amount: u64) -> Value {
    json!({
        "request_id": request_id, "kind": "pay", "idempotency_key": "invoice", "executor": executor,
        "spend": { "budget": "weekly", "amount": amount },
    })
}

#[test]
fn device_that_enrolled_after_the_backup_is_awaited() {
    let mut fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    set_budget(&laptop, 1_000);
    run_backup_command(&fixture, "backup");
    let [phone] = fixture.join_owners(["phone"]);
    interrupt_archive(&fixture);
    let handler = ["--exec", RECORDING_HANDLER];
    phone.submit_action(&build_payment("first", "device", 900), &handler).expect_json(0);
    erase_disks_and_restore(&mut fixture);

    laptop.call(&["sync"]);
    let held = laptop.submit_action(&build_payment("repeated", "device", 900), &handler).expect_json(HELD);
    assert_eq!((&held["reason"], get_awaited_devices(&fixture)), (&json!("cloud_restored"), json!([phone.id])));
    phone.call(&["sync"]);
    laptop.call(&["sync", "--exec", RECORDING_HANDLER]);
    assert_eq!(laptop.run(&["action", "status", "repeated"]).expect_json(REFUSED)["reason"], "duplicate");
    assert_eq!(fixture.read_effects(), ["first"]);
    assert_eq!(laptop.call(&["budget", "show", "weekly"])["spent"], 900);
}

#[test]
fn removed_owner_stays_removed_and_is_not_awaited() {
    let mut fixture = Fixture::start();
    let [laptop, stolen] = fixture.join_owners(["laptop", "stolen"]);
    run_backup_command(&fixture, "backup");
    sync_devices(&[&laptop, &stolen]);
    laptop.call(&["put", "door-code", "1234"]);
    laptop.call(&["device", "remove", &stolen.id]);
    erase_disks_and_restore(&mut fixture);

    stolen.call(&["put", "grant/travel", "yes"]);
    stolen.run(&["sync"]).expect_error("removed");
    stolen.run(&["device", "remove", &laptop.id]).expect_error("removed");
    assert!(stolen.get_values("door-code").is_empty());
    assert_eq!(get_awaited_devices(&fixture), json!([laptop.id]));
    laptop.call(&["sync"]);
    assert!(laptop.get_values("grant/travel").is_empty());
    laptop.submit_action(&json!({ "request_id": "trip", "kind": "book" }), &[]).expect_json(0);
}

#[test]
fn removal_that_only_a_device_knows_ends_the_wait_for_the_removed_device() {
    let mut fixture = Fixture::start();
    run_backup_command(&fixture, "backup");
    let [laptop, stolen] = fixture.join_owners(["laptop", "stolen"]);
    interrupt_archive(&fixture);
    let mut removal = fixture.get_device("operator").build_command(PROGRAM);
    removal.args(["household", "remove-device", "--cluster", "cluster", "--household", &fixture.household]);
    let mut removal = Process(removal.arg(&stolen.id).spawn().unwrap());
    wait_until("the laptop knows of the removal", || {
        laptop.call(&["sync"]);
        let devices = laptop.call(&["device", "list"])["devices"].take();
        devices.as_array().unwrap().iter().any(|device| device["removed"] == true)
    });
    assert!(removal.0.try_wait().unwrap().is_none_or(|status| !status.success()), "the removal is not archived");
    drop(removal);
    erase_disks_and_restore(&mut fixture);

    stolen.run(&["device", "remove", &laptop.id]).expect_error("only the operator");
    laptop.call(&["sync"]);
    assert_eq!(get_awaited_devices(&fixture), Value::Null);
    laptop.submit_action(&json!({ "request_id": "trip", "kind": "book" }), &[]).expect_json(0);
    stolen.run(&["sync"]).expect_error("removed");
}

#[test]
fn inactive_store_waits_for_an_unreachable_archive_and_says_so() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    run_backup_command(&fixture, "backup");
    interrupt_archive(&fixture);
    wait_until("a sync names the archive", || laptop.run(&["sync", "--timeout=1"]).stderr.contains("yet to archive"));
}

#[test]
fn owner_cannot_remove_a_lost_device_and_the_operator_ends_the_hold() {
    let mut fixture = Fixture::start();
    run_backup_command(&fixture, "backup");
    let [laptop, lost] = fixture.join_owners(["laptop", "lost"]);
    erase_disks_and_restore(&mut fixture);

    laptop.call(&["put", "note", "written during the hold"]);
    laptop.call(&["sync"]);
    assert_eq!(laptop.call(&["status"])["unsynced_writes"], 1);
    laptop.run(&["device", "remove", &lost.id]).expect_error("only the operator");
    fixture.run_admin_command(&["household", "override-restore-hold", "--household", &fixture.household]);
    laptop.submit_action(&json!({ "request_id": "trip", "kind": "book" }), &[]).expect_json(0);
    laptop.call(&["sync"]);
    assert_eq!(laptop.call(&["status"])["unsynced_writes"], 0);
}

/// Returns a cluster whose webhook target lists the request ids that it receives, while the runtime lives.
pub fn start_with_webhooks() -> (Fixture, Arc<Mutex<Vec<Value>>>, tokio::runtime::Runtime) {
    let (runtime, webhooks) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (url, received) = (format!("http://{}/", listener.local_addr().unwrap()), webhooks.clone());
    let record = async move |Json(mut body): Json<Value>| received.lock().push(body["data"]["request_id"].take());
    runtime.spawn(axum::serve(listener, Router::new().route("/", post(record))).into_future());
    let mut fixture = Fixture::start_with(ClusterOptions::for_loopback(3, None).unwrap(), |cluster| {
        let secret_file = cluster.get_path().join("webhook-secret");
        fs::write(&secret_file, "whsec_dGVzdC1vbmx5LXdlYmhvb2stc2VjcmV0").unwrap();
        let target: WebhookConfig = serde_json::from_value(json!({ "url": url, "secret_file": secret_file })).unwrap();
        for path in (1..=3).map(|node| cluster.get_config_path(node)) {
            let webhooks = [("*".to_owned(), target.clone())].into();
            Config { webhooks, ..Config::load(&path).unwrap() }.save(&path).unwrap();
        }
    });
    fixture.household = fixture.create_household();
    (fixture, webhooks, runtime)
}

#[test]
fn retries_of_the_cloud_service_repeat_no_webhook_and_no_write() {
    let (mut fixture, webhooks, _runtime) = start_with_webhooks();
    let [phone] = fixture.join_owners(["phone"]);
    set_budget(&phone, 10_000);
    run_backup_command(&fixture, "backup");
    let client = build_client(&fixture, 0, &fixture.household);
    let put = json!({ "key": "seat", "value": "aisle", "request_id": "put" });
    let payment = json!({ "action": build_payment("first", "cloud", 9_000) });
    let written = client.post("put", put.clone());
    assert_eq!(client.post("action/submit", payment.clone())["state"], "committed");
    wait_until("the webhook has arrived", || !webhooks.lock().is_empty());
    erase_disks_and_restore(&mut fixture);

    let client = build_client(&fixture, 0, &fixture.household);
    assert_eq!(client.post("put", put), written);
    phone.call(&["sync"]);
    assert_eq!(client.post("action/submit", payment)["state"], "committed");
    assert_eq!(client.post("budget/show", json!({ "name": "weekly" }))["spent"], 9_000);
    assert_eq!(phone.get_values("seat"), ["aisle"]);
    // Webhooks leave in commit order, so a repetition would precede this one.
    client.post("action/submit", json!({ "action": { "request_id": "last", "kind": "pay", "executor": "cloud" } }));
    wait_until("the last webhook has arrived", || webhooks.lock().contains(&json!("last")));
    assert_eq!(*webhooks.lock(), ["first", "last"]);
}

#[test]
fn retry_of_a_reported_write_needs_no_valid_token() {
    let mut fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    run_backup_command(&fixture, "backup");
    phone.call(&["sync"]);
    save_archive_for_rollback(&fixture);
    let client = build_client(&fixture, 0, &fixture.household);
    client.post("put", json!({ "key": "rule/seat", "value": "window" }));
    let token = client.post("list", json!({ "prefix": "rule/" }))["token"].take();
    let put = json!({ "key": "rule/seat", "value": "aisle", "replaces": token, "request_id": "edit" });
    let expected = client.post("put", put.clone());
    phone.call(&["sync"]);
    erase_disks_and_restore(&mut fixture);
    let client = build_client(&fixture, 0, &fixture.household);
    assert_eq!(client.fetch("POST", "put", put.clone()).0, 503);
    phone.call(&["sync"]);
    assert_eq!(client.post("put", put), expected);
}

/// The lost log has committed the kind `book` with a write of `value_bytes`. A submission of `kind` under the same
/// request id waits for its report.
fn assert_held_submission_status(kind: &str, value_bytes: usize, expected_status: u16) {
    let mut fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    run_backup_command(&fixture, "backup");
    phone.call(&["sync"]);
    save_archive_for_rollback(&fixture);
    let build_request = |kind: &str| {
        let writes = json!([{ "key": "ticket", "value": "x".repeat(value_bytes) }]);
        json!({ "action": { "request_id": "trip", "kind": kind, "writes": writes }, "timeout_s": 60 })
    };
    let client = build_client(&fixture, 0, &fixture.household);
    assert_eq!(client.post("action/submit", build_request("book"))["state"], "committed");
    phone.call(&["sync"]);
    erase_disks_and_restore(&mut fixture);
    let client = build_client(&fixture, 0, &fixture.household);
    std::thread::scope(|scope| {
        let submission = scope.spawn(|| client.fetch("POST", "action/submit", build_request(kind)));
        wait_until("the action is held", || {
            client.fetch("POST", "action/status", json!({ "request_id": "trip" })).0 == 200
        });
        phone.call(&["sync"]);
        let (status, body) = submission.join().unwrap();
        assert_eq!(status, expected_status, "{body}");
    });
}

#[test]
fn held_submission_is_not_answered_with_the_reported_commit_of_other_content() {
    assert_held_submission_status("pay", 1, 400);
}

#[test]
fn large_held_submission_is_answered_only_with_the_reported_commit_of_its_content() {
    assert_held_submission_status("book", 100_000, 200);
    assert_held_submission_status("pay", 100_000, 400);
}

#[test]
fn backup_during_the_hold_has_the_value_that_a_forbidden_write_replaced() {
    let mut fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "rule/seat", "owner"]);
    laptop.call(&["sync"]);
    run_backup_command(&fixture, "backup");
    laptop.call(&["sync"]);
    interrupt_archive(&fixture);
    let policy_path = fixture.get_path("policy.json");
    fs::write(&policy_path, json!({ "writers": { "rule/": { "roles": ["owner"] } } }).to_string()).unwrap();
    laptop.call(&["policy", "set", policy_path.to_str().unwrap()]);
    laptop.call(&["sync"]);
    erase_disks_and_restore(&mut fixture);
    for value in ["draft", "service"] {
        build_client(&fixture, 0, &fixture.household)
            .post("put", json!({ "key": "rule/seat", "value": value, "overwrite": true }));
        run_backup_command(&fixture, "backup");
    }
    erase_disks_and_restore(&mut fixture);
    let item = build_client(&fixture, 0, &fixture.household).post("get", json!({ "key": "rule/seat" }));
    assert_eq!(item["versions"].as_array().unwrap().len(), 1, "{item}");
    laptop.call(&["sync"]);
    assert_eq!(laptop.get_values("rule/seat"), ["owner", "service"]);
}
