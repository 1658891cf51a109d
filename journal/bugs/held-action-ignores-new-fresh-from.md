# A held action ignored a new `fresh_from` member

**Found by:** a model tester of the gate.

**Symptom:** It committed without a sync of a member that the policy had gained while it waited.

**Cause:** A wait's devices were fixed when it opened.

**Fix:** Setting the policy adds the devices of new members to the open waits.

**Test:** `held_action_also_waits_for_a_member_that_the_policy_gains` in `crates/homestate/tests/actions`. It failed
before the fix.
