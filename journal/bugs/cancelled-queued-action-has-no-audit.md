# An action that was cancelled while queued had no audit

**Found by:** a model tester of the gate.

**Symptom:** Its submitter's audit lacked the payload and the reads.

**Cause:** The gate had received only the cancellation, and wrote a record without a trail.

**Fix:** The submitter adds the trail when its replica shows the refusal, without any erased read.

**Siblings:** The policy's terms stay unknown, as for a decision that a restore has lost.

**Test:** `audit_of_an_action_that_is_cancelled_behind_an_upload_has_its_reads_and_payload`.
