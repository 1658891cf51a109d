# A connected daemon never repeated an action after a transient error

**Found by:** a model tester of the gate.

**Symptom:** An action that got a quota error stayed held after the quota was raised, until the next session.

**Cause:** Every error set `Wait::NextSession`.

**Fix:** Any error but `InvalidInput` is retried after 1 s, doubling up to 60 s. A sync does not wait for the retry.

**Test:** `open_session_resends_an_action_after_a_quota_error` failed before the fix.
