//! The format that release 0.2.0 added: the archive.

use super::*;

#[test]
fn backup_and_archive_are_restored() {
    for release in &RELEASES[1..] {
        let fixtures = get_fixture_directory(release);
        let fixture = start_node(&fixtures, None);
        let location = fixture.get_path("backup");
        copy_directory(&fixtures.join("backup"), &location);
        let verification = fixture.run_admin_command(&["cluster", "verify-backup", "--location", "backup"]);
        assert_eq!(verification["household_count"], 1);
        assert_eq!(restore_with_new_lineage(&fixture, "backup")["restored_count"], 1);
        check_household(&join_new_device(&fixture));
    }
}
