# Tests of repairs and `contested` that were replaced since 0.3.0

Each verdict is model-labelled, by a model that did not write the change.

| Test or script | Change | Verdict |
|---|---|---|
| Eleven tests in `restore_rules/reports/contested` | They expect `unverifiable`, also where the author had seen the lost commit | **Weaker**, by the documented design. Every concurrent case still needs a flag, and now its exact cause. `commit_that_the_restore_keeps_is_compared_exactly` bounds the change |
| `reuploaded_write_of_a_copy_contests_unlike_those_of_the_store_and_its_actions` | Its control has a write of the submitter, and none of a copy that had seen the commit | Accepted: that write is now `unverifiable` |
| `device_action_is_watched_for_a_week_however_many_follow_it`, and the same for the service | They became `contested/retention.rs` | Stricter in time: 8, 40 and 100 days, and the watches are counted. **Weaker in scope:** no watch of a single key is among them |
| `restored_store_watches_a_commit_that_is_not_resubmitted` | It expects a flag after 7 days too | Stricter: it had asserted the missed flag |
| `a_split_transaction_survives_damage_to_any_other_two_pages` | It damages pairs of pages | Stricter: every single page is still a case |
| `restore_hold_and_rewind_continue_after_the_upgrade` | It expects an incomplete report, and overrides the hold | Accepted: an upgrade step, and the other assertions are the same |
| The scripts `restored-store-forgets-watch`, `long-read-error-loses-unsent-write`, `copy-ends-wait-for-fd4c218-write` | Deleted | Accepted: each was run once more, and passes unchanged |
| The script `repair-contests-overwritten-write` | Deleted | The flag is still set. Accepted: its cause is `unverifiable`, as documented |
| The script `two-restores-miss-contested` | Deleted | Accepted: its phone ran 0.2.0, which can no longer connect. `write_between_two_restores_is_unverifiable` has the case |
| The script `repair-after-purge-keeps-hold` | Deleted, and not run again | Stricter on the result: `one_reupload_retires_the_tombstone_that_a_lost_log_purged_before_an_unsent_put` requires an empty report. It runs in one process |
| The script `repair-restarts-three-times` | Deleted without its seed | Restored: seed 1200012577 is in the suite |
| The script `rollback-under-fd4c218-ends-hold` | It lost its control | Accepted: the control mixed releases. It now asserts the hold, the incomplete report and the override |

## Simulator

| Check | Change | Verdict |
|---|---|---|
| `remove_awaited_device` | After the faults the operator removes a device that a repair has named for 20 s, if its guard was restored as a file | **Weaker:** seed 1100091826 passes with no change of the product. That guard now counts as lost, and [the documented remedy](../../docs/integrity.md#writes-that-wait) is the removal. Any other wait still fails. No second model has checked it |
| `take_rewritten` | A rewritten delete stands for one original | Stricter, with a test |
| `RepairRestarts`, `record_lost_write_versions`, `Losses::is_key_affected` | Unchanged in their waivers | Loose then, and [narrowed since](late-changes.md#narrowed-since) |
| `check_outcomes` | An unflagged commit is not checked if it is a summary and its device has lost data | **Weaker:** seeds 2000001422 and 2000001707 pass with no change of the product, whose [limit](../simulator.md#the-first-seeds-of-040) it is. No second model has checked it |
| `Registers::is_offline_action_write` | A local or escrow action may supersede its store's earlier one also if it has read the key | **Weaker:** seed 2000002562 passes with no change of the product, which follows its docs. A test rejects a token and another store. No second model has checked it |
