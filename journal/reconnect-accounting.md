# Where a reconnect's CPU time goes

The targets were under 3 ms of server CPU for a heavy reconnect, and under 3.8 ms with indexing and the archive. **Both are
missed.** No part is above a seventh of the total, and no change below gains more than 4% of it.

## Method

`scripts/account-cpu.py` samples the servers' cores, and counts a user-space sample for the function that it is in. Each column
is one run on an idle 32-core AMD EPYC VM with three servers, on loopback and ext4 without a journal. *Heavy* is
`storm-capacity.toml --scale 0.5`. *Small* is `storm-300k.toml` with 853 households on three one-core servers, in 22 s.
The later repeats of these runs lost 180 to 1,000 s to the host, and gave 8 to 20 ms for a heavy reconnect on 0.3.0.

"New" is de707a1c before its last rebase. **It has the regression of the next section**, so its heavy column shows that.
"Fixed" is 6369524f, on another VM that lost 126 s to its host: by the handshake's row, that column is about 1.45 times too high.
Two further runs there, which lost 8 and 12 s, took **6.80 and 7.39 ms**. So a heavy reconnect is not cheaper than in 0.4.0, and is probably dearer.
Corrected by that factor, the rows of the authority, sessions, allocator, storage and generic code are still about 500 µs above 0.3.0. No commit was bisected.

| µs per reconnect, three nodes | Where | Heavy, 0.3.0 | Heavy, new | Heavy, fixed | Small, new |
|---|---|---|---|---|---|
| **Kernel** | | | | | |
| TCP send, with the receiver's half of loopback | Leader, mostly | 693 | 916 | 1,233 | 367 |
| TCP receive, accept and close | All | 164 | 183 | 308 | 94 |
| WAL writes | All | 398 | 443 | 704 | 244 |
| Household files: writes and syncs | All | 250 | 313 | 414 | 125 |
| Household files: reads, indexing and scrub | Leader, mostly | 75 | 362 | 101 | 38 |
| Page faults and mappings | All | 213 | 334 | 333 | 59 |
| `epoll`, futexes and timers | All | 192 | 281 | 437 | 163 |
| Other, such as interrupts | All | 165 | 355 | 263 | 123 |
| **User space** | | | | | |
| Handshake | Leader | 327 | 341 | 485 | 319 |
| Encryption | Leader, mostly | 275 | 260 | 361 | 34 |
| zstd: validation, and packed keys | Leader | 208 | 1,718 | 322 | 211 |
| Copies | All | 249 | 348 | 412 | 85 |
| Checksums | All | 89 | 103 | 124 | 10 |
| Key columns: validation, the gate's scan and summaries | All | 197 | 401 | 352 | 86 |
| Authority and gate | Leader | 152 | 309 | 361 | 133 |
| Storage | All | 116 | 489 | 246 | 112 |
| Raft | All | 197 | 251 | 407 | 137 |
| Sessions, frames and serialization | All | 175 | 281 | 469 | 191 |
| Executor and Tokio | All | 346 | 410 | 678 | 242 |
| Allocator | All | 139 | 292 | 322 | 175 |
| Collections and other generic code | All | 441 | 1,920 | 793 | 397 |
| **Sampled** | | 5,055 | 10,309 | 9,129 | 3,345 |
| **Counted by the kernel** | | 5,484 | 10,850 | 9,478 | 3,633 |
| **Limit** | | 1,300 to 1,600 | | | [400](time-table.md) |

The heavy limit is a prototype of the I/O alone, with one thread, one write of each byte, and resumed handshakes.
Every node leads and follows, so "Where" is from the code. The threads of the WAL and of household files run alike on all three, and took
1,045 µs of the first column. A small reconnect has 1.25 Raft entries, 3.8 requests, 7 writes to devices and, before the lazy cycle, 28 calls of `epoll_wait`.

## Where 0.4.0's 20% came from

Release builds of 984b730 and 1a6e2cde ran `storm-capacity.toml --scale 0.3` under `perf record --call-graph dwarf -e cpu-clock`, at a machine load of 40 to 85.
A *unit* is a sampled µs per reconnect there, and about half a µs on an idle machine. The totals were 9,693 and 12,015 units. Validation, which did not
change, took 388 and 397, so the profiles are comparable. Instructions were not counted: the largest cause is kernel time.

| Cause | Units | Evidence |
|---|---|---|
| [Heartbeats to devices](silent-nodes.md) | 880 | A device stays connected for 16 s after its reconnect, and gets 8. In 7 idle seconds the executors took 749 units against 375 |
| Events: derived, and stored by three replicas | 111, and about 200 for their files | Under `strace`, the shards' event segments were 204 of 410 file syncs and 63 of 243 new files |
| The runner's reading of every node's metrics, each second | 180 | It is new in the runner, and no cost of the product |
| The authors of stale keys | 125 | Each name scanned a key column again |
| Not attributed | About 800 | 365 are the WAL's thread, whose code and bytes did not change, so that is probably the machine's load |

**Wrong guess: the cause is on a reconnect's path.** Scope and leaf checks, audit records and TLS cost the same or nothing: ingestion took 590 and 573 units,
and the record layer is the same code. The benchmark divides 20 s of CPU time by the reconnects of 5 s, so it also counts what idle connections cost.

## The same lookup, a second time

731c21a4 named the author of each stale key by looking up its versions. That decompresses a record, folds the tail's keys and queues an
index job, and nearly every held action has stale keys. [It had happened before](reconnect-cost.md#a-fix-that-tripled-the-cost), and the test
from then covers only the check of the reads. The gate's scan now returns the position of each key's last unseen write, and the author
is read from that row of the key column.

## Each change alone

Figures "in a profile" are from a machine with a load of 35 to 100, where a heavy reconnect took 8 ms.

| Change | Gain | Kept |
|---|---|---|
| Read a key column once, line by line, before scanning it | Summaries 148 to 102 µs in a profile | yes |
| A large append ends at a page | Partial writes and their writeback 87 µs to under 40 in a profile. It costs 2 KB per append | yes |
| Both together | Not resolved: the writer thread took 894 µs before and 916 after | |
| A record's keys are compressed once for all downloads | Up to three of four compressions on slow links, which took 381 µs in a profile. Not timed | yes |
| A node verifies a certificate's issuer once | About 100 µs by the profile. Not timed, and none in a workload with `cold_start` | yes |
| A short catch-up shares the write of the replies | 0.7 writes at most. Small: 4.84 and 6.98 ms against 4.90 and 6.86, so no CPU time | yes, for the packet |
| The scrub reads 256 KiB of an index at once | One read in place of 32 | yes |
| mimalloc, preloaded | Heavy: 9.62 against 7.72 ms with huge pages, and 11.65 against 10.90 without | no |
| 16 households share the wakeup for their heartbeats | In 7 idle seconds, sending fell from 153 to 91 units. Wakeups fall from 30 to 3 a second, by calculation | yes |
| [Surplus appends](#surplus-appends) | The WAL's threads: 15.5 to 16.1 switches against 12.2 to 13.0, and 691 to 752 µs against 627 to 714. The total is within the noise | yes |
| The buffers of the WAL and of the tails are huge pages | Pinning them fell from 88 to 20 units, in part by the fewer writes above | yes |
| A refusal's authors come from the gate's scan | 32 units to none for committed writes. Names from the round's own upload still take about 65 | yes |
| Events use the values that validation has decompressed | None here. In `storm-steady`, whose uploads hold action records, it removes a decompression of 248 units in 17,591 | yes |
| The cluster clock is not published after every WAL write | In the storm of [the leaves' comparison](#leaves), 423 of 22,738 units against 104 of 18,742 | yes |
| [A device dials its leader again](#leaves) after a failed session | With leaves, 491 and 515 connections against 382. No CPU gain was resolved | yes |
| `MADV_POPULATE_WRITE` before the copy into a new buffer | Faults and that call took 337 units against 255. Alone it had mapped 132 KB in 92 µs against 130, but most buffers are reused | no |
| Thin link-time optimization | 6.16, 5.80, 6.41 ms against 6.47, 6.08, 5.83 | no |
| Fat, with one codegen unit | Not timed: the build had not ended after 400 s on 32 cores, beside two others | as the profile `production` |

The times in ms are from an idle 32-core VM, with two runs of `--scale 0.5` at once on 16 cores each. The commit "Try mapping a large buffer's pages in one call" has that trial.

**The regression is reduced and not removed.** In that arrangement, alternately, 0.3.0 took 5.67, 5.59, 5.74, 5.83, 5.18 and 5.17 ms. With the first five of these changes and
the losing `madvise`, 0.4.0 took 6.47, 6.15, 6.08, 6.17, 5.83 and 6.28 ms, which is 9% more by the medians. 1a6e2cde did not run there, so the gain from 20% compares two VMs.
`storm-steady` and `storm-small` were not timed.

## Surplus appends

A bulk entry was synced three times at once, although two syncs commit it. The leader now marks the append to one follower as surplus, and that follower
writes it with its next WAL write or at its next tick. [An earlier trial](reconnect-cost.md#switches-each-alone) delayed the append itself, which put up to 1 MiB ahead
of a gate entry and left the follower's log behind at a failover. Here at most `max_bulk_bytes` wait, in the follower's memory. If the other follower stalls,
one bulk entry of each shard is late by up to a tick. Without a fault none is: in `storm.toml` at scale 0.04 a round took 4.7 ms against 4.9, once, on a loaded machine. Small entries are never surplus, because the faster of two followers shortens the gate's tail.

## What stands in the way

| Not built | Most that it can gain of 5,484 µs | Why not |
|---|---|---|
| Values stay in the WAL, and household files refer to them | About 350: the files' writes, one copy and one checksum | Keys and headers still need their write. Erasure, snapshots and repair would all need a second kind of file |
| No copy between socket, entry and file | About 250, less what moves | The time is the first touch of cold memory, which the checksum or the cipher then makes |
| No validation of values | About 200 | One faulty device could store a batch that no other can read |
| Tickets that survive a device's restart | About 220 | rustls 0.23.49 cannot construct one from bytes |
| aws-lc-rs | About 170 | A large C build |

All five would leave about 4.3 ms. The rest is TCP, syncs and wakeups, and about 1.9 ms of user code in which no function is above 1%.
Downloads were already served from stored bytes, and a batch was already validated once.

| Also not built | Units of 12,015 | Why not |
|---|---|---|
| Fewer heartbeats, to devices and between nodes | About 1,800 | They are the promised detection of a silent node, in 4 s and in 350 ms. A real storm divides them by more reconnects |
| A heap of huge pages | 330 | A new 132 KB took 13 µs against 130 where the host had backed the memory. Where it had not, three trials lost more than that |
| Bulk entries wait for a shared slot of 20 ms | [5%](reconnect-cost.md#switches-each-alone), before surplus appends | It adds 10 ms to every reconnect of a node that is mostly idle |
| The leader ships each record's summary | 90 | A second source for stored bytes |
| `Welcome` and the replies share the writes that follow them | 100 | Each would wait for a commit or a cold read |

## Cold households

`storm-cold.toml` does not show the slow case, because its tails are short and its keys are indexed: a cold household there takes at most about 40 file
operations. The example `cold_reads` of `homestate-storage` has 120,000 unindexed writes and a tail of 1,000 records, and evicts the page cache.
It times storage alone. Medians of five in ms, from two alternating runs on a loaded machine:

| | 0.4.0 | Now | Change |
|---|---|---|---|
| Load | 103, 87 | 17, 10 | A tail of many records is prefetched. It took a read per record, in sequence |
| Load and read a key | 78, 82 | 13, 11 | The same |
| Load and scan everything for a key | 149, 132 | 24, 29 | The filters skip records |
| Load and scan everything for a prefix | 146, 158 | 32, 45 | 32 key columns are requested at once |
| Load and compute the live positions | 295, 252 | 43, 65 | Only keys with a superseding write are sorted and looked up |

The last row, which a new device or a staged catch-up needs, can still hold the household's gate for over 50 ms. No run had a memory limit.

**Wrong guess: one detector of forward reads serves every pass.** It took a scan of large records for dense, read their values too, and left the
scans at 95 to 112 ms in a development build. A segment's offsets are known, so only a tail needs a guess.

## Leaves

In a profile, three quarters of the additional time was the archive's flushes: after every write, each full replica waited to be told that it was archived, and that made the flush urgent.
Now only a leaf, a reply, a grant or a `sync` does. Any other report follows the flush of each second, so a hub may serve a leaf that much later, and
not at all while its household writes several times a second.

[The same runs as before](leaves.md#measurements), concurrently on a contended host, in ms per reconnect:

| Without leaves | With leaves, before | Now |
|---|---|---|
| 35.1, 25.2 | 53.6, 36.1 | 43.7, 31.5 |

So leaves cost 25% more, and cost 43 to 53% more before. **The target of 10% is missed.** By the earlier profile, the rest is the flushes that leaves themselves wait for, and one
report to each full replica after a push. A node flushes at most 40 times a second, so the first part shrinks with its load. A peer serves a leaf only
if its whole log is known to be archived, so the reports cannot be much rarer.

Three later pairs had 120 households on three servers, with 360 returning devices in 25 s, `--archive directory`, and a machine load above 100. The first and third were profiled.

| ms per reconnect | Without leaves | With leaves | Connections |
|---|---|---|---|
| First pair | 26.8 | 33.6 | 365, 515 |
| Second pair | 16.0 | 20.2 | 364, 491 |
| With the fix below. The run with leaves had 18 elections | 22.7 | 28.8 | 366, 382 |

In the first pair the archive's threads were 2,340 of 5,500 additional units, and relays and handshakes about 1,600. **Every leaf was relayed.** After one failed session a device dials
its leader last. The relay's hint then marked that leader as unreachable, until a move after 20 s in the foreground, so a device with short sessions never returned to it.
That applied to any device, and is fixed: in a run of 13 households, none of 40 sessions was relayed, against 8 of 40. Why each leaf has a failed session in the runner's setup was not traced.

The flushes remain. Each writes two objects with two syncs each, and asks its shards for a read barrier. Fewer would delay a leaf's decisions and pushes, so **the target is still missed.**
