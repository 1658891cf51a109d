# A refused restore took a serving cluster out of service

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A cluster that was restored from a second location ran a restore from the first. That failed for a gap, after
  it had stopped the archive and the shard.
- **Cause:** A gap was found only after `BeginRestore`, which nothing undoes.
- **Fix:** The command first replays, without a write, each shard that serves households, and checks the objects that it would
  restore.
- **Test:** `restore_that_is_refused_for_a_gap_leaves_a_serving_cluster_unchanged` failed with the previous program. The script
  passes.
- **Cost:** Such a shard is read twice. The route `/shards/{shard}/check-restore` is new.
- **Limits:** A shard without households, or with an fd4c218 leader, is not checked.
