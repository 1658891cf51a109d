# The gate

## Problem

A held action must be decided once, after its device's backlog, against the cloud's state, and its effect must run at
most once through crashes, lost replies, restored stores and a restored cloud. A commit has a budget of about 30 us of
the leader's CPU.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where contract state lives | System items in the household log | Separate tables would each need replication, relay, snapshots and restore. Only held actions, start records and watched reads are local to a device |
| Who keeps a held action ([since replaced](action-lifecycle.md)) | The device. The gate answers with what it waits for, and the device asks again when that item changes | A queue at the gate would need its own replication, and would commit for a process that has ended |
| Proof that a device has synchronized | A barrier: the authority publishes a ticket, and the device returns it behind its writes | The end of a session's backlog. That session may have begun before the question, and a device that stays connected never ends another. One mechanism serves `fresh_from`, write-offs and the restore hold |
| Who records `not_run` after a failed recheck | The device | The gate. A delayed duplicate request could arrive after the effect started, and would refund it |
| Releasing an idempotency key | The lookup reads the outcome of the action that holds it | Deleting the key is one more write, which an offline report cannot make |
| A gated action whose reads are already stale offline | Held, with `changed_keys` as a warning | Refusing at once. An absent key can become absent again, so the refusal could be unjustified |
| A policy or grant violation on a connected device | Sent to the gate | Refusing locally rejects what a newer policy allows |
| A decision and the log that follows it in one read | Two store transactions, the decision first | One transaction saves a disk sync, but the decision waits for the download to be applied |
| An action with no `spend`, of a kind with a `budget` or `max_amount` | Refused as `missing_spend`. A free action declares 0 | Treating it as free lets a language model pass the limits by leaving a field out. Charging `max_amount` invents a number |
| A retried write of the cloud service | A `request_id`, with a permanent receipt | Dropping a write whose value and token match a live version. Two workers that each increment the same counter send the same bytes, and would lose an update unflagged |
| `contested` for the cloud service | The authority compares each round's write headers with a ring of 128 items | Computing it when the status is read misses superseded writes and replicates nothing. One item for all watches is rewritten by each commit |
| Expiry across a reboot | The difference of two wall clock readings, bounded by the last reading of the authority's clock | The device's absolute time may be wrong by years |

These were argued, not measured against each other.

## Cost

`cargo run --release -p homestate-server --example gate_cost` evaluates commits with a grant and a spend on the real
storage engine, without Raft or sockets. A commit makes five point lookups (record, barriers, policy, grant, ledger) and
two writes. Medians of three runs of 5,000 commits, on a shared 32-core AMD EPYC VM:

| Reads | 8 items | 50,000 items, 50 MB | Ratio of the worst to the best run |
|---|---|---|---|
| 1 prefix | 16.2, 17.6, 19.6 us | 20.2, 21.6, 21.7 us | 1.3 |
| 8 keys | 28.1, 28.5, 28.9 us | 42.7, 43.3, 45.4 us | 1.6 |

The benchmark submits as the cloud service, so these include hashing the action with its tokens, which a device does
itself. The 8-key case in the large household misses the 30 us budget; it was not profiled. The reads are fresh, and an
old read adds a scan of the key columns since its cursor.

## What testing found

The 57 scripted scenarios and the model passed on their first run. Random schedules on real stores
(`crates/homestate/tests/actions/random.rs`) then led to six fixes within 1,269 seeds, all after a restore:

1. An effect that was running when its store was restored to before the submission never got an outcome. The first sync
   now marks such effects `unknown`.
2. The scripted test for that fix showed worse: resubmitting the action made the device report `not_run`, and refund an
   effect that had run. The wrong guess was that "same holder, no start record" proves that nothing started. The entry
   now lists the processes that sent it.
3. Barriers merged by ticket alone, so one from the lost log could hide the restore hold.
4. The last device to answer a restore hold still showed the hold when its next decisions arrived, took them for lost
   ones, and applied their writes a second time. A decision now counts as lost only if it precedes the hold.
5. A barrier that a restore brought back was never answered, because the session remembered its ticket as returned.
6. Not a failure of a seed, but seen while reading one: merged ledgers took the larger `charged`, which keeps a refunded
   amount. It is now computed from the records.

After the fixes 6,000 seeds pass. Later changes to restores are in [the escrow journal](escrow.md).

## Committed actions with no effect

In a fault run 8 of 58,605 committed actions had no effect. The history records no outcomes, so the cause is inferred:
gate waits there exceeded a permit's 10 s, and a renewal whose recheck fails is `not_run`. These are all the paths from
a commit to no effect:

| Path | Outcome | Test |
|---|---|---|
| The permit is late or lost, and the recheck fails | `not_run` | `lost_or_late_permit_is_renewed_after_a_recheck_that_ignores_own_writes` |
| Cancelled after the commit | `not_run` | `cancellation_that_loses_against_the_commit_prevents_the_effect` |
| The process ends before the start record, or after it | `not_run`, `unknown` | `no_other_process_gets_the_permit`, `crash_during_an_effect_is_unknown_and_never_runs_again` |
| The store or the cloud is restored | `unknown` | `forgotten_effect_ends_as_unknown_whenever_its_record_arrives`, `pending_device_effect_becomes_unknown_after_a_cloud_restore` |
| The leader crashes around a webhook | `unknown` | `crash_at_any_step_sends_at_most_once` |
| The leader changes in a cluster with no webhook target | `not_run` | `new_leader_without_a_webhook_target_ends_a_pending_effect` |

The store restore and the last path could end with no outcome, and were fixed. An effect stays pending while its process
lives and is offline or has no handler, and while its device is away and not removed.

## Prior art

Read as search excerpts, except the last.

- [FoundationDB's transaction model](https://raw.githubusercontent.com/PierreZ/pierrezemb.fr/bf147e866f607613cde445e370f974120d5a30cf/content/posts/2026/fdb-transaction-model-for-layer-engineers.md)
  and [read conflict ranges](https://github.com/apple/foundationdb/wiki/Locking-a-Key-Range). Taken: buffer the writes,
  send them with the read set, and check ranges and not only keys. Added: a reader here may be days old and has writes
  of its own that have no position.
- [Bayou](https://writerscholar.com/managing-update-conflicts-in-bayou-2) (Terry et al.). Taken: a dependency check per
  write, and a primary that commits. Left: merge procedures and tentative execution, because an external effect cannot
  be rolled back. The caller plans again.
- [TigerBeetle's two-phase transfers](https://docs.tigerbeetle.com/coding/two-phase-transfers/). Taken: reserve a
  maximum, post less, or void. Left: the timeout that voids, because silence does not show that nothing was charged.
- The [Standard Webhooks specification](https://github.com/standard-webhooks/standard-webhooks/blob/main/spec/standard-webhooks.md).
  Taken: the payload, the signature and a message id that is stable across retries. Here only a target that is declared
  idempotent is retried.
