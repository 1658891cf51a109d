# A power loss hid a restore in place

**Found by** a model developer, who ran a remark of the journal (K19).

**Symptom.** With the real program and `homestate-powerloss`: a backup, a spend, a power loss, and `cp -a` of the backup over the guard. The
share was spent twice.

**Cause.** The rename that keeps a restore from overwriting the guard had no sync, so the power loss brought back the backup's name.

**Fix.** Each write of the guard's state syncs its directory.

**Siblings.** A write of only the download count has no such sync, because each push would pay for it. Its rollback matters only if a cloud
restore and the author lose the same write.

**Test.** `restore_in_place_after_a_power_loss_spends_no_share_twice`.

**Cost.** One more disk sync for each write of the state: five before an escrow effect, where it was four.
