# A late report charged the previous week to the current one

**Found by** a model tester of recent fixes. It came with the [rebuild of past charges](late-report-drops-earlier-days-spend.md).

**Symptom.** A restore lost Sunday's change from daily to monthly. After an override the budget became weekly on Tuesday. The report
raised that week's `spent` from 0 to the weekend's 910.

**Cause.** The lost version's unfinished period joined the weekend and the new week into one entry, although it had no past charge.

**Fix.** Only a period with a past charge joins others, and a gated spend is dated by its decision. With the first rule alone, a lost spend
on Monday still joined the two weeks.

**Test.** `reported_month_does_not_add_the_previous_week_to_the_current_one` failed without the fix, and the script passes.

**Limits.** Ended periods of two versions that overlap and both have a charge still become one.
