# A webhook was never sent after one failed read of the outbox

**Found by:** a model tester of earlier leads.

**Symptom:** A new leader's copy had a flipped bit, which was repaired at once. The pending webhook was never sent.

**Cause:** The sweep only logged the error.

**Fix:** A failed read starts the listing task, which retries while the node leads.

**Test:** `failed_read_of_the_outbox_is_repeated` in `crates/homestate-server/src/outbox/tests.rs`. It failed before the
fix.
