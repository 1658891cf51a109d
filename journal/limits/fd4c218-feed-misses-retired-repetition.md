# The change feed of fd4c218 cannot be told of a retirement

This analysis is model-labelled, and is from the source of fd4c218. A model developer found the case beside
[the same flaw for an action's write](../bugs/fd4c218-feed-misses-retired-write.md).

A restored store repeats a put, and a peer that runs fd4c218 gets it ahead of the cloud. The cloud retires the repetition. The peer's `get` and
`list` are right, but a mirror of its feed keeps the conflict until the key is written again or the prefix is listed again. The retirements after a
restore of the cloud use the same code.

The feed runs on the peer, so a fix can change only what the peer is sent. `read_changes` of fd4c218 lists a key only for a put or a delete that
its cursor has not seen. It resets only if the cursor is below the purge horizon or is not in the store's log. These are all the cases:

| The cloud sends | Result |
|---|---|
| A put that stays live, such as the remaining value again | It is a new version, which an offline device's delete or overwrite does not supersede. A deleted value returns, on every release |
| A delete that stays live | The item is in a false conflict, on every release |
| A put or a delete that it retires at once | The peer's own compaction, or any sender's, may drop it before the feed reads it. Until then it counts as a change under an action's reads |
| A higher purge horizon | The same number makes the peer flag its pending puts of new keys with a delete, and refuse prefix reads as stale. It is a log item, so it reaches the whole household |
| A log without the cursor | Positions and epochs are those of every replica, so that is a restore of the household |
| No retirement | Every replica of every release keeps the conflict that only this mirror keeps now |

So each either leaves the bug or gives a wrong answer to more readers. The feed of an upgraded peer [is reset](../bugs/changes-miss-retired-repetition.md).
