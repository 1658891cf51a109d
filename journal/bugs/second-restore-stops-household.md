# A leaf's report after a second restore stopped the household

**Found by** a model tester of leaves' reports, before the release.

**Symptom.** Each round failed on an assertion, also after a restart.

**Cause.** The leaf had an erasure's record beside its copy. The merge copied the record again, so one batch had the copy's version twice.

**Fix.** `select_writes` notes each copy that it selects, and selects none twice, in either order.

**Test.** `leaf_reports_the_record_of_an_erasure_beside_its_copy`.
