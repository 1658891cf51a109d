# `erase --wait` succeeds while a new replica has the erased bytes

**Found by:** a model tester of the operator's tools under load

**Symptom:** The command answered `cloud_files_cleared: true`, and a replica that had been receiving a snapshot then had
the values in its WAL and its files.

**Cause:** A node without the shard's state answered that it was clear, and was never asked again.

**Fix:** The leader tells each node its role. A replica is clear only once it has applied the erasure, and a witness
once its log has it. A node is asked again in each new role.

**Siblings:** A target that becomes a learner, a witness that has not started yet, and a witness that is replaced by a
full replica. Only the replica is tested.

**Test:** `a_wait_includes_the_replica_that_is_receiving_a_snapshot`. Its first version erased only after the snapshot
had been staged, and passed without the fix.

**Cost:** `--wait` now lasts until a running rebuild has ended.
