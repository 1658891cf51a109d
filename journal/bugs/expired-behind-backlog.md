# An expired action committed after waiting behind an upload

**Found by:** a model tester of the gate.

**Symptom:** An action that expired in 8 s committed and sent its webhook after an upload of 30 s.

**Cause:** The device fixed the action's age when it queued the request, and the gate took that age to end at the
arrival.

**Fix:** The session adds the time in its queue, and the authority adds the time since `Hello` to the requests that
`Hello` announced. An action that expires within a day first reads the authority's clock and states its time of
submission by it, so a later delay counts too. No message changed.

**Test:** `delay_of_any_message_counts_against_the_expiry`, `action_of_a_connected_device_expires_on_the_link`,
`upload_counts_against_an_expiry_that_only_the_gate_knows`, `time_before_a_reboot_and_time_on_the_link_add_up` in
`crates/homestate/tests/actions`. Each failed before the fix.

**Failed attempt:** Dating the reading at its receipt expired actions up to about 120 ms early, in 4 of the simulator's
200 fixed seeds. It is dated at its request, and repeated if its round trip was unusually long.

**Cost:** An action that expires within a day takes one more round trip, or two behind a backlog. Its expiry may be late
by the reading's uplink delay.
