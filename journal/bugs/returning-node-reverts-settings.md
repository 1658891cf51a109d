# A returning node undid the settings made after a shard restore

**Found by** a model tester of open leads.

**How it showed.** After `restore --stalled-shards`, the lost nodes returned and undid `pause-outbox` and `revoke-escrow`. A paused webhook was sent.

**Cause.** The recreated metadata group continued from the survivor's map version, which was below the lost nodes'.

**Fix.** The recreation's first entry is a map with a further incarnation, whose version is the next multiple of 2^32. A node of an earlier incarnation exchanges nothing but maps until it has that one, and its metadata replica then takes no further part. Two recreations that missed each other refuse each other.

Data shards had the same weakness: a recreation without a replica took its term and membership version from the wall clock, which an earlier recreation could exceed. Leaders report such counters to the map, and a recreation starts above them.

**Test.** In the consensus simulation, `changes_after_a_recreation_of_the_metadata_group_outlast_the_lost_nodes_maps` and `shard_recreated_without_a_replica_outranks_its_earlier_recreations_whatever_the_clocks`. Both failed without the fix.

**Cost and limits.** Settings that only the lost nodes had stay lost when they return. If the metadata group loses a report of counters, the clocks are still the only bound for that shard.
