# The gate committed a dependent before its dependency's `writes_on_success`

**Found by:** a model tester of the gate.

**Symptom:** After reports with large writes, `paid` entered the log ahead of `booked`, as a conflict.

**Cause:** A full round postponed the writes, and `check_dependencies` accepted the outcome alone.

**Fix:** `has_completed` also needs the receipt of the writes. Dependencies and groups both use it.

**Siblings:** `dependent-precedes-success-writes`.

**Test:** `dependent_waits_for_success_writes_that_a_full_round_has_postponed`.
