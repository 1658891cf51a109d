# After a restore, a model's forbidden writes stayed unflagged

**Found by** a model tester of the fixes.

**Symptom.** The model's rule and grant reached the restored cloud before the lost policy, and the grant ran a payment.

**Cause.** The recheck of a reported policy ignored the declared rights.

**Fix.** It follows the declarations, as the ingestion does.

**Test.** `write_that_only_a_model_may_not_make_is_flagged` failed before the fix.
