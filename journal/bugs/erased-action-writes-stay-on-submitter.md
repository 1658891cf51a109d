# A late effect brought back an erased success write

**Found by** a model tester of the gate's fixes.

**Symptom.** An action was committed and unclaimed at an erasure. Its claim put the erased `writes_on_success` on every replica.

**Cause.** The erasure clears the stored writes, and the submitter preferred its own copy.

**Fix.** The submitter uses the stored writes if an erasure after the submission covers one of their keys.

**Open.** Its store keeps the action's `writes` and `writes_on_success` until the action ends, so the tester's script still fails
its search of the files. Removing them changes what a restore applies again, and was not tried.

**Test.** `late_effect_applies_no_success_write_that_was_erased_after_its_commit`.
