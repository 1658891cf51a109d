# Tests that the fixes of Recovery have changed

| Test | Change | Why |
|---|---|---|
| `an_open_store_syncs_three_times_for_a_put_and_five_times_before_an_escrow_effect` | It expects exactly 5 syncs, where it was 4 | [The guard's directory is synced](../bugs/power-loss-hides-restore-in-place.md) |
| `downgrade_guards` in `end_to_end/guard.rs` | It rewrites the file in place. No assertion changed | A new file now [counts as a copy](../bugs/copied-old-guard-spends-twice.md) |
| The simulator's `check_membership` | It looks in the archive of the cluster that answered, which a gap may since have lost | Seeds 2700002310 and 2700002621: the answer was on its way during the gap |
| The checker's `check_refusal` | A commit that a restore lost counts for an earlier `over_budget` | Seed 3100004911. `commit_that_a_restore_lost_justifies_only_an_earlier_over_budget_refusal` bounds it |
| The checker's `add_repair` | A reported write of an `escrow` action may be missing if the gate has lost that commit, as that of a `gated` one may | Seed 3100015297. `reported_write_of_an_escrow_action_may_be_missing_only_if_the_gate_has_lost_its_commit` bounds it |
| `leaf_returns_the_lost_puts_and_deletes_of_the_cloud_service` | It is an expected failure, `known_issue_leaf_does_not_return_the_lost_puts_and_deletes_of_the_cloud_service` | [Its fix was undone](../bugs/leaf-report-revives-erased-value.md). The test is new in 0.5.0 |
| `leaf_does_not_return_a_value_of_the_cloud_service_that_another_store_has_seen_replaced` | Weaker: if only leaves have the key, it may be absent. It no longer has the case of two leaves and no overwrite, and now has two leaves after an override | The same. An outdated value still fails it |
