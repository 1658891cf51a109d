# An expired action committed after a reboot with a slow wall clock

**Found by:** a model tester of the gate.

**Symptom:** A hub held an action that expired in an hour, was off for two days, and booted with the wall time of its
shutdown. The action committed.

**Cause:** Across a reboot the age was the wall clock's difference.

**Fix:** The store keeps a reading of the authority's clock for each of its last 16 boots, and a session asks for one if
that of its boot is missing or 6 hours old. The reading of the submission's boot bounds the time of submission. If that
boot has none, the last earlier reading does, through the wall clock's difference up to the submission.

**Test:** `action_expires_while_its_device_is_off_and_its_wall_clock_stands_still` in `crates/homestate/tests/actions`.
It failed before the fix.

**Cost:** A new local document, and one more round trip for the actions of an earlier boot. An action that precedes the
store's first reading still depends on the wall clock.
