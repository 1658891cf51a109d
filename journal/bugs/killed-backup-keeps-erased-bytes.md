# A killed backup's staging file kept erased values for 24 hours

**Found by** a model tester of the operator's tools.

**Symptom.** After three backups with `--keep 1`, a directory location still had erased values in `data/SEQUENCE-ID#NUMBER`.

**Cause.** A prune deleted a staging file only by its age.

**Fix.** It also deletes each one that is older than the previous backup's summary. Both times are the file system's own.

**Siblings.** The archive's segments have staging files too. A rule by the pack's sequence would have missed them.

**Test.** `staging_files_leave_with_the_backups_of_their_time`.

**Cost.** A write that stalls for a whole backup fails, and is repeated.
