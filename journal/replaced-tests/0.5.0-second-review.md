# Second review of the tests that 0.5.0 replaces

A model that wrote none of these changes read every change to an existing test, to the checker and to the simulator's checks from b45489b7 to
6ed73056. [The first review](0.5.0-review.md) has the earlier ones.

## Wider than their limits, and tightened

| Check | Listed | It accepted | Now | Test |
|---|---|---|---|---|
| `add_awaited_writes` | Yes | The loss for good of a write whose holder was retired, damaged or removed at any time, even after its report. No leaf counted as a holder of another's write | Only if every holder loses it before its report, or a later gap loses that report | `waived_write_is_lost_only_if_every_holder_loses_it_before_its_report` |
| The same | Yes | A full replica that showed the write after the gap, and then lacked it | It keeps what it has shown, if the write has a holder | `full_replica_keeps_a_waived_write_that_it_has_shown_after_the_gap` |
| `check_removals` | Yes | A removed device's sync after another store had reported the removal | It binds from that report on, as `docs/guarantees.md` says | `removal_that_a_gap_has_lost_binds_once_a_store_has_reported_it` |
| `remove_awaited_device` | In part | It set `accept_loss` on every store under repair, and never cleared it | Only on the waiting store, for one repair | Seed 3100015781 consents, and passes |
| A sync or request that is refused for disk space | **No** | In every seed | Only once the seed has had a shortage | None plants such a refusal |

The checker accepted the planted violation of each of the three named tests before these changes. Afterwards 1,600 seeds from 4500000000 pass
with the kinds of [the gaps with overrides](../open-bugs/gaps-with-overrides.md). Each seed that fails with more kinds failed before them too.

Still wider than the documentation: `add_lost_writes` excuses every lost write of the cloud service that no full replica has, although a leaf now
returns it. That exemption is older. If a write has no holder left, a replica may also lack it after showing it.

## Deleted expected failures

| Script | Verdict |
|---|---|
| `gap-and-override-break-causal-order` | **Restored,** with three more seeds. Its own seeds pass only with the looser checker, and other seeds still show a superseded write or a sync that never ends. The limit breaks P2, so it has a `known_issue_` test too |
| `leaf-repair-waits-for-last-replica` | **Replaced by a `known_issue_` test.** [The limit](../limits/replaced-or-copied-store.md) is sound, but an option is no fix, and the wait does not end by itself |
| `restored-store-loses-held-content` | Accepted: a group shares the cause. `request_for_a_resubmission_needs_the_loss_of_both_copies` now bounds that exemption |
| `restores-and-damage-miss-contested` | Accepted for seed 770976, which fails on b45489b7 and passes now. 2000020173 passed before too, and stays [a lead](../open-bugs/leads.md) |
| `restore-hold-outlasts-drain`, `two-repairs-outlast-drain`, `unknown-author-escapes-writers` | Accepted: ordinary tests run their seeds, and the last one's exemption is gone |
| `interrupted-repair-ends-offline-use`, `repair-wait-ends-offline-use` | Accepted for reads and writes. Actions, `status`, searches and change feeds still fail during a repair, which has no expected failure |
| The other scripts | Each has its fix in `../bugs/`. This review did not run them |

Two open seeds had no expected failure, and now have `current-read-is-refused-as-stale`. The seed of `recreated-scope-has-two-keys` no longer
fails, without a fix, so that script shows nothing.

Seed 2700002453 with `--all-features --add-kinds leaves,erasure,archive-gap,restore-cycle,device-damage` passes on 26e3d3cc. On b3b8ac2c with this
review's changes it fails with `no action has request_id "16"`. It is not traced, and may be a regression.

## Other changes

| Test or check | Listed | Verdict |
|---|---|---|
| `workloads/storm-million.toml`: 165 s for 135 s | **No** | **Workload changed.** The faults and limits are the same. The run is longer, to include the region's return, so its percentiles are not comparable with earlier runs |
| The fleet runner paces the light households' first connections, and its light devices follow the new dial policy | **No** | **Workload changed,** before 0 s and as the product did. No criterion changed |
| `slow_links_and_hung_or_full_disks_lose_nothing_and_heal` | Yes | Looser: its wait for queued tasks had no bound. It now allows 70 s for each shard, the map and one sync, and seeds 0 to 19 and 300 to 339 pass. A redundant installation within that bound is not detected |
| Three overload tests with `max_spool_bytes = 0` | Yes | The same assertions, with another setup. **Open:** none of the three now runs with the default |
| `find_originals` | Yes | It trusts the authority's record of a copy. The checker still checks the copy as its original |
| `add_repair`, and the repeated removals | Yes | Within their reasons |
| `find_acceptance`, `upgrade.py`, the first `DeviceRemoved` of a device, `acknowledged_hello_completes_its_handshake`, `only_the_approval_token_approves_or_drops_the_rule` | **No** | Stricter |
| The tests of formats | **No** | As strict, and they add 0.4.0 |
| `record_decodes_as_its_prefix_and_lists_the_last_actors` | **No** | Stricter: its replacement requires every actor |
| The leaves' tests, `lost_commit_does_not_run_again_however_many_followed_it` | Yes | Stricter |
| `demoted_node_that_returns_replaces_no_lost_voter`, the count of a `get`'s syncs, the tests of the handshake queue (its order is reversed on purpose), the revoked token over HTTP/2, the three tests of damage, `restore-fails-after-node-replacement` | Yes | As strict |
