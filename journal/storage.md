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

## Decisions without a benchmark

- **One catalog for the node** is the commit point, so a checkpoint is one rename whatever it covers, and recovery
  reads no household. It is rewritten whole, which a node with millions of households could not afford.
- **An index entry holds all live versions of its key**, and compaction reads only the index's bitmap. Replaying the
  held writes would revive w1 once w2, its only successor, had been dropped.
- **Backups are logical, by log position.** Replicas compact independently, so a backup of files would start over at
  each change of leader and upload every compaction again. A restore goes through the Raft log and publishes a
  household in the same entry as its hold; a separate request for the hold would leave a window with an open gate.
