# A node that was cut off accepted a revoked admin token

**Found by** the model that fixed [the same bug for the other requests](returning-node-accepts-old-token.md).

**How it showed.** After `rotate-token admin --finish`, a partitioned node answered its status, its `/node/` requests and the listing of backups to the old token. That includes `recreate-group`, which can roll a shard back.

**Cause.** These requests repair a cluster without a quorum, so they used the node's own map.

**Fix.** They now need a map that a leader confirms, or a signature by the key in `authority.json`. That key is never replaced, so no stale map is wrong about it, and it is never sent. The signature covers the path and a single-use nonce, so a node that saw a request cannot repeat it. Only `test-controls`, on a node that enables it, still takes the token alone, because it ends the partitions that it injects.

**Tests.** `node_that_missed_a_rotation_serves_no_request_with_the_old_admin_token` and `node_without_a_quorum_reports_its_status_only_to_a_directory_with_the_authority` failed without the fix.

**Cost.** One more round trip for these requests. While a node reaches no leader, it answers 503 to `curl` and to a directory without `authority.json`. See [the limit](../limits/authority-holder-with-old-token.md).

**Rejected designs.** Asking a majority of nodes without a leader fails if one of them has lost its disk. A lease on the token would make `--finish` wait beside each dead node, and would still lock the operator out after the lease.
