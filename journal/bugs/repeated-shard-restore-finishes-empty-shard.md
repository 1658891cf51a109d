# A repeated shard restore finished an empty shard after `stop-archive`

- **Found by:** a model review of shard restores.
- **How it showed:** The first run failed at the location. The second exited 0, and the households were gone.
- **Cause:** The second run took the empty or partly replaced replica for a survivor.
- **Fix:** A record of the cluster map marks such a shard until its households are restored. It then needs a location or `--allow-gaps`.
- **Test:** `shard_restore_that_needed_the_location_does_not_finish_without_it`. Only the removed script covered a shard with no replica.
- **Cost:** Two changes of the cluster map for each restored shard.
- **Failed attempt:** Requiring the record for every recreation refused an API client that recreates a shard before the metadata group. Such a shard is marked only once its restore reaches a location.
