# A shard restore from an older location evicted a later one from the cluster's list

- **Found by:** a model tester of backups, by reading.
- **How it showed:** A cluster had used nine locations and stopped its archive. After a shard restore from the eighth it answered no
  ping at the ninth, so a second cluster was restored from there beside it.
- **Cause:** `recover_settings` always put the stored list first.
- **Fix:** The later of the two lists goes first.
- **Test:** `shard_restore_from_an_older_location_does_not_evict_a_later_one` failed without the fix.
- **Cost:** None.
