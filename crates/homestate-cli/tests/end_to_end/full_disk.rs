//! A device on a file system that really fills: a small `tmpfs` in a mount namespace of its own.

use homestate::{DeviceId, Options, Principal, Role, Store, action::MemoryGuard};
use serde_json::json;

use crate::support::*;

/// Runs `script` with the device's store on 1 MiB, and returns its output. `None` if user namespaces are unavailable.
fn run_on_small_disk(device: &Device, script: &str) -> Option<String> {
    let run = |script: &str| {
        let mut command = device.build_command("unshare");
        let prologue = "mkdir -p disk && mount -t tmpfs -o size=1m none disk";
        command.args(["-rm", "sh", "-ec", &format!("{prologue}\n{script}")]).env("homestate", PROGRAM);
        command.output().ok()
    };
    if !run("").is_some_and(|output| output.status.success()) {
        eprintln!("skipped: `unshare -rm` cannot mount a tmpfs");
        return None;
    }
    let output = run(&format!("cp -a \"$HOMESTATE_DIR\" disk/store; export HOMESTATE_DIR=disk/store\n{script}"))?;
    assert!(output.status.success(), "{output:?}");
    Some(String::from_utf8(output.stdout).unwrap())
}

#[test]
fn serve_starts_and_answers_reads() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "seat", "aisle"]);
    let script = r#"
        cat /dev/zero > disk/filler 2> /dev/null || true
        for signal in TERM KILL TERM; do
            "$homestate" serve > /dev/null & daemon=$!
            until grep -qs "\"pid\":$daemon," disk/store/daemon.json; do kill -0 $daemon; sleep 0.02; done
            "$homestate" get seat || true
            "$homestate" put seat window 2>&1 || true
            kill -$signal $daemon; wait $daemon || true
        done"#;
    let Some(output) = run_on_small_disk(&laptop, script) else { return };
    assert_eq!(["aisle", "the disk is full"].map(|text| output.matches(text).count()), [3, 3], "{output}");
}

#[test]
fn a_store_opens_repeatedly_without_a_free_inode() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "seat", "aisle"]);
    let script = r#"
        mount -o remount,nr_inodes=64 disk
        for attempt in 1 2 3; do
            while mktemp -p disk > /dev/null 2>&1; do :; done
            "$homestate" get seat
        done"#;
    let Some(output) = run_on_small_disk(&laptop, script) else { return };
    assert_eq!(output.matches("aisle").count(), 3, "{output}");
}

#[test]
fn a_sync_that_fills_the_disk_keeps_and_counts_what_it_saved() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    let build_value = || (0..64).map(|_| format!("{:032x}", rand::random::<u128>())).collect::<String>();
    let lines: String =
        (0..6000).map(|key| json!({ "key": key.to_string(), "value": build_value() }).to_string() + "\n").collect();
    sync_devices(&[&phone, &laptop]);
    phone.run_with_input(&["import", "-"], lines).expect_json(0);
    phone.call(&["sync"]);
    laptop.call(&["put", "seat", "aisle"]);
    let script = r#"
        mount -o remount,size=4m disk
        "$homestate" sync --json 2> /dev/null || echo "exit $?"
        "$homestate" export | wc -l
        mount -o remount,size=32m disk
        "$homestate" sync > /dev/null
        "$homestate" export | wc -l"#;
    let Some(output) = run_on_small_disk(&laptop, script) else { return };
    let [report, "exit 1", saved_count, "6001"] = output.lines().collect::<Vec<_>>()[..] else { panic!("{output}") };
    let reported_count =
        report.split("the disk is full; this sync saved ").nth(1).and_then(|rest| rest.split(' ').next());
    let [reported_count, saved_count] =
        [reported_count.expect(report), saved_count].map(|count| count.parse::<u64>().unwrap());
    // The log also has the laptop's write and the devices' records.
    assert!((saved_count - 1..saved_count + 10).contains(&reported_count), "{output}");
}

#[test]
fn a_store_with_unsent_writes_migrates_with_room_for_one_copy() {
    let fixture = Fixture::start();
    let laptop = fixture.get_device("laptop");
    copy_directory(
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0/test-only-device").as_ref(),
        &laptop.directory,
    );
    // The rows take 4 MiB.
    let sql = "WITH RECURSIVE numbers (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM numbers WHERE n < 2000)
               INSERT INTO old.pending
               SELECT NULL, 1, n, 1, (SELECT header FROM old.pending), randomblob(1500) FROM numbers";
    let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
    let options = Options { guard: std::sync::Arc::new(MemoryGuard::default()), ..Options::default() };
    let result = Store::create_in_memory(principal, &options).unwrap().write(|transaction| {
        let (connection, path) = (transaction.get_connection(), laptop.directory.join("store.sqlite"));
        connection.execute("ATTACH ? AS old", [path.to_str()])?;
        Ok(connection.execute_batch(sql)?)
    });
    result.unwrap();
    // The store is copied only once the disk is large enough.
    let empty_device = fixture.get_device("empty");
    std::fs::create_dir_all(&empty_device.directory).unwrap();
    let script =
        format!(r#"mount -o remount,size=10m disk; cp {:?}/* disk/store; "$homestate" verify"#, laptop.directory);
    let Some(output) = run_on_small_disk(&empty_device, &script) else { return };
    assert!(output.contains("intact"), "{output}");
}

#[test]
fn a_search_leaves_room_for_writes() {
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    let build_value = || (0..200).map(|_| format!("{:08x} ", rand::random::<u32>())).collect::<String>();
    let lines: String =
        (0..2000).map(|key| json!({ "key": key.to_string(), "value": build_value() }).to_string() + "\n").collect();
    laptop.run_with_input(&["import", "-"], lines).expect_json(0);
    laptop.call(&["put", "appointment", "dentist"]);
    laptop.call(&["sync"]);
    laptop.call(&["compact"]);
    let empty_device = fixture.get_device("empty");
    std::fs::create_dir_all(&empty_device.directory).unwrap();
    // The index exceeds the first free space, and fits into the second.
    for (free_kib, is_found) in [(2000, false), (12_000, true)] {
        let script = format!(
            r#"mount -o remount,size=64m disk; cp {:?}/store.* disk/store
            mount -o remount,size=$(($(du -sk disk | cut -f1) + {free_kib}))k disk
            "$homestate" search dentist || true
            test ! -e disk/store/search
            "$homestate" put seat aisle"#,
            laptop.directory
        );
        let Some(output) = run_on_small_disk(&empty_device, &script) else { return };
        assert_eq!(output.contains("appointment"), is_found, "{output}");
    }
}

#[test]
fn a_read_without_a_free_block_or_inode_allows_no_later_overwrite() {
    let fixture = Fixture::start();
    let [laptop, phone] = fixture.join_owners(["laptop", "phone"]);
    for (key, fill_disk) in [
        ("seat", "cat /dev/zero > disk/tmp.filler 2> /dev/null || true"),
        ("meal", "mount -o remount,nr_inodes=64 disk; while mktemp -p disk > /dev/null 2>&1; do :; done"),
    ] {
        let device =
            if key == "seat" { &laptop } else { &fixture.join_household(&fixture.household, "tablet", "owner") };
        device.call(&["put", "other", "value"]);
        phone.call(&["put", key, "unseen"]);
        sync_devices(&[&phone]);
        let script = format!(
            r#"
            {fill_disk}
            "$homestate" get {key} > /dev/null
            rm disk/tmp.*
            "$homestate" sync > /dev/null
            "$homestate" put {key} edited > /dev/null
            "$homestate" get {key}"#
        );
        let Some(output) = run_on_small_disk(device, &script) else { return };
        assert!(output.contains("edited") && output.contains("unseen"), "{output}");
    }
}
