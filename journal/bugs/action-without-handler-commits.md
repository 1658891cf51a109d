# The gate committed an action that was sent only to be refused

**Found by:** a model tester of the gate.

**Symptom:** After an owner raised a kind's expiry, a `sync` with no handler committed a held action, whose effect
became `not_run`.

**Cause:** The device took the action for expired and sent an ordinary submission, which also claimed the permit.

**Fix:** That request has the maximum age and names no process. The gate refuses it as `expired`. An action that the
gate already holds keeps its expiry, and its permit stays unclaimed.

**Test:** `expired_action_without_a_handler_is_refused_although_the_policy_has_raised_the_expiry` failed before the fix.
