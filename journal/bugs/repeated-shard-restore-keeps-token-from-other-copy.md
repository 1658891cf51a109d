# A shard restore that was repeated from another directory kept a revoked token

- **Found by:** a model review of the earlier fix.
- **How it showed:** The survivor had missed `rotate-token --finish`. The first run refused, and one from a copy of the directory succeeded.
- **Cause:** Only a file in the first directory recorded that the metadata group was recreated.
- **Fix:** The group's Raft term shows that to every run. The file is gone.
- **Test:** `repeated_shard_restore_refuses_a_node_that_missed_only_the_end_of_a_rotation`.
- **Cost:** After a recreation, any later shard restore during a rotation needs the directory that began the rotation, or `--reset-credentials`.
