# Where a reconnect's CPU time goes

The targets were under 3 ms of server CPU for a heavy reconnect, and under 3.8 ms with indexing and the archive. **Both are
missed.** No part is above a seventh of the total, and each change below gains 1% or less of it.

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

0.4.0's 13% over 0.3.0 was not isolated: no idle profile of 0.4.0 itself was taken.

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
