# Without its WAL and lock file, a store showed an older state

**Found by** a model auditor of device stores, in 2 of 609 trials. A model tester reproduced it.

**Symptom.** After a kill and the removal of both files, `get` returned an overwritten value with exit 0.

**Cause.** An unreadable `store.lock` counted as a witness of no commit.

**Fix.** A store that has commits and no witness is damaged, and its repair reports that more may be lost. That alone would
take a healthy store offline whenever someone deletes a lock file, so `store.commit` has a copy of the witness. It is written
at each commit and synced at the first of each WAL. It is used only if the lock file is unreadable or names an earlier frame
of the same WAL, so a backup of the four earlier files still restores.

**Test.** `a_missing_wal_is_reported_without_the_lock_file`, also without the copy. It failed before the fix.

**Cost.** One more file, one unsynced write for each commit and one sync for each WAL. A copy of `store.sqlite` alone needs a
sync before it shows anything.
