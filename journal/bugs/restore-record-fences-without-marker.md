# The record of a restore fenced a cluster that it had not replaced

- **Found by:** a model tester of backups, in three histories. All were regressions of
  [an earlier fix](unreadable-second-location-does-not-fence.md).
- **How it showed:** A cluster answered writes with 503 after a drill whose copy had the second location's path, after its predecessor
  had written a late record, or when the record of an earlier attempt returned after `move-archive`.
- **Cause:** The record fenced the cluster even if the location that it names had no such marker.
- **Fix:** A node reads that location first. A marker there replaces the record's id. If the cluster owns the location and has no
  marker there, the node ignores the record.
- **Test:** `record_of_a_restore_from_a_copy_does_not_fence_the_owner_of_the_original` and
  `dismissal_covers_the_record_of_an_earlier_attempt` failed without the fix.
- **Cost:** A few reads for each new record. If the named location is silent, the record fences 5 s later.
- **Limits:** Such a record [still fences](../archive-register.md) if the named location is unreadable.
