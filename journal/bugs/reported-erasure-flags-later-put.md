# A reported erasure put a leaf's later value in conflict

**Found by** a model tester of leaves' reports, before the release.

**Symptom.** After a restore, a put that had seen an erasure was in conflict with a delete.

**Cause.** A leaf's report lowers each read position to the fork, so the put seemed not to have seen the erasure. A full replica's late report did not take
the copies of the put and of the erasure for the writes that its log had checked.

**Fix.** An erasure flags no write of a leaf's report if the lost log had both. A copy counts as checked if its original is.

**Remains.** A full replica that has the erasure but not the put, and reports after an override and the leaf, probably still flags the put. That was not run.

**Test.** `put_that_has_followed_a_reported_erasure_is_no_conflict`.
