# On a short disk, one erasure failed every backup of its shard

**Found by** a model tester of the operator's tools.

**Symptom.** `backup`, `move-archive` and `restore --stalled-shards` failed until space was freed, and `backup` named no cause.

**Cause.** A backup first compacted the erased writes out of the leader's files, which needs twice a file's size.

**Fix.** A backup writes nothing to the leader's disk. A full upload of a household with an erasure omits the writes that a compaction would drop.
`backup` prints why a shard has failed.

**Siblings.** The filter applies to every later full upload too, because the replica may stay uncompacted.

**Test.** `a_backup_omits_erased_values_that_the_replica_has_no_space_to_compact`.

**Cost.** Such an upload lists the live positions twice.
