# `backup/repair-returns-own-deleted-value`

Found by a model tester of recent fixes. Rank 2. **Regression** of 96be7935: 72a7d44c passes.

**Promise.** DEV-1: damage never changes an upload. REP-8: a delete supersedes its device's own version.

**Trigger and result.** A laptop puts an item, sets a `writers` policy, and deletes (or overwrites) the item offline. A restore loses the put and the policy, and a member
overwrites the put in the hold. The laptop repairs an unrelated page without loss, and reports. The value that it deleted is live again, flagged, on every replica.

**Cause (from the code).** `copy_replaced_values` (store/integrity/reported_rules.rs) takes a put in the former index for live although an unsent write supersedes it
(`Liveness::shadowed_versions`). The unsent write names the original, so the copy survives it.
