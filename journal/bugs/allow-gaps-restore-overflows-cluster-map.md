# The list of gaps filled the cluster map

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `restore --allow-gaps` failed on every run.
- **Cause:** Each shard stored its whole list in the shared 64 KiB.
- **Fix:** Each shard's record is cut to an equal share of 256 KiB, and says so. The step still returns the whole list, and a repeated restore reads the skipped households from the shard.
- **Siblings:** Shard restores and `restore --household` use the same record.
- **Test:** `losses_of_8000_shards_fit_into_their_room_and_none_is_silent`, `records_that_grow_with_the_cluster_displace_no_credential`.
- **Cost:** After an interruption, a large cluster's descriptions may be only in the nodes' logs.
