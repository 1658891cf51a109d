//! The formats that version 2 added: the archive, and the frames of sync protocol 2.

use super::*;

pub const RELEASE: &str = "fd4c218";

#[test]
fn backup_and_archive_are_restored() {
    let fixtures = get_fixture_directory(RELEASE);
    let fixture = start_node(&fixtures, None);
    let location = fixture.get_path("backup");
    copy_directory(&fixtures.join("backup"), &location);
    let run = |command| fixture.run_admin_command(&["cluster", command, "--location", location.to_str().unwrap()]);
    assert_eq!(run("verify-backup")["household_count"], 1);
    let restored = run("restore");
    assert_eq!((&restored["restored_count"], &restored["snapshot_count"]), (&json!(1), &json!(0)));
    check_household(&join_new_device(&fixture));
}

#[test]
fn recorded_session_uploads_its_write() {
    let fixture = start_release_node(RELEASE);
    let credentials = session::issue_credentials(&fixture, &copy_release_device(&fixture, RELEASE));
    let frames = session::read_frames(&get_fixture_directory(RELEASE).join(session::FILE_NAMES[0]));
    let reader = join_new_device(&fixture);
    wait_until("the node has the write", || {
        fixture.runtime.block_on(session::replay_frames(&fixture, &credentials, 2, &frames)).unwrap();
        reader.call(&["sync"]);
        reader.get_values("unsynced") == ["from the laptop"]
    });
}
