//! Where the rollback guard is, and what losing it or rolling it back costs, through the command line.

use std::{fs, process::Command};

use homestate_powerloss::{TrackedDirectory, build_preload_list, install_library};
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
    assert_eq!(fs::read_dir(&guards).unwrap().filter(|entry| entry.as_ref().unwrap().path().is_dir()).count(), 1);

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

fn run_script(fixture: &Fixture, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(fixture.get_path("")).status().unwrap();
    assert!(status.success(), "{script}: {status}");
}

/// Returns a watch that has spent and run "milk" after `backup_script`, and has then been restored by `restore_script`.
fn restore_home_directory(fixture: &Fixture, backup_script: &str, restore_script: &str) -> Device {
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    grant_share(&phone, &watch);
    run_script(fixture, backup_script);
    run_purchase(&watch, "milk", &["--offline"]).expect_json(0);
    watch.call(&["sync"]);
    run_script(fixture, restore_script);
    for request_id in ["milk", "bread"] {
        run_purchase(&watch, request_id, &["--offline"]);
    }
    assert_eq!(fixture.read_effects(), ["milk"], "{restore_script}");
    watch.call(&["sync"]);
    assert_eq!(run_purchase(&watch, "milk", &[]).expect_json(0)["outcome"], "succeeded");
    assert_eq!((fixture.read_effects().len(), get_budget_field(&watch, "overdraft")), (1, json!(0)));
    watch
}

fn run_purchase(device: &Device, request_id: &str, options: &[&str]) -> CommandResult {
    let mut action = build_purchase(request_id, 4000);
    action["executor"] = json!("device");
    device.submit_action(&action, &[&["--exec", "cat >> effects.jsonl"], options].concat())
}

#[test]
fn guard_that_a_restore_replaces_counts_as_lost() {
    for (backup_script, restore_script) in [
        ("tar cf home.tar watch state", "rm -r watch state; tar xf home.tar"),
        ("mkdir old; cp -a watch state old", "rm -r watch state; cp -a old/. ."),
        // As `rsync --inplace --delete`.
        ("mkdir old; cp -a watch state old", "find state -type f ! -exec test -e old/{} \\; -delete; cp -a old/. ."),
    ] {
        let fixture = Fixture::start();
        let watch = restore_home_directory(&fixture, backup_script, restore_script);
        assert_ne!(watch.call(&["status"])["stranded_shares"], json!([]), "{restore_script}");
    }
}

#[test]
fn guard_survives_a_restore_over_its_directory() {
    for (backup_script, restore_script) in [
        ("tar cf home.tar watch state", "rm -r watch; tar xf home.tar"),
        ("tar cf home.tar --exclude-caches watch state", "rm -r watch; tar xf home.tar"),
        ("mkdir old; cp -a watch state old", "rm -r watch; cp -a old/. ."),
    ] {
        let fixture = Fixture::start();
        let watch = restore_home_directory(&fixture, backup_script, restore_script);
        assert_eq!(watch.call(&["status"])["stranded_shares"], json!([]), "{restore_script}");
    }
}

#[test]
fn guard_survives_changes_of_its_attributes_and_is_excluded_from_backups() {
    let fixture = Fixture::start();
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    grant_share(&phone, &watch);
    run_script(
        &fixture,
        "chmod -R g+r state; chown -R $(id -u) state; find state -exec touch {} +; cp -al state links",
    );
    assert_eq!(get_budget_field(&watch, "local_share"), 6000);
    run_script(
        &fixture,
        "tar cf home.tar --exclude-caches state; tar tf home.tar > names; ! grep 'guards/.*[.]d' names",
    );
}

#[test]
fn guard_of_an_earlier_release_keeps_its_share_and_its_later_copy_does_not() {
    let fixture = Fixture::start();
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    grant_share(&phone, &watch);
    downgrade_guards(&fixture);
    assert_eq!(get_budget_field(&watch, "local_share"), 6000);
    run_script(&fixture, "mv state old; cp -a old state");
    assert!(watch.call(&["status"])["guard_problem"].as_str().unwrap().contains("copied as a file"));
}

#[test]
fn restored_guard_of_an_earlier_release_counts_as_lost() {
    for (backup_script, restore_script) in [
        ("tar cf home.tar watch state", "rm -r watch state; tar xf home.tar"),
        // This copy has a new modification time. The pause exceeds the margin of the clocks.
        ("mkdir old; cp -r watch state old", "rm -r watch state; sleep 1; cp -r old/. ."),
    ] {
        let fixture = Fixture::start();
        let [phone, watch] = fixture.join_owners(["phone", "watch"]);
        grant_share(&phone, &watch);
        downgrade_guards(&fixture);
        run_script(&fixture, backup_script);
        run_purchase(&watch, "milk", &["--offline"]).expect_json(0);
        run_script(&fixture, restore_script);
        run_purchase(&watch, "milk", &["--offline"]).expect_json(3);
        assert_eq!(fixture.read_effects(), ["milk"], "{restore_script}");
        watch.call(&["sync"]);
        assert_eq!(get_budget_field(&watch, "local_share"), 0, "{restore_script}");
    }
}

#[test]
fn restore_in_place_after_a_power_loss_spends_no_share_twice() {
    let fixture = Fixture::start();
    let [phone, watch] = fixture.join_owners(["phone", "watch"]);
    grant_share(&phone, &watch);
    run_script(&fixture, "mkdir old; cp -a watch state old");
    let tracked = TrackedDirectory::start(&fixture.get_path("state")).unwrap();
    let mut command = watch.build_command(PROGRAM);
    let preload_list = build_preload_list(&install_library(&fixture.get_path("library")).unwrap());
    let daemon = watch.spawn_daemon(command.args(["serve", "--offline", "--json"]).env("LD_PRELOAD", preload_list));
    run_purchase(&watch, "milk", &["--offline"]).expect_json(0);
    drop(daemon);
    assert!(tracked.discard_unsynced_writes().unwrap().intercepted_count > 0);
    drop(tracked);

    run_script(&fixture, "rm -r watch; cp -a old/. .");
    run_purchase(&watch, "bread", &["--offline"]);
    assert_eq!(fixture.read_effects(), ["milk"]);
}

#[test]
fn store_that_has_only_lost_its_guard_sends_its_held_actions_and_a_copy_does_not() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    phone.submit_action(&json!({"request_id": "trip", "kind": "book"}), &["--offline"]).expect_json(3);
    copy_directory(&phone.directory, &fixture.get_path("backup"));
    fs::remove_dir_all(fixture.get_path("state")).unwrap();
    for (device, exit_code) in [(restore_backup(&fixture, "copy"), 3), (phone, 0)] {
        device.call(&["sync"]);
        device.run(&["action", "status", "trip"]).expect_json(exit_code);
    }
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

/// Leaves the guards as 0.2.0 does: one file for each holder, in format version 1 and without a download count. There is no
/// holder index, which never has that count.
fn downgrade_guards(fixture: &Fixture) {
    const RECORD_STRIDE: usize = 256 << 10;
    let guard_directory = fixture.get_path("state/homestate/guards");
    fs::remove_file(guard_directory.join("CACHEDIR.TAG")).unwrap();
    for entry in Vec::from_iter(fs::read_dir(guard_directory).unwrap().map(Result::unwrap)) {
        let path = fs::read_dir(entry.path()).unwrap().next().unwrap().unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if bytes.len() > 4 * RECORD_STRIDE {
            bytes.truncate(4 * RECORD_STRIDE);
            // A record is its length, its checksum, its version and its fields. Version 1 ignores the last field.
            for record in bytes.chunks_mut(RECORD_STRIDE) {
                let length = u32::from_le_bytes(record[..4].try_into().unwrap()) as usize;
                record[8] = 1;
                let checksum = crc32fast::hash(&record[8..8 + length]);
                record[4..8].copy_from_slice(&checksum.to_le_bytes());
            }
            // A new file would count as a copy.
            fs::write(&path, bytes).unwrap();
            fs::rename(path, entry.path().with_extension("")).unwrap();
        }
        fs::remove_dir_all(entry.path()).unwrap();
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

fn expect_orphan_error(device: &Device, request_id: &str) {
    let action = json!({"request_id": request_id, "kind": "set_timer", "executor": "device", "payload": "tea"});
    device.submit_action(&action, &["--exec", "cat >> effects.jsonl"]).expect_error("names no device");
    device.run(&["action", "status", request_id]).expect_error(request_id);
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
            if is_deleted && request_id != "third" {
                expect_orphan_error(&restored, request_id);
                restored.call(&["sync"]);
                restored.call(&["action", "report", request_id, "--outcome=succeeded"]);
            }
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
fn upgraded_original_asks_whose_action_the_guard_of_a_deleted_store_lists() {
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
    ["own", "foreign"].into_iter().for_each(|request_id| expect_orphan_error(&phone, request_id));
    phone.call(&["action", "report", "own", "--outcome=succeeded"]);
    ["own", "renamed"].into_iter().for_each(|request_id| submit_timer(&phone, request_id, "tea", &[]));
    assert_eq!(fixture.read_effects(), ["own", "foreign", "renamed"]);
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

#[test]
fn copy_watches_only_the_reads_that_the_guard_of_its_original_has_logged() {
    for (key, is_contested) in [("note/shopping", false), ("rule/seat", true)] {
        let fixture = Fixture::start();
        let [phone, laptop] = fixture.join_owners(["phone", "laptop"]);
        sync_devices(&[&phone, &laptop]);
        copy_directory(&phone.directory, &fixture.get_path("backup"));
        let action = json!({"request_id": "trip", "kind": "book", "reads": [phone.read_token("list", "rule/")]});
        phone.submit_action(&action, &[]).expect_json(0);
        laptop.call(&["put", key, "concurrent"]);
        let copy = restore_backup(&fixture, "copy");
        sync_devices(&[&laptop, &copy, &laptop, &copy]);
        assert_eq!(copy.call(&["action", "status", "trip"])["contested"], is_contested, "{key}");
    }
}
