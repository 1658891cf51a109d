# A lost write-off that was repeated in the next period was charged twice

**Found by** a model tester of recent fixes. It came with the [rebuild of past charges](late-report-drops-earlier-days-spend.md).

**Symptom.** A restore lost the write-off of 300 of a daily budget. It was repeated on the next day, and the budget became monthly. The late
report of the first write-off raised `spent` to 600.

**Cause.** The merged account took the write-off as past, while the ledger's `adjustment` kept the repetition.

**Fix.** `adjustment` follows the merged account, if both versions have the same grants and spends of that holder.

**Test.** `merge_charges_each_write_off_once` failed without the fix, and the script passes.

**Limits.** If the versions' periods overlap with different starts, or their accounts differ, the current period keeps its charge.
