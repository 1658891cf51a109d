# An interrupted first backup could not be repeated during the upgrade

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The command said that only some nodes had mounted the directory.
- **Cause:** It compared shard counts, and fd4c218 counts no shards before a complete backup.
- **Fix:** It compares the complete backups, and [probes](failed-move-to-unshared-directory-stops-archive.md) a location without
  any.
- **Test:** `location_with_an_incomplete_first_backup_is_accepted_by_mixed_releases` failed with the shard counts. The script
  passes.
- **Cost:** None.
