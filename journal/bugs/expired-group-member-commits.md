# A group's later action committed after its expiry

**Found by:** a model tester of the gate.

**Symptom:** After a stall of 8 s on the link, a group committed whose second action had `expires_in_s: 2`.

**Cause:** Only the first action's expiry decided whether the request is dated by the authority's clock.

**Fix:** The shortest expiry of the group decides it.

**Siblings:** `group-expiry-blames-wrong-action`.

**Test:** `time_on_the_link_counts_against_the_expiry_of_each_action_of_a_group`. The simulator has it with `--contracts`.

**Cost:** Such a group waits one round trip for the clock, as a single action does.
