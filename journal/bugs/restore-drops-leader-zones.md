# A restore dropped `prefer-leaders`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `leader_zones` was empty.
- **Cause:** No list of stored records had it.
- **Fix:** It is a versioned setting, and its command waits for the archive.
- **Siblings:** Shard restores. Pinned shards name nodes, and are not restored.
- **Test:** `restored_cluster_keeps_the_archived_settings_through_a_refused_and_a_repeated_shard_restore`.
