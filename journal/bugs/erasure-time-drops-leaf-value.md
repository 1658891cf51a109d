# An earlier erasure dropped a leaf's only copy of a later put

**Found by** a model tester of leaves' reports, before the release.

**Symptom.** After a restore, a put that had followed an erasure in the log was lost, if its author's clock was slow or it was saved offline.

**Cause.** The merge compared the put's timestamp with that of every erasure.

**Fix.** It does so only for an erasure that the leaf has not applied. The leaf's live writes have followed the others.

**Siblings.** The erasure is in the backup, or another leaf has returned it as a copy.

**Test.** `leaf_returns_a_put_that_it_has_beside_an_erasure_whatever_its_timestamp`.
