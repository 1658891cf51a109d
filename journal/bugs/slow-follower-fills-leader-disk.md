# A follower behind a slow link filled the leader's disk

- **Found by:** a model tester of the fix of `hung-follower-fills-leader-disks.md`.
- **Symptom:** The leader's WAL grew without bound, and the healthy quorum refused every write.
- **Cause:** A snapshot that made progress retained the log whatever its size, also when the writes were faster than the link.
- **Fix:** Beyond the node's bound, a transfer retains at most its snapshot's length. If more was written meanwhile, the writes are faster than the link and the follower cannot catch up. The transfer is abandoned once its log is gone, and starts again from the current state.
- **Siblings:** The catch-up after the installation has the same bound. A disk smaller than `retained_log_bytes` was also filled by the log of a dead follower, so a node below its reserve retains 8 MiB, or 32 MiB for a reachable follower.
- **A second cause:** With the log bounded, the script still failed, with 111 MiB of household files for 15 MiB of data. A snapshot kept every file of its households, also those written and replaced after its start, and it stopped their compaction. It now keeps only its own files. A shortage that lasts 10 s ends the transfers that began before it.
- **Test:** `snapshot_keeps_only_the_files_that_it_has_pinned`, `shortage_of_the_leader_ends_one_slow_transfer_and_the_next_completes`, `follower_behind_a_slow_link_retains_no_more_log_than_its_snapshot_has_bytes`, `nodes_that_are_short_of_disk_space_retain_little_log_for_a_dead_follower`.
- **Cost:** A burst of writes above 4 GiB and the shard's size restarts a transfer. A follower that returns to a cluster that is short of space needs a snapshot sooner.
