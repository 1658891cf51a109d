# A short retry window lost a `Retry-After` at any leader change (K15, K152)

**Found by** a model tester of the gate.

**Symptom.** With a retry window below 30 s, the successor repeated a webhook before its predecessor had forwarded the delay.

**Cause.** It skipped its wait of 4 s there, to leave time for the retry.

**Fix.** It always waits, for at most half of the window.

**Test.** `new_leader_waits_for_a_retry_after_that_its_predecessor_has_yet_to_store` failed with a window of 20 s.

**Cost.** Such a retry is up to 4 s later.

**Not fixed.** The script's node stays cut off with the only copy of the delay. [No wait is right](../limits/unstored-retry-after.md) for that.
