# `pause-outbox` and `revoke-escrow` exited 0 while partitioned shards went on

**Found by** a model tester of the operator's commands.

**How it showed.** Two of six nodes were partitioned. Their shards sent a webhook and granted a share 15 s after both commands.

**Cause.** The command waited only for the nodes that it reached.

**Fix.** These commands, the rotations and an unforced `revoke-node` commit first, and succeed only once each shard's leader and quorum have the map. Otherwise they name the shards and exit 1. A rotation that is committed writes its files even then, so that it can be finished where it applies. The dispatcher checks the pause again after its start record commits.

**Test.** `commands_take_effect_and_fail_while_a_shard_is_partitioned` got exit 0 from the previous release's binary.

**Cost and limits.** The commands also exit 1 if the unreachable quorum is dead, because no node can tell that from a partition.
