# The change feed missed a version that the cloud retired

**Found by.** A model tester of the clients, on real processes. It was a regression of
[retried-put-repeats-after-store-restore](retried-put-repeats-after-store-restore.md).

**Symptom.** A hub had a put and its repetition in conflict. The cloud retired the repetition, `changes` returned nothing, and a
mirror kept the conflict.

**Cause.** The feeds list only puts and deletes. A retirement changes an item after a repeated put, and in a report after a restore.

**Fix.** The authority writes a system item with each such retirement, and a feed whose cursor precedes that item is reset. Listing
the retirement would not do: it is never live, so a sender or a compaction may drop it first.

**Test.** `change_feed_of_a_peer_is_reset_when_the_cloud_drops_the_repetition`, which failed without the fix. The tester's script passes.

**Cost.** Every feed of the household is reset once, whatever its prefix. Each read of a feed looks up one more item. A device of an
earlier release is not reset.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
