# A node of the lost cluster gave its map to the restored cluster

**Found by** a model tester of backups.

**How it showed.** An added node booted after the restore. All nodes took the old cluster id and archive, so webhooks and backups stopped.

**Cause.** `adopt_map` took any higher version from any node with a valid certificate.

**Fix.** The incarnation id of [old-disk-overrides-restored-cluster](old-disk-overrides-restored-cluster.md). `adopt_map` also takes only a successor within the same lineage, and a foreign node's claim that this node is revoked is ignored.

**Test.** In the consensus simulation, `added_node_of_the_lost_cluster_spreads_its_map_to_no_node`, which failed without the fix.
