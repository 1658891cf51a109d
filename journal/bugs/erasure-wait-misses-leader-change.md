# The service's wait for an erasure blocked after a leader change

**Found by** a model tester of plain use.

**Symptom.** 503 after the whole timeout.

**Cause.** The former leader kept polling.

**Fix.** It answers 503 at once, and the client's node continues at the next leader. The timeout counts from the request's arrival.

**Siblings.** A device's wait reconnects by itself.

**Test.** `leader_change_during_a_wait_repeats_no_erasure_and_ends_no_wait`.
