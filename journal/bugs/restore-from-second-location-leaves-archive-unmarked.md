# A restore from a second location left no record at the archive

- **Found by:** a model tester of backups.
- **How it showed:** A later restore from the first location, with an offline copy of the cluster directory, reported no gap,
  lacked a confirmed write and repeated a webhook.
- **Cause:** Only a cluster's own previous archive got a successor, and an emptied cluster has none.
- **Fix:** The restore writes `restore-locations/<cluster>` at the replaced cluster's other locations, which the cluster directory
  or the backup names. Restores follow it like a successor. A backup by that cluster deletes it.
- **Test:** `other_locations_name_the_second_location_of_a_restore` failed with the previous program.
- **Cost:** A new object, which fd4c218 ignores, and one more request for each backup and comparison.
- **Rejected:** A stop mark: after a failed restore, the intact archive would count as a snapshot.
- **Limits:** A location that is unreachable during the restore has [its own fix](unreachable-archive-misses-restore.md).
