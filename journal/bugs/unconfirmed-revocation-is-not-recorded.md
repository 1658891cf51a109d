# A revoked node was sent the new admin token

**Found by** a model tester of the operator's tools.

**How it showed.** `revoke-node` beside a stalled shard took effect and exited 1. After `rotate-token admin`, commands still called that node.

**Cause.** The command returned before it wrote `cluster.toml`, and the rotations did not drop revoked nodes either.

**Fix.** `revoke-node` refreshes the node list whatever its result. A rotation of a token or the issuer first drops the revoked nodes.

**Test.** `rotation_drops_the_nodes_that_another_copy_of_the_directory_has_revoked` failed before the fix.
`directory_drops_a_node_whose_revocation_is_unconfirmed` covers the command itself.

**Cost.** One more request in `replace-device-issuer` and in a failed `revoke-node`.
