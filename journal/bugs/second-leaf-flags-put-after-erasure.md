# A second leaf's put was flagged by an erasure that it had seen

**Found by** a model tester of repairs.

**Symptom.** After a restore and an override, a put that had followed an erasure was in conflict with a delete.

**Cause.** The first leaf's merge had logged a copy of the record. The second leaf's versions had only the original.

**Fix.** A report has seen every version of each record whose key it has.

**Siblings.** The leaf's own confirmed put, and a log with the original beside a leaf with a copy.

**Test.** `another_leafs_copy_of_an_erasure_flags_no_put_that_has_followed_it`.
