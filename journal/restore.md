# Restores

## Problem

Steady state held under 1,361 faults in an audit, and restores did not. The hold was a barrier over the devices that the
backup listed. Three traces broke it with default settings:

- A phone that enrolled after the backup paid 900 of 1,000. The hold did not know it, and the laptop paid again.
- An owner that was removed after the backup synchronized first, ended the hold, and removed the real owner.
- If the real owner synchronized first, the hold waited for the removed device forever.

Each earlier fix had added a case: a set of excused devices, a second phase for lost writes, and a comparison of clocks to
tell whether a decision preceded a restore.

## Designs

An exhaustive model compared four designs (122 million states for the chosen one). Its numbers are steps of the shortest
counterexample.

| Design | Result |
|---|---|
| Await every enrolled device | Safe after 13 repairs, and one unused watch holds the gate. Kept for backups without an archive |
| Commits wait for the archive | Stale read in 8 unless writes wait too. Every commit then takes an object store's latency |
| Reserve money ahead | Repeats an idempotency key in 6 |
| **Await the stores that were active** | Safe, with three limits. Each of its 21 rules has a counterexample of 3 to 10 steps, and each is a test |

## Mapping the model to the code

These were argued, not measured against each other.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the generation lives | A system item in the household log. An epoch belongs to one generation, so cursors, tokens and decisions identify theirs already | A field in each cursor changes five stored formats and proves nothing more |
| The device's fence | That same item. A store reports only after it has downloaded it | A separate record can be ahead of the log. A peer could then hand the store the old log, which looks like a new loss |
| What a report is | The existing rewind and upload, then one request | A report message would repeat the merges that system items already have |
| Where activations live | A private item, so they are never reported and need no merge | A reported activation from the lost log would restart a hold that had ended |
| What an inactive store may do | Nothing until its activation is archived | Accepting its upload while withholding the log needs a second download horizon, for one archive write of gain |
| Knowing that an activation is archived | Logged, in the round that serves the store | Comparing positions each time. A new leader that cannot reach the object store would stop every device |
| Activations without an archive | None are written | They would cost each reconnect of a cluster that can never use them |
| Writes of a commit that no store downloaded | The submitter reports them, and the authority applies them when the hold ends | The old second phase made the submitter synchronize twice, and needed the clock comparison |
| A put that the cloud service repeats during the hold | Stored, and one copy is retired when a report brings the original | Refusing such puts would stop the service's writes for as long as a phone stays offline |
| Confirmations during the hold | The authority acknowledges as for a staged upload, and the device discounts positions after the hold's start | Withholding positions would stop relaying |
| Disks rolled back without a restore | A counter within the generation, raised when a store that has seen the current value diverges | Treating every divergence as a new loss restarts the hold for each late store |
| An owner during the hold | No invite, removal or policy change | The model holds only removals. A thief's invite would outlive the thief's own removal |

## Dormant households

Only a round deactivated a store, so a household that nobody used awaited its last stores after every restore.

| Option | Result |
|---|---|
| A periodic scan, or one at each leader change | Rejected on paper. It reads every household from disk |
| A restore drops the stores that were idle when the archive ended | Rejected on paper. It is safe only if the clocks of all leaders agree, and an idle node writes no end time |
| One logged horizon for each shard | Rejected on paper. A round that was prepared before the horizon and commits after it serves a store that the archive shows as inactive |
| **Each household's next deactivation in the shard's replicated record** | Chosen. The leader reads a household when that time comes and runs an ordinary round, so the model's rule is unchanged. A household without active stores leaves the schedule until its log grows |

## Wrong guesses

- Deactivation had to stop during a hold, so that no timeout ends it. It need not: the awaited set is copied when the
  generation begins, and a later generation inherits it.
- A restore could skip the stores that had been idle too long. The refresh of a store's time may be in the lost log, so
  only a logged deactivation counts.
- Removing the clock from decisions also removed the floor under the gate's time. An action that had expired before a
  restore committed on a cluster whose clock was behind. The restore's own time is now that floor, and identifies nothing.
- An unarchived grant could be dropped when ledgers merge. Its holder may already have released it, which leaves a debt.
  It is kept instead, and becomes spendable only while the shares fit the cap and the limit.
- Retiring the original of a repeated put was not enough. If the lost log had overwritten the original, the repetition
  brought the old value back, flagged. It is now retired in that case, unless it replaced something newer too.
- Replies were assumed to keep their order. A removal's reply waits for the archive and the ping behind it does not, so
  the first real cluster failed `device remove` with "the cloud did not answer the request".

## Checking the tests

One build had a switch for each rule, and the tests ran once with each switch. The table gives the change to the product, and
how many of the tests failed: those of `restore_rules`, or for the first three rows four tests of `homestate-backup`.

| Rule | Change | Failed | One of them |
|---|---|---|---|
| SealArchive | A restore writes no fence | 1 | `a_replaced_cluster_archives_nothing_on_a_new_stream_or_after_a_prune` |
| | A new stream ignores a later generation | 1 | The same |
| RestoreToEnd | The replay omits each stream's last object | 4 | `a_restore_reaches_the_archived_position_after_any_mix_of_events` |
| AbandonPending | Neither end of the hold abandons effects | 1 | `pending_effect_becomes_unknown` |
| ArchiveActivation | A logged activation counts | 6 | `store_gets_no_permit_until_its_activation_is_archived` |
| WithholdTail | An inactive store without a request is served | 3 | `inactive_store_gets_no_confirmation_and_no_log_and_is_not_awaited` |
| DeactivateAtOnce | A store is served until its deactivation is archived | 2 | `deactivation_takes_effect_before_it_is_archived` |
| TrackCopies | An activation names only the device | 2 | `copy_of_a_store_needs_its_own_activation` |
| ArchiveWebhooks | Every commit counts as archived | 2 | `webhook_waits_for_the_archive_with_a_visible_reason` |
| ArchiveGrants | Every grant counts as archived | 2 | `grant_is_spendable_once_it_is_archived_so_an_override_cannot_repeat_it` |
| ArchiveRemovals | The reply does not wait | 1 | `removal_applies_at_once_and_succeeds_once_it_is_archived` |
| FenceGeneration | The store accepts an older cluster's replies | 1 | `store_that_has_reported_rejects_the_older_cluster_and_its_permit` |
| | The cluster accepts a newer store | 1 | The same |
| ReportEachGeneration | A store reports only to the first | 6 | `store_reports_to_each_generation` |
| KeepRecords | A second report's decisions are dropped | 4 | `reported_decision_survives_a_second_restore` |
| ReportOwnStore | Any store of the device reports | 2 | `copy_does_not_report_for_its_original` |
| RemovalNeedsPrefix | A report with a removal loses its decisions | 1 | `reported_removal_brings_the_commits_that_preceded_it` |
| RemovalEndsWait | A removed device stays awaited | 2 | `reported_removal_ends_the_wait_for_the_removed_device` |
| HoldGate | The gate decides during the hold | 10 | `commits_are_held_until_every_active_store_has_reported` |
| | Ledgers are rebalanced during the hold | **0**, then 1 | `grants_are_held_until_every_active_store_has_reported`, which was added for it |
| HoldConfirmations | The authority acknowledges as usual | 1 | `writes_are_relayed_but_not_confirmed_during_the_hold` |
| | The store counts positions as usual | 1 | The same |
| HoldRemovals | An owner may remove a device | 1 | `owner_whose_removal_was_lost_changes_neither_membership_nor_policy` |
| NoOwnerOverride | An owner may override | 1 | `only_the_operator_overrides_the_hold` |
| NoHoldTimeout | The hold ends after the idle timeout | 1 | `no_timeout_ends_the_hold` |

KeepRecords and RemovalNeedsPrefix have no line of their own to remove: a store keeps decisions as items, and learns a removal
only from the log. Their switches drop at the authority what the store would have lacked.

The first test for grants passed without the rule too, because a store does not ask for its first share during a hold. The
store must already have an account and a deficit.

## The purge horizon of a lost log

The guarantees listed a fourth limit: a put that a lost log never received may be flagged. It is the purge horizon's own limit.
A report that brings a purge raises the horizon, and only a put that is not known to have been read after that purge is
flagged. For an unknown key it takes a lost log that both wrote and purged a tombstone, which is 90 days or a million deletes.
Avoiding the flag would need the purged keys, which no replica has.

## Flags after a report

A reported policy or removal flags the writes of the hold that it forbids, and the values that they replaced return
beside them. A reported removal also reverts the outcome reports that its device made afterwards. A write or report that a
store has downloaded from the lost log stays as that log accepted it, also after further restores. If a peer delivers such a
write first, a later policy or removal flags it until that store has reported. If the lost log had relaxed a policy, its report
removes the flags that only the replaced policy has caused, unless a damaged store's report may lack a marker.

If the cloud service repeats a lost put with its `request_id` after an override, the put
takes a new version, and one of the two is dropped when a store reports the first. An overwrite of the dropped version that
arrives later is flagged as a conflict with the other.

A report also brings back the lost log's [purge horizon](../docs/guarantees.md#what-is-not-promised). A put that the lost log never
received counts as read below it, and is flagged with a delete in two cases:

- The restored log has a purged tombstone of the same item.
- A purged delete was lost, so its key is unknown. An edit of a value that was still live is exempt, unless the restored
  log has compacted that value. This needs a lost log that is longer than a tombstone's retention.
