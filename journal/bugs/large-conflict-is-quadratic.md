# A device applied an item's concurrent versions in quadratic time

**Found by** a model tester of the service and the clients.

**Symptom.** Import, upload and download of 48,000 versions of one key took 13 times as long as those of 12,000.

**Cause.** Each update traversed the item's index row, which was 88% of the samples of a profile.

**Fix.** With 32 entries and updates, a flush groups the row's entries by version, and an update gets only those that it names.

The script's two sizes take 0.14 and 0.54 s of CPU time in a dev build, against 0.5 and 6.6 s in the earlier release build.

**Siblings.** An update with many superseded versions looks them up in a set. The rest of the resolution of such a conflict was not measured.

**Test.** `an_update_of_a_large_conflict_visits_no_other_entry`, `indexed_updates_equal_single_ones`.
