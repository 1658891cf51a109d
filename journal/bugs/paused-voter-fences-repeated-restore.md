# A paused voter fenced the group of a repeated shard restore

- **Found by:** a model review of the code.
- **How it showed:** The only voter of a recreated group was paused in its restore, and the command was repeated on another node.
  The first resumed and claimed a later generation, which stops the serving group's archive and webhooks.
- **Cause:** An only voter confirms its own leadership.
- **Fix:** Each shard restore records its term in the cluster map. A claim needs a current map without a later term.
- **Test:** `paused_only_voter_does_not_fence_the_group_of_a_repeated_restore` failed with the previous program.
- **Cost:** The map record `recovery_term/<shard>`.
- **Limits:** A node that is also the only voter of a replaced metadata group confirms its own map, which
  has [its own fix](paused-metadata-voter-fences-repeated-restore.md).
