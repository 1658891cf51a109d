# The continuous archive

## Problem

An audit of 0f8d324 reproduced four kinds of failure in backups:

- A restore forgot whatever no device had received. A cloud service action committed twice and sent two webhooks.
- `--keep` deleted every object under `data/`, `shards/` and `backups/` whose second path part was a number, such as
  `data/2025/invoices.csv`. An emptied cluster's scheduled backup pruned the good backups.
- An incremental backup named earlier objects without checking that they existed.
- A shard that lost two disks could only be repaired by emptying every node.

The restore protocol ([restore](../docs/restore.md)) needs an archive that says how much of each log it has, and that an
older cluster can no longer extend once a restore has begun.

## What is archived

| Option | Result |
|---|---|
| Queue Raft entries and upload them | Rejected on paper. While the store is down, either memory or the WAL grows without bound, and a new leader needs the old leader's queue or a log that is already truncated. It would still need a second path for that case |
| One stream for each shard | Rejected on paper: 2,400 shards at one object a second |
| **Read each household's log from its archived position, one stream for each process** | Chosen. An outage costs one segment of memory. A compaction in between is handled as a backup handles it, with the live positions and the actor table, so backups and segments share their reader |

An increment counts only once it reaches the head. A prefix of a compacted log is not causally closed, and even a prefix
without gaps can end inside a round, between a conflict marker and its write.

## Who knows the archived position

| Option | Result |
|---|---|
| A new leader reads it from the store | Rejected. With the store down it knows only 0, every device looks inactive, and one leader change stops the gate |
| Items in the shard's directory log | Rejected. That log is archived too, so each flush causes the next, and an estimated 70 MB a day for each shard |
| **A record in the shard's replicated state** | Chosen. The leader raises its own copy at once and replicates it once a second. It also holds the tombstones, which makes a deletion and its record one entry |

## Fencing

Checking for a newer generation after each write would double the requests and the wait of every webhook, and an object
that arrives late would make two restores of one archive differ. So a restore creates the stream's next object itself,
and the writer's conditional write fails on it. A stream that starts later is caught by the order of two steps on each
side: the writer registers and then reads the generations; the restore claims and then reads the registrations.

A prune keeps every fence. Without it, a node that was paused across a restore and a prune would write its segment and
send the webhook. `a_replaced_cluster_archives_nothing_on_a_new_stream_or_after_a_prune` covers it.

A restored shard writes a manifest before it serves. So a replay never spans generations, and a restore that is
interrupted leaves nothing that a later one must understand.

## Lost objects

A stream recorded its length when idle and after 16 segments, so up to 16 archived segments could vanish unnoticed. So
could a whole stream with its one registration, a damaged length counted as 0, and a restored shard that lost its only
manifest was restored from the previous generation as if that were the end.

| Option | Result |
|---|---|
| Write the length beside the segment, concurrently | Rejected on paper. A crash between the two would look like a loss, and every restore after a crash would need `--allow-gaps` |
| Write each segment twice | Rejected on paper. It repairs a single loss, but doubles the bytes and needs two fences |
| **Write the length after each segment, before it counts as archived** | Chosen. One small write more for each segment, which a webhook also waits for |
| **Copies of registrations and generations under `witnesses/`** | Chosen. They are written once for each process and shard |
| **Lengths in the shard's replicated record** | Chosen. The next leader's registration, `verify-backup` and a shard restore compare them with the location |
| **The writer reads its length and last registration every few seconds** | Chosen. After a rollback of the location it writes them again, which turns the rollback into a gap |
| A store that is not awaited and has more of the log proves a loss | Rejected. A peer may have given it that part, so one idle watch would make the restore await every device. Devices are not told the archived position |

What remains is a rollback of the whole location that no node outlives. It is the same as a restore from an old copy.

## The first backup

Reporting position 0 during a first backup would stall every device for its whole duration. The archive therefore starts
after the upload, from the uploaded heads, and the manifest is written only once it has caught up with everything that
was confirmed without it.

## Wrong guesses

- A second spelling of the location (a trailing slash, a symbolic link) would have made a plain backup the newest
  manifest, and so hidden the archive from every restore. Locations are now compared by a probe object.
- "The longer log wins" for a surviving replica. Its end may never have been committed, so it is kept only if it contains
  the archive's cursor.
- The directory store recreates missing parents. A lost mount would have been filled silently and reported as archived.
- Fleet-wide settings were only in backups at first, so a restore resumed escrow that an incident had revoked.
- A step's task was named by its request alone. An interrupted `verify-backup` left its result on a node, and a run after
  objects had been deleted reported that success. Requests now carry a run id.

## Cost

`storm.toml` at scale 0.005 (60 reconnects, 6 nodes, 100 s), one run each, in a development build on a machine with a load
average of 130 to 190. The tails are noise, so only medians are given. The full-scale storm has not been measured here.

| Archive | Idle time | Median reconnect excess | Server CPU | Requests | Checker |
|---|---|---|---|---|---|
| None | | 24 ms | 5.9 s | | passes |
| 100 ms | 7 days | 14 ms | 7.6 s | 508 | passes |
| Down | 7 days | 21 ms | 7.5 s | 1,620 | passes |
| 100 ms | 10 minutes | 91 ms | 7.8 s | 539 | passes |
| Down | 10 minutes | Until the store returns | 10.3 s | 1,656 | passes |

The same at scale 0.1 (1,200 reconnects), in a release build of c61cf74 on one 8-core VM that servers and devices shared,
in this order. The VM became slower from the third run on, which the repeated first two rows show.

| Archive | Idle time | Reconnect p99, ms | Gate p99 before and in the storm, ms | Server CPU per reconnect, ms |
|---|---|---|---|---|
| None | | 88 | 14.9, 14.3 | 41 |
| 100 ms | 7 days | 93 | 12.7, 16.7 | 54 |
| Down | 7 days | 95 | 34.3, 43.8 | 56 |
| 100 ms | 10 minutes | 285 | 25.2, 35.7 | 77 |
| Down | 10 minutes | 80,280 | 32.3, 30.9 | 64 |
| None | | 100 | 24.8, 30.0 | 50 |
| 100 ms | 7 days | 116 | 20.5, 25.2 | 64 |

No run had a violation. With the default idle time the latencies differ by less than the VM does, but the archive costs
27 to 30% more server CPU at this scale, which was not profiled. The fourth run failed, because the servers were still
busy 45 s after the drain; the cause was not traced.

With 10 minutes, each returning device waits for one archive write, and an outage stops the whole storm. That is why the
default is 7 days.

## Reducing the cost

All runs are `storm.toml` at scale 0.1 on one 8-core VM, whose speed drifted by 1.3 times. Before these changes one pair
of runs took 34.4 ms per reconnect with the archive and 23.7 ms without.

The guess was per-byte work. In a profile of the changed build, SHA-256 and copies on the writer's threads are 0.25% of the
servers' samples, and nothing is compressed again. A server at this scale uses 0.04 cores, so its cost follows its wake-ups:
Raft entries and HTTP requests. The changes were measured only together, so each has a count in place of a gain.

| Cause | Size | Change |
|---|---|---|
| Each shard replicated its progress every 0.9 s | By calculation up to 4,800 of about 11,000 entries | Every 10 s, or when the node is idle or its store fails |
| A returning store's time was refreshed in its `Hello` round, which otherwise needs no quorum | One entry for each reconnect | The refresh joins the round that ends the backlog, and covers every connected store |
| The mock answered `HEAD` and `DeleteObjects` with 501, which the client retries | Each retry of the settings also loaded the root certificates | The mock has both, and the settings' store is opened once |
| Each flush locked every household of every led shard | Nothing with 400 households, but up to 40 scans a second | A set of the changed households |
| Each round with a system write listed the budgets | One listing for each gate decision | Only after a ledger write. It landed after the runs below |

What remains is about 0.6 ms for each of 3,400 requests, and a second round for each grant. Grants cause two thirds of the
segments. The store's latency bounds their rate, so the share was expected to fall with the load. The runs at scale 0.25 do not
show that, and were not profiled.

### The run that did not drain

It was no stall. With 10 minutes, each of 2,000 idle sessions rewrote its activation every 75 s, so one node still applied 7
entries a second in the drain and never had a complete checkpoint. An idle session is now refreshed only after half the idle
time. A store whose last session was idle for that long is deactivated after five eighths of the idle time at the earliest.

| Option | Result |
|---|---|
| Deactivate after 1.5 times the idle time | Rejected on paper. Every store would be awaited for 10.5 days |
| Mark a store as connected, and never refresh it | Rejected on paper. Each disconnection then costs a write |

### The wait of an inactive store

Recording the stream's length made a segment two writes of 100 ms, and a waiter could first wait for two more. The length
now overlaps the next segment, and the audit's reads run beside both, so the bound is three writes.

| Option | Result |
|---|---|
| Accept the upload meanwhile | No gain. A device sends its backlog behind `Hello` without waiting, so the transfer already overlaps |
| Send the archived prefix meanwhile | The model allows it. Not built: it needs a second download horizon, and the slowest reconnects are on fast links, whose download is a small part of the wait |
| Several segments in flight | Rejected on paper. A later segment without its predecessor looks like a loss, and passes a fence |
| Activate a household's other stores with the first | Rejected on paper. A restore would await the unused watch again |

### Results

In this order. Another job shared the VM for the last minute of the run marked 1, for all of 2, and for the setup of 3.

| Archive | Idle time | Reconnect p50 and p99, ms | Gate p99 before and in the storm, ms | Server CPU per reconnect, ms |
|---|---|---|---|---|
| 100 ms | 7 days | -7, 71 | 17.7, 11.8 | 30.0 |
| None | | -6, 67 | 13.9, 17.0 | 26.9 |
| 100 ms | 10 minutes | 199, 329 | 9.1, 14.6 | 27.2 |
| Down | 7 days | -8, 64 | 8.1, 8.7 | 23.5 |
| 100 ms | 7 days | -7, 68 | 14.9, 10.2 | 26.6 |
| None (1) | | -8, 55 | 8.4, 12.7 | 22.1 |
| Down (2) | 10 minutes | 65,623, 79,752 | 23.4, 11.7 | 30.2 |
| 100 ms (3) | 7 days | -10, 61 | 7.4, 6.5 | 20.4 |
| None | | -8, 63 | 8.0, 11.6 | 20.4 |
| 100 ms | 10 minutes | 200, 329 | 8.8, 8.3 | 28.3 |
| 100 ms, at scale 0.25 (3) | 7 days | 6, 200 | 28.0, 34.7 | 29.4 |
| None, at scale 0.25 | | -5, 90 | 10.5, 16.4 | 21.4 |
| Down | 10 minutes | 65,693, 80,505 | 11.5, 13.3 | 39.9 |

Every run passed and drained. With 10 minutes the p50 was 99 ms and the p99 291 ms before the length was recorded for each
segment, so that protection costs such a reconnect one more write.

## Left open

- A shard's replay reads whole segments, other shards' parts included, and a backup lists one stream for each process
  that has ever led the shard in this archive. Ranged reads and retiring dead streams would bound both.
