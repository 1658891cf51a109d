# A removed device's webhook was still retried

**Found by:** a model tester of the gate.

**Symptom:** A target answered 503, the owner removed the submitter, and a later attempt succeeded.

**Cause:** The removal ended only effects with no start record, and the recheck ignored removals.

**Fix:** `recheck_commit` fails for a removed submitter, so the effect ends as `unknown`.

**Test:** `removal_of_the_submitter_stops_the_retries_of_its_webhook` in `crates/homestate/tests/actions`. It failed
before the fix.
