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

## Not covered

Power loss with unsynced writes, wrong clocks, S3, MCP, the bindings, upgraded data, `--new-lineage`, `--accept-loss`, a restore of a guard's files, and the 409 of a write without a token: the recorder passes `overwrite`.

[`regression-scripts-0.4.0.patch`](regression-scripts-0.4.0.patch) adapts the recorder and the regression scripts of 0.3.0 to the upgrade steps of 0.4.0.
