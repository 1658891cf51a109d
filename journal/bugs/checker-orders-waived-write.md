# The checker required a commit to have seen a write that an override had waived

**Found by** the simulator, in seed 1469049, traced on 74af8de8. The product was right.

**Symptom.** P3: the gate's commits have no serial order.

**Cause.** A restore lost a commit. Its record returned, and its write did not. The next hold was overridden without the only store
that had the write, and two more restores found that store inactive. The cloud service then committed on a read that lacked the write.
[An override waives that](../../docs/guarantees.md#what-is-not-promised), and the check of single commits agreed. The search for a serial
order exempted only the commits whose decisions were missing.

**Fix.** The search lets a commit miss a write only if the gate applied that write again, a report was waived between the two commits,
and the gate need not have had the write by the rule of the other check.

**Test.** `commit_may_miss_a_reapplied_write_only_while_a_waived_store_alone_has_it` failed without the fix. It also requires the finding
in three similar histories.

**Cost.** None.

**Failed attempt.** Accepting either version of the write in the search had no effect.
