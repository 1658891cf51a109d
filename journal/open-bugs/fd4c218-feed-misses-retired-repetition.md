# The change feed of fd4c218 misses the retirement of a repeated put

**Found by** the model that fixed [the same flaw for an action's write](../bugs/fd4c218-feed-misses-retired-write.md).

**Symptom.** A restored store repeats a put, and a peer that runs fd4c218 gets it ahead of the cloud. The cloud retires the repetition.
The peer's `get` and `list` are right, but a mirror of its feed keeps the conflict until the key is written again.

**Cause.** The feed of fd4c218 lists only puts and deletes, and resets only for a purge or a lost cursor. The retirements after a
restore of the cloud use the same code, and were not tried.

| Option | Why it was not built |
|---|---|
| Raise the purge horizon | Concurrent puts of new keys would be flagged with a delete, and prefix reads would be stale, in the whole household |
| Write the remaining value again | The copy can revive a value that another device has deleted |
| Add a write and retire it at once | A compaction or a catch-up may drop it before the feed reads it |
| Keep the repetition | Every replica of every release would keep the conflict that only this mirror keeps now |
