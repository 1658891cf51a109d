# A merge of ledgers dropped one of two write-offs

**Found by** a model tester of recent fixes.

**Symptom.** A restore lost the write-off of a share of 300, and another share of 300 was written off in the same period. After the late
report of the first, `spent` was 300, so 1,200 of 1,000 were spent.

**Cause.** `Ledger::merge` freed both shares, but charged only the larger of the two versions' `adjustment` totals.

**Fix.** `adjustment` follows the write-off of each merged account.

**Test.** `merge_charges_each_write_off_once` failed without the fix, and the script passes.

**Limits.** Of the versions' overdrafts in one period, the merge still takes the larger total.
