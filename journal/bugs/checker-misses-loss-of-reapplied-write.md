# The simulator missed the reported loss of a write that the gate applied again

**Found by** seed 201885 with `--kinds device-damage restore-cycle`, traced on c8e306d6. It is no bug of the product.

**Symptom.** A P2: a repaired store lacked an action's write that it had once downloaded.

**Cause.** A restore lost the commit, and damage destroyed the only copy of its write, which the repair listed. When the hold ended, the gate
applied the write again under a new version, and every final state had it. The history named the write only by that version.

**Fix.** A repair's report of an earlier version counts for the last one, if the final log has that. It excuses no final state.

**Test.** `repair_may_lose_the_first_version_of_a_reapplied_write`, which failed without the fix.

**Cost.** None.
