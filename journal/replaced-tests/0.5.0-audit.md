# Checks that were tightened for 0.5.0

[The review of 0.4.0](release-review.md) lists what each could hide. Each test has a case within the limit and one just outside it.

| Check | It now excuses only | Test |
|---|---|---|
| `was_accepted_by_old_cluster`, now `find_old_acceptance` | A write that a store has downloaded from the replaced cluster, whose policy allowed it at that position, or which [lacked its author](../open-bugs/unknown-author-escapes-writers.md) | `replaced_cluster_excuses_only_a_downloaded_write_that_its_policy_allowed` |
| `list_keyless_scopes` | A scope whose key a replaced log had and a gap dropped. Outsiders are searched for that key too. The search for plaintext already covered every scope | `key_is_lost_only_by_a_gap_that_dropped_it` |
| `has_lost_read` | The part of a lost read's past that no reporting store had, and a conflict on a key of which that part has a version | `lost_read_of_the_service_keeps_what_a_reporting_store_had` |
| `may_repeat` | One further webhook for each gap after the submission | `webhook_of_a_lost_submitter_repeats_only_once_for_each_gap` |
| `check_webhook` | A commit that was archived before its own cluster's replacement | `replaced_cluster_relies_only_on_what_was_archived_before_its_replacement` |
| `WriteAwaited` | A write without an intact holder that the hold has awaited and not waived | `only_a_leaf_may_lack_an_awaited_write_and_only_from_a_waiver_until_its_holder_has_reported` |

A first attempt at `has_lost_read` required the write to supersede every reported version of its key. Seed 4500000145 showed
that too strict: the read had returned only a lost overwrite of such a version.

The simulator's three tests (the first, second and fifth) call the exemption on a constructed log, and run no faulty product.

`find_surviving` is unchanged: it already requires a write of the service that any remaining replica had.

`upgrade.py` expects the refusal of an earlier device or program only if the protocol's or the store's version differs
from that release's, and otherwise a successful sync and read. `upgrade-interrupted.py` requires a kill only if the store is migrated.

`storm/pending-webhooks-exceed-memory.py` is smaller than the script that found the bug, which had not ended after 5 minutes on a
development build under load. It has 20,000 effects in place of 105,000, and bounds the node's growth by 80 MiB in place of its total by 544 MiB. The
growth was 202 MiB, and 22 MiB in the control.

## The remaining checks

No second model has checked these changes.

| Id | Check | It now excuses only | Planted violation |
|---|---|---|---|
| K104 | The audit's loss windows and waivers, and so `may_lose_part_of_group` | What has no copy. The archive has the log once a later write of the service is answered, and an intact full replica after its sync | `test_loss_window_excuses_no_write_that_…`, `test_partial_group_needs_…` |
| K105 | `PurgeLost` after a gap | A purge that a leaf had received. Before, any purge in a seed with leaves | None new: only seeds cover that condition |
| K106 | `check_outcomes` | A flag that the submitter had not downloaded and uploaded before it lost its watch | `lost_watch_excuses_no_flag_that_was_due_before` |
| K106 | `may_follow_end_of_watch` | A commit that ends as a summary | `write_of_a_copied_device_may_set_no_flag_only_on_a_summary_…` |
| K107 | `cancel_incomplete_actions` | An action whose relative is `NotFound`, on a device whose repair has reported a loss | The product's `action_whose_unsent_dependency_or_group_member_is_destroyed_ends_at_its_expiry` shows that no hang is hidden |
| K108 | Superseded values on a lost write's key | The lost or rewritten write itself, and what it may have replaced. Not even that if an intact write names the value. The same rule applies to `contested` | `value_that_an_intact_write_has_replaced_…`, `superseded_value_may_return_only_if_…` |
| K109 | An erasure in a seed with gaps | One whose record is lost, and that no intact store had, leaves included. Before, the history took no erasure of such a seed for confirmed | None new: only seeds cover that condition |
| K110 | `a_device_in_the_background_gets_writes…` | One disconnection for each new term of the shard | None |
| K111 | The audit's refusals near a restore or a loss | `stale_read` and `conflict` with reads, `duplicate`, `dependency_failed` and `group_failed` with their fields, and `cancelled` and `policy` after a removal | `test_restore_justifies_only_a_refusal_that_a_loss_can_cause` |
| K112 | `click_element` | It is unchanged | `console_disables_no_button_that_a_render_leaves_in_place` tests what it hid |
| | A lost write of the service | One that no leaf holds. Otherwise a replica may lack it only until its sync after that leaf's report. A leaf's own write is excused only by a lost write whose read followed it | `service_write_that_a_gap_lost_…`, `own_write_of_a_leaf_…` |
| | Scopes of one name | Nothing: values, saved puts, erasures and kept writes belong to a scope's id | `scopes_of_one_name_are_checked_separately` |

`--all-features` now draws a gap together with a removal or an override. The pinned single seeds keep their kinds.

| Replaced test | Change |
|---|---|
| `superseded_value_may_return_only_on_the_key_of_a_lost_write` | It asserted the exemption. The same history is now a finding |
| Two tests of `may_follow_end_of_watch`, and `lose_put_in_gap` | Their histories state the summary, and the leaf's copy |
| Three of the audit's tests of losses and waivers | Their records omit the syncs and service writes that would prove another copy |

### Still wider than the limit

- K107: `remove_awaited_device` does not know which lost write the repair awaits. It was [dead](../bugs/simulator-misses-awaited-device.md) for some commits, and no seed of these runs reached it.
- K108: after a restore, only a write that the read shows counts as intact. `stale_read` is still justified by any lost write of the key.
- K109: the audit searches the nodes' raw bytes, and so misses compressed ones.
- K110: the fleet runner's drain still pings, which can end a stall on a live connection.
- K111: the audit has no power loss, wrong clock, purge, S3, MCP, binding, upgraded data, `--accept-loss`, `scope delete` or JWKS URL.
- K112: the three timed bounds are above their targets, and `RepairRestarts` allows a third restart after a delivery, as before.

### What the narrowed checks found

In about 4,200 seeds, most with chosen kinds of damage, copies, gaps and overrides:

| Seed | Check | Finding |
|---|---|---|
| 5310000032 | K108 | [A repair does not resume an old watch](../open-bugs/repair-misses-write-under-old-commit.md). It is an expected failure |
| 5620000000 | K109 | A concurrent put is not flagged if it precedes a leaf's report of the erasure, as [that fix](../bugs/leaf-drops-received-writes.md) had noted. `put_that_precedes_a_leafs_report_of_an_erasure_is_flagged` is an expected failure. No fix has been tried |
| 5500000148, 5500000179, 5310000010 | Unchanged | A needless `contested`, from a regression that 44e9d17a has fixed |
| 5600000142 | Unchanged | Two stores differ in one version's `read_position`. It has [no test](../open-bugs/without-tests.md) |
