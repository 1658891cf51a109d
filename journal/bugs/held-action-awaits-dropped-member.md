# A held action awaited a member that the policy had dropped

**Found by:** a model tester of the gate's fixes.

**Symptom:** An action stayed held for an offline tablet after the owner had taken its member out of `fresh_from`.

**Cause:** Setting the policy only added devices to the open waits.

**Fix:** It also removes the devices of dropped members, except those in the action's own `fresh_from`.

**Test:** `held_action_stops_waiting_for_a_member_that_the_policy_drops_unless_it_names_the_device` failed before the
fix.
