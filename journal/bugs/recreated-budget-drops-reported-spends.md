# A budget that was created again dropped reported spends

**Found by** a model tester of recent fixes.

**Symptom.** A restore lost a monthly budget and a spend of 900. After an override an owner created it again with a daily period. The
report of the spend left `spent` at 0, so 1,800 of 1,000 were spent in one day.

**Cause.** The merge of two ledgers took the period with the earlier start as ended, although it overlapped the other.

**Fix.** A gated spend counts in the current period if it was decided in it, and so does its refund. The merge keeps the escrow spends of
an overlapping period. A period that was lengthened before the report also counts the reported spends of its earlier days.

**Test.** `budget_that_is_created_again_with_a_shorter_period_counts_the_reported_spends_of_that_period` and the next test failed without the fix.

**Cost.** The ledger has no time for an escrow spend, so those from earlier in the overlapping period count until the shorter one ends.
