//! What a release has stored stays readable. `tests/fixtures/README.md` describes the files.

mod actions;
mod budgets;
mod generate;
mod session;
mod version_2;

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use homestate::action::{FileGuard, HolderId, RollbackGuard};
use homestate_core::{contract::Fingerprint, membership::directory::get_directory_id};
use homestate_server::{
    admin::{BackupPlan, ConfirmClock, Done, Method, StartBackup},
    launcher::ClusterOptions,
};
use serde_json::json;

use crate::support::*;

const RELEASE: &str = "0.1.0";
const RELEASES: [&str; 4] = [RELEASE, "0.2.0", "0.3.0", "0.4.0"];
/// Their stored device has a share, and has spent a part of it offline.
const RELEASES_WITH_SHARE: [&str; 2] = ["0.3.0", "0.4.0"];
const CREDENTIALS_DIRECTORY: &str = "test-only-credentials";
/// Returns the existing household, because of the external id.
const CREATE_HOUSEHOLD: [&str; 6] = ["household", "create", "--name", "test-only", "--external-id", "customer-1"];
const NOTE_COUNT: usize = 200;
const SHARE_AMOUNT: u64 = 4_000;
const UNSENT_AMOUNT: u64 = 1_200;

fn get_fixture_directory(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release)
}

/// Starts a one-node cluster on free ports, with the credentials in `fixtures` and a copy of `data_directory`.
fn start_node(fixtures: &Path, data_directory: Option<&Path>) -> Fixture {
    let mut options = ClusterOptions::for_loopback(1, None).unwrap();
    options.shard_count = Some(2);
    // The stored cluster map has the ports of the run that generated it.
    options.public_addresses = vec![options.nodes[0].device_address.clone()];
    let fixture = Fixture::start_with(options, |cluster| {
        for destination in [cluster.get_path(), &cluster.get_node_directory(1).join("credentials")] {
            copy_directory(&fixtures.join(CREDENTIALS_DIRECTORY), destination);
        }
        data_directory.inspect(|source| copy_directory(source, &cluster.get_data_directory(1)));
        // The release's configuration has no such key.
        let config = fs::read_to_string(cluster.get_config_path(1)).unwrap();
        fs::write(cluster.get_config_path(1), config.replace("external_id_copy_count", "# ")).unwrap();
    });
    // The stored node has been stopped for longer than an hour. `cluster confirm-clock` would call its stored address.
    let admin = fixture.cluster.build_admin_client().unwrap();
    wait_until("the cluster's clock is confirmed", || {
        let body = ConfirmClock { time_ms: std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 };
        let status = fixture.runtime.block_on(admin.get_cluster_status()).unwrap();
        let is_confirmed = !status.waiting_for_clocks && status.nodes[0].clock_error_ms.is_none();
        if !is_confirmed {
            fixture
                .runtime
                .block_on(admin.call_node::<Done>(1, Method::POST, "/v1/admin/node/confirm-clock", &body))
                .unwrap();
        }
        is_confirmed
    });
    fixture
}

fn start_stored_node() -> Fixture {
    start_release_node(RELEASE)
}

fn start_release_node(release: &str) -> Fixture {
    let fixtures = get_fixture_directory(release);
    start_node(&fixtures, Some(&fixtures.join("node-data")))
}

fn copy_stored_device(fixture: &Fixture) -> Device {
    copy_release_device(fixture, RELEASE)
}

fn copy_release_device(fixture: &Fixture, release: &str) -> Device {
    let device = fixture.get_device("laptop");
    copy_directory(&get_fixture_directory(release).join("test-only-device"), &device.directory);
    if release != RELEASE {
        let lock_path = get_fixture_directory(release).join("test-only-device/store.lock");
        fs::copy(lock_path, device.directory.join("store.lock")).unwrap();
    }
    device
}

/// Joins the household that has the external id, and downloads it.
fn join_new_device(fixture: &Fixture) -> Device {
    let household = fixture.run_admin_command(&CREATE_HOUSEHOLD)["household"].take();
    let device = fixture.join_household(household.as_str().unwrap(), "reader", "owner");
    device.call(&["sync"]);
    device
}

/// Checks what the node, the backup and the device store all contain.
fn check_household(device: &Device) {
    let notes = device.call(&["list", "note/"])["items"].take();
    let values: Vec<_> = notes.as_array().unwrap().iter().map(|item| item["versions"][0]["value"].clone()).collect();
    assert_eq!(values, (0..NOTE_COUNT).map(|index| json!(format!("ü{index}"))).collect::<Vec<_>>());
    assert_eq!(device.call(&["get", "binary"])["versions"][0]["value_base64"], "/wA=");
    assert_eq!(device.get_values("seat"), ["aisle", "window"]);
    assert_eq!(device.call(&["get", "deleted"])["versions"], json!([]));
    assert_eq!(device.get_values("trip/booked"), ["booked"]);
    assert_eq!(device.get_values("latest"), ["after the checkpoint"]);
    let budget = device.call(&["budget", "show", "weekly"]);
    assert_eq!((&budget["limit"], &budget["currency"]), (&json!(100_000), &json!("EUR")));
    assert!(device.call(&["policy", "show"]).to_string().contains(r#""required_reads":["rule/"]"#));
    let devices = device.call(&["device", "list"])["devices"].take();
    for name in ["laptop", "phone"] {
        assert!(devices.as_array().unwrap().iter().any(|device| device["name"] == name), "{devices}");
    }
}

#[test]
fn node_starts_from_its_checkpoint_and_wal() {
    for release in RELEASES {
        let fixture = start_release_node(release);
        check_household(&join_new_device(&fixture));
        let config = get_fixture_directory(release).join("node.toml");
        let checked = fixture.get_device("operator").call(&["server", "--check", "--config", config.to_str().unwrap()]);
        assert_eq!(checked["cluster"]["initial_shard_count"], 2);
    }
}

#[test]
fn opening_raises_the_format_version_above_that_of_release_0_4_0() {
    let fixture = start_release_node("0.4.0");
    let laptop = copy_release_device(&fixture, "0.4.0");
    let read_versions = |store: &Path, data: &Path| {
        (fs::read(store.join("store.sqlite")).unwrap()[63], fs::read_to_string(data.join("wal/format")).unwrap())
    };
    let stored = get_fixture_directory("0.4.0");
    let stored_versions = read_versions(&stored.join("test-only-device"), &stored.join("node-data"));
    assert_eq!(stored_versions, (3, "homestate-wal 3\n".to_owned()));
    laptop.call(&["status"]);
    let versions = read_versions(&laptop.directory, &fixture.cluster.get_directory().get_data_directory(1));
    assert_eq!(versions, (4, "homestate-wal 4\n".to_owned()));
}

#[test]
fn external_id_is_copied_to_every_directory() {
    let mut fixture = start_stored_node();
    let log_path = fixture.cluster.get_directory().get_node_directory(1).join("node.log");
    wait_until("the ids are replicated", || fs::read_to_string(&log_path).unwrap().contains("0.1.0 are replicated"));
    let admin = fixture.cluster.build_admin_client().unwrap();
    for shard in 0..2 {
        let digest = fixture.runtime.block_on(admin.get_replica_digest(1, get_directory_id(shard))).unwrap();
        assert_eq!(digest.map(|digest| digest.head.position), Some(1), "the directory of shard {shard}");
    }
    fixture.cluster.kill_node(1).unwrap();
    fixture.cluster.start_node(1).unwrap();
    fixture.wait_until_healthy();
    check_household(&join_new_device(&fixture));
}

#[test]
fn backups_without_a_cluster_id_are_continued_only_by_the_cluster_that_has_their_households() {
    let fixtures = get_fixture_directory(RELEASE);
    for (fixture, is_owner) in [(start_node(&fixtures, None), false), (start_stored_node(), true)] {
        let location = fixture.get_path("backup");
        copy_directory(&fixtures.join("backup"), &location);
        let request = StartBackup { location: location.to_str().unwrap().to_owned(), ..StartBackup::default() };
        let admin = fixture.cluster.build_admin_client().unwrap();
        let result =
            fixture.runtime.block_on(admin.call::<BackupPlan>(Method::POST, "/v1/admin/backups/start", &request));
        assert_eq!(result.is_err_and(|error| error.to_string().contains("another cluster")), !is_owner);
        if is_owner {
            fixture.run_admin_command(&["cluster", "backup", "--keep", "1", "--location", &request.location]);
            let verified = fixture.run_admin_command(&["cluster", "verify-backup", "--location", &request.location]);
            assert_eq!((&verified["household_count"], &verified["snapshot_count"]), (&json!(1), &json!(0)));
        }
        assert_eq!(location.join("backups/1799372738075").exists(), !is_owner);
    }
}

#[test]
fn cluster_continues_its_backups_without_a_cluster_id_after_it_deleted_their_households() {
    let fixture = start_stored_node();
    let (location, household) =
        (fixture.get_path("backup"), fixture.run_admin_command(&CREATE_HOUSEHOLD)["household"].take());
    copy_directory(&get_fixture_directory(RELEASE).join("backup"), &location);
    fixture.run_admin_command(&["household", "delete", "--household", household.as_str().unwrap(), "--yes"]);
    let backup = fixture.run_admin_command(&["cluster", "backup", "--location", location.to_str().unwrap()]);
    assert_eq!(backup["archived"], true);
    let restore =
        fixture.run_admin_command(&["cluster", "restore", "--allow-gaps", "--household", household.as_str().unwrap()]);
    assert_eq!(restore["restored_count"], 1);
}

/// Restores `location`, which has no register. The restore is refused until it begins a new lineage.
fn restore_with_new_lineage(fixture: &Fixture, location: &str) -> serde_json::Value {
    let arguments = ["cluster", "restore", "--cluster", "cluster", "--location", location];
    fixture.get_device("operator").run(&arguments).expect_error("--new-lineage");
    fs::create_dir(fixture.get_path("archive")).unwrap();
    fixture.get_device("operator").call(&[&arguments[..], &["--new-lineage", "--archive", "archive"]].concat())
}

#[test]
fn incremental_backup_is_restored() {
    let fixtures = get_fixture_directory(RELEASE);
    let fixture = start_node(&fixtures, None);
    let location = fixture.get_path("backup");
    copy_directory(&fixtures.join("backup"), &location);
    let restored = restore_with_new_lineage(&fixture, location.to_str().unwrap());
    assert_eq!(restored["restored_count"], 1);
    let household = fixture.run_admin_command(&CREATE_HOUSEHOLD)["household"].take();
    let report = fixture.run_admin_command(&["household", "inspect", "--household", household.as_str().unwrap()]);
    assert_eq!(report["restore_hold"].as_array().unwrap().len(), 2, "every enrolled device is awaited: {report}");
    check_household(&join_new_device(&fixture));
}

#[test]
fn device_store_opens_and_uploads_its_unsynced_write() {
    for release in RELEASES {
        let fixture = start_release_node(release);
        let laptop = copy_release_device(&fixture, release);
        check_household(&laptop);
        let status = laptop.call(&["status"]);
        assert_eq!(
            (&status["unsynced_writes"], &status["held_actions"]),
            (&json!(if RELEASES_WITH_SHARE.contains(&release) { 3 } else { 1 }), &json!(1))
        );
        let booked = laptop.call(&["action", "status", "booked"]);
        assert_eq!((&booked["outcome"], &booked["charged"]), (&json!("succeeded"), &json!(10_000)));

        let address = fixture.cluster.get_directory().get_nodes()[0].device_address.clone();
        fixture.runtime.block_on(session::sync_device(&laptop.directory, address));
        assert_eq!(join_new_device(&fixture).get_values("unsynced"), ["from the laptop"]);
    }
}

#[test]
fn command_keeps_a_version_that_has_arrived_since_the_upgrade() {
    for release in RELEASES {
        let fixture = start_release_node(release);
        let (laptop, phone) = (copy_release_device(&fixture, release), join_new_device(&fixture));
        ["latest", "absent"].iter().for_each(|key| _ = phone.call(&["put", key, "unseen"]));
        phone.call(&["sync"]);
        let address = fixture.cluster.get_directory().get_nodes()[0].device_address.clone();
        fixture.runtime.block_on(session::sync_device(&laptop.directory, address));
        for key in ["latest", "absent", "trip/booked", "unsynced"] {
            ["draft", "edited"].iter().for_each(|value| _ = laptop.call(&["put", key, value]));
        }
        assert_eq!(["latest", "absent"].map(|key| laptop.get_values(key)), [["edited", "unseen"]; 2], "{release}");
        assert_eq!(["trip/booked", "unsynced"].map(|key| laptop.get_values(key)), [["edited"]; 2], "{release}");
    }
}

#[test]
fn sync_rebuilds_a_migrated_store_only_if_it_differs_from_the_cloud() {
    // A value, a key and a system item.
    for change in [
        None,
        Some(("after the checkpoint", "after the CHECKPOINT")),
        Some(("latest", "lateST")),
        Some(("rule/", "RULE/")),
    ] {
        let fixture = start_stored_node();
        let laptop = copy_stored_device(&fixture);
        let path = laptop.directory.join("store.sqlite");
        if let Some((original, damaged)) = change {
            let mut bytes = fs::read(&path).unwrap();
            let offsets =
                Vec::from_iter((0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(original.as_bytes())));
            offsets.iter().for_each(|offset| bytes[*offset..][..damaged.len()].copy_from_slice(damaged.as_bytes()));
            fs::write(&path, bytes).unwrap();
        }
        laptop.call(&["status"]);
        let migrated_file = fs::File::open(&path).unwrap();
        let address = fixture.cluster.get_directory().get_nodes()[0].device_address.clone();
        fixture.runtime.block_on(session::sync_device(&laptop.directory, address));
        let is_rebuilt = path.metadata().unwrap().ino() != migrated_file.metadata().unwrap().ino();
        assert_eq!(is_rebuilt, change.is_some(), "{change:?}");
        check_household(&laptop);
        assert_eq!(join_new_device(&fixture).get_values("unsynced"), ["from the laptop"]);
    }
}

#[test]
fn restore_hold_and_rewind_continue_after_the_upgrade() {
    let stored = get_fixture_directory("0.1.0-restore");
    let fixture = start_node(&get_fixture_directory(RELEASE), Some(&stored.join("node-data")));
    let report = fixture.run_admin_command(&["household", "inspect", "--household", "1-0a20a7c28a0572c8"]);
    assert_eq!(report["restore_hold"], json!(["cbdd728ca927b96a"]));
    let reader = join_new_device(&fixture);
    let repeated = json!({ "request_id": "repeated", "kind": "book", "idempotency_key": "invoice" });
    assert_eq!(reader.submit_action(&repeated, &[]).expect_json(3)["reason"], "cloud_restored");

    let laptop = fixture.get_device("laptop");
    copy_directory(&stored.join("test-only-device"), &laptop.directory);
    let address = fixture.cluster.get_directory().get_nodes()[0].device_address.clone();
    let guard = std::sync::Arc::new(session::OriginalGuard::default());
    fixture.runtime.block_on(session::sync_device_with_guard(&laptop.directory, address, guard));
    // A store that 0.1.0 last synchronized cannot show that it was not rolled back.
    let report = fixture.run_admin_command(&["household", "inspect", "--household", "1-0a20a7c28a0572c8"]);
    assert_eq!(report["incomplete_reports"], json!(["cbdd728ca927b96a"]));
    fixture.run_admin_command(&["household", "override-restore-hold", "--household", "1-0a20a7c28a0572c8"]);
    reader.call(&["sync"]);
    assert_eq!(reader.run(&["action", "status", "repeated"]).expect_json(4)["reason"], "duplicate");
    assert_eq!(reader.call(&["list", "lost/"])["items"].as_array().unwrap().len(), 20);
}

#[test]
fn rollback_guard_lists_the_local_commit() {
    for release in RELEASES {
        let directory = tempfile::tempdir().unwrap();
        copy_directory(&get_fixture_directory(release).join("guards"), directory.path());
        let guard = FileGuard::new(directory.path());
        let has_commit = |entry: fs::DirEntry| {
            // From release 0.4.0 on, a guard is the directory `HOLDER.d`, beside `CACHEDIR.TAG`.
            let Ok(holder) = u64::from_str_radix(entry.path().file_stem().unwrap().to_str().unwrap(), 16).map(HolderId)
            else {
                return false;
            };
            Fingerprint::find(&guard.inspect_state(holder).unwrap().unwrap().commits, "timer").is_some()
        };
        assert!(fs::read_dir(directory.path()).unwrap().map(Result::unwrap).any(has_commit));
    }
}

#[test]
fn device_of_an_earlier_release_is_refused_and_uploads_after_its_upgrade() {
    for (release, protocol_version) in RELEASES.into_iter().zip([1, 2, 2, 3]) {
        let fixture = start_release_node(release);
        let laptop = copy_release_device(&fixture, release);
        let credentials = session::issue_credentials(&fixture, &laptop);
        let result = fixture.runtime.block_on(session::connect_with_version(&fixture, &credentials, protocol_version));
        assert!(matches!(result, Err(homestate_net::Error::ProtocolMismatch)), "{result:?}");
        let log_path = fixture.cluster.get_directory().get_node_directory(1).join("node.log");
        let expected = format!("version 4 of the Sync protocol, and the remote endpoint version {protocol_version}");
        wait_until("the node names both versions", || fs::read_to_string(&log_path).unwrap().contains(&expected));
        let reader = join_new_device(&fixture);
        assert_eq!(reader.call(&["get", "unsynced"])["versions"], json!([]));

        let address = fixture.cluster.get_directory().get_nodes()[0].device_address.clone();
        fixture.runtime.block_on(session::sync_device(&laptop.directory, address));
        reader.call(&["sync"]);
        assert_eq!(reader.get_values("unsynced"), ["from the laptop"]);
        let header = fs::read(laptop.directory.join("store.sqlite")).unwrap();
        assert_eq!(header[60..64], homestate::FORMAT_VERSION.to_be_bytes(), "SQLite's user_version");
    }
}

#[test]
fn outstanding_share_and_unsent_spend_survive_the_upgrade() {
    RELEASES_WITH_SHARE.into_iter().for_each(check_share_and_unsent_spend);
}

fn check_share_and_unsent_spend(release: &str) {
    let fixture = start_release_node(release);
    let laptop = copy_release_device(&fixture, release);
    let get_share = |device: &Device| {
        let (id, shares) =
            (laptop.call(&["status"])["device"].take(), device.call(&["budget", "show", "weekly"])["shares"].take());
        shares
            .as_array()
            .unwrap()
            .iter()
            .filter(|share| share["device"] == id)
            .map(|share| share["share"].as_u64().unwrap())
            .sum::<u64>()
    };
    let reader = join_new_device(&fixture);
    assert_eq!((get_share(&reader), get_share(&laptop)), (SHARE_AMOUNT, SHARE_AMOUNT - UNSENT_AMOUNT));

    let address = fixture.cluster.get_directory().get_nodes()[0].device_address.clone();
    fixture.runtime.block_on(session::sync_device(&laptop.directory, address));
    reader.call(&["sync"]);
    let groceries = reader.call(&["action", "status", "groceries"]);
    assert_eq!((&groceries["consistency"], &groceries["spend"]["amount"]), (&json!("escrow"), &json!(UNSENT_AMOUNT)));
    assert_eq!(reader.call(&["budget", "show", "weekly"])["overdraft"], 0);
}
