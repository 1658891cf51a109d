# An export omitted writes whose commit times were lost

- **Found by:** a model tester of backups.
- **How it showed:** After a 6 s outage, an export had 62 of 100 writes, or none after a leader restart, and exited 0.
- **Cause:** A leader kept 64 commit times for each household, in memory. A write without one counted as later.
- **Fix:** It keeps 2,048, at most one a millisecond, marks the ranges whose times it lacks, and also archives those of
  a compacted increment. An export fails unless the next write is known to be later, from its time or from a later
  segment in which the household had nothing to archive.
- **Test:** `an_export_fails_between_writes_whose_commit_times_are_lost` in the tests of `homestate-backup` failed
  before the fix. The script passes.
- **Cost:** Up to 32 KiB for each busy household during an outage, and about 12 bytes for each increment. Times are not
  replicated, so an export across a leader change with unarchived writes is refused.
