# Peers that restarted forgot a reissued node's generation

**Found by** a model review of the fix for [moved-node-old-process-split-brain](moved-node-old-process-split-brain.md).

**How it showed.** In the consensus simulation, all nodes lost power after the new host had been heard and before its generation was committed. The former host was then accepted.

**Cause.** Until the commit, the generation was only in the peers' memory.

**Fix.** A peer stores it with its copy of the map, in a record that it removes again when it loads the map. It answers the node's recovery only once that is durable.

**Test.** `peers_remember_a_generation_that_is_not_committed_across_their_restart` failed without the fix.

**Cost.** One WAL write on each peer for each reissue. The WAL's format is unchanged.
