# A backup to a hung directory blocked `move-archive`

- **Found by:** a model tester of backups.
- **How it showed:** The move stopped the old archive, uploaded nothing and never exited.
- **Cause:** The backup's step held its shard's lock and a permit across directory I/O that has no timeout.
- **Fix:** Every backup, verification, restore and export step probes its directory each second, and is dropped after 30 s of
  silence. Later steps on that directory fail at once.
- **Test:** `step_is_dropped_once_its_directory_hangs`, which covers the probe. The script that found it needs FUSE.
- **Cost:** A directory that pauses for over 30 s fails the command, which can be repeated.
