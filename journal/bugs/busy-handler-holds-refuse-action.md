# An action that must not be held waited, unsent, for a busy handler

**Found by:** a model tester of clients. The fix that requests a permit only for an effect that can start had caused it.

**Symptom:** While a client had an unfinished effect, an action with `on_unavailable: refuse` was answered `held` although the gate never
had it, and its effect ran after a later outage. A waiting action with `hold` counted as sent, so only the gate could cancel it.

**Cause:** The submission assumed that a connected device with a handler sends the action next.

**Fix:** The submission counts the handler's free slots, less those of the actions that go first. Without one, `refuse` gives `unavailable`
and `hold` stays unsent. An accepted `refuse` action is sent even if its slot is taken meanwhile. `run_action` waits for a slot within
the 5 s that it waits for a connection. An explanation assumes a free slot.

**Test:** `an_action_without_capacity_is_refused_if_it_must_not_be_held_and_is_otherwise_unsent`. It failed before the fix.

**Cost:** Such an action is refused behind effects that take over 5 s, where fd4c218 queued its permit. `max_running` raises the limit.
