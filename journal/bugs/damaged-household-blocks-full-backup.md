# An archived, damaged household made `backup --full` miss its shard

- **Found by:** the model that fixed backups beside damaged households.
- **How it showed:** The shard was listed under `missed_shards` until the household was deleted.
- **Cause:** The backup could not read the household, and a placeholder would have hidden its archived copy.
- **Fix:** The backup replays the household from the previous backup and the archive, and uploads its live writes as new
  objects.
- **Test:** `full_backup_takes_a_damaged_household_from_the_archive`.
- **Cost:** One replay of the shard's segments for each such household.
