# An overturned `failed` left the `writes_on_success` unapplied

**Found by:** a model tester of the gate.

**Symptom:** An offline report of `succeeded` won against a report of `failed`, and the writes were lost.

**Cause:** They were deleted at the first known outcome.

**Fix:** They stay while `Commit::may_yet_succeed`: until the success, or a failure that the executor or the gate has
recorded.

**Siblings:** A reported `not_run`, and an executor's late `succeeded`.

**Test:** `success_that_overturns_a_reported_failure_applies_the_writes`.

**Cost:** After a reported failure they stay in the log for good, since an offline report has no deadline.
