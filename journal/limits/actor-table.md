# The actor table only grows

Each process that writes adds about 10 bytes on a server and a row on each device. The quota does not count them.

| Option | Why it is not built |
|---|---|
| Drop an actor without a live write | Its highest sequence is what makes a repeated upload a duplicate. A restored store or a peer may send that write again at any time, and a deleted value would return |
| Count the table against the quota | No delete or erasure frees it, so a household at its quota could never recover that part |
| Continue the previous process's actor | A copy of the store would then write the same versions |

No option was tried. After ten simulated years all metadata was [27% of the state on a server and 47% on a device](../metadata.md).
