# An export at the time that a refusal named lacked confirmed writes

- **Found by:** a model tester of backups.
- **How it showed:** The household was written during a backup to a second location. The export exited 0 without 12 of those
  writes.
- **Cause:** The end of the shard's upload counted as exact for every household, although each was read earlier.
- **Fix:** A backup lists the households that changed during it, each with the time of its read. Only that time is exact for
  them, and a refusal names it.
- **Test:** `export_of_a_household_that_changed_during_its_backup_is_exact_at_the_named_time`.
- **Cost:** One more object for a shard that was written during its backup, and one more request for an export.
- **Limits:** A backup of an earlier release has no such list, and a prune by fd4c218 deletes it.
