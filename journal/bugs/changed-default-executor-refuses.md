# A held action that named no executor was refused after the policy changed its kind's executor

**Found by:** a model tester of the fix of `outdated-default-executor-refuses`.

**Symptom:** The executor changed from `device` to `cloud`. An outdated device ran `action submit --offline` and `sync`,
and the gate refused with `policy`.

**Cause:** The store recorded that the caller named no executor only if the default was `none`. An action with no handler
was never sent, so it never learned of the change.

**Fix:** A separate local document records it for every default. An unsent action with no handler follows the replica's policy.

**Test:** `default_executor_follows_each_change_of_the_policy_across_restarts` failed before the fix.

**Cost:** One more row in the transaction that stores such an action.
