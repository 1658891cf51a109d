# A restored backup set `contested` for the submitter's own later write

**Found by:** a model tester of the gate. The fix in `restored-store-misses-contested.md` had caused it.

**Symptom:** A phone committed a local action offline, was backed up, and changed the key that the action read. The backup, restored on a new phone, contested the action.

**Cause:** The write counted as a copy's, and its `read_position` cannot show that its author had a commit without a position.

**Fix:** A copy's write contests a local commit only if the device's stores coexisted before the commit. That undoes part of the earlier fix: see `new-copy-misses-contested.md` and `restore-beside-copy-contests-own-write.md`. The guard does not detect the second one's restore. An exact rule needs a write to name the unpositioned commits that its author had.

**Test:** `write_of_a_store_that_has_the_local_commit_does_not_contest_it` failed before the fix.
