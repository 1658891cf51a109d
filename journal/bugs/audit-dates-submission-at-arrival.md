# An audit dated a queued action at its arrival

**Found by:** a model tester of the gate.

**Symptom:** `submitted_at_ms` was late by the whole offline period if the action expired within a day.

**Cause:** `age_ms: i64::MAX` meant both "refuse this" and "the time is in `not_before_ms`".

**Fix:** `Attempt::submitted_at_ms` states the time, and one function computes it for the expiry and the audit.

**Siblings:** An action that is sent after a reboot takes the same path. One that is sent only to be refused now has its true
time too.

**Test:** `audit_has_the_time_of_the_submission_of_an_action_that_was_queued`.

**Cost:** A change of the sync protocol.
