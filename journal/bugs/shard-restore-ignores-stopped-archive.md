# A shard restore ignored a stopped archive

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `restore --stalled-shards` exited 0, and undid a put and a deletion that were backed up before
  `stop-archive`.
- **Cause:** Without a running archive, only the replica was read.
- **Fix:** The replica is compared with the stopped archive and the cluster's other locations. It is a gap if it lacks a
  change of one, or if the stopped archive's location exists and fails.
- **Test:** `shard_restore_demands_a_stopped_archive_only_if_the_survivor_is_behind_it`.
- **Cost:** Such a restore replays the shard at up to 9 locations, and waits 5 s for a silent one.
