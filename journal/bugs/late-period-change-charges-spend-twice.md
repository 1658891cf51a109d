# A late report of a shorter period charged a spend twice

**Found by** a model tester of the core.

**Symptom.** A restore lost a change from monthly to daily. On the next day, after an override, a phone spent 400 at the gate. After the
report and a change back to monthly, `spent` was 800.

**Cause.** The lost day ended with the merge's estimate as its charge, which had the spend. The audit then charged it to its own day too.

**Fix.** The [past charges are computed again](late-report-drops-earlier-days-spend.md).

**Test.** The gated case of `shorter_period_that_is_reported_after_its_end_counts_each_later_spend_once`. Without the fix the test fails
before that case. The script passes.
