# A household's restore ignored an unmounted interim location

- **Found by:** a model tester of the fixes.
- **How it showed:** The archive moved away and back, and the cluster was restored. With the interim location unmounted,
  `restore --household` exited 0 without a gap, and without a write that only that location had.
- **Cause:** The comparison ignored errors from the locations of successor records. The check for a log that ends before its
  deletion counted the locations in the cluster map, which a restore empties. So did a shard restore's check.
- **Fix:** A location that fails is a gap if the archive moved there from the household's last archive or a later one. Both other
  checks also read the successor records, so they apply when the interim location is gone.
- **Test:** `interim_location_that_is_unmounted_or_gone_is_a_gap_of_the_households_that_it_may_have` failed with the previous
  program. The script passes. The shard restore's check has no new test.
- **Cost:** A household that was deleted before the move also needs that location or `--allow-gaps`, because it may have
  been brought back there.
