# Rebuilding a node with 100,000 households

## Problem

An emptied node with 100,000 households (200 MB) was not rebuilt after 300 s. Its first four snapshots of 9.5 MB took 242 s.

| Cause | Change |
|---|---|
| A chunk held one file, so each household cost a round trip | A chunk holds up to 256 files |
| Each file and each directory had a sync of its own, in turn | Groups of 256 households or 8 MiB are written back together and then synced, as in a checkpoint |
| All directories were created by the first chunk, and all files verified by the last | Each household is created, verified and synced as it arrives |
| One thread ran every transfer | A thread for each shard in transfer |
| A recipient that was busy sent no reply, so the sender gave up after 60 s | It answers `Busy` |
| A busy transfer looked stalled and freed its slot, so slow transfers admitted more | It keeps its slot |

The order of durability is unchanged: files, directories, the catalog, and only then the replica's record in the WAL.

## How to sync

Seconds for 100,000 directories with a file of 2 KB each, extrapolated from 2,048, on a busy shared ext4 disk without a journal:

| Method | Time | CPU |
|---|---|---|
| Groups of 128, one thread | 21 | 8.7 |
| The same, eight threads | 13 | 24 |
| One `syncfs` | 48 and 5.6 | 3.6 and 3.2 |

`syncfs` was the first guess. It also writes every other file of the disk at once, in front of the WAL's syncs, so its time
depends on what else runs. Groups were kept.

## Result

Three nodes, 24 shards, a development build, one run on a loaded machine. Gate p99 was 10 ms without a transfer.

| | 0.3.0 | Now | CPU of all nodes | Gate p99 |
|---|---|---|---|---|
| Rebuild | Over 300 s | 14 s | 20 s | 14 ms |
| Add a node | Over 300 s | 14 s | 16 s | 12 ms |
| Drain a node | 153 s | 11 s | 13 s | 15 ms |

A second run, at a load average above 100 on 32 cores, took 29 s to rebuild and 15 s to add.

## Households of 20 to 50 MB

Three nodes on one disk, 1.1 to 1.4 GB, from the node's start until the cluster is healthy. Single runs of development builds, at a load average of 30 to 90:

| | MB/s | A direct write to that disk, MB/s | Gate p99 before and during, ms |
|---|---|---|---|
| One chunk in flight, 64 MiB/s for each sender | 91 | 603 | 14, 8 |
| The same without a rate limit | 277 | 888 | 9, 14 |
| Three chunks in flight, a signal for a free slot, 512 MiB/s | 369 | 770 | 12, 22 |
| The same, again | 383 (472 during the transfers) | 901 | 94, 34 |

That is about half of the disk, and the target is 70%. Each chunk still passes the thread that runs Raft, on both nodes.
Both sides verify through the page cache, so the disk reads and writes each byte once. The window is 3 because a lost
connection sends a whole window again, and a test bounds that.

## Packing small households

Not built. A directory and a file for each household are 200,000 inodes, and 930 MB for 200 MB of data. A pack would need a second
read path, a copy at the first write, and a rewrite for each erasure of a value. The rebuild meets its target without it.

## Pending webhooks

A new leader read every household of its shards, 200 a second: 15 s for a shard of 3,000.

| Index | Result |
|---|---|
| Exact, from the value of each write to the outbox | Not built. Every replica would decompress values, and an outbox can have concurrent versions after a restore |
| A flag that each replica clears by reading the outbox | Not built. Followers would load every household that sends a webhook |
| Set from the keys of an entry, and cleared by an entry of the leader | Kept. It is replicated state, so snapshots carry it |

With 100,000 households, the 46 pending webhooks of a killed leader all arrived within 0.09 s. With 3,000 households and more load
it took 0.29 s. An earlier catalog lists every household, so the first leader after an upgrade still reads them all once.

The lost `Retry-After` of a node that is cut off [remains](limits/unstored-retry-after.md): no index holds what only that node has seen.

## An idle node

Wrong guess: that the scrub cost 0.16 cores. That figure was taken in the 30 s after a restart, during the replay's checkpoint and the search for
leftover files. From then on the node took 0.005 cores, already before any change.

| Resident memory | MB |
|---|---|
| After a restart that replayed 30 s of writes | 340 |
| After a restart with nothing to replay | 97 |

The difference was freed buffers that glibc kept, so the storage now calls `malloc_trim` when it becomes idle. 20 s after a restart of all nodes the
largest has 117 MB, and each takes 0.005 cores. That run had replayed little, so it does not show the gain of the trim alone.
Directories that a crash leaves are now deleted in the background: a restart after 30 s of creations had taken 20 s.
