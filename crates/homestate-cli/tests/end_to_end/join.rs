//! A `join` that is interrupted can be repeated, and enrolls one device.

use std::{process::Stdio, time::Duration};

use serde_json::Value;

use crate::support::*;

fn list_devices(fixture: &Fixture) -> Vec<Value> {
    let report = fixture.run_admin_command(&["household", "inspect", "--household", &fixture.household]);
    report["devices"].as_array().unwrap().iter().map(|device| device["device"].clone()).collect()
}

/// The cloud enrolls the device, and the store then does not fit under the file size limit.
fn join_on_full_disk(device: &Device, invite: &str) {
    let mut command = device.build_command("/bin/sh");
    command.args(["-c", "ulimit -f 4; exec \"$0\" join --name laptop \"$1\"", PROGRAM, invite]);
    let result = run_process(command, b"");
    assert_eq!(result.exit_code, Some(1), "{result:?}");
}

#[test]
fn join_on_a_full_disk_is_repeated_with_the_same_or_a_new_invite() {
    let fixture = Fixture::start();
    for (index, is_invite_new) in [false, true].into_iter().enumerate() {
        let (device, mut invite) =
            (fixture.get_device(&index.to_string()), fixture.create_invite(&fixture.household, "owner"));
        join_on_full_disk(&device, &invite);
        let enrolled = list_devices(&fixture);
        assert_eq!(enrolled.len(), index + 1);
        if is_invite_new {
            invite = fixture.create_invite(&fixture.household, "owner");
        }
        let joined = device.run_with_input(&["join", "--name", "laptop", "-"], format!("{invite}\n")).expect_json(0);
        assert!(enrolled.contains(&joined["device"]) && list_devices(&fixture) == enrolled);
        device.call(&["sync"]);
        fixture.get_device("other").run(&["join", "--name", "other", &invite]).expect_error("already been used");
    }
}

#[test]
fn unfinished_join_gives_a_later_invite_no_other_role() {
    let fixture = Fixture::start();
    let device = fixture.get_device("laptop");
    join_on_full_disk(&device, &fixture.create_invite(&fixture.household, "owner"));
    device.call(&["join", "--name", "laptop", &fixture.create_invite(&fixture.household, "member")]);
    device.run_with_input(&["policy", "set", "-"], r#"{"kinds": {}}"#).expect_error("owner");
}

#[test]
fn join_that_is_killed_at_any_time_enrolls_one_device() {
    let fixture = Fixture::start();
    let (device, invite) = (fixture.get_device("laptop"), fixture.create_invite(&fixture.household, "owner"));
    let (arguments, mut delay) = (["join", "--name", "laptop", &invite], Duration::from_millis(1));
    loop {
        let mut process = Process(device.build_command(PROGRAM).args(arguments).stdout(Stdio::null()).spawn().unwrap());
        std::thread::sleep(delay);
        if let Some(status) = process.0.try_wait().unwrap() {
            break assert!(status.success());
        }
        delay = delay.mul_f64(1.2);
    }
    assert_eq!(list_devices(&fixture), [device.call(&arguments)["device"].take()]);
    assert!(!device.directory.join("join.keys").exists());
    device.call(&["sync"]);
}

/// Each file size limit stops the join at another write.
#[test]
fn join_that_is_repeated_after_its_first_commit_has_the_policy() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let policy = r#"{"kinds": {}, "writers": {"rule/": {"roles": ["owner"]}}}"#;
    laptop.run_with_input(&["policy", "set", "-"], policy).expect_json(0);
    let (phone, invite) = (fixture.get_device("phone"), fixture.create_invite(&fixture.household, "member"));
    let is_joined = (4..4096).step_by(4).any(|block_count| {
        let mut command = phone.build_command("/bin/sh");
        let script = format!("ulimit -f {block_count}; exec \"$0\" join --name phone \"$1\"");
        command.args(["-c", &script, PROGRAM, &invite]);
        run_process(command, b"").exit_code == Some(0)
    });
    assert!(is_joined);
    phone.run(&["put", "rule/bedtime", "never"]).expect_error("rule/");
}
