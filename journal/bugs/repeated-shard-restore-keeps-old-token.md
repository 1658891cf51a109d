# A repeated `restore --stalled-shards` kept a revoked token

**Found by** a model review of [the earlier fix](shard-restore-reverts-token-rotation.md).

**How it showed.** The survivor had missed only `rotate-token --finish`. The first run refused, and a plain second run succeeded with both tokens.

**Cause.** Only a run that found the metadata group stalled checked for a second token, and the first run had recreated it.

**Fix.** The file `unchecked-credentials` in the cluster directory exists from before the recreation until the check has passed.

**Test.** `repeated_shard_restore_refuses_a_node_that_missed_only_the_end_of_a_rotation` failed without the fix.

**Cost and limits.** A second run from another copy of the directory lacked the file, which [a later fix](repeated-shard-restore-keeps-token-from-other-copy.md) replaced.
