# Quotas and the disk reserve

One device that uploaded 250 MB to nodes with 300 MB disks cost five of seven Raft groups their leader. Its neighbours and
`household delete` got 503, so nothing could free the space. The options below were compared by reasoning, not built.

## What a quota counts

| Option | Result |
|---|---|
| The size of the household's files | It differs between replicas, a device cannot know it, and a delete makes room only after compaction |
| A replicated counter | An upload would have to look up what each write supersedes, and ingest does no work per write |
| The index's live bytes plus the whole unindexed tail, and the exact size only if that sum is past the limit | Built. An upload costs one lookup of a system item and a sum over the segments |

Timed in place during `storm-capacity.toml` at scale 0.2 on an 8-core VM, the check took 12.8 µs an upload (p99 33 µs). That
is at most 0.35% of the servers' CPU time.

## Refusing an upload

Cutting a batch at the limit is unsafe: a put whose value was elided must arrive with the write that supersedes it. Refusing
every batch that has a put would strand a device that deletes much and then writes a little. So a batch is taken whole if it
supersedes as much as the limit lacks. A refused session still gets its download before it is closed. Otherwise the device,
whose first batch travels with its `Hello`, would never read another write.

## System items

The first version counted only user puts, so one household could fill a node with webhook payloads, results, receipts,
deletes of absent keys, or any upload during a restore hold. Each has a test in `tests/actions/quota.rs`.

| Option | Result |
|---|---|
| Estimate each request's size beforehand | It was the first version, and had missed a report's writes. Every new request would need its own estimate |
| Run the request, measure its writes, and discard them if they do not fit | Built. A retry writes nothing and so needs no special case |
| One limit for everything | Puts that fill it would stop the gate. So records have an eighth of the quota more, and uploads another, which keeps a device's counters from blocking the deletes behind them |
| One limit for all reuploads | Several partial ones can fill it, and none ends. So only the largest may pass it |

The gate now needs the usage for every action. The authority keeps an upper bound between rounds and asks the log only when
that bound reaches a limit, which also removes the two lookups above from every upload but the first.

Not counted: the actor table, about 10 bytes for each launch that writes.

## The disk

The quota does not protect a disk: the sum of the quotas is far above it.

| Option | Result |
|---|---|
| Refuse every put below the reserve | Every neighbour is affected |
| Refuse the largest households | The largest is not always the one that grows |
| An equal allowance for each household during a shortage | Built. The household that grows uses it up first |
| Only the leader's disk | Followers fill first if they are smaller, so the allowance travels in the Raft packets' header |
| The smallest allowance of all voters | One disk that something else has filled would stop a shard that has a quorum, so a full minority is ignored |

One run each of the 250 MB upload on 300 MB `tmpfs` disks, beside a neighbour that puts and syncs in a loop:

| | Least free space | The neighbour's failed syncs | `household delete` |
|---|---|---|---|
| Before | 0 | 14 of 40 | No answer in 20 s |
| After | 68 MB | 0 of 182 | Succeeds |

The upload stopped at 122 MB, because the WAL holds a second copy until it is truncated.
