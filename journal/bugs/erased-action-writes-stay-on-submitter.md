# A late effect brought back an erased success write

**Found by** a model tester of the gate's fixes.

**Symptom.** An action was committed and unclaimed at an erasure. Its claim put the erased `writes_on_success` on every replica.

**Cause.** The erasure clears the stored writes, and the submitter preferred its own copy.

**Fix.** The submitter uses the stored writes if an erasure after the submission covers one of their keys. When a store applies an
erasure, it also drops the covered `writes` and `writes_on_success` from its entries of earlier gated commits.

**Open.** No test restores the cloud after such an entry has lost its writes.

**Test.** `late_effect_applies_no_success_write_that_was_erased_after_its_commit` and `claim_does_not_bring_back_an_erased_success_write`.
