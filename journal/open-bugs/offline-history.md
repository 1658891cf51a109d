# An offline device keeps every overwritten value (K149)

A pending write is never compacted, so the store of a device that does not reach the cloud grows with its history. I designed these fixes from the
code, and built none.

An actor's sequences have no gaps, so a pending put can only lose its value, and become a `Retire`. That must be visible together with the write that
supersedes it, as for [a new device](../withheld-values.md). Otherwise a replica shows the item as absent in between.

| Option | Obstacle |
|---|---|
| Merge the transactions from a put through its successor, as a relay does | A repair keeps a transaction only if all its rows are intact. One bad page would then lose up to 8 MiB of confirmed writes, where it now loses those of that page |
| Merge only runs of transactions that are wholly superseded | It is safe, and passes the script, which writes one key. Any live write in between ends a run, so a real household gains almost nothing |
| Keep the boundaries, and merge when sending | A repair that loses the successor then keeps a `Retire`, which removes the item's last confirmed value. The repair, the uploads and the peers each need a new rule |

A merged transaction also has at most 8 MiB of live values. So none of them bounds a store whose rewritten items exceed that, and each keeps about 100 bytes for every write.
A bound needs an upload that is staged and becomes visible at once, as a catch-up is. That is a change of the sync protocol.
