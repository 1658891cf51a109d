# Initial nodes with empty disks created a grown cluster's shards again

**Found by** a model tester of the operator's tools.

**How it showed.** The three initial hosts of six returned together with empty disks. The cluster became healthy with empty shards, or the
three formed a second cluster.

**Cause.** The initial map lacks the added nodes, whose next connection attempt can be 3.5 s away. The empty nodes created every group at
once, and kept those when they adopted the real map.

**Fix.** An empty disk waits for 12 peer timeouts, and then creates only the metadata group. The shards follow that group's first map, whose
lineage the other cluster refuses. A node that gets a map with added nodes first drops its metadata replica.

**Test.** `empty_initial_nodes_create_no_shard_that_added_nodes_know` failed before the fix.

**Cost.** A new or emptied cluster starts about 5 s later. `cluster up` knows a node's first start, and does not wait.

**Limit.** Nodes that stay cut off still form a second cluster.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
