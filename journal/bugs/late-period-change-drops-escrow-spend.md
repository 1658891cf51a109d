# A late report of a shorter period dropped an escrow spend

**Found by** a model tester of the core.

**Symptom.** A restore lost a change from monthly to daily. On the next day, after an override, a phone spent 300 of its share. The report
of the change set `spent` to 0, so 1,200 of 1,000 were spent.

**Cause.** The merged ledger had the lost day as its period. Ending that took every escrow spend of the monthly version with it.

**Fix.** `roll_over_shorter_period` leaves in the ended period only what some version has charged before the next one. The other escrow
spends and write-offs move to the period in which the longest version ends, or to the current one.

**Test.** `shorter_period_that_is_reported_after_its_end_counts_each_later_spend_once` failed without the fix, and the script passes.

**Cost.** The ledger has no time for an escrow spend, so those from earlier days of the longer version count until the current period ends.
