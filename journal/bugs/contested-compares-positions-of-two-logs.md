# After a restore, `contested` compared positions of two logs

**Found by.** The model that fixed [restore-misses-contested-by-later-upload](restore-misses-contested-by-later-upload.md), as a
remainder. Another model's tests reproduced it, and found the other cases.

**Symptom.** A concurrent write did not contest a commit if its device's sync was cut before the report, if its device had read
the lost log until just before the commit, or if it arrived in a late report and the commit followed an override. A write whose
author had seen the commit in the restored log contested it.

**Cause.** A `read_position` does not name its log, and a device guessed the log from whether the author had reported. The
authority took every uploaded position for one of the commit's log.

**Fix.** A position of a lost log enters the restored one only in a reupload, so the authority records each reupload's range and
fork in `\0reuploads`. A write in such a range is compared with the commit's lost position, or is concurrent if its author's log
never had the commit. Any other is compared with the restored position. A store also keeps the lost positions of its local
commits, and moves the watch of a commit that it knew only from the reply.

The service's watches that have left the ring are located in the restored log too.

**Test.** The seven new tests of `restore_rules::reports::contested`. Five failed before the fix. The two for local commits and for
replies were written after it, and failed with their parts of it disabled.

**Cost and limits.** One item of at most 256 ranges, which earlier releases store and ignore.
Two restores can still give a wrong result.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
