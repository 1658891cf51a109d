# A late record of a restore hid the archive's later changes

- **Found by:** a model tester of backups. It was a regression of [an earlier fix](unreachable-archive-misses-restore.md).
- **How it showed:** A restore from the second location failed while the archive was unmounted. After that had returned, a new restore
  from the second location listed no gap, and lacked archived writes.
- **Cause:** A record at the archive counted as an accepted comparison, even if a retry had written it without one.
- **Fix:** Such a record is marked as late, and the households are then compared.
- **Test:** `late_record_does_not_hide_the_later_changes_of_the_archive` failed with the previous program. The tester's script passes.
- **Cost:** None.
