# A disk from before a restore was accepted if its node had missed the upgrade

**Found by** a model review of the fix for [old-disk-overrides-restored-cluster](old-disk-overrides-restored-cluster.md).

**How it showed.** In the consensus simulation, a member with an older map and no cluster id joined, and led a shard. So did a process of Raft protocol 2, whatever its map.

**Cause.** Such a disk was taken for a lagging one, and a peer of protocol 2 sends no identity.

**Fix.** A restore under version 2 draws a cluster id. A cluster that had one at its upgrade now refuses every disk without it, also before its lineage is stored. A peer of protocol 2 is asked for its map once in each boot, and its packets count only if that map is not foreign.

**Test.** `member_that_missed_the_upgrade_is_refused_without_the_cluster_id` and `disk_without_the_cluster_id_is_refused_before_the_lineage_is_stored` failed without the fix.

**Cost and limits.** A member that was down from before the cluster's first backup until the upgrade is refused too, and must be emptied. One more round trip when a peer of protocol 2 starts. Nodes of the earlier releases check nothing themselves, and version 1 stored no id at a restore.
