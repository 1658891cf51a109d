# A write during a restore's hold made earlier exports fail

**Found by** a model tester of backups, as a regression.

**Symptom.** After a restore from a complete archive, `household export --at` refused every time between the household's last
write and the restore, if a device uploaded a new write during the hold.

**Cause.** The export took every user write before the hold's last report for a write of the lost log.

**Fix.** It refuses only for a write that a replica kept or that a reupload returned, also after the hold. If a reupload recorded no
range, as in the previous release, every write before its end counts.

**Test.** `an_export_before_a_restore_fails_only_if_a_reupload_returned_a_user_write` failed before the fix.

**Cost.** An unarchived write whose acknowledgement no store received counts from its second commit, after the restore.
