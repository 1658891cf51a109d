# A policy that the operator sets during a hold can flag a write that the lost log confirmed

**Found by** the simulator's kind `policy`, in about 10% of the seeds of its first version with `restore-cycle`. No value is lost:
the write stays, beside a delete or the value that it replaced.

**Cause.** The authority knows that a write had a position only from the report that it is applying, and not in which log.

- After a second restore, `find_unseen_rules` takes the operator's policy for one that an earlier restore lost. The script shows this.
- If a store reports that policy after the write has returned, `Recheck` takes the write for a new one. This is from reading.
- A peer that has the write without a position may report before its author, also after one restore. This is from reading.

**No fix was built.** Comparing the policy with the uploader's last restore would cover only the first case. All three need each
store to report which versions were confirmed, the log to keep that through the hold, and markers that name their write, so that a
later report can retire them.

The simulator checks accepted writes only in the seeds that change no policy during a hold. Remove that condition with the fix.
