# Removing a device satisfied `fresh_from`

**Found by:** a model tester of the gate.

**Symptom:** A booking waited for a phone with an unsynced rule. The phone's removal committed it, and later actions
that named the phone committed at once.

**Cause:** A removal dropped the device from every wait, and names were checked against removed devices too.

**Fix:** A removed device stays in an action's wait, and the gate refuses the action with `policy`. Names are checked
against the enrolled devices.

**Test:** `removal_does_not_satisfy_fresh_from` in `crates/homestate/tests/actions`. It failed before the fix.
`reported_action_does_not_wait_for_a_device_that_was_removed_meanwhile` expected the commit, and was changed to expect
the refusal.
