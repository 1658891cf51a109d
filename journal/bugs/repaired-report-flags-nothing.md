# A repaired store's report of a lost policy or removal flagged nothing

**Found by** a model developer, from a lead about skipped writes. It was reproduced in the action tests, and not with separate processes.

**Symptom.** A restore lost a `writers` rule or a removal, and the only store that had it was damaged. A member's forbidden delete arrived
first. After the report, the owner's archived value was absent everywhere, without a conflict.

**Cause.** A repair downloads the restored log before it reuploads, so its actor table gave the forbidden write a position. The authority took
it as accepted by the lost log. The repair also did not upload a replaced value that the restored log counts as seen, and lacks.

**Fix.** The reupload has the item `\0former-knowledge`, with the sequences and the restore that the store had seen before its repair. The
recheck uses those. The repair adds a copy of each lost put that only forbidden writes have replaced. A damaged report is no longer checked
against the rules of a later log, which had flagged an accepted write after two restores.

**Test.** The last three of `restore_rules::damaged_stores::lost_markers` failed without the fix.

**Cost.** One system item, which fd4c218 ignores, and one more scan of the damaged store, if it has a rule to report. If damage hides that a
write had a position, that write may be flagged needlessly.
