# An empty disk adopted the map of a superseded node

**Found by** a model review of the fix for [old-disk-overrides-restored-cluster](old-disk-overrides-restored-cluster.md).

**How it showed.** In the consensus simulation, an empty disk that reached only a node of the lost cluster took its map, and so became foreign too.

**Cause.** A node withheld its map only after it had heard a foreign member.

**Fix.** A node that knows no leader also withholds it from an empty disk until it has heard all its peers.

**Test.** `empty_disk_takes_no_map_from_a_superseded_node_that_it_hears_first` failed without the fix.

**Cost.** Beside a dead node, an empty disk gets its map only once some group has a leader.
