# A new leader refused spends before the holders had reconnected

**Found by:** a model tester of the gate.

**Symptom:** For about 1 s after a planned leader change, spends that needed a connected device's share were refused as
`over_budget`.

**Cause:** The new authority had no sessions, and counted every holder as unreachable.

**Fix:** For 2 s from a shard's first command in a new term, a spend in a household that another epoch last wrote waits
for disconnected holders too.

**Test:** `new_leader_waits_for_a_holder_until_its_reconnect_timeout`. It uses the new setting, so it was not run before
the fix; its case with the timeout 0 shows the refusal.

**Cost:** In those 2 s, the refusal of a spend that needs an offline device's share is late by up to 2 s.
