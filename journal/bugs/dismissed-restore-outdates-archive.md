# A dismissed restore made the continued archive an outdated copy

- **Found by:** a model tester of backups, in two histories. Both were regressions of
  [an earlier fix](restore-record-misses-locations.md).
- **How it showed:** A standby was restored from the second location, and the original continued by `move-archive`. After its loss, its
  archive was refused, and the advised restore from the second location lacked confirmed writes.
- **Cause:** The restore's record stayed at the former archive, or the standby wrote it again. The two logs had forked, and were
  compared by position.
- **Fix:** A comparison ignores a record whose id the location's settings list as dismissed, and the location of a dismissed restore
  is behind the one with that dismissal.
- **Test:** `location_of_a_dismissed_restore_is_the_outdated_one` failed with the previous program. The tester's scripts pass.
- **Cost:** A few more reads in each comparison.
- **Limits:** `stop-archive` may precede the end of the replaced cluster, so a stopped archive still follows the record.
