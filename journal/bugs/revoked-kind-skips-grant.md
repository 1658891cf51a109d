# A webhook ran without its grant after its kind left the policy

**Found by:** a model tester of the gate.

**Symptom:** An owner deleted a grant and removed its kind from the policy. The pending webhook was sent.

**Cause:** `recheck_commit` took the default terms for an unlisted kind.

**Fix:** The gate and the recheck share `take_kind_policy`, which refuses an unlisted kind.

**Test:** `webhook_of_a_kind_that_left_the_policy_is_not_sent`, `permit_of_a_kind_that_left_the_policy_is_not_renewed`
in `crates/homestate/tests/actions`. Each failed before the fix.
