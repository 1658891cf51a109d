# A late report brought back a value whose copy was erased

**Found by** a model tester of restores, before the release. Commit 8bffc86b caused it.

**Symptom.** After an override a leaf reported a value of the cloud service, which became a copy. The copy was erased or overwritten, and a
full replica then reported the original, which returned.

**Cause.** Nothing retired an original whose copy had been superseded.

**Fix.** [A leaf no longer reports the cloud's values](leaf-report-revives-erased-value.md). That page has the siblings and the cost.

**Test.** None of its own: a leaf's report no longer creates such a copy.
