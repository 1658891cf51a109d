# A shard restore kept the outdated deletion of a surviving replica

- **Found by:** a model tester of backups.
- **How it showed:** The survivor had missed a `restore --household`. The shard restore exited 0, and the household gave
  404.
- **Cause:** The replica's deletions always won.
- **Fix:** `merge_deletions` keeps the later of the replica's and the archive's state, by Raft index or because the
  archive is complete. An old backup's deletion likewise does not remove a household that the replica has restored.
- **Test:** `a_shard_restore_keeps_the_later_of_a_deletion_and_a_return` in the tests of `homestate-backup` failed
  before the fix. The script passes.
