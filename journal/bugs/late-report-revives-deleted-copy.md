# A late report brought back a value whose copy was erased

**Found by** a model tester of restores, before the release. Commit 8bffc86b caused it.

**Symptom.** After an override a leaf reported a value of the cloud service, which became a copy. The copy was erased or overwritten, and a
full replica then reported the original, which returned.

**Cause.** Nothing retired an original whose copy had been superseded.

**Fix.** That commit was [undone](leaf-report-revives-erased-value.md). [Its replacement](leaf-drops-received-writes.md) treats a copy and its original as one write.

**Test.** `late_original_shares_the_state_of_its_copy`.
