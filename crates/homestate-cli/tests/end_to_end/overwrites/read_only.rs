//! The reads of commands on a read-only file system: a bind mount in a mount namespace of its own.

use crate::support::*;

/// Runs `script` beside a daemon of `device`, and returns its output. `None` if user namespaces are unavailable.
fn run_beside_daemon(device: &Device, script: &str) -> Option<String> {
    let run = |script: &str| {
        let mut command = device.build_command("unshare");
        command.args(["-rm", "sh", "-ec", script]).env("homestate", PROGRAM);
        let mount = r#"mount --bind "$HOMESTATE_DIR" "$HOMESTATE_DIR" && mount -o remount,bind,ro "$HOMESTATE_DIR""#;
        command.env("mount_read_only", mount).output().ok()
    };
    if !run(r#"eval "$mount_read_only""#).is_some_and(|output| output.status.success()) {
        eprintln!("skipped: `unshare -rm` cannot make a bind mount");
        return None;
    }
    let prologue = r#"
        "$homestate" serve --offline > /dev/null & daemon=$!
        trap 'kill $daemon; wait $daemon' EXIT
        until grep -qs "\"pid\":$daemon," "$HOMESTATE_DIR/daemon.json"; do kill -0 $daemon; sleep 0.02; done"#;
    let output = run(&format!("{prologue}\n{script}"))?;
    assert!(output.status.success(), "{output:?}");
    Some(String::from_utf8(output.stdout).unwrap())
}

#[test]
fn the_daemon_records_the_reads_of_a_command_that_has_the_store_mounted_read_only() {
    let fixture = Fixture::start();
    let [phone] = fixture.join_owners(["phone"]);
    for (index, read) in ["get seat", "list seat", "search aisle", "export"].into_iter().enumerate() {
        phone.call(&["put", "seat", "aisle"]);
        sync_devices(&[&phone]);
        let laptop = fixture.join_household(&fixture.household, &format!("laptop-{index}"), "owner");
        sync_devices(&[&laptop]);
        let script = format!(r#"unshare -m sh -ec 'eval "$mount_read_only"; "$homestate" {read}'"#);
        let Some(output) = run_beside_daemon(&laptop, &script) else { return };
        assert!(output.contains("aisle"), "{read}: {output}");
        phone.call(&["put", "seat", "unseen"]);
        sync_devices(&[&phone, &laptop]);
        laptop.call(&["put", "seat", "edited"]);
        assert_eq!(laptop.get_values("seat"), ["edited", "unseen"], "{read}");
    }
}

#[test]
fn a_command_prints_no_read_that_neither_it_nor_the_daemon_can_record() {
    const UNRECORDED: &str = "cannot record this read";
    let fixture = Fixture::start();
    let [laptop] = fixture.join_owners(["laptop"]);
    laptop.call(&["put", "seat", "aisle"]);
    // A search and an export fail earlier, when the daemon opens a file.
    for (read, expected_error) in
        [("get seat", UNRECORDED), ("list seat", UNRECORDED), ("search aisle", ""), ("export", "")]
    {
        let script = format!(
            r#"
            eval "$mount_read_only"
            "$homestate" {read} 2>&1 || echo "exit code $?"
            umount -l "$HOMESTATE_DIR""#
        );
        let Some(output) = run_beside_daemon(&laptop, &script) else { return };
        assert!(output.contains(expected_error) && output.contains("exit code 1"), "{read}: {output}");
        assert!(!output.contains("aisle"), "{read}: {output}");
    }
    assert_eq!(laptop.get_values("seat"), ["aisle"]);
}
