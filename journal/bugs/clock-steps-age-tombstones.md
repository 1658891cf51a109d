# A clock that stepped back and forth aged tombstones without bound

**Found by** a model review of the clock rules.

**How it showed.** In a unit test, three errors of the wall clock, each corrected again, made new tombstones 90 days old.

**Cause.** A step ahead counted, up to 30 days, and a step back did not.

**Fix.** A step back counts too, with the same limit.

**Test.** `wall_clock_that_steps_and_returns_ages_no_tombstone` failed without the fix.

**Limits.** While a node's clock is ahead, its tombstones are up to 30 days too old, as docs/storage.md says. A purge flags puts from before it as conflicts, and discards no write.
