# `restore --household` returned another cluster's log as complete

**Found by** a model tester of restores, once.

**Symptom.** After `bootstrap --without-restore`, a household was created with an old id, written and deleted. Its restore from the old location returned the old log with no gap.

**Cause.** A location that shows the household's deletion counted as complete unless the shard had a later generation. It needs both clusters to have deleted that id.

**Fix.** A shard that was never restored, and has deleted the id, finds a gap in another cluster's location.

**Test.** `deleted_namesake_is_a_gap_in_the_location_of_a_cluster_that_was_never_restored`.
