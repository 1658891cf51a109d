# `cluster status` called a finished shard restore unfinished

- **Found by:** a model that reproduced a lead from a Rust test.
- **How it showed:** Right after `restore --stalled-shards` had exited 0, `cluster status` exited 1 in three of eight runs on the real
  programs. By the code, `restore --shard` of the last stalled shard could also skip the registration of external ids, which depends on that status.
- **Cause:** A node reported the state machine's health of its last tick, which is up to 100 ms old.
- **Fix:** While that health lists a restore, the node answers a status request after its next tick.
- **Test:** `status_lists_no_restore_that_ended_before_its_request` failed before the fix.
- **Cost:** During a restore a cluster status takes up to 100 ms longer.
