# A damaged owner record blocked every backup and restore

- **Found by:** a model tester of backups.
- **How it showed:** `verify-backup` passed, and `backup --full` and the restore failed.
- **Cause:** Reading the owner failed on damage, and the verification did not read it.
- **Fix:** The owner then comes from the newest manifest of shard 0, or the newest summary, and its next backup writes a
  new record. A damaged generation claim fences a shard only if that generation was served.
- **Test:** `damaged_owner_record_blocks_no_backup_or_restore_and_admits_no_other_cluster` in the `server` tests failed
  before the fix. The script passes.
