# Steady writes kept a leaf's catch-up from ending

**Found by** a model tester of sync and scopes.

**Symptom.** A new leaf got nothing for 30 s.

**Cause.** Each chunk waits for the archive, and by then the head had moved, so another chunk followed instead of the end.

**Fix.** A leaf's catch-up pins its end once it has passed the compaction horizon.

**Siblings.** First syncs, reloads and the catch-up after an erasure. Each chunk of the compacted part still waits for the archive once.

**Test.** `a_catch_up_from_the_cloud_ends_although_the_head_is_never_archived`.
