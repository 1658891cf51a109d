# A household or shard restore used an older copy after `move-archive`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The archive moved to a location with an older copy. `restore --household`, and `restore --stalled-shards`
  for a shard that the move had missed, succeeded from that copy. They lost a write, readmitted a device or repeated a webhook.
- **Cause:** Both accepted any manifest, although the archive had continued at another location.
- **Fix:** It is a gap if no segment connects a household to its deletion, or if a shard's manifest precedes the location's
  running archive. This applies to a copy, and to any manifest if the cluster has used several locations.
- **Tests:** `household_restore_refuses_a_backup_that_ends_before_the_deletion` and
  `shard_restore_refuses_a_backup_that_is_older_than_the_running_archive`.
- **Cost:** Such a restore needs the previous location or `--allow-gaps`, even if nothing was written in between.
