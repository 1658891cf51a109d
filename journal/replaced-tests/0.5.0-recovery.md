# Tests that the fixes of Recovery have changed

| Test | Change | Why |
|---|---|---|
| `an_open_store_syncs_three_times_for_a_put_and_five_times_before_an_escrow_effect` | It expects exactly 5 syncs, where it was 4 | [The guard's directory is synced](../bugs/power-loss-hides-restore-in-place.md) |
| `downgrade_guards` in `end_to_end/guard.rs` | It rewrites the file in place. No assertion changed | A new file now [counts as a copy](../bugs/copied-old-guard-spends-twice.md) |
