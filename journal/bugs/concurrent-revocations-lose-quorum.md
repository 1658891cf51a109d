# Two simultaneous `revoke-node` commands both passed the quorum check

**Found by** a model tester of the operator's commands.

**How it showed.** Both exited 0, and the shards that the two nodes shared stalled for good.

**Cause.** The revocation did not depend on the map that the check had seen.

**Fix.** A revocation applies only if no other has been committed since its check. Otherwise the node checks again.

**Test.** `concurrent_revocations_leave_every_shard_its_quorum` left shards without a quorum with the previous release's binary. Its first version required exactly one revocation and failed once: in 9 of 120 runs both succeed and every shard keeps its quorum, because empty replicas move within the second check.

**Cost and limits.** None measured.
