# After a restore, a write from before a commit's report did not set `contested`

**Found by.** The model that fixed [restore-misses-contested](restore-misses-contested.md), as a lead. The test reproduced it.

**Symptom.** A phone read the restored log before the laptop had reported its commit, changed a rule that the commit had read,
and uploaded that afterwards. The laptop's action was not marked.

**Cause.** The laptop compared the write's read position in the restored log with the commit's position in the lost one.

**Fix.** At a rewind the store keeps both positions of each gated commit. The writes of a device that had yet to report then are
compared with the lost one, and all others with the restored one. Using the greater position for every device would mark a commit
for a write whose author had seen it in the lost log.

**Test.** `write_whose_author_read_the_restored_log_before_the_report_of_a_commit_contests`, which failed without the fix, and
its control `write_whose_author_saw_the_commit_in_the_lost_log_does_not_contest_in_a_longer_one`.

**Cost.** One local document. A device whose sync was cut between its download of the restored log and its report is still judged
by the lost position.
