# An action's own write made its absent read stale

**Found by:** a model tester of the gate.

**Symptom:** An action read an absent key that another device then put and deleted. It committed with its write, and its
webhook ended `not_run`.

**Cause:** Beside the action's own write, `is_item_current` rejected the unseen tombstone that the gate had accepted.

**Fix:** An absent read ignores tombstones in both cases.

**Test:** `own_write_beside_an_unseen_tombstone_does_not_make_an_absent_read_stale` in `crates/homestate/tests/actions`.
It failed before the fix.
