# Watches of unrelated large read sets had no bound

**Found by** a model's reading of [an earlier fix](read-watches-outgrow-the-state.md). The test reproduced it.

**Symptom.** Each commit kept its compressed reads on its device for at least 7 days: about 300 KB each in the test, in an empty household.

**Cause.** Only equal chunks were shared, and nothing limited the others.

**Fix.** The chunks may take 4 MiB, or a quarter of the household's usage. Beyond that the oldest large watches keep only the 8 prefixes that cover their reads (`WatchIndex::limit_chunks`).
They go on, so no contest is missed. The oldest are chosen because concurrent writes mostly arrive soon after a commit.

**Options.** Ending those watches would miss a contest or flag every such commit. Refusing new actions would stop an assistant for a week.

**Test.** `unrelated_read_sets_stay_within_their_limit_and_the_oldest_are_still_watched`.

**Cost.** A concurrent write or an erasure under such a prefix flags the commit as `unverifiable`, although it may not have read that key. A watch that shares its chunks still takes 16 bytes for each.
