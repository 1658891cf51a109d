# An action was refused for the write of its own lost commit

**Found by** simulator seeds 2700002077 and 2700002399, and five more of the 1,000 from 2700002000. Two of those had no override.

**Symptom.** After a gap, an action was refused with `stale_read`, although its write was visible. In one seed its webhook had been sent.

**Cause.** The gate had committed a held action without its submitter. A leaf returned the write, but has no record of another device's action.
So the gate decided the action again, and that write made its read stale.

**Fix.** The merge records each write of the gate that a leaf returns, as a `ReturnedWrite`. The gate treats one as the action's own, like those of
its group, if it has the same submitter, key and value, no record has it, and the action is from before the restore. The new commit supersedes it.

**Siblings.** A write that returns as a copy, a group, a held dependent's write, the recheck before a permit, and a second gap. An action that
does not read the key no longer conflicts with its first write.

**Failed attempt.** A write that two held actions matched counted for neither. The first was then refused, and the second took it. Now the first
to commit takes it, and makes the other stale.

**Rejected.** Sending the records to leaves: a record is rewritten and summarized, so a filter by key cannot follow it. Dropping such writes: the
leaf may have their only copy.

**Remains.** The second decision can still differ, as `docs/guarantees.md` says of a decision that no device has. From reading: another write has
changed a read since, the write deleted the action's grant, the submitter has no store, or a dependent's write is returned before the gate has
that dependent.

**Tests.** `leaves/returned_commits.rs`. Its two tests of commits failed without the fix, and two others keep a foreign write stale. Later commits
changed the seeds' histories. None of 800 seeds from 2700002000 has this finding now, and 6 had.

**Cost.** One system item for each such write. Each evaluation checks one more cached flag, which was not timed.
