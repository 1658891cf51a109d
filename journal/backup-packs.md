# Packs, and restores in batches

**Problem.** At 100,000 small households, 0.3.0 took 201,000 sequential PUTs for a first backup, wrote 16 MB and read 33 MB for a backup of no change,
and took 217 s and 455 CPU s to restore from a store without latency.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Objects | Packs of 1 MiB, made of documents with their own checksums. A document above 256 KiB is its own object | One checksum per pack: a flipped bit would lose 600 households. Larger packs: each deletion copies some |
| No change | The manifest has a hash of all heads and the list of packs, and shares the index of the previous backup | Index pages by id range: 1% of the households touch every page |
| Unused bytes | Copy one pack to one pack when over half is unused. The copy keeps its age, so a deleted value still leaves within 37 days | Uploading its households again: one small increment would cost a 50 MB upload. Merging packs: the oldest age would spread |
| A deleted household, or an erasure | The next backup uploads an erasing household in full, and copies each pack with unused bytes whose id range covers it | Waiting for the packs to expire: its bytes would outlive the pruned backups by 30 days |
| Restore | Batches of 4 MiB in id order, one ranged read per pack, and Raft entries of 256 KiB. A batch is loaded hidden and then published | One entry from `Begin` to `Publish`: the hold would need a second, in-memory log |
| External ids | One request to each directory per 4,096 ids. Only an id that a directory lacks is registered again | The 15 requests per household that every restore made |

## Measurements

Release builds, three nodes and 24 shards on one idle 32-core AMD EPYC machine, with an S3 mock that adds 30 ms to each request. A household has five items, a
budget and an external id. Three alternating runs. 0.3.0 was not run at 100,000, where its first backup would take 20 minutes.

| | 0.3.0, 2,000 | Packs, 2,000 | Packs, 100,000 |
|---|---|---|---|
| First backup, s | 26.3, 26.9, 26.1 | 4.6, 4.7, 4.8 | 9.9, 8.4, 10.0 |
| Its PUTs | 4,177, 4,176, 4,177 | 170, 170, 170 | 289, 297, 307 |
| 1% changed, s | 5.4, 5.4, 5.9 | 2.6, 2.6, 2.7 | 2.8, 2.7, 2.7 |
| No change, KB written; read | 341; 683 | 41; 78 | 50; 96 |
| Restore, s | 61.1, 61.8, 60.2 | 10.8, 10.8, 10.7 | 21.3, 21.1, 22.2 |
| Its CPU s | 22.3, 21.5, 22.4 | 3.3, 3.1, 3.6 | 92, 90, 97 |

Each run at 100,000 exceeded its time limit after the last phase had printed its result; two were deleting their data. The changes were measured only together,
with four steps per node in place of two.

## What remains

- 6 s of a restore are the ping of the previous cluster and its lease.
- A profile of a restore had 26% of the CPU time in the storage writer, which creates a directory and a file per household. The largest symbols were value
  lookups, probably those of the external ids in their directories.
- Each shard still reads every segment of its streams since the last backup, 16 at a time.
- Households share the fate of a lost pack, and the backups of a large unchanged shard that of their index. The next backup replaces an object whose
  size or entity tag has changed. A flipped bit that changes neither needs `verify-backup` and `--full`. At first every index was shared, and such a bit
  then made each later backup of an idle shard unrestorable. So an index of up to 8 KiB is written anew. Reading every index would miss the target of 1 MB.
