# Audit of actions, budgets and effects

The reviewer was a language model that wrote none of the audited code, so every verdict here is model-labelled. It did
write the fixes, and nobody else has reviewed those.

## Method

A script outside the repository drives real processes on loopback, with its own checks and its own webhook target.

**Load.** For 50 s, 16 clients in two households submit, repeat, cancel and refund actions through six daemons and the
cloud's HTTP API on three nodes. Nodes get SIGKILL (one or all), SIGTERM and SIGSTOP. Daemons get the same and restart,
sometimes offline, and the target refuses connections. The record is then checked:

| Promise | Check |
|---|---|
| P1 | An answered action is never lost. A commit's writes exist once, and a refusal's not at all. All replicas list the same statuses |
| P3 | At most one commit per version of a counter. No commit missed a rule that the cloud had confirmed before its submission |
| P3, effects | An effect runs at most once, except at an idempotent target, which gets the same signed bytes. One commit stands per idempotency key |
| P4 | `spent` equals the sum of the charges, and with the shares stays within the limit, on a budget that the load exhausts |
| P5 | No effect runs for a refused or `not_run` action. `failed` and `succeeded` are what the executor said |
| P6 | A refusal's reason is one that the action could have earned. Every action ends once the faults do |
| Finality | No decision changes, and no outcome but `unknown`. A cancellation that lost says so |

It does not check P2, or that a `stale_read` or `over_budget` was right at its moment. The fleet runner's checker does.

**Scenarios.** 19 scripts repeat the reported faults of 0.1.0, with variations, through the command line, the daemon, MCP
and the cloud's API. Python handlers were tried separately, as a partial, a lambda that returns a coroutine, a callable
object, an asynchronous generator, and with `CancelledError` and `SystemExit`.

Not tried through a real client: a missing boot id, a `join` on a full disk, and the erasure of deleted values after 7
days. The console was run only by its own browser tests.

## Runs

All on a shared 32-core VM, with debug assertions.

| Run | Result |
|---|---|
| Load, seed 1, before the fixes | 3,617 actions. 327 lost cancellations did not say so, and no other check failed |
| Load, seed 2, with fixes 3 to 11 | 3,387 actions, no violation |
| Load, seeds 3 to 5, at `9dccc6b` | 4,033, 3,885 and 3,835 actions, no violation |
| Scenarios at `9dccc6b` | 19 of 19 |
| `every-feature`, `failover-online` at scale 0.02, `storm-failover` at 0.01 | All pass. The last missed its gate p99 criterion, 15.7 ms against 10 |
| Simulator, 60 seeds from 7000, and 1,500 random schedules | No violation |

## Findings

The first three are new. The authors had listed the others.

| | Fault | Fix |
|---|---|---|
| 1 | When leadership moved, as it does after each restart, the new leader made a running webhook `unknown`. A report of `failed` then freed its money and its key | The former leader renews its start record each second, and its successor waits until that has stopped for 4 s. Waiting for `timeout_s` would delay every real crash's `unknown` by that long |
| 2 | The credited amount merged by maximum, although it moves both ways. A device's outdated copy of a record made the ledger charge or credit again | The later credit wins, by a count |
| 3 | `action cancel` of another device's action did nothing and printed its status | An error |
| 4 | A cancellation that lost to the commit looked like a plain commit | The record has it, and every interface shows the reason `not_cancelled` |
| 5 | A process that ended between a download and its check missed `contested` | The checked position is saved whenever a watched key changed, and the next sync checks the rest |
| 6 | The service's 1,025th watch evicted the first | It moves to a queue, which only an upload with an older read loads |
| 7 | Payloads that differed beyond 17 digits were duplicates | A tagged hash that keeps a prefix of the old one. A second hash would have changed every stored submission and record |
| 8 | An unauthorized write kept one of the versions that it superseded. A removed device's kept none from its own batch | Each is kept |
| 9 | A snapshot of an open store cancelled, offline, what the gate had committed | Sending a new action advances the guard. That is one more disk sync on a daemon, which was not measured. A marker of an unclean close would have made every crash look like a restore |
| 10 | A share that was written off, and spent in a later period, was charged to neither that period nor `exposure` | It is charged as any late spend is |
| 11 | A held action kept naming devices that had since reported to a restore | The record is rewritten when the list changes |

The scenarios reproduced 1, 4, 6 and 9 before their fixes. The tests of 2, 5, 8 and 10 fail with the fix disabled.

Left: the simulator runs the dispatcher without the wait of fix 1.

A device also dropped a watch beyond 1,024 commits with reads in 7 days. Its watches now stay in the store, with one index
document per key or prefix read, in commit order. A lookup walks back from the newest commit and stops at the first that the
write's author had seen, so it reads only concurrent commits. Memory holds a 4 KiB Bloom filter. Rejected by argument: keeping
the newest 1,024 in memory and indexing the rest saves one row per read and commit, but is two mechanisms.

## Tests that the redesign changed

| Test | As strict? |
|---|---|
| `copy_without_a_guard_…`, `original_store_gets_a_share_again_…` | Yes. Exact amounts, and the copy now gets less |
| `https_webhook_…` | Yes. It still requires that no request arrives, and now also a failed connection |
| The outbox's crash steps | Yes. Two more steps, and the same results for the others |
| `torn_write_…` | No. Nothing showed any more that a torn write keeps the share. Added `write_that_is_torn_in_both_copies_keeps_the_share` |
| The two recall tests | Yes. The deadline of 5 s and the counts of round trips are unchanged |
| `restored_cloud_holds_the_gate_…` | Yes. It has both boundaries, 401 with a recall and 201 without |
| `late_report_…` | Yes. A higher charge is now valid, and another invalid report shows that no write applies |
| `random.rs` | Yes. A resubmission changes only an action with no entry, so a stuck entry still fails |
| `period_follows_a_step_…` | Stricter. It still needs the offset to survive a restart |
| `RepeatAppend` | Narrower, rightly: it skips only an append from before a deletion that matches a later head, which no authority proposes |
| `a_truncated_tail_…` | No. It lost the other shard's progress and the removal of a damaged shard. Added `a_shard_with_a_truncated_tail_…` |
| `inject_fault` | The assertions are unchanged. Four more cases make each old fault 12% rarer, and a checkpoint may now fail, as on a full disk |
| `click_element` | Yes. It only waits for the button, and a separate test covers early clicks |

## Second audit

Another language model, which wrote none of the audited code, repeated the audit with scripts of its own. Its verdicts are
model-labelled. The scripts drive release binaries on one 8-core VM, all scenarios at once.

| Scenario | Check |
|---|---|
| Load | For 60 s, ten clients of four daemons and the cloud's API submit, repeat and cancel actions. Nodes and daemons are killed and paused, links are cut or last 2 to 5 s, and the webhook target refuses connections. A second run also damages two stores. The checks are those of the first audit's table |
| The reported faults of 0.1.0 | Each is repeated through the command line, the daemon, MCP or the cloud's API. New since the first audit: no boot id, and a `join` on a full `tmpfs` |
| Old actions | A preloaded library moves every wall clock by 124 days. 650 summarized actions and 40 writes are retried with the same and with other content, then again after a store's restore, its loss, and a restart of all nodes |
| Deleted values | Every blob of a new device's store is decompressed and searched, for 3 value sizes and 8 routes. Live values must be found, as a control. The old devices are searched 7 days later |
| The quota | Held payloads fill it. A retry and a cancellation must still be answered |
| `contested` | After 0, 130 and 1,100 later commits with reads, on the submitter, another device and the cloud's API |

The Python handlers and the console were run only by their own 29 and 3 tests. No check of an action, a budget or an effect
failed. Two expectations of the script were wrong:

- It expected a named caller's second put to keep a write that had arrived since its first. The caller had never read the key,
  and the design then supersedes the only version.
- It expected an unsent `escrow` action not to run again after both its record and the guard were destroyed. Nothing
  remains to show it. The loss is reported, and the share is stranded. `docs/integrity.md` now says so.

One leak remains, and was reproduced: with no cloud, a peer gives a new device an unsent put that another device has deleted.
[Withheld values](withheld-values.md) has the reason.
