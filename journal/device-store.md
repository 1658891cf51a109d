# The device store and its connections

## Layout

The targets were 200,000 applied writes a second, files at most 1.5 times the live keys and values, and 16 MB of memory.

| Option | Per applied write | Size, estimated for 376-byte items | Result |
|---|---|---|---|
| One row per write and a key index | two B-tree inserts, and a lookup and update to supersede | 1.35 times before any garbage | Not built: no room under 1.5 |
| Received batches stored as they are, and one index row per key | one insert, or a lookup and an update | 0.7 times | Built |

These sizes are arithmetic, not measurements, and only the second design was built. It costs reads: a `get`
decompresses one record, so records above 384 KiB are split, compaction rewrites to 64 KiB, and a listing reads each
record once per page. The policy, which every write reads, has a small cache.

- Pending writes are rows of their own, overlaid in the index. A positioned write that only a pending write supersedes
  is marked shadowed, so the log stays self-contained for peers.
- A staged catch-up is stored and indexed as it arrives, and is invisible because its positions are above the head.
  Finishing it scans the index once and copies nothing.
- A change sequence per item would cost another index. The change feed uses a read token and the key columns instead.
- Index updates are buffered and sorted by key.

The benchmark (`examples/device_benchmark.rs`) has no results yet: the shared machine was reserved for the fleet runs.
The expected bottleneck is the index. With random keys, a small catch-up on a large store dirties about one 4 KiB page
per write, and writes it to the WAL and again at the checkpoint. If that misses the target, keep recent index changes
in memory and rebuild them from the log at open.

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
| A delete purged only in the lost log cannot flag a put that reached the restored cloud first | 1 of 300 seeds with all faults | Not fixed. Flagging afterwards would flag nearly every put since the restore. The model exempts these deletes (`lost_deletes`), and the manual states the limit |

With the first two fixes, four of the five fault mixes passed 400 seeds each. With all fixes, all five pass the default
seeds, and two (no faults, and cloud restores) passed 1,500 before that run was stopped. The first version of the harness had no step limit, so the fourth finding was a hang, not a failure.
