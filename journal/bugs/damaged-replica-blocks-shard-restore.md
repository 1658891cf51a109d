# One damaged household blocked its shard's restore

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Without an intact backup, `restore --stalled-shards --allow-gaps` failed on every attempt.
- **Cause:** The restore could not append the hold to that log.
- **Fix:** `--allow-gaps` discards the log and lists the household as skipped, because it must not serve without a hold. A
  damaged directory is emptied, and the last step registers its external ids again.
- **Test:** `shard_restore_skips_a_household_without_an_intact_copy_only_if_gaps_are_allowed`.
- **Cost:** The damaged files are deleted, also after a read error that would have ended.
