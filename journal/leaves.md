# Leaves

A watch downloaded the whole household to read three rules. A leaf holds only its subscription, receives only what is
archived, and never uploads its log, so a restore from the archive gains no case.

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| A larger subscription overlaps the stored positions | Its chunks are documents, and its end replaces the log in one transaction. The same path serves a lost cursor | Merging old positions into stored records: a second way to write the log |
| Filtered chunks do not show that pending writes have positions | A chunk lists the last 256 changes of the actor table. The leaf derives its horizon from its own table | A stored horizon: `CatchUpEnd` is a stored format |
| Pushes outside the subscription | Skipped until a reply refers to the position | An empty chunk each, which also hurries the archive |
| Scope names at join | The first download has only system items, then a reload follows | Resolving at the sender: a scope created in between would be incomplete |
| Own writes that a restore lost | They keep their versions, and retirements fill the gaps | New versions: a late report would add a conflict |
| Idempotency keys that a restore lost | A leaf lacks the gate's version, so it writes its own with each commit. It now receives that version back, and saves it again as any own write | The key's hash in the record: a stored format would change for every household |
| Summaries | The authority copies a leaf's summaries to a trie of that leaf, which reads it in place of the household's | Whole records for ever, the first design. The household's trie: about 30 bytes for every other device's action |
| A restore without the archive's end | The hold awaits a leaf, which reloads after the merge of its report, and then sends the ordinary report request | No wait, the first design: another device could take the leaf's idempotency key. A hold only for actions with keys: the budget and the reads have the same gap |
| Lost writes of two leaves that depend on each other | Each leaf sends its report before it reloads. The authority stages the reports, and appends all in one merge when no awaited store is left. A leaf that is not the last needs a second sync | Reports in the order of the leaves' ids (to 1a6e2cde): a write was visible without its dependency. Withholding downloads between the reports: one lost leaf would stop every sync, and the first leaf itself would show the gap |
| A damaged store that needs a leaf's write | It waits until that leaf's report is staged, and adds the versions that it had seen to its reupload. The same merge appends the staged writes among them | Waiting for each other until an override (to 1a6e2cde): 7 of seeds 0 to 1,499 of the kinds below. The leaf goes first (6cb005a5): it showed and uploaded writes without their dependencies (seed 171). The store reports a loss: the same break. Also waiting for a store whose report is incomplete: 10 of 200 seeds stalled |
| A lost write that another leaf has overwritten | Each report lists the versions that its leaf had seen superseded, and the merge retires them. A damaged leaf lists them if its index is intact | Only the new log's `supersedes` (d1f027ca): two leaves reloaded at once (seed 65), and a second overwrite hid the first. Uploading other leaves' writes: the retirements that fill an actor's gaps would drop its writes to other keys |
| The quota | Each confirmation and pong to a leaf states the usage, and the leaf stores the difference from its own. Up to a sixteenth of the quota it is 0, which needs no exact count | A system item: a write for each change of the usage |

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

## Gaps with the service, enrollments and damage

`--kinds leaves,restore-cycle,archive-gap,service,enrollment,device-damage` failed 13 of seeds 0 to 99, and after their fixes
4 of seeds 0 to 299.

| Seeds | Cause | In |
|---|---|---|
| 81 | A leaf saved again a record that stated a credit, which the restored ledger lacked. An upload that changes a record's credit now rebuilds the ledger | Product |
| None; the real programs | A leaf saved a record again only if the new log had none, so a later refund was lost. It now merges them | Product |
| 112 | A damaged store waits for a leaf, which waited for that store's report. Staged reports ended that | Product |
| 1382 | A damaged store's report passed a leaf's write, which the leaf then took for delivered. It now saves a copy | Product |
| 37 and seven more | No hold can await a device whose enrollment the gap has lost | Simulator |
| 8, 56, 64 | The gap lost a write of the service that no full replica held | Checker |
| 3 | The gap lost a leaf's write after the leaf had unsubscribed from it | Checker |
| 50, 223 | The checker took the service's lost writes, and their pasts, for recovered by the hold | Checker |
| 1165, 1244 | A leaf's token named another device's write that the gap had lost. The workload now expects the refusal | Simulator |
| 791 | A leaf counted as the holder of a write that the gap and its author's damage had lost | Checker |
| 1935 | A repaired leaf unsubscribed from its write before the gap | Simulator |
| 2610002110 with `--all-features` | After an override a leaf reloaded before a full replica had reported, and lacked that one's write. Waiting would make the override useless | Checker |
| 2520001763 with `--add-kinds leaves,family,scopes,erasure` | A damaged leaf took its log for lost without a gap, so no hold awaited it. The first version of staged reports marked only awaited leaves as staged | Product |
| 2700001434, with `--all-features` and these kinds | The first version omitted a write that a leaf's repair had downloaded from the lost log. The leaf's next write passed it, and it was lost | Product |
| 2700001537, likewise | After an override a leaf uploaded a relayed write ahead of the one that it superseded, which then stayed as a conflict. Such a write is now left to its author, and a late report's write is retired if the log has its successor | Product |
| 2700001065 and 12 more, likewise | While the old cluster ran, the simulator recorded no write as lost | Simulator |
| 243 | The gap lost the commit of a webhook that was sent | Simulator |
| 116; 62 and 323 without `leaves` and `device-damage` | An active store reported before another store's upload brought back its enrollment. The hold then awaited it again, and a session reports once. A report now makes its device known | Product |
| 1008 | The gap lost a commit after its webhook and before any device had the decision, so the gate committed the held action again. `docs/backup.md` allows that. The gate could withhold the webhook of every action that a device sent before the restore, but the service's retry looks like a new request | Checker |
| 198 on 0aa1bec9, without `leaves` and `device-damage` | The submitter had a commit's reply, and only the service had read its write. The gate applied it again under a new version, which the simulator expected only after a waiver | Simulator |

Seed 2310000397 with `--add-kinds leaves` reported a divergent leaf on 0aa1bec9. All replicas were equal: the simulator replaced
the version of a repair's copy by its original's in the full replicas' final states, and not in the leaf's.

Seed 2520001564 (`--add-kinds leaves,family,scopes,erasure`, at 1a6e2cde) had four `unverifiable` commits after a leaf's two repairs without
a loss. Each repair searched for lost watches, and resumed those that had ended. Later builds give that seed another history, so the fixes
were applied to 1a6e2cde: it still fails with b836d053 alone, and passes with 340d5337 too. The guess that the commits had no reads was wrong.

## Open

- System items reach a leaf unless they are excluded. None is secret from a device, so a wrong default costs bytes, whereas
  a missing horizon gives wrong answers. Other devices' reported writes and lost reports held values, and are now excluded.
- A leaf whose index is damaged lists no superseded versions. A value that it overwrote twice then
  [returns as a conflict](bugs/k2-leaf-forgets-overwritten-actor.md).
- A leaf's lost summaries [return only as lost commits](bugs/k6-leaf-loses-name-and-summaries.md).
- A hold cannot await a leaf whose enrollment is lost, unless another store knows of it or it connects during the hold.
- The server's CPU is still not profiled. The code agrees with the suspicion: in a household with a leaf, each full replica's
  download waits for the archive, and any wait makes the flush urgent. Without that, a `sync` would take up to 1 s longer.
