# A backup during a hold dropped a rule that a forbidden write had replaced

**Found by.** A model tester of the fix for [restore-bypasses-writers](restore-bypasses-writers.md), on real processes.

**Symptom.** A member's forbidden writes reached a held cloud, which was backed up and restored again before the owner
reported the policy. The owner's values were gone.

**Cause.** The hold stopped the node's compaction, but a backup still listed only live writes.

**Fix.** The backup of a held household is a full one, and also lists the writes that the hold's writes supersede
(`restore/history.rs`). The format is unchanged. The report alone would not do, because it lacks the values from before
the fork.

**Test.** `backup_during_the_hold_has_the_value_that_a_forbidden_write_replaced`, which failed without the fix.

**Cost.** Each backup of a held household that has changed uploads all of it, and scans its log under the household's
lock.
