# The record audit of 0.4.0

[`tests/audit`](../tests/audit) shares no code with the product, and was written by a model that wrote none of the product before it. It runs real
nodes, daemons and commands on one machine, records what each client sends and receives, and checks that record against the promises.

```sh not-run
bash .ci/install && cargo build --release
unshare --net bash -c 'ip link set lo up && target/ci/python/bin/python -m tests.audit run target/release/homestate --seed 1 --topology regions'
```

A run injects each of 21 cluster faults once, and takes 6 to 10 minutes. The topologies are `three`, `five`, `six` and `regions`.

## Promises and checks

Each row is a module of `tests/audit/checks`. For each of their 83 checks, a test plants a violation in a real record and expects a report.

| Promise | Module | Checked in the record |
|---|---|---|
| P1 | `durability` | Every acknowledged write is live or superseded by one that had read it. No superseded, rejected or corrupt value shows. A retry is stored once. A loss by damage is reported |
| P1 | `convergence` | The items, decisions and budgets of every replica, each change feed's mirror and the archive's export end equal. Conflicts are flagged |
| P2 | `causality` | A read shows each write's dependencies, whole transactions, its replica's own writes, and what a complete sync must have brought |
| P3 | `gate` | Gated counters have no gap or repeat. No commit misses a confirmed rule or that of a `fresh_from` device. A late write contests, and nothing else does. An idempotency key commits once. No decision changes |
| P3 | `effects` | No webhook or handler runs twice, without a commit or during a pause. Payloads, signatures, outcomes, reports, refunds and charges are right |
| P4 | `escrow` | An isolated device spends at most its share. The ledger equals the sum of the charges, within the limit and with no overdraft |
| P5 | `contracts` | No action commits offline if gated, after its expiry, against the policy, on a flagged read or from a removed device. An isolated device reads and writes |
| P6 | `justification` | Every refusal has a cause in the record, and every action is decided in the end |
| Approvals | `approvals` | A spend above the threshold commits and runs only after an approval. A member or an ordinary token cannot approve. The approver sees the submitted content |
| Groups, sequences | `plans` | A group commits whole. An effect, and a dependent's commit, follow their predecessors' success. `writes` exist exactly after a commit, and `writes_on_success` after a success |
| Allowances | `allowances` | A spend counts at both levels, within both limits. `contracts` checks that only its member spends it |
| `not_before` | `schedules` | Nothing commits or runs early |
| Audit trail | `audit_trail` | The cloud and a device show a commit's member, approver, read versions and payload, after restores too |
| Private scopes | `privacy` | An outsider gets an error, lists no private item or action, and has no plaintext in its files. No node logs a key |
| Leaves | `leaves` | A leaf ends with exactly its subscription and refuses other reads. All other checks apply to it too |
| Erasure | `erasure` | What the cloud had is gone from each replica after its next sync, from its files, and after restores. A later put stays |
| Event feed | `event_feed` | Since the last reset it has every decision, outcome and `contested`, in order. No event is untrue or private. Only a restore resets it |
| Sign-in | `sign_in` | A valid JWT is accepted. An expired, forged or foreign one and a removed member's are refused, after restores too. A signed-in member runs the whole workload |
| Search | `search` | The hits are exactly the items with the word |
| Witnesses, regions | `cluster` | During the loss of a node, zone or region, every shard recovers from restarts with any disk. No replica or witness leaves its placement. No existing household is denied, no intact store fails, and no program crashes or stalls |

The checks allow a loss only inside a recorded window of a fault that destroys an only copy. Within a restore or such a window they
accept any refusal, so P6 is not checked there. The search of files cannot see compressed bytes: it finds live keys in devices' stores, but found none on a node.

## Faults

| Target | Faults |
|---|---|
| A node | Killed, stopped, paused, flapping, partitioned, slow, with dropped replies, damaged files, an old or an empty disk; drained and replaced |
| The cluster | All nodes killed; a paused outbox; revoked escrow; restores of all or of stalled shards, after up to 8 s without the archive; a restore of a backup without the archive |
| During an outage of a node, zone or region | Survivors restart with their own, an old or an empty disk, or all at once; backups; a stop after `safe-to-stop` |
| A device | Killed, paused, isolated, on cut, slow or short-lived links; restored, copied, damaged or removed; a leaf unsubscribes and subscribes again |

A restore without the archive may lose the service's writes and repeat webhooks, so the recorder pauses both from before that backup.

## Runs with every feature

At load averages of 65 to 240. R1, R2 and R3 are release builds of 1a6e2cde, 6a23e3dd and d3f3cadc, and the others are development builds that have the fixes
of D and E, and from 610a6952 on that of G. Runs on R1 left out copied stores after the first. E was in every restore of a whole cluster on R1 and R2, and has had a check since seed 4.

| Seed | Build | Topology | Households | Reads | Item writes | Actions | Effects | Faults | Restores | Findings |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | R1 | `three` | 6 | | | | | | | D; stopped |
| 2 | R1 | `three` | 5 | 11,127 | 82,920 | 7,987 | 3,669 | 663 | 2 | E, seen in the counts of errors |
| 3 | R1 | `regions` | 4 | 9,258 | 55,854 | 6,674 | 3,010 | 484 | 2 | None |
| 4 | R1 | `three` | 3 | 1,614 | 10,457 | 1,200 | 583 | 151 | 2 | None; only restores without the archive and link and device faults |
| 5 | R1 | `five` | 5 | 12,038 | 92,827 | 8,629 | 3,938 | 358 | 3 | E, F |
| 6 | R1 | `three` | 4 | 8,532 | 56,194 | 6,173 | 2,647 | 554 | 6 | E; of the cluster's faults only restores |
| 7 | R2 | `six` | 4 | 12,440 | 88,367 | 8,835 | 3,895 | 418 | 3 | E |
| 8 | R2 | `three` | 4 | 13,012 | 234,758 | 8,961 | 3,672 | 482 | 2 | E, which also failed a join, so that a later hold awaited a device without a store; G |
| 11 | b8bdce52 with the first fix of E | `regions` | 4 | 8,912 | 56,775 | 6,284 | 3,069 | 363 | 3 | None |
| 12 | 1ed269a4 with the fix of E | `five` | 4 | 8,370 | 62,420 | 6,079 | 3,068 | 363 | 3 | H |
| 13 | 1ed269a4 with the fix of E | `regions` | 4 | 13,114 | 90,056 | 9,372 | 4,359 | 388 | 3 | None |
| 14 | 610a6952 | `three` | 4 | 7,816 | 52,685 | 5,630 | 2,847 | 350 | 3 | I |
| 21 | R3 | `three` | 6 | 18,913 | 131,887 | 13,387 | 6,225 | 758 | 3 | J, seen in the counts of errors |
| 22 | R3 | `five` | 6 | 18,509 | 141,830 | 13,110 | 6,369 | 636 | 3 | J, likewise |
| 23 | R3 | `six` | 6 | 13,431 | 108,889 | 9,588 | 4,684 | 622 | 3 | J, likewise |
| 24 | R3 | `regions` | 6 | 16,892 | 130,815 | 11,934 | 5,575 | 765 | 3 | J, likewise |
| 25 | 2e52c6d1 with the fix of J | `three` | 4 | 19,049 | 140,654 | 13,518 | 6,359 | 436 | 3 | None |

A first run of seed 12 ended with an error of the recorder, which removed a store while a supervisor removed its lock file.

| | Finding | Cause | Result |
|---|---|---|---|
| D | A group on a copied store never returned. Every later write on it, and every sync of its original, waited too | Each action of the group locked the holder index, and the second waited for the first's lock. Any store that had lost or replaced its guard was affected. The simulator's guards are in memory and have no lock | Fixed: `store_with_another_holder_submits_a_group` |
| E | For about 8 s of each `cluster restore`, the service got 404 for existing households, members 401, and `join` "the invite is unknown" | The command forms an empty cluster first, which answered as such. After a failed restore that lasted until the next one | Fixed: such a cluster is unavailable until the restore is complete. `cluster_that_a_restore_forms_denies_no_household_until_that_is_complete` |
| F | Two effects had no commit in the end | As finding C below: an override after both the cloud and the only store had lost the commits. Each had been answered as committed, and neither ran twice | The checks of effects and charges now allow the case that the check of decisions already did |
| G | Nine actions committed before their `not_before`, by up to 1.9 s | A node was paused within a batch of events, and compared the packets that arrived during the pause with the time from before it. Cluster time stepped ahead by 0.9 times the pause, and took ten times as long to fall back. The simulator pauses a node only between steps | Fixed: the time is read after each packet is dequeued. `paused_node_does_not_advance_cluster_time` |
| H | An acknowledged write was lost, and an effect had no commit | The cloud lost both while its archive was unreachable, and their only store was truncated at the same time. The repair reported an incomplete loss, and the hold was overridden | The checker had started the store's loss window at a sync that the restore lost too. It now starts with the cloud's, only if the two overlap, and the loss must still be reported |
| I | In the `overlap` household a write was lost, and so were the record and the write of one of a group's two commits | A restore without the archive lost them, 20 overwrites damaged their only store at the same time, and the hold was overridden. The repair reported an incomplete loss, and the device still answers `committed` for both actions | Outside the fault model, as H. [The checks now allow exactly this](#a-partial-group) |
| J | Six searches on intact stores failed with "disk I/O error". No check reported it, and one does now | Inferred from the code and a test with the same error: each step of an exhaustive compaction deletes the index, a commit without its journal fails, and the search tried only twice | Fixed: a third attempt uses an index in memory. `search_succeeds_while_every_journal_of_the_index_is_deleted` |

After an explicit `cluster bootstrap`, the empty cluster still answers 404 until its restore starts, because nothing tells it from a new one.

Not covered: power loss with unsynced writes, wrong clocks, purges and other work that takes days, S3, MCP, the bindings, upgraded data, `--accept-loss`, a
restore of a guard's files, `scope delete`, the removal of a member with devices, a JWKS URL, and more than six households at once.

## A partial group

A second model, which wrote neither the product nor the recorder, judged finding I from its record and the code.

| Part | Judgement |
|---|---|
| The combination | The fault model covers a restore only without an override, and says that a store which loses data before its report needs one. So did 0.3.0's |
| The write | The loss report names its version and key. The restore lost the cloud's copy, and the damage the device's |
| The partial group | It is visible, already during the hold: the restored cloud listed one commit 7 s before the override. The rest of a damaged transaction stays, as 0.3.0 documented before it had groups. The lost commit's spend is not charged |
| Its effects | None ran in the record. A pending effect becomes `unknown` when the hold ends, and the gate starts none unless it has a successful record of each earlier action of the group. Effects that ran before the restore stay done |
| The device's answer | `committed`, from its guard, with a detail that says that the record and the writes are lost. So a resubmission commits nothing again |

No promise is broken, and the repair is unchanged: discarding the intact records would lose the charges and outcomes of effects that have run.
`group_that_loses_records_needs_an_override_and_repeats_or_reorders_no_effect` destroys each page of a store in turn, after a restore at each of
six steps of a group with device effects. Two of those cases leave a partial group.

The recorder still schedules the combination, because a loss must still be reported, and no effect may repeat or run out of order. Three checks changed:

| Check | Now |
|---|---|
| Lost writes | If a restore lost the sync at which a store's window starts, and its hold was overridden, the window starts at the last sync that the cloud has kept |
| Final decisions | The gate's time of a decision must be in the windows of both the cloud and the store. It was the time of the answer, which also waived an earlier decision |
| Whole groups | A part may be missing only if that time is in the cloud's window and in one of damage to the submitter's store, and an override followed |

In this combination the checks would still report the write of an action whose record is lost, although the docs allow it. No run has shown that.

## Before the features of this release

The recorder was then one script with the checks of P1 to P6, which reported each of 28 planted corruptions. It ran at load averages of
60 to 310. Development builds of four commits. Runs 9 to 11 used the last, shortly before the freeze.

| Run | Nodes | Seconds | Reads | Item writes | Actions | Faults | Outages | Restores | Findings |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 3 | 100 | 3,166 | 39,488 | 1,797 | 122 | 0 | 2 | None |
| 2 | 3 | 100 | 1,092 | 15,939 | 574 | 279 | 4 | 0 | None |
| 3 | 6 | 100 | 1,459 | 17,859 | 885 | 363 | 6 | 0 | None |
| 4 | 5 | 200 | 8,230 | 80,582 | 4,519 | 295 | 2 | 2 | None |
| 5 | 3 | 200 | 10,869 | 110,375 | 5,914 | 291 | 1 | 1 | A, B |
| 6 | 3 | 120 | 2,150 | 22,612 | 1,213 | 155 | 0 | 5 | C |
| 7 | 3 | 150 | 16,009 | 146,838 | 8,761 | 236 | 2 | 2 | None |
| 8 | 6 | 150 | 11,481 | 242,960 | 6,152 | 241 | 5 | 2 | None |
| 9 | 3 | 150 | 13,745 | 131,112 | 7,470 | 313 | 2 | 2 | None |
| 10 | 5 | 150 | 9,558 | 95,287 | 5,176 | 240 | 2 | 2 | None |
| 11 | 6 | 150 | 5,712 | 173,443 | 3,060 | 280 | 7 | 0 | None |

No run broke a promise. Each finding is a documented behaviour that the checker had not known, and it now allows exactly that case.

| | Finding | Cause |
|---|---|---|
| A | A commit whose only read nobody had overwritten became `contested` | Its cause was `unverifiable`, after a restore. That is common: in runs 7 to 10, with two restores each, 4 to 8% of all actions ended so. |
| B | A restore hold did not end, so actions stayed held and the budget was not rebuilt | The household's only store was rolled back during the restore, which needs an override. The recorder now gives one if every awaited store is under `incomplete_reports`. |
| C | Two commits were later refused as a duplicate, or unlisted | The cloud lost them while its archive was unreachable, their only store was rolled back, and the hold was overridden. That waives their finality. Neither committed twice. |

Writes were lost only with their only copy: in a store that was rolled back, damaged or removed before it had synchronized.

The work on outages also found [two sequences](witnesses.md) that stall in 0.4.0 and did not in 0.3.0. Neither lost a write.

### Not covered by these runs

Power loss with unsynced writes, wrong clocks, S3, MCP, the bindings, upgraded data, `--new-lineage`, `--accept-loss`, a restore of a guard's files, and the 409 of a write without a token: the recorder passes `overwrite`.

## After the changes to the data path

A second audit covered the lazy cycle, small tails in memory, shared event records, adaptive timeouts, padded appends and the
caches. It ran on one machine at load averages of 90 to 240, with three builds: a release build based on d280ea9c (R), and
development builds of ed0a69d8 (D1) and 738f10ad (D2). **No run lost data or gave a wrong answer.**

### The recorder

| Seed | Build | Nodes | Seconds | Reads | Item writes | Actions | Faults | Findings |
|---|---|---|---|---|---|---|---|---|
| 101 | R | 3 | 150 | 9,350 | 90,376 | 5,097 | 364 | None |
| 102 | D1 | 5 | 170 | 12,672 | 252,842 | 7,155 | 547 | None |
| 103 | D2 | 3 | 170 | 13,451 | 258,681 | 7,435 | 391 | None |

### Many households

The recorder has too few households for a long checkpoint interval. A second script, which is not in this repository, ran 220
clients of the service API on four nodes. They wrote, read, and submitted actions on current and stale reads. It checked:

- every read and decision against the acknowledged writes, and every household after a final SIGKILL of all nodes;
- that the event feed has every decision in order and no reset, for a live consumer and for replays from the first cursor;
- `verify-backup` and, except with 24,000 households, every household and the feed on other leaders, and every household after a restore onto empty disks.

| Build | Households | Entries a second | Oldest checkpoint at a fault | Puts | Decisions | Faults under load |
|---|---|---|---|---|---|---|
| R | 4,000 | 410 to 900 | 20 s | 59,509 | 42,297 | All nodes killed, `move-shard`, empty and old disks, a pause, backups |
| R | 24,000 | 230 to 920 | 150 s | 98,263 | 70,418 | All nodes killed, the first backup |
| R | 2,000 | 810 to 1,500 | 62 s | 62,641 | 44,564 | Damaged event segments and households on the leader, `erase` with `wait`, a backup, all nodes killed |
| D2 | 3,000 | 400 to 1,140 | 38 s | 77,376 | 55,444 | Those of the first row, and `erase` with `wait` |

A rate counts the acknowledged puts and decisions of the 6 s before a fault. After each of six erasures no node's file had the
key or the value in plain bytes. In the third run, 15 requests got status 500, the answer for a storage failure: the three whose
errors were printed named a damaged file. As a control, a rollback of all disks at once failed the checks of reads, decisions,
final states and the feed.

### Power loss

Three fleet runs used the links and actions of `outage-restart` on three servers for 110 s. Each cut the power of all servers two or three times
and of one server once, and replaced one. The last two had values of up to 30 KB and returning households with large backlogs, so that
unsynced appends lay between checkpoints. The history checker had no finding.

| Server build | Households | Archive | Writes, with the setup's | Discarded at power losses |
|---|---|---|---|---|
| R | 2,140 | Yes | 275,425 | 4.6 MB |
| R | 2,340 | No | 304,162 | 147 MB |
| D2 | 1,540 | Yes | 223,557 | 374 MB |

### Certificates and earlier releases

| Check | Build | Result |
|---|---|---|
| Four devices sync through every node. Two are removed, and the issuer is replaced | R | The removed ones are refused, one before and one after the replacement, and their writes never arrive. A listed one syncs through every node |
| The regression scripts of `upgrade/`, two of migrations and two of revoked credentials | D1 | All 11 pass |
| The scripts of `tests/known_bugs` that run an earlier release | D1 | Ten pass. `export-refused-after-old-leader-change` shows its known issue |
| 0.1.0, 0.2.0 or 0.3.0 writes 800 items, a conflict, a delete, an unsent write and two actions, and is killed. Then an upgrade, another kill and a restore | R | The cloud, both devices and a new one have everything after each step |

In one of four runs from 0.3.0, `cluster up` was not ready within 30 s after the second kill. Its output was not kept.
[A later search](upgrades.md) reproduced that symptom and fixed its cause.

### Not covered

A checkpoint interval of the full 4 minutes, which needs 48,000 changed households on a node; a full 256 MiB of retained tails; the event
feed across a power loss; more than 1,500 entries a second; the day's change of an event segment; and long round trips between nodes.
