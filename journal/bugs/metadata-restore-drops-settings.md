# A restore of the metadata group alone dropped archived settings

- **Found by:** a model review of the archive.
- **How it showed:** A `revoke-escrow` that the survivor had missed was lost, and missing shards went unnoticed.
- **Cause:** Only the restore of a data shard compared the cluster map with the location.
- **Fix:** The command runs those checks as a step of its own if it recreated no data shard.
- **Test:** `restore_of_the_metadata_group_alone_keeps_the_archived_settings`.
- **Cost:** Such a restore needs the archive's location to be reachable.
