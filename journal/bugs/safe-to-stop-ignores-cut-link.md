# `safe-to-stop` approved the only node that reached both others

- **Found by:** a model tester of nodes.
- **Symptom:** With the link between nodes 2 and 3 cut, stopping node 1 was approved, and stalled every shard.
- **Cause:** The check counted the voters that the leader reaches.
- **Fix:** Each report lists the node's unreachable peers. A remaining full voter must reach a quorum, in both directions.
- **Siblings:** The metadata group and every other user of `safe_to_stop` share the check.
- **Test:** `node_that_alone_reaches_both_others_is_not_safe_to_stop`.
