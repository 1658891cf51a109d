//! The format that release 0.2.0 added: the archive.

use super::*;

#[test]
fn backup_and_archive_are_restored() {
    for release in &RELEASES[1..] {
        let fixtures = get_fixture_directory(release);
        let fixture = start_node(&fixtures, None);
        let location = fixture.get_path("backup");
        copy_directory(&fixtures.join("backup"), &location);
        let run = |command| fixture.run_admin_command(&["cluster", command, "--location", location.to_str().unwrap()]);
        assert_eq!(run("verify-backup")["household_count"], 1);
        let restored = run("restore");
        assert_eq!((&restored["restored_count"], &restored["snapshot_count"]), (&json!(1), &json!(0)));
        check_household(&join_new_device(&fixture));
    }
}
