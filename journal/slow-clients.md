# Slow clients and a node's memory

A frame has up to 32 MiB, and on a slow link it waits in a node for minutes. Counting it against `admission.max_bulk_bytes` let forty slow
devices [refuse every other household](bugs/slow-downloads-refuse-other-households.md). Not counting it left the
[memory without a bound](bugs/slow-uploads-exceed-bulk-limit.md). All figures are from debug builds on a shared 32-core VM at a load average of
90 to 160, unless they say otherwise.

| Option | Result |
|---|---|
| Reserve a frame's length, and wait for it | Built earlier and reverted: [slow uploads delayed another household](bugs/slow-uploads-refuse-other-households-action.md) |
| A share for each household | Rejected on paper: the forty devices were in forty households |
| Send a large record as a staged catch-up in parts | Rejected on paper. A part has at least one value of 1 MiB, so 256 slow devices still fill the limit. Each part is encoded again, and uploads gain nothing |
| Drop the unsent bytes, and build the message again for each part | Rejected on paper: a compaction changes the message, and each part reads the whole record |
| **Reserve within three quarters of the limit, and put the other frames on disk** | Chosen. One type, `BudgetedFrames`, covers both directions and relays. Nothing waits, the protocol is unchanged, and below that share no byte is copied |

The spool is one sparse file, so it takes one descriptor. The disk monitor's thread frees its blocks, because `fallocate` can wait for the
file system's journal. When the spool is full, output stays in memory and overloads the node as before, and an incomplete frame beyond the limit ends its session.

## Wrong guess: charged bytes are resident bytes

With the spool, the scripts of slow uploads and relayed downloads still failed. Only 23 MiB were charged, but glibc kept freed frames in the
arenas of the 30 to 40 threads that the spool's I/O had started.

| Growth of the relaying node, with a limit of 32 MiB | MiB |
|---|---|
| Before | 530 |
| The spool | 270, and 144 in a shorter run |
| Also `M_MMAP_THRESHOLD` at 2 MiB | 135 |
| Also a long frame goes to the spool before its first large read | 69 |

That threshold has a price. The release build of b45489b7, with the setting in its environment, in CPU time of three nodes:

| | Default, one run | 2 MiB, two runs |
|---|---|---|
| Small put | 0.63 ms | 0.61, 0.62 |
| Write of 8 MB | 94 ms | 125, 133 |
| Download of 120 MB | 120 ms | 240, 190 |

Three more runs failed on a leader change under the machine's load. So the low threshold applies only while the spool is in use. The relaying node then grew by 105 MiB.

## Forwarded requests over HTTP/2

A forwarded `get` took 0.52, 0.49 and 0.50 ms of CPU time with HTTP/1.1, and 0.58, 0.49 and 0.47 ms with HTTP/2, in alternating runs of 5,000
requests from eight clients. The difference is within the noise. The throughput of one connection on an idle machine was not measured.

## A mix under a memory cap

One run of 30 minutes, with the low threshold always on. Three nodes had 4,096 descriptors, 64 MiB each of bulk bytes and cache, and an `RLIMIT_DATA` of
1,664 MiB, which is their documented total. The load was 36 devices on links of 512 kbit/s with downloads of 8 MB, 12 of them with uploads of 6 MB, and 10,000
webhooks for an unreachable target. Every 45 s came 600 change streams, 120 unread event pages and 90 unread lists. A node was killed 13 times, and its devices
reconnected. There was no large reconnect storm.

| | Result |
|---|---|
| Highest resident memory of a node | 748 MiB, with no trend. No allocation failed |
| Another household's 2,774 actions, apart from the 15 s after each kill | p50 28 ms, p99 157 ms, longest 558 ms |
| Longest push to a fast device in a household of slow ones | 0.1 s |
| Devices that had their first download, and their upload, at the end | 36 of 36, and 12 of 12 |
| Failed requests | 3 of those actions got `EPIPE`. Their client reused an idle connection without checking it, which the node had probably closed at its limit |
