# The actor table only grows

Each process that writes adds about 10 bytes on a server and a row on each device. The quota does not count them.

| Option | Why it is not built |
|---|---|
| Drop an actor without a live write | Its highest sequence is what makes a repeated upload a duplicate. A restored store or a peer may send that write again at any time, and a deleted value would return |
| Count the table against the quota | No delete or erasure frees it, so a household at its quota could never recover that part |
| Continue the previous process's actor | A copy of the store would then write the same versions |

No option was tried. After ten simulated years all metadata was [27% of the state on a server and 47% on a device](../metadata.md).

## Why no entry can go

A copy of a store may return after any time, with writes of any of its past actors. The authority must apply those that it has never had, and drop the others.
Actor ids are random and chosen offline, so that takes a record of each one: an approximate set would drop a saved write, and no set would return a deleted value.

Only fewer actors can help. A process could continue its predecessor's actor if volatile state, such as a file in a `tmpfs`, showed that the store has not been copied or rolled back
since. That would leave one actor for each boot. It is not built: acknowledgements and contests take an actor for one process, and a wrong continuation silently drops writes.

`known_issue_actor_table_grows_with_each_process` shows the growth.
