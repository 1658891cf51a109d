# Deletes that only the cloud forbade stopped every device's download

**Found by** a model tester of the gate.

**How it showed.** An offline member deleted 2,000 items of 10 KB that `writers` had since protected. After its sync, every
sync of every device failed with "20000000 bytes of values exceed 16777216". Resolving conflicts made nodes report the
household as damaged, because their compaction could not decompress the record.

**Cause.** The markers, which copy each superseded value, were one transaction. Readers limited a batch to 16 MiB of values,
and no writer did.

**Fix, for writers.** Each marker is a transaction of its own. If they do not fit a round, the upload waits and earlier rounds
commit them, so no reader sees a forbidden write without its marker. A new leader recognizes a copy in the log by its value.
A marker that copies a value of its own batch stands before the superseding transaction. At the start of the batch it was
visible before that value's dependencies.

**Fix, for records that exist.** The limit applies to what arrives from the network. A replica reads its own records at any
size, one zstd frame at a time. A sender stages an oversized record in parts of 2 MiB, so it still appears at once, and
devices of the previous version need no change. A single value above the limit travels uncompressed. A reupload may cut a
transaction, because it applies as a whole.

| Producer | Bound |
|---|---|
| Markers | Several rounds |
| Requests, held and deferred actions, stored upload prefixes, the batches of a reupload | A round takes none after 4 MiB: [round-exceeds-entry-limit](round-exceeds-entry-limit.md) |
| An action's commit or held content | 15 MiB: [oversized-commit-batch](oversized-commit-batch.md) |
| A step that rewrites an index or a ledger for each of many actions. Removing a device with 256 held actions wrote 27 MB | A transaction above 256 KiB omits the system values that it supersedes |
| Marking contested actions; the reported writes at the end of a restore hold | Continued in later rounds, from state in the log |
| Pinned catch-up ends | The oldest are dropped above 8 MiB |
| Purges, summaries, the repair scan | Were bounded already |
| A device's compaction | [compaction-drops-transaction-boundary](compaction-drops-transaction-boundary.md) |
| A resumed upload | [stale-partial-upload-blocks-sync](stale-partial-upload-blocks-sync.md) |
| A device's step over many actions | One transaction for each action |
| The last round of a reupload (a key for each flagged or duplicate write), outcomes and credits at the end of a hold, the list of contested ids | [end-of-hold-exceeds-entry](end-of-hold-exceeds-entry.md) |

**Rejected.** Cutting a finished round into several entries: a leader change between them would lose the steps at the round's
end, such as `contested`. Storing the round first and applying it later: its values contain positions, which would shift.

**Tests.** `size_limits` in the core's `authority` tests and `oversized` in the device's `replication` tests failed before
the fix. `record_above_the_batch_limit_is_read_and_compacted` covers the node's storage. The simulator's
`--max-round-bytes 1` makes every round full after one step.

With the binary of fd4c218 I produced the record (by deletes, by deletes and resolved conflicts with the damage report, by a
commit, by a held action, and in a backup), and then upgraded the nodes. A new device and two existing ones synchronized and
had every value. Except after the backup's restore, one of those still ran fd4c218.

**Cost.** No format changes. While an upload with more than 4 MiB of markers waits, its items are conflicts of two equal
values. They stay so if no device ever delivers that upload again.
