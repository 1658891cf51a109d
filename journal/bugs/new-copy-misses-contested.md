# A new copy's concurrent write did not contest a local commit

**Found by** a model developer, as the remainder of the fix for a restored backup's own write.

**Symptom.** A store committed a local action before its copy's first sync. The copy's write under the reads left it uncontested.

**Cause.** Such a copy may have been taken after the commit, so all its writes were exempt.

**Fix.** A copied or restored store acknowledges the pending commits that it has inherited, as in `peer-write-after-commit-contests.md`.
Only those keep the exemption. A process checks the recent writes again when it learns of a second store, because a new copy's writes
precede its record.

**Test.** `write_of_a_new_copy_that_lacks_the_local_commit_contests_it` failed before the fix.

**Cost.** One tombstone for each actor with inherited records. A copy that first synchronized under fd4c218 has acknowledged nothing, so
its write can contest a commit that it had.
