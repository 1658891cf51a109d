# A write-off while cluster time lagged was charged to a period that had ended

**Found by** a model tester of the operator's tools. It was a regression.

**How it showed.** A watch spent its share of 50, the owner wrote it off, and the gate committed 100 more, on one day with a limit of 100.

**Cause.** The write-off completed at once, and the corrected time closed its period.

**Fix and cost.** [It waits for the time](overcharge-lost-under-slow-clock.md), and the share stays reserved meanwhile.

**Test.** `write_off_is_charged_to_the_period_of_the_true_time` failed without the fix. The script passes.
