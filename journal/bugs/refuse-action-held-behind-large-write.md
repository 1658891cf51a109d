# An action with `on_unavailable: refuse` was held behind one large transaction

**Found by** a model tester of [an earlier fix](refuse-action-held-behind-backlog.md).

**Symptom.** During the upload of one transaction of 7 MB the action was `held`, and it committed afterwards.

**Cause.** A batch counted as sent as soon as it was built.

**Fix.** An upload also counts as waiting while more than 128 KiB of it are unacknowledged.

**Test.** `action_that_must_not_be_held_is_refused_behind_one_large_batch`, which failed without the fix.

**Cost.** On a fast link too, unless it has [just carried as much](steady-upload-refuses-actions.md), such an action waits for that acknowledgement, or is refused if its call may not wait.
