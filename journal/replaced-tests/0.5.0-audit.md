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
The record audit's loss windows and `may_lose_part_of_group` are unchanged and still too wide. Its record shows neither
what the archive has, nor which decisions a store other than the submitter has.

`upgrade.py` expects the refusal of an earlier device or program only if the protocol's or the store's version differs
from that release's, and otherwise a successful sync and read. `upgrade-interrupted.py` requires a kill only if the store is migrated.

`storm/pending-webhooks-exceed-memory.py` is smaller than the script that found the bug, which had not ended after 5 minutes on a
development build under load. It has 20,000 effects in place of 105,000, and bounds the node's growth by 80 MiB in place of its total by 544 MiB. The
growth was 202 MiB, and 22 MiB in the control.
