# A shard restore ignored the archive of an interrupted `move-archive`

- **Found by:** a model tester of open leads.
- **How it showed:** `restore --stalled-shards` exited 0 and recreated an uploaded shard empty.
- **Cause:** `recover_shard` skipped an archive in phase `Starting`, which only a complete backup ends.
- **Fix:** It uses the archive in any phase. The nodes upload the remaining shards after 10 s without a backup step. A
  cluster restore also needed a complete backup, so the start of a backup writes a summary under `archives/`.
- **Test:** `restores_use_the_archive_of_an_interrupted_first_backup` in the `server` tests failed before the fix. The
  script passes.
- **Cost:** One new kind of object, which earlier releases ignore.
