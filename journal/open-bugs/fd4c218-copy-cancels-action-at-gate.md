# A copy under fd4c218 cancels an action that the gate holds

**Found by** a model tester of recent fixes. It is a regression of [a fix](../bugs/fd4c218-copy-commits-refused-action.md).

**Symptom.** A store is copied while an action with `on_unavailable: refuse` is unsent. The original sends it, and the gate holds it for
`fresh_from`. fd4c218 synchronizes the copy, and the action is refused as `cancelled`.

**Cause.** The stored phase is `Cancelling`, and fd4c218 sends the cancellation without asking whether the gate has the action.

**No fix was attempted.** The earlier fix stays, because its bug was worse: the copy ran an action that the original had refused.
