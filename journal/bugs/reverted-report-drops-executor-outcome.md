# The revert of a removed owner's report dropped the executor's outcome

**Found by** a model developer, as a lead from the code.

**Symptom.** A peer delivered a removed owner's `succeeded` while the effect ran. The effect then stayed pending until its store restarted,
and neither its `failed` nor its `charged` reached the ledger.

**Cause.** The executor's result was merged into the report's version, or changed nothing. The audit of pending effects skipped those of
the current process.

**Fix.** Beside another device's report that has no position, the result is written as a concurrent version. The audit ends each pending effect
of its holder that has no entry.

**Test.** `outcome_of_the_executor_outlives_the_report_of_a_removed_owner` and the two tests after it failed without the fix.

**Cost.** An executor that contradicts such a report gives the action the reason `conflict`.
