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
