# A reported erasure missed a write that the cloud had compacted (the rest of K32)

**Found by** the model that fixed [the first part](reported-erasure-misses-writes-and-names.md).

**Symptom.** A restore lost an erasure, and only a damaged store reported it. An overwritten value returned from a device that was behind.

**Cause.** The record listed the last 256 actors and those with a write under the prefix, which compaction had dropped.

**Fix.** A record lists every actor that has written since the previous record of its log, and names that one as its base. So all records
together list each actor about once. The whole table in each record would have grown with the product of erasures and processes.

**Siblings.** An actor is still missed if the damage has destroyed the only copy of the base too, or beyond 65,536 actors between two erasures.

**Test.** `erased_value_does_not_return_after_its_compaction_and_hundreds_of_later_actors`, and the tests of `erasure/extents.rs`.

**Cost.** About 10 bytes on every replica, leaves included, for each process that wrote before the last erasure.
