# `restore --stalled-shards` reinstated a revoked token

**Found by** a model tester of the operator's commands.

**How it showed.** The only surviving node had missed a rotation. After the restore every node accepted the revoked token and refused the current one.

**Cause.** The metadata group continued from the survivor's map, and nothing compared that with the cluster directory.

**Fix.** Before the recreated shards serve, the command repeats the directory's revocations of nodes and compares the tokens and the issuer. Either side may be the old one, so a difference stops it, and `--reset-credentials` installs the directory's. `rotate-token admin` keeps the replaced tokens, with which the command reaches such a survivor.

**Test.** `shard_restore_from_a_node_that_missed_rotations_keeps_no_revoked_credential`. It rotates the admin token too, and with the previous release's binary the restore did not start.

**Cost and limits.** A shard restore from a directory with an outdated `service.token` or `authority.json` is refused.
