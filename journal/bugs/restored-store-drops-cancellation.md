# A restored store dropped the cancellation of a commit that only its guard listed

**Found by:** a model tester of the core. The fix that guards the gate's commits had caused it.

**Symptom:** `action cancel` exited 0 and stored nothing, and the webhook was sent.

**Cause:** The store found neither an entry nor a record, and returned the status from the guard.

**Fix:** The store saves the request id in the document `lost_cancellations`, answers `not_cancelled`, and cancels when a sync delivers the record.
A first attempt returned an error. The simulator refused that in 2 of 1,500 seeds, and it left an offline user with no way to cancel.

**Test:** `cancellation_reaches_the_cloud_with_the_next_sync`. It failed before the fix.

**Cost:** One read of a document per step.
