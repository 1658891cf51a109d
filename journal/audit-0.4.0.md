# The record audit of 0.4.0

A recorder that shares no code with the product ran real nodes, daemons and commands on one machine, at load averages of 60 to 310. It logged what each client sent and received, and checked that record against the [promises](../docs/guarantees.md). It is a Python script that is not yet in this repository.

## Promises and checks

| Promise | Checked in the record |
|---|---|
| P1 | Every acknowledged write is live or superseded by one that had read it. No superseded value returns, and no rejected write shows. Every replica, change feed and archive export ends equal. A loss by damage is reported. |
| P2 | A read shows the dependencies of each write, whole transactions, its replica's own writes, and what a completed sync must have brought. |
| P3 | Gated counters have no gap or repeat. No commit misses a confirmed rule or that of a `fresh_from` device. No decision changes. No webhook or handler runs twice, or without a commit. |
| P4 | An isolated device spends at most its share. The ledger equals the sum of the charges, within the limit and with no overdraft. |
| P5 | No gated action commits offline, after its expiry, against the policy, on a flagged read or from a removed device. |
| P6 | Every refusal has a cause in the record, and every action is decided in the end. |

The checker reported each of 28 corruptions that were planted in a passing record.

## Faults

| Target | Faults |
|---|---|
| A node | Killed, stopped, paused, flapping, partitioned, slow, with dropped replies, damaged files, an old or an empty disk; drained and replaced |
| The cluster | All nodes killed; restores of all or of stalled shards, after up to 8 s without the archive; a paused outbox; revoked escrow |
| During an outage of a node or zone | Survivors restart with their own, an old or an empty disk, or all at once; backups; a stop after `safe-to-stop`; `add-shards`, which is refused |
| A device | Killed, paused, isolated, on cut, slow or short-lived links; restored, copied, damaged or removed |

## Runs

Development builds of four commits. Runs 9 to 11 used the last, shortly before the freeze.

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

## Not covered by these runs

Power loss with unsynced writes, wrong clocks, S3, MCP, the bindings, upgraded data, `--new-lineage`, `--accept-loss`, a restore of a guard's files, and the 409 of a write without a token: the recorder passes `overwrite`.

[`regression-scripts-0.4.0.patch`](regression-scripts-0.4.0.patch) adapts the recorder and the regression scripts of 0.3.0 to the upgrade steps of 0.4.0.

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
