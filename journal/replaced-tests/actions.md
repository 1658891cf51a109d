# Second check of the tests of guards and actions that changed in 0.4.0

The verdicts are a model's, from the diffs. It did not write those changes.

| Test | Verdict |
|---|---|
| Five of `guard_failures.rs` use a spend in place of a transfer | As strict. Only a spend can still be ahead of its guard, and `debits.rs` covers transfers and releases |
| `guard_that_is_lost_at_every_start_strands_one_share` expects 201, not 220 | Follows from the rule on copies, but left 19 actions unchecked. It now asserts that they stay held. An end-to-end test covers a store on disk that has only lost its guard |
| `random.rs` cancels held actions with `store_restored` | Follows from the same rule. It does so only on copies, so an original's stuck action still fails it |
| The simulator cancels inherited actions | Stricter: it fails if a store with its own guard has any, and now copies stores with held actions |
| `copy_that_ignores_the_marker…` is replaced by `upgrade_tells_an_unreleased_action_from_a_cancelled_one` | The old one needed an old program. `copy_does_not_commit_an_action_that_its_original_refuses_after_a_crash` keeps its property |
| `restored_home_directory_adds_its_spend_and_reports_the_overdraft` is replaced by two restore tests | Stricter: no second effect and no overdraft. `two_histories_of_one_holder_add_up` still covers the overdraft |
| The `--exec` warning test is replaced by an error test | Stricter: it asserts the error, that nothing was saved, and the corrected run, with and without a daemon |
| Two orphan-guard tests report first | A documented refusal. They assert it, that nothing was saved, and the result after the report |
| Two lost-amount tests resubmit first | A documented refusal. The first asserts it and now expects the refund; the second keeps its total |
| The feed test accepts a reset | As strict: a change or a reset must appear exactly if the versions changed |
