# A held action committed when its `fresh_from` member was replaced by one without a device

**Found by:** a model tester of the gate's fixes.

**Symptom:** An action held for `fresh_from: ["kim"]` committed when the owner set `["lee"]`, who had no device.

**Cause:** The fix of held-action-awaits-dropped-member emptied the wait, and only a new wait checked that each member
has a device.

**Fix:** An open wait has that check too, and the policy change makes the action due, so the gate refuses it with
`policy`. An added member whose devices are all removed puts them in the wait, which also refuses the action.

**Test:** `held_action_is_refused_when_the_policy_gains_a_member_without_a_device` failed before the fix (committed).
Its sync of kim's device was then taken out, so that it requires an immediate refusal.
`held_action_is_refused_when_the_policy_gains_a_member_with_only_removed_devices` was written after the fix.
