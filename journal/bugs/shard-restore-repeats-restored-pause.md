# A shard restore undid the resumption of a restored pause

- **Found by:** a model tester of the cluster and backup fixes.
- **How it showed:** `restore --stalled-shards` from a node that had missed `resume-outbox` paused every webhook again.
- **Cause:** A cluster restore inserted the pause without a command version, so it had no order with the resumption.
- **Fix:** It sets the pause as a conditional command.
- **Test:** The third case of `shard_restore_keeps_the_later_of_a_pause_and_a_resumption`.
- **Cost:** One more read of the cluster map.
- **Limits:** A pause that fd4c218 set has no version, and stays until `resume-outbox` is repeated.
