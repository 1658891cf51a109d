# Checking histories, and simulating power loss

## The checker

The checker was written from the promises and the workload format by an author who had not read the
store. The problem: clients see only their own calls, and most of the promises are about what a
replica or the authority held at a moment that no client saw.

| Option | Outcome |
|---|---|
| Replay the authority's log and compare each decision | Rejected. It is exact, but it trusts the store's own account of the order, and needs its formats. |
| One linearizability search over all writes and decisions | Rejected without building it. A write saved offline is concurrent with days of operations, and the search is exponential in that concurrency. |
| Lower and upper bounds on each replica's contents, as vector clocks | Chosen. One pass, and a finding never depends on a guess. The cost is the list of blind spots in `docs/checker.md`. |

Bounds miss one class of bug: two overlapping commits that each overwrite what the other read. So
`porcupine-rs` searches for a serial order of the gate's commits. Refusals and device writes stay out
of the search, because the bounds decide them. Held actions overlap for days, and a search that
places a writer too early would try every subset of the overlapping readers before it backtracks. So
the model makes a writer wait for the commits that did not see it, and a valid history needs no
backtracking. `porcupine-rs` starts one thread per partition, which is why a household is one
partition.

Two details of the item model needed care:

- A read of an absent item hides its tombstones, and a write that names no read does not say what it
  superseded. Each write therefore has a certain and a possible set of superseded writes.
- Operations of one device can overlap, and the order of gate commits is unknown, so a vector clock
  has one entry per *chain* (a causally ordered run of one author's transactions), not per device.

Evidence against false alarms: 2,000 random histories of an independent in-memory store in the
tests. Evidence that the checks can fail: pairs of histories that differ by one violation, and five
bugs seeded in that store.

One false alarm was found later, by the deterministic simulator. The checker assumed that a gated
action's write to an undeclared key supersedes what the authority holds at the commit. The store
fixes that at submission and flags the concurrent write, which P1 allows. Both are now accepted.

Size: one generated household of 65,000 preloaded items, 90,000 overwrites with their reads and five
final states took 0.24 s to generate and record, 9.5 MB on disk, and 1.3 CPU seconds and 142 MB to
check. Equal final states are stored once, by digest.

## Bugs seeded in the real store

`seeded-bugs.patch` (against commit 66943e2) adds eight bugs, selected by `SEEDED_BUG`. Each ran once
through `homestate-sim run` on 20 households of `storm.toml` (`--scale 0.005`), shortened to 20
measured seconds on three servers. The unmodified control had 21,384 writes, 8,388 reads, 172
commits and 201 refusals.

| `SEEDED_BUG` | Bug | Findings |
|---|---|---|
| none | | 0 |
| `lww` | An item keeps only its highest version | P1 401, P2 573, P3 19, P6 4 |
| `own` | `get` hides versions that have no position | P2 14,359 |
| `prefix` | The gate ignores prefix reads | P3 1 |
| `twice` | Every tenth effect runs twice | P3 15 |
| `debit` | A device debits a tenth of each spend | P4 2 |
| `offline` | A gated action with no spend commits offline | P5 144 |
| `flag` | A flagged read is accepted | P5 45 |
| `position` | The gate ignores the reader's writes that had no position | P6 19 |

`prefix` and `debit` are the thin ones, and a smaller run could miss them. Designing `debit` showed a
gap: the checker compared a spend only with the latest share that the device reported, which a store
that forgets debits inflates. It now also uses the first report of the offline interval.

## The power loss layer

| Option | Outcome |
|---|---|
| FUSE, or a device-mapper target | Rejected: they need privileges that a test machine may lack, and one mount per device store does not scale to thousands. |
| A file system trait in the store | Rejected: SQLite and `raft-engine` do their own I/O, and the code under test would differ from production. |
| Copy a file at each sync | Rejected: the cost of a sync would follow the file's size. |
| `LD_PRELOAD` with an undo log | Chosen. The cost follows the bytes overwritten, and an append logs only the old size. |

The library is C, compiled by the build script and embedded in the crate: `open` is variadic, and
Cargo cannot name another crate's `cdylib` as a dependency on stable. It keeps no descriptor table
and resolves each call through `/proc`, so tracking can start after setup in a running process. Log
records name directory entries by parent inode, not by path, so that they stay valid when a staged
directory is renamed.

## Why a power loss discarded 0 bytes

Fleet runs reported 0 discarded bytes, which could mean a correct store or a layer that does nothing. It was the first: the WAL and SQLite sync within the call that writes, so a cut rarely falls between the two. With syncs ignored (`crates/homestate-sim/tests/fixtures/power-loss.toml`, one run each):

| Ignored syncs | Discarded bytes | Violations |
|---|---|---|
| None | 0 | 0 |
| Servers | 2,031,616 | 129, of P3 among others |
| Devices | 7,654,464 | 1,224, of P2 among others |

Devices upload what a cloud has lost, so the final state alone would hide a missing sync on the servers. The workload keeps the only other device offline until after the cut, and its commits then miss rules that the cloud had confirmed.

Reading the runner found two ways in which the layer could really do nothing, unnoticed: a worker skipped the preload if `LD_PRELOAD` held any other library, and the loader only warns if it cannot map one. The runner now checks the process's mappings.

## Review of eleven relaxations

A model that wrote none of them compared each with the design. The last two are undone. In the
others the old check had been wrong, and each replacement had been wider than the promise allows. The simulator now keeps the log
of each replaced cluster, so a relaxation can name the record that was lost.

| Relaxation | Was the old check wrong? | What the relaxation also accepted | Now | Test of the neighbouring violation |
|---|---|---|---|---|
| With inactive stores, a restore recovers only confirmed writes | Yes. A hold awaits only active stores | A lost write of an awaited store, in any seed with an enrollment, a copy, a new period or a short idle time | `StoreInactive` names each store and restore. A store that downloaded a lost position must be awaited | `restore_recovers_every_write_of_an_awaited_store_…` |
| Early expiry allows for the leader's lag | Yes. Expiry follows shard time | The largest lag ever, although a constant lag cancels out | Only the amount by which a lag has decreased since the submission | `only_a_lag_that_has_decreased_…` |
| The gate may decide a held local action | Yes. Only the gate decides a held action | The device's deciding it, a commit with no link, and a read that was stale at the gate | It is checked as a gated action, unless damage lost it and it was submitted again | `held_local_action_is_checked_as_the_gate_s` |
| Lost attempts of the service are indeterminate after a removal | Yes. Its answers are provisional | Any version with that value, once any device was removed | `Repeated` has the exact versions, at most one per cluster. No read may show two, and one must remain | `repeated_write_of_the_service_remains_…` |
| The service waits out a hold | It was no check, and hid a path | | It repeats at once | `repetition_does_not_revive_…` |
| A stale refusal against a lost commit | Yes. The refusal overtakes the log | Any undecided action, committed or not, and a delete of an absent key | It needs `CommitLost`, as a `duplicate` refusal now does | `commit_that_a_restore_lost_justifies_a_stale_refusal_…` |
| A refund's refusal binds only without a later restore | Yes. The void outcome can be lost | Any restore, and any answer of an old cluster | A lost log must have that outcome, and the restored one not. Likewise for a confirmed refund | `refund_is_excused_only_by_…` |
| A restored copy counts as a copy | Yes. A blind write supersedes its device's versions | A blind write that superseded any device's version, on every key that a copy ever wrote | Only the versions of the same device's stores | `blind_write_in_a_conflict_supersedes_only_…` |
| One resumption error is tolerated | Yes. Another session may replace a partial upload | Any session within 30 s of another, which is nearly all | The host must have read a fragment of a concurrent session, or shard time must have stepped past the upload's lifetime | None. The narrower rule failed 4 of 13,000 seeds until the second case was added |
| Old faults became 12% rarer, and a household's 26% | No | | Newer faults come on top | None |
| Checkpoint errors are ignored | No | Also every error of compaction and maintenance | An error fails the seed unless that node's disk has a fault | None |

Overrides need new relaxations, each tied to a store (`ReportWaived`) or an action (`DecisionWaived`). Their tests are in
`waivers.rs`. One check is narrower than first written: a repeated put may return, flagged, beside an overwrite of its first
version, if another store had reported that version as live. The authority has then dropped it in favour of the repetition,
and keeps no link between the two.

The model of repairs took any later version with a rewritten write's value for that write, even before the damage
(seed 26,496). It now does so only afterwards.
