# A partly archived, damaged household made a backup miss its shard

- **Found by:** the model that fixed [the wholly archived case](damaged-household-blocks-full-backup.md).
- **How it showed:** The shard was listed under `missed_shards` until the household was deleted.
- **Cause:** Neither a replica nor the archive had its head, and it got no placeholder.
- **Fix:** It gets one, so the backup and a restore name it. The prune keeps its archived part, which `restore --household`
  brings back.
- **Test:** `backup_skips_a_damaged_household_with_unarchived_writes_and_keeps_its_archived_part`.
- **Cost:** A restore needs `--allow-gaps` and then `--household`, until a backup follows the repair.
- **Rejected:** A copy of the archived part would pass for the household's state at the time of the backup.
