# A late report dropped a spend of an earlier day

**Found by** a model tester of the core.

**Symptom.** A restore lost yesterday's spend of 400 from a daily budget. After an override a phone uploaded its spend of 300 from
yesterday, and made the budget monthly. After the report `spent` was 400, so 1,200 of 1,000 were spent.

**Cause.** The merge kept the past charges of one version, although each can have charges and credits that the other lacks.

**Fix.** After a merge, `rebuild_past_charges` computes them from the action records and the ranges of the escrow spends. Periods of
different versions that overlap become one.

**Test.** `reported_spend_of_an_earlier_day_adds_to_that_of_the_restored_log` failed without the fix, and the script passes. So do the
tester's 80 random histories, of which the tester saw 21 fail. `write_off_of_an_earlier_day_stays_charged_after_a_report` covers a charge
that has no record.

**Cost.** A merge reads the action records once more. A week can count a whole overlapping month of another version.

**Later.** It [charged a previous week](late-report-charges-previous-week.md), and [could not date a write-off](late-report-drops-write-off.md).
