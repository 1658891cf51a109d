# A restore accepted an outdated copy that a drill had used

- **Found by:** a model tester of the backup fixes.
- **How it showed:** The restore exited 0 without a gap, although the recorded location had later confirmed writes.
- **Cause:** The drill's restore started an archive in the copy. Its id was the highest, so the copy passed for the target of a
  move. A household was compared by the length of its log, which the drill had extended.
- **Fix:** Among locations with a common owner, only an archive of the original's own cluster counts as a move. A household's
  log must contain the original's head, epoch included.
- **Tests:** `restore_refuses_an_outdated_copy_that_a_drill_has_used` and `household_restore_refuses_the_longer_log_of_a_drill`.
- **Cost:** Each restore reads the location's owner records and archive summaries.
- **Limits:** A drill from a current copy cannot be told from a restore, so its writes count. So do those of a drill that moves its
  archive to a third location.
