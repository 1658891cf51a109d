# A node that missed a rotation accepted the old tokens

**Found by** a model tester of the operator's commands.

**How it showed.** A node was partitioned during `rotate-token`. When it returned, it stored a put with the old service token, and the old admin token put itself back on every node.

**Cause.** The receiving node checked the token once, against its own map. The request then waited for a leader, which trusted that node.

**The control's failure.** The script's control partitions the node only after the rotation, and still failed in 1 of 16 runs of the previous release. The nodes' logs of another failure show why. After the previous round's partition, the link between nodes 1 and 3 had not recovered, while node 2 reached both and the status was healthy. Node 1 handled the last `--finish`, counted node 3 as down and did not wait for it, and the next partition followed at once. Pausing node 3 during that command gave the same failure at the first attempt, and passes with the fix.

**Fix.** A new leader serves only once it has the map of the quorum that acknowledged its term, and a rotation is confirmed only when each shard's leader and quorum have it. The token is checked again before the handler, after the body has arrived. For a service request that check runs at the leader. An admin request first confirms the node's map with a barrier of any shard, or with the metadata group if it changes the cluster.

**Test.** `leader_refuses_a_revoked_token_that_another_node_has_accepted` and `request_whose_body_follows_the_rotation_does_not_reinstate_its_token` both got 200 from the previous release's binary. `new_leader_serves_only_with_the_map_of_its_quorum` covers the election in the consensus simulation; it was run only with the fix.

**Cost and limits.** An admin request takes one more round trip, and an election waits for a map if its winner is behind. The requests that repair a cluster without a quorum have [a fix of their own](cut-off-node-accepts-revoked-admin-token.md). A barrier before each service request was considered and is not needed, because each already passes through its leader's quorum.
