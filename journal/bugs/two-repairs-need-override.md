# Two repairs without a loss needed an override

**Found by** the simulator, in seeds 101075 and 930002537.

**Symptom.** A hold listed a store under `incomplete_reports` whose two repairs had lost nothing.

**Cause.** A repair resets the store's sequence, so that it counts as restored. A second repair before the next sync took that for a rollback.
Conversely, the first repair's verdict hid a real rollback to a backup from that time.

**Fix.** A document keeps the true sequence until the sync, and each open compares it with the guard.

**Tests.** `two_repairs_without_a_loss_need_no_override` and `rollback_to_a_backup_from_after_a_repair_needs_an_override`. Both failed before the fix.
