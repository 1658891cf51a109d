# A leaf's report duplicated the kept value of a forbidden write

**Found by** a model tester of restores, before the release. Commit 8bffc86b caused it.

**Symptom.** After a restore without the archive, an item had the value that the cloud keeps beside a forbidden write twice.

**Cause.** The merge flagged the leaf's write again, and also copied the cloud's former marker from the report.

**Fix.** That commit was [undone](leaf-report-revives-erased-value.md). [Its replacement](leaf-drops-received-writes.md) treats a copy and its original as one write.

**Test.** `leaf_returns_the_value_beside_a_forbidden_write_once`.
