# The device store and its connections

## Layout

The targets were 200,000 applied writes a second, files at most 1.5 times the live keys and values, and 16 MB of memory.

| Option | Per applied write | Size, estimated for 376-byte items | Result |
|---|---|---|---|
| One row per write and a key index | two B-tree inserts, and a lookup and update to supersede | 1.35 times before any garbage | Not built: no room under 1.5 |
| Received batches stored as they are, and one index row per key | one insert, or a lookup and an update | 0.7 times | Built |

These sizes are arithmetic, not measurements, and only the second design was built. It costs reads: a `get`
decompresses one record, so records above 384 KiB are split, compaction rewrites to 64 KiB, and a listing reads each
record once per page.

- Pending writes are rows of their own, overlaid in the index. A positioned write that only a pending write supersedes
  is marked shadowed, so the log stays self-contained for peers.
- A staged catch-up is stored and indexed as it arrives, and is invisible because its positions are above the head.
  Finishing it scans the index once and copies nothing.
- A change sequence per item would cost another index. The change feed uses a read token and the key columns instead.
- Index updates are buffered and sorted by key.

## The cost of applying writes

`device_benchmark operations` on 20,000 items, median CPU ms in three alternating runs, at a load average of 100 to 150.
Each row adds one commit to the row above.

| Change | Assign 1,000 | Apply 4,000 | Maintenance | Save 1,000 in one commit |
|---|---|---|---|---|
| One SQL row per key | 14.7 to 16.5 | 19.0 to 20.3 | 6.6 to 7.3 | 23.4 to 25.4 |
| Prefix-compressed blocks; pending writes read and deleted by runs | 12.0 to 13.1 | 12.6 to 13.6 | 6.6 to 7.4 | 28.0 to 29.6 |
| A recent level in front of the base | 11.8 to 13.7 | 8.3 to 9.7 | 6.9 to 7.3 | 29.9 to 32.2 |
| A read flushes the update buffer only for its own key; 2 MiB of cache, not 4 | 11.7 to 13.6 | 8.0 to 9.8 | 6.6 to 7.3 | 22.0 to 24.6 |

The apply column shows the blocks alone. The assign column mixes them with the runs, which were not timed apart, and
from the third row on it includes a merge of the recent level. On 500 items, all changes took the assignment from 8.3-10.3
to 5.0-5.7 ms and the apply from 9.6-11.9 to 6.6-7.3 ms. In `catch-up`, thousands of writes a second went from 111-123 to
143-182 (bootstrap), from 40-55 to 69-85 (4,000 writes) and from 47-58 to 107-115 (60,000 writes).

The cost: a single put or received write takes 30 to 50 µs more (about 12%), because it rewrites a block, and 1,000 saves
on 500 items take 16 to 18 ms, not 14. Those figures include an unrelated locking fix; an empty step grew by 3 µs.

- Wrong guess: that SQL statements dominated. With the blocks, 40% of a bootstrap was still system calls, mostly for
  index pages that every 1 MiB commit wrote again. That led to the recent level.
- No gain: `fdatasync` in place of the bundled SQLite's `fsync` (put 281-409 µs against 269-360).
- Not built: recent changes in memory, rebuilt at open. It moves the cost to the cold reconnect.
- Not built: `secure_delete = FAST`. It would save writing the zeroed pages of the pending table, but could leave deleted
  values in free pages.
- What remains is mostly the kernel: two `pwrite` calls per WAL frame, extending a truncated WAL, and the checkpoint's
  copy. A VFS that joins WAL writes, or records in files outside SQLite, is the next step. On 500 items the maintenance
  after 5,000 writes takes 15 to 16 ms, and was not improved. A get decompressed its whole record.
- The device's metadata is twice the server's. It keeps a second copy of each key in the index, and its key columns are
  uncompressed. The server's series in `docs/images/year-metadata.svg` was read back from `server-metadata.svg`, not rerun.

## The devices' CPU in a storm

A full storm cost its devices 580 to 800 CPU seconds, and saturated their 20 cores at the peak.

"Short storm" is `storm.toml` at scale 0.05, with time compressed 3.3 times (30 s, rates scaled to match) and two workers
on four cores. The machine was shared, at a load average of 45 to 160, and the same build took 15 to 35 s from run to run.
So each pair below ran at the same time on different cores, once, and a difference under 10% means little. Starved
devices look cheaper, because they apply more messages per step.

### Roofline

Counted in the short storm, per returning device and with the live traffic of its household: 18 steps, 19 commits, 180
WAL pages, 930 index updates (550 of them positions for writes that it held) and 240 uploaded writes. Online, one step
is one commit of 3.7 pages.

| Work | Amount | Least CPU, ms |
|---|---|---|
| TLS handshake | 1 | 0.4 |
| Decode and index | 930 writes at 1 µs | 0.9 |
| Compress | 790 writes at 1.2 µs | 0.9 |
| WAL and checkpoint | 180 pages at 8 µs | 1.4 |
| Steps, with two thread wakeups each | 18 at 50 µs | 0.9 |
| Total | | 4.5 |

The rates are estimates from warm microbenchmarks. The measured cost is about 21 ms, the fleet runner
included. An online step takes 0.6 ms in the storm and 30 µs in a loop on one store: the likely cause is that each
step finds its device's memory out of every cache, and the VM has no performance counters to confirm it. The profile is
flat. At the end, storing chunks is about 18%, and commits with checkpoints, the actions' steps, the connection tasks and wakeups about 10% each.

### Changes

| Change | Device CPU, s, without and with it |
|---|---|
| A: an idle transaction stays open; item cache; recent actors in the state row; no step for a link's own commit; maintenance only when due; timer wakeups at least 0.2 ms apart | 35.4, 31.8 (the second under `perf`) |
| Huge pages for glibc's allocator (not kept) | 30.9, 27.3 |
| jemalloc with huge pages, preloaded (not kept) | 20.9, 21.5 |
| mimalloc with huge pages, preloaded | 20.9, 17.9 |
| A, mimalloc, the index of watched reads, no step for a link's own action changes, small records stored unchanged | 32.3, 25.9 (the second under `perf`) |
| mimalloc never returns memory | 24.6, 23.0; and 15.7, 14.5 |
| 6 blocking threads per worker on tmpfs, not 48 | 23.7, 20.9 |
| Also 2 runtime threads, not 6 (not kept) | 20.9, 20.7 |
| All kept changes | 26.2, 16.6; 20.9, 15.5; 22.1, 14.5; 24.9, 19.5 |

The parts of A, the deferred commit notifications, the effect runner's own wakeup, the seek within a block and the
delivery at TLS record ends were not timed alone. Each removed an entry of 1 to 3% from the profile or a share of the
wakeups. In one pair at a load of 160 the gain nearly vanished (15.0, 13.9). More than half of the whole gain is the
runner's (allocator and threads), and no real device has it.

- Wrong guess: that SQLite's commits dominate. They were 7% with their checkpoints; wakeups were 14% and `malloc` 8%.
  So a commit log outside SQLite was not built.
- Not built: not syncing downloaded data. The runner's stores are on tmpfs, so it would gain nothing there, and a device
  could show or acknowledge a write that a power loss then takes back.
- Not built: deleting assigned pending rows only when the table can be emptied (2 to 3% by the profile).
- A part of the reconnect tail is not CPU at all. The same four watches had 300 to 420 ms of excess in every run, because
  a sibling's later upload went ahead of the end of their own exchange.

### Reads

A get read and decompressed its whole record, up to 384 KiB, and most of that time was the `pread` of overflow pages.

| Change | Result | Kept |
|---|---|---|
| A cache of read items, invalidated by each index update | 1 µs for a hit | yes |
| A zstd frame per 64 KiB, stored as its own row | Read p99 in `catch-up` from 0.7-3.1 ms to 0.2-0.8 ms, in three alternating runs. Applying 4,000 writes costs 17 to 29% more, together with the next row | yes |
| The store's own records 32 KiB, not 64 | Metadata after a year 47%, not 43%; the maintenance after a reconnect 35% slower on 500 items | no |

Compression ratios at level 1, by frame size:

| KiB | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|
| Values like the workloads' | 2.80 | 2.93 | 3.01 | 3.05 | 3.08 |
| English prose | 2.12 | 2.23 | 2.25 | 2.31 | 2.46 |

Smaller frames would make a first read cheaper still, but 5% more bytes is over 100 ms for a busy household's watch.

### Catch-up and metadata

- Packing the base's blocks at each merge took the metadata after a year from 43% to 35%. It did not change the rate of a
  catch-up measurably.
- Steps of 2 MiB of input, not 1: bootstrap CPU from 745 to 655 ms and 60,000 writes from 493 to 393 ms, for 4 to 6 MiB
  more memory. Not kept, because memory also misses its target.
- The index is 37% of a catch-up's CPU, and commits and checkpoints another 34%. Reaching 200,000 writes a second within
  16 MB needs a transaction that keeps reading from the socket, so that one pass over the index covers 16,000 writes
  without holding their messages. It would help only on links above about 100 Mbit/s, and was built later:
  see `storm-tail.md`.

## Silent nodes

A single timeout cannot tell a paused node from a busy one, and reconnecting from a busy node adds handshakes during a
storm. So the device pings first, opens a second connection only if that is unanswered, and switches only once the
cloud has welcomed it. In one run of the cluster test (development profile, loopback, loaded machine) an action
committed in 420 ms with its leader paused, and in 32 ms with its leader killed.

## What the property tests found

| Finding | Frequency | Fix |
|---|---|---|
| A put based on an absent read was not flagged if a concurrent delete arrived and was purged between read and save | 1 of 40 seeds with purging | Such a read keeps its own position when it is below the purge horizon |
| After a cloud restore, other devices saw a prefix of a compacted upload before its repair | 2 of 600 seeds | The authority appends the upload and the repair in one round, up to 12 MiB |
| A restored log reuses positions, so read positions and the purge horizon from the lost log were compared with new ones | 2 of 40 seeds with all faults | Clamp to the fork, and restate the horizon at the repair |
| A staged catch-up from the lost log survived a chunk of the new log, and the session never became idle | 1 of 300 seeds with all faults | Discard it unless the epochs agree |
| A delete purged only in the lost log cannot flag a put that reached the restored cloud first | 1 of 300 seeds with all faults | Partly fixed, see below |

With the first two fixes, four of the five fault mixes passed 400 seeds each. With all fixes, all five pass the default
seeds, and two (no faults, and cloud restores) passed 1,500 before that run was stopped. The first version of the harness had no step limit, so the fourth finding was a hang, not a failure.

## Review of the two limits after a cloud restore

**Lost deletes.** The first verdict was that flagging afterwards would flag nearly every put. That holds only for inserts.
An edit names the version that it supersedes, and the rewound device reports which versions it has seen superseded. If it
holds no successor, the successor was a purged delete. The repair now flags those edits. The exemption also hid a worse
case: a delete that was in the backup and correctly in conflict was retired by the repair, which removed the flag. One
scenario test covers both. `lost_deletes` stays in the model for what the log cannot show: an insert, an edit whose
ancestors are compacted, and an edit that the rewound device holds itself. The last needs the device to report which of
its writes had a position in the lost log. With all faults, 500 seeds pass, and one of them (32) needs the exemption.

**Uploads above 12 MiB.** Kept. One append is one Raft entry, and hiding the parts from other devices would block the
household for as long as the uploader is away. A fix needs an invisible staged upload on the server.

## Cheap point reads

| Option | Result |
|---|---|
| Frames of 8 KiB on the wire | Not built: 9% more bytes on every link |
| Encoding each received record again | Not built: about 1.2 µs a write, of the 2.5 µs that a catch-up may take |
| Splitting a record into rows of 8 KiB after 8 sparse reads | Kept. A get falls from 86 to 122 µs to 22 to 28 µs. The busy devices' storage amplification rose from at most 0.86 to 1.00 |
| An item cache that grows when an evicted key is read again | Kept. 2.7 µs once 20,000 items fit. A read that finds the writer busy has no cache, so the gain in a fleet is smaller |
| Sharing the item cache with the second connection | Not built: it needs the keys of the running transaction and of each commit since the reader's snapshot |

## The page cache, and what bounds a catch-up

Three alternating runs of `catch-up`, for 4,000 writes:

| Page cache | Thousand writes a second | Peak memory, MiB |
|---|---|---|
| 2 MiB | 121 to 137 | 14.9 to 15.4 |
| 512 KiB, the new default | 135 to 150 | 13.7 to 14.0 |
| 256 KiB | 141 to 144 | 13.5 to 13.6 |

A cache that a scan fills costs a page fault for each page and saves nothing. For 60,000 writes the ranges overlap (170 to 242,
and 178 to 199). A later comparison on the slowed VM gave 96 to 111 with 2 MiB, 102 to 114 with 512 KiB, and 97 to 120 and 12.6 MiB
with link-time optimization too. Mapped code is 10 MiB of the peak, so 12 MiB needs a smaller binary.

By a `perf` timeline the 29 ms are 10% handshake, 10% the sender, 20% receiving and storing, 43% the index and 17% the commit.
400,000 writes a second allow 10 ms, so no change to the index alone reaches it. Indexing after the sync has returned would
show about 240,000 and save no work, so it was not built.
