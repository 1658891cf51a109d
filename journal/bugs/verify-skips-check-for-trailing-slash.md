# A trailing slash hid a rollback from `verify-backup`

- **Found by:** a model tester of open leads.
- **How it showed:** `--location DIR/` accepted an archive that `--location DIR` rejected.
- **Cause:** The two locations were compared as strings.
- **Fix:** They are compared without trailing slashes, and directories by device and inode.
- **Test:** `verification_compares_the_archive_with_the_shard_under_any_name` in the `server` tests failed before the
  fix. The script passes.
