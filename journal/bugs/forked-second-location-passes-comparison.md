# The location of a dismissed restore passed the comparison with the continued archive

- **Found by:** a model tester of backups. It was a regression of [an earlier fix](unreachable-archive-misses-restore.md).
- **How it showed:** A standby was restored from the second location, and the original continued by `move-archive`. A later restore
  from the second location listed no gap, and lacked the original's write.
- **Cause:** Shards are compared by position, and the standby's restore records covered that write.
- **Fix and test:** Those of [the dismissed restore](dismissed-restore-outdates-archive.md). The tester's script passes.
