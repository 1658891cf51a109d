# A new leader ignored a webhook's `Retry-After`

**Found by:** a model tester of the gate.

**Symptom:** A target answered 429 with `Retry-After: 600`, and got the request again right after a leader change.

**Cause:** Only the dispatcher's memory had the delay.

**Fix:** The leader stores the time of the next attempt in a system item, which every check of the effect reads.

**Test:** `new_leader_waits_for_the_retry_after_that_its_predecessor_received` failed before the fix.

**Cost:** One log entry per such response. The delay is lost if the leader changes before that entry commits. A leader of
fd4c218 ignores the item, and does not delete it.
