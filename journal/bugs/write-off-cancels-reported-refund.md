# An old write-off cancelled a reported refund

**Found by** a model tester of recent fixes.

**Symptom.** A month after a write-off of 300, a restore lost the refund of an earlier day's spend. After an override and the report,
`spent` was 310 and not 10.

**Cause.** The rebuild of past charges let the total without the refund stand, up to the sum of all write-offs of any age. So it did
up to an old escrow spend whose record a refund had rewritten.

**Fix.** A write-off whose [period is recorded](late-report-drops-write-off.md) no longer counts towards that bound, and an escrow spend
counts without its credits.

**Test.** `write_off_of_an_earlier_month_does_not_cancel_a_reported_refund` failed without the fix. The script passes, and so does the
tester's random history with the old escrow spend, which has no Rust test.

**Limits.** The bound still has a write-off in a period that fd4c218 ended, and the rest of an old, partly refunded escrow spend.
