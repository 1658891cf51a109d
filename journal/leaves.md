# Leaves

A watch downloaded the whole household to read three rules. A leaf holds only its subscription, receives only what is
archived, and never reports, so a restore gains no case.

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| A larger subscription overlaps the stored positions | Its chunks are documents, and its end replaces the log in one transaction. The same path serves a lost cursor | Merging old positions into stored records: a second way to write the log |
| Filtered chunks do not show that pending writes have positions | A chunk lists the last 256 changes of the actor table. The leaf derives its horizon from its own table | A stored horizon: `CatchUpEnd` is a stored format |
| Pushes outside the subscription | Skipped until a reply refers to the position | An empty chunk each, which also hurries the archive |
| Scope names at join | The first download has only system items, then a reload follows | Resolving at the sender: a scope created in between would be incomplete |
| Own writes that a restore lost | They keep their versions, and retirements fill the gaps | New versions: a late report would add a conflict |
| Summaries | A leaf's records are never summarized | See below |

## What failed

- Remembering only request ids: the guard then took a summarized commit for a lost one.
- Keeping a local summary of each removed record (cf8c6c53): a leaf that missed both the decision and its retirement held
  the action for ever (seed 82 with `--add-kinds leaves`).
- A reload sent only positions for the writes that `Hello` covers. That includes an actor's confirmed writes, which the
  reload drops. The scenario tests passed, and 27 of 200 seeds failed, most for this reason.
- The simulator recorded a sync with a leaf as complete in both directions. A leaf hands over only pending writes.
- The test proxy's reply delay is per segment, not a round trip: it made a join take 11.4 to 12.2 s.

## Measurements

All are from the dev profile on a shared machine with a load of 40 to 120, so the times are upper bounds.

`measure_leaf`: 200,800 subscribed bytes of 50 MB, with an archive, at 3 Mbit/s without a delay. Three leaves each.

| Case | Time | Bytes down, with TLS | Stored |
|---|---|---|---|
| First sync | 0.90 to 0.96 s | 131 KB | 271 to 275 KB; up to 1,004 KB before the reload's end released the WAL |
| 90 processes change 22,590 subscribed bytes and 19 times as many others | 0.10 s | 19.1 to 20.0 KB | 332 KB |

The values compress to a half, so the second row is 0.85 times the changes, and about 1.6 times their compressed size. The
watch's round trip of 120 ms was not emulated. Three for the enrollment and three or four for the sync add about 0.8 s.

`storm-leaves.toml` against `storm.toml`, with 80 households, 3 servers, 20 s, ten times the online actions, and
`--archive directory`:

| | Full replica | Leaf |
|---|---|---|
| Server CPU per reconnect | 23.6, 23.5, 25.7 ms | 33.3, 32.5, 34.8 ms |
| The watch's gate excess, p50 | 16, 17, 12 ms | 60, 47, 35 ms |
| The same with `--archive s3` (100 ms a request), 40 households | 25 ms | 267 ms |

So the archive adds 25 to 45 ms to a leaf's decision on a directory, and about 240 ms on the slow store. Server CPU is 40%
higher, against a target of 10%. It was not profiled. The suspect is that each push to a full replica now makes the archive's
flush urgent, up to 40 a second for each node in place of one, which a small run does not amortize. The cost to a household
without leaves was not measured.

## Open

No seed fails of 300 with `--add-kinds leaves`, or of 100 with `--kinds leaves,restore-cycle,archive-gap`. With
`service,enrollment,device-damage` added to the latter, 13 of 100 fail, and none is diagnosed. Eight say that a full replica
is not awaited (37, 50, 51, 66, 76, 84, 92, 94), probably because the gap lost its enrollment. Four are P1 (3, 8, 56, 64),
and in 81 the ledger shows more than the actions were charged. Without `leaves`, 2 of 60 fail, one in each of the first
two ways, so the checks do not yet model every loss of a gap.
