# A leader whose map lacked its shard removed both other voters

**Found by** the simulator, as seed 74303175; a model tester traced it and showed it on real processes.

**How it showed.** After `add-shards`, a node with an empty disk became the only voter of four shards. The others deleted their copies.

**Cause.** The layout has no targets for an unknown shard, so every other voter counted as surplus. The node installed snapshots and received leadership without a map, and sent every map request to one peer that could not hear it.

**Fix.** A leader changes no membership while its map lacks the shard or a peer has a later one. Leadership returns only to a node with the same map. A node installs no snapshot of a shard that its map lacks. Map requests go to each peer in turn.

**Test.** In the consensus simulation, `node_whose_map_lacks_a_shard_removes_none_of_its_voters` is the directed test of the seed's cause; without the fix four shards had no other copy. `leader_with_an_older_map_does_not_move_its_shard_back_to_a_drained_node` failed too, which confirmed that suspicion.

**Cost and limits.** A rebuild waits for the map.
