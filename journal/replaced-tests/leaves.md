# Changed checks: leaves

| Check | Change | Verdict |
|---|---|---|
| A peer sync with a leaf | Recorded in one direction | Right: a leaf serves no log, and its peer may be behind. Syncs of full replicas are unchanged. Only the scenario tests and the final states check the writes that a leaf hands over |
| Grants and leaves' cursors | Skipped after the first gap | It was looser. Each must now be in the archive, or have been in it before a gap |
| Leaves' reports | Waived at a gap | Right: no hold awaits a leaf. Each full replica with a lost position must still be awaited. A waiver also turns off the check that it has reported by the hold's end, in these seeds only |
| Unsubscribing with damage | Not from a prefix that the leaf's actions write | Right: a store that has lost an action takes its resubmission for a new one, which is then the documented error |
| `unverifiable` | Accepted after any later unsubscription | It was looser. The prefix must now cover one of the action's reads |

## Second check

Model-labelled, by reading only.

| Check | Verdict |
|---|---|
| `WriteLost` | Needs a gap: only `record_gap` records it, after `lose_uploads`. It excuses only the service's writes, a leaf's unsubscribed ones, and those that a lost write of the service may have replaced. Where a write's version is unknown it matches by key and value, so it can also excuse an equal earlier write |
| The service's lost writes in `knowledge.rs` | Slightly looser than its comment: it does not test for a gap. It tests for a waiver and a saved write of the service that ends within a lost interval, and the simulator records a write only once the archive's time has reached that end. Both are compared in milliseconds, so a write in the millisecond in which the last upload started may qualify without a gap. After one gap it applies to every later restore with a waiver, and to all of the cloud's clock |
| Devices whose enrollment was lost | Needs the kind `archive-gap`: `is_hidden_by_gap` tests the kind and not the restore. With that kind, only the restore of a deleted household (kind `deletion`) has no gap. It is looser there: a leaf need not be awaited. Full replicas that the restored log lists must still be awaited |
| Lost webhook commits | Needs the kind `archive-gap`, a commit that the restored log lacks, and a waived decision. It too tests the kind and not the restore, so only that exception could apply it without a gap |
| `check_feed` | Stricter: it compares with the listed status, which includes the `unknown` of a removed device's effect, in place of the stored record. No case is newly skipped. As before, it compares statuses only before the first restore |
| The end-to-end `disk_syncs` counts | Right: each commit has one more sync, so 2 becomes 3 and 3 + 2 becomes 4 + 3. They are exact, and agree with `docs/integrity.md`. The test is newer than 0.3.0 |

## Narrowed since

These narrow the looser rows above and in [backups](backup.md). A model that had written none of them made the changes.

| Check | Now | Planted violation | What it could still hide |
|---|---|---|---|
| A waived commit runs once on each copy | The simulator names the store of each run, and no store may have two | `waived_commit_runs_at_most_once_on_one_store` | Nothing in the simulator. The fleet runner names no store |
| A copy's link counts for a restored store's action | Only a copy that had a link to the cloud before the decision | `copy_without_a_link_excuses_no_…` | A missed dependency if both had links and the original sent it: a history does not name the sender |
| `may_follow_end_of_watch` | Another store of the device had a link after the commit and before the upload | `copy_without_a_link_ends_no_watch` | A link over which that store never synchronized. A history lacks incomplete syncs, which can answer too |
| `WriteLost` | A write without a version matches only if no write has that version, and if the gate's, only after the backup | `lost_write_excuses_no_equal_write_…` | An equal write of a local action without a version |
| The service's lost writes | Only those saved in an interval that `ArchiveGap` marks. The cloud's clock counts again | `only_a_gap_hides_a_saved_write_…` | Nothing |
| Devices whose enrollment was lost | That restore had a gap, and the device is not in its log. A leaf is no longer exempt | A product that awaits no leaf | Nothing |
| Lost webhook commits | That restore had a gap. A leaf's partial report waives no decision that its submitter had | None | Nothing |

| Replaced test | Change |
|---|---|
| `a_leafs_record_never_becomes_a_summary…` | Follows the design. `a_leafs_old_records_become_summaries…` keeps its assertions on retries, and adds receipts and keys |
| `check_surviving_writes` | **Looser**: a damaged leaf need not bring back another device's write from its log, as documented. Seed 139 of the kinds in [leaves](../leaves.md) reached it |
| `a_leaf_waits_out_the_hold…`, and two exports of a scope | The expected message, and the field `scope` |

With the narrowed checks, 3,000 seeds from 2410000000 with `--add-kinds leaves` pass, and 4,999 of 5,000 default seeds from
2420000000.
A product that awaits no leaf fails 3 of seeds 0 to 9 of `--kinds leaves,restore-cycle,archive-gap`.

## Third check

Model-labelled, by a model that wrote none of the changes of the last section. It read each diff. Nothing was undone.

| Change | Verdict |
|---|---|
| `check_surviving_writes` | Justified. `docs/sync.md` already said that what else only leaves saw is lost. Only a leaf's copy of another device's write with a position is exempt: its own and relayed writes still count, as does the author's store. `docs/integrity.md` lacked the exception, and now has it |
| `a_leafs_old_records_become_summaries…` | As strict. The old test's one lost assertion was the mechanism. The retry is now answered without a sync, and the leaf is also tested offline |
| A waived commit on one store; a copy's link; `may_follow_end_of_watch` | Each only adds a condition to an exemption, and has a test with both outcomes |
| `WriteLost` | Narrower: both new conditions restrict the match by key and value |
| The service's lost writes | Narrower, except that a gap no longer needs a waiver as well. That is the documented loss of a recovery without the archive |
| Lost enrollments; lost webhook commits | Narrower: they test the restore. Every leaf still gets `ReportWaived` at a gap, which is wider than the documented loss, although the hold now awaits it |
| A copy's version in `LeafFinalState` | Right: full replicas' final states were already resolved the same way |

It made these changes, which no second model has checked.

| Replaced test | Change |
|---|---|
| `a_leaf_reports_ahead_of_a_damaged_store…` | Reversed with the design: `a_leaf_uploads_nothing_ahead_of…` asserts the wait, and after an override the same final values |
| `a_leaf_does_not_save_again_a_value…` | Syncs the leaves in the order of their ids. It adds both roles, a second overwrite and a compaction |
| Two tests in `scope_recovery.rs` | They still expected the message and the lines from before the field `scope` |
| A superseded delete in a read | **Looser** in one case, `PurgeLost`: a replaced log purged that delete, no write names it, and a repair or a gap precedes the read. The checker already accepts a marker there, which `docs/restore.md` promises for such a put, and users see the same conflict. In seed 2420004440 a rewind had dropped the purge's record and damage the index, so the store had no evidence, and reported an incomplete repair. Seed 1114 of the kinds in [leaves](../leaves.md) is the case of a gap |

## Fourth check

Model-labelled, by a model that wrote none of the earlier changes.

| Change | Verdict |
|---|---|
| `PurgeLost` | Justified, and too wide. It hides no value: the write must be a delete, the item must have a put, and with purges the checker accepts any unknown delete there. But any earlier repair or gap enabled it, even one before the delete existed. The loss must now follow the delete. It still accepts the repair of any store, because that store's report spreads the delete, and any retirement in a replaced log counts as a purge |
| `ReportWaived` for every leaf at a gap | Too wide: the gate could ignore a leaf's own writes, which the hold awaits. A leaf now gets `ReportPartial`, and its writes count as recovered. Exempt remain those that it unsubscribed from, that the service replaced, or whose past has a write that only leaves or waived stores hold |

It made these changes, which no second model has checked.

| Check | Change | Planted violation |
|---|---|---|
| An effect runs at most once | **Looser** in one documented case, `WebhookLost`: one more effect for each generation that sent the webhook and whose commit a gap lost, if no store reported it. [Removed since](../webhooks-after-gaps.md) | `waived_decision_excuses_no_second_effect` |
| A commit's writes under new versions | Narrower with leaves, and **looser** without: it needs a waived whole report, or a gap that lost a write that no full replica held. A leaf's partial report excuses no stale read of such a write any more | `commit_may_miss_a_reapplied_write_only_while_…` |
| Leaves' reports | Narrower, as above | `partial_report_excuses_a_stale_read_of_others_writes_…` |
