# An archive that hung blocked a shard restore from a second location

- **Found by:** a model tester of backups.
- **How it showed:** The command did not end, and neither did its repetition after `stop-archive`.
- **Cause:** The step watched only the named location, and used the archive while it held the shard's lock.
- **Fix:** That part of the step ends once the archive has hung for 30 s, or is stopped or moved.
- **Test:** `shard_restore_that_hangs_at_the_archive_ends_with_its_stop` failed with the previous program. Only the tester's script,
  which needs FUSE and passes, covers the 30 s.
- **Cost:** None.
