# A restore ignored the disk reserve

**Found by** a model tester of the operator's tools.

**Symptom.** `cluster restore --household` took every replica's disk to 0 bytes, never ended, and stalled other shards.

**Cause.** A restore proposed its entries without consulting `DiskReserve`.

**Fix.** Each entry of every restore first claims its bytes and inodes (`DiskReserve::claim_for_restore`). A household gets the allowance of a put and the
inode limit of a creation. A shard continues down to half of each reserve, because it serves nothing meanwhile. A claim waits up to 10 s for checkpoints, and then
the step fails with status 507. A failed restore of a household empties its hidden log.

**Siblings.** Restores of a cluster, drills and restores of stalled shards use the same function. As for a creation, only the leader's inodes are counted.

**Test.** `restore_fails_on_short_disks_and_succeeds_once_they_have_space`, `restore_of_a_shard_takes_more_of_the_reserves_than_that_of_a_household`.

**Cost.** A stalled shard whose survivor is below half of its reserve, and must load a household from the archive, stays closed until the operator makes room.
