# An archive that a survivor had missed never named the next one

- **Found by:** a model tester of backups, by reading.
- **How it showed:** The archive was unreadable during a shard restore from a second location, and returned before the next backup.
  It got a stop mark and no successor, so nothing there showed that it was outdated.
- **Cause:** A new archive names itself only at the one in the cluster map, and the deferred mark had ended by then.
- **Fix:** The mark stays deferred until the cluster has a later archive.
- **Test:** `missed_archive_that_was_unreadable_in_a_shard_restore_names_the_next_one` failed without the fix.
- **Cost:** One small write there every 5 s until the next backup. The successor follows that backup by up to 5 s.
