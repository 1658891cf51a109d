# A paused node fenced or replaced the group of a repeated shard restore

- **Found by:** a model review of the code. Both cases then showed on the real programs.
- **How it showed:** A node was paused in `restore --stalled-shards`, and the command was repeated on the others. As the only voter
  of the shard and of the metadata group, it then claimed a later generation, which stops the serving group's archive and webhooks.
  If it was paused in `recreate-group`, it recreated the serving group with an empty log.
- **Cause:** Each step acted on checks from before the pause, and no other node could contradict it.
- **Fix:** Both steps need a request of their client that arrived in the last 10 s. A repeated command waits for 15 s beside a
  paused node before it changes anything. The event loop checks that for a recreation, which also reads the status again after
  its wait for the metadata group.
- **Tests:** `paused_only_voter_of_the_metadata_group_does_not_fence_a_repeated_restore` and
  `paused_recreation_does_not_replace_the_group_of_a_repeated_restore` failed with the previous program.
- **Cost:** The queued steps of an interrupted command no longer finish by themselves. A recreation without a replica collects one more status.
- **Rejected:** Ordering the claims by their groups' terms. Those come from clocks, so a slow one would block a restore.
- **Limits:** Two commands that run at once, on two sides of a partition, still restore two groups. Each has declared the other's disks lost.
