# A node whose clock was once ahead kept deleted values until that date

- **Found by:** a model tester of the cloud node.
- **How it showed:** One write under a clock that was a year ahead stopped the erasure of that household on that node.
- **Cause:** The time of the first write since the last erase was stored once, and never compared with a clock that had
  gone back.
- **Fix:** A time more than an hour in the future makes the erase due at once. That also covers a time that a snapshot
  brought.
- **Test:** `write_under_a_clock_that_was_ahead_delays_no_erasure` in the storage tests failed before the fix.
- **Cost:** One early erase of each changed household after the clock steps back.
