# `action cancel DEVICE:REQUEST_ID` succeeded and cancelled nothing

**Found by:** a model tester of clients. The fix that added such names had caused it.

**Symptom:** On the submitter the command exited 0, and the pending webhook was sent.

**Cause:** The store looked the name up literally among its entries, and only the status that it returned resolved it. A status, a wait
and a report also missed an action that only an entry or the guard had.

**Fix:** These four strip the device's own prefix first, unless the whole name is a request id.

**Tests:** `a_cancellation_by_the_qualified_name_applies_to_a_commit`, which failed before the fix, and the held case in
`an_action_without_capacity_is_refused_if_it_must_not_be_held_and_is_otherwise_unsent`.

**Cost:** None.
