# Server storage

All figures are from `bench/storage` on a 32-core AMD EPYC VM with ext4, shared with builds (load average 5 to 40
unless stated), so CPU times vary by up to a third between runs. `docs/storage.md` describes the workloads.

## Problem

A reconnect may cost 4 ms of server CPU over three replicas, and storage was given about 1 ms of it. The design's own
figures for fjall were 0.9 ms for the batches and 10 to 17 ms for a per-write index. A node holds about 20,000
households, most of them cold, and deleted values have to leave the files.

## Engine and index

CPU ms per reconnect on three replicas, mean of eight storms, three alternating runs:

| Option | Runs | KB written per replica |
|---|---|---|
| Segment files, index built in bulk (chosen) | 2.06, 2.94, 3.04 | 173 |
| fjall, per-write index | 14.80, 15.71, 15.52 | 467 |
| SQLite, per-write index | 16.75, 16.20, 15.72 | 918 |
| fjall, no index | 1.20, 1.24, 1.41 | 277 |
| SQLite, no index | 1.11, 1.19, 1.31 | 160 |
| Segment files, first storm only (no index is built) | 0.61, 0.69, 0.61 | 140 |

The index decides the result: a per-write index adds about 14 ms, and the bulk one about 2 ms. The files themselves save only about
0.6 ms over either library. Their other advantages are that a household can be compacted, moved and deleted alone, and
that a follower appends without a read. The price is a cold read of a user key: 3.5 to 4.9 ms, because it scans the
tail's key columns, against 0.2 ms for SQLite's row (which has no value).

The comparison favours the libraries in that they keep only one version per key and never compact the log. It counts
against fjall that each storm ends with a memtable flush. "Beyond memory" is emulated by evicting the page cache before
each storm, not by a memory limit. RocksDB was not built, because it needs libclang.

Three later runs of the chosen design, at a load average of up to 159, gave 3.71, 2.31 and 3.73 (first storm 0.84, 1.18
and 0.61). One first storm beside another sync-heavy job gave 1.71.

**The 1 ms budget is met only by a storm that does not trigger indexing.** Amortized, it is missed by a factor of two
to three. From 180,000 items the mean is 4.23, 4.38 and 4.12, and from 7,000 it is 2.37, 3.11 and 2.75, so the cost
does grow with the household. Each index build looks up the tail's keys in the older runs, and random keys touch every
block. Not tried: runs that keep their superseded versions unresolved until a merge. That removes the lookups, but the
live bitmap and the counts that drive compaction would no longer be exact.

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| Write back 512 KiB at a time before `fdatasync`: p99 of a concurrent synced append, four alternating runs | 20.6, 22.4, 21.1, 21.5 ms | 1.3, 1.3, 1.1, 1.2 ms |
| The same: duration of the checkpoint | 605, 234, 216, 261 ms | 343, 333, 260, 295 ms |
| Compress user index blocks and key columns in the weekly erase: stored bytes after a year | 36.0 MB | 30.9 MB |
| The same: metadata / state | 25.9% | 19.0% |
| Touch 64 sorted writes ahead while indexing: mean CPU per reconnect | 3.24, 3.36 ms | 3.09, 2.77 ms |
| Replace that by sorting compact rows, and inline the core's helpers | 2.26, 2.64, 2.37 ms | 2.41, 2.36, 2.24 ms |
| Weigh the superseded share by stored bytes, and filter from 15% behind the horizon: download amplification of `weeks-offline.toml` at scale 0.05, one run each | 1.72 | 1.15 |

The two runs of the last row also differ by other commits to the cluster. In the second, a server's storage
amplification was 0.87 to 0.88, with 114 MiB of household files and 13 MiB of Raft log. In the first the maximum was
1.99; its files were not kept, and no code that decides what this crate stores changed in between.

Indexing also waits for a burst of writes to end, so that an import builds one run and not several. Its effect was not
measured alone.

## Wrong guesses

- I first started writeback of 128 files at once, to share journal commits. That filled the disk queue and would have
  put 20 ms into the gate's p99 at every checkpoint of a storm.
- I expected 350 ns per indexed write, and then blamed cache misses for the roughly 550 ns that I measured. Compact
  rows gained nothing beyond the noise. The profile is flat: the sort is a tenth of the deferred work, and the kernel a
  third. They were kept because they are simpler than the prefetch.
- After compressing key columns, the metadata benchmark showed 15.7%. It subtracted uncompressed live keys from
  compressed columns. Counted properly it is 19.0%, or 22.3% with the columns uncompressed.
- I weighed the superseded share of a catch-up by positions. Positions that compaction had already dropped then counted
  as live, so the laptops that were away longest received the overwritten tail unfiltered.
- I expected metadata to level off within the year. A household keeps as many tombstones as items, which this one
  reaches after almost three years, and a tombstone holds its 32-byte key twice, in the log and in the index.

## Deferring user keys

Every replica sorted each tail and looked it up in the older runs, although uploads, downloads and the check of a read
set use none of that. Now a replica indexes actors and system keys, and leaves user keys until it is asked for one, or
until a compaction, a purge or the erase may be due. An 8-core VM, 10 households, ms per reconnect on three replicas:

| Step | Mean of eight storms | Cold read of a user key |
|---|---|---|
| Before | 2.81, 2.59, 3.15; later 2.22, 2.55, 2.51 | 2.6 to 4.2 ms |
| Defer user keys, and estimate the superseded bytes from the key columns | 1.34, 1.38, 1.31 | 14 to 15 ms |
| Keep those totals in each record's header, so that no key column is read | 1.03, 0.92, 1.12 | 12 to 15 ms |

**Part of that gain is work that moves out of the storm, and the total did not fall where the erase dominates.**

| Counted | Before | After |
|---|---|---|
| 52 storms without an erase, in which the deferred keys reach their bound twice | 5.16, 5.53, 5.20 | 3.08, 3.31, 3.09 |
| An erase after every second storm, which is this workload's real week | 31.5, 30.8, 29.7 | 31.5, 30.9, 31.7; later 27.7, 28.9, 29.6 |

The erase had never been measured. It costs about 0.1 s per household and replica. I attribute that to compressing
every record again, since nearly each 64 KiB record holds a superseded value. It runs at low priority, and takes 0.4%
of a core on a node with 20,000 households.

In `storm-steady.toml` at scale 0.15 the indexing thread took 1.45 ms per reconnect before and 0.61 ms after, one run
each. Half of the rest decompressed whole uploads for their few system values, so a read now decompresses only the zstd
frames that it needs. The next run gave 0.64 ms on a host that was a quarter slower, so that gain is not separated
from the noise. The totals of the three runs, 10.6, 11.1 and 14.8 ms, followed the host, and show no gain.

| Tried | Result |
|---|---|
| Direct writes for the whole pages of an append of 64 KiB or more (aa85bdc) | The writer thread took 0.52 against 0.62 ms in `storm-capacity.toml`, one run each on a noisy host. Indexing then read the same bytes from the disk: 2.13, 2.28, 2.29 against 1.97, 1.94, 2.10 ms. Removed |
| No kernel read-ahead for household files | 1.04, 1.20, 1.15 against 1.05, 1.02, 1.24 ms, and a slower erase. Not committed |

Not built:

- A longer tail alone. The gate of a cold household would read every key column that has a system key.
- Liveness from the superseded versions, with no key index on followers. It avoids the sort, but a write supersedes
  only versions of its own key, so it must still read the old keys, and a new leader would build a whole index before
  its first grant check.
- Indexing `grant/` keys on every replica. They are user keys, so the first grant check on a new leader pays the cold read.

## Paging

110,000 items in random order, fetched 256 at a time, took 25.9, 25.6 and 25.2 s: each fetch decompressed nearly every
record. With a read-ahead window of values that grows to 16 MiB it took 3.8 s, because the tail's keys were collected
again and again in a cache of 64 MiB. With those keys folded at once and the default cache it takes 0.95, 1.03 and 0.90 s.
The longest fetch, during which the household's gate waits, rose from 80 to 240 ms.

## The data path, rebuilt

All figures in this section are from one 8-core VM with ext4 without a journal, whose speed drifted by a third. "Before" is
86d276d. Other parts of the server changed too, so the storms are compared by thread.

`storm-steady.toml` at scale 0.2, with reconnects from 1 to 2 s and 12 s measured. CPU us per reconnect on three nodes, in
alternating runs. The first run after the change was under the profiler, and had huge pages.

| Thread | Before | After |
|---|---|---|
| WAL | 1,122, 1,383, 1,327 | 1,450, 918, 1,133 |
| Household files | 699, 826, 725 | 860, 694, 781 |
| Indexing | 366, 520, 512 | 135, 107, 137 |
| Scrub | 289, 361, 252 | 59, 51, 53 |
| The whole server | 8,340, 10,090, 9,020 | 9,780, 6,960, 8,320 |

The unchanged workload at scale 0.5 took 11.7 ms before and 9.9 ms after, one profiled run each. **The target of 2.4 to 3 ms
is missed.** `reconnect --round-count 52` rose from 3.4 to 3.6 ms to 4.6 to 6.5, because it now ends just after a full index and
not just before one: 60 rounds took 5.5 ms before and 4.7 after, one run each.

### Each option

| Option | Before | After | Kept |
|---|---|---|---|
| Written spare files for the WAL: sampled time in its writes | 132 us each | 94, 96 us each | yes |
| The same, but refilled whenever one is taken (6b3d422) | 421 KB written per reconnect | 862 KB | no |
| Direct I/O for large log ranges: `reconnect`, writes on one replica, against `--without-direct-io` | 0.26, 0.28, 0.27 ms | 0.24, 0.22, 0.23 ms | yes |
| The same: its reads | 0.28, 0.36, 0.33 ms | 0.32, 0.31, 0.36 ms | yes, since one mode suffices |
| Huge pages for the two write buffers (c9f7390) | | 0.3 ms per reconnect of 200, all in their first touch | no |
| A header repeats its system keys, and a deferred run has no values of large records: indexing thread, sampled | 563 us per reconnect | 108 us, and about 100 us more in the writer | yes |
| Key filters: cold read beside 60,000 deferred keys | 13.7, 18.2 ms | 1.5 to 1.8 ms | yes |
| The same for the most written key, which every filter matches | 20.4 ms | 18.0 ms | |
| Prefetching those key columns at once | 18.0 ms | 5.4, 4.7, 5.0 ms | yes |
| Counting superseded versions without a loop: 1,000 rows, in a separate program | 25 us | 16 us | yes |
| A second cache for queries: longest gate lookup during `paging` | 240 ms | 0.1 ms | yes |
| Appending to the catalog: `checkpoint` with 1, 100 and 1,000 of 20,000 households changed | 13, 23, 115 ms | 0.3 to 0.4, 10 to 17, 86 to 91 ms | yes |
| Up to 30 s between checkpoints of thousands of households | 2,100 syncs a second | 660, both computed for 3,000 uniform writes a second | yes |
| Merging tiny records without the index: `aged --live --upload-count 30`, a week before its erase | 693, 639, 661 ms | 315, 272, 338 ms | yes |
| The same: that erase | 453, 444, 419 ms | 498, 441, 514 ms | |
| A scrub rate that follows the stored bytes: scrub thread, sampled | 140 us per reconnect | 26 us | yes |

With 690 MB stored under a memory limit of 64 MiB (`aged --household-count 40 --week-count 10`, one run each), a cold read
fell from 3.3 to 1.4 ms and from 1,269 to 147 KB. A cold download of 4,000 writes stayed at 2.6 ms, and the erase at 0.33 to
0.35 s. The memory limit changed no figure by more than the drift.

### The erase

It still costs most. An erase now copies a record that lost no write, so its cost follows the superseded writes only while
they are fewer than the records. CPU ms for a household of 100,000 items:

| Records | 1,000 writes a week | 10,000 writes a week | Stored KB |
|---|---|---|---|
| 64 KiB, before | 231, 139, 189 | 306, 271, 351 | 17,177 |
| 64 KiB, copied if intact | 184, 162 | 357, 335 | 17,173 |
| **16 KiB, copied if intact** | 131, 105, 109, 119, 142 | 337, 320, 326 | 17,744 |
| 4 KiB, copied if intact | | 287 | 19,591 |

With 16 KiB, `reconnect --erase-round-count 2` is no better: 36.7, 37.5 and 37.8 ms against 37.6, 35.0 and 33.6. English
text compresses 4% worse than with 64 KiB.

| Not built | Why |
|---|---|
| Erase on the leader, and copy the household to the followers | A copy costs 42 to 94 ms without TLS and sockets, so three replicas would cost about half. It would send eleven times the household's weekly writes between zones, to save about 0.5% of a core on a node with 20,000 households |
| Compress each value alone, against a dictionary | The dictionary keeps parts of deleted values, and a download would have to compress again |
| Keep the oldest index run through an erase | It would save an estimated sixth, and keeps purged keys for weeks |
| Preallocate household files | Each block is written once, so filling it first doubles the bytes |
| `syncfs` for a checkpoint | It also waits for every other process's data on that file system |

### Wrong guesses

- I expected 16 KiB records to halve the erase. Ten thousand writes supersede a few percent of the items, which by estimate
  still reaches nine records in ten.
- I expected direct writes to remove most of the writer thread's time. In a VM each request to the disk costs an exit, and
  the partial pages at both ends of an append add two. The header's summary took the rest of the gain.
- I took the weekly erase for the largest deferred cost. For a device that is online, indexing after every 1,024 records cost more.

### The remaining gap

The prototype costs 2.08 to 2.18 ms on this VM with one direct write, 2.36 to 2.40 ms with two, and 5.2 to 5.6 ms in the
old layout. Sampled us per reconnect on three nodes, in `storm-steady.toml` at scale 0.5, with huge pages and the
counting loop still in place:

| Item | Before | After | Prototype | What remains |
|---|---|---|---|---|
| WAL: writes | 754 | 615 | about 290, at the same cost per write | 5.7 commits against 3, probably because decisions and outcomes are later entries, and 0.7 writes to spare files |
| WAL: its thread's wakeups, page faults and opens | 183 | 243 | 0 | The prototype writes from its only thread |
| WAL: copy, two checksums and index | 255 | 256 | 0 | The prototype has no checksums |
| Household files: system calls and page faults | 685 | 538 | 250 to 300 | Three writes for each append, and a sync for each file |
| Household files: summary, copy and checksums | 203 | 328 | 0 | Each replica scans the keys. The leader could send the summary |
| Indexing | 563 | 108 | 300, estimated | One read for each large record's header |
| Scrub and idle checkpoints | 166 | 52 | 0 | |
| **Storage's threads** | **2,809** | **2,140** | **about 850** | |
| Reads on the executor | not separated | not separated | | |
| The erase, which no storm contains | 35,000 | 37,000 | not counted | Per reconnect, with one for every 10,000 writes |

## Decisions without a benchmark

- **One catalog for the node** is the commit point, so a checkpoint has one commit whatever it covers, and recovery
  reads no household.
- **An index entry holds all live versions of its key**, and compaction reads only the index's bitmap. Replaying the
  held writes would revive w1 once w2, its only successor, had been dropped.
- **Backups are logical, by log position.** Replicas compact independently, so a backup of files would start over at
  each change of leader and upload every compaction again. A restore goes through the Raft log and publishes a
  household in the same entry as its hold; a separate request for the hold would leave a window with an open gate.

## Thresholds

User keys are indexed only when a read or a compaction needs them, or at 131,072 writes or 64 MiB. A segment is rewritten when over half of it is
superseded, or the files exceed 1.1 times the uncompressed live data.

On the leader, a household that is being read caches its recent records and up to 4 MiB of blocks, for 5 to 10 minutes.
