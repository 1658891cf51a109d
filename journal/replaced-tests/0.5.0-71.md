# Tests replaced for issue 71 (actions)

| Test | Why | Replacement |
|---|---|---|
| `dependent_action_follows_the_outcome_and_ignores_its_writes` | It expected the `writes_on_success` to be deleted after a reported `failed`, which is the bug `overturned-failure-drops-success-writes` | The gate must hold exactly those writes, and nothing else |
| `homestate-authority/tests/scripts/testdata/duplicates` | It expected the advice of a new request id for a committed action | The new message |
| The recorder of `tests/audit`, and the testers' second checker | They changed budgets and refunded with `http-token` under an approval rule, which is now 403 | They send `approval-token` for those operations. `only_the_approval_token_approves_or_drops_the_rule` asserts the refusal |
| `restored_store_ends_the_unclaimed_effect_of_a_forgotten_action_and_a_copy_does_not` | It expected a copy to leave the effect of a store that has been silent since its replacement, which is the bug `moved-store-leaves-effect-unclaimed` | `store_ends_the_unclaimed_effect_of_a_forgotten_action_unless_another_coexists`: that effect is `not_run`, refunded and never run by the original. It succeeds if the original has synchronized since |
| `renewed_permit_of_a_resubmitted_action_keeps_the_first_expiry` | Its setup needed that effect to stay unclaimed | The original synchronizes once after the copy. The checks are the same |
| The simulator's sequences | A dependency without an executor had `writes_on_success`, and no client reports it. Its dependents now wait for that report | Such a dependency has none. They were never applied, so no check and no random draw changes |
| `growing_guard_forgets_no_commit_spend_or_refusal_of_a_long_offline_period` | It counted one fingerprint for each refusal, which now has two (K23) | The exact count with both |

## Second check

Model-labelled, by a model that did not write the changes. It read the diffs since fcb0fa23.

| Change | Verdict |
|---|---|
| The unclaimed effect of a forgotten action | Stricter: the former success remains as the coexisting case, and each case counts the effects |
| `renewed_permit_of_a_resubmitted_action_…` | As strict: only the setup changed |
| The simulator's sequences | The same checks, but **less coverage**: no seed has a dependent that awaits a report. The record audit had the same gap and failed. It [now reports](../bugs/audit-leaves-dependents-held.md), and so covers that case |
| `growing_guard_forgets_…` | As strict: the count is exact |
