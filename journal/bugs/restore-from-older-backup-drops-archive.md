# `restore --backup` dropped the later sessions

- **Found by:** a model tester of backups.
- **How it showed:** After a shard restore, `restore --backup ID` lost every later write, brought a deleted household
  back and repeated a webhook.
- **Cause:** The replay read only the session of the chosen backup's manifest.
- **Fix:** Restores, verifications and exports select their manifests in `history.rs`, from the last session backward.
  With `--backup` the base is the oldest intact manifest of the last session since that backup.
- **Test:** `a_restore_from_an_older_backup_includes_the_later_sessions` in the tests of `homestate-backup` failed
  before the fix. The script passes.
