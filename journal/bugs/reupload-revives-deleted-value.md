# A reupload brought back overwritten and deleted values

**Found by.** A model tester of upgrades and restores, on real processes.

**Symptom.** An owner added a member to `writers`, and the member edited and deleted rules. After a restore that lost
all of this, the old values were live again, in conflicts.

**Cause.** The reupload checked confirmed writes against the restored log's older policy.

**Fix.** The writes that had a position are appended first, and are exempt from each policy and removal that the
uploader has seen or that followed the restore (`authority/reupload/accepted.rs`). The others are checked against the
policy that those writes bring. A blanket exemption would be wrong after two restores, when a position may come from the
first hold.

**Test.** `writes_that_the_lost_log_accepted_stay_unflagged`, which failed without the fix.

**Cost.** Each round of a reupload reads the uploader's actor table.
