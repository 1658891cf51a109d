# A shard restore omitted the shards that its survivor did not know

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The survivor had missed `add-shards`. The command exited 0, and the households of those shards were 404.
- **Cause:** The shard count came from the survivor's map alone.
- **Fix:** The restore compares it with the location, and fails with the remedy, a restore of the whole cluster. `--allow-gaps` lists the gap.
- **Test:** `shard_restore_names_the_shards_that_only_the_location_has`.
- **Cost:** Two listings for each restored shard. Nothing is compared if only the metadata group stalled.
