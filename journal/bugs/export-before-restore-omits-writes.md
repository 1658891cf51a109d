# An export omitted unarchived writes that a restore had kept

- **Found by:** a model tester of the backup fixes.
- **How it showed:** An export for a time shortly before a restore had the older value, and exited 0.
- **Cause:** A restore counted as proof that the log had ended with the session's segments.
- **Fix:** The export replays the next session, and fails if a user's write lies between the archived head and the last
  report of the restore.
- **Test:** `an_export_before_a_restore_fails_if_that_kept_unarchived_writes` failed before the fix. The script passes.
- **Cost:** An ordinary write during the hold fails such an export too. Before a store has reported, the cluster cannot
  know its lost writes.
