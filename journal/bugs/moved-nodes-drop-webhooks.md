# `reissue-node` wrote a configuration without the webhook targets

**Found by** a model tester of the operator's commands.

**How it showed.** After two of three nodes had moved, every cloud effect ended as `not_run`.

**Cause.** The command kept the cluster directory's old `node.toml`, although the targets are edited on the hosts.

**Fix.** It always takes the targets and the public addresses from the cluster. A local target that agrees keeps its own paths and timeout.

**Test.** `reissued_node_gets_the_targets_that_its_local_configuration_lacks` failed with the previous release's binary.

**Cost and limits.** None.
