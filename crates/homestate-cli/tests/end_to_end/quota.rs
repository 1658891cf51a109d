//! Storage quotas, and nodes whose file systems really fill.

use std::fs;

use homestate_server::launcher::ClusterOptions;
use serde_json::{Value, json};

use crate::{service_api::build_client, support::*};

const QUOTA_BYTES: u64 = 1 << 20;
const VALUE_BYTES: usize = 100_000;

fn generate_value() -> String {
    (0..VALUE_BYTES / 32).map(|_| format!("{:032x}", rand::random::<u128>())).collect()
}

fn import_values(device: &Device, prefix: &str, item_count: usize) -> CommandResult {
    let build_line = |index| format!("{{\"key\":\"{prefix}/{index}\",\"value\":\"{}\"}}\n", generate_value());
    device.run_with_input(&["import", "-"], (0..item_count).map(build_line).collect::<String>())
}

fn count_items(device: &Device, prefix: &str) -> usize {
    device.call(&["list", prefix])["items"].as_array().unwrap().len()
}

fn set_quota(fixture: &Fixture, quota_bytes: u64) -> Value {
    let quota = quota_bytes.to_string();
    fixture.run_admin_command(&["household", "quota", "--household", &fixture.household, "--set", &quota])
}

fn build_action(request_id: &str, kind: &str, value: &str) -> Value {
    json!({ "request_id": request_id, "kind": kind, "executor": "none", "writes": [{ "key": request_id, "value": value }] })
}

#[test]
fn write_past_the_quota_is_refused_and_deletes_make_room() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    assert_eq!(laptop.call(&["status"])["quota_bytes"], 1 << 30);
    assert_eq!(set_quota(&fixture, QUOTA_BYTES)["quota_bytes"], QUOTA_BYTES);
    let policy = json!({ "kinds": { "note": { "consistency": "local" }, "*": {} } });
    laptop.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);

    import_values(&laptop, "photo", 11).expect_error("storage quota of 1048576 bytes");
    assert_eq!(count_items(&laptop, ""), 0);
    import_values(&laptop, "photo", 10).expect_json(0);
    laptop.call(&["sync"]);
    laptop.run(&["put", "extra", &generate_value()]).expect_error("storage quota");
    laptop
        .submit_action(&build_action("note", "note", &generate_value()), &["--offline"])
        .expect_error("storage quota");
    laptop.call(&["put", "photo/0", &generate_value()]);
    laptop.call(&["delete", "photo/1"]);
    laptop.call(&["put", "extra", &generate_value()]);
    laptop.call(&["sync"]);

    let client = build_client(&fixture, 0, &fixture.household);
    let build_put =
        |key: &str| json!({ "key": key, "value": "x".repeat(VALUE_BYTES), "request_id": key, "overwrite": true });
    let (status, error) = client.fetch("POST", "put", build_put("first"));
    assert_eq!((status, &error["code"]), (507, &json!("quota_exceeded")), "{error}");
    client.post("put", build_put("photo/2"));
    client.post("delete", json!({ "key": "photo/3", "overwrite": true }));
    let written = client.post("put", build_put("first"));
    assert_eq!(client.post("put", build_put("first")), written);
    assert_eq!(client.fetch("POST", "put", build_put("second")).0, 507);
    // The gate has room up to twice the quota.
    assert_eq!(
        laptop.submit_action(&build_action("trip", "book", &generate_value()), &[]).expect_json(0)["state"],
        "committed"
    );
}

#[test]
fn upload_past_twice_the_quota_waits_on_its_device() {
    let fixture = Fixture::start();
    set_quota(&fixture, QUOTA_BYTES);
    let [laptop, phone, tablet] = fixture.join_owners(["laptop", "phone", "tablet"]);
    for (device, prefix) in [(&laptop, "laptop"), (&phone, "phone"), (&tablet, "tablet")] {
        import_values(device, prefix, 10).expect_json(0);
    }
    sync_devices(&[&laptop, &phone]);

    let cause = "past 2 times its storage quota";
    tablet.run(&["sync"]).expect_error(cause);
    let status = tablet.call(&["status"]);
    assert!(status["last_error"].as_str().unwrap().contains(cause), "{status}");
    assert!(status["unsynced_writes"].as_u64() >= Some(10), "{status}");
    assert_eq!(count_items(&tablet, ""), 30, "the device still downloads");
    tablet.submit_action(&build_action("held", "book", "booked"), &[]).expect_json(3);
    phone.submit_action(&build_action("decided", "book", "booked"), &[]).expect_json(0);
    phone.submit_action(&build_action("large", "book", &generate_value()), &[]).expect_json(3);

    (0..10).for_each(|index| _ = laptop.call(&["delete", &format!("laptop/{index}")]));
    sync_devices(&[&laptop, &tablet]);
    assert_eq!(tablet.call(&["action", "status", "held"])["state"], "committed");
    assert_eq!(tablet.call(&["status"])["last_error"], Value::Null);
    set_quota(&fixture, 2 * QUOTA_BYTES);
    phone.call(&["sync"]);
    assert_eq!(phone.call(&["action", "status", "large"])["state"], "committed");
    assert_eq!(count_items(&phone, "tablet/"), 10);
}

/// Starts a cluster whose nodes each have a `tmpfs` of their own. `None` if user namespaces are unavailable.
fn start_on_small_disks(disk_mib: u32) -> Option<Fixture> {
    Fixture::start_with_mounts(ClusterOptions::for_loopback(3, None).unwrap(), |directory| {
        let mount_disk = |node| {
            let path = directory.get_data_directory(node);
            fs::create_dir_all(&path).unwrap();
            format!("mount -t tmpfs -o size={disk_mib}m none {}; ", path.display())
        };
        (1..=3).map(mount_disk).collect()
    })
}

#[test]
fn household_that_fills_the_disks_affects_only_itself_and_can_be_deleted() {
    let Some(mut fixture) = start_on_small_disks(96) else { return };
    fixture.household = fixture.create_household();
    let [laptop] = fixture.join_owners(["laptop"]);
    let phone = fixture.join_household(&fixture.create_household(), "phone", "owner");
    // About 75 MB compressed, which the WAL and the household's files both hold at first.
    import_values(&laptop, "video", 1500).expect_json(0);
    laptop.run(&["sync", "--timeout", "120"]).expect_error("the cloud is short of disk space");
    assert!(laptop.call(&["status"])["unsynced_writes"].as_u64() > Some(0));

    phone.call(&["put", "photo", &generate_value()]);
    phone.call(&["sync"]);
    phone.submit_action(&build_action("trip", "book", "booked"), &["--timeout", "120"]).expect_json(0);
    // An election and a deletion need no more than the reserve.
    fixture.cluster.kill_node(1).unwrap();
    fixture.run_admin_command(&["household", "delete", "--household", &fixture.household, "--yes"]);
    import_values(&phone, "video", 200).expect_json(0);
    wait_until("the freed space takes an upload", || phone.run(&["sync"]).exit_code == Some(0));
    for node in 1..=3 {
        let log =
            fs::read_to_string(fixture.cluster.get_directory().get_node_directory(node).join("node.log")).unwrap();
        assert!(!log.contains("No space left"), "{log}");
    }
}
