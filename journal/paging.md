# Paging on a device

Values are stored in the order of their writes, in compressed records of 64 KB, and a list reads them in key order. The API
fetched 256 items at a time, so with random keys nearly every item cost a decompression. All figures are single runs of
`scripts/measure-growth.py` on an 8-core VM, with 110,000 items of 400 bytes unless they say otherwise.

| Step | Result |
|---|---|
| Before | `list` 6.0 s and 301 MB, through a daemon 6.5 s and 345 MB. `conflicts` 3.6 s and 526 MB |
| Read ahead 4 MiB, and close the store while each page is printed | About 40 s for 1,100,000 items. Closing the store also discards the read-ahead |
| Read ahead 16 MiB, and close the store only if the output blocks for 200 ms | 0.8 s, and 15 s for 1,100,000 items. The daemon took 130 MB |
| The command asks for 1,000 items a page, not 10,000, and the process has two malloc arenas | The daemon takes 60 MB. With 500 MB of 4 KB values and HTTP pages, the arenas alone took it from 112 MB to 85 MB |

Wrong guess: that bounding each page bounds the daemon's memory. Each request may run on another thread, and each thread's
arena kept its own peak.

`conflicts` then had no read-ahead, and was the worst remaining growth: 39 times as long for ten times the items.

An export through the daemon used to be built in memory under the writer's lock. Streaming it under that lock would let a
slow client block every write, and spooling it would fail on a full disk, so it reads a snapshot on a connection of its own.
An import is one transaction, so it is spooled before it takes the lock.

## Every dimension

The script now covers overwrites, concurrent versions, devices, opens and actions, and the cloud. Single runs, on a VM whose
speed moved by 1.5 times between them, so compare the ratios for ten times the size.

| Found | Change | Ratio before, after |
|---|---|---|
| Each page of `changes` scanned every change since the cursor, and held all their keys | Pages follow the log. A device loads a page's keys in log order | 90 (4,000 opens, daemon); 11 for items |
| Any write under the prefix discarded the read-ahead, and `conflicts` had none | A read-ahead of writes by position, 32 MiB in memory (4a6a827) | `list` 24, 13; `conflicts` 39, 37 |
| That still made one pass over the log for each 32 MiB | One pass into a file without a name (27df51c) | `list` 13, 9.5; `conflicts` 37, 18; HTTP peak 96, 84 MB |
| An upload receives almost nothing, so its session never ran maintenance, and `walFindFrame` was 12% of its time | A commit restarts a WAL of 16 MiB | See below |
| Each step of an upload rewrites most of the index's recent level | Merge once those rewrites have cost two merges | See below |
| Importing concurrent versions read the item for each line | Later lines reuse the first one's basis | 57, 2.5 |
| `unsynced` held every key, and `action list` every action | The first 50 keys and a set of hashes; pages | |

The two upload changes were timed together: 58 s and 48 MB before, 43 s and 33 MB after, both under `perf`. Without `perf`
the ratio was 16 before and 18 after, so **no gain in time is shown**, and the bytes written rose from 3.8 to 4.5 GB, because
the checkpoints now run. The bound on the WAL is the gain. A third level of the index would cut the pages written by about
half (an estimate), and cost every read a lookup.

The cloud's `list` of 1,100,000 items took 123 s in one run and did not finish in 200 s in a later one. It is the worst
remaining growth. The cloud's `changes` loads its keys one at a time, at 65 to 80 µs each.

## The cloud's list

The node's read-ahead held 16 MiB, so a list made a pass over the log for each 16 MiB, and above 256 MiB it had none. It now copies
each window into a file without a name, as a device does. The window grows 64 times, so both sizes below take two passes. With
a factor of 8 the larger would take more passes than the smaller, and the ratio would exceed 12 by design.

CPU seconds of all nodes, for pages of 1,000 items with 400-byte values, on a loaded machine:

| | 110,000 items | 1,100,000 | Ratio | Longest page, s |
|---|---|---|---|---|
| 0.3.0, release build | 1.09 | 69 for half of the pages, in 200 s | About 130 | 2.8 |
| Now, development build | 1.41 | 16.7 | 11.8 | 2.3 |
| The same, again | 1.46 | 14.6 | 10.0 | 2.7 |

The pass blocks the household's other service reads, and never its gate.
