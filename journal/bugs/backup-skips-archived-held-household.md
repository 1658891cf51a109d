# A backup skipped a damaged, held household that the archive had whole

- **Found by:** a model tester of the cluster and backup fixes. It was a regression of 83e4acc4.
- **How it showed:** After that backup, `verify-backup` and `cluster restore` failed at a location that had been complete.
- **Cause:** The copy from the archive needs a state at the log's head, and none was built for a held log.
- **Fix:** A held log gets a state that keeps every write of the last backup and of the segments.
- **Test:** `backup_takes_a_damaged_held_household_from_the_archive` failed before the fix. The script passes.
- **Cost:** That copy includes overwritten values.
