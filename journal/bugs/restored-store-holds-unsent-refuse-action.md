# A store that could not refuse an unsent action sent it late

**Found by** a model tester of the gate, for a restored store. A model developer found the other cases in the same code.

**Symptom.** A restored store in its first download saved an action with `on_unavailable: refuse`. The link stalled, and a sync after a
restart committed it. So did a store whose guard had no room for the refusal.

**Cause.** A store that must not record a refusal released the action at its send deadline.

**Fix.** A restored store saves no such action: the call waits up to 5 s for the sync, and then returns the documented error, as
`action explain` now does. With a full guard, or before a due report of a restore hold, an overdue action is withdrawn and cancelled
through the gate.

**Tests.** `restored_store_saves_no_action_that_must_not_be_held_until_its_download_ends` and
`overdue_action_is_cancelled_if_the_guard_has_no_room_for_its_refusal` failed before.

**Cost.** A restored store commits no such action during a long first download. A withdrawn action is `cancelling` until the next sync.
