# A store that a restore did not await kept its lost decision to itself

**Found by:** the simulator, in seed 1335113.

**Symptom:** A gated commit had no outcome at the end, and the log had no record of it.

**Cause:** A store wrote a decision to the log only if its report was due, or once the log had passed the decision's
position. A restored log can stay shorter than that.

**Fix:** It also writes a decision that precedes the last restore.

**Test:** `store_that_a_restore_does_not_await_uploads_its_lost_decision` in `crates/homestate/tests/actions`. It failed
before the fix.
