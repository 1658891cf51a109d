# A removal during a hold flagged earlier, confirmed writes

**Found by.** A model tester of upgrades and restores, on real processes.

**Symptom.** The operator removed a lost phone, and the laptop then reported the phone's confirmed grant. It came back
flagged, so an action was refused.

**Cause.** The reupload applied the current removals to writes that the lost log had accepted before them.

**Fix.** That of [reupload-revives-deleted-value](reupload-revives-deleted-value.md).

**Test.** `removal_during_the_hold_flags_no_write_that_the_lost_log_accepted`, which failed without the fix.

**Cost.** A write that a replaced cluster accepted after the removal counts as accepted too.
