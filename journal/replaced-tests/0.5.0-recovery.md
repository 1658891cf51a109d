# Tests that the fixes of Recovery have changed

| Test | Change | Why |
|---|---|---|
| `an_open_store_syncs_three_times_for_a_put_and_five_times_before_an_escrow_effect` | It expects exactly 5 syncs, where it was 4 | [The guard's directory is synced](../bugs/power-loss-hides-restore-in-place.md) |
| `downgrade_guards` in `end_to_end/guard.rs` | It rewrites the file in place. No assertion changed | A new file now [counts as a copy](../bugs/copied-old-guard-spends-twice.md) |
| The simulator's `check_membership` | It looks in the archive of the cluster that answered, which a gap may since have lost | Seeds 2700002310 and 2700002621: the answer was on its way during the gap |
| The checker's `check_refusal` | A commit that a restore lost counts for an earlier `over_budget` | Seed 3100004911. `commit_that_a_restore_lost_justifies_only_an_earlier_over_budget_refusal` bounds it |
| The checker's `add_repair` | A reported write of an `escrow` action may be missing if the gate has lost that commit, as that of a `gated` one may | Seed 3100015297. `reported_write_of_an_escrow_action_may_be_missing_only_if_the_gate_has_lost_its_commit` bounds it |
| `a_leaf_waits_out_the_hold_and_then_saves_again_the_writes_that_only_it_had`, `value_that_another_leaf_did_not_show_and_has_not_overwritten_returns` | Each expects the cloud service's value, where it expected its loss | [A leaf returns it](../bugs/leaf-drops-received-writes.md) |
| `relayed_write_waits_for_its_author_if_the_log_lacks_the_value_that_it_replaces` | It is `relayed_write_returns_once_if_…`, and expects the value before its author's sync, where it expected absence. The final assertion is unchanged | The same |
| The simulator's `find_originals` | It accepts a copy that the authority has recorded, in a seed with a gap or a loss of device data | The same |
| The checker's `add_awaited_writes` | Looser: after a gap *and* a waiver, any replica that never had a lost write may lack it until it has synchronized after an intact holder, and for good without one. Only leaves could. The simulator now records the holders at each gap | [A limit](../limits/dependency-after-override.md). `dependency_of_a_returned_write_may_be_missing_only_from_a_waiver_until_its_holder_has_reported` bounds it |
| The checker's `check_removals` | Looser: a removal that was confirmed in a gap binds only once it is repeated | The gap destroys it. `removal_binds_unless_a_gap_has_lost_its_last_confirmation` bounds it |
| The simulator's operator | It repeats a removal that a gap has lost, once the hold awaits that device | The simulator had discarded the device, so the hold never ended |
| The simulator's `remove_awaited_device` | If the awaited device is the last full replica, the waiting store accepts the loss. It did nothing, and the seed failed | [A limit](../limits/replaced-or-copied-store.md) |
| The checker's `add_repair` | A write that the store saved during its repair may take a new version, as an earlier unsent one may | No history had such a write |
| `a_damaged_write_comes_back_from_a_peer_and_a_relayed_one_from_its_author` | It expects `Damaged` for the damaged key, where it read an intact one | [Intact reads work](../bugs/interrupted-repair-ends-offline-use.md) |
| `an_own_write_waits_for_its_damaged_dependency_and_the_error_names_the_device`, `without_a_record_of_the_recipients_only_an_original_store_or_a_removal_ends_the_wait`, the simulator's `find_awaited_lost_guard` | They take the error from `get_status`, where they took it from a read | The same |
| The simulator's `needs_resubmission` | An action whose content the gate has may show the cause of missing content if damage has destroyed a document of another action of its group | Seed 2800023396 on 0.4.0 (K86): the log had the content of action 31, and the repair had reported the loss of action 30 of its group. No content was lost without a report |

## Looser, and still open

The simulator's checks of scopes strip `~ID` from a name, because a creation that is repeated after a restore can make two scopes of one name. Seed 2700002098 failed without that.

A model tester found that check less strict: scopes of one name now share their written values and erasure names, so a value in the wrong one passes.
