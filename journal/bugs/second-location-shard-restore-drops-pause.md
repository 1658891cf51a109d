# A shard restore from a second location dropped an archived pause

- **Found by:** a model tester of backups.
- **How it showed:** The survivor had missed `pause-outbox` and `stop-archive`. The restore listed no gap, and resumed the outbox.
- **Cause:** Settings came only from a running archive or from the named location.
- **Fix:** They also come from the location with the cluster's latest stored state.
- **Test:** `shard_restore_from_a_second_location_takes_the_latest_pause_of_a_stopped_archive` failed with the previous program. The
  tester's script passes.
- **Cost:** Such a restore reads the settings of each other location.
