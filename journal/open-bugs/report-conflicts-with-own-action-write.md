# A caller's write conflicts with its own action's, behind a long download

**Found by** a model tester of the gate.

**Symptom.** An action writes `trip/17` and commits ahead of the download. Its caller's report, put, delete or local commit writes the
key again, and both versions stay. Nothing is lost, and every replica shows the same conflict. A later gated action is not affected.

**Cause.** The implicit basis names only versions that the replica shows.

| Option | Result |
|---|---|
| Supersede the versions that the decision names (fe1a814d) | Built and undone: [peers diverged and repairs failed](../bugs/peer-shows-superseded-action-write.md) |
| The authority retires the action's version (c7ac43c2) | Built and undone: [the change feed of fd4c218 missed it](../bugs/fd4c218-feed-misses-retired-write.md). The conflict also stayed for the CLI, and if a peer or a write with a token had replaced the overwrite |
| The device writes again after the download | Not built: it can revive a value that another device has deleted, and the extra write makes current reads stale |
| The device shows the action's writes with the decision | Not built: they would precede the writes that they depend on |
| The write waits for the download | Not built: ungated writes must work offline |

A client without a caller gets the same conflict. That breaks no promise: its write supersedes what the device shows, and an action's
writes are documented to become visible with the download.
