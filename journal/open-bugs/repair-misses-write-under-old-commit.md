# A repair does not resume the watch of an old commit

**Found by** simulator seed 5310000032 with `--kinds family,device-damage,device-restore,guard-restore,cloud-restore`, once the checker no longer
skipped every key of a lost write.

**Symptom.** A concurrent write under a commit's reads leaves `contested` false.

**Cause.** Damage destroys the watch, and the guard's entry with the reads has expired. The last device that the watch awaits uploads the write
and records its position. `record_possible_loss` then takes the watch for ended, because it reads the other devices' positions after the
repair's download. No store has compared that write.

**Why it is open.** The positions from before the damage are superseded, and may be compacted. Without them the store would resume every
ended watch with universal reads, which flags commits needlessly. No fix has been tried.

**Test.** `write_before_a_repair_contests_an_old_commit_whose_watch_was_destroyed` is an expected failure. Its control uploads after the repair.
