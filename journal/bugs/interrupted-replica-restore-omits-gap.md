# A repeated restore from a replica alone did not list its gap

- **Found by:** a model review of the code.
- **How it showed:** After an interrupted `--stalled-shards --allow-gaps`, the repetition exited 0 with no gap.
- **Cause:** Gaps were kept only at a location.
- **Fix:** Without one, the cluster map keeps them until a command has printed them.
- **Test:** `repeated_restore_from_a_replica_lists_the_gap_of_the_interrupted_one` failed with the previous program.
- **Cost:** The map record `replica_gaps/<shard>`.
