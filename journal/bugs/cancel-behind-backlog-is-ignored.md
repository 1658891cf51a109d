# An action that was cancelled behind an upload committed

**Found by** a model tester of the gate.

**Symptom.** A phone with 8 MB to upload cancelled a held action of which no byte had left. After the upload the gate committed it, and
its webhook ran.

**Cause.** The session built the submission when it queued it. The cancellation waited for that submission's reply.

**Fix.** Each step replaces the queued request of a cancelled action by its cancellation. That covers a lookup and a claim of a permit too.

**Test.** `action_that_is_cancelled_behind_an_upload_does_not_commit`, which failed without the fix.

**Cost.** None. The action is `cancelling` until the upload ends, because it is durably recorded as sent when it is queued.
