# `backup --keep` could not free a full location

- **Found by:** a model review of the code.
- **How it showed:** With a full directory every backup failed, also with a lower `--keep`.
- **Cause:** Pruning followed only a complete backup.
- **Fix:** After that error the command verifies the oldest of the last N backups, deletes those before it, and backs up again.
- **Test:** `keep_frees_a_full_location_unless_a_kept_backup_is_damaged` failed with the previous program.
- **Cost:** The route `/backups/prune`.
- **Limits:** The location needs room for N + 1 backups. S3 has no standard error for a full bucket.
