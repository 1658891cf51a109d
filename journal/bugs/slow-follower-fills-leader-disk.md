# A follower behind a slow link filled the leader's disk

- **Found by:** a model tester of the fix of `hung-follower-fills-leader-disks.md`.
- **Symptom:** The leader's WAL grew without bound, and the healthy quorum refused every write.
- **Cause:** A snapshot that made progress retained the log whatever its size, also when the writes were faster than the link.
- **Fix:** Beyond the node's bound, a transfer retains at most its snapshot's length. If more was written meanwhile, the writes are faster than the link and the follower cannot catch up. The transfer is abandoned once its log is gone, and starts again from the current state.
- **Siblings:** The catch-up after the installation has the same bound. A disk smaller than `retained_log_bytes` was also filled by the log of a dead follower, so a node below its reserve retains 8 MiB, or 32 MiB for a reachable follower.
- **Test:** `follower_behind_a_slow_link_retains_no_more_log_than_its_snapshot_has_bytes`, `nodes_that_are_short_of_disk_space_retain_little_log_for_a_dead_follower`.
- **Cost:** A burst of writes above 4 GiB and the shard's size restarts a transfer. A follower that returns to a cluster that is short of space needs a snapshot sooner.
