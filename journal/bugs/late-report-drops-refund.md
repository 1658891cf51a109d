# A late report dropped the refund of an earlier day

**Found by** a model tester of the core.

**Symptom.** A daily budget became monthly, and a restore lost the refund of yesterday's spend of 900. After an override and the report,
`spent` stayed 900.

**Cause.** The merge kept the larger past charges, which lacked the refund.

**Fix.** The [past charges are computed again](late-report-drops-earlier-days-spend.md).

**Test.** `reported_refund_of_an_earlier_day_lowers_the_longer_period` failed without the fix, and the script passes.
