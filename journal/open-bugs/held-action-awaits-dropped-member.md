# A held action keeps waiting for a member whom the owner has taken out of the policy's `fresh_from`

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/gate/held-action-awaits-dropped-member.py`.

- Rank: 2
- Regression: no

**Promise.** ACT-3 and ACT-9: the gate decides a held action "when the cause ends, whether or not the submitter is connected". It is the reverse of `gate/held-action-ignores-new-fresh-from`.

**Trigger.** No fault. The gate holds a cloud service action for Kim's offline tablet. The owner sets a policy without `fresh_from`. The action is still held with `fresh_from` 10 s later. By the code, it stays so until the tablet syncs, the action is resubmitted, or it expires.

**Cause.** `extend_waits` (contract/sync_wait.rs) only adds devices, so `Condition::Devices` sees no change.

**Repeats.** 3 of 3. The control, which submits after the policy change, passes.
