//! Writes the fixtures of the current release.

use std::fs;

use homestate_server::credentials::ClusterSecrets;
use serde_json::json;

use super::{
    CREATE_HOUSEHOLD, CREDENTIALS_DIRECTORY, NOTE_COUNT, SHARE_AMOUNT, UNSENT_AMOUNT, copy_directory,
    get_fixture_directory, start_node,
};
use crate::support::*;

fn write_history(laptop: &Device, phone: &Device) {
    laptop.set_up_contracts();
    laptop.call(&["budget", "split", "weekly", &format!("{}={SHARE_AMOUNT}", laptop.id)]);
    let build_note =
        |index| format!("{}\n", json!({ "key": format!("note/{index:03}"), "value": format!("ü{index}") }));
    phone.run_with_input(&["import", "-"], (0..NOTE_COUNT).map(build_note).collect::<String>()).expect_json(0);
    phone.run_with_input(&["put", "binary", "--file", "-"], [0xff, 0]).expect_json(0);
    phone.call(&["put", "seat", "aisle"]);
    laptop.call(&["put", "seat", "window"]);
    laptop.call(&["put", "deleted", "value"]);
    laptop.submit_action(&laptop.plan_booking("booked"), &["--exec", "true"]).expect_json(0);
    laptop.submit_action(&json!({ "request_id": "timer", "kind": "set_timer" }), &[]).expect_json(0);
    sync_devices(&[laptop, phone, laptop]);
}

fn restart_node(fixture: &mut Fixture) {
    fixture.cluster.start_node(1).unwrap();
    fixture.wait_until_healthy();
}

#[test]
#[ignore = "writes the fixtures of a new release"]
fn write_fixtures() {
    let output_directory = get_fixture_directory(&std::env::var("RELEASE").expect("RELEASE names the directory"));
    assert!(!output_directory.exists(), "{} exists, and a release's fixtures never change", output_directory.display());
    let secrets = ClusterSecrets {
        admin_token: "test-only-admin-token-that-is-public".to_owned(),
        service_token: "test-only-service-token-that-is-public".to_owned(),
        ..ClusterSecrets::generate().unwrap()
    };
    secrets.issue_node(1, &[], &output_directory.join(CREDENTIALS_DIRECTORY)).unwrap();
    secrets.save(&output_directory.join(CREDENTIALS_DIRECTORY)).unwrap();
    let mut fixture = start_node(&output_directory, None);
    fixture.household = fixture.run_admin_command(&CREATE_HOUSEHOLD)["household"].as_str().unwrap().to_owned();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    let backup_directory = fixture.get_path("backup");
    fs::create_dir(&backup_directory).unwrap();
    let create_backup = ["cluster", "backup", "--location", backup_directory.to_str().unwrap()];
    write_history(&laptop, &phone);
    fixture.run_admin_command(&create_backup);

    // SIGTERM writes a checkpoint. What follows is only in the WAL and in the backup's increment.
    fixture.cluster.signal_node(1, libc::SIGTERM).unwrap();
    wait_until("the node has stopped", || !fixture.cluster.reap_exited().unwrap().is_empty());
    restart_node(&mut fixture);
    laptop.call(&["delete", "deleted"]);
    laptop.call(&["sync"]);
    fixture.run_admin_command(&create_backup);
    // This write is only in the archive. A join returns once the archive has it.
    laptop.call(&["put", "latest", "after the checkpoint"]);
    laptop.call(&["sync"]);
    fixture.join_household(&fixture.household, "watch", "member");
    copy_directory(&backup_directory, &output_directory.join("backup"));
    // The stored node must not write to the location of this run.
    fixture.run_admin_command(&["cluster", "stop-archive"]);
    fixture.cluster.kill_node(1).unwrap();
    let cluster = fixture.cluster.get_directory();
    copy_directory(&cluster.get_data_directory(1), &output_directory.join("node-data"));
    fs::copy(cluster.get_config_path(1), output_directory.join("node.toml")).unwrap();

    laptop.call(&["put", "unsynced", "from the laptop"]);
    let spend = json!({ "budget": "weekly", "amount": UNSENT_AMOUNT });
    let groceries = json!({ "request_id": "groceries", "kind": "buy_groceries", "spend": spend });
    laptop.submit_action(&groceries, &["--offline"]).expect_json(0);
    let mut action = laptop.plan_booking("held");
    action.as_object_mut().unwrap().remove("executor");
    laptop.submit_action(&action, &["--offline"]).expect_json(3);
    copy_directory(&laptop.directory, &output_directory.join("test-only-device"));
    fs::copy(laptop.directory.join("store.lock"), output_directory.join("test-only-device/store.lock")).unwrap();
    copy_directory(&fixture.get_path("state/homestate/guards"), &output_directory.join("guards"));
}
