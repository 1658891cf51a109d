# A gate's write ended a repair's wait for an offline device

**Found by** a model tester of the repair's fixes.

**Symptom.** The gate committed a held action of an offline phone. A repaired hub then uploaded a reference without the
document that only the phone had.

**Cause.** Any unseen write of a device ended the [wait](repair-breaks-causal-order.md), and the gate attributes an action's writes to its submitter.

**Fix.** The gate's actors do not count. Each is derived from its epoch, so the log also has that epoch's actor of system items.

**Test.** `write_of_the_gate_does_not_end_a_repairs_wait_for_its_submitter`. It failed before the fix.
