# A group's expiry was blamed on its first action

**Found by:** a model tester's record of clients' requests.

**Symptom:** Without a handler, an action with 7 days left was `expired`, and the expired one `group_failed`.

**Cause:** The device sent the sentinel `age_ms: i64::MAX`, which the gate applied to every action.

**Fix:** `Attempt::is_expired` replaces the sentinel. It applies only to the action that leads the request, which is an
expired one.

**Siblings:** The sentinel had a second meaning: `audit-dates-submission-at-arrival`.

**Test:** `group_that_expires_without_a_handler_blames_the_expired_action`.

**Cost:** A change of the sync protocol.
