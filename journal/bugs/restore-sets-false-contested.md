# After a restore, the write that an action read set `contested`

**Found by.** A model tester of upgrades and restores, on real processes.

**Symptom.** A restore lost a rule and the commit that had read it. The rule came back at a later position, and the
commit was marked.

**Cause.** The device took a position above the watch's, which belonged to the lost log, for a write after the commit.

**Fix.** The rewind records which writes lost their positions, and the next check skips them. See
[restore-misses-contested](restore-misses-contested.md).

**Test.** `write_that_the_action_read_does_not_contest_at_its_new_position`, which failed without the fix.

**Cost.** One more document lookup in each sync step.
