# A late report dropped a write-off

**Found by** a model tester of recent fixes.

**Symptom.** On one day 300 were written off, a restore lost a spend of 300, and 300 more were spent after an override. The budget became
monthly. After the report `spent` was 600, so 1,300 of 1,000 were spent.

**Cause.** Nothing recorded the period of a write-off. The [rebuild of past charges](late-report-drops-earlier-days-spend.md) first
estimated it as one version's total minus the spends of all versions, so another version's spends displaced it.

**Fix.** The end of a period records its write-offs and overdrafts, and the rebuild adds them to the spends.

**Test.** `write_off_adds_to_the_spends_that_both_logs_have_made_on_its_day` failed without the fix, and the script passes.

**Cost.** The system item `\0past-adjustments/BUDGET`, which earlier releases do not read.

**Limits.** A period that fd4c218 ended has no such record, and keeps the estimate. Of two versions' overdrafts in one period, only the
larger counts.
