//! A device store of the first release becomes one of the current format, or stays as it was.

use std::{fs, path::Path};

use serde_json::json;

use crate::support::*;

#[test]
fn device_store_migrates_whole_after_a_kill_at_any_step() {
    let (fixture, stored) =
        (Fixture::start(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.1.0/test-only-device"));
    let migrated = fixture.get_device("migrated");
    copy_directory(&stored, &migrated.directory);
    let expected = migrated.run(&["export"]).stdout;
    assert!(expected.contains("from the laptop"), "{expected}");
    let (laptop, path) = (fixture.get_device("killed"), |device: &Device, name: &str| device.directory.join(name));
    let restore_version_1 = || {
        let _ = fs::remove_dir_all(&laptop.directory);
        copy_directory(&stored, &laptop.directory);
    };
    let check_store = || {
        assert_eq!(laptop.run(&["export"]).stdout, expected);
        let status = laptop.call(&["status"]);
        assert_eq!((&status["unsynced_writes"], &status["held_actions"]), (&json!(1), &json!(1)));
        assert_eq!(laptop.run(&["verify"]).expect_json(0)["repair"], json!(null));
    };
    // The migration changes only a copy, so a kill leaves a part of that copy, or all of it under its second name.
    let copy = fs::read(path(&migrated, "store.sqlite")).unwrap();
    for (name, length) in
        [("store.tmp", 0), ("store.tmp", copy.len() / 2), ("store.tmp-journal", 999), ("store.next", copy.len())]
    {
        restore_version_1();
        fs::write(path(&laptop, name), &copy[..length]).unwrap();
        check_store();
        assert!(!path(&laptop, name).exists());
    }
    // A process dies at its first write past the limit on the size of a file.
    for block_count in (0..copy.len() / 512).step_by(13) {
        restore_version_1();
        let mut command = laptop.build_command("sh");
        command.args(["-c", &format!("ulimit -c 0; ulimit -f {block_count}; exec \"$0\" status"), PROGRAM]);
        run_process(command, &[]);
        check_store();
    }
}
