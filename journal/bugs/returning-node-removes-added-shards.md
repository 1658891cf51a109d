# A returning node undid add-shards and add-node after a shard restore

**Found by** a model tester of open leads.

**How it showed.** The shard count fell back to 1, the added shards' households got 404, and their leaders removed the other voters.

**Cause.** That of [returning-node-reverts-settings](returning-node-reverts-settings.md), followed by that of [leader-without-map-removes-voters](leader-without-map-removes-voters.md).

**Fix.** Those two fixes. Also, shards that only the lost nodes knew would share their ids with shards added later. So an incarnation records its shard count, and a node of an earlier one with more shards is refused and keeps its data.

**Test.** In the consensus simulation, `changes_after_a_recreation_of_the_metadata_group_outlast_the_lost_nodes_maps`, which failed without the fix, and `node_with_shards_that_the_recreated_map_never_had_is_refused_and_keeps_them`, written after it.
