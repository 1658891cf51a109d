# `--backup` hid the loss of a later session

- **Found by:** the seeded model test.
- **How it showed:** The seeded model test, with 150 seeds, restored 6 of 59 archived positions.
- **Cause:** The only manifest of a later archive was lost before any stream had registered, and a restore from an older
  backup ignored later manifests that it could not read.
- **Fix:** The newest summary names such a manifest, and it is a gap if the base's archive was stopped.
- **Test:** `an_older_backup_of_a_stopped_archive_does_not_replace_a_lost_later_manifest` failed before the fix.
- **Limit:** That run did not print which object it had removed, so the cause was inferred and then shown by the test above.
