//! Where the rollback guard is, and what losing it or rolling it back costs, through the command line.

use std::fs;

use serde_json::{Value, json};

use crate::{actions::build_purchase, support::*};

fn get_budget_field(device: &Device, field: &str) -> Value {
    device.call(&["budget", "show", "weekly"])[field].take()
}

fn grant_share(phone: &Device, watch: &Device) {
    phone.set_up_contracts();
    phone.call(&["budget", "split", "weekly", "watch=6000"]);
    sync_devices(&[watch, phone]);
}

#[test]
fn another_environment_finds_the_recorded_guard() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let (watch, guards) = (fixture.get_device("watch"), fixture.get_path("guards"));
    let arguments = ["household", "invite", "--household", &fixture.household, "--member=kim", "--role=member"];
    let invite = fixture.run_admin_command(&arguments)["invite"].take();
    let join = |directory: &str| {
        watch.run(&["join", "--name=watch", "--guard-directory", directory, invite.as_str().unwrap()])
    };
    join(watch.directory.join("guards").to_str().unwrap()).expect_error("inside the store");
    join("guards").expect_json(0);
    grant_share(&phone, &watch);
    assert_eq!(fs::read_dir(&guards).unwrap().count(), 1);

    for device in [&phone, &watch] {
        let mut command = device.build_command(PROGRAM);
        command.args(["get", "key"]).current_dir("/").env("XDG_STATE_HOME", fixture.get_path("cron"));
        assert!(command.output().unwrap().status.success());
    }
    assert!(!fixture.get_path("cron").exists());
    assert_eq!(get_budget_field(&watch, "local_share"), 6000);
    assert_eq!(watch.call(&["status"])["guard_directory"], guards.canonicalize().unwrap().to_str().unwrap());
}

#[test]
fn lost_guard_is_reported_and_its_share_can_be_written_off() {
    let fixture = Fixture::start();
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    grant_share(&phone, &watch);
    for _ in 0..3 {
        fs::remove_dir_all(fixture.get_path("state")).unwrap();
        assert!(watch.call(&["status"])["guard_problem"].as_str().unwrap().contains("missing"));
        watch.call(&["sync"]);
    }
    let status = watch.call(&["status"]);
    assert_eq!(
        (&status["guard_problem"], &status["stranded_shares"]),
        (&Value::Null, &json!([{"budget": "weekly", "amount": 6000}]))
    );
    assert_eq!(get_budget_field(&watch, "escrowed"), 6000);

    phone.call(&["budget", "write-off", "weekly", "watch"]);
    sync_devices(&[&phone, &watch]);
    assert_eq!(
        (get_budget_field(&watch, "local_share"), get_budget_field(&watch, "spent")),
        (json!(6000), json!(6000))
    );
    assert_eq!(watch.call(&["status"])["stranded_shares"], json!([]));
}

#[test]
fn restored_home_directory_adds_its_spend_and_reports_the_overdraft() {
    let fixture = Fixture::start();
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    grant_share(&phone, &watch);
    let paths = [
        (watch.directory.clone(), fixture.get_path("old-store")),
        (fixture.get_path("state"), fixture.get_path("old-state")),
    ];
    paths.iter().for_each(|(path, backup)| copy_directory(path, backup));
    for _ in 0..2 {
        for (path, backup) in &paths {
            fs::remove_dir_all(path).unwrap();
            copy_directory(backup, path);
        }
        watch.submit_action(&build_purchase("milk", 6000), &["--offline"]).expect_json(0);
        watch.call(&["sync"]);
    }
    phone.call(&["sync"]);
    assert_eq!(
        (get_budget_field(&phone, "spent"), get_budget_field(&phone, "overdraft")),
        (json!(12_000), json!(6000))
    );
}

#[test]
fn budget_set_without_escrow_keeps_the_cap() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    let arguments = ["budget", "set", "weekly", "--limit=9000", "--currency=EUR", "--period=week"];
    for (option, escrow_cap) in [(None, 0), (Some("--escrow=400"), 400), (None, 400), (Some("--escrow=0"), 0)] {
        assert_eq!(phone.call(&[&arguments, option.as_slice()].concat())["escrow_cap"], escrow_cap);
    }
}

/// Leaves the guards as fd4c218 does: without a download count, and without the holder index, which never has one.
fn downgrade_guards(fixture: &Fixture) {
    const DOWNLOAD_COUNT_OFFSET: u64 = 1 << 20;
    for entry in fs::read_dir(fixture.get_path("state/homestate/guards")).unwrap().map(Result::unwrap) {
        match entry.metadata().unwrap().len() > DOWNLOAD_COUNT_OFFSET {
            true => fs::File::options().write(true).open(entry.path()).unwrap().set_len(DOWNLOAD_COUNT_OFFSET).unwrap(),
            false => fs::remove_file(entry.path()).unwrap(),
        }
    }
}

/// Returns a device whose store has been copied to `backup`, and whose guard is missing as on a new machine.
fn join_and_lose_guard(fixture: &Fixture) -> Device {
    let [phone] = fixture.join_owners(["phone"]);
    phone.set_up_contracts();
    copy_directory(&phone.directory, &fixture.get_path("backup"));
    fs::remove_dir_all(fixture.get_path("state")).unwrap();
    phone
}

fn restore_backup(fixture: &Fixture, name: &str) -> Device {
    let device = fixture.get_device(name);
    copy_directory(&fixture.get_path("backup"), &device.directory);
    device
}

fn submit_timer(device: &Device, request_id: &str, payload: &str, options: &[&str]) {
    let action = json!({"request_id": request_id, "kind": "set_timer", "executor": "device", "payload": payload});
    device.submit_action(&action, &[&["--exec", "cat >> effects.jsonl"], options].concat()).expect_json(0);
}

#[test]
fn restore_repeats_no_effect_of_a_holder_that_an_earlier_release_created() {
    for (name, is_deleted) in [("phone", true), ("moved", true), ("copy", false)] {
        let fixture = Fixture::start();
        let phone = join_and_lose_guard(&fixture);
        phone.call(&["sync"]);
        ["first", "second"].into_iter().for_each(|request_id| submit_timer(&phone, request_id, "tea", &["--offline"]));
        downgrade_guards(&fixture);
        if is_deleted {
            fs::remove_dir_all(&phone.directory).unwrap();
        }
        let restored = restore_backup(&fixture, name);
        for request_id in ["first", "second", "third"] {
            submit_timer(&restored, request_id, "tea", &[]);
            restored.call(&["sync"]);
            assert_eq!(restored.call(&["action", "status", request_id])["state"], "committed");
        }
        assert_eq!(fixture.read_effects(), ["first", "second", "third"], "{name}");
    }
}

#[test]
fn restored_store_runs_the_request_ids_of_other_devices_of_an_earlier_release() {
    let fixture = Fixture::start();
    fs::remove_dir_all(join_and_lose_guard(&fixture).directory).unwrap();
    let [deleted, existing] = fixture.join_owners(["deleted", "existing"]);
    submit_timer(&deleted, "uploaded", "tea", &["--offline"]);
    deleted.call(&["sync"]);
    submit_timer(&deleted, "different", "eggs", &["--offline"]);
    submit_timer(&existing, "existing", "tea", &["--offline"]);
    downgrade_guards(&fixture);
    let [upgraded] = fixture.join_owners(["upgraded"]);
    submit_timer(&upgraded, "upgraded", "tea", &["--offline"]);
    [deleted, upgraded].into_iter().for_each(|device| fs::remove_dir_all(device.directory).unwrap());

    let (restored, request_ids) = (restore_backup(&fixture, "deleted"), fixture.read_effects());
    restored.call(&["sync"]);
    request_ids.iter().for_each(|request_id| submit_timer(&restored, request_id, "tea", &[]));
    assert_eq!(fixture.read_effects()[4..], ["uploaded", "different", "existing", "upgraded"]);
}

/// Leaves the closed store as one that this release has not opened.
fn downgrade_store(device: &Device) {
    let guard = std::sync::Arc::new(homestate::action::UnavailableGuard);
    let store = homestate::Store::open(&device.directory, &homestate::Options { guard, ..Default::default() }).unwrap();
    store.write(|transaction| transaction.delete_document("is_holder_announced")).unwrap();
}

#[test]
fn upgraded_original_tells_its_deleted_copy_from_a_deleted_device() {
    let fixture = Fixture::start();
    let [phone, tablet] = fixture.join_owners(["phone", "tablet"]);
    phone.set_up_contracts();
    copy_directory(&phone.directory, &fixture.get_path("backup"));
    for (device, request_id) in [(restore_backup(&fixture, "copy"), "own"), (tablet, "foreign")] {
        device.call(&["sync"]);
        submit_timer(&device, request_id, "tea", &["--offline"]);
        fs::remove_dir_all(device.directory).unwrap();
    }
    downgrade_guards(&fixture);
    downgrade_store(&phone);
    ["own", "foreign"].into_iter().for_each(|request_id| submit_timer(&phone, request_id, "tea", &[]));
    assert_eq!(fixture.read_effects(), ["own", "foreign", "foreign"]);
}

#[test]
fn guard_of_a_device_that_never_synchronized_is_not_from_an_earlier_release() {
    let fixture = Fixture::start();
    let (phone, tablet) = (join_and_lose_guard(&fixture), fixture.get_device("tablet"));
    tablet.call(&["join", "--name=tablet", &fixture.create_invite(&fixture.household, "owner")]);
    submit_timer(&tablet, "tea", "tea", &["--offline"]);
    fs::remove_dir_all(tablet.directory).unwrap();
    submit_timer(&phone, "tea", "tea", &[]);
    assert_eq!(fixture.read_effects(), ["tea", "tea"]);
}
