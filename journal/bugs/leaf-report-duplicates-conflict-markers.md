# A leaf's report duplicated the kept value of a forbidden write

**Found by** a model tester of restores, before the release. Commit 8bffc86b caused it.

**Symptom.** After a restore without the archive, an item had the value that the cloud keeps beside a forbidden write twice.

**Cause.** The merge flagged the leaf's write again, and also copied the cloud's former marker from the report.

**Fix.** [A leaf no longer reports the cloud's values](leaf-report-revives-erased-value.md). That page has the siblings and the cost.

**Test.** None of its own: a leaf's report no longer has the marker.
