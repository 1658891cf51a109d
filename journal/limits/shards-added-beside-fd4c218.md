# Shards that are added while a node runs fd4c218

Both limits end with the upgrade, for the shards that are added after it.

**A voter that dies during the addition can stall the new shard.** A voter of fd4c218 creates its replica only once every other voter has
answered it, and no upgraded node can answer for the dead one. Of three voters one is left, which is no quorum. A metadata leader of
fd4c218 also records no addition, so its shards' voters cannot tell a first start from a lost disk, and wait in the same way. The shard
has no household yet, and starts when the node returns. Script: `operator/fd4c218-voter-awaits-dead-node`.

**An emptied voter of fd4c218 looks like one that missed the shard's start.** It registers nothing, and its disk has no id. After its
upgrade it has the map and no replica in both cases, so it creates one and recovers as an old disk does. That loses nothing unless a second
voter's disk is old or empty at the same time, which is [beyond any recovery](old-disks.md).
